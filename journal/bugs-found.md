# Bugs that the simulator and the model found

A name in the last column is a file in `scenarios/regressions`, or with `cases/` one in `scenarios/cases`. The former were shrunk
with the code that had the bug. The six holes in the first design of the log are in [model-checking.md](model-checking.md).

## Wrong answers, or lost data

| What happened | Fix | Scenario |
|---|---|---|
| A cluster grew from one node to four, and the founder's disk went back to its days alone. It elected itself at once, with a higher term. The others took its roster, joined it as newcomers, and lost acknowledged writes. | A node listens for 600 ms before it bids, even alone. Rosters count their changes as an *era*, and nodes two eras apart exchange nothing but the roster. | `rolled-back-to-the-first-roster`, `rolled-back-just-after-growing`, `cases/old-founder-runs-alone` |
| Wave time was seconds behind after a takeover. The new leader had its time from beats that had waited through a pause, and each such beat also lowered the estimate by a millisecond. | An estimate begins only with a beat that the wall clock bears out, and sinks by time. The leader takes the latest of its promisers'. | `beat-held-up-in-a-pause`, `beats-held-up-in-a-backlog` |
| The same, from promises that had waited through the candidate's pause. | They count only until the campaign's deadline. | `promises-held-up-in-a-pause` |
| A restarted node showed itself as a replica on the strength of its last run's entry in the roster. An operator could have taken the next disk. | The flag needs the present incarnation. | |
| A wiped node whose disk took no writes was made a voter, and showed as a replica with nothing on its disk. | A voter has synced something in this run, and is a replica once its mark of damage is off the disk. | `voter-with-a-full-disk` |
| A node whose disk had gone back showed its vote before it had synced the checkpoint on which that rests. It restarted, was vouched for, and the next leader cut the log at the hole. Acknowledged waves were lost. | The vote shows once it is synced. A candidate also refuses to lead if a block beyond a hole says that the hole was saved. | `vote-told-before-it-was-synced` |
| Promises that were read late, but within the deadline, still set wave time 1.8 s back. | A clock counts as agreeing with the candidate's as far as the wait can explain. | `promises-read-late` |
| A node that had missed the view with a quarantine exported an archive without it. | The leader sends the saved quarantines with a checkpoint's place. | `export-from-a-node-that-missed-a-quarantine` |
| A backup that met a change of the graph held the new graph with the old one's last wave. The promise checker found it. | Such a checkpoint is passed over. No test forces that race. | |

## Lost history

| What happened | Fix | Scenario |
|---|---|---|
| Any failed write deleted the oldest segment, ten times a second. A second of full disks took the history of named sinks. | Only after 15 s of failures, and again at once only if that helped. | `cases/all-disks-full` |
| Draining 28 nodes to one left a single piece of each coded block. Every node had "its" piece, so nothing was repaired, and sinks asked for ever. | A piece that needs more nodes than are staying counts as missing, and leavers wait for the repair. | `drained-to-one-node` |
| Leavers went while the disks of those that stayed were full. One more lost disk took the history. | They wait for a majority of those that stay, also at the end of the joint roster. | `drained-while-the-stayers-are-full` |
| A node held pieces of an abandoned branch, took them for history, and never asked for the real ones. | The index knows each piece's origin. | `pieces-of-an-abandoned-branch` |
| A node had its piece of a block but had missed a parcel that the block names, so nothing was repaired. | Up to 32 nodes, pieces name their parcels. | `missed-parcel` |
| History was lost for good, but one member was down, so sinks were told to try again for ever. A roster of three never evicts. | At first it was given up once that member had been silent for `evict_after_s`. That was wrong, as the next row shows. | `history-on-an-absent-member` |
| That member came back with the history, which had been given up. | It is waited for as long as it is a member. An operator drains one that is gone. | `history-on-a-member-long-absent` |
| A named sink subscribed while its last commit was under way. The commit released the history that was being replayed to it (seed 1096189). | The node asks for the position again, and answers 503 if it has moved. | `commit-overtakes-a-subscription` |
| The leader released history for a commit that was not yet saved, and might be lost with it. Found by reading. | Only saved commits release any. | |
| A cluster was drained to three while one of those was down. History stayed in two pieces of which it took both, and one wipe lost it. | The code must allow for one of those that stay lacking it. | `drained-to-three-with-one-down` |
| Above 32 nodes, a piece does not name its parcels, so a far drain could miss those that were coded for more nodes than their block. Found by reading; no scenario has shown it. | Such a piece counts as coded for the most nodes possible. | `cases/drained-far-down-with-shards` |
| Large clusters began to code parcels a third wider than that, so a cluster that shrank by a third to a half did not cut them anew. Found by reading, and shown by a unit test. | Both take the width from one function. | |
| A node had whole blocks but only scraps of their parcels. It lacked nothing, so the others were drained, and the parcels were lost. | Up to 32 nodes, a piece counts as needing as many nodes as its parcels do. | `parcels-coded-for-nodes-that-left` |
| A replay asked where a later stretch begins, and history had moved on. The refusal came when the sink was live again, and told it that its history was gone. | A refusal counts only while the watch waits for that very checkpoint. | `late-refusal-for-a-replay` |

