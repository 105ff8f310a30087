# A webhook logged its secrets

**Found by** a model tester.

**How it showed.** A refusal's page quoted the URL's path or the token, and the log quoted the page. `--check` printed the URL.

**Cause.** The page was quoted as it came.

**Fix.** Each word of the page that is part of the path, the query or the token is masked. `--check` prints only the server.

**Tests.** `webhook::secrets`, and `config::tests::a_check_does_not_print_a_webhooks_path`.
