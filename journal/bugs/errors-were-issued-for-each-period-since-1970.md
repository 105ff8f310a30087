# Errors were issued for each period since 1970

**Found by** a model tester.

**How it showed.** 0.4.0 replaced the total under a group. After `upgrade finish`, sinks got an error for each day since 1970. Under version 5, a mapping dated 0 did the same once the group had lost an input.

**Cause.** Nothing records when the amounts of a removed input began, so the doubt about them begins at 0. Version 4 gave all those errors one text, so sinks saw only one.

**Fix.** If a key's doubts or periods have no beginning, one that is older than `retain_days` gets a first statement only for an amount. Every statement that was issued is still revoked. Closing them all in one wave would have issued as many zeros once the mapping was corrected.

**Cost.** The series still has a row for each such period, and the key keeps each.

**Test.** `edited::unknowns::a_doubt_that_has_no_beginning_issues_no_statement_for_each_period_since_1970`.
