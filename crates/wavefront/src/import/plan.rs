//! Finds the record of a file's earlier runs, and with it the rows that are left to send. It asks the cluster nothing.

use super::agenda::Agenda;
use super::entry::RowKind;
use super::marks::wide_hash;
use super::progress::{Extent, Progress, Unsent};
use super::record::Record;
use super::sheet::signal;
use super::{Answers, Sheet};
use anyhow::{Result, bail, ensure};
use std::cell::RefCell;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use wavefront_graph::SignalId;

const FINAL_KINDS: [RowKind; 2] = [RowKind::Undated, RowKind::Event];
pub const AFTER_REPLACEMENT: &str = "\
    If its sources still have those rows, or need none, give the file's last old line as --imported-through LINE.\n\
    If one has lost them, use another --name, with --only if other sources still have theirs.";

pub struct Planner<'a> {
    sheet: &'a Sheet<'a>,
    name: &'a str,
    answers: Answers,
    holder: u64,
    writer: &'a str,
    /// A search may read all rows, so none is made twice.
    searched: RefCell<HashMap<(RowKind, Progress), Option<Unsent>>>,
}

impl<'a> Planner<'a> {
    pub fn new(sheet: &'a Sheet<'a>, name: &'a str, answers: Answers, holder: u64, writer: &'a str) -> Self {
        Self { sheet, name, answers, holder, writer, searched: RefCell::default() }
    }

    /// The record to which the file is held, as this holder has sent events or undated rows under its name.
    pub fn own(&self, records: &[Record]) -> Result<Option<usize>> {
        let is_own = |&place: &usize| self.sheet.has_final_rows() && records[place].holders.contains(&self.holder);
        for place in (0..records.len()).filter(is_own) {
            if self.has_final_rows_of(&records[place])? {
                return Ok(Some(place));
            }
        }
        Ok((0..records.len()).find(is_own))
    }

    /// The record of the longest file that this one has grown from, whoever imported it.
    pub fn grown_from(&self, records: &[Record]) -> Result<Option<usize>> {
        let mut places = Vec::from_iter(0..records.len());
        places.sort_by_key(|&place| (records[place].final_rows(), records[place].rows(RowKind::Reading)));
        for place in places.into_iter().rev() {
            if !self.has_grown_from(&records[place])? {
                continue;
            }
            // The logs of two gateways that count pulses begin with each other.
            let undated = records[place].rows(RowKind::Undated);
            ensure!(
                undated == 0 || self.answers.same_events || self.answers.imported_through.is_some(),
                "rows like those of {} were imported as {:?} with another holder's token, so nothing was imported now.\n\
                 If this is that file, add --same-events. If all rows are new, add --all-new.",
                self.sheet.lines_of_first(RowKind::Undated, undated)?,
                self.name
            );
            return Ok(Some(place));
        }
        Ok(None)
    }

    fn has_grown_from(&self, record: &Record) -> Result<bool> {
        Ok(match record.is_needed() {
            true => !self.answers.all_new && record.final_rows() > 0 && self.has_final_rows_of(record)?,
            false => record.selection == self.selection() && self.unsent(record, RowKind::Reading)?.is_some(),
        })
    }

    /// Refuses a file that lacks some of the record's events or undated rows. One that lacks readings sends all that it has.
    pub fn plan(&self, mut record: Record) -> Result<Agenda> {
        if let Some(line) = self.answers.imported_through {
            self.take_word(&mut record, line)?;
        }
        let mut unsent = RowKind::ALL.map(|kind| Unsent::all(self.sheet, kind));
        for kind in FINAL_KINDS.into_iter().chain([RowKind::Reading]) {
            match self.unsent(&record, kind)? {
                Some(rows) => {
                    record.progress[kind as usize].resume(&rows);
                    unsent[kind as usize] = rows;
                }
                None => self.start_over(&mut record, kind)?,
            }
        }
        self.check_sources(&mut record, &unsent)?;
        let mut is_holder = FINAL_KINDS.into_iter().any(|kind| !unsent[kind as usize].is_empty());
        if !record.is_needed() {
            record.origin = (wide_hash(&(self.holder, self.writer)) as u64).max(1);
            is_holder = self.sheet.has_final_rows();
        }
        record.holders.extend(is_holder.then_some(self.holder));
        record.selection = self.selection();
        Ok(Agenda { unsent, record, waived_through: self.answers.imported_through })
    }

