# Runners that had left a hang were never heard

**Found by** a model tester, as two leads in a load of hanging keys.

**How it showed.** 800 waves were withheld though no node was lost. In another run, each hang of one cell took over half a minute after a pause. Pauses of two runners during a hang repeat both.

**Cause.** A runner that was dropped in a move or a pause reported no more, so it counted as one that may have released the wave. Two of those defeat the proof. The cell was then given ten time-outs for all waves up to the present, and kept that after the quarantine.

**Fix.** From version 5 on, a process that loses a cell tells the leader how far it had got. A quarantine of an unseen wave ends the longer time-out from that wave on.

**Since then.** [Fingerprints](../recorded-outputs.md) show that the wave is unseen, and new runners start as soon as two are gone. With that word ignored, three seeds with pauses of 0.6, 0.9 and 2 s
had every hang and quarantine in the same microsecond. So the message is gone again.

**Left.** A longer try that has begun runs to its end.

**Tests.** `juries::a_hang_beside_two_lost_runners_costs_no_wave_and_no_longer_try`, and `record/later_hangs_take_ten_timeouts_each`.