## Stalls

| What happened | Fix | Scenario |
|---|---|---|
| A node's root changed with each heartbeat, as those for its sinks overtook the relayed ones. Each change repeated its questions, and only the last copy could be refused. So a sink never heard that its history was gone. | Any answer to any copy of a sink's question counts. The root still changes to and fro. | `refusal-of-an-earlier-copy` |
| A parcel stayed for at least 32 waves, and a disk held about 55. The checkpoints for joins filled the rest, and no later one could be saved. | The least horizon is 12 waves. 10 of 60 seeds of the whole scenario failed before, and none after. Keeping a quarter of the disk from parcels did not help. | `parcels-pin-a-small-disk` |
| Lossy nodes stopped counting as prompt when a block is cut, and with that also when a roster changes. One that every quorum needed could then not be drained. Found by reading. | Changes of the roster ask only whether a node keeps up. | `cases/lossy-half-drained` |
| A folded graph named each form of a kind by its types alone. A program with two forms that differ only in their params could not be opened. Found by reading, and shown by a test. | The first form that takes the params is used, as when the graph was made. | |
| A read of a recent wave outlived its answer by one flush. A tick in between could merge a subscription into it, which then got one more frame and no other. Found by reading, and shown by a unit test. | Reads share no watch. | |
| A stalled sink's buffer was weighed by the number of values, so long JSON values could take gigabytes. Found by reading, and shown by a unit test. | Their text counts. | |
| With a million writers' names, a new leader read its ledger for a second, and then resigned because it had saved nothing. So did every heir, for ever. With five nodes, rivals also deposed it meanwhile. Found on real nodes that were filled to the limit, as the simulator charged nothing for a takeover. | That time counts as part of its election, and after a lost round voters wait as long as the log's size explains. Reading the ledger in a job would spare the lost round, but needs a leader that can run without one. | `cases/slow-takeover` |
| A leader with a stalled or full disk, or too slow to save, kept beating and was never replaced. | It resigns after saving nothing for 0.9 s. | `cases/sick-leader` |
| That rule made the only node of a cluster resign. | It needs an heir. | `lone-leader-crawls` |
| A node that only ever answered old beats was given cells again and again. | It is up only once it answers a recent one. | |
| Nodes that lost 70% of their packets, or ran 10,000 times slower, answered just often enough to keep their cells. A leader of that kind kept its office, or won it back. | Nodes report missed beats and late timers. | `lossy-runner`, `crawling-runner`, `lossy-leader`, `lossy-leader-elected-again` |
| Nodes with stalled disks answered a probe first. The candidate then waited for their promises, and ignored the nodes that an operator had vouched for. | They do not answer. | `stalled-disks-answer-probes`, `stalled-leader-and-a-restart` |
| A candidate's patience doubled with each failure, for the sake of long logs. After a lossy spell it waited 10 s for a lost promise. | It doubles only after a promise has come late. | `election-after-a-lossy-spell` |
| A newcomer entered the quorums before its disk held a roster. After a power cut it looked wiped, and the cluster waited for an operator. | It joins once its disk is sound. | `joiner-with-an-empty-disk` |
| A lost request for the program was repeated only after 2 s. | 400 ms, doubling. | `lost-request-for-the-program` |
| Runners had started from a checkpoint that the next leader did not know to be saved. The cells after them started from the one before, and starved for ever. | They start again with the term. | `runner-ahead-of-the-new-leader` |
| With a bare majority behind relays on long links, a lost piece was sent again after 1 s, and the leader resigned after 0.9 s. So did the next. | It is sent sooner and without relays, and the limit grows with the round trip. | `bare-majority-behind-relays` |
| A new leader sent its first views through relays that had failed with the old one. | For 2 s it uses none. | `takeover-through-dead-relays` |
| A new leader gave cells to lossy nodes that had none, and so did not lag. Its election had waited for followers who missed the resignation. | Such nodes get none, and a follower on a lossy link answers probes. | `lossy-minority-on-long-links` |
| A crawling leader still saved often enough to stay. | It resigns, if it once kept up. | `crawling-leader` |
| A drained node joined again, and a leaver was dismissed while an election could still need it. | Its disk remembers the drain. It is dismissed once a block is saved without it. | `cases/drain-and-join` |
| A node that reached everyone but the leader was taken in through others, evicted, and taken in again. | It must answer a beat first. | `cases/joiner-out-of-reach` |
| With ingest shards on real processes, outputs stalled for 3.3 s after disks were lost, and two leaders resigned as too slow. Each stretch of a disk was indexed by the least and the most wave of its parcels. States and refills lie among new batches, so every fetch read and checked most stretches, and that took half of all CPU time. The outside checker found it. | A stretch has a span for each group of nearby waves. | |
| That scenario still failed in 61 of 600 seeds. A lossy leader handed over to a lossy keeper, or nobody got its resignation. | Packets are numbered, so a node knows its lossy links and whether the fault is its own. It then resigns, bids last, is passed over by voters and gets no cells. A resignation is repeated. Now 0 of 600. | `lossy-minority-on-long-links` |
| A node that reached the leader only through relays sent its detours to the leader, and so did its peers. | Up to 200 nodes, detours also take both ends' relays. | `detour-through-an-unreachable-leader`, `detour-back-through-the-leader` |
| A detour through a relay that was gone swallowed the probes of an election for 10 s. | A node without a leader takes no detours. | `detour-through-a-dead-relay` |
| With 31 of 61 nodes left, each got the whole of each checkpoint. Beats queued behind that, the leader resigned, and the next had the same blocks to send, for ever. | With so many copies, one small chunk is under way at a time. The time for inherited blocks doubles with each term that left some. | `checkpoint-with-a-bare-majority` |
| The same with ingest shards: a head sent every node the whole of each state at once (seed 1031197). | 2 MB are under way at a time. | `states-with-a-bare-majority` |
| A cell's only runner could not reach the head that saves its state. Nothing else used that link, so no detour was taken, no checkpoint ended, and no restarted node counted again (seed 1047192). | After two such checkpoints the state goes to the leader. | `state-cannot-reach-its-head` |
| A head coded its parcels for the nodes that the leader reached, and reached too few itself. | It codes them for those that have answered. | `head-cut-off-from-a-minority` |
| A head that reached no majority still answered the leader, so it kept its seat. | It says so, and the leader moves the shard. | `head-without-a-majority` |
| A parcel that was offered just before the roster changed never got a wave. For 3 s its age passed for a queue, and the head refused writes. | Only parcels of the present roster count, and overtaken ones are dropped. | `parcel-of-an-earlier-roster` |
| A node that reached the leader only through relays sent its word on a new graph directly, and the change waited for it (seed 1029407). | It goes the way of the reports. After 5 s an ailing node is not waited for. | `change-beside-a-relayed-node` |
| A node returned while it was being evicted and called itself a replica, though the new side had no use for its vote. Two more failures then stalled the cluster (seed 1708). | It does not until it has joined again. | `returned-while-being-evicted` |
| A new leader took learners that had not reported for sound, and let them into the quorums. Their disks still had the mark of being empty. | It waits for their reports. | `joiner-that-was-never-heard` |
| A newcomer called itself a replica while only two disks had the roster that ended its joining. Those two were wiped, which was no minority of the four members before it. | It waits until a wave is saved under that roster. | `replica-before-its-joining-was-saved` |
| While an evicted node was away, all the members that it knew were replaced. | The roster keeps the last 16 evicted addresses, and the leader calls them. | `evicted-and-all-others-replaced` |
| While one wave was missing, every node answered each search for it with the 2 MB that followed. That starved the beats on 100 Mbit/s links. | A node that lacks the first wave sends nothing. The leader is asked last. | |
| After a restart of all nodes on slow disks, round after round had no winner. | See [restarting everything](restarting-everything.md). | `cases/restart-on-slow-disks` |
| A question was asked again under a new ticket, and the answer to the old one dropped. Where each save took over 400 ms, no read was ever answered. | Receipts and waves' numbers count for any copy. Refusals do not. | `saves-slower-than-questions` |
| A leaver was held to hand over its history, but only a learner stayed, which could join only once it had left. | It then leaves without. | `leaver-waits-for-a-learner` |
| Half of the gateways could not reach a head that the leader reached. | Without relays, they take a detour to a head that they do not hear, and it answers so. | `gateways-cut-off-from-a-head` |
| A head reached too few nodes, but each try took another way and brought one more answer, so it never gave up its seat. Repeating its complaint, our first guess, changed nothing. | The fourth try at a parcel of batches is a complaint. | `head-reached-by-a-new-way-each-time` |
| With relays, a gateway had no way to a head that neither it nor its relays reached. | It takes a detour there too, if nothing has come from the head by any way. | `head-cut-off-from-a-gateways-relays` |
| A head needed a second try for each parcel, so it was never stranded and ever later. | It also gives up its seat for a parcel that is 800 ms old. | `head-that-limps` |
| A sole runner was heard only by the leader's relays, and no detour took those. | A detour that has failed does. | `runner-heard-only-by-the-leaders-relays` |
| With a bare majority, whole copies for stalled disks made each leader resign before its block was saved. | They are spared at first. | `copies-for-stalled-disks` |
| A sink whose next wave was missing asked again and again. Each time the later stretches' parcels were fetched, which deposed the leaders. | A replay splits only once it has made a frame. Keeping those answers off detours, our first guess, took 57 failures in 1,000 only to 42. | `replays-flood-the-links` |
| Sinks waited up to 4 s to hear that their history was gone, once the last member was back or it had expired. | The search starts again when a member returns, and waits for nobody if the wave has expired. | `absent-member-returns-without-history`, `history-expires-under-a-replay` |

