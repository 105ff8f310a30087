//! Finds the rows of an import that the cluster saved, and then set aside.

use super::Sheet;
use super::draft::RowKind;
use super::record::{Hull, Owed};
use anyhow::{Context, Result};
use jiff::Timestamp;
use std::collections::{BTreeMap, HashMap, HashSet};
use wavefront_client::Client;
use wavefront_graph::{Aside, Cause, SetAside};

pub const ROWS_SHOWN_MAX: usize = 5;

/// What each signal had set aside at one moment.
#[derive(Default)]
pub struct Listing {
    pub wave: u64,
    signals: BTreeMap<String, SetAside>,
}

pub struct Listed {
    signal: String,
    pub cause: Cause,
}

impl Listing {
    pub async fn now(client: &Client) -> Result<Self> {
        let (signals, wave) = client.set_aside(&["*"]).await.context("cannot learn which readings are set aside")?;
        Ok(Self { wave, signals: signals.into_iter().collect() })
    }

    /// One of which only the wave is known.
    pub fn at(wave: u64) -> Self {
        Self { wave, ..Self::default() }
    }

    /// What became of these rows, which were saved since `before`, in waves that `is_theirs`.
    pub fn findings(&self, before: &Self, sheet: &Sheet, rows: &[usize], is_theirs: impl Fn(u64) -> bool) -> Findings {
        let mut concerned = reactors(sheet);
        concerned.extend(rows.iter().filter(|_| !self.signals.is_empty()).map(|&row| sheet.meter(row).0));
        let unlisted = |(name, aside): (&String, &SetAside)| {
            let counted = || aside.readings.iter().filter(|reading| reading.cause != Cause::Corrected);
            let known = before.signals.get(name).map_or(0, |before| before.count) + counted().count() as u64;
            let is_cut = concerned.contains(name.as_str()) && counted().all(|reading| reading.wave > before.wave);
            if is_cut { aside.count.saturating_sub(known) } else { 0 }
        };
        let unlisted = self.signals.iter().map(unlisted).sum();
        Findings { rows: self.rows(sheet, rows, is_theirs), unlisted, times: Hull::of(sheet, rows.iter().copied()) }
    }

    pub fn rows(&self, sheet: &Sheet, rows: &[usize], is_theirs: impl Fn(u64) -> bool) -> BTreeMap<usize, Listed> {
        let (reactors, mut listed) = (reactors(sheet), HashMap::<_, Vec<_>>::new());
        for (name, aside) in &self.signals {
            for reading in aside.readings.iter().filter(|it| it.cause != Cause::Corrected && is_theirs(it.wave)) {
                // A reactor does not say whose reading it was.
                let meter = (!reactors.contains(name.as_str())).then_some((name.as_str(), reading.key));
                listed.entry((reading.at_ms, meter)).or_default().push((name, reading));
            }
        }
        let find = |&row: &usize| {
            let entry = &sheet.entries[row];
            // Several events, and several intervals, may begin at one time.
            let is_it = |(_, reading): &&(_, &Aside)| {
                let is_alone = sheet.kind(row) == RowKind::Reading && reading.cause != Cause::Overlap;
                is_alone || entry.value.as_ref() == Some(&reading.value)
            };
            let of_source = listed.get(&(entry.at_ms()?, Some(sheet.meter(row)))).and_then(|it| it.iter().find(is_it));
            let (name, reading) = of_source.or_else(|| listed.get(&(entry.at_ms()?, None))?.first())?;
            Some((row, Listed { signal: name.to_string(), cause: reading.cause }))
        };
        rows.iter().filter_map(find).collect()
    }
}

fn reactors<'a>(sheet: &Sheet<'a>) -> HashSet<&'a str> {
    sheet.signals.iter().filter(|signal| !signal.is_source).map(|signal| signal.name.as_str()).collect()
}

/// The rows that do not count.
#[derive(Default)]
pub struct Findings {
    rows: BTreeMap<usize, Listed>,
    /// How many readings have left the lists, and may be any of the rows.
    unlisted: u64,
    /// Of all the rows.
    times: Hull,
}

impl Findings {
    /// Their sources keep those that overlap, and count them if the others are withdrawn.
    fn refused(&self) -> impl Iterator<Item = (usize, &Listed)> {
        self.rows.iter().filter(|(_, listed)| listed.cause != Cause::Overlap).map(|(&row, listed)| (row, listed))
    }

