# Rows that had won were listed as lost

**Found by** a model tester.

**How it showed.** A solar day was revised from half hours to quarter hours, and the import listed its zeros as `overlap`.

**Cause.** The list has a reading's start and value, which a loser can share with its winner.

**Fix.** Version 5 stores the loser's end with the cause, and gRPC tells it. Before `upgrade finish` the notice stays wrong.

**Cost.** Six bytes for each listed overlap.

**Tests.** `import/nem12_winning_rows_are_listed_as_lost`.
