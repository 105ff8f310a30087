//! Saves each row of a file once, however often it is imported. All that must be remembered for that is in the cluster.
//!
//! The sources tell a dated row that comes again from a new one. The file's record spares them the rows that they have had,
//! and is all that an undated row is known by.

use super::Sheet;
use super::agenda::{Agenda, Sent};
use super::aside::{Listing, Uncounted};
use super::edits::{Edition, note_edition};
use super::entry::RowKind;
use super::gaps::withdraw_the_rest;
use super::likeness::{Likeness, check_marks, leave_marks};
use super::misread::check_rereading;
use super::newest::Newest;
use super::notes::Notes;
use super::pack::{BatchLoad, Packer, Packing, Stage};
use super::past;
use super::plan::{AFTER_REPLACEMENT, Planner};
use super::progress::{Progress, Round};
use super::record::{Owed, Record, Unchecked};
use super::row::{Row, Standing};
use super::sheet::signal;
use super::sketch;
use super::sort::{Item, Sorted};
use super::trial::try_events;
use anyhow::{Result, anyhow, bail, ensure};
use jiff::tz::TimeZone;
use std::borrow::Borrow;
use wavefront_client::{Batch, Client, Error};
use wavefront_graph::{OnConflict, Sender};
use wavefront_proto::Survey;

/// The flags that settle whether rows are repeats.
#[derive(Clone, Copy, Default, clap::Args)]
#[command(next_help_heading = "If rows may have been imported before")]
pub struct Answers {
    /// They are new: events count again, and readings replace their corrections
    #[arg(long)]
    pub(super) all_new: bool,
    /// They are repeats, and change nothing. The other rows count
    #[arg(long, conflicts_with = "all_new")]
    pub(super) same_events: bool,
    /// The rows up to this line were imported before, and the later ones were not
    #[arg(long, value_name = "LINE")]
    pub(super) imported_through: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Import<'a> {
    pub client: &'a Client,
    pub graph: u64,
    pub survey: &'a Survey,
    pub sheet: &'a Sheet<'a>,
    pub zone: Option<&'a TimeZone>,
    pub edition: Edition,
    /// Runs with the same name continue one another.
    pub name: &'a str,
    /// The user chose it, and so has said that this is an import of its own.
    pub is_name_given: bool,
    pub answers: Answers,
    /// Each time gets a wave of its own.
    pub is_played: bool,
}

/// What one run has sent.
#[derive(Default)]
pub struct RunTally {
    pub rows: u64,
    /// Of its last rows.
    pub wave: Option<u64>,
    /// Those that have ended. A row counts once, however many have sent it.
    passes: Vec<Sent>,
}

/// Another run of the import has saved a batch, and so ended this one's pass.
#[derive(Debug, thiserror::Error)]
#[error("another run of this import has come between")]
struct Overtaken;

impl Import<'_> {
    /// Calls `progress` with the number of rows that are saved, and `notify` if some give way to other intervals.
    pub async fn run(&self, mut progress: impl FnMut(u64), notify: impl Fn(&str)) -> Result<RunTally> {
        let mut tally = RunTally::default();
        if self.sheet.update_count() == 0 {
            return Ok(tally);
        }
        let (process, mut has_looked_again) = (getrandom::u64().map_err(|cause| anyhow!(cause))?, false);
        loop {
            let mut notes = Notes::load(self.client, self.name, self.sheet, process).await?;
            let (place, agenda) = self.plan(&notes, tally.wave.is_none()).await?;
            let mut pass = Pass {
                import: self,
                saved: notes.make_room(place),
                notes,
                record: agenda.record.clone(),
                sent: Sent { agenda, through: None },
                waves: Vec::new(),
                before: Listing::default(),
                due_count: 0,
                tally: &mut tally,
                progress: &mut progress,
            };
            let outcome = pass.run(&notify).await;
            pass.tally.passes.extend(Some(pass.sent).filter(|sent| sent.through.is_some()));
            let findings = match outcome {
                Err(error) if error.is::<Overtaken>() => continue,
                outcome => outcome?,
            };
            // Intervals that overlap may have filled the lists, and are not listed again.
            if !findings.are_only_cut() || std::mem::replace(&mut has_looked_again, true) {
                sketch::note(self).await?;
                withdraw_the_rest(self).await?;
                return findings.complaint(self.sheet).map_or(Ok(tally), |complaint| Err(anyhow!(complaint)));
            }
        }
    }

    /// Also gives the place of the record among the notes.
    async fn plan(&self, notes: &Notes<'_>, is_first: bool) -> Result<(Option<usize>, Agenda)> {
        let Self { sheet, name, answers, .. } = *self;
        let (planner, records) = (Planner::new(sheet, name, answers, notes.holder(), &notes.writer), &notes.records);
        let (mut place, mut inherited) = (planner.own(records)?, None);
        if place.is_none() {
            let shared = planner.grown_from(records);
            // What this holder has counted comes before what others have.
            if sheet.has_final_rows() || matches!(shared, Ok(None)) {
                inherited = past::record(self).await?;
            }
            place = if inherited.is_none() { shared? } else { None };
        }
        if place.is_none() && inherited.is_none() {
            check_rereading(self, records, planner.selection()).await?;
        }
        let mut record = inherited.or(place.map(|place| records[place].clone())).unwrap_or_default();
        let is_doubted = std::mem::take(&mut record.is_untraced) && self.survey.edits > 0;
        let is_doubted = is_doubted && answers.imported_through.is_none();
        ensure!(
            !is_doubted || record.final_rows() == 0,
            "the graph has been edited, and the release that last imported {name:?} did not record whether its sources \
             were replaced since. So nothing was imported now.\n{AFTER_REPLACEMENT}"
        );
        // Sources tell the readings that they have from those that they have lost.
        if answers.all_new && is_first || is_doubted {
            record.progress[RowKind::Reading as usize] = Progress::default();
        }
        Ok((place, planner.plan(record)?))
    }
}

