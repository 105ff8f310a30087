# A revoked statement named no period

**Found by** a model tester.

**How it showed.** A late mapping left two issued days without a price. PostgreSQL went on giving both old amounts.

**Cause.** Each day was issued as the same error. The first did not say which statement it replaced, and the second was no change at all.

**Fix.** Such an error begins with its period and revision. Connectors add those as fields, so queries by `end_ms` find it.

**Cost.** The texts of these errors are longer.

**Tests.** `each_revoked_statement_is_issued_with_its_period_and_revision`, `an_error_of_a_period_gets_the_fields_of_its_statement`.
