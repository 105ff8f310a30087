# `wavefront write` hid why it waited

**Found by** a model tester.

**How it showed.** On full disks it said only "no answer".

**Cause.** The writer retried each refusal for lack of room, and dropped its text.

**Fix.** The client keeps the last such text, and the command prints it when it gives up.

**Cost.** None.

**Tests.** `tests/runtime/misfits.rs`.
