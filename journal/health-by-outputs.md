# Health follows the outputs

**Problem.** The page said "Healthy" for 30 s while no sink got a frame, and "Healthy, 3 of 3" after two of five nodes had died. `ready`
meant that waves were being *saved*, which goes on while a cell stands still. An eviction made the dead nodes vanish, and with them the
evidence. The page, the command line and the alerts each had a verdict of their own.

## Where the age comes from

| Option | Verdict |
|---|---|
| each node reads one signal of every cell now and then, as the page's latency probe does | not built. It is the truest test, but costs nodes × cells streams with nobody looking |
| the newest output's `time_ms` against the node's clock | not built. A wrong clock, or wave time at half speed, would pass for a stall |
| the leader tells how far the cells lag | not built. Each new leader starts from 0, so a run of elections would hide a stall |
| the heartbeat names the newest wave that all cells have released, with its age on the leader's steady clock | chosen. A few bytes, and no new message |

A node keeps the last that it heard and lets it age. A leader that did not close that wave itself says nothing, so silence, elections and stalls
all make the figure grow. Reports ride on acknowledgements, so an idle cluster shows about 0.4 s. The limit is the promised 2 s.

It does not see a node whose own links to the cells are broken while the leader's are not. That node's frames [take a detour](bugs/node-without-links-to-a-cell-may-seem-healthy.md).

**Clients must not follow it.** Both clients pick a node by `ready`. In a stall of one cell every node is unready, and they would have
left signals that still flow. So the node list of gRPC, and the Python client, go by whether the node is in touch.

## Evicted nodes

The roster already kept the last 16 addresses, to call them. It now keeps names and a flag, so the list survives restarts and elections with
no new stored type. A dismissed node is still called. A node of the same name dismisses its predecessor, as when a pod is made anew.

## The page

A verdict now lapses: 1 s after a request without an answer, while the page waits for a token, and while the tab is hidden. The last was not
in the list of faults. The tab's title kept "Healthy" for as long as nobody looked, which is when a title is read.

Sorting alarms stably was not enough to keep them under the pointer, since the rows above one clear. So rows linger, never move while the list is
pointed at, and remember the last wave that showed them. A click asks for the last change up to that wave. The banner of problems moved
the whole page when it came, so it now lies over the bottom.

## `EventSource`

It gives up on any status but 200, so a 503 becomes an empty stream. Other clients want the 503, and may have parsers that expect data after each `id`.
Both changes therefore go by `Accept: text/event-stream`. The `Sec-Fetch-*` headers would tell a browser more exactly, but are not sent over plain HTTP.
