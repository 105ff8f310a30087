# Late readings vanished behind a replaced total

**Found by** reading the code.

**How it showed.** After a total of a user's kind was replaced, or any total on 0.4.0, a reading or price for the time before changed no statement, and nothing said so.

**Cause.** The successor is wired only from the edit on, and the former's wirings or state are gone.

**Fix.** The successor sets such amounts and prices aside. A replacement of a user's total by a reactor that would not hear its meters is refused. [The options](../replaced-totals.md#where-the-past-is-gone).

**Cost.** A look into a map, which is nearly always empty, for each reactor or part that gets dated readings.

**Tests.** `keys::lapsed`.
