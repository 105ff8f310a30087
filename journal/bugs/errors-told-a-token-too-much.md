# Errors told a token too much

**Found by** a model tester, in 0.4.0.

**How it showed.** A token for a public sum got `key 707057500012345 of plan/hardship: no value`.

**Cause.** An error spreads with its text, and only signals' names were checked against the token.

**Fix.** The node rewords errors in reads, sinks, scans and series. The origin is read from the text, since results must stay as they are for cluster version 4. A text with no known origin is withheld.

**Cost.** A frame for a narrow token is searched for errors once, and copied for each reader if any is reworded. Such a token cannot tell a missing value upstream from another error.

**Test.** `an_error_names_nothing_beyond_the_token`.
