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
batches. Files that overlap in part are not noticed: that would take a record of each row.

Writing a sample again in 118 ways found no misreading. It did show that refusing every unknown column was too strict.