    /// Refuses to skip a row whose source has lost it.
    fn check_sources(&self, record: &mut Record, unsent: &[Unsent; 3]) -> Result<()> {
        let Self { sheet, name, .. } = *self;
        let (newest, mut lost) = (sheet.signals.iter().map(|it| it.born_in).max().unwrap_or(0), None);
        let has_rows = RowKind::ALL.into_iter().any(|kind| record.rows(kind) > 0);
        if newest > record.born_by && has_rows && self.answers.imported_through.is_none() {
            sheet.rows.scan(|row| {
                let source = signal(sheet.signals, SignalId(row.source));
                if source.born_in > record.born_by && unsent[row.kind as usize].round(row).is_none() {
                    lost = Some(&source.name);
                }
            })?;
        }
        if let Some(source) = lost {
            bail!(
                "an edit has replaced the source {source:?} since rows were imported into it as {name:?}, \
                 unless the last run was of 0.4.0, which did not record that. So nothing was imported now.\n\
                 {AFTER_REPLACEMENT}"
            );
        }
        record.born_by = record.born_by.max(newest);
        Ok(())
    }

    fn start_over(&self, record: &mut Record, kind: RowKind) -> Result<()> {
        let (imported, name) = (record.rows(kind), self.name);
        match kind {
            RowKind::Reading => {}
            RowKind::Event if self.answers.same_events => record.unknown_through_ms = None,
            _ => bail!(
                "{}, so nothing was imported now.\n\
                 If rows were edited, sorted, inserted or removed, undo that: it takes nothing back, and new rows go at the end.\n\
                 To go on with the file as it is, give its last old line as --imported-through LINE{}.\n\
                 If this is another file and all of its rows are new, give it a name of its own with --name.",
                match imported <= self.sheet.extent(kind).rows {
                    true => {
                        let lines = self.sheet.lines_of_first(kind, imported)?;
                        format!("{lines} differ from those that were imported as {name:?}")
                    }
                    false => format!("more rows were imported as {name:?} than the file has"),
                },
                if kind == RowKind::Event {
                    ", or add --same-events to count the events that are not known"
                } else {
                    ""
                }
            ),
        }
        record.progress[kind as usize] = Progress::default();
        Ok(())
    }

    /// What is known to be imported beyond that line stays so, since the same command may be run again.
    fn take_word(&self, record: &mut Record, line: u64) -> Result<()> {
        let mut old = [Extent::default(); 3];
        self.sheet.rows.scan(|row| {
            if row.line <= line {
                old[row.kind as usize].add(row);
            }
        })?;
        for (kind, old) in RowKind::ALL.into_iter().zip(old) {
            if old.rows > record.rows(kind) || self.unsent(record, kind)?.is_none() {
                record.progress[kind as usize] = Progress::new(old, Extent::default(), old);
            }
        }
        record.unknown_through_ms = record.unknown_through_ms.max(Some(old[RowKind::Event as usize].newest_ms));
        Ok(())
    }

    fn has_final_rows_of(&self, record: &Record) -> Result<bool> {
        Ok(self.unsent(record, RowKind::Undated)?.is_some() && self.unsent(record, RowKind::Event)?.is_some())
    }

