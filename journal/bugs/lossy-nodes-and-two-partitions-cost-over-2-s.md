# Lossy nodes and two partitions cost over 2 s

- **Found by** the simulator, in seed 14201125 of `coded-for-lossy-nodes`.
- **It showed** as a sink that waited for over 2 s after a bare majority of five was back, beside four nodes that lose 70% of their packets.
- **First cause.** A candidate's requests for promises waited out the partition, and came after its bid was over. The nodes then stood by it for 0.7 s, and answered no rival. A late promise now gets `Withdrawn`.
- **Second cause.** The new leader gave cells to nodes that were suspect, or had never answered it. A runner for which outputs may wait now goes to such a node last, even if it then shares a zone with its twin. That may cost a second move.
- **Tests:** the regression `promises-to-a-bid-that-is-over`, and `no_cell_starts_only_on_nodes_that_may_be_out_of_reach`. `cluster::regressions` excuses no seed any more.

| Seeds of that regression | Over 1.5 s | Longest wait |
|---|---|---|
| before | 14 of 1,000 | over 2 s |
| with the first fix | 3 of 600, where it had been 7 | 1.62 s |
| with both | 3 of 1,000 | 1.95 s |

So the first fix gives nearly all of the gain, and little slack is left.

**What did not help.** After a partition most links seem poor, so candidates make way for each other, 450 ms each. Ignoring links after a second without a leader gave 3 of 500 seeds over 1.5 s, against 1.

**What is left.** A cell moves one runner at a time, so one with two jurors on lossy nodes waits until those are called down.