/// One try at sending all that is left.
struct Pass<'a> {
    import: &'a Import<'a>,
    notes: Notes<'a>,
    record: Record,
    /// As the writer's note has it.
    saved: Option<Record>,
    sent: Sent,
    /// Of its batches.
    waves: Vec<u64>,
    /// From before its first batch.
    before: Listing,
    /// How many rows are left to send.
    due_count: u64,
    tally: &'a mut RunTally,
    progress: &'a mut dyn FnMut(u64),
}

impl Pass<'_> {
    async fn run(&mut self, notify: &impl Fn(&str)) -> Result<Uncounted> {
        let Import { client, sheet, .. } = *self.import;
        if let Err(refusal) = self.admit().await {
            // The other file may be this very one, in a run that began at the same time.
            return Err(if self.notes.are_outdated().await? { Overtaken.into() } else { refusal });
        }

        let agenda = &mut self.sent.agenda;
        let has_dates = agenda.has_new(RowKind::Reading) || agenda.has_new(RowKind::Event);
        if has_dates || self.record.owed != Owed::default() || self.record.unchecked.is_some() {
            self.before = Listing::now(client, sheet).await?;
        }
        if let Some(Unchecked { after_wave, times }) = self.record.unchecked.take() {
            let search = self.before.search(&Listing::at(after_wave), sheet, |wave| wave > after_wave);
            let findings = search.findings(|row, _, _| {
                times.contains(row.at_ms()) && agenda.unsent[row.kind as usize].round(row).is_none()
            })?;
            findings.add_to(&mut self.record.owed);
            findings.notice().inspect(|notice| notify(notice));
        }
        agenda.record = self.record.clone();
        self.due_count = agenda.due_count(sheet)?;

        let newest = &self.send_newest().await?;
        self.send(Stage::Round(Round::Owed), newest, &sheet.rows).await?;
        self.record.owed = Owed::default();
        for round in [Round::Begun, Round::Gained] {
            self.record.aim_at(self.sent.agenda.after(round));
            self.send(Stage::Round(round), newest, &sheet.rows).await?;
        }

        let mut findings = Uncounted::default();
        if self.record.unchecked.take().is_some() {
            let listing = Listing::now(client, sheet).await?;
            let search = listing.search(&self.before, sheet, |wave| self.waves.binary_search(&wave).is_ok());
            findings = search
                .findings(|row, group, number| row.standing == Standing::Stands && self.sent.has(group, number))?;
            findings.add_to(&mut self.record.owed);
            findings.notice().inspect(|notice| notify(notice));
        }
        if self.saved.as_ref() != Some(&self.record) {
            self.notes.save(&self.record, Batch::new()).await?.ok_or(Overtaken)?;
        }
        Ok(findings)
    }

    /// Refuses new rows that may be another file's, or else lets other files know of this one.
    async fn admit(&mut self) -> Result<()> {
        let (Import { sheet, answers, is_name_given, .. }, agenda) = (*self.import, &self.sent.agenda);
        try_events(self.import, self.sender(), agenda).await?;
        let has_new = RowKind::ALL.into_iter().any(|kind| agenda.has_new(kind));
        if sheet.has(RowKind::Undated) && (self.saved.is_none() || has_new) {
            let is_answered = answers.all_new || answers.imported_through.is_some();
            // Files without times often begin alike, so that alone does not outweigh a name that was given.
            let begins_undated = sheet.summary.first.is_some_and(|first| first.kind == RowKind::Undated);
            let is_own = self.record.final_rows() > 0 || is_name_given && begins_undated;
            let telling: &[_] = match is_answered || !agenda.has_new(RowKind::Undated) {
                true => &[],
                false if is_own => &[Likeness::AllRows],
                false => &[Likeness::AllRows, Likeness::FirstRow],
            };
            check_marks(self.import, self.record.origin, telling).await?;
            if telling.contains(&Likeness::FirstRow) && !is_name_given {
                sketch::check(self.import).await?;
            }
            leave_marks(self.import, self.record.origin, telling).await?;
        }
        note_edition(self.import, &mut self.notes, &mut self.record).await
    }

    async fn send_newest(&mut self) -> Result<Newest> {
        let Import { sheet, survey, is_played, .. } = *self.import;
        let is_under_alarm = sheet.sources.iter().any(|source| survey.under_alarms.binary_search(source).is_ok());
        if is_played || !is_under_alarm || !sheet.has(RowKind::Reading) || self.due_count == 0 {
            return Ok(Newest::default());
        }
        let now_ms = self.notes.save(&self.record, Batch::new()).await?.ok_or(Overtaken)?.time_ms;
        self.saved = Some(self.record.clone());
        let newest = Newest::of(sheet, survey, now_ms)?;
        self.send(Stage::Newest, &newest, &newest.rows(sheet)?).await?;
        Ok(newest)
    }

    async fn send(&mut self, stage: Stage, newest: &Newest, rows: &Sorted<impl Item + Borrow<Row>>) -> Result<()> {
        let Import { sheet, is_played, .. } = *self.import;
        let (agenda, earlier) = (&self.sent.agenda.clone(), &self.tally.passes.clone());
        if matches!(stage, Stage::Round(round) if !agenda.may_have_rows(round)) {
            return Ok(());
        }
        let packing = Packing { sheet, agenda, stage, newest, earlier, is_played, groups_max: u64::MAX };
        let (mut packer, mut saved_through) = (Packer::new(packing, rows, 0)?, 0);
        let mut next = packer.next().await?;
        while let Some(load @ BatchLoad { groups, through, lines, .. }) = next {
            (self.progress)(sheet.update_count() - self.due_count);
            let (saved, following) = tokio::join!(biased; self.save(stage, load), packer.next());
            let Err(error) = saved else {
                (next, saved_through) = (following?, through);
                continue;
            };
            match error.downcast_ref() {
                // Too much for one batch.
                Some(Error::Invalid(_)) if groups > 1 => {
                    packer = Packer::new(Packing { groups_max: groups / 2, ..packing }, rows, saved_through)?;
                    next = packer.next().await?;
                }
                Some(Error::Stopped(cause)) => bail!(
                    "{} may or may not be saved: {cause}\n\
                     Mend the cause, and run the same command again. No row then counts twice.",
                    lines.as_lines()
                ),
                Some(cause) => bail!(
                    "the cluster refused {}: {cause}\n\
                     Only earlier rows are imported. Mend the cause, and run the same command again.",
                    lines.as_lines()
                ),
                None => return Err(error),
            }
        }
        Ok(())
    }

    /// Saves one batch, together with the record that has it.
    async fn save(&mut self, stage: Stage, load: BatchLoad) -> Result<()> {
        let mut record = self.record.clone();
        if matches!(stage, Stage::Round(Round::Begun | Round::Gained)) {
            record.advance(load.rows);
        }
        let times = load.times.with(record.unchecked.map(|it| it.times).unwrap_or_default());
        record.unchecked = (!times.is_empty()).then_some(Unchecked { after_wave: self.before.wave, times });
        if load.due > 0 {
            let has_updates = load.updates.update_count() > 0;
            let batch = Batch::of_updates(self.import.graph, load.updates.finish()).with_sender(self.sender());
            let batch = batch.relying_on(|source| Some(signal(self.import.sheet.signals, source)));
            let receipt = self.notes.save(&record, batch).await?.ok_or(Overtaken)?;
            self.saved = Some(record.clone());
            self.tally.wave = has_updates.then_some(receipt.wave).or(self.tally.wave);
            self.waves.push(receipt.wave);
            if let Stage::Round(round) = stage {
                self.tally.rows += load.fresh;
                self.due_count -= load.due;
                self.sent.through = Some((round, load.through));
            }
        }
        self.record = record;
        Ok(())
    }

    fn sender(&self) -> Sender {
        let on_conflict = match self.import.answers {
            Answers { all_new: true, .. } => OnConflict::AllNew,
            Answers { same_events: true, .. } => OnConflict::SameEvents,
            _ if self.record.unknown_through_ms.is_some() => OnConflict::Continues,
            _ => OnConflict::SetAside,
        };
        Sender { origin: self.record.origin, on_conflict, ..Sender::default() }
    }
}
