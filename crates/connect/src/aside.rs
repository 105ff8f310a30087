//! The file of messages that could not be used: one line of JSON for each.

use crate::message::{Message, Place};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::fs::{File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    time: String,
    topic: String,
    #[serde(flatten)]
    place: Option<Place>,
    #[serde(skip_serializing_if = "Option::is_none")]
    timestamp_ms: Option<i64>,
    /// One for each reading that does not count.
    causes: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Content>,
    payload: Content,
}

#[derive(Debug, Hash, Serialize, Deserialize)]
#[serde(untagged)]
enum Content {
    Text(String),
    Bytes(Vec<u8>),
}

impl Entry {
    pub(crate) fn new(message: &Message, causes: Vec<String>) -> Self {
        let content = |bytes: &[u8]| match str::from_utf8(bytes) {
            Ok(text) => Content::Text(text.into()),
            Err(_) => Content::Bytes(bytes.into()),
        };
        let (time, topic) = (format!("{:.3}", jiff::Timestamp::now()), message.topic.clone());
        let (key, payload) = (message.key.as_deref().map(content), content(&message.payload));
        Self { time, topic, place: message.place, timestamp_ms: message.timestamp_ms, causes, key, payload }
    }
}

/// It is opened anew each time, so that an operator may move it away.
pub struct AsideFile(pub PathBuf);

impl AsideFile {
    /// Returns once the entries are on the disk.
    pub fn append(&self, entries: &[Entry]) -> Result<()> {
        self.write(entries).with_context(|| format!("cannot write {:?}: choose another `set_aside_file`", self.0))?;
        if let Some(Entry { topic, causes, .. }) = entries.last() {
            tracing::warn!(event = "set_aside", messages = entries.len(), topic, cause = causes[0], file = ?self.0);
        }
        Ok(())
    }

    fn write(&self, entries: &[Entry]) -> io::Result<()> {
        let mut file = OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(&self.0)?;
        let mut last = [b'\n'];
        match file.metadata()?.len() {
            0 => File::open(self.0.with_file_name("."))?.sync_all()?,
            length => file.read_exact_at(&mut last, length - 1)?,
        }
        // A line that a crash cut short was not acknowledged, so its message comes again.
        let mut lines = if last == [b'\n'] { vec![] } else { vec![b'\n'] };
        for entry in entries {
            serde_json::to_writer(&mut lines, entry)?;
            lines.push(b'\n');
        }
        file.write_all(&lines)?;
        file.sync_data()
    }

    /// Leaves out lines that were cut short, and Kafka's records that were read again after a crash.
    pub fn entries(&self) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
        let file = match File::open(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            outcome => Some(outcome.with_context(|| format!("cannot read {:?}", self.0))?),
        };
        // In a topic that was made again, another record has the same place.
        let (mut seen, hasher) = (HashSet::new(), RandomState::new());
        let mut is_new = move |Entry { topic, place, timestamp_ms, key, payload, causes, .. }: &Entry| {
            place.is_none_or(|place| seen.insert((place, hasher.hash_one((topic, timestamp_ms, key, payload, causes)))))
        };
        let lines = file.into_iter().flat_map(|file| BufReader::new(file).split(b'\n'));
        Ok(lines.filter_map(move |line| match line {
            Ok(line) => serde_json::from_slice(&line).ok().filter(&mut is_new).map(Ok),
            Err(error) => Some(Err(error.into())),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_that_only_share_their_place_are_all_listed() {
        let dir = tempfile::tempdir().unwrap();
        let file = AsideFile(dir.path().join("aside"));
        let entries = [(1, "old"), (1, "new"), (2, "new"), (2, "new")].map(|(ms, payload)| {
            let (place, timestamp_ms) = (Some(Place { partition: 0, offset: 0 }), Some(ms));
            Entry::new(&Message { place, timestamp_ms, payload: payload.into(), ..Message::default() }, vec!["".into()])
        });
        file.append(&entries).unwrap();
        assert_eq!(file.entries().unwrap().count(), 3);
    }

    #[test]
    fn a_crash_at_any_byte_costs_no_entry_and_repeats_none() {
        let dir = tempfile::tempdir().unwrap();
        let file = AsideFile(dir.path().join("aside"));
        let entries = [(0, &b"\xff\n"[..]), (1, "é".as_bytes())].map(|(offset, payload)| {
            let place = Some(Place { partition: 0, offset });
            Entry::new(&Message { place, payload: payload.into(), ..Message::default() }, vec!["bad".into()])
        });
        file.append(&entries).unwrap();
        let whole = std::fs::read(&file.0).unwrap();
        for length in 0..=whole.len() {
            std::fs::write(&file.0, &whole[..length]).unwrap();
            file.append(&entries).unwrap();
            let listed: Vec<_> = file.entries().unwrap().map(Result::unwrap).collect();
            assert_eq!(format!("{listed:?}"), format!("{entries:?}"));
        }
    }
}
