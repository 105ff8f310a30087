# Connectors that do not guess

Three of a connector's guesses could give a wrong value with no error. None of these options was timed.

## The hour that the clocks show twice
In a backlog, only a meter's spacing tells the first 02:15 from the second. A meter that has skipped the hour sends the same messages as a steady one, until the hour after.

| | |
|---|---|
| Set aside whatever the spacing alone dates | Loses two hours of every steady meter in a backlog. A test of an ordinary MQTT device would fail |
| Save the guess, and withdraw it once it is belied | Sinks see the wrong value meanwhile, and a restart between the two keeps it |
| **Save a guess only once later readings confirm it** | A Kafka round is the whole backlog, so it loses nothing unless it ends within those hours. An MQTT batch waits up to a second |

The cost is for MQTT: a backlog whose two hours do not fit one batch, or the broker's window of unacknowledged messages, has those readings listed as set aside. They are [kept in memory](bugs/a-steady-backlog-lost-the-repeated-hour.md), and count once they are confirmed.

## Undated values in several partitions
Setting aside all such rivals would break each producer that sends without a key, whose timestamps are right. So only a timestamp in the future is distrusted, since that is provably wrong.
A clock that is behind gives the same records as an older value. That is a limit.

## Repeats with `at_least_once`
A repeated event and an equal new one are the same bytes, and the setting says that the user accepts this. Every route whose repeats would add up already needs it.
