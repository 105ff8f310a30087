# A named sink that commits nothing loses its history once that fills the disks (open)

**Known** since 7880328, which documents it as a limit.

**How it shows.** With room for 2 MB of history and about 10 MB written, the sink's wave gets 410, after the warning `sink_at_risk`.

**Cause.** New writes go first: a full disk deletes its oldest waves, whoever needs them.

**Not tried.** Writes would have to be refused in its place. One forgotten sink would then stop all writers, and idle waves would still need room.

**Test.** `storage/full_history_costs_a_named_sink`.