    fn unsent(&self, record: &Record, kind: RowKind) -> Result<Option<Unsent>> {
        let progress = &record.progress[kind as usize];
        Ok(match self.searched.borrow_mut().entry((kind, progress.clone())) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(progress.unsent(self.sheet, kind)?).clone(),
        })
    }

    pub fn selection(&self) -> u64 {
        wide_hash(&(&self.sheet.selection.only, &self.sheet.selection.ignored_meters)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::notes::{decode, encode};
    use crate::import::pack::{Packer, Packing, Stage};
    use crate::import::progress::Round;
    use crate::import::record::Records;
    use crate::import::sheet::standing;
    use crate::import::tests::{sheet, signals};
    use futures_util::FutureExt;
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use wavefront_graph::Update;

    /// Sends up to `rows` of a file, as a run does that is then killed. Returns their lines' text.
    fn send(lines: &[String], note: &mut Vec<u8>, rows: usize, is_played: bool) -> Result<Vec<String>> {
        let signals = signals();
        let sheet = &sheet(&format!("source,key,value,time\n{}", lines.concat()), "", is_played, &signals)?;
        let agenda = &Planner::new(sheet, "a", Answers::default(), 1, "w").plan(decode(note)?)?;
        let (mut record, mut sent) = (agenda.record.clone(), Vec::new());
        for round in [Round::Begun, Round::Gained] {
            let groups_max @ 1.. = (rows - sent.len()) as u64 else { break };
            record.aim_at(agenda.after(round));
            let (stage, newest) = (Stage::Round(round), &Default::default());
            let mut packer = Packer::new(
                Packing { sheet, agenda, stage, newest, earlier: &[], is_played, groups_max },
                &sheet.rows,
                0,
            )?;
            let mut groups = sheet.groups()?;
            while let Some(load) = packer.next().now_or_never().unwrap()? {
                record.advance(load.rows);
                *note = encode(&record);
                let mut updates = load.updates.finish().flat_map(Update::singles);
                while groups.count < load.through {
                    let group = groups.next()?.unwrap();
                    let own = group.iter().filter(|row| agenda.round(row) == Some(round));
                    sent.extend(own.map(|row| lines[row.line as usize - 2].clone()));
                    if agenda.due(group) == Some(round) {
                        assert_eq!(updates.find(|it| !it.is_replaced), Some(sheet.sent_update(standing(group))?));
                    }
                }
                assert!(updates.all(|update| update.is_replaced));
                if sent.len() >= rows {
                    return Ok(sent);
                }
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
                    let meter = ["tx,0", "events,0", "dial,1", "dial,2"][random.random_range(0..2 + seed as usize % 3)];
                    let value = random.random_range(0..2);
                    let row = |second: u64| format!("{meter},{value},{}\n", 1_700_000_000 + second);
                    match is_appended {
                        true if random.random_bool(0.3) => lines.push(format!("live,0,{value},\n")),
                        true => lines.push(row(random.random_range(0..round))),
                        false => lines.insert(random.random_range(0..=lines.len()), row(round)),
                    }
                }
                let rows = if round == 10 { usize::MAX } else { random.random_range(0..5) };
                let outcome = send(&lines, &mut note, rows, random.random());
                sent.extend(outcome.unwrap_or_else(|error| panic!("seed {seed}: {error}")));
            }
            let undated = |rows: &[String]| Vec::from_iter(rows.iter().filter(|it| it.starts_with("live")).cloned());
            assert_eq!(undated(&sent), undated(&lines), "seed {seed}");
            for row in (0..lines.len()).filter(|&row| lines[row].starts_with(['e', 'l'])).take(3) {
                let mut edited = lines.clone();
                edited[row] = edited[row].replacen(",0,", ",0,9", 1);
                assert!(send(&edited, &mut note.clone(), 0, false).is_err(), "seed {seed}");
            }
            lines.sort();
            sent.sort();
            assert_eq!(sent, lines, "seed {seed}");
        }
    }

    #[test]
    fn no_row_is_skipped_that_its_source_has_lost() {
        let import = |rows: &str, reborn: &str, note: &[u8]| -> Result<Vec<u8>> {
            let mut signals = signals();
            signals.iter_mut().filter(|it| it.name == reborn).for_each(|it| it.born_in = 3);
            let sheet = &sheet(&format!("source,value,time\n{rows}"), "", false, &signals)?;
            let record = decode::<Records>(note)?.0.remove(0);
            let mut agenda = Planner::new(sheet, "a", Answers::default(), 1, "w").plan(record)?;
            let all = agenda.after(Round::Gained);
            agenda.record.aim_at(all);
            agenda.record.advance(all);
            Ok(encode(&Records(vec![agenda.record])))
        };
        let (first, grown) = ("live,1,1700000000\n", "live,1,1700000000\nevents,1,1700000001\n");
        let of_0_4_0 = encode(&vec![Record::default()]);
        let note = import(first, "", &of_0_4_0).unwrap();
        assert!(import(first, "live", &note).unwrap_err().to_string().contains("has replaced the source \"live\""));
        let note = import(grown, "events", &note).unwrap();
        assert_eq!(decode::<Records>(&import(grown, "events", &note).unwrap()).unwrap().0[0].born_by, 3);
    }

    #[test]
    fn a_record_of_0_4_0_stays_untraced_when_its_note_is_written_again() {
        let are_untraced =
            |note: &[u8]| Vec::from_iter(decode::<Records>(note).unwrap().0.iter().map(|it| it.is_untraced));
        let (of_0_4_0, of_0_5_0) =
            (encode(&[Record::default()].to_vec()), encode(&(vec![Record::default()], vec![0_u64])));
        assert_eq!([are_untraced(&of_0_4_0), are_untraced(&of_0_5_0)], [[true], [false]]);
        let mut records = decode::<Records>(&of_0_4_0).unwrap();
        records.0.push(Record::default());
        assert_eq!(are_untraced(&encode(&records)), [true, false]);
    }

    #[test]
    fn a_damaged_note_causes_no_panic() {
        let lines = ["tx,0,1,1700000000\n", "events,0,1,1700000000\n", "live,0,1,\n"].map(String::from);
        let (mut random, mut note) = (Xoshiro256PlusPlus::seed_from_u64(1), encode(&Record::default()));
        send(&lines, &mut note, 2, false).unwrap();
        let is_refused = |_: &u32| {
            let (mut damaged, place) = (note.clone(), random.random_range(0..note.len()));
            damaged.splice(place..=place, Vec::from_iter((0..random.random_range(0..6)).map(|_| random.random())));
            send(&lines, &mut damaged, 3, false).is_err()
        };
        assert!((1..2000).contains(&(0..2000).filter(is_refused).count()));
    }
}
