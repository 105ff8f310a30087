//! Saves each row of a file once, however often it is imported. All that must be remembered for that is in the cluster.
//!
//! Every run sends every batch, under the same writer and `seq`. The cluster applies a new one, acknowledges a repeat,
//! and refuses one whose updates have changed. It can tell the last two apart for a writer's last 64 batches, so a new
//! writer takes over after each 64.
//!
//! A file that has changed is refused, unless all its rows have an identity. Then it has [`Editions`].

use super::Sheet;
use super::aside::Check;
use super::batches::{BATCH_ROWS_MAX, BATCHES_PER_WRITER, Batches, Saved};
use super::editions::Editions;
use super::marks::{Marks, count_past, is_left, writer_of};
use super::overlaps::Overlaps;
use super::replaced::tell_replaced;
use super::resend::{put_back, resend};
use super::returns::Returns;
use anyhow::{Result, bail, ensure};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use wavefront_client::{Batch, Client};
use wavefront_graph::Provenance;
use xxhash_rust::xxh3::xxh3_64;

pub struct Import<'a> {
    pub client: &'a Client,
    pub graph: u64,
    pub sheet: &'a Sheet<'a>,
    /// Absolute: as given, and with its links followed, since a link may lead to another file each day.
    pub paths: BTreeSet<PathBuf>,
    /// The second of those. A pipe or an unlinked file has none, since any file may come that way.
    pub real_path: Option<&'a Path>,
    /// A hash of the file's bytes.
    pub content: u64,
    /// The patterns of the meters that are wanted, in order.
    pub only: &'a BTreeSet<&'a str>,
    /// Runs with the same name continue one another.
    pub name: &'a str,
    /// The user chose it, and so has said that this is an import of its own.
    pub is_name_given: bool,
    /// The user has said so, and the rows' likeness to those of another import is no reason to stop.
    pub is_all_new: bool,
    /// Each time gets a wave of its own.
    pub is_played: bool,
}

/// Counts of rows.
#[derive(Default)]
pub struct Tally {
    pub new: usize,
    pub earlier: usize,
    /// Of the last new batch.
    pub wave: Option<u64>,
    /// New or not.
    batches: Vec<Saved>,
}

impl Tally {
    fn rows(&self) -> usize {
        self.new + self.earlier
    }

    fn count_as_new(&mut self, resent: usize) {
        (self.new, self.earlier) = (self.new + resent, self.earlier.saturating_sub(resent));
    }

    fn add(&mut self, batch: Saved, is_new: bool) {
        match is_new {
            true => (self.new, self.wave) = (self.new + batch.rows.len(), Some(*batch.waves.end())),
            false => self.earlier += batch.rows.len(),
        }
        self.batches.push(batch);
    }
}

enum Outcome {
    Saved(Tally),
    /// Some of these rows are not those that an earlier run sent.
    Changed(Range<usize>),
}

