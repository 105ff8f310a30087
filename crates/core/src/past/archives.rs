//! Archives up to version 3. Their sections bear no tags: the contents, and then blocks from the first checkpoint's floor
//! on, with the blobs of states in them.

use super::Format1Bookmark;
use crate::history::format::{Contents, Section};

pub fn archive_section(version: u8, is_first: bool, body: &[u8]) -> postcard::Result<Section> {
    match (is_first, version) {
        (true, 1) => {
            let (first, last, quarantines): (Format1Bookmark, Format1Bookmark, _) = postcard::from_bytes(body)?;
            Ok(Section::Contents(Contents { first: first.into(), last: last.into(), quarantines }))
        }
        (true, _) => postcard::from_bytes(body).map(Section::Contents),
        (false, _) => postcard::from_bytes(body).map(Section::Blocks),
    }
}
