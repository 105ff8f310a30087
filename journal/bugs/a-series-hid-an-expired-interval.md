# A series hid an expired interval

**Found by** a model tester.

**How it showed.** A keyed series showed no use, and no error, for the rest of an expired interval within which a shorter reading began.

**Cause.** The lost times ended with the key's floor, which is only the reading that began last.

**Fix.** From version 7 on they end at the key's horizon.

**Tests.** `old_readings::a_series_shows_an_error_for_all_of_an_expired_interval`.
