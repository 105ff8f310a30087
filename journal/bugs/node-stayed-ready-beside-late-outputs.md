# A node stayed ready beside late outputs

**Found by** a review.

**How it showed.** With some reactors over 2 s late and another on time, the status was `ready` and only `degraded`.

**Cause.** Work in progress excused late outputs, for the sake of load balancers.

**Fix.** Only `/readyz` keeps [that excuse](../admission-by-work.md#readiness).

**Cost.** `wavefront status` fails during a long repricing.

**Tests.** `health::a_node_is_unready_but_keeps_its_clients_while_other_outputs_flow_beside_slow_work`.
