//! Saves each row of a file once, however often it is imported. All that must be remembered for that is in the cluster.
//!
//! The sources tell a dated row that comes again from a new one. The file's record spares them the rows that they have had,
//! and is all that an undated row is known by.

use super::Sheet;
use super::aside::{Findings, Listing};
use super::draft::RowKind;
use super::edits::{Edition, note_edition};
use super::likeness::{Likeness, leave_marks};
use super::notes::Notes;
use super::past;
use super::plan::{Plan, Planner};
use super::progress::{Progress, Unsent};
use super::record::{Hull, Owed, Record, Unchecked};
use super::trial::try_events;
use anyhow::{Result, anyhow, bail};
use wavefront_client::{Batch, Client, Error};
use wavefront_graph::{OnConflict, Sender};

/// Unless they are of one time that is played.
pub const BATCH_ROWS_MAX: usize = 8192;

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
    pub(super) imported_through: Option<u32>,
}

pub struct Import<'a> {
    pub client: &'a Client,
    pub graph: u64,
    pub sheet: &'a Sheet<'a>,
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
pub struct Tally {
    /// By row.
    is_sent: Vec<bool>,
    /// Of its last rows.
    pub wave: Option<u64>,
}

impl Tally {
    pub fn rows(&self) -> usize {
        self.is_sent.iter().filter(|&&is_sent| is_sent).count()
    }
}

/// Another run of the import has saved a batch, and so ended this one's pass.
#[derive(Debug, thiserror::Error)]
#[error("another run of this import has come between")]
struct Overtaken;

