# The log of changes

A user silenced an alarm by an edit, and nothing said who had done it or how to take it back. An entry must be saved together with its change, and outlive the history and a restore.

## Where an entry lives
These were weighed by reading the code. Only the last was built.

| Option | Verdict |
|---|---|
| A command in the change's block, kept by the deduplication table | The table is copied and encoded on the leader's thread at each checkpoint, and is shared out among shards |
| In the program | Every node would have it, but nodes get a program before its wave is known, and a thousand nodes would each get 1 MiB more with every edit |
| **At the end of each checkpoint** | A change is a checkpoint in one block already, and a backup is a checkpoint. An empty log adds no byte, so version 5 keeps its form |

Each checkpoint repeats the log, so it is compressed, by the job that prepares the edit. The wave and its time are known only at the switch, and stand beside the compressed bytes until the next edit folds them in.

## The undo
The first idea was the edit from the new graph to the old one, which `apply` works out anyway. It defines a retuned reactor anew, with all its inputs. So the revert of a retune would have taken back a later rewiring too, unseen,
and one input of a large sum would have passed the 64 KiB. The undo is now made from the edit: it names the same params and inputs, and takes time by the edit's size. Only a list with repeated inputs is given whole.

`revert` is two dry runs and a change on their common base, so the node needs no route for it.
