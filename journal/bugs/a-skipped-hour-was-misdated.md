# A meter that skipped or resent the repeated hour was misdated

**Found by** reading the manual's own caveats.

**How it showed.** A meter sent nothing from the first 02:00 to the second. Its next four readings were dated an hour early.

**Cause.** Its times continued their spacing, and nothing else was asked.

**Fix.** The connector keeps the range of each meter's delays, and sets a reading aside if that fits only the other moment. It also notices when the hour comes only once, or a third time. It then sets aside the guesses of the same message, and lists a cause for those of earlier ones.

**Left.** A backlog in many messages that all count as sent at once, as MQTT's does. Up to 02:45, a meter that skips the first hour sends the very bytes of one that skips nothing, and those are acknowledged before 03:00 comes.
Setting both aside fails `a_steady_meter_is_settled_and_no_repeat_gets_another_time`, and costs every sound backlog two hours. Holding them back would stop all later acknowledgements, which go in order, for a message that may never come.

**Cost.** About 60 bytes more for each meter with a `time_zone`. A meter whose outage of an hour ends just then has that hour set aside.

**Tests.** `crates/connect/src/folds.rs` and `route/tests.rs`. `a_backlog_that_skips_the_first_hour_is_not_misdated` is expected to fail.

**Since 0.6.0** no guess is saved before later readings confirm it: [connectors that do not guess](../connectors-that-do-not-guess.md).
