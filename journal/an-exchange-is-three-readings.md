# An exchange is three readings

A `register` guessed exchanges from falls. A used meter with a higher dial passed for consumption: 892,750 for 1,250. A meter that was taken out stayed stale for ever.

None of the options was timed. They differ in what else must change.

| option | why it lost |
|---|---|
| A value such as `{"last": 1500, "first": 893000}` on a source of ints | The value of a source, its tallies, its pages of ints, the typed clients and the columns of a file would each need a second form. |
| A field of the update | The same for the wire, the log, the archives and both clients. |
| A second source of exchanges | A track belongs to one source. It would need two series with two horizons, in every cell that has a copy. |
| A withdrawal as the mark | It already means that there was no reading. |
| An option of the source | Options have no date, and so could not be given to a source that has forgotten readings. |

**Chosen:** a param `no_meter`, and a reading with that value. Mappings already say "none" with -1. Order, revisions, withdrawals, expiry, files and clients need no code.
The param is part of what a track is, so it has a date like `rollover`. It is off unless given, since -1 is also a common code for "no value" and a net dial may show it.

**The price.** Another reader of the source sees -1 as a number. A source of interval volumes has no `register`, and cannot retire a meter.

**Details.** The last reading before the mark counts though it is doubted, since no later one can confirm it. A new dial starts with no pace, so a late change never reaches past an exchange.

`rate` is `fresh_sum` with each rise divided by its time. A doubted reading gives no rate: 0 would clear an alarm, and the last good rate may rest on readings that have expired.
`stale_count` came because `fresh` is 0 for a silent meter and for a retired one alike, so no alarm could tell them apart.
