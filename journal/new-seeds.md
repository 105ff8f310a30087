# What new seeds showed

## The problem
The aim was a million cases of the property test, and 50,000 new simulator seeds with 20,000 keyed graphs among them. A seed now takes about 1.5 s of a busy core, so that is 25 core-hours.
Fewer were to be had, and **neither aim was reached.** A profile of the simulator is flat: the largest entries are erasure decoding at 7% and allocation at 6%.

| Code | Simulator seeds | Count | Missed a limit on time | Other failures |
|---|---|---|---|---|
| 0.3.0 | from 72000000 | 2,625 | 0 | 0 |
| `6247452c`, before the fixes below | 72000000..72002150 | 2,150 | 5 | 3 |
| | with keys, 972000000..972004225 | 4,225 | 8 | 5 |
| about `d502904c`, with the stalls fixed | 72002150..72003375 | 1,225 | 0 | 0 |
| | with keys, 972004225..972005825 | 1,600 | 1 | 2 |
| `6f97eb80`, or shortly before it for 300 of them | from 72003375 | 1,025 | 2 | 0 |
| | with keys, 972005825..972006975 | 1,150 | 0 | 1 |

So 13 of 6,375 missed a limit before the fixes, and 3 of 5,000 after. The row of 0.3.0 is no fair rival: its seeds draw no pages, keys or dated edits.

The property test ran the seeds 8000000..8135000, which are 540,000 cases. One failed, among the first 98,000, which ran on about `6247452c`. The rest ran with its fix.

## Values
Seeds with keys disagreed with the oracle about once in 700. Most disagreements were an error, "unknown", where the oracle had a number.

| seed | wrong side | cause |
|---|---|---|
| 72000910 | engine | A keyed bill told a new price as a difference. A `linear` of floats rounded that by itself, and left 10⁻¹² in a group that the amount had left. The bill now takes the old amount back whole if a reader takes each |
| property test, 8022629 | engine | A price's last undated update from before it was kept has no wave, and was given the first. So it priced an amount of an earlier wave of its millisecond. It now holds from that millisecond's end, and the bill is unknown |
| 972004496 | engine | A total that gets its first divisor has all its amounts told again. Of a group, those may have expired, which made the *group* unknown for good. A keyed total keeps its numerators, and now asks for nothing. For a plain one the edit is refused |
| 972000802 | oracle | After its input's error, a plain `close` shows its last statement again |
| 972005029 | oracle | A plain `so_far` shows the error of a former input, with keys as without |
| 972006053 | oracle | While the clocks are behind, a divisor rounds an undated amount before its quarter hour. Only the oracle for plain signals knew that |
| 972001566 | oracle | A period that was closed as an error for lack of facts is owed no statement |
| 972000295, 972001078 | a limit | A price's first reading also prices earlier amounts. It came after those had expired |
| 972001444 | a limit | The clocks went back by three days, and an edit then held from a time that had expired |
| 72001112 | a limit | A mapping reached into the past of a removed bill, and was then corrected. The group stayed unknown |

The oracle now allows the error in the last three cases, and never another number. For the first two it does so on every key for the rest of the run, so it could miss a needless error there.
The [known issues](../docs/known-issues.md) list them.

## Stalls, by cause
| seeds | cause | now |
|---|---|---|
| 972000695, 972001035, and by their logs 972000851, 972001498, 972002820 and 71000444 | [A replay lacked a page after an edit](bugs/a-replay-lacked-a-page-after-an-edit.md) | fixed |
| 71001026, 71002472, 972002099 | After a full restart a cell keeps a lane for a home that has yet to come, for 10 s. A compared cell kept one of three, but only two nodes were open to it, and one runner can release nothing | fixed: the placer, which knows the lanes, decides |
| 521, 72000240 | [Shards let a burst into a slow cell](bugs/shards-let-a-burst-into-a-slow-cell.md) | fixed |
| 972002466 | With shards, the next edit waits four saves' time. The last save had waited through an outage of the disks | fixed: a save counts as 1 s at most |
| 72000147, 72000156 | The simulated operator took its last try of a change to a dead machine | it asks one that works, by the same deadline |
| 71000692, 71001004, 72004256, 72004326 | Most clocks had been six hours ahead, and the edit is refused until they have caught up, as the manual says | they still fail the check |
| 71001269 | One of three disks has no room for what a named sink is owed. Nothing is lost: the leader rebuilds those waves again and again | open. The node now logs `disk_small` |
| 972005322 | A drain does not end beside a member whose disk fails | [fixed](bugs/a-capped-line-overflowed-with-its-measure.md) |
| 72000073 | A runner heard only a later wave of a copy that had erred, and so blamed that reactor's reader | open |
| 71000273, 71000363, 1084 | Tiny caches of pages or tiny blobs, while disks rot or nodes come and go | open, not traced |
| 72000204, 72001154, 972001981 | Not traced | they now pass, perhaps by timing, with lags of 1.1 to 1.97 s |

