# A restart took fragments of blobs for whole copies

**Found by** a model tester.

**How it showed.** One node of four was restarted twice, and the others were drained. A named sink then got 410.

**Cause.** A start skips old segments, and so knew no code for their blobs. The index counted a whole block with such blobs as a whole copy, so the drain did not refill it. A block whose blobs came in a later refill was counted in the same way.

**Fix.** A blob of unknown code counts as coded as widely as the members allow (`Entry::of`). Summaries that 0.4.0 wrote keep their number.

**Cost.** A cluster that shrinks may refill a few waves more.

**Test.** `a_whole_block_is_no_whole_copy_while_nothing_is_known_of_its_blobs`.
