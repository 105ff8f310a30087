# Sources judge MQTT's repeats

## The problem
The input kept hashes of 400,000 packets, a file of the batch under way, and rules for the DUP and retain flags, to guess which message was old. [No packet proves that](bugs/mqtt-guessed-at-repeats.md).
`mqtt_drawn_repeats_change_nothing` draws 149 steps: messages, corrections, restarts and repeats of any earlier message. On 0.3.0, 44 repeats changed a value.

## The rule
Every message is repeatable. Its source takes a value that the reading provably never had, and lists any other change as a `conflict`. The connector keeps no file.

## What the source cannot know
A repeat brings a value that the reading never had if its first delivery left none, or another. The connector's note records those cases.

| Case | Options | Choice |
|---|---|---|
| The `[[in]]` has changed | One time for the file, or one for each table | Each table, so that a new topic costs the others no corrections |
| The source was missing or had another type | One time for any change of the graph: each added meter would turn all later corrections of the past into conflicts. A time for each source: 40,000 do not fit a note. The source's own date of birth: exact, but not built | A time for each source that has refused a reading, with the type that it had. Past 3,000, the oldest hold for all |
| Prices came a day early, before the change | | The newest such date, up to a week ahead |

Our first sketch let any refused value cast doubt on its source. One `"n/a"` among 100,000 keys would then have blocked all corrections of yesterday. A refusal matters only once the type is another.

`crates/connect/src/mqtt/run/tests.rs` runs the connector's batches through a real engine, for 500 seeds. It failed with each of three planted faults: plain writes, no record of refusals, and no record of changed tables.

## The cost
A replay that is meant to mend a wrong `value` field is now a conflict, and needs a higher revision. It is the same bytes as the broker's repeat, which 0.3.0 let through.

Old and new in turn, on four cores of a busy machine, both with the sources' old rules, the new build without link-time optimisation:

| Readings in a message | 0.3.0, readings a second | Now |
|---|---|---|
| 1 | 65,000, 70,000, 71,000 | 121,000, 105,000, 74,000 |
| 100 | 364,000, 347,000, 470,000 | 268,000, 295,000, 354,000 |

## The hour that comes twice
A local time was taken only if the clocks showed it once, so two hours of readings were set aside each autumn. A repeat must get the same moment as its first delivery, or it counts twice.

| Option | Fault |
|---|---|
| The moment nearest to the arrival | A repeat an hour later, or an hourly interval that is stamped with its start, lands on the second |
| Any step back begins the second hour | A gateway that sends its last few readings again steps back too |
| **The clock where it excludes a moment, a step back only if it is live, and else only the meter's exact pace** | A meter that skips or resends exactly that hour is misdated. An unsteady meter's backlog is set aside |
