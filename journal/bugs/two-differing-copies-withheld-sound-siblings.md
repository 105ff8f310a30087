# Two differing copies withheld the waves of sound siblings

**Found by** a model tester.

**How it showed.** All three nodes restarted, and two computed another value for one reactor than sinks had seen. The sinks of twelve sound reactors in its cell got 410, in 5 of 12 clusters. With the third node half a second late, it was 6 of 6.

**Cause.** The two agreed with each other, so no ballot named a reactor, and the verdict came 24 ms later. The third node did not even get the cell: no cell is placed on a node that is far younger than the others.
A first repair, which waited for each assigned copy, had none to wait for.

**Fix.** A ballot whose hash is the logged [fingerprint](../recorded-outputs.md) has the logged outputs, so a runner that differs from the log names the reactor by it.
The leader puts off the verdict while a seat is left for such a copy and some copy has got further within the last second, and opens a third node to cells until the next checkpoint.
Siblings are spared only once that copy has released all logged waves and is one of their two voters. So a second faulty reactor cannot get past it when the waves run again.

**Cost.** If the third node stays away, the 410 comes a second later, and still reaches the siblings.

**Tests.** `juries::one_copy_that_still_gives_what_was_seen_tells_which_reactors_differ`, with one faulty reactor and with thirteen, and `record/two_differing_copies_withhold_sound_siblings`, also with `--late`.
