//! Finds the rows of an import that the cluster saved, and then set aside.

use super::Sheet;
use super::entry::RowKind;
use super::record::{Hull, OWED_ROWS_MAX, Owed};
use super::row::Row;
use anyhow::{Context, Result};
use jiff::Timestamp;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use wavefront_client::{Client, Error};
use wavefront_graph::{Aside, Cause, SetAside, SignalId};

pub const ROWS_SHOWN_MAX: usize = 5;

/// What each signal had set aside at one moment.
#[derive(Default)]
pub struct Listing {
    pub wave: u64,
    signals: BTreeMap<String, SetAside>,
}

impl Listing {
    pub async fn now(client: &Client, sheet: &Sheet<'_>) -> Result<Self> {
        let has_keys = sheet.signals.iter().any(|signal| signal.per.is_some());
        let (signals, wave) = loop {
            match client.set_aside_as_stored(&["*"]).await {
                // Bulk work may make keyed signals late for longer than a call waits.
                Err(Error::Unreachable(_)) if has_keys && client.next_seq("import/probe").await.is_ok() => {}
                outcome => break outcome.context("cannot learn which readings are set aside")?,
            }
        };
        Ok(Self { wave, signals: signals.into_iter().collect() })
    }

    /// One of which only the wave is known.
    pub fn at(wave: u64) -> Self {
        Self { wave, ..Self::default() }
    }

    /// For rows that were saved since `before`, in waves that `is_theirs`.
    pub fn search<'a>(&'a self, before: &Self, sheet: &'a Sheet, is_theirs: impl Fn(u64) -> bool) -> Search<'a> {
        let mut search = Search { sheet, listed: FxHashMap::default(), unlisted: FxHashMap::default() };
        for signal in sheet.signals {
            let Some((name, aside)) = self.signals.get_key_value(&signal.name) else { continue };
            let source = signal.is_source.then_some(signal.id);
            let counted = || aside.readings.iter().filter(|reading| reading.cause != Cause::Corrected);
            for reading in counted().filter(|reading| is_theirs(reading.wave)) {
                let key = (signal.is_source || signal.per.is_some()).then_some(reading.key);
                search.listed.entry((reading.at_ms, source, key)).or_default().push((name, reading));
            }
            let since = counted().filter(|reading| reading.wave > before.wave).count() as u64;
            let known = before.signals.get(name).map_or(0, |before| before.count) + since;
            if aside.count > known && counted().all(|reading| reading.wave > before.wave) {
                *search.unlisted.entry(source).or_default() += aside.count - known;
            }
        }
        search
    }
}

/// A time, a source and a key. A reactor does not say whose reading it was, and only a keyed one tells its key.
type Address = (u64, Option<SignalId>, Option<u64>);

pub struct Search<'a> {
    sheet: &'a Sheet<'a>,
    listed: FxHashMap<Address, Vec<(&'a str, &'a Aside)>>,
    /// How many readings have left the list of each source, and those of the reactors.
    unlisted: FxHashMap<Option<SignalId>, u64>,
}

impl<'a> Search<'a> {
    pub fn is_idle(&self) -> bool {
        self.listed.is_empty() && self.unlisted.is_empty()
    }

    /// The signal that has set it aside.
    pub fn find(&self, row: &Row) -> Result<Option<(&'a str, Cause)>> {
        let at = |source, key| self.listed.get(&(row.time_ms, source, key)).into_iter().flatten();
        for (name, reading) in at(Some(SignalId(row.source)), Some(row.key)) {
            // Several events, and several intervals, may begin at one time.
            let (cause, until_ms) = reading.cause.split();
            let is_alone = row.kind == RowKind::Reading && cause != Cause::Overlap;
            let ends_alike = until_ms.is_none() || row.until_ms().is_none_or(|own| Some(own) == until_ms);
            if is_alone || ends_alike && self.sheet.shelf.value(row)?.as_ref() == Some(&reading.value) {
                return Ok(Some((name, cause)));
            }
        }
        Ok(at(None, Some(row.key)).chain(at(None, None)).next().map(|(name, reading)| (*name, reading.cause)))
    }

    /// What became of the rows that `were_sent`, which is also given their group and its number.
    pub fn findings(mut self, were_sent: impl Fn(&Row, &[Row], u64) -> bool) -> Result<Uncounted> {
        let (mut groups, is_idle) = (self.sheet.groups()?, self.is_idle());
        let mut findings = Uncounted { unlisted: self.unlisted.remove(&None).unwrap_or(0), ..Uncounted::default() };
        for number in (1..).take_while(|_| !is_idle) {
            let Some(group) = groups.next()? else { break };
            for row in group.iter().filter(|row| were_sent(row, group, number)) {
                findings.times.add(row.at_ms());
                findings.unlisted += self.unlisted.remove(&Some(SignalId(row.source))).unwrap_or(0);
                self.find(row)?.inspect(|&(signal, cause)| findings.add(row, signal, cause));
            }
        }
        Ok(findings)
    }
}

