# Budgets for recovery

## The problem
[400 idle nodes on four cores elected no leader](bugs/elections-feed-themselves.md) after an outage of 3 s. The simulator could not show that, since each of its nodes had cores of its own, and connections were free.
It now has `host_cores` and `dial_us`.

## What each step gained
400 simulated nodes share one core, a packet costs 20 µs and a connection 150 at each end, and the network is gone for 3 s. Each row leaves one step out, on two seeds.

| Left out | Connections | Bids | Pledges | A write within 5 s |
|---|---|---|---|---|
| nothing | 14,400 and 15,000 | 32 and 30 | 1 and 1 | yes |
| a turn of its own for each late node, which waits while a rival probes | 84,600 and 83,600 | 401 and 400 | none | no |
| a budget for searches | 23,300 and 25,000 | 35 and 43 | 9 and 3 | no |
| members greet in turns of 32 | 22,200 and 22,100 | 33 and 31 | none | no |
| only punctual ticks earn the budget | 14,900 and 15,200 | 37 and 33 | 3 and 3 | yes |
| no question is repeated while it is on its way | 14,200 and 15,100 | 31 and 36 | 3 and 7 | yes |
| a late or repeated bid asks 32 members first | 15,400 and 16,700 | 27 and 37 | 2 and 2 | yes |
| a probe's time doubles while its answers come late | 14,500 and 15,200 | 30 and 33 | 1 and 3 | yes |

A run that fails ends there, so its counts are cut short. The last four steps only spare duels at this size.

## 1,000 real nodes
1,000 nearly idle processes ran on one quiet 32-core AMD EPYC machine, and their network was cut for 3 s. The two programs took turns, for three runs each.

| Program | Longest time without a write afterwards | Most sockets |
|---|---|---|
| 0.4.0 | 16, 13 and 3 s | 1.4 million |
| `b3ec1c52`, shortly before 0.5.0 | 2 s in all three | 37,000 |

The writers pause for 2 s, so that is the floor. 1,000 nodes under a storm have not been run again.

## What failed
- **Turns, and a limit on the connections of searches.** Real nodes came back from a first outage in 5 s, and not from the second. Detours kept themselves going at 4,500 a second for three minutes:
  a stalled detour starts a search, whose probes keep other sessions alive and stall them. So packets are paid for as well, and a node whose timers are late earns nothing.
- **Yielding once to each rival.** The same twenty or so candidates came back again and again, and up to 13 pledged in one round.
- **Stretching a simulated step by the number of steps under way.** A long step that began in a short burst took seconds. Steps now queue for the cores.

## Wrong guesses
Reading blamed the probe's fixed second, which gains least. Nobody had suspected the greetings: a node without a leader dialled two random members four times a second.

## What is left
The budgets are fixed. With 250 simulated nodes on one core, and the keepers among a minority that is cut off, four seeds of five took over 5 s to write again. That was before the eager ranks were halved.