impl Import<'_> {
    /// Calls `progress` with the number of rows that are saved, and `notify` if some were kept from undoing corrections.
    pub async fn run(&self, mut progress: impl FnMut(usize), notify: impl Fn(&str)) -> Result<Tally> {
        let Some(first) = self.sheet.updates.first() else { return Ok(Tally::default()) };
        let mut editions = if self.sheet.all_have_identity() { Some(Editions::of(self, first).await?) } else { None };
        let checks = editions.as_ref().map_or_else(|| self.writer("checks"), |editions| editions.writer("checks"));
        let check = Check::begin(self.client, self.sheet, checks).await?;
        let returns = Returns::begin(self).await?;
        let Some(editions) = &mut editions else {
            let mut tally = self.send_unchanged(&mut progress).await?;
            returns.end().await?;
            Overlaps(self).confirm(check.first_unanswered_row(&tally.batches), tally.new > 0).await?;
            let mut findings = check.findings(&tally.batches).await?;
            // No run sends them again, so they would fail each.
            findings.drop_told();
            if self.is_all_new {
                tally.count_as_new(put_back(self, &check, &mut findings).await?);
            }
            tell_replaced(self, true).await?;
            findings.notice(self.sheet).inspect(|it| notify(it));
            check.end().await?;
            let Some(complaint) = findings.complaint(self.sheet) else { return Ok(tally) };
            bail!(
                "{complaint}\nTo send those rows again, put them in a file of their own, and add --all-new. This is said only once."
            );
        };
        let mut tally = self.send_as_edition(editions, &mut progress).await?;
        returns.end().await?;
        let mut findings = check.findings(&tally.batches).await?;
        if findings.is_whole() {
            let resent = resend(self, &editions.series().await?, &check, &mut findings).await?;
            tally.count_as_new(resent);
        }
        let complaint = findings.complaint(self.sheet);
        tell_replaced(self, complaint.is_none()).await?;
        findings.notice(self.sheet).inspect(|it| notify(it));
        let Some(complaint) = complaint else {
            check.end().await?;
            let Some(row) = editions.take_overwritten().await? else { return Ok(tally) };
            bail!(
                "since this file's last import, a different one was imported as {:?} from elsewhere, and it has \
                 the reading of line {} too. Its values stand, and only this file's new rows were sent.\n\
                 To put this file's values back, add --all-new. It undoes corrections that have no higher revision.\n\
                 To keep the other's, do nothing: this is said only once.",
                self.name,
                self.sheet.lines[row]
            );
        };
        if findings.is_whole() {
            // The check stays open, in case they leave the lists before then.
            bail!("{complaint}\nThe next run sends them again.");
        }
        editions.end().await?;
        check.end().await?;
        bail!("{complaint}\nThe next run sends the whole file again.")
    }

    async fn send_unchanged(&self, progress: &mut impl FnMut(usize)) -> Result<Tally> {
        match self.send("", Some(Marks::of(self)), progress).await? {
            Outcome::Saved(tally) => Ok(tally),
            Outcome::Changed(rows) => bail!(
                "{} differ from those that were imported as {:?}, so the import stops before them.\n\
                 If rows were edited, sorted, inserted or removed, undo that: new rows go at the end, in order of time.\n\
                 If this is another file and all of its rows are new, give it a name of its own with --name.",
                self.sheet.span(rows),
                self.name
            ),
        }
    }

    async fn send_as_edition(&self, editions: &mut Editions<'_>, progress: &mut impl FnMut(usize)) -> Result<Tally> {
        loop {
            match self.send(&editions.series().await?, None, progress).await? {
                Outcome::Saved(tally) => return Ok(tally),
                Outcome::Changed(_) => editions.replace().await?,
            }
        }
    }

    async fn send(
        &self,
        series: &str,
        mut marks: Option<Marks<'_>>,
        progress: &mut impl FnMut(usize),
    ) -> Result<Outcome> {
        let (mut tally, all) = (Tally::default(), self.sheet.updates.len());
        let are_readings = marks.is_none();
        // Removing a reading does not take it back, but removing a row that revised another does.
        let revises = self.writer(&format!("{series}revises"));
        if !self.sheet.revised.is_empty() {
            count_past(self.client, &revises, 0).await?;
        }
        for number in 0.. {
            let batches = Batches::of(self, series, number);
            let mut taken = batches.count().await?;
            let known = batches.recognise(taken, tally.batches.last()).await;
            let first_unknown = known.len() as u64 + 1;
            known.into_iter().for_each(|batch| tally.add(batch, false));
            batches.await_marks().await?;
            for seq in first_unknown..=BATCHES_PER_WRITER {
                let start = tally.rows();
                progress(start);
                if start == all {
                    batches.await_marks().await?;
                    ensure!(
                        seq > taken || are_readings,
                        "more rows were imported as {:?} than the file has, and removing a row does not take it back.\n\
                         Put them back, or give this file a name of its own with --name.",
                        self.name
                    );
                    let is_changed = seq <= taken && is_left(self.client, &revises).await?;
                    return Ok(if is_changed { Outcome::Changed(0..all) } else { Outcome::Saved(tally) });
                }
                if let Some(unleft) = marks.take_if(|_| seq > taken) {
                    let likeness = unleft.leave_unless_alike(start).await?;
                    // The marks may be those of another run of this very import, which has gone ahead meanwhile.
                    taken = batches.count().await?;
                    match likeness {
                        Some(likeness) if seq > taken => bail!("{likeness}"),
                        Some(_) => marks = Some(unleft),
                        None => {}
                    }
                }
                match batches.save(seq, seq <= taken, start).await? {
                    Some(batch) => tally.add(batch, seq > taken),
                    None if batches.are_forgotten().await? => bail!(
                        "what an earlier release imported as {:?} is too old to be compared with this file.\n{}",
                        self.name,
                        match are_readings {
                            true => "Add --all-new once. It undoes corrections that have no higher revision.",
                            false => "Put the new rows in a file of their own, under another name.",
                        }
                    ),
                    None => return Ok(Outcome::Changed(start..all.min(start + BATCH_ROWS_MAX))),
                }
            }
            batches.await_marks().await?;
        }
        unreachable!("the rows end before the numbers do")
    }

    pub(super) fn batch(&self, rows: impl Iterator<Item = usize>) -> Batch {
        Batch::of_updates(self.graph, rows.map(|row| self.sheet.updates[row].clone()))
            .with_provenance(self.provenance())
    }

    pub(super) fn provenance(&self) -> Provenance {
        let place = self.real_path.map_or_else(|| self.content.to_string().into(), Path::to_string_lossy);
        Provenance {
            file: xxh3_64(self.writer(&place).as_bytes()).max(1),
            insists: self.is_all_new,
            ..Provenance::default()
        }
    }

    /// The name of a writer that only this import uses.
    pub(super) fn writer(&self, part: &str) -> String {
        writer_of(self.name, part)
    }
}
