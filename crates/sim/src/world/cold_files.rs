//! The files on a machine's disk that hold fragments of stripes.
//!
//! An operation takes effect as it ends. One that is cut short may have named some of its files, and those last only
//! once the folder is synced. So does a deletion.

use crate::random::Random;
use bytes::Bytes;
use rand::Rng;
use std::collections::BTreeMap;
use std::ops::Range;
use wavefront_core::{DiskError, DiskFault, FileName, FileOp, Filed, StripeFragment};

#[derive(Clone, Default)]
pub(super) struct ColdFiles {
    files: BTreeMap<FileName, File>,
    /// What a power cut may put back under each name.
    unsynced: BTreeMap<FileName, Option<File>>,
}

#[derive(Clone)]
struct File {
    bytes: Bytes,
    /// `None` once it has rotted.
    sound: Option<Sound>,
}

/// What a sound file is, whatever its name.
#[derive(Clone, Copy)]
pub(super) struct Sound {
    pub file: FileName,
    pub k: usize,
}

impl ColdFiles {
    pub fn bytes(&self) -> u64 {
        self.files.values().map(|file| file.bytes.len() as u64).sum()
    }

    pub fn names(&self) -> impl Iterator<Item = FileName> {
        self.files.keys().copied()
    }

    pub fn sound(&self) -> impl Iterator<Item = Sound> {
        self.files.values().filter_map(|file| file.sound)
    }

    pub fn is_sound(&self, name: FileName) -> bool {
        self.files.get(&name).is_some_and(|file| file.sound.is_some())
    }

    pub fn read(&self, name: FileName, ranges: Option<Vec<Range<u64>>>) -> Result<Bytes, DiskFault> {
        let bytes = &self.files.get(&name).ok_or(DiskFault::Missing)?.bytes;
        let Some(ranges) = ranges else { return Ok(bytes.clone()) };
        let parts = ranges.into_iter().map(|range| bytes.get(range.start as usize..range.end as usize));
        Ok(parts.collect::<Option<Vec<_>>>().ok_or(DiskFault::Missing)?.concat().into())
    }

    /// How many bytes it writes.
    pub fn size_of(&self, operation: &FileOp) -> u64 {
        match operation {
            FileOp::Put(files) => files.iter().map(|(_, bytes)| bytes.len() as u64).sum(),
            FileOp::List | FileOp::Rename(..) | FileOp::Delete(_) => 0,
        }
    }

    /// With a fault, all that it can fail does.
    pub fn finish(&mut self, operation: FileOp, fault: Option<DiskFault>, random: &mut Random) -> Filed {
        let failed = |fault| Filed::Failed(DiskError { fault, text: format!("{fault:?}") });
        match (operation, fault) {
            (operation @ FileOp::Put(_), Some(fault)) => {
                self.abort(operation, random);
                return failed(fault);
            }
            (_, Some(DiskFault::Device)) => return failed(DiskFault::Device),
            (FileOp::List, _) => {
                self.unsynced.clear();
                return Filed::Listed(self.files.iter().map(|(&name, file)| (name, file.bytes.len() as u64)).collect());
            }
            (FileOp::Delete(names), _) => {
                names.into_iter().for_each(|name| self.set(name, None));
                return Filed::Done;
            }
            (FileOp::Put(files), None) => files.into_iter().for_each(|(name, bytes)| self.put(name, bytes)),
            (FileOp::Rename(from, to), _) => {
                let Some(file) = self.files.remove(&from) else { return failed(DiskFault::Missing) };
                self.files.insert(to, file);
            }
        }
        self.unsynced.clear();
        Filed::Done
    }

    pub fn abort(&mut self, operation: FileOp, random: &mut Random) {
        if let FileOp::Put(files) = operation {
            let count = random.random_range(0..=files.len());
            files.into_iter().take(count).for_each(|(name, bytes)| self.put(name, bytes));
        }
    }

    fn put(&mut self, name: FileName, bytes: Bytes) {
        let sound = StripeFragment::open(&bytes).map(|it| Sound { file: it.file_name(), k: it.header.coding.k.into() });
        self.set(name, Some(File { bytes, sound }));
    }

    fn set(&mut self, name: FileName, file: Option<File>) {
        let before = self.files.remove(&name);
        self.unsynced.entry(name).or_insert(before);
        self.files.extend(file.map(|file| (name, file)));
    }

    pub fn lose_power(&mut self, random: &mut Random) {
        for (name, before) in std::mem::take(&mut self.unsynced).into_iter().filter(|_| random.random()) {
            self.files.remove(&name);
            self.files.extend(before.map(|file| (name, file)));
        }
    }

    /// Some share of the files, which may be all, get a flipped bit or are cut short.
    pub fn rot(&mut self, random: &mut Random) {
        for name in self.some(random) {
            let mut bytes = self.files[&name].bytes.to_vec();
            let at = random.random_range(0..bytes.len().max(1));
            match bytes.get_mut(at).filter(|_| self.is_sound(name) && random.random()) {
                Some(byte) => *byte ^= 1 << random.random_range(0..8),
                None => bytes.truncate(at),
            }
            self.files.insert(name, File { bytes: bytes.into(), sound: None });
        }
    }

    pub fn remove_some(&mut self, random: &mut Random) {
        self.some(random).iter().for_each(|name| _ = self.files.remove(name));
    }

    fn some(&self, random: &mut Random) -> Vec<FileName> {
        let mut share = None;
        self.names()
            .filter(|_| *share.get_or_insert_with(|| random.random_range(0.0..1.5)) > random.random::<f64>())
            .collect()
    }
}