    /// Whether the lists were too short to tell, and nothing else is wrong.
    pub fn are_only_cut(&self) -> bool {
        self.unlisted > 0 && self.refused().next().is_none()
    }

    pub fn add_to(&self, owed: &mut Owed, sheet: &Sheet) {
        self.refused().for_each(|(row, _)| owed.add(sheet, row));
        if self.unlisted > 0 {
            owed.times = owed.times.with(self.times);
        }
    }

    pub fn notice(&self, sheet: &Sheet) -> Option<String> {
        let overlapped = self.rows.iter().filter(|(_, listed)| listed.cause == Cause::Overlap);
        let rows = Vec::from_iter(overlapped.map(|(&row, listed)| (row, listed)));
        (!rows.is_empty()).then(|| {
            format!(
                "{}{} set aside, as other intervals cover the same time{}\n\
                 The highest revision counts, and then the shorter interval. To replace those, give these rows a higher revision.",
                if self.unlisted > 0 { "at least " } else { "" },
                rows_were(rows.len()),
                first_lines(sheet, &rows)
            )
        })
    }

    pub fn complaint(&self, sheet: &Sheet) -> Option<String> {
        let (rows, unlisted) = (Vec::from_iter(self.refused()), self.unlisted);
        let mut complaint = match (rows.len(), unlisted) {
            (0, 0) => return None,
            (0, _) => {
                format!("up to {unlisted} readings were set aside meanwhile, and the lists are too short to tell whose")
            }
            (rows, 0) => format!("{} set aside", rows_were(rows)),
            (rows, _) => format!("{} set aside, and up to {unlisted} more that are not listed", rows_were(rows)),
        };
        complaint += &first_lines(sheet, &rows);
        complaint +=
            "\nAll other rows count. `wavefront set-aside` lists what does not, and the next run sends it again.";
        let conflict = |kind| rows.iter().find(|&&(row, it)| it.cause == Cause::Conflict && sheet.kind(row) == kind);
        if let Some(&(row, _)) = conflict(RowKind::Reading) {
            complaint += &format!(
                "\nTo keep the values that stand, add --same-events. To put this file's back, add --all-new.\n\
                 To settle a reading for good, write its right value with a higher revision. For line {}:\n  {}",
                sheet.entries[row].line,
                settling_command(sheet, row)
            );
        }
        if conflict(RowKind::Event).is_some() {
            complaint +=
                "\nIf equal rows are the same events, add --same-events. If they are to count too, add --all-new.";
        }
        Some(complaint)
    }
}

fn rows_were(count: usize) -> String {
    if count == 1 { "1 row was".into() } else { format!("{count} rows were") }
}

fn first_lines(sheet: &Sheet, rows: &[(usize, &Listed)]) -> String {
    let line = |&(row, Listed { signal, cause }): &(usize, &Listed)| {
        let cause = match (cause, sheet.kind(row)) {
            (Cause::TooFarAhead, _) => format!("further ahead than {signal:?} takes; see its `ahead_ms`"),
            (Cause::Forgotten, _) => format!("older than what {signal:?} remembers"),
            (Cause::Overlap, _) => format!("overlap in {signal:?}"),
            (Cause::Conflict, RowKind::Event) => "conflict: another import has an equal event".into(),
            (Cause::Conflict | Cause::Corrected, _) => "conflict: its value may be one that was corrected since".into(),
        };
        format!("\n  line {}: {cause}", sheet.entries[row].line)
    };
    rows.iter().take(ROWS_SHOWN_MAX).map(line).collect()
}

fn settling_command(sheet: &Sheet, row: usize) -> String {
    let ((source, key), entry) = (sheet.meter(row), &sheet.entries[row]);
    let flag = |flag, ms: Option<u64>| Some(format!(" {flag} {}", Timestamp::from_millisecond(ms? as i64).ok()?));
    let times =
        String::from_iter([flag("--at", entry.at_ms()), flag("--until", entry.until_ms())].into_iter().flatten());
    let source = shlex::try_quote(source).unwrap_or_default();
    format!("wavefront write {source} VALUE --key {key}{times} --revision {}", entry.revision.saturating_add(1))
}
