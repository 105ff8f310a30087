# An output did not count what it dropped

**Found by** a model tester.

**How it showed.** Alarms were set aside, and `set_aside_counter` stayed 0.

**Cause.** Only inputs wrote the counter.

**Fix.** Every output counts through a task of its own. The feed does not wait for it, since a cluster that is full of that sink's history takes no write until the sink goes on. So a kill can lose the count of the last moment, which the file still lists.

**Tests.** `webhooks::only_a_refusal_of_the_message_itself_drops_it_and_each_drop_is_counted`.
