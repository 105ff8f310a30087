# A keyed division lost the input that it rounds by

**Found by** the generated test of edits, which then excused it.

**How it showed.** An input of a keyed `linear` with a `divisor` was removed. The next reading of any dial made that key's period an error for good.

**Cause.** A quotient rounds by all earlier amounts. By key it keeps none, and pulls them from its inputs.

**Fix.** The removal is refused while other inputs can still bring amounts for its time. Disconnecting it is exact. Times before the first divisor need no such amounts, and are now right. The excuse is gone.
Keeping each key's terms, as a plain quotient does, would have stored every reading a second time.

**Cost.** Such a signal stays for `retain_days` after it is disconnected.

**Tests.** The two `keys::late::a_keyed_division_*`, and `keys::drawn_edits`.
