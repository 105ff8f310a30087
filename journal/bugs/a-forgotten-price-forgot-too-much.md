# A price with a removed source was forgotten whole

**Found by** reading the code. Each case was then shown by a test.

**How it showed.** A price had several parts, and one source was removed. For the times of that price, the bill kept its number and showed no error when:

- another of its sources got a late reading;
- another of its parts was retuned from a date in those times;
- the formula had overflowed at its end, and the price that its amounts took instead was corrected.

And a `sum_known` over a removed source that had been empty was taken for an error, so its amounts moved with the next price.

**Cause.** One missing part turned the whole formula into "forgotten", with a list of times at which it was an error. The other parts were no longer watched or compared,
and the list was made as if every standard kind passed errors on and made none.

**Fix.** A forgotten price keeps its terms, with a mark for those that are gone. A change of any other term is a change of the price: a reading makes the bill unknown, and an edit is refused.
Errors are carried through the terms, past no kind that skips missing inputs. An edit also records how many bits a removed source's values had. With the kept sources' values,
that bounds each term, and a price whose bound reaches 2^62 may have overflowed. A keyed bill also hears such doubts from the plans that it looks up.

**What lost.** To doubt every removed formula with a `linear` would make most corrections of the next price an error. To keep the removed source's value at each change of any price
would be exact, but the graph would grow with sources × dates. The bound is one byte, and errs only toward "unknown", for prices near 10^18.

**Tests.** In `dated_edits.rs`, the four that use `with_half_a_price`. In `keys/bills.rs`, `a_late_fact_of_what_is_left_of_a_price_makes_its_keys_unknown`.