## More than 2 s late

Of seeds 1000000..1100000, nine missed a limit on time. Waiting for more was too slow, so we looked at each seed's longest
wait, with faults crowded into 9 s. Best of all was a scan of *single* faults: each kind on a minority of the keepers, with
one runner and links of 1 to 50 ms, 100 seeds each. Up to 32 of the 100 failed where drawn seeds showed one in 10,000.

| What happened | Fix | Scenario |
|---|---|---|
| A change held the waves back beside a hung reactor. It gave way only if every runner of the cell had given up, and one had not been started. | Only runners that exist count. | `hang-during-a-hold-without-a-twin` |
| A crawling node's bid came after a rival had won the same round. Its term was the higher by chance, so all stood by it for 0.6 s. | A node that has a leader ignores bids of that leader's round. The leader is still outranked, but the next is elected at once. | `late-bid-of-a-won-round` |
| Both links of a node were cut, and one returned. Each search for a way round followed another's stalled detour, left out stalled links, and had slowed to one in 1.2 s. | A leg of a detour leaves a stalled path and never turns back. Stalled links are tried too. Searches slow down only in large clusters. 22 of 40 seeds failed before, and none after. | `searches-wait-for-each-other` |
| Heavy loss left detours that ran through each other. A packet that had used up its detours was dropped, though every link worked again. | It goes straight instead. 4 of 300 seeds failed before, and none of 1,000 after. | `detours-through-detours` |
| A job that lasted through a pause was taken for the cell's cost, and waves came a second apart (1009238). | A job counts for at most eight times the usual. | `pause-in-a-job` |
| A replay waited 3 s for a lost answer, or for a node that was mute or down (1013894, 1025131, and by its log 1077916). | Requests are repeated, and nodes that are down are not waited for. | `lost-request-for-history`, `history-from-a-muted-node` |
| A runner sought an old parcel that was out of reach, though a later checkpoint was saved (1094553). | It starts from that. | `runner-seeks-an-old-parcel` |
| Everyone yielded 400 ms to each candidate that was deaf, crawled or had a full disk (1096645, 119920). | They yield what a bid takes, and the first in rank probe meanwhile. | `keepers-with-full-disks`, `crawling-rival`, `deaf-keepers` |
| Every quorum needed a lossy link of the leader, but those were not most of its links (1066292). | It resigns if the others are better linked. | `majority-over-lossy-links` |
| With a bare majority, each node got the whole of a refill at once, and again after 300 ms (47757, 1089547). | Less is under way, and retries back off. | `refill-with-a-bare-majority` |
| Two leaders and six more nodes died within 2 s, and each loss cost its time-outs (1035146). | Cells leave quiet nodes before those are down. A restarted leader says so. Beats that waited through a pause bind for less. | |
| Lossy keepers led in turn, since none had heard enough packets to know that it was lossy. | Nodes that miss beats sound their links. | `lossy-keepers-in-turn` |
| Each late beat of a crawling leader bound the others again. One that was slow before it led never resigned. | It must first be on time. It recalls its symptoms. | `crawling-keepers`, `slow-before-it-led` |
| A node that reached the leader only through relays got no seeds, and as a head placed no parcels. | Seeds take the relays, and late offers a detour. | `seed-through-relays`, `head-behind-relays` |
| A large cluster's one third node was the peer itself, or as far out of reach. | Pulls take all third nodes, and frames do once one has failed. | `detour-through-the-peer-itself` |
| A new leader reached a node through a third that was gone. The node missed the roster, and each new view put off its repeat. | A term drops those detours. Rosters and views have timers of their own. | `detour-from-before-the-election` |
| Old blocks took each third node of a detour. That filled the links, which brought more detours and cost the leader its office (2213618, 1.65 s). | They take no detours. | |
| A reactor that hung stalled outputs for 3 s. | 1 s, in which waiting for a processor counts a quarter. | |
| Blocks were coded as if four lossy nodes of nine would sync them (14201122). | Those do not count as prompt. | `coded-for-lossy-nodes` |
| Sinks tried stopped nodes in turn: 5.3 s in Rust with 4 of 9 stopped, and 3.1 s in Python with 7 of 15. | They ask another node every 50 ms, and wait for none: 0.7 and 0.9 s. | |
| Python's sink closed a stream that was only slow, and gave up each new one before its old waves were computed. | Silent streams stay open until one has a frame. | |
| A replay ran out of even its longer time, in a wave before a checkpoint that an earlier leader had left in the log. No quarantine can reach such a wave, yet the runner waited 10 s for one. | The leader has it try again at once, unless it crashed. | `slow-replay-of-a-checkpointed-wave` |
| Nodes whose restart was verified kept their votes, so seating took them for old. A cell tried one busy node after another, for 0.5 s each. | Reports tell the uptime. A node is new until there is a checkpoint from after its start. If most are, those with less than half the median uptime are. | `slow-replay-after-verified-restarts`, `cases/slow-replay-on-all-and-then-a-minority` |
| With too few wanted nodes for a pair, the one that had just been too slow for the cell was as good as any. | It comes last. | `slow-replay-after-a-power-cut` |
| After `vouch` on each node, all waited out a probe whose answers were older than that. | The node probes again in its turn. The longest wait in 200 runs fell from 1.5 s to 0.7 s. | `vouched-for-during-a-probe` |
| After a restart of all nodes, a change and a second election, a sink asked the new runners for frames of the old program before it began a replay. | It replays at once. And a voter whose restart was verified bids after 320 ms, not 600. The scenario failed 4 of 150 seeds before, 2 of 150 with the first, and 1 of 300 with both. | `resumed-before-a-change` |
| After a corruption, the unreadable ends of segments took a fifth of a small disk. The node did not count them, so its disk filled, and it could not even sync a promise. | A segment counts with its whole length. | `unreadable-bytes-fill-a-disk` |
| An answer that came after an outage taught a writer to wait 4 s, which it then spent on a node that had lost power. | It waits 3 s at most: 3 of 150 seeds failed before, and none of 400 after. Timing a batch anew after each refusal did not help, since one attempt had lasted through the outage. | `writer-waits-on-a-dark-node` |
| An evicted node answered the leader through its last root, which had died, and so was never taken in again. | A node outside the roster answers straight. | `evicted-with-a-dead-root` |

