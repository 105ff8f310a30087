# A move of many energies stalled the outputs

**Found by** a model tester of recent fixes. It was a regression of [an earlier fix](a-later-energy-took-todays-params.md).

**How it showed.** One edit moved 200,000 meters between two `energy` reactors. An unrelated output came 2.1 to 5.8 s after its receipt, in a debug build on a busy machine.

**Cause.** The leader went through each meter's samples while waves were held, and the heir through the last 17.

**Fix.** An energy's state depends on its last sample alone, so only that is handed over.

**Failed attempt.** To hand over one sample but still step through the others took 2.1 to 2.2 s.

**Cost.** None. The output now takes 1.6 s in that build (two runs), and 1.3 s without a handover (one run). Writes still wait 1.2 to 1.9 s. A release build was not measured.

**Test.** `tests/finds/changes/move_of_many_energies_stalls_the_outputs.py`.
