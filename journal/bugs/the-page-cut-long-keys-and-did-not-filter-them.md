# The page cut off long keys, and did not filter keyed alarms

- **Found by** a model tester, in a browser.
- **It showed** as a key of 20 digits or a value of 18 with an ellipsis, and as keyed alarms that stayed under any filter. The rate of updates passed for that of saved ones.
- **Cause:** a row had one line for both key and value. The node applied the filter to plain alarms only.
- **Fix:** rows wrap. The node says which keyed alarms match, and the page still counts all. The rate's label says that it is of updates sent.
- **Tests:** the last two of `tests/monitoring/test_keyed_truth.py`.