Wrong guesses:
- Taking the third nodes in turn made detours worse: the probe went through the good one, and the pull through the next.
- Making a node that waits for a seed report directly helped only where its own packets were lost, not the leader's.
- A higher bar for "far slower than the others" made `crawling-leader` fail. The ratio to the others is what tells a starved machine.
- Distrusting a leader's late beat gave every start of 150 nodes on one core a needless election. A node that stands still itself now judges nobody.
- We blamed the Python client's reader thread when a sink inside the promise checker read 170 frames a second and was 6.2 s late. The checker's threads
  take turns at the lock of its record, and that sink wrote one frame a turn, where those that came parsed from a pipe wrote three. On a busy machine, beside 25 threads that share
  such a lock, a sink read 30,000 to 80,000 frames a second. A loop that took the lock for each frame did 150 to 1,000, before the reader thread too, and mostly as few with no client at all.
  A hand-over without locks changed nothing. Reads of 1 MB gave 2 to 3 times the rate only beside eight spinning threads, for small frames without TLS. We kept neither.
- Partitions that leave one link or one node between the sides, TCP's back-off after a lossy spell, lossy successors, and crawling twins are in [Routes and bad links](routes-and-bad-links.md).
- Nodes that died as a large cluster restarted were excused along with those that were unpacking the program (11562216). Only a node that has reported is excused now.

