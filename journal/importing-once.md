# Importing a file once

## The problem

An import gets killed, and its file gets appended to, edited, renamed or saved again by a spreadsheet before the next
run. Meter readings feed bills, so a row must count once. The cluster already drops repeated batches by writer and `seq`,
and keeps a digest of each writer's last 64.

## Options

| Option | Why not |
|---|---|
| Name the writer by a hash of the file | One appended row makes a new hash, and everything counts again without a word |
| Name it by the file's name, and skip the saved batches | An edit in the skipped part goes unseen; an inserted row shifts the rest, so one row counts twice |
| Keep a progress file beside the CSV | It can be lost, be on another machine, or describe a cluster that has since been wiped |
| Store a note with each batch in the cluster | The cleanest, but it changes the log's format and adds a request, for one command |
| Name the import by its first row | A renamed copy resumes by itself, but two different files that begin alike lose their common start |

These were reasoned through, not built.

## The choice

Send everything again, and change writers every 64 batches, so that the cluster has a digest of every batch. Digests
are of parsed updates, so spelling does not matter. Batches hold powers of two of rows, so the places where the file
once ended can be found by trying 14 sizes. Empty batches under names made from the rows' hashes catch renamed files.

The first version tried the sizes one after another. Each refusal waits for a wave, and the test that appends 30 times
took 34 s. Under a `seq` that is taken nothing can be saved, so all sizes now go at once: 3.3 s.

## What it costs

A rerun sends the whole file. An import uses five writer names, two more for each append, and one more for each 64
batches.

Writing a sample again in 118 ways found no misreading. It did show that refusing every unknown column was too strict.

## Files that overlap

Exports by date often share a day, and that day was billed twice. `--name` also switched the checks off, so whoever named every
import had none. Only `--all-new` does that now. Of these ways to find the shared rows, the last two are built.

| Option | |
|---|---|
| Have the engine drop a reading that is no newer than its meter's last | It would lose late readings, and cost every update a look-up |
| Keep each meter's imported spans of time in the cluster | Exact, but a new kind of state in the log, checkpoints and backups |
| A mark for every row | A month of one feeder would use up the million names |
| Mark a sample of the readings, and refuse on a hit | Two names a day. It misses short overlaps and files of other meters |
| `--except FILE` | Exact, but the user must know that the files overlap, which is what the refusal tells them |

The sample is the two meters with the lowest hashes, so that two files choose the same without knowing of each other. Marks are not
shared between token holders, since one holder could then block another's import.

## Names that end

`write` made up a name for each run, so a script that ran every second would have locked out all new writers after twelve days.

| Option | |
|---|---|
| Forget writers that have long been idle | A gateway that comes back from a long outage would apply its first batch again |
| Let a writer give its name back | A late copy of its first batch would apply again, and a killed script gives nothing back |
| Put the end in the name | Chosen. Once the name is forgotten, it still says that its batches must be refused. No format changes |

Each new writer looks at eight others, drawn by its name, and removes those that have ended. That needs no index and no pause, and
every copy of the ledger does the same. Marks cannot end, since a later import must be able to work out their names.
