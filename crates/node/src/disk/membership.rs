//! What a stopped node's files say of its past, for those who start nodes.

use super::{Folder, default_anchor};
use std::error::Error;
use std::fs;
use std::path::Path;
use wavefront_core::Stored;

/// Whether the default anchor of this data folder names a cluster.
pub fn was_anchored_in_a_cluster(dir: &Path) -> bool {
    let anchor = default_anchor(dir).and_then(fs::read).unwrap_or_default();
    Stored::anchored(&[], &anchor).may_be_a_members()
}

/// False only if the folder is empty, or its node has done no more than wait for a founding.
pub fn may_hold_a_member(dir: &Path) -> bool {
    let load = || -> Result<Stored, Box<dyn Error>> {
        let (folder, mut stored) = (Folder::lock(dir)?, Stored::default());
        stored.load_all::<Box<dyn Error>>(&folder.files()?, |range| Ok(folder.read(range)?))?;
        Ok(stored)
    };
    let has_files = fs::read_dir(dir).is_ok_and(|mut files| files.next().is_some());
    has_files && (was_anchored_in_a_cluster(dir) || load().map_or(true, |stored| stored.may_be_a_members()))
}
