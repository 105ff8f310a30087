# One mark for the unrecorded past

**The problem.** Five open bugs had one cause: a release up to 0.4.0 dropped a fact, and later releases computed as if it were there.
0.3.0 left no trace of a removed meter. 0.4.0 dropped the ledgers that had its amounts, and the wires of a total that it replaced, and summed divisions by quarter hour.
In the tests, a late price gave a bill that lacked the removed meter's share, and a mending edit took a period from 21 to 1. Neither showed an error.

## Options

| Option | Outcome |
|---|---|
| Audit a bill against its kept readings when a late price comes | 0.5.0 [tried it](bugs/three-fixes-reached-too-far.md). Sound bills of an `energy` or a `sum` failed the audit, and so did any bill after one late price. They became unknown |
| Audit with a tolerance | Not built. A small meter hides within any tolerance that lets those bills pass |
| Count the late price, and list it as doubtful | Not built. The bill is then a number that no set of inputs gives |
| Refuse every edit that is dated before the mark | Not built. It ends `--from always` on such a cluster for good, and with it the only remedy |
| **Mark signals at the raise** | Chosen |

## The design

The raise to rule set six stores a time for each suspect signal (`model/graph/dates/untraced.rs`). Edits carry it to the signal's heir, so a signal that is added later has none.
A source sets aside what is dated before its mark. So every reader has the same inputs, and its value is a function of those.
An edit is refused only if it would work a marked reactor out from the kept facts. Any other dated edit moves old periods by what it changes.

**The cost** is that marks go by traces. After any edit by 0.3.0, a cluster that 0.4.0 upgraded takes no price for the time before that edit, though it may have lost no meter.
Three scripts in `tests/finds/operator` had such a price count, and two mended periods that are now refused. They now expect the listed price, or the refusal and a right result from a new reactor.
Nothing tells those clusters from the ones that lost a meter: both have the same graph, and their bills differ from the kept readings by an unknown amount.

**Where the mark does not serve.** A level that becomes a total has a like gap. But that hits fresh clusters, where setting a reading aside would take it from its other readers.
So an edit records the level's sources for each reader instead (`former_levels.rs`), and a late reading gives the error that a timely one would.

**A replaced total with a state** seemed to leave no trace once 0.5.0 had edited the graph. But version 4 wired the successor to its readers for all times, and version 5 does so from the edit on. The mark now goes by that (`has_a_holder`).
It is needless where a user has dated such a wiring back for all times.

## What has no trace

- A graph does not say that it was ever on version 4. So once 0.5.0 has raised it, a reader of a division equals one that 0.5.0 founded. A test in `keys::lapsed` compares their bytes.
- A first period that has less than its kept readings began before its reactor did. The amount that it should have had is unknown, so nothing shows whether a removed meter is in it.
