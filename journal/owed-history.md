# History that a named sink is owed

## The problem
Four known issues lost a named sink's history, or hid its loss. In each, a node had deleted on its own and the leader had inferred the rest.
A node guessed whether its lack of room would last (10 s), and whether the others still had the waves (`is_scarce`, a disk that had just shrunk, a wave in each summary).
The leader then counted deletions in a vote that took past evictions into account. Each fix had moved one of these guesses.

The reason for deleting at all was that a cluster without room could not even save the drop of the sink.

## The rule
A node deletes what `history_wave` has passed, and what the leader has said within the last second that no named sink is owed. Both stop at the sinks' *saved* positions.
Only a log that exceeds `history_disk_bytes` goes further. Any other lack of room is a full disk, which refuses writes.
Each node holds a small reserve in a file, so that an election and a commit or drop always have room.

## What a model broke first
The proposal was stricter: only `history_wave` permits deletion. An exhaustive model had three disks (3, 3 and 2 waves), 4 waves, one sink, one death, other programs and reserves of 2 waves.

| Variant | States | What it found |
|---|---|---|
| The strict rule, no reserve | 45,225 | A drop cannot be saved. And the small disk stays full of what nobody is owed |
| With a reserve | 1,303,406 | Idle waves use it up, and then a drop cannot be saved |
| Idle waves stop at half of it | 397,661 | Only the small disk is left |
| Any full disk raises `history_wave` | 407,139 | One disk shortens the history of all, also for sinks that keep their own position |
| A disk may delete what no sink is owed | 841,634 | A sink's *first* commit can name a wave that the disks have just deleted |

The last was chosen. With the third, keepers and small disks would fail for good in clusters that name no sink. With the fourth, one runaway log file costs everyone their history.
The flaw of the last is the same as a first commit behind `history_wave`, and gets the same 410. To keep it short, a commit lowers the grant before its block is sent, and a grant lapses after a second.
The model has no messages, checkpoints or codes. Those were left to the simulator.

## Choices

| Question | Choice | Why not otherwise |
|---|---|---|
| How is the reserve held? | A file that is shortened for an append that found no room | Writing into the file itself would beat a program that takes each freed block at once. But every start begins a segment, and would strand the rest |
| Who may use it? | Records without fragments always, and blocks on the leader's word | One full disk of five would spend it on idle waves before it is needed |
| What of quotas, which no measure shows? | After a refused append, or while the reserve cannot grow, the measure says that nothing is free | A node used to delete a segment every 10 s, to see whether that helped |
| Keepers, whose disks fill first | They get fragments once a sink's history crowds them | Five full disks of eleven leave no node to spare. Choosing other keepers would still fill the leader |
| `history_disk_bytes` | A sink's history goes once the setting is exceeded beside three shares of the state, the room that the manual asks for it | It went at 7/8. Going at the setting itself still failed 3 of 7 runs: two drains and a restart write the state five or six times. Counting no state at all would bound nothing |

## What the tests then found

- **The leader's word flapped.** A disk with room for an idle block, and none for an earlier large one, called itself full and then not. The large block always came again just after the word was withdrawn,
  and writers got 503 in 1 of 5 runs of `most_full_disks_give_no_cause`. The word now stands until every wave is saved that was made while it was needed.
- **A quiet sink still lost its history.** The simulator's new check of each deletion found it in 2 of 256 seeds with small disks. A connected sink without frames stopped no writes, and its position went with the history, as documented.
  A frame that came after it had left was then lost too. I had meant to keep that as a limit. Now the quiet span is logged with a hash of the reader's patterns and keys, and the same reader goes on after it.
  A plain commit would let any reader under that name make the sink skip frames without a word.
- **A refusal with most disks roomy,** in seed 453: one small disk was full and two of six nodes were away. The old code deleted the sink's history there. The simulator now counts absent members beside a full disk.

## Cost
A disk that is too small for a lagging sink is full and no replica until that sink commits, where it used to leave the history to the others. A sink that asks for every wave must commit empty frames too, or it stops writes.
With `history_disk_bytes` set too near the size of the disks, writes wait for a sink. Each folder takes 4 MiB more. When the reserves run low, waves stop, and timers with them.

## Left
The room for checkpoints has [an entry of its own](owned-room.md). Writes that were under way can exceed the reserve, and then only more room helps.
`history_wave` is told and remembered, but not logged. So a leader that is being replaced can still let go of waves that a first commit under the next one names.
