# Repaired clocks set live readings aside

**Found by** a model tester, in the fix that stopped short jumps from moving the time. No release had it.

**How it showed.** Three nodes restarted with clocks an hour back, which were set right 65 s later. For the next minute, live readings were set aside.

**Cause.** A new or young leader expected the clocks' return for only a minute. A new one also expected it at wave time, which runs slowly and so falls behind the time that the clocks left.

**Fix.** The return is expected until the clocks would have caught up with wave time. Each node notes the time from which it saw them set back, for when it leads.

**Cost.** A leader that did not see the clocks jump ahead cannot tell their repair from a step back. So it follows a second jump to that same wrong time at once.

A leader that had restarted since the step back was [mended later](a-restarted-leader-doubted-mended-clocks.md).

**Test.** `clocks_return_at_once_to_the_time_that_a_young_leader_took_over`, and the tests of repairs in the simulator's `clocks`.
