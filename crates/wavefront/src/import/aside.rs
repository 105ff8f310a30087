//! Finds the rows of an import that the cluster saved, and then set aside.

use super::Sheet;
use super::batches::Saved;
use super::marks::{count, count_past};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use wavefront_client::Client;
use wavefront_graph::{Aside, Cause, SetAside};

const ROWS_SHOWN_MAX: usize = 5;

/// Its writer has an odd number of batches from before rows are sent until no run need answer for them, even if one is killed.
pub struct Check<'a> {
    client: &'a Client,
    sheet: &'a Sheet<'a>,
    writer: String,
    batches: u64,
    /// No run has answered for the rows of this wave and later ones.
    first_wave: u64,
    before: Listing,
}

impl<'a> Check<'a> {
    pub async fn begin(client: &'a Client, sheet: &'a Sheet<'a>, writer: String) -> Result<Self> {
        let batches = count(client, &writer).await? | 1;
        let first_wave = count_past(client, &writer, batches - 1).await?.wave;
        Ok(Self { client, sheet, writer, batches, first_wave, before: Listing::now(client, sheet).await? })
    }

    /// The batches may be from before the run began.
    pub async fn findings(&self, batches: &[Saved]) -> Result<Findings> {
        Ok(Listing::now(self.client, self.sheet).await?.findings(self, batches))
    }

    /// Where the rows of this run begin, with those of the runs before it that did not end.
    pub fn first_unanswered_row(&self, batches: &[Saved]) -> usize {
        let first = batches.iter().find(|batch| *batch.waves.end() >= self.first_wave);
        first.map_or(self.sheet.updates.len(), |batch| batch.rows.start)
    }

    fn is_first(&self) -> bool {
        self.batches == 1
    }

    pub async fn end(self) -> Result<()> {
        count_past(self.client, &self.writer, self.batches).await?;
        Ok(())
    }
}

/// What each signal had set aside at one moment.
#[derive(Default)]
struct Listing {
    wave: u64,
    signals: Vec<(String, SetAside)>,
}

impl Listing {
    async fn now(client: &Client, sheet: &Sheet<'_>) -> Result<Self> {
        if sheet.updates.iter().all(|update| update.at_ms.is_none()) {
            return Ok(Self::default());
        }
        let (signals, wave) = client.set_aside(&["*"]).await.context("cannot learn which readings are set aside")?;
        Ok(Self { wave, signals })
    }

    fn findings(&self, check @ Check { sheet, first_wave, before, .. }: &Check, batches: &[Saved]) -> Findings {
        // Without a receipt, a batch can be told from others' only within the waves of a run that was killed.
        let waves = |batch: &Saved| match batch.waves.clone().into_inner() {
            (first, last) if first < last => *first_wave..=last,
            (wave, _) => wave..=wave,
        };
        let is_unanswered = |batch: &&Saved| (*first_wave..=before.wave).contains(batch.waves.end());
        let first_unanswered = batches.iter().find(is_unanswered).map(|batch| *waves(batch).start());
        let written: HashSet<_> = sheet.updates.iter().map(|update| sheet.source_of(update)).collect();
        let reactors: HashSet<_> = sheet.reactors().collect();
        let counts_before: HashMap<_, _> = before.signals.iter().map(|(name, aside)| (name, aside.count)).collect();
        let (mut listed, mut unlisted) = (BTreeMap::new(), 0);
        let (mut is_kept_out_cut, mut full) = (false, HashSet::new());
        for (name, aside) in &self.signals {
            let is_reactor = reactors.contains(name.as_str());
            if is_reactor || written.contains(name.as_str()) {
                let counted = || aside.readings.iter().filter(|reading| reading.cause != Cause::Corrected);
                let recent = counted().filter(|reading| reading.wave > before.wave).count() as u64;
                let oldest_listed = counted().next().map_or(u64::MAX, |reading| reading.wave);
                unlisted += match first_unanswered {
                    Some(wave) if wave <= oldest_listed => aside.count.saturating_sub(counted().count() as u64),
                    _ => aside.count.saturating_sub(counts_before.get(name).unwrap_or(&0) + recent),
                };
                let kept_out =
                    aside.readings.iter().filter(|it| it.cause == Cause::Corrected && it.wave >= *first_wave);
                is_kept_out_cut |= kept_out.count() == SetAside::LISTED_MAX;
                if aside.readings.len() - counted().count() == SetAside::LISTED_MAX {
                    full.insert(name.as_str());
                }
                for reading in &aside.readings {
                    // A reactor does not say whose reading it was.
                    let meter = (!is_reactor).then_some((name.as_str(), reading.key));
                    listed.insert((reading.at_ms, meter, reading.wave), (name, reading));
                }
            }
        }
        let (mut rows, mut kept_out, mut ever_kept_out) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        for (batch, row) in batches.iter().flat_map(|batch| batch.rows.clone().map(move |row| (batch, row))) {
            let (update, (first, last)) = (&sheet.updates[row], waves(batch).into_inner());
            let (Some(at_ms), source) = (update.at_ms, sheet.source_of(update)) else { continue };
            if first > last {
                // The entry may be another's, but a reading that is put back needlessly still counts once.
                let meter = Some((source, update.key));
                let mut entries = listed.range((at_ms, meter, *batch.waves.start())..=(at_ms, meter, last));
                let may_be_kept_out = full.contains(source) || entries.any(|(_, it)| it.1.cause == Cause::Corrected);
                ever_kept_out.extend(may_be_kept_out.then_some(row));
                continue;
            }
            let find = |meter| listed.range((at_ms, meter, first)..=(at_ms, meter, last)).next().map(|(_, it)| it);
            match find(Some((source, update.key))).or_else(|| find(None)) {
                Some(&(_, &Aside { wave, cause: Cause::Corrected, .. })) => {
                    ever_kept_out.push(row);
                    kept_out.extend((wave >= *first_wave).then_some(row));
                }
                Some(&(name, &Aside { wave, cause, .. })) => {
                    let (is_earlier, is_told) = (wave <= before.wave, wave < *first_wave && !check.is_first());
                    rows.insert(row, Row { signal: name.clone(), cause, is_earlier, is_told });
                }
                None => ever_kept_out.extend((last <= before.wave && full.contains(source)).then_some(row)),
            }
        }
        Findings { rows, unlisted, kept_out, is_kept_out_cut, ever_kept_out }
    }
}

