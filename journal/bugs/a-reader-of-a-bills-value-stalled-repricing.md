# A reader of a bill's value stalled repricing

- **Found by** the keyed check, and traced by a model tester.
- **It showed** as 4 s and 5 GB for one price that came 60 days late for 500 meters, against 0.1 s without the reader. Each fault began that wave again, so bills stalled for up to 59 s.
- **Cause:** a keyed total told each amount singly if any kind of a user's read it. But the edge of a `Level` input hears no amounts of a bill. The two places had different rules.
- **Fix:** from version 5 on, the total asks the reader's edges. No value changes, but what parts send each other does.
- **Test:** `value_readers::a_users_reader_of_a_bill_does_not_slow_its_repricing` counts the steps: 806 against 350 before, and now the same.
