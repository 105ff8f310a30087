# A refused series named signals beyond the token

**Found by** a model tester.

**How it showed.** The series of a total behind a keyed division of ints was refused with the names of the sum and its divider, which the token could not read.

**Cause.** Only the rows of a series were censored.

**Fix.** That refusal keeps its two names apart from its text, and a node withholds the cause unless the token may read both. No other refusal of a query names a second signal.

**Cost.** None.

**Test.** `input/refused_series_names_signals_beyond_the_token`.
