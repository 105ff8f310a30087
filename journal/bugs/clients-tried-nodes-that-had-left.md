# The clients tried every node that had ever left

**Found by** a model tester of the clients and connectors.

**How it showed.** After 24 nodes were replaced, a lost leader held up old clients for over 5 s, while new ones went on at once.

**Cause.** Neither client forgot an address, and those with the oldest failures were tried first.

**Fix.** A node that the cluster's list lacks is not used until it is listed again. Given addresses stay, as the way back to the cluster, and count as just failed.

**Tests.** `nodes_that_have_left_are_not_tried_until_they_are_listed_again`, `test_nodes_that_have_left_are_forgotten_unless_they_were_given`, and
`tests/finds/clients/rust_writer_tries_nodes_that_left.py`, also with `--python`.
