# The PostgreSQL connector waited for ever behind a silent proxy

**Found by** a model tester of the clients and connectors.

**How it showed.** It never wrote again, and logged nothing.

**Cause.** Only TCP had time limits, and a proxy answers TCP's probes.

**Fix.** The login and each transaction have a limit of 20 s. It doubles when it is reached, and follows the time that writes take, so slow work still
gets done.

**Cost.** The first transaction that takes over 20 s is done twice.

**Tests.** `tests/finds/connectors/postgres_waits_for_ever_on_a_silent_proxy.py`.
