# An edit acknowledged a latch

**Found by** the generated test of edits, and by reading the code.

**How it showed.** A retuned `sum`, or an added `pick` or sum of all keys, acknowledged a `latch` and was added to a `window`.

**Cause.** Each new value was an update, whatever had caused it.

**Fix.** From version 5 on, a signal tells its readers when only an edit has changed it, and functions of values pass that on. A `latch`, `window` or `count` skips it. A `peak` does not, since the level was real.

**Cost.** In an edit's wave, one more look at the inputs of each key that has changed.

**Test.** `keys::jumps`. The generated test no longer excuses it.
