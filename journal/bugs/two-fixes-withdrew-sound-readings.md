# Two fixes withdrew sound readings

**Found by** a model tester, before any release had them.

**How it showed.** With `5da1bdab`, a connector withdrew what it had guessed for a repeated hour, and so deleted an operator's correction. With `de723435`, an import counted 95 of 287 rows after their source was removed and added again.

**Cause.** Each withdrew readings by what it remembered, without proof that they were still the ones that it meant. The import took one missing reading as proof that a whole gap still stood.

**Fix.** Both commits are undone, since they lost confirmed readings. The bugs that they were for are open again.

**Tests.** `connectors/withdrawn_hour_undoes_a_correction` and `import/nem12_forgotten_gap_withdraws_readings`.
