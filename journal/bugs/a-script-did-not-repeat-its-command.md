# A script did not repeat its command

- **Found by** CI, in which `changes/late_request_takes_effect --drop` could not run.
- **Cause.** The script sent its own `DELETE` with a fixed `as_of`. After a slow save or an election that gets 409 `outdated`, and the manual says to send it again. The script gave up. The node was right.
- **Fix.** The scripts' libraries had five loops for repeats, and many scripts sent a commit only once. They now use `harness.ask`, which also gives a command its `as_of` and an edit its `base`. The script now also demands that the late copy is refused.
- **A second race** then showed once in 40 runs on starved cores: the late copy got 200 and did no harm, as if it had come first. `kill` returns before all threads of a process stand. `harness.pause` now waits until they do, and 200 runs passed.
- **Test:** that script, with `tests/finds/run --times 100 --starve 5 late_request`.
