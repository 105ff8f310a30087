# A back-dated edit went by place

**Found by** a model tester.

**How it showed.** A levy of day 10 was billed on day 6 after a fee had been mended from day 4. After the inputs had been listed in another order, `--replace fee fee_b` replaced the spot price.

**Cause.** An edit was carried into earlier definitions by place, and the present definition stood in where that failed.

**Fix.** From version 7 on it goes [by names](../edits-go-by-names.md), or is refused with the first date that works. A total's new weight or replacement follows the times of the listing.

**Cost.** A back-dated `value` of a formula is refused for times at which the price had other inputs.

**Tests.** `edited::timelines` and `edited::by_name`.
