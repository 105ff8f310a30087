# What the fixes since 0.4.0 cost

Halvard's storm ran on 5 nodes on a quiet 32-core machine. The two programs took turns, for three runs of 60 s each, and outputs were checked.

| Program | p99, ms | Cores |
|---|---|---|
| 0.4.0 | 6.8, 7.3 and 7.3 | 3.9 to 4.1 |
| `887647d2`, shortly before 0.5.0 | 6.8, 7.1 and 7.9 | 3.9 to 4.3 |

These runs show no difference. Keyed loads, users' prices and series under writes were not measured. Each file in [`bugs`](bugs) has the other costs of its fix.
