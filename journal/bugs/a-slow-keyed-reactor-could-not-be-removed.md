# A slow keyed reactor could not be removed

**Found by** a model tester.

**How it showed.** One write cost each of 20,000 keys 100 ms. Nothing was quarantined, and the edit that removed the reactor got 503.

**Cause.** The time-out is for each key, and an edit waits until all cells have run its last wave.

**Fix.** While an edit is on offer, the watchdog halts a reactor whose state that edit drops, once it has spent ten time-outs on one wave. The thread hangs at its next call, and the usual quarantine follows. A limit for all keys together was rejected: it would stop a sound reactor with a million keys for good.

**Cost.** If that edit is then refused, the reactor stays quarantined. Each call of a user's code reads one more flag.

**Tests.** `a_reactor_whose_keys_together_take_an_hour_can_be_removed`.
