# Fewer and longer steps

## The problem

A keyed `model` steps all its keys in time. With 300,000 keys and `every_ms = 200`, a step took longer than that, so its cells fell behind for ever. No refusal helps, since no write causes the work. The edit that would have mended it waited for the backlog, and failed.

## Options

| Option | Verdict |
|---|---|
| Make all waves rarer | Not built. Alarms elsewhere would wait, and past a second each gap is an outage |
| Put off all wake-ups of a late cell | Not built. A `threshold` whose delay ends late may miss an alarm. Only a model's contract allows a step of any length |
| Log a least length of step | Not built. It needs an estimate of the cost, and a field in each key's state |
| **Let one wave at a time wake it** | Built. It needs no estimate |

## The rule

The leader watches a model once its cells were behind by more than a step while at work, or from the start if its steps are presumed to take a quarter of its time. A watched model is left *asleep* in each wave until its cells have finished the last that could wake it. If that took over 300 ms, it sleeps for half as long again, which leaves time for a slower twin and for batches.

The wave's time names the sleepers, as a Bloom filter of 64 bits. So cells, replays, backups and the oracle get it with no new path, and no state has changed. A key with a new input still runs, and steps if it is due. A new leader watches those that the inherited log has asleep.

## Results

| | Before | After |
|---|---|---|
| `scenarios/apart/too-frequent-steps.toml`, the longest wait | it never recovers | 0.6 s |
| 300,000 keys on four cores, the age of outputs | 40 to 160 s, by the tester | 0.4 and 0.9 s |
| the revert | it fails after 121 s | 2 s |

## What is left

- Version 6 cannot log sleepers, so it falls behind as before.
- A model that nobody expected to be heavy takes two steps before it is watched.
- A user's kind that wakes too often still slows all waves.
- The oracle compares a keyed model with a plain one only until it first sleeps. After that only the witness judges it.
