# Prices that were sent ahead lost the repeated hour

**Found by** a model tester.

**How it showed.** Of 25 hourly prices in local time, the second 02:00 replaced the first.

**Cause.** A time that is sent before its second occurrence was taken for the first, which holds only for what has been measured.

**Fix.** A meter that has sent a time ahead is settled by its spacing alone.

**Cost.** Such a reading is set aside if no spacing is known.

**Tests.** `crates/connect/src/folds.rs`.
