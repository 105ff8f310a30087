# After a failed start, the MQTT input kept out a correction that was never saved

**Found by** a model tester of the connectors. [An earlier fix](mqtt-unmarked-repeats-undid-a-correction.md) caused it.

**How it showed.** The connector stopped with a correction (9000 to 90) under way and unsaved. Its next start failed. After the one that followed, 9000 stayed, and 90 was listed as `corrected`.

**Cause.** A batch counted as saved if its `seq` was taken. The failed start had taken it, with the empty batch by which it took over, and had left the file of the batch under way in place.

**Fix.** A process settles that file and puts a new one in its place before it claims anything. It keeps the old one open, and reads it once more after its claim.
So what an older process that still runs announces can reach no third.

**Not taken.** Only reading the file sooner after the claim. A kill in between would still do the harm.

**Limits,** from reading the code. A start with another folder cannot replace the file, so its claim can still pass for the batch. If a start dies between replacing the file and reading it again,
a batch that is saved just then, or that an older process sends later, is not known after a kill.

**Cost.** One more request and one more sync at each start.

**A bug in the fix,** found by a model tester of the fixes. Every input made that file, so one with only undated levels no longer started in a folder that it may not write.
Now only an input that keeps packets makes it. `mqtt_input_needs_a_writable_folder.py` shows that.
By a second reader's reading, a file that is left behind while such routes are taken out and put back can still pass an unsaved batch for saved. That was not run.

**Tests.** `tests/finds/connectors/mqtt_failed_start_drops_a_correction.py`, and the two in `mqtt/under_way.rs`.
