//! The packets that have come lately, so that one is known when a broker that has crashed sends it again.
//!
//! Those that are saved also go to a file, as hashes of 8 bytes. A full file takes the place of the one before.

use super::recent::Recent;
use anyhow::{Context, Result};
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// A broker that crashes goes back to when it last saved.
const RECEIVED_MAX: usize = 400_000;
const HASH_BYTES: u64 = 8;

/// Each of these is saved before the next connection begins.
pub type Received = Recent<(), RECEIVED_MAX>;

pub struct ReceivedFile(pub PathBuf);

impl ReceivedFile {
    pub fn load(&self) -> Result<Received> {
        let mut received = Received::default();
        for file in [&self.older(), &self.0] {
            numbers(file)?.into_iter().for_each(|packet| _ = received.entry(packet));
        }
        Ok(received)
    }

    /// A new session numbers its packets afresh, and repeats none of an earlier one.
    pub fn clear(&self) -> Result<Received> {
        for file in [&self.older(), &self.0].into_iter().filter(|file| file.exists()) {
            empty(file)?;
        }
        Ok(Received::default())
    }

    /// Returns once they are on the disk.
    pub fn append(&self, packets: &[u64]) -> Result<()> {
        self.write(packets).with_context(|| format!("cannot write {:?}: choose another `set_aside_file`", self.0))
    }

    fn write(&self, packets: &[u64]) -> io::Result<()> {
        let mut file = OpenOptions::new().append(true).create(true).open(&self.0)?;
        let length = file.metadata()?.len();
        if length == 0 {
            File::open(self.0.with_file_name("."))?.sync_all()?;
        }
        // What a crash cut short is filled up, to a hash of nothing.
        let mut bytes = vec![0; (length.next_multiple_of(HASH_BYTES) - length) as usize];
        bytes.extend(packets.iter().flat_map(|hash| hash.to_le_bytes()));
        file.write_all(&bytes)?;
        file.sync_data()?;
        if length >= RECEIVED_MAX as u64 * HASH_BYTES { fs::rename(&self.0, self.older()) } else { Ok(()) }
    }

    fn older(&self) -> PathBuf {
        self.0.with_added_extension("older")
    }
}

fn numbers(file: &Path) -> Result<Vec<u64>> {
    let bytes = match fs::read(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => vec![],
        outcome => outcome.with_context(|| format!("cannot read {file:?}"))?,
    };
    Ok(bytes.as_chunks().0.iter().map(|&number| u64::from_le_bytes(number)).collect())
}

fn empty(file: &Path) -> Result<()> {
    File::create(file).and_then(|file| file.sync_all()).with_context(|| format!("cannot write {file:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_outlast_a_torn_write_and_the_files_stay_small() {
        let dir = tempfile::tempdir().unwrap();
        let file = ReceivedFile(dir.path().join("received"));
        fs::write(&file.0, [1, 2, 3]).unwrap();
        let all: Vec<u64> = (1..=3 * RECEIVED_MAX as u64).map(|number| number << 32).collect();
        file.append(&all[..1]).unwrap();
        assert!(file.load().unwrap().contains(all[0]));
        all.chunks(RECEIVED_MAX / 4).for_each(|packets| file.append(packets).unwrap());
        let received = file.load().unwrap();
        assert!(all[2 * RECEIVED_MAX..].iter().all(|&packet| received.contains(packet)) && !received.contains(all[0]));
    }
}