## Still open
The [known issues](../docs/known-issues.md) list what is open now. This section has what was seen up to `a83d7f6`, and what became of it.

| Seeds or scenario | Now |
|---|---|
| 11978858, a lone node without its history | [fixed](bugs/replaced-states-filled-the-disk.md) |
| 11779875, history lost after a drain and two wipes | [fixed](bugs/drain-beside-dead-nodes-lost-history.md) |
| 11728793, history lost on a small disk | [the simulator was wrong](bugs/simulator-owed-history-that-had-rightly-gone.md) |
| 11714273, a stuck election | [fixed](bugs/a-hopeless-bid-held-up-an-election.md) |
| 11907845, a wave's time 3 s behind | [a limit](bugs/wave-time-was-behind-after-a-power-cut.md) |
| 11986529, 11770283 and probably 11949299, late; 11700252, rosters that starve the shards | [causes A and B](bugs/writes-and-outputs-were-late-after-faults.md), fixed. 11700252 itself was not played again |
| 11705959, 11907761, 11952980, 11952983, `leader-crawls-and-goes-deaf`, `lossy-successors` | regressions that pass. No fix was aimed at them |
| 11720920, 11902919, 11908935, 11912622, 11927672, 11929702, 11932263, 11934684, 11967413, `four-leaders` | [open](bugs/writes-and-outputs-were-late-after-faults.md), in `scenarios/open` |

