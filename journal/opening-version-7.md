# Opening version 7

[Opening version 6](opening-version-6.md) has the method. This entry has what differed.

## What moved from version 6
Work that came after e07181bb had changed version 6, which was not yet frozen. Each change was found in the diff or by the golden files, and now waits for version 7.

| Change | Why 0.6.0 could not run beside it |
|---|---|
| Interim states | a new message, and a new command in the log |
| The gateways' shares | a new question to the leader |
| Active writers stay at hand | twins of a shard would save other bytes |
| A ledger expires nothing in the wave after an outage | another result |
| An invoice is not complete across a replaced total | another result |

The refusal of an edit that could misround behind a divided group stays in both versions, since only the leader judges an edit.

## A trap
`Version::of(graph)` is never below the oldest spoken version. Three gates used it to tell how a *past* wave was computed: the shards' feeds, their answer to a stray batch, and their number. With 6 as the oldest, they would have replayed version 5 by version 6's rules. They now ask the graph's rule set.

## The fixtures of format 6
They add names, estimates, a formula as a price, a model, gas days and a dated edit. Some names only look like a number or like each other, and some dials are estimated too high, so that later fixes meet what 0.6.0 really stored.
