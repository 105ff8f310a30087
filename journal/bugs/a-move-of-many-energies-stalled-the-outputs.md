# A move of many energies stalled the outputs (partly open)

**Found by** a model tester of recent fixes. It was a regression of [an earlier fix](a-later-energy-took-todays-params.md).

**How it showed.** One edit moved 200,000 meters between two `energy` reactors. An unrelated output came 2.1 to 5.8 s after its receipt, in a debug build on a busy machine.

**Cause.** The leader went through each meter's samples while waves were held, and the heir through the last 17.

**Fix.** An energy's state depends on its last sample alone, so only that is handed over.

**Failed attempt.** To hand over one sample but still step through the others took 2.1 to 2.2 s.

**Open.** The wait still grows with the meters. In a release build on four cores, with eight runs side by side, the output took 1.15 to 1.71 s. With 400,000 meters it took 2.68 s, against 0.16 s on 0.2.0 (one run each).
Writes wait 0.8 to 1.9 s. Even without a handover, the debug build took 1.3 s. No further fix was tried.

**Test.** `tests/finds/changes/move_of_many_energies_stalls_the_outputs.py`.
