# A connector lost the hour before the clocks change

**Found by** a model tester.

**How it showed.** In autumn the first "02:00 to 03:00" lasted two hours, and lost as an overlap.

**Cause.** Only `import` knew that an end may be stamped by the clock of before the change.

**Fix.** Both use one function for that.

**Tests.** `connectors/end_by_the_old_clock_loses_an_interval`, and `route::tests`.
