//! Finds the rows of an import that the cluster saved, and then set aside.

use super::Sheet;
use anyhow::{Context, Result};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use wavefront_client::Client;
use wavefront_graph::{Cause, SetAside};

const ROWS_SHOWN_MAX: usize = 5;

/// What each signal had set aside at one moment.
#[derive(Default)]
pub struct Listing {
    wave: u64,
    signals: Vec<(String, SetAside)>,
}

impl Listing {
    pub async fn now(client: &Client, sheet: &Sheet<'_>) -> Result<Self> {
        if sheet.updates.iter().all(|update| update.at_ms.is_none()) {
            return Ok(Self::default());
        }
        let (signals, wave) = client.set_aside(&["*"]).await.context("cannot learn which readings are set aside")?;
        Ok(Self { wave, signals })
    }

    /// Says which rows do not count, if any. Each batch comes with its wave, which may be before the run began.
    pub fn complaint(&self, before: &Self, sheet: &Sheet, batches: &[(u64, Range<usize>)]) -> Option<String> {
        let written: HashSet<_> = sheet.updates.iter().map(|update| sheet.source_of(update)).collect();
        let reactors: HashSet<_> = sheet.reactors().collect();
        let counts_before: HashMap<_, _> = before.signals.iter().map(|(name, aside)| (name, aside.count)).collect();
        let (mut listed, mut unlisted) = (HashMap::<_, Vec<_>>::new(), 0);
        for (name, aside) in &self.signals {
            let is_reactor = reactors.contains(name.as_str());
            if is_reactor || written.contains(name.as_str()) {
                let recent = aside.readings.iter().filter(|reading| reading.wave > before.wave).count() as u64;
                unlisted += aside.count.saturating_sub(counts_before.get(name).unwrap_or(&0) + recent);
                for reading in &aside.readings {
                    listed.entry((reading.wave, reading.at_ms)).or_default().push((name, is_reactor, reading));
                }
            }
        }
        let mut causes = BTreeMap::new();
        for (wave, row) in batches.iter().flat_map(|(wave, rows)| rows.clone().map(move |row| (*wave, row))) {
            let update = &sheet.updates[row];
            let mut alike = update.at_ms.and_then(|at_ms| listed.get(&(wave, at_ms))).into_iter().flatten();
            let own = alike.find(|(name, is_reactor, reading)| {
                *is_reactor || *name == sheet.source_of(update) && reading.key == update.key
            });
            causes.extend(own.map(|(name, _, reading)| ((sheet.lines[row], row), (name, reading.cause))));
        }
        let mut complaint = match (causes.len(), unlisted) {
            (0, 0) => return None,
            (0, _) => {
                format!("{unlisted} readings were set aside meanwhile, and the lists are too short to tell whose")
            }
            (1, 0) => "1 row was set aside".into(),
            (rows, 0) => format!("{rows} rows were set aside"),
            (rows, _) => format!("{rows} rows were set aside, and up to {unlisted} more that are not listed"),
        };
        for ((line, _), (name, cause)) in causes.into_iter().take(ROWS_SHOWN_MAX) {
            complaint += &match cause {
                Cause::TooFarAhead => format!("\n  line {line}: further ahead than {name:?} takes; see its `ahead_ms`"),
                Cause::Forgotten => format!("\n  line {line}: older than what {name:?} remembers"),
            };
        }
        Some(complaint + "\nAll other rows count. `wavefront set-aside` lists what does not.")
    }
}
