# A snapshot never reached PostgreSQL on a slow link

**Found by** a model tester of the fixes. 0.2.0 has it too.

**How it showed.** A snapshot of 200,000 signals at 1 Mbit/s was not written in 400 s.

**Cause.** All rows were the parameters of one statement. The server counts the time in which those arrive as idle, and the connector had set
`idle_in_transaction_session_timeout` to a minute.

**Fix.** A statement takes about 256 KiB of rows, and the connector's patience is for each statement. The server's limit is three times that patience, so it
grows too where one statement takes longer. The patience shrinks only after a whole transaction, or many quick statements would use up what a slow one needs.

**Cost.** A round trip for each 256 KiB. A connector that vanishes after slow writes can keep the next one waiting for over a minute.

**Test.** `tests/finds/connectors/postgres_snapshot_never_arrives_on_a_slow_link.py`. It has a tenth of the tester's signals on a slower link, so the
snapshot still takes over a minute.
