# One row for a `sum` source that was set aside failed every later import of its file

**Found by** a model tester who came as a newcomer, as a lead.

**How it showed.** Each run ended with 1 and asked that the row be sent apart, also once it had been. Doing so again would count it twice.

**Cause.** A run reported all of its file's rows that the cluster still listed. Readings are sent again and so leave the report, but events never are.

**Fix.** Such a row is left out of the report once a run that named it has ended. `wavefront set-aside` still lists it.

**Test.** `an_event_that_is_set_aside_fails_only_one_run`.
