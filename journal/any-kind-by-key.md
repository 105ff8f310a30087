# Running any kind by key

## The problem
Only the kinds that add up, price and group amounts have operators of their own. A `threshold`, a `window` or a user's kind with `per` passed the
graph's check and then failed at the engine's start. Each of them must show what one reactor for each key shows, without a change of its code.

## Where a key's reactor lives
| option | why, or why not |
|---|---|
| A live `Runner` for each key, encoded at a save | The quickest runs. But a limit on the state, or a state that cannot be saved, would show at a save, and twins save at different waves. Not built. |
| A small plain engine, which each key passes through | The same by construction, but that engine owns its sources and their series, and those are the part's. Not built. |
| **Encoded after every run, on a board of its own** | Chosen. The edges come from the plain engine's `Wirer`. Its gathering, its amends and a total's untold growth are shared through the trait `Supplies`. |

Rows lie in a `Table`, and not in a `KeyMap`. A page of that has about 256 rows whatever their size, so one change could encode 256 MiB again.

## What a new key starts from
The first plan was to start a reactor when its key comes. That is wrong once it has a plain input with readings: the correction of one from before the
key would take back what it never counted, and the result would depend on the order of arrival. Replaying the plain input's past cannot
work for a user's kind. So each part runs one more reactor, the *blank*, with no key, and a new key is a copy of it. That also gives a new key
the outages that `fresh` must know. The blank keeps the dated amounts that it has passed on, and a new key tells them first.

## What the test against a plain graph found
It has 35 reactors, three keys that come one by one, four edits, and clocks that fall.

- A key whose first reading came in an edit's wave, to the input that the edit took away, was never made.
- A state with a `Table` was saved outside a scope of chunks and restored inside one. The check that no field has gone then refused it.
- `History::now` showed a keyed price that was dated ahead.
- Two differences were the test's own. Wiring of an input that has had no update holds for all times, and that is said of a signal, not of a key.
  And the plain engine runs a reader in an edit's wave for amounts that cancel.

Found by reading: a source's part keeps its regular runs apart from its other changes, which lost "the order written". It now notes where the two alternate.

## The time of one key's run
One thread of a release build without LTO, on a machine with a load of over 100 on 32 cores, so these are upper bounds. It ran once. Each is the median of waves
101 to 110, less the same wave without the reactor, with 10,000 keys, or 2,000 for series.

| kind | news | time | saved bytes a key |
|---|---|---|---|
| `threshold` | one reading | 1.1 µs | 47 |
| `max` | one reading | 1.4 µs | 25 |
| `count` | one reading | 1.5 µs | 46 |
| `fresh` | one reading | 2.3 µs | 65 |
| `window` of 96 readings | one reading | 6.0 µs | 452 |
| `peak` of 96 readings | one reading | 17 µs | 1,577 |
| `peak` without `ms`, after 2,640 readings | a series of 24 | 45 µs | 23,905 |
| a user's total of one int | one reading | 1.6 µs | 54 |
| the same | a series of 24 | 4.8 µs | 49 |
| a user's kind with a `Table` of 110 rows | one reading | 74 µs | 730 |

None of this is tuned. The time grows with the state, and a user's state is also read back and compared at each save.

## Costs that stay
- `fresh` wakes each second to learn of outages. By key that would run every key each second, so it sleeps until its reading expires, and all keys run after an outage.
- An edit moves the readings that lie up to a minute ahead. For a user's kind that has been added or rewired on a keyed `register`, its cell therefore keeps a copy of
  the dials, though only the edit's wave reads them. Letting the register tell them again, as a plain one does, would spare that.
