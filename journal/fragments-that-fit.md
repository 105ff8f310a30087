# Counting only fragments that fit

## The problem
A block or a blob is sent again in another code when nodes go missing, and with other indexes when the members change. Version 6 counted all of those as one *first cut*, unless a member knew of two.
Only those knew that had got both and kept no whole copy, and they could be a minority. A model tester replaced them, and then [lost history](bugs/can-lose-counted-two-codes-as-one.md) within `can_lose`.

## Options

| Option | Verdict |
|---|---|
| Have keepers note a contested wave too | Not built. It mends the script, but a member that got only one code still cannot know, and the fact still rests on few |
| The sender marks each later code | Not built. It is the smallest to tell, but fragments are stored and can gain no field, and old history has no marks |
| The leader logs the contested waves | Not built. It does not see the blobs that others send, and old history has no such entries |
| One cut in the stock for each combination of codes | Not built. Most blocks name no blob, and small ones are whole, so each wave would be a run of its own |
| Keep the codes in the summaries | Not built. Old segments would still have to be read, so there would be two ways |
| **Each member tells its codes and indexes, and the leader compares them** | Chosen |

## How it works
A node's *ledger* notes the code and index of each block, and of the blobs that it names. It is made from the records. A start reads all segments anyway, the older ones in its scrub, so nothing new is stored and every release's history is known alike.
A run of one code takes in the whole copies between its waves, so a calm cluster has about one run for each segment. A wave whose blob is not found is no longer claimed. That includes those of versions 4 and 5 that did not name their blobs, on over 32 nodes. They are cut again after the raise.

Under load `k` may change with each wave, and a stock is told every second. So the codes go in pages of 1,024 waves, and only the pages that have changed. A leader that has missed one asks for all.

For each wave the leader takes the codes with the most holders to spare, and each index once. The others are *misfits*, and a wave with any gets a cut by slot once it is thin. The leader compares a page again only when it changes.
It also learns each wave's own `k`. A stock has only the largest, which made the narrow waves of an outage look uncovered.

A node that has yet to read its old segments tells no codes for them, and counts with what its summaries say. It is no replica until then, so an error of its own is among what a minority may lose. Leaving it out would have had each restart set off repairs.

## Those that merely missed a wave
Enough members saved each wave. So while the members are the same, one that never got it is no loss. Version 6 withdrew that excuse as soon as any member had a cut by slot, since the first code might have been freed. So the repair itself took whole sites off the replicas.

The prototype kept the excuse while anyone held the first cut. That is wrong in two ways. Some may have freed the first code while others have not. And a wiped member may be refilled in a code that was not the saved one, and then stands for a fragment that is gone. The model finds the second in two steps.
Now a node that gives up a code says that it is no longer sound for those waves. And the excuse counts every member against `can_lose` that may have lost its part, unless it has a whole copy or its original fragment. The leader takes that count or the plain one, whichever is better.

## The model
`codes` starts from every way in which seven members can hold two codes of which one was saved. It has 258,590 states with four losses. It breaks under the rule of version 6, without the comparison of indexes, and if a refill may stand for an original.
Without the lasting excuse, `can_lose` falls though nothing was lost. It has no rot, and one block or blob stands for all of a wave's.

## Costs
Version 6 keeps its rule, since its nodes tell no codes. The scrub after a start now decodes the records that it checks. Each synced record is noted, which costs a few lookups for each block and blob.
In a storm on a large cluster, `k` follows the size of each block, so nearly each wave is a run. The first build kept 6 bytes for each, and compared all pages in one step whenever a member's first stock came.
A run now takes one byte, which is about 5 MB on the leader for 150 members and 30,000 waves. A new leader is sent all of it. To compare that took 0.4 s in a test build on a crowded machine. So it does a tenth of it in a tick, and takes stocks in only together with their comparison.
A node makes only those pages anew that have changed, since a repair changes old ones all the time.

All of that still grows with the waves. Half a day of storm would be 300 MB. Most members have the same codes, so a checksum for each page could stand for them. That is not built.
