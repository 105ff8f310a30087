# A float bill became unknown by the correction of a reading that it never counted

**Found by** a model tester of the fixes.

**How it showed.** A meter was moved to another bill, and an earlier reading was corrected after its price was forgotten. The new bill turned unknown, but only in floats.

**Cause.** A new reader gets such a correction [and its opposite](a-correction-goes-to-the-present-reader.md). Ints of one date are added up first, so nothing is left. Floats are not, so each asked for the price.

**Fix.** In a wave with such amends, a float that is taken back cancels with the same float of the same date, for every reader of a `Tally`.

**Cost.** None in other waves.

**Tests.** `a_float_bill_needs_no_price_for_the_correction_of_a_reading_that_it_never_counted`, and `edited::prices::a_float_bill_takes_no_notice_of_a_correction_from_anothers_time`.
