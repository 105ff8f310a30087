# Three fixes for upgraded clusters reached too far

**Found by** a model tester, who compared the programs from before and after those fixes. No release had these bugs.

| How it showed | Cause | Fix | Test in `operator/` |
|---|---|---|---|
| A mending edit left an `energy`'s days at 180 and 60, not 120 each | The upgrade tells only which rises were misplaced, so the rest of the difference passed for a removed meter's | Periods behind an `energy` are worked out from the kept readings again | `mending_skips_an_energy` |
| After 0.4.0, a late price made a bill of an `energy` or a `sum` unknown, and a second one any bill of a `register` | The audit knew only bills whose rises were all spread or all at their ends | The audit is gone. Limiting it to readings and rises cured only the first case | `late_price_after_0_4_0_spoils_a_whole_bill`, `second_late_price_after_0_4_0_spoils_a_bill` |
| A window of 0.4.0 that got a finer step kept new readings until its old step ended | It took that step's end for its newest reading's time | It takes the upgrade's time, within that step | `window_keeps_its_old_step` |

**Cost.** Behind an `energy`, a mending edit again drops a meter that 0.3.0 removed. After 0.4.0, a late price [again misses such a meter](a-late-price-missed-a-meter-after-0-4-0.md).
That takes a removed meter, while the audit spoiled bills after any old edit.

**Left.** A new step holds only after a window's newest reading. If that came while the clocks were ahead, readings keep the old step until the clocks reach it.
