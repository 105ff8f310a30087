# A narrow token learnt of signals beyond its patterns

- **Found by** reading, while errors were being censored.
- **It showed** in three places. The status and `/metrics` named any signal, quarantined key and named sink. A `register` listed its source's set-aside readings to a token that could read only the register. And a lookup's error quoted its mapping's value.
- **Cause:** only values and errors' origins were checked against the token.
- **Fix:** the status replaces such names with `(hidden)`, and then derives its problems again. Dropping the entries would have silenced the alerts of a Prometheus that scrapes with a narrow token. A reactor's readings need all signals that lead to it, and a lookup's error needs its mapping.
- **Cost:** alerts name sinks and signals only if the scraper's token has `--read '*'`.
- **Tests:** `security::the_status_and_the_metrics_name_no_sink_of_another_holder`, `aside::tests`, `censor::tests` and `concealing::tests`.
