# Agreeing on time zones

## The problem
The calendar's kinds had the version of the bundled IANA database in their identity, so that nodes with different rules could not
mix. The same hash guarded stored data. So a routine `cargo update` locked a cluster out of its folders, even when none of its zones had changed.
An author's own kind with a `Zone` in its params had no guard at all.

## Options
| Option | Outcome |
|---|---|
| Drop the version from the identity | Data opens, but twins with different rules disagree, and past waves replay under new rules |
| Hash only the rules of the zones in use | Fewer lock-outs, but just when the rules really change there is no way forward |
| Log the whole database | 207 kB in every checkpoint, for a graph that uses one zone |
| A log command of its own for new rules | Cells, replays, backups and explanations would each have to learn it |
| Keep the TZif of each zone in use in the graph | Chosen |

Only the last was built. A change of the graph already takes effect in one wave, reaches every node first, and is replayed with the
graph of its time. The zones are found by noting which ones the params ask for while they are read, so authors' kinds get it too.

## Who decides on new rules
An update changes bills, so it waits for an `apply`, whose plan shows it. The leader logs when one is due. The node that takes the
request offers its rules only if they are newer and differ. Otherwise applying through a node that was not yet restarted would take them back.

A graph's id and a reactor's wiring count only *updates* of rules. At first we hashed the rules into the id, and `apply` then called a
released cluster's own file a change ("reorder signals"). In the wiring they would have run every calendar reactor once more after the upgrade.

We first let an open period finish as it does after a change of `zone`. But rules often change at a few weeks' notice, so the month's
bill would have closed an hour off. `so_far` and `close` now note how many updates they have seen, and move the open period's end.

## What format 1 leaves
It stored no rules. Its graphs take those of the first program that leads them, and keep them. Its past waves replay with the rules of the
program at hand, which differ only if a zone in use has changed for those dates. Checked with a folder and a backup of the first release
(database 2026f), under a build whose database called itself 2099z.
