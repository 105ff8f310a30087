# The national load on 150 small machines

## The questions
[The slice](the-slice.md) gave 15 machines their full share. What depends on the number of machines had not run.

1. **Do 4 million meters load at all on 150 one-core machines in five sites, and how fast?** Such a cluster has 18 ingest shards and over 200 cells, and codes each batch for 150 disks.
   One machine cannot say: 150 nodes would share its cores, and the state does not fit its disk. The rate decides how many days the real run can have.
2. **What do the storm's alarms wait beside that load, with shards and without?** Shards cost a second save, and on the slice the storm's writers fell minutes behind.
3. **Is every bill right after machines are replaced, and the leader's is destroyed, during the load?**
4. **Where does the time go when the leader's site is cut off?** The new leader had outputs after 876 ms, and the client waited for 1,615.
5. **Do 1,000 nodes still carry 30 million updates a second, and what does the loss of the leader's machine cost?** That last ran on 0.1.0.

The first four need the 150 machines, and one or two for the clients. The last needs about 300 cores for a few minutes.

## What ran
`docs/scale.md` at `c703c80d` has the last run's figures. Each row is one run with 4 million meters and the storm. The first two were on another set of machines.

| run | history | alarms | outcome |
|---|---|---|---|
| 1. Two days, before any change | 7.3 million readings a second | p50 350 ms between checkpoints, and 5 to 28 s behind in them | **It collapsed** in `singles`, and acknowledged nothing for over a minute |
| 2. One day with `ingest_shards=0`, and the leader destroyed | 4.2 million | p99 126 ms idle, 250 between checkpoints, and 1 s in them | Four further elections. Then the same collapse, in `corrections` |
| 3. Two days, with the first five changes below | 5.7 million, with the same window of batches | p99 0.6 to 1 s also in a checkpoint, and up to 49 s after elections | Every key right. Six elections without a fault |
| 4. 32 days, with all changes, [smaller saves](saving-keys.md), twice the window, and the storm's writers spread | 10.6 million, and 7.8 over the whole with 15 replacements | p50 0.66 s, longest 35 s | Every key right, also in an audit. One election beside the two that we caused |

## What broke
### Slow nodes narrowed the code, which made more nodes slow
In the collapse, the nodes wrote 2.2 GB a second in run 1, and 7.1 in run 2, for a state of 2.3 GB. The disks went from 66 to 392 GB in 100 s.

A state was coded for the nodes that are up and not slow. A node is slow if it is worse off than the median, so load makes up to half of them slow. With 74 of 150 left out, `k` is 2 in place of 38, and each blob goes out 75 times.
That is from the code and the bytes: `k` was not logged. We did not get the simulator to show it, since it never called enough nodes slow at once.

| change | why | what it gained |
|---|---|---|
| Slow nodes take states, and a further try at most halves `k` | above | No collapse in 55 minutes of runs 3 and 4. Before, both runs had one within five |
| Above 32 nodes, heavy states take turns, one for every 8 nodes | 105 writers at once put the median machine at about 75% | The mean is about 48% in a checkpoint, and 34% between. A checkpoint of 1.3 GB takes 22 s |
| A move's price includes its replay, and the budget stops growing at 16 nodes | With checkpoints a minute apart, a free move of a deduplicator fetched a minute of its log. The budget paid for a keyed cell every second | About 10 starts of runners a second before, and 2 to 4 in run 4 |
| With shards, small batches have their own room | Bulk batches filled the primaries, and the storm was refused with them | Not measured alone |
| A large cluster's leader runs no large cell | It received 41 MB a second to start one | Not enough: run 3 still had six elections |
| With shards, it runs no cell at all | It was at 58% with the storm's writers and its small cells, and at 99% in a checkpoint. It fell silent a second after a runner started there | One needless election in 45 minutes, against six in nine. The spread writers have a part in that |

The first five went in together, so no gain is of one change alone.

