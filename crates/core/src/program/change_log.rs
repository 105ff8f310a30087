//! The latest changes of the graph. Each checkpoint has them, so an entry is saved in the same block as its change.

use crate::types::{Moment, Wave};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use wavefront_graph::{Aftermath, Edit, PastChange};

const ENTRIES_MAX: usize = 1_000;
/// Of the entries' JSON.
const BYTES_MAX: usize = 1 << 20;
const EDIT_BYTES_MAX: usize = 64 << 10;
const AFTERMATH_BYTES_MAX: usize = 256 << 10;
/// The list's brackets, and the digits of a wave and a time that come after the entry is made.
const SLACK_BYTES: usize = 64;
const DAMAGED: &str = "the saved log of changes is damaged";

/// One change, as `GET /v1/graph/log` lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedChange {
    /// The [editions](crate::Program::edition) that it led to and from.
    pub id: u64,
    pub base: u64,
    /// The new graph's first wave, and that wave's time.
    pub wave: Wave,
    pub time_ms: u64,
    pub holder: Option<String>,
    pub from_ms: Option<u64>,
    /// Both are an [`Edit`], or both are left out for their size.
    pub edit: Option<Box<RawValue>>,
    pub undo: Option<Box<RawValue>>,
    /// An [`Aftermath`]. Only nodes use it, so clients get the entry without.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub aftermath: Option<Box<RawValue>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeLog {
    /// The entries as JSON, the newest first.
    compressed: Bytes,
    /// Of the newest entry. It is known only in the instant of the change, when there is no time to compress.
    newest: Option<Moment>,
}

impl LoggedChange {
    pub(crate) fn edits(edit: &Edit, undo: &Edit) -> (Option<Box<RawValue>>, Option<Box<RawValue>>) {
        let json = |edit| to_raw_value(edit).ok().filter(|json| json.get().len() <= EDIT_BYTES_MAX);
        json(edit).zip(json(undo)).unzip()
    }

    pub(crate) fn aftermath(aftermath: Aftermath) -> Option<Box<RawValue>> {
        let json = |it: &Aftermath| to_raw_value(it).ok().filter(|json| json.get().len() <= AFTERMATH_BYTES_MAX);
        json(&aftermath).or_else(|| json(&aftermath.without_dates()))
    }

    pub fn parsed(&self) -> Result<PastChange, String> {
        fn parse<T: serde::de::DeserializeOwned>(json: &Option<Box<RawValue>>) -> Result<Option<T>, String> {
            json.as_ref().map(|it| serde_json::from_str(it.get())).transpose().map_err(|_| DAMAGED.into())
        }
        let (edits, aftermath) = (parse(&self.edit)?.zip(parse(&self.undo)?), parse(&self.aftermath)?);
        Ok(PastChange { id: self.id, time_ms: self.time_ms, from_ms: self.from_ms, edits, aftermath })
    }
}

impl ChangeLog {
    pub(crate) fn is_empty(&self) -> bool {
        self.compressed.is_empty()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.compressed.len()
    }

    /// The newest first.
    pub fn entries(&self) -> Result<Vec<LoggedChange>, String> {
        if self.is_empty() {
            return Ok(vec![]);
        }
        let json = zstd::bulk::decompress(&self.compressed, BYTES_MAX).ok();
        let entries = json.and_then(|json| serde_json::from_slice::<Vec<LoggedChange>>(&json).ok());
        let mut entries = entries.ok_or(DAMAGED)?;
        if let Some((entry, Moment { wave, time_ms })) = entries.first_mut().zip(self.newest) {
            (entry.wave, entry.time_ms) = (wave, time_ms);
        }
        Ok(entries)
    }

    /// With one more entry, which gets its wave and time from [`made_in`](Self::made_in).
    pub(crate) fn with(&self, newest: LoggedChange) -> Result<Self, String> {
        let (mut texts, mut bytes) = (vec![], SLACK_BYTES);
        for entry in [newest].into_iter().chain(self.entries()?).take(ENTRIES_MAX) {
            let text = serde_json::to_string(&entry).expect("an entry is JSON");
            bytes += text.len() + 1;
            if bytes > BYTES_MAX {
                break;
            }
            texts.push(text);
        }
        let json = format!("[{}]", texts.join(","));
        let compressed = zstd::bulk::compress(json.as_bytes(), 0).expect("there is memory for it");
        Ok(Self { compressed: compressed.into(), newest: None })
    }

    pub(crate) fn made_in(self, first_wave: Moment) -> Self {
        Self { newest: Some(first_wave), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each entry removes one signal, whose name has so many bytes.
    fn log_of(changes: u64, name_bytes: usize) -> ChangeLog {
        (1..=changes).fold(ChangeLog::default(), |log, id| {
            let removal = Edit { remove: vec!["x".repeat(name_bytes)], ..Edit::default() };
            let ((edit, undo), holder) = (LoggedChange::edits(&removal, &Edit::default()), Some("anna".into()));
            let (from_ms, aftermath) = (None, None);
            let entry = LoggedChange { id, base: id - 1, wave: 0, time_ms: 0, holder, from_ms, edit, undo, aftermath };
            log.with(entry).unwrap().made_in(Moment { wave: 10 * id, time_ms: 1000 * id })
        })
    }

    #[test]
    fn the_newest_thousand_entries_stay_with_their_waves() {
        let entries = log_of(1003, 1).entries().unwrap();
        let kept = Vec::from_iter(entries.iter().map(|it| (it.id, it.wave, it.time_ms)));
        assert_eq!(kept, Vec::from_iter((4..=1003).rev().map(|id| (id, 10 * id, 1000 * id))));
    }

    #[test]
    fn large_entries_push_out_the_oldest_and_larger_ones_lose_their_edits() {
        let entries = log_of(20, 60_000).entries().unwrap();
        assert_eq!((entries[0].id, entries.len()), (20, 17));
        assert!(entries.iter().all(|it| it.edit.is_some() && it.undo.is_some()));
        let entries = log_of(20, 66_000).entries().unwrap();
        assert!(entries.len() == 20 && entries.iter().all(|it| it.edit.is_none() && it.undo.is_none()));
    }

    #[test]
    fn damage_is_an_error() {
        let ChangeLog { compressed, newest } = log_of(3, 1);
        for end in 1..compressed.len() {
            assert!(ChangeLog { compressed: compressed.slice(..end), newest }.entries().is_err());
        }
    }
}
