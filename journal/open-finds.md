# Finds that are open, and how to see them

Model testers found these in the first fixes after 0.6.0. [The table of open bugs](../tests/finds/open-bugs.md) lists all that are open. These have no test, or a cause that is worth keeping.

## Full disks age readings

Three nodes have disks of 12 MB. Two meters write 100 and -90 each second, half a second apart, into a `fresh_sum` of 4 s with a threshold at 50. An unread named sink and a bulk writer fill the disks, and all writes get 429 for 8 s. The load then shows 100 or -90, in 3 of 3 runs, and 0.6.0 does the same.

Waves go on and are saved, so the log shows no outage. The leader knows that it refuses all writes, and would have to log that time as one.

## A replaced total stays unmarked

0.4.0 gives a `register` another kind and source, and 0.5.0 makes any edit. The cluster goes on by 0.6.0 to version 7, each with `upgrade finish`. A correction of the old dial then neither counts nor is listed. Straight from 0.5.0 it is listed.

`has_a_holder` in `untraced.rs` runs only at the raise to 6. Running it at the raise to 7 was not tried, since it could mark totals that 0.6.0 replaced soundly.

## An estimate starts a dial

With `no_meter` -1, the readings 5000, 5010, 5020, -1, an estimate of 5030, 893000, 893010 and 893020 give 888,010, and 40 without the estimate. 0.6.0 does the same. A dial without a belief takes an estimate as it would an actual reading.

## A changed program costs a state

With one of three copies changed and another away, the two that are left differ, and the reactor is quarantined. No fix was built. The design so far: an untried build gets at most one copy beside proven ones, a build that has differed gets none, and one copy against one withholds waves but quarantines nothing.

## Smaller causes

| Find | Cause, by reading |
|---|---|
| A repeat after an edit is called another batch | `program/batch/digest.rs` digests values as the present type converts them. |
| Repeated `weights` date other weights back | `Mentions::is_repeat` knows only the latest edit. |
| The revert of a replacement leaves another total | `restored_seats` gives the input the weight of its replacement's older seat. |
| A revert is refused after the later one was reverted | `redo` compares the order of the inputs. For a formula, the milliseconds between an undated edit and its revert are a misfit. |
| `auto` loses a volume between files | A file's first interval is as long as its second. |
| Refused names delay MQTT | Each takes 5 ms, so 2,000 held a sound reading up for 10 s. |