/// The rows that do not count.
pub struct Findings {
    rows: BTreeMap<usize, Row>,
    /// How many readings have left the lists, and may be rows too.
    unlisted: u64,
    /// Those that would have undone corrections, and of which the user has not heard.
    kept_out: BTreeSet<usize>,
    /// More of those may have left the lists.
    is_kept_out_cut: bool,
    /// Also those of which the user has heard, and all earlier rows of a source whose list is full.
    ever_kept_out: Vec<usize>,
}

struct Row {
    signal: String,
    cause: Cause,
    /// It was set aside before this run.
    is_earlier: bool,
    /// A run that ended has named it.
    is_told: bool,
}

impl Findings {
    pub fn is_whole(&self) -> bool {
        self.unlisted == 0
    }

    pub fn has(&self, row: usize) -> bool {
        self.rows.contains_key(&row)
    }

    pub fn take_earlier(&mut self) -> Vec<usize> {
        self.rows.extract_if(.., |_, row| row.is_earlier).map(|(place, _)| place).collect()
    }

    pub fn drop_told(&mut self) {
        self.rows.retain(|_, row| !row.is_told);
    }

    pub fn take_kept_out(&mut self) -> Vec<usize> {
        self.kept_out.clear();
        std::mem::take(&mut self.ever_kept_out)
    }

    pub fn add(&mut self, later: Self) {
        self.rows.extend(later.rows);
        self.unlisted = self.unlisted.max(later.unlisted);
        self.kept_out.extend(later.kept_out);
        self.is_kept_out_cut |= later.is_kept_out_cut;
    }

    pub fn notice(&self, sheet: &Sheet) -> Option<String> {
        let rows = match (self.kept_out.len(), self.is_kept_out_cut) {
            (0, _) => return None,
            (1, false) => "1 row was".into(),
            (rows, false) => format!("{rows} rows were"),
            (rows, true) => format!("at least {rows} rows were"),
        };
        let lines: BTreeSet<_> = self.kept_out.iter().map(|&row| sheet.lines[row]).collect();
        let shown = lines
            .iter()
            .take(ROWS_SHOWN_MAX)
            .map(|line| format!("\n  line {line}: a correction has replaced its value"));
        Some(format!(
            "{rows} left out, so as to undo no correction{}\n\
             {}--all-new puts them all back.",
            shown.collect::<String>(),
            if sheet.all_have_identity() { "To put such a value back, give its row a higher revision. " } else { "" }
        ))
    }

    pub fn complaint(&self, sheet: &Sheet) -> Option<String> {
        let unlisted = self.unlisted;
        let mut complaint = match (self.rows.len(), unlisted) {
            (0, 0) => return None,
            (0, _) => {
                format!("up to {unlisted} readings were set aside meanwhile, and the lists are too short to tell whose")
            }
            (1, 0) => "1 row was set aside".into(),
            (rows, 0) => format!("{rows} rows were set aside"),
            (rows, _) => format!("{rows} rows were set aside, and up to {unlisted} more that are not listed"),
        };
        let by_line: BTreeMap<_, _> =
            self.rows.iter().map(|(&place, row)| ((sheet.lines[place], place), row)).collect();
        for ((line, _), Row { signal: name, cause, .. }) in by_line.into_iter().take(ROWS_SHOWN_MAX) {
            complaint += &match cause {
                Cause::TooFarAhead => format!("\n  line {line}: further ahead than {name:?} takes; see its `ahead_ms`"),
                _ => format!("\n  line {line}: older than what {name:?} remembers"),
            };
        }
        Some(complaint + "\nAll other rows count. `wavefront set-aside` lists what does not.")
    }
}
