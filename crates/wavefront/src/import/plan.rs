//! Finds the record of a file's earlier runs, and with it the rows that are left to send. It asks the cluster nothing.

use super::draft::RowKind;
use super::marks::wide_hash;
use super::progress::{Progress, Unsent};
use super::record::Record;
use super::{Answers, Sheet};
use anyhow::{Result, bail, ensure};

const FINAL_KINDS: [RowKind; 2] = [RowKind::Undated, RowKind::Event];

pub struct Planner<'a> {
    pub sheet: &'a Sheet<'a>,
    pub name: &'a str,
    pub answers: Answers,
    pub holder: u64,
    pub writer: &'a str,
}

pub struct Plan {
    pub record: Record,
    /// Each part in the order of sending.
    pub unsent: Unsent,
}

impl Planner<'_> {
    /// The record to which the file is held, as this holder has sent events or undated rows under its name.
    pub fn own(&self, records: &[Record]) -> Option<usize> {
        let own = (0..records.len()).filter(|&place| records[place].holders.contains(&self.holder));
        own.filter(|_| self.sheet.has_final_rows()).min_by_key(|&place| !self.has_final_rows_of(&records[place]))
    }

    /// The record of the longest file that this one has grown from, whoever imported it.
    pub fn grown_from(&self, records: &[Record]) -> Result<Option<usize>> {
        let fits = |record: &Record| match record.is_needed() {
            true => !self.answers.all_new && record.final_rows() > 0 && self.has_final_rows_of(record),
            false => record.selection == self.selection() && self.unsent(record, RowKind::Reading).is_some(),
        };
        let rows = |&place: &usize| (records[place].final_rows(), records[place].rows(RowKind::Reading));
        let found = (0..records.len()).filter(|&place| fits(&records[place])).max_by_key(rows);
        // The logs of two gateways that count pulses begin with each other.
        let undated = Vec::from_iter(
            self.sheet.rows(RowKind::Undated).take(found.map_or(0, |it| records[it].rows(RowKind::Undated))),
        );
        ensure!(
            undated.is_empty() || self.answers.same_events || self.answers.imported_through.is_some(),
            "rows like those of {} were imported as {:?} with another holder's token, so nothing was imported now.\n\
             If this is that file, add --same-events. If all rows are new, add --all-new.",
            self.sheet.lines(&undated),
            self.name
        );
        Ok(found)
    }

    /// Refuses a file that lacks some of the record's events or undated rows. One that lacks readings sends all that it has.
    pub fn plan(&self, mut record: Record) -> Result<Plan> {
        self.answers.imported_through.inspect(|&line| self.take_word(&mut record, line));
        let mut all = Unsent::default();
        for kind in FINAL_KINDS.into_iter().chain([RowKind::Reading]) {
            let Unsent { begun, gained } = match self.unsent(&record, kind) {
                Some(unsent) => unsent,
                None => self.start_over(&mut record, kind)?,
            };
            all.begun.extend(begun);
            all.gained.extend(gained);
        }
        let is_final = |&row: &usize| self.sheet.kind(row) != RowKind::Reading;
        let mut is_holder = all.begun.iter().chain(&all.gained).any(is_final);
        if !record.is_needed() {
            record.origin = (wide_hash(&(self.holder, self.writer)) as u64).max(1);
            is_holder = self.sheet.has_final_rows();
        }
        record.holders.extend(is_holder.then_some(self.holder));
        record.selection = self.selection();
        for rows in [&mut all.begun, &mut all.gained] {
            rows.sort_by_key(|&row| self.sheet.turn(row));
        }
        Ok(Plan { record, unsent: all })
    }

    fn start_over(&self, record: &mut Record, kind: RowKind) -> Result<Unsent> {
        let (rows, imported, name) = (Vec::from_iter(self.sheet.rows(kind)), record.rows(kind), self.name);
        match kind {
            RowKind::Reading => {}
            RowKind::Event if self.answers.same_events => record.unknown_through_ms = None,
            _ => bail!(
                "{}, so nothing was imported now.\n\
                 If rows were edited, sorted, inserted or removed, undo that: it takes nothing back, and new rows go at the end.\n\
                 To go on with the file as it is, give its last old line as --imported-through LINE{}.\n\
                 If this is another file and all of its rows are new, give it a name of its own with --name.",
                match rows.get(..imported) {
                    Some(rows) =>
                        format!("{} differ from those that were imported as {name:?}", self.sheet.lines(rows)),
                    None => format!("more rows were imported as {name:?} than the file has"),
                },
                if kind == RowKind::Event {
                    ", or add --same-events to count the events that are not known"
                } else {
                    ""
                }
            ),
        }
        record.progress[kind as usize] = Progress::default();
        Ok(Unsent { begun: Vec::new(), gained: rows })
    }

    /// What is known to be imported beyond that line stays so, since the same command may be run again.
    fn take_word(&self, record: &mut Record, line: u32) {
        let sheet = self.sheet;
        for kind in RowKind::ALL {
            let old = Vec::from_iter(sheet.rows(kind).filter(|&row| sheet.entries[row].line <= line));
            if old.len() > record.rows(kind) || self.unsent(record, kind).is_none() {
                record.progress[kind as usize] = Progress::new(sheet, &old, &[], &old);
            }
            if kind == RowKind::Event {
                let times = old.iter().map(|&row| sheet.entries[row].at_ms());
                record.unknown_through_ms = times.chain([record.unknown_through_ms, Some(0)]).max().flatten();
            }
        }
    }

    fn has_final_rows_of(&self, record: &Record) -> bool {
        FINAL_KINDS.into_iter().all(|kind| self.unsent(record, kind).is_some())
    }

    fn unsent(&self, record: &Record, kind: RowKind) -> Option<Unsent> {
        record.progress[kind as usize].unsent(self.sheet, kind)
    }

    fn selection(&self) -> u64 {
        wide_hash(&(&self.sheet.selection.only, &self.sheet.selection.ignored_meters)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::notes::{decode, encode};
    use crate::import::read;
    use crate::import::tests::{options, signals};
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    /// Sends up to `rows` of a file, as a run does that is then killed. Returns their lines' text.
    fn send(lines: &[String], note: &mut Vec<u8>, rows: usize) -> Result<Vec<String>> {
        let signals = signals();
        let sheet = &read(&format!("source,value,time\n{}", lines.concat()), false, &options("")?, &signals)?;
        let planner = Planner { sheet, name: "a", answers: Answers::default(), holder: 1, writer: "w" };
        let (Plan { mut record, unsent }, mut sent) = (planner.plan(decode(note)?)?, Vec::new());
        for part in [unsent.begun, unsent.gained] {
            record.aim_at(sheet, &part);
            for row in part.into_iter().take(rows - sent.len()) {
                record.advance(sheet, row);
                *note = encode(&record);
                sent.push(lines[row].clone());
            }
        }
        Ok(sent)
    }

    #[test]
    fn each_row_is_sent_once_however_a_file_grows_between_runs_that_are_killed() {
        for seed in 0..300 {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
            let (mut lines, mut note, mut sent) = (Vec::new(), encode(&Record::default()), Vec::new());
            for round in 1..=10 {
                let is_appended = random.random_bool(0.5);
                for _ in 0..random.random_range(0..6) {
                    let (source, value) = (["tx", "events"][random.random_range(0..2)], random.random_range(0..2));
                    let row = |second: u64| format!("{source},{value},{}\n", 1_700_000_000 + second);
                    match is_appended {
                        true if random.random_bool(0.3) => lines.push(format!("live,{value},\n")),
                        true => lines.push(row(random.random_range(0..round))),
                        false => lines.insert(random.random_range(0..=lines.len()), row(round)),
                    }
                }
                let rows = if round == 10 { usize::MAX } else { random.random_range(0..5) };
                sent.extend(send(&lines, &mut note, rows).unwrap_or_else(|error| panic!("seed {seed}: {error}")));
            }
            let undated = |rows: &[String]| Vec::from_iter(rows.iter().filter(|it| it.starts_with("live")).cloned());
            assert_eq!(undated(&sent), undated(&lines), "seed {seed}");
            for row in (0..lines.len()).filter(|&row| !lines[row].starts_with("tx")).take(3) {
                let mut edited = lines.clone();
                edited[row] = edited[row].replacen(',', ",9", 1);
                assert!(send(&edited, &mut note.clone(), 0).is_err(), "seed {seed}");
            }
            lines.sort();
            sent.sort();
            assert_eq!(sent, lines, "seed {seed}");
        }
    }

    #[test]
    fn a_damaged_note_causes_no_panic() {
        let lines = ["tx,1,1700000000\n", "events,1,1700000000\n", "live,1,\n"].map(String::from);
        let (mut random, mut note) = (Xoshiro256PlusPlus::seed_from_u64(1), encode(&Record::default()));
        send(&lines, &mut note, 2).unwrap();
        let is_refused = |_: &u32| {
            let (mut damaged, place) = (note.clone(), random.random_range(0..note.len()));
            damaged.splice(place..=place, Vec::from_iter((0..random.random_range(0..6)).map(|_| random.random())));
            send(&lines, &mut damaged, 3).is_err()
        };
        assert!((1..2000).contains(&(0..2000).filter(is_refused).count()));
    }
}
