# A Python write never ended on a slow link

**Found by** a model tester of the clients and connectors.

**How it showed.** A batch that took over 0.35 s to send was sent again for ever.

**Cause.** The socket's time-out covered the whole body, and its expiry was not counted as silence, so the patience never grew. Two more limits would have done the same
on slower links: the client's patience ended at 60 s, and a node took a body only within 30 s.

**Fix.** The body goes in blocks, a time-out in sending doubles the patience, and the longest patience grows with the body. A node gives 30 s to each 64 KiB.

**Cost.** A slow sender can hold its part of a node's room for bodies for longer.

**Tests.** `test_a_batch_that_takes_long_to_send_is_saved`, `a_body_may_take_long_as_long_as_it_moves`, and `tests/finds/clients/python_large_batch_never_arrives_on_a_slow_link.py`.
