# Edits without a date lacked a past that they rested on

**Found by** the property test of facts, about once in 20,000 seeds.

**How it showed.** A period or a bill lacked amounts, or was one rounding step off, and showed no error.

**Cause.** Only an edit with a date before the clocks was judged by what its sources keep. Three others restate the past too, and took what was left for all of it.

| the edit | what it lacked | fix |
|---|---|---|
| Any, while the clocks are set back | Readings that expired before the clocks fell, undated updates, a price's values in the waves, and what a `peak` had taken for final | Every date before wave time is judged. So is an edit without one. If the clocks fall during the hold, it is judged again |
| A reader of a total whose value never changed, which is wired for all times | The total's amounts, which had cancelled or were hidden by an error | Such a total counts as used once anything behind it is not kept |
| The first divisor of a `linear` | The sum of its forgotten amounts, which decides how it rounds | Every `linear` of int totals keeps that sum, as one by key did already |

A first divisor also summed the kept amounts by quarter hour across the dates of its readers' earlier edits. So a former reader got more than its share. Those dates now bound the sums.

**Options that lost.** Refusing the last two would break edits that 0.3.0 takes, such as a `close` for a total of undated zeros. An error in the reader would never end.
The sum cannot be taken from the value, which goes by the present wiring. That is done only at an upgrade, which has nothing else.

**Cost.** An edit asks each plain source that it restates what it keeps. A `linear` of int totals takes its inputs' amounts even if nothing reads its own.

**A quotient under clocks that are behind.** Without the rule below, a sweep with divisors and wrong clocks showed whole amounts in the wrong reader. A quotient sums its terms by quarter hour,
and each sum went by the wiring of its first amount. But an undated amount then has another wiring than the dated ones of its time. Such amounts are now kept apart.
They are rounded as if they came at the start of their quarter hour, since the numerator is known only there. Keeping every term for that case would cost each quotient what a priced one costs.
A quotient now also keeps its sums while nothing reads it, so that it knows the numerator at each quarter hour.

**Three slips beside it.** An engine that held a source only for a total lacked its undated updates when that total was wired for all times. The mark for an unknown key was `u64::MAX`,
so an undated price under that key was not kept. And any edit under clocks that were behind took expired readings for a removed meter's, which made bills unknown.

**The oracle** had called all values open after an edit under clocks that were set back behind something forgotten. It now judges them.

**Tests.** `edited::forgotten` in the graph crate, and the seeds in `crates/workload/tests/facts/seeds.rs`.