## 20,000 seeds for 0.5.0
Seeds 530000000 to 530020000 ran on `deecd9f0`. **28 missed a limit on time, and 29 failed otherwise.** They have not all run again since the fixes. The table leaves out the first digits, 5300.

| seeds | failure | now |
|---|---|---|
| 01454, 02015, 04887, 08639, 10363, 10700, 12510, 15295, 19419 | An edit is not in force. In those that were read, it was refused after fast clocks | [fixed](bugs/edits-were-refused-for-hours.md), but for 02015, 04887 and 12510 |
| 00991, 02337, 07869, 09426, 09711, 10473 | A wave has a graph that the check does not know. The simulator had judged an unfit edit by the wrong time | the check is mended |
| 01227, 04710, 04727, 11309, 15832 | A keyed bill is unknown, after a first price or fast clocks | fixed |
| 07788, 07830, 10654, 17461 | A node does not become whole | fixed |
| 00512 | A group's explanation lacks a key without a mapping | fixed |
| 01275 | A latch differs. The oracle misses an acknowledgement that is withdrawn in its own wave | the oracle is mended |
| 09962 | A `stale_keys` differs. The oracle lacks a rule for withdrawals | the oracle is mended |
| 13168, 13585 | An invoice has an overflow | fixed |

Seeds 540000000 to 540005400 ran on `fc95c5ee`, once clients waited for fingerprints. **15 missed a limit on time, which is twice that rate,** and 6 failed otherwise. Seven of the late ones had a hang beside a lost node or a power cut.

## 4,000 seeds with slewing clocks
Seeds 700000000 to 700004000 ran on `281c33a1`. All have clocks that slew and step back, so their rates are not those of other seeds. **9 missed a limit on time, and 11 failed otherwise.** None showed a lost update or a wrong number.
The table leaves out the first digits, 70000.

| seeds | failure | now |
|---|---|---|
| 3579, 3666 | The history would not outlive as many losses as `can_lose` says | on `5dda854c` the first passes, and the second still fails |
| 1829 | A keyed bill is unknown, after the clocks jumped by 32 hours and amounts expired. Its price starts empty, and an invoice reads its group | it fits the known issue of first prices, but the writes were not traced |
| 3971 | A `register` does not list a doubted last reading | not traced, and later changes have shifted the seed. A guess: the oracle looks for an undated reading's clock among wave times |
| 3838 | The audit ends at wave 646 of 908, so the rest is not judged. It lends writers | not traced. It still does so on `5dda854c` |
| 2470, 3229 | A wave's time is 1.6 s behind, though most clocks are right | not traced |
| 1689, 1823 | An edit is refused that the simulator thinks fit | not traced |
| 0342 | A node is no replica after 60 s | not traced |
| 1052 | Repairs leave 1,188 fragments of 529 blocks | not traced |

### Traced later
| seed | side | cause | now |
|---|---|---|---|
| 700001829 | engine | A first price is corrected after earlier amounts have expired, and an invoice needs each of them. The bill is a named error, as the manual says | open: `scenarios/open/corrected-first-price.toml` |
| 700003838 | simulator | The operator gave up an edit, so a batch for a removed source never got a receipt. The audit cannot see into the blobs of lent writers, and could not rule it out | no fault of the cluster |
| 700003971 | not known | It passes on `e07181bb`, whose draws differ | not traced |
| 477 | not known | It passes on `e07181bb` | not traced |
| 900000088 | engine | In a drain from three nodes to two, a compared cell with three runners did not count as moving. So it was reviewed once a second, and each time the far newcomer seemed a wave behind | fixed |

## 200 seeds for 0.6.0
The aim was 20,000, which take about 25 core-hours. The machine had none to spare: at idle priority, the first 500 did not end in an hour. **Only 1100010000 to 1100010200 ran,** on `e07181bb`. None missed a limit on time, and one failed otherwise.

| seed | side | cause | now |
|---|---|---|---|
| 1100010098 | engine | A price of a group was sent ahead, and the clocks jumped by more than `retain_days`. The group's amounts expired in the wave in which the price fell due, so the bill was unknown | a group lets nothing expire in the first wave after a gap |
