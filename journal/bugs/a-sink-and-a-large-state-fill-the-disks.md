# A named sink and a large state filled small disks before writes were refused

**Found by** a run of all checks. An earlier run had passed the same script.

**How it showed.** Three nodes have disks of 24 MB, and a named sink commits nothing. After 35 batches each disk held 22 MB, and writes got 503 for lack of a leader,
where they should get 429 with the sink's name. After a restart of all, the nodes were not back within 30 s. In another run the sink got 410.

**Cause.** A whole checkpoint could write any amount, if the state of the *last* one fitted. But each batch of 200 kB added 680 kB of state. On a slow machine more batches
lay between two checkpoints, and the blobs filled the disks. A new leader sweeps those only once it has saved a wave, for which there was no room either.
The script took its state for a fifth of the disk, and it was nearly half.

**Fix.** One rule in `control/space.rs`: nothing is admitted that takes the room of the next whole checkpoint, of what named sinks are owed, or the last of a disk.

- Nodes report their room beside the owed history too. Every checkpoint has an allowance within both. One that is too large is given up, and not tried again until what it asked for fits.
- The leader counts the log that is not yet reported, and refuses writes by that (`control/ledger.rs`).
- The next checkpoint waits for sweeps if it needs their room.
- Nodes keep owed history up to all their usable room, and for 10 s beyond, if most disks are crowded or their own has just shrunk.

**Failed attempts.** At first every node kept owed history in that way. Two small disks of five then refused blocks that a quorum needed, in 5 of 59 seeds of
`checkpoint-overflows-a-small-disk`. And at first a refusal of writes called for no checkpoint if a refill had taken the room, which stopped writes for over 5 s in 2 of 200 seeds.

**Tests.** `storage/full_history_costs_a_named_sink` with `STATE=1`, `STATE=fifth` and `OTHERS=1`. `log-leaves-room-for-a-checkpoint.toml` failed in 3 of 100 seeds before, and in none of 300 just after.
`owed_history_goes_only_if_others_have_it_or_the_lack_of_room_lasts`.

The script's sink committed once, and it then expected writes to go on. But the next checkpoint leaves that commit behind, and a refusal for it is right. The sink now keeps up.
With `STATE=1`, the script also takes 429 for the outgrown disks, if writes go on once it makes room. `STATE=fifth` takes no refusal.

**Cost.** Writes get 429 a 16th of a disk sooner. In a whole checkpoint each cell asks before it writes. If another program fills a disk while a sink is behind, that node saves nothing
for 10 s. Heartbeats and reports have a few more bytes.

**Left.** After those 10 s the history goes, as a cluster without room could not even save `drop_sink`. `OTHERS=15` shows that.
The leader does not know how much a write adds to the state. In `log-fills-the-disks.toml` that grows to a third of the disks or more, and 15 of 100 seeds failed, against 24 before.

`log-leaves-room-for-a-checkpoint.toml` still meets this too: in 2 of 200 seeds on a4b8d928, and in 3 of 600 on 92c59a4b, where a change of the states' bytes had moved it onto the fourth seed of its regression test.
That seed, 7007153, is now played from `scenarios/open`. In it the state grows from 57 to 79 KB on disks of 280 KB while a checkpoint is cut short. A new leader then takes a backlog of 33 KB at once,
and the whole checkpoint misses its room by 333 bytes. Ingest shards are told only whether there is room, and not how much, which is the likely cause. In seed 7007228 two checkpoints are cut short.

Once undated updates were kept, the first seed's state grew to 118 KB, of which two copies cannot fit 280 KB. The regression now has disks of 155 KB and seeds 7007162 to 7007165, whose states stay under a third of that.
With the leader's count of the log taken out, 7007163 and 7007165 fail, and so do 25 of 65 seeds with such small states. With it 10 of those still fail, and 6 on 0.3.0: the two that were traced had several checkpoints cut short.
The old size no longer showed the count at all with a state that fits.

**Failed attempt.** Keeping up to a quarter of the state's size from the log, for growth. 3 of 600 seeds still failed so, 7007153 among them, and 29 of 200 of `log-fills-the-disks.toml` against 37. It was not kept.
Telling the shards how much room there is was not tried.

**Since.** [The room is owned](../owned-room.md), and these scenarios are regressions.
