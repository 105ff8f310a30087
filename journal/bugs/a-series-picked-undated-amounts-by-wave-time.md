# A series picked undated amounts by wave time

**Found by** reading the code.

**How it showed.** With the clocks a day behind wave time, an undated amount showed in the series of the next day, and not in that of its period.

**Cause.** Undated updates are stored by wave time, and a series looked only in its own times.

**Fix.** From version 5 on, a source notes how far the two times have been apart, and a series looks that much further. A group answers from its own sums, without the sources, and so notes it too.

**Test.** `keys::late::a_series_has_an_undated_amount_where_the_clocks_stood` and `the_series_of_a_group_has_an_undated_amount_where_the_clocks_stood`.
