//! A file with the `seq` and the packets of the batch under way, which may be saved though the process is killed.
//!
//! The next process takes over with a batch of its own, which may get that `seq`. So it first puts a new file in place,
//! and keeps the old one open: whatever becomes of it, no third can take its claim for the batch.

use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

pub struct UnderWay {
    path: PathBuf,
    own: Option<File>,
    /// A process that still runs goes on writing to it.
    earlier: Option<File>,
}

impl UnderWay {
    pub fn new(path: PathBuf) -> Self {
        Self { path, own: None, earlier: None }
    }

    /// Hands on the packets of an earlier process's batch, if that lies before `seq`. Comes before and after taking over.
    pub fn settle(&mut self, seq: u64, keep: impl Fn(&[u64]) -> Result<()>) -> Result<()> {
        if let [announced, packets @ ..] = &self.read_earlier().with_context(|| self.fault())?[..]
            && *announced < seq
        {
            keep(packets)?;
        }
        if self.own.is_none() {
            self.own = Some(self.replace().with_context(|| self.fault())?);
        }
        Ok(())
    }

    /// Comes before their batch is sent. It outlasts the process, and does not wait for the disk.
    pub fn announce(&self, seq: u64, packets: &[u64]) -> Result<()> {
        let bytes = Vec::from_iter([seq].iter().chain(packets).flat_map(|it| it.to_le_bytes()));
        self.own().set_len(0).and_then(|()| self.own().write_all_at(&bytes, 0)).with_context(|| self.fault())
    }

    pub fn clear(&self) -> Result<()> {
        self.own.iter().try_for_each(|own| own.set_len(0).and_then(|()| own.sync_all())).with_context(|| self.fault())
    }

    fn read_earlier(&mut self) -> io::Result<Vec<u64>> {
        if self.own.is_none() && self.path.try_exists()? {
            self.earlier = Some(File::open(&self.path)?);
        }
        let mut bytes = vec![];
        if let Some(file) = &mut self.earlier {
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
        }
        Ok(bytes.as_chunks().0.iter().map(|&number| u64::from_le_bytes(number)).collect())
    }

    fn replace(&self) -> io::Result<File> {
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        let file = File::create(&self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()?;
        Ok(file)
    }

    fn own(&self) -> &File {
        self.own.as_ref().expect("it was settled")
    }

    fn fault(&self) -> String {
        format!("cannot use {:?}: choose another `set_aside_file`", self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    fn kept(file: &mut UnderWay, seq: u64) -> Vec<u64> {
        let kept = RefCell::new(vec![]);
        let keep = |packets: &[u64]| {
            kept.borrow_mut().extend(packets);
            Ok(())
        };
        file.settle(seq, keep).unwrap();
        kept.take()
    }

    #[test]
    fn the_batch_under_way_has_come_only_if_it_was_saved() {
        let dir = tempfile::tempdir().unwrap();
        let start = || UnderWay::new(dir.path().join("under-way"));
        for (before, after) in [(7, 7), (7, 8), (8, 8)] {
            let (mut first, mut second) = (start(), start());
            assert!(kept(&mut first, 99).is_empty());
            first.announce(6, &[1, 2]).unwrap();
            first.announce(7, &[100]).unwrap();
            for seq in [before, after] {
                assert_eq!(kept(&mut second, seq), Vec::from_iter((seq == 8).then_some(100)));
            }
        }
    }

    #[test]
    fn what_a_running_process_announces_reaches_only_the_one_that_takes_over_from_it() {
        let dir = tempfile::tempdir().unwrap();
        let [mut first, mut second, mut third] = [(); 3].map(|()| UnderWay::new(dir.path().join("under-way")));
        assert!(kept(&mut first, 6).is_empty() && kept(&mut second, 7).is_empty());
        first.announce(7, &[100]).unwrap();
        assert_eq!(kept(&mut second, 8), [100]);
        first.announce(8, &[200]).unwrap();
        assert!(kept(&mut third, 9).is_empty());
    }
}