/// The rows that do not count.
#[derive(Default)]
pub struct Uncounted {
    refused: AsideTally,
    /// Their sources keep those that overlap, and count them if the others are withdrawn.
    overlapped: AsideTally,
    /// The refused rows: some, and the times of the others.
    owed: (Vec<Row>, Hull),
    /// The first of each [`RowKind`].
    conflicts: [Option<Row>; 3],
    /// How many readings have left the lists, and may be any of the rows.
    unlisted: u64,
    /// Of all the rows.
    times: Hull,
}

#[derive(Default)]
struct AsideTally {
    rows: u64,
    /// What a message says of the first few, by their places in the file.
    shown: BTreeMap<u64, String>,
}

impl AsideTally {
    fn first_lines(&self) -> String {
        self.shown.values().cloned().collect()
    }
}

impl Uncounted {
    fn add(&mut self, row: &Row, signal: &str, cause: Cause) {
        let place = row.place.rows_before;
        let AsideTally { rows, shown } = if cause == Cause::Overlap { &mut self.overlapped } else { &mut self.refused };
        *rows += 1;
        if shown.range(..place).count() < ROWS_SHOWN_MAX {
            shown.insert(place, describe(row, signal, cause));
            (shown.len() > ROWS_SHOWN_MAX).then(|| shown.pop_last());
        }
        match cause {
            Cause::Overlap => {}
            _ if self.owed.0.len() < OWED_ROWS_MAX => self.owed.0.push(*row),
            _ => self.owed.1.add(row.at_ms()),
        }
        let first = &mut self.conflicts[row.kind as usize];
        if cause == Cause::Conflict && first.is_none_or(|first| place < first.place.rows_before) {
            *first = Some(*row);
        }
    }

    /// Whether the lists were too short to tell, and nothing else is wrong.
    pub fn are_only_cut(&self) -> bool {
        self.unlisted > 0 && self.refused.rows == 0
    }

    pub fn add_to(&self, owed: &mut Owed) {
        self.owed.0.iter().for_each(|row| owed.add(row));
        owed.times = owed.times.with(if self.unlisted > 0 { self.times } else { self.owed.1 });
    }

    pub fn notice(&self) -> Option<String> {
        (self.overlapped.rows > 0).then(|| {
            format!(
                "{}{} set aside, as other intervals cover the same time{}\n\
                 The highest revision counts, and then the shorter interval. To replace those, give these rows a higher revision. \
                 No estimate replaces an actual reading.",
                if self.unlisted > 0 { "at least " } else { "" },
                rows_were(self.overlapped.rows),
                self.overlapped.first_lines()
            )
        })
    }

    pub fn complaint(&self, sheet: &Sheet) -> Option<String> {
        let unlisted = self.unlisted;
        let mut complaint = match (self.refused.rows, unlisted) {
            (0, 0) => return None,
            (0, _) => {
                format!("up to {unlisted} readings were set aside meanwhile, and the lists are too short to tell whose")
            }
            (rows, 0) => format!("{} set aside", rows_were(rows)),
            (rows, _) => format!("{} set aside, and up to {unlisted} more that are not listed", rows_were(rows)),
        };
        complaint += &self.refused.first_lines();
        complaint +=
            "\nAll other rows count. `wavefront set-aside` lists what does not, and the next run sends it again.";
        if let Some(row) = &self.conflicts[RowKind::Reading as usize] {
            complaint += &format!(
                "\nTo keep the values that stand, add --same-events. To put this file's back, add --all-new.\n\
                 To settle a reading for good, write its right value with a higher revision. For line {}:\n  {}",
                row.line,
                settling_command(sheet, row)
            );
        }
        if self.conflicts[RowKind::Event as usize].is_some() {
            complaint +=
                "\nIf equal rows are the same events, add --same-events. If they are to count too, add --all-new.";
        }
        Some(complaint)
    }
}

fn rows_were(count: u64) -> String {
    if count == 1 { "1 row was".into() } else { format!("{count} rows were") }
}

fn describe(row: &Row, signal: &str, cause: Cause) -> String {
    let cause = match (cause, row.kind) {
        (Cause::TooFarAhead, _) => format!("further ahead than {signal:?} takes; see its `ahead_ms`"),
        (Cause::Forgotten, _) => format!("older than what {signal:?} remembers"),
        (Cause::Overlap | Cause::OverlapUntil(_), _) => format!("overlap in {signal:?}"),
        (Cause::Doubted, _) => format!("doubted by {signal:?}, and the last before its meter was taken out"),
        (Cause::Conflict, RowKind::Event) => "conflict: another import has an equal event".into(),
        (Cause::Conflict | Cause::Corrected, _) => "conflict: its value may be one that was corrected since".into(),
    };
    format!("\n  line {}: {cause}", row.line)
}

fn settling_command(sheet: &Sheet, entry: &Row) -> String {
    let (source, key) = sheet.meter(entry);
    let flag = |flag, ms: Option<u64>| Some(format!(" {flag} {}", Timestamp::from_millisecond(ms? as i64).ok()?));
    let times =
        String::from_iter([flag("--at", entry.at_ms()), flag("--until", entry.until_ms())].into_iter().flatten());
    let source = shlex::try_quote(source).unwrap_or_default();
    format!("wavefront write {source} VALUE --key {key}{times} --revision {}", entry.revision.saturating_add(1))
}