The rest has not been looked at since.

In an hour on 150 small machines (`bfd241f`), the loss of a leader in a far site took three elections, and one more came with no fault. Some write waited 4.2 s; which of the two caused that is not known.
Leaders that took over, outside the client's site, used all of their core in storms. Four machines vanished, and we could not tell whether their hosts took them back or their memory ran out.
No node that stayed held over 400 MB.

A leader that crawls and then goes deaf excuses the silence as its own delay, while its heartbeats keep the others from electing another (`leader-crawls-and-goes-deaf`, 1 seed of 300).

Each loss of a leader, or of a cell's only runner, costs 0.5 to 1.3 s on links of 1 to 50 ms. Three within 2 s can miss the promise.
Four leaders of nine that lose power in turn miss it in 8 seeds of 300: each costs its 320 ms of silence, and only a leader tells a sink's node that a wave is saved.
With `runners = 1` on such links, a minority that includes the leader and crawls or loses packets comes to 1.9 s in about one run of a hundred.
So does a leader that begins to crawl within half a second of its election, since it cannot tell that from overload.

A fifth of the packets lost on four of nine nodes, the leader among them, with relays, shards, links of 1 to 50 ms and `runners = 1`, misses the 2 s in 4 of 1,000 runs (`lossy-successors`).
The next leader is then lossy too, and [does not know it](routes-and-bad-links.md#what-is-left). With two runners, none of 1,000 came to 1.5 s.

After a power cut, a new leader that is at once slowed or lost costs a second election. 8098686 and 8020903 pass since [elections were shortened](shorter-elections.md), but a third fault can still use up the 2 s.
An outage and a hanging reactor add up (7019051), and so do two elections around a drain (8061265).
Both seeds pass now, but nothing rules those sums out. In 11561165 a node that the new leader's detour went through was lost as the election ended.
10090947 and 10036126 are not diagnosed.

With a bare majority of 57 nodes on links of 100 Mbit/s, whole copies of a change's block could take longer than a leader waits (`copies-for-stalled-disks`, 1 seed in 100). None of 200 seeds fails now, though nothing was aimed at it.

A sink that needed a replay was once just over 2 s late, with a bare majority of 26 nodes and ingest shards (11128301 on `b53a509`). That seed passes now, but was not diagnosed.

A restart of all nodes, a change of the graph and the loss of the new leader within a second, on links of 1 to 50 ms, come within 30 ms of the 2 s in 300 seeds (`resumed-before-a-change`).

Within 1.1 s, 13 of 28 nodes lose power with the leader, a quarantine starts the runners again, and a partition leaves one link. That misses the 2 s in 8 of 24 seeds (11720920's scenario).

With 14 of 27 small machines slowed, a change of the graph and two elections within a second came to 2.04 s (7048157 of 7048149's scenario, 1 seed of 12).

With `queue_bytes = 0`, a bare majority of 25 nodes and two changes of the graph, a shard's line was late for 4 s on end, and one writer was refused as overload each time (7000133).
That seed passes now, but only because its timing has changed.

## Where the simulator was wrong
- It measured the log since a checkpoint from the moment at which that was saved. What was written meanwhile cannot be deleted either, so disks stayed smaller than it assumes.
- A slow node's backlog kept its stretched length after the fault had ended, so a node counted as good while it stood still for seconds.
- Of the two ends of a broken link it might call the leader the faulty one, and then demand that the other end catch up.
- It owed history to a named sink whose first commit arrived after that history had expired (`commit-of-an-expired-wave`).
- It counted on a member whose eviction had begun, when two of the other four had just stalled (`evicted-beside-stalled-disks`). The
  leader now also changes sides only with prompt quorums, but cannot see a stall that young.
- It let a founder go back to a roster of one while nobody could reach it. No design survives that. Drawn rollbacks now keep to the stated assumption.
- It excused lost history whenever disks had been full, which hid the first bug under "Lost history". It also excused it once half
  of the nodes had lost a disk or been drained, at any times in the run. It now counts from the last moment at which every node said that it lacked nothing.
- It showed a starting node the zeros after a torn record, which completed that record, and later read the file without them (`torn-record-completed-by-zeros`).
- It counted nodes that had yet to join among the right clocks (`wrong-clock-beside-newcomers`, `most-members-with-wrong-clocks`).
- For a while it excused lost history once a majority had been faulty for `evict_after_s`. That hid a bug, and it no longer does.
- It demanded that nodes catch up which the leader could not reach and had evicted, because it still counted them into the roster and so saw no majority (seed 1071774).
- It owed an old wave within 2 s when one node had lost its disk, one had missed the wave, and the third was cut off. The first voted, but was no `replica` yet.
- One sink's wait for an absent member stretched every deadline for recovery, and that sink was owed nothing until it had caught up.
- It ended a run once every node voted, so a refill that never ended passed.
- It took a returned node for intact after 5 s of waves, though a reactor that was given longer held up the checkpoint that the node needs (`catching-up-beside-a-hanging-reactor`).
- It wanted no operator after a power cut in which three of seven lost their disks, though only those had synced the start of a drain (`change-lost-with-the-disks`). Their anchors tell of a roster that nobody has, and the model shows that a cluster which had grown would look the same.
- It took the worst roster for the one with all doubtful members or with none. But a tenth member lets one stay dead, so one with nine is worse (`newcomer-is-not-the-tenth`; 10035783, 10038464, 10064278 and 10087831).
- It wanted a node to get history back that one disk was too small for and that otherwise only a dead member had (11147844).
- It wanted a newcomer to join though every address that it was given was gone (`join-addresses-gone`). An operator now gives it others.
- It judged no loss of history where disks had a size, and took any disk that was lost beside a joining node for silent. Both excuses are narrower now.

## Wrong guesses
- The runs in which a node stayed "not a replica" beside stalled disks looked like unfair scenarios. They were the probe bug.
- We first told lossy nodes by how often the leader waited for their reports. That also described a busy machine, and took
  over a second to be sure. Counting missed beats at the node has no false alarm over TCP.

## Sweeps of 100,000 new seeds
| Commit | Seeds from | Failed |
|---|---|---|
| `a98a9e6` | 1000000 | 14, all described above |
| `63b6d40` | 5000000 | 2, the first two below |
| just before `6373776` | 5100000 | none |
| `6373776` | 6000000 | 1, the last below |
| `7306ccb`, with that check mended | 6000000 | none |
| `84204f7` | 20000000 | 3 |
| with those fixed | 21000000 | 5, one of which lost acknowledged waves |
| `da37817` | 22000000 | none |
| with the fixes to heads | 23000000, 24000000 | 2, and none |
| `f4f8729` | 25000000 | none |
| `d16fb69` | 27000000 | 1 |
| `fc82087`, with the [stricter checks](an-honest-simulator.md); 45,000 seeds | 2000000 | 56 |
| `9359854`; 60,000 seeds | 7000000 | 21 |
| `2d5192a` | 8000000 | 34: 12 wrong values, 10 of them from a `register` whose rise did not fit 64 bits and 2 from the oracle; 2 about a named sink; 20 late |
| `0300d96` | 10000000 | 18: no wrong value; 1 panic, since mended; 1 drain that did not end; 4 with no write for 5 s; 12 late. |
| `995d1a0` | 11100000 | 10 |
| `730a8cf`, with tables, blobs, edits and the hub | 11500000 | 38: a wrong explanation, and mostly small disks and too many split cells |
| `e1dadfa` | 11700000 | 105: 6 wrong values, from a `register`'s keys and an explanation; about 80 under a new pattern of disks lost in turn |
| `a83d7f6` | 11900000 | 15, and 6 runs of 25 seeds did not end in 100 s. See [Still open](#still-open) |
| `f21cd07`, with [fewer excuses](bugs/the-simulator-excused-too-much.md); 34,900 seeds | 41000000 | 15: 13 late, and 2 with wave time behind after a power cut |
| `a4b8d92`; 10,650 seeds | 43000000 | 5: 4 late, and 1 from a check that was wrong about a drain |
| `92c59a4`; 5,150 seeds | 44000000 | none |

- **A search gave up as its holder came back** (5072618). Everyone whom it had asked had answered, and nobody was absent any more, so the history counted as lost. It now needs an answer from every member.
- **Both relays of a group crawled** (5016355), and stayed relays because they were up. A bare majority needs every group. Our first two guesses were to have late answers, and then later parcels, go
  straight. Of the shrunk scenario's seeds, 5 of 600 failed before, 5 of 600 after the first, and 6 of 1,500 after the second. With ailing relays replaced, none of 1,500 fails.
- **A head on a slow node** fell ever further behind a fixed tick (8100425). Its timers were prompt and its twin kept up, so nothing looked wrong. A lane that crawled was never silent either, so no spare was called.
- **Draining leaders resigned in turn** to the one staying node, which crawled (2409860). Repeats of drains under way were also refused, once that node had been evicted. The simulator no longer expects a
  drain to end while every staying node is broken.
- **The simulator was wrong about 6009772.** One wave was only on a node that was cut off for good, and the run ended before the simulated operator would have drained that node.
- **The status named a quarantine that never came to be** (2041639). Its leader was deposed before the block was saved. The frames were right. The status now lists only saved ones.
- **Joining nodes had a say in the time** (2032666 and nine more). In a joint roster, their wrong clocks and a minority of the members' made a majority. Only the old side counts now.
  The checker also learnt of a finished join up to a poll late, and so took a true majority of wrong clocks for a minority (2023550).
- **Runners of a hanging reactor tried again in turns** (2021242). Each ran for 10 s and rested for 10 s, so they had never all given up at once, and no checkpoint completed.
  One that gave up now keeps its word until it gets a seed, and gets none while a twin is still trying, or while the verdict waits for its wave (2042751, with a fixed tick).
- **A new leader offered history that the last had let go of** (2043651, 2009961), since it knew only what the last checkpoint said. Nodes waited for waves that all had deleted, for as
  long as a dead member might have them. Each node now stores and reports how far history has expired.
- **The simulator was unfair in 2012720.** Two disks of seven rotted unnoticed while three dead nodes were evicted, which left two lost disks of four. Such a fault now ends as the eviction begins, or before it if the lost disks would be more than half.
- **A refill waited for a checkpoint that an idle cluster did not take** (7007150, 7029722, 7030860). A small disk takes old history only while half of its budget can be deleted. A node that refuses
  a refill now asks for a checkpoint, which follows after 64 waves.
- **One small disk refused a chunk of every few checkpoints** (7030896), and so was never a replica. It made room only until its next append. What was refused now stays free, up to a quarter of
  the room. Keeping only the largest refused record free was too little, as several come between two deletions.
