# After an edit, waves were withheld from all signals

**Found by** a model tester.

**How it showed.** A named sink of a total got `history_gone` for the withheld waves of a reactor that it never depended on.

**Cause.** The check had only the present graph, which cannot tell what depended on the reactor then.

**Fix.** The replay notes which quarantines have spared it, by the graph of those waves.

**Cost.** None.

**Tests.** `an_edit_withholds_no_waves_from_other_signals`.
