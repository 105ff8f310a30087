# Runners that had left a hang were never heard

**Found by** a model tester, as two leads in a load of hanging keys.

**How it showed.** 800 waves were withheld though no node was lost. In another run, each hang of one cell took over half a minute after a pause. Pauses of two runners during a hang repeat both.

**Cause.** A runner that was dropped in a move or a pause reported no more, so it counted as one that may have released the wave. Two of those defeat the proof. The cell was then given ten time-outs for all waves up to the present, and kept that after the quarantine.

**Fix.** From version 5 on, a process that loses a cell tells the leader how far it had got. A quarantine of an unseen wave ends the longer time-out from that wave on.

**Left.** That word is sent once, and only to the present leader. A longer try that has begun runs to its end.

**Cost.** One message for each such move.

**Tests.** `juries::a_runner_that_has_left_a_hang_still_bears_witness`, and `record/later_hangs_take_ten_timeouts_each`.
