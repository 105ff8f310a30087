# Keys on the page

## The problem
The page showed a keyed signal as the JSON of all its keys. It also read all keys of such signals twice a second, to time the cluster and to look for alarms, and then ignored the keyed alarms.

## Where keys are ranked
| option | why it lost, or won |
|---|---|
| in the browser, from `/v1/read` | It sends every key to every open tab |
| only where the graph has a `top` | It takes an edit before a look, and then costs every wave |
| in each cell, as a new sort of scan | It moves the least, but is a new message between nodes, for a page that few have open. It is the next step if this one gets too slow |
| **on the node that was asked, over the scan that a read uses** | Its memory stays level, and its answer is small |

Only the last was built. With 200,000 keys on three nodes of a busy machine, it took 36 to 41 ms for ints, and 250 to 320 ms for statements, whose JSON is parsed. It was not measured with millions.
The page pauses ten times as long as an answer took, so no panel keeps a node at it for more than a tenth of the time.

The series and the statements needed no route of their own, since `/v1/series` has both. All of the page's other reads now name one key.

## Keyed alarms
The page counted each keyed alarm's keys by that scan, and then rested. So "All clear" stayed for up to 4.6 s beside an alarm, and half of those that lasted 3 s never showed.
Resting less would only have moved the limit to more keys. The page now subscribes with `only=true,error`, which brings every wave's changes, and the scan gives only the total.
An alarm that has cleared stays in its row for 5 s. The node still goes through each changed key for each open page, and the browser holds the keys that are in alarm. Neither was measured with millions.

## Every key in alarm, and why
The alarm's row led to a ranking of ten keys, so the eleventh could be reached only by knowing its number.

| option | why it lost, or won |
|---|---|
| pages of `/v1/top` | Each page is a scan of all keys, and a late page needs a ranking of all before it |
| **pages of the keys that the subscription has brought** | The browser holds them already, as of the last wave. With 200,000 keys on, the first page showed in 0.9 s and the next in 0.13 s, in one run |

An explanation of a key had no limits and no crossing, since only plain alarms recorded how they rose. A search of the log for the delay's start would have had to know each kind's params, and would fail with the history.
So from version 6 on each key that is on, or whose delay runs, records it by the same rule. A part keeps the input's name and the params once for all its keys.
That has a price. On one node, 200,000 keys were switched five times over HTTP, in three alternating runs. A change took 4.2, 3.9 and 3.7 µs of the node's processor time, from 3.6, 3.0 and 3.3. With all keys on, a backup has 4.9 MB, from 3.9.

The simulator also found an older fault in the explanation of a group. Former members were taken from the mapping's past after the wave, so a correction of an old mapping hid the very key that it moved. The past is now read before the wave too.
