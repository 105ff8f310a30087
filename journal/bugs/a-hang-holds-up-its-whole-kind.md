# A reactor that hangs holds up others of its kind

**Open.** Found by the author of quarantines, and listed in the manual.

**How it shows.** One reactor hangs. Others of its kind, which share no input with it, have no output until the time-out. No value is wrong.

**Cause.** A cell releases a wave as a whole. The cut keeps apart the signals that rest on different kinds, but not the reactors of one kind.
A fix needs progress for each signal, or a cell for each reactor.

**Test.** `tests/finds/changes/hang_holds_up_its_whole_kind.py`. It depends on the cut, so it may pass.
