# Finds that are open, and how to see them

Model testers found these in the first fixes after 0.6.0. [The table of open bugs](../tests/finds/open-bugs.md) lists all that are open. These have no test, or a cause that is worth keeping.

## Full disks age readings

Three nodes have disks of 12 MB. Two meters write 100 and -90 each second, half a second apart, into a `fresh_sum` of 4 s with a threshold at 50. An unread named sink and a bulk writer fill the disks, and all writes get 429 for 8 s. The load then shows 100 or -90, in 3 of 3 runs, and 0.6.0 does the same.

Waves go on and are saved, so the log shows no outage. The leader knows that it refuses all writes, and would have to log that time as one. No fix was built, since each of these has a flaw:

| Option | Flaw |
|---|---|
| Log the gap before each such wave as an outage | An outage runs every key of a keyed `fresh` kind. Four such waves a second would hold up the checkpoint that makes room. |
| Log one outage a second, over several waves | A meter that has gone stale within that second does not come back, so the result would depend on when a reactor started. |
| Make no waves meanwhile | Reads, and the edit or the drop of a sink that makes room, need waves. |

So an outage needs a start and an end of its own in the log, with no work for the waves between them.

## A changed program costs a state

With one of three copies changed and another away, the two that are left differ, and the reactor is quarantined. No fix was built. The design so far: an untried build gets at most one copy beside proven ones, a build that has differed gets none, and one copy against one withholds waves but quarantines nothing.

## Smaller causes

| Find | Cause, by reading |
|---|---|
| A low glitch displaces a dial's first estimate | An estimated 5000, then 7, 5020, 5030 and 5040 give 5,033 for 40. The source displaces by the next actual reading alone, and only the track could tell a glitch. |
| A low first estimate sets the pace | The first rise is judged and learned as from an actual reading, so that an exact estimate changes no total. |
| Refused names delay MQTT | Each takes 5 ms, so 2,000 held a sound reading up for 10 s. |