### What is still wrong
- **Alarms wait 430 ms with shards, and 87 without.** A batch goes to a gateway and a primary in any site, is saved on a quorum, is offered, is saved again in a wave, and then every cell waits for all 18 deduplicators.
  No tuning brings that to 150 ms. Live batches would have to go through the leader while bulk ones go through shards, and then a writer's order needs a new rule.
  Without shards a day takes 92 s, which is within its target. But the leader then holds 700 MB of log, and its loss cost 4.6 s and was followed by four elections. So shards stay the default. That was not run again after the changes.
- **False verdicts feed themselves.** After the second leader was destroyed, its successor fell silent too, and the next called nodes down 64 times in 24 s. Each verdict starts runners elsewhere, with a minute to replay, which likely silences those nodes.
  Outputs were up to 14 s old, and the storm's writers 34 s behind. The likely trigger is that a new leader takes all cells from nodes with symptoms, however large they are (`takeover.rs`). A second such spell began a minute after a replacement.
- **The history's refill.** The leader receives 40 MB a second to rebuild every blob, and cuts one fragment of 38 from it. So a node's 400 MB took 22 minutes, and waves fell from 18 to about 12 a second meanwhile. It should go round the members, as the repair of stripes does.
- **The month's edit took 89 s.** It was refused once after a minute, as the nodes had not got ready, and the benchmark sent it again. It waits for checkpoints to become small, and those now take turns. Without turns it took 10 s in run 2, and with them 54 s in run 3. Checkpoints that an edit waits for should take more turns at once.
- **Corrections and new prices** cost 141 µs and 103 ns a reading beyond the idle load. Many nodes run two keyed cells on their one core, and those set the time. The audit priced more readings anew in 25 s without the storm.
- **A power cut of all, 35 s into a load of two days, stopped the alarms for 26 s and some bills for 43.** Every key was right. A leader was there within 4 s. The last checkpoint was 550 waves old, so all shards and cells had all of that load to fetch and replay. The slice had taken 61 s.
- **Writers go to the leader by default,** though with shards that saves no hop. Run 4 used `--spread`.
- Two runners logged `page_lost` and started again. A series of `all/energy` by days took 20 s.

### What failed
**Taking the least wait off a gateway's queue.** On far links an answer takes 450 ms, and the gateway calls 600 a queue. But on slow links the least wait is a queue too, and `slow-links-overloaded.toml` then starved a writer at seed 0.
It was undone, and never ran on real machines. That scenario misses its limit on about one seed in seven with or without these changes.

### Wrong guesses
- **The cores would limit the load, as on the slice.** The median node's process took 14% of its core. The loaders' window and the primaries' gates set the rate.
- **Memory would be short.** No node passed 1.1 GB.

## 1,000 nodes
Each run had 25 or 26 nodes on each of 38 to 40 machines of 8 cores, 100 times Halvard, and 10 s at a fifth of the rate first. Only nine nodes had rehearsed it.
The host took about 15% of the cores on the one machine where we looked, and up to 27%. With the graph's generation, the nodes were ready after 60 to 80 s, and those of 0.3.0 after 40 to 50 without it.

| release | updates a second | outcome |
|---|---|---|
| 0.4.0 | 30 million | No wave after 328. The disks held only seconds of the storm, so that was before we destroyed the leader's machine. 95 s after that fault, 969 nodes had bid 12,231 times, with 7.9 million detours and no promise. The machines' load was about 300, also 20 s after the writers had ended |
| 0.4.0 | 10 million | Another leader 5 s into the storm, and none from 15 s on, for the 40 s that we watched |
| 0.3.0 | 10 million | No leader from 9 s into the storm, for the 20 s that we watched |
| 0.1.0 | 10 million | Four changes of the leader by 6 s into the storm, and then it served all. We did not wait for its check or its figures |

So these machines were worse than those on which [0.1.0 carried 240 million](earlier-figures-at-scale.md#the-highest-rate). But only the later releases never recover, and that is a bug.
Likely, a bid opens sessions to all nodes, those stall on a busy machine, each stall asks others for a detour, and the load makes more nodes bid. Nothing bounds the bids or the detours under way in the whole cluster. No fix was tried.
