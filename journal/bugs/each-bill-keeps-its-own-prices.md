# A bill lacks past prices that the graph once had

**Open, but less so.** It was in the journal.

**How it shows.** On 6,000 reactors, with a price that changes in every wave, a reading that was 10 s late made a bill unknown until it was given a `fallback_price`.

**Cause.** Each bill keeps its own history of its price. Its room was an equal share among all reactors, though most keep none.

**What was done.** A bill shares the room only with the reactors that have a `Timeline` input. With 400 bills among 6,000 reactors it keeps 20,000 changes, where it kept 1,333.
An edit that adds other reactors takes none of that. `reactors_without_a_history_take_no_room_from_a_bill_with_dated_readings` shows it.
Before its first date it keeps an eighth of that, where it kept an eighth of its share among all reactors: 1,000 changes on Halvard's graph, for 166. `a_reading_that_is_seconds_late_finds_its_price_on_a_large_graph` shows that.
A plan names the bills that added ones take room from: `a_plan_names_the_bills_that_lose_room`.

**Cost.** Such a bill's state grows to that size. All histories together still have room for 8,000,000 changes, on up to 7,800 bills.

**Still open.** Among thousands of bills, one that has met no date keeps as few as 128 changes, so that graphs without dates pay little. An older reading still makes a bill unknown.
No room is enough: a source remembers 41 days, in which a price of 100 changes a second has 354 million values.

**Not tried.** One history for each price would go further. To give the same result in every cut and replay, it has to be state of the price's signal that each cell's copy has in full, where a copy has only the value today.

**Test.** `a_reading_that_is_seconds_late_finds_its_price_among_thousands_of_bills`, which is expected to fail.
