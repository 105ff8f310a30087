# Importing files

How rows count once has [changed since](imports-from-a-note.md).

## Rows that must count once

An import gets killed, and its file gets appended to, edited, renamed or saved again by a spreadsheet before the next
run. The cluster drops repeated batches by writer and `seq`, and keeps a digest of each writer's last 64.

| Option | Why not |
|---|---|
| Name the writer by a hash of the file | One appended row makes a new hash, and everything counts again without a word |
| Name it by the file's name, and skip the saved batches | An edit in the skipped part goes unseen; an inserted row shifts the rest, so one row counts twice |
| Keep a progress file beside the CSV | It can be lost, be on another machine, or describe a cluster that has since been wiped |
| Store a note with each batch in the cluster | The cleanest, but it changes the log's format and adds a request, for one command |
| Name the import by its first row | A renamed copy resumes by itself, but two different files that begin alike lose their common start |

These were reasoned through, not built.

Send everything again, and change writers every 64 batches, so that the cluster has a digest of every batch. Digests
are of parsed updates, so spelling does not matter. Batches hold powers of two of rows, so the places where the file
once ended can be found by trying 14 sizes. Empty batches under names made from the rows' hashes catch renamed files.

The first version tried the sizes one after another. Each refusal waits for a wave, and the test that appends 30 times
took 34 s. Under a `seq` that is taken nothing can be saved, so all sizes now go at once: 3.3 s.

## Files that overlap

Exports by date often share a day. The first release looked for that by marking a sample of two meters' readings with writers' names,
and had `--except FILE` to leave shared rows out. The sample missed short overlaps and other meters, the manual needed four exceptions
to say so, and a corrected value could only be refused. Now the engine knows a reading by its source, key and time, so both are
deleted. It looked as if all the bookkeeping could go for such rows. It could not:

| Option | |
|---|---|
| Just send every row again, under a throwaway name | Right only while the source remembers the oldest row. A year that is killed in November, or that grows each day, would fail for ever with its own January set aside. An old file run again would also undo a later correction |
| Name each batch by a hash of its rows, and skip those that are known | Overlaps cost nothing. But a value that goes from 400 to 420 and back to 400 stays 420, silently, since the third file is "known". This was the favourite until that case came up |
| Fork the series of batches where the file differs | The same fault, unless each batch is looked up for a later fork, which doubles the requests |
| Compare with the name's latest edition only, and send a changed file whole as the next edition | Chosen, and the only one built. It adds one counter to what there was |

The price is that an edited file must fit its sources' memory. If it does not, the import says so and fails.

An import that finds rows set aside ends its edition. Otherwise the next run would find its batches saved, and report success for
rows that never counted.

## One time at a wave

SimBench's year, imported in batches of 8,192 rows, showed a peak of 0.0466 MW for 0.0744, since a sum has one value a wave.
`--play` waits for each time's receipt before it sends the next. On three local nodes, with a debug build on a busy machine, the 8,928
times of a NEM12 month took 19 s, and recognising them in a second run 0.8 s, since a writer's 64 batches are compared at once. A second
run without `--play` at first looked for each of SimBench's 35,136 batches in 15 sizes; going by the size of the batch before cut the
whole check of that year from 297 s to 98 s.

It is not the default, for two reasons. It costs a round trip for each time, which is an hour for that year at 100 ms. And it shows
every past overload to whatever is subscribed, while a billing import should trip nothing. Totals, bills and periods need no playing.
Choosing by the graph would be better, but a token that may only write cannot see what reads its sources.

## What utilities export

The first release left out a column that it did not know, with a note. So `Start Time` put every row at midnight, meters `A` and `B`
both became key 0, and Wh were added to kWh. Now a column is read or refused. That refuses a harmless `Remarks` too, which the first
release had found too strict; but a list of harmless names would not know that a remark says "meter faulty", and the remedy is one flag.

| Question | Chosen | Instead of |
|---|---|---|
| A file states one unit throughout | `--unit` is needed all the same | Taking it as it is. The market's own test files have `WH` in one and `kWh` in the next |
| Converting | moving the decimal point in the text | Multiplying floats, after which 1.001 kWh is not a whole number of Wh |
| Meters with names | `--key` or `--hash-keys` | Hashing unasked, which would count a meter twice if its gateway uses key 1 |
| An hour that stands once on the night when the clocks go back | refused | Taking the first. A quiet guess would revise the other hour's reading |
| NEM12's revision | the day's update time, else the file's | 0 where it is missing, which would lose to every older file that has one |

Times at the ends of intervals were harder than expected. On that night some exports run 01:00, 01:00, 02:00 and others 01:00, 02:00,
02:00, as they stamp an end by the clock of after or of before the change. Read as plain local times, the second form makes two rows
one reading. So an end is looked up both at its instant and just before it, and the same rule of order settles both forms.

Every NEM12 example of `nemreader` 0.9.2 was read by both programs. 104 gave the same readings. Of the others, six of its invalid
examples and one with no unit are refused with the cause, three repeat their rows, which count once here, and in one this reader
finds a day more, in a record that is broken over three lines.

Four sample files were saved again in 233 ways. None was misread. Semicolons or tabs made NEM12's `18.023` doubtful, which is mended.
Reading the code found worse: of two joined files with different columns the second header could win, and the rows above it passed for titles.

## Names that end

`write` made up a name for each run, so a script that ran every second would have locked out all new writers after twelve days.

| Option | |
|---|---|
| Forget writers that have long been idle | A gateway that comes back from a long outage would apply its first batch again |
| Let a writer give its name back | A late copy of its first batch would apply again, and a killed script gives nothing back |
| Put the end in the name | Chosen. Once the name is forgotten, it still says that its batches must be refused. No format changes |

Each new writer looks at eight others, drawn by its name, and removes those that have ended. That needs no index and no pause, and
every copy of the ledger does the same. Marks cannot end, since a later import must be able to work out their names.