impl Import<'_> {
    /// Calls `progress` with the number of rows that are saved, and `notify` if some give way to other intervals.
    pub async fn run(&self, mut progress: impl FnMut(usize), notify: impl Fn(&str)) -> Result<Tally> {
        let mut tally = Tally { is_sent: vec![false; self.sheet.entries.len()], wave: None };
        if self.sheet.entries.is_empty() {
            return Ok(tally);
        }
        let (process, mut has_looked_again) = (getrandom::u64().map_err(|cause| anyhow!(cause))?, false);
        loop {
            let mut notes = Notes::load(self.client, self.name, self.sheet, process).await?;
            let (place, Plan { record, unsent }) = self.plan(&notes, tally.wave.is_none()).await?;
            let (saved, progress, tally_so_far) = (notes.make_room(place), &mut progress, &mut tally);
            let pass =
                Pass { import: self, notes, record, saved, sent: Sent::default(), tally: tally_so_far, progress };
            let findings = match pass.run(&unsent, &notify).await {
                Err(error) if error.is::<Overtaken>() => continue,
                outcome => outcome?,
            };
            // Intervals that overlap may have filled the lists, and are not listed again.
            if !findings.are_only_cut() || std::mem::replace(&mut has_looked_again, true) {
                return findings.complaint(self.sheet).map_or(Ok(tally), |complaint| Err(anyhow!(complaint)));
            }
        }
    }

    /// Also gives the place of the record among the notes.
    async fn plan(&self, notes: &Notes<'_>, is_first: bool) -> Result<(Option<usize>, Plan)> {
        let Self { sheet, name, answers, .. } = *self;
        let (planner, records) =
            (Planner { sheet, name, answers, holder: notes.holder(), writer: &notes.writer }, &notes.records);
        let (mut place, mut inherited) = (planner.own(records), None);
        if place.is_none() {
            let shared = planner.grown_from(records);
            // What this holder has counted comes before what others have.
            if sheet.has_final_rows() || matches!(shared, Ok(None)) {
                inherited = past::record(self).await?;
            }
            place = if inherited.is_none() { shared? } else { None };
        }
        let mut record = inherited.or(place.map(|place| records[place].clone())).unwrap_or_default();
        if answers.all_new && is_first {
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
    tally: &'a mut Tally,
    progress: &'a mut dyn FnMut(usize),
}

/// What a pass has sent.
#[derive(Default)]
struct Sent {
    rows: Vec<usize>,
    waves: Vec<u64>,
    /// By row, whether it stands for one that is left to send.
    is_due: Vec<bool>,
    due_count: usize,
    /// From before its first batch.
    before: Listing,
}

impl Pass<'_> {
    async fn run(mut self, unsent: &Unsent, notify: &impl Fn(&str)) -> Result<Findings> {
        let Import { client, sheet, answers, .. } = *self.import;
        let new = [&unsent.begun[..], &unsent.gained].concat();
        let mut is_old = vec![true; sheet.entries.len()];
        new.iter().for_each(|&row| is_old[row] = false);
        let old = || (0..is_old.len()).filter(|&row| is_old[row]);
        if let Err(refusal) = self.admit(&new).await {
            // The other file may be this very one, in a run that began at the same time.
            return Err(if self.notes.are_outdated().await? { Overtaken.into() } else { refusal });
        }

        let has_dates = !Hull::of(sheet, new.iter().copied()).is_empty() || self.record.owed != Owed::default();
        if has_dates || self.record.unchecked.is_some() {
            self.sent.before = Listing::now(client).await?;
        }
        if let Some(Unchecked { after_wave, times }) = self.record.unchecked.take() {
            let rows = Vec::from_iter(old().filter(|&row| times.contains(sheet.entries[row].at_ms())));
            let findings = self.sent.before.findings(&Listing::at(after_wave), sheet, &rows, |wave| wave > after_wave);
            findings.add_to(&mut self.record.owed, sheet);
            findings.notice(sheet).inspect(|notice| notify(notice));
        }
        let is_waived = |row: usize| Some(sheet.entries[row].line) <= answers.imported_through;
        let mut owed = Vec::from_iter(old().filter(|&row| self.record.owes(sheet, row) && !is_waived(row)));
        owed.sort_by_key(|&row| sheet.turn(row));
        self.sent.is_due = vec![false; is_old.len()];
        for row in owed.iter().chain(&new).filter_map(|&row| sheet.sent_as(row)) {
            self.sent.due_count += usize::from(!std::mem::replace(&mut self.sent.is_due[row], true));
        }

        self.send(&owed, false).await?;
        self.record.owed = Owed::default();
        for rows in [&unsent.begun, &unsent.gained] {
            self.record.aim_at(sheet, rows);
            self.send(rows, true).await?;
        }

        let mut findings = Findings::default();
        if self.record.unchecked.take().is_some() {
            let Sent { rows, waves, before, .. } = &self.sent;
            findings = Listing::now(client).await?.findings(before, sheet, rows, |it| waves.binary_search(&it).is_ok());
            findings.add_to(&mut self.record.owed, sheet);
            findings.notice(sheet).inspect(|notice| notify(notice));
        }
        if self.saved.as_ref() != Some(&self.record) {
            self.notes.save(&self.record, Batch::new()).await?.ok_or(Overtaken)?;
        }
        Ok(findings)
    }

    /// Refuses new rows that may be another file's, or else lets other files know of this one.
    async fn admit(&mut self, new: &[usize]) -> Result<()> {
        let Import { sheet, answers, is_name_given, .. } = *self.import;
        let of_kind = |kind| new.iter().copied().filter(move |&row| sheet.kind(row) == kind);
        try_events(self.import, self.sender(), &Vec::from_iter(of_kind(RowKind::Event))).await?;
        if sheet.rows(RowKind::Undated).next().is_some() && (self.saved.is_none() || !new.is_empty()) {
            let is_answered = answers.all_new || answers.imported_through.is_some();
            // Files without times often begin alike, so that alone does not outweigh a name that was given.
            let is_own = self.record.final_rows() > 0 || is_name_given && sheet.kind(0) == RowKind::Undated;
            let telling: &[_] = match is_answered || of_kind(RowKind::Undated).next().is_none() {
                true => &[],
                false if is_own => &[Likeness::AllRows],
                false => &[Likeness::AllRows, Likeness::FirstRow],
            };
            leave_marks(self.import, self.record.origin, telling).await?;
        }
        note_edition(self.import, &mut self.notes, &mut self.record).await
    }

    /// Rows that are not `new` are sent again.
    async fn send(&mut self, mut rows: &[usize], are_new: bool) -> Result<()> {
        let sheet = self.import.sheet;
        while !rows.is_empty() {
            (self.progress)(sheet.update_count() - self.sent.due_count);
            let mut count = self.batch_rows(rows);
            while let Err(error) = self.save(&rows[..count], are_new).await {
                match error.downcast_ref() {
                    // Too much for one batch.
                    Some(Error::Invalid(_)) if count > 1 => count /= 2,
                    Some(cause) => bail!(
                        "the cluster refused {}: {cause}\n\
                         Only earlier rows are imported. Mend the cause, and run the same command again.",
                        sheet.lines(&rows[..count])
                    ),
                    None => return Err(error),
                }
            }
            rows = &rows[count..];
        }
        Ok(())
    }

    fn batch_rows(&self, rows: &[usize]) -> usize {
        let at_ms = |row: &usize| self.import.sheet.entries[*row].at_ms();
        let of_one_time = || rows.iter().take_while(|row| at_ms(row) == at_ms(&rows[0]));
        match self.import.is_played {
            true if at_ms(&rows[0]).is_some() => of_one_time().count(),
            true => of_one_time().take(BATCH_ROWS_MAX).count(),
            false => rows.len().min(BATCH_ROWS_MAX),
        }
    }

    /// Saves one batch, together with the record that has it.
    async fn save(&mut self, rows: &[usize], are_new: bool) -> Result<()> {
        let Import { sheet, graph, .. } = *self.import;
        let (mut record, sender, sent) = (self.record.clone(), self.sender(), &mut self.sent);
        for &row in rows.iter().filter(|_| are_new) {
            record.advance(sheet, row);
        }
        let standing = rows.iter().filter_map(|&row| sheet.sent_as(row));
        let due = Vec::from_iter(standing.filter(|&row| std::mem::take(&mut sent.is_due[row])));
        let times = Hull::of(sheet, due.iter().copied()).with(record.unchecked.map(|it| it.times).unwrap_or_default());
        record.unchecked = (!times.is_empty()).then_some(Unchecked { after_wave: sent.before.wave, times });
        if !due.is_empty() {
            let batch = Batch::of_updates(graph, due.iter().flat_map(|&row| sheet.sent_updates(row)));
            let outcome = self.notes.save(&record, batch.with_sender(sender)).await;
            let receipt =
                outcome.inspect_err(|_| due.iter().for_each(|&row| sent.is_due[row] = true))?.ok_or(Overtaken)?;
            due.iter().for_each(|&row| self.tally.is_sent[row] = true);
            (self.saved, self.tally.wave) = (Some(record.clone()), Some(receipt.wave));
            sent.due_count -= due.len();
            sent.rows.extend(due);
            sent.waves.push(receipt.wave);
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
