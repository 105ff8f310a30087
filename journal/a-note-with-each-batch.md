# A note with each batch

## The problem
An import or a connector must know, after any crash, exactly what it has had saved. The cluster kept only a writer's `seq` and digests of its last
64 batches. So Kafka's position was packed into the digits of one integer, and the importer used writers' names as a database of samples of a file.
Each sample had a size past which it guessed wrong.

## Options
| | why not |
|---|---|
| a source for each import, written in the same batch | it needs an edit and an admin's token, shows in every read of `*`, and holds one number |
| a file beside the importer | it cannot be written atomically with the batch, and is lost with its machine |
| a command in the log, like a sink's commit | with ingest shards, commands and batches are judged in different places, so they are not atomic |
| **a note in the batch, kept with the writer's receipts** | chosen: whoever judges the `seq` stores it in the same step |

## How it lies
A note comes before the batch's runs, behind two zero bytes, which no run begins with. So batches without one have the bytes and the digest that they had,
and a resend of a batch from an earlier release still gets its receipt. A note is part of the digest, since two runs of an import may send the same rows with other progress.

Notes have a table of their own, and are no field of a writer. That leaves the stored form of a million resting writers as it is.

It is read by the batch that already asked for the next `seq`: one that is far ahead, and never saved. So the two come from one moment of the log.
