# Imports that go by a note

## The problem

0.3.0 told a repeat from news by samples of a file that it kept in writers' names: first and last rows, periods, editions, paths, returns to a value.
Twenty files in `bugs/` concern imports, and most of them moved a sample's limit. Seven known issues were left, five of them wrong values.
[`importing.md`](importing.md) had called a note with each batch "the cleanest", and passed it over because it changes the log.

Now the sources judge each dated row, and the import's writer has a note with a hash of all its rows. Nothing is sampled.

## A small model first

Both rules were searched exhaustively in throwaway scripts.

| Rule | Model | Wrong |
|---|---|---|
| A file's value replaces the standing one only if the reading never had it | two readings, three values, files of up to three rows, room for 1, 2 or 6 replaced values: 322 to 484 states | none |
| The same, if a file's own superseded rows are not sent | 901 to 1,849 states | 12,402 to 26,832 steps |
| An event conflicts if another import has the same number among equal rows | three equal events, up to four files, a truthful user: 2,800 histories | 246 |
| It conflicts if its number is at most that of the equal events that count | the same | none |

The third row was the plan. Two tills have one equal sale each, the second with `--all-new`, and then a merged export has both. Its second has a number that nobody has, and counted a third time.
In 828 histories no flag fits, since a file shares some of several equal events and adds others. Such a file is refused, and the user must take the shared rows out.

## Decisions

Unless a number is given, the other option was reasoned through and not built.

**Events are tried first.** With conflicts only set aside, the rest of an overlapping file counts, for good. A week that was exported at noon of its last day would add that half day to the month that has it whole.
0.3.0 refused such files whole where it noticed them. So the new events go once as a trial, which lists conflicts and counts nothing. They are in the log twice for that.

**Each kind of row has its own progress.** One hash for the file would refuse a mixed file for an edited reading, which is harmless.

**A note has several records.** With one for each name, `--only north` and `--only south` overwrite each other's progress. Each night both are sent whole, and fail once they are longer than their sources' memory.
The writer is also named by the file's first meter, so a thousand households' `export.csv` need no common note. That brought back an old fault: 400, 420, 400 found the first record still matching, and reported success.
So a file that is sent whole makes the other records of its writer and its path owe those times. An old test then showed an edit that was mere growth to the part that imported it.
So a record also learns that other bytes have stood at its path, and owes all its readings if its own come back. A copy in another folder, of which a part with another first meter is imported, is simply another file.

**Growth.** The first version looked for the imported rows as the first ones in the file, or the first by time. The seeded test of plans failed at its second seed: a file had grown both ways since its last saved batch.
Leaving out all rows after the record's newest time, and then taking the first ones, finds them in either case and in both. 0.3.0 sent such a file whole.
An export in which a lagging meter gains a row that is neither last nor latest is still sent whole. That is safe, but a correction by hand then shows as a conflict.

**A conflict fails the run.** 0.3.0 listed such a row and succeeded, but let a file take back its own edits. Now that it cannot, success would hide that an undone edit did not count.

**Imports from before the upgrade.** The sources doubt every event dated before it. Taken strictly, each nightly log fails once, for the rows since its last import.
The old receipts tell exactly which of its rows were sent, so such an import is exempt from that doubt, and looks for 0.3.0's marks of other files as 0.3.0 did.
That leaves one hole as it was: a file from before the upgrade that grows into another holder's file from before it, or into one that only 0.2.0 imported.

**Ends are taken as written.** Rounding `08:14` up to `08:15` suits Green Button files. But a session from 08:00 to 08:14 would then overlap the next, and one of them would not count.
An end without a zone beside a start with one needed care for the same reason: on the night when the clocks go forward, `01:45+01:00` to `03:00` covered four other rows.

## On the old logic

`import_histories.rs` draws repeats, kills, holders and orders. With 0.3.0 as the program, each of its three tests fails at the first seed: an event counts twice, a grown file is refused, and a row that does not count leaves the run successful.

## The import that stood at 500 rows

Under faults, an import of 1,000 rows once made no progress for 90 s. No fault of the cluster is needed. Imports took turns, and the turn of a killed one was ended after 120 silent looks, 25 ms apart.
That was meant as 3 s, but each look was two requests that wait for a wave. On nine nodes with ingest shards and links of 1 to 50 ms, a run was killed in its turn. The next one stood at `500 of 1000 rows`.

| | The run after a kill, three times |
|---|---|
| 0.3.0 | 85.3, 71.6 and 75.7 s |
| with the note, in a debug build | 3.5, 3.5 and 3.0 s |

There is no turn any more. Runs race for a `seq`, and the loser reads the winner's note.
