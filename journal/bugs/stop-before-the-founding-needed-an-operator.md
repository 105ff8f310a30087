# Nodes that were stopped around the founding left a cluster that never started

**Found by** two model testers, of the operator's tools and of a record of clients' requests.

**How it showed.** Three of five nodes said hello and were stopped. The fifth came, and the three returned. The cluster then asked for
`--accept-loss`, though nothing had been saved. A restore waited for ever if most joiners restarted while its state was saved.

**Cause.** The founder counted on runs that had ended. They had written nothing, so no anchor verified their successors, which counted as
damaged.

**Fix.** A node without a roster syncs an empty record before it says hello, so its restart is verified like any other. A founder waits
until a majority has said hello within the last second. While it saves a restored state, it takes a run that is not verified in place of the
old one, and sends all again. It syncs the first blocks itself before anyone learns the roster, so that there is a log to elect from
whenever it is stopped.

**Test.** `tests/finds/record/stop_while_founding_needs_an_operator.py` and `tests/finds/operator/restore_hangs_if_joiners_restart.py`.

**Cost.** One sync before a first hello, and one before the first wave.

**Later.** Machines that lost power just before they learned the roster still returned as empty disks. [Invitations](../late-volumes-and-foundings.md) ended that.
