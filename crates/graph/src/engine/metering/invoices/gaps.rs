//! The times of which a book lacks something.

use super::coverage::Coverage;
use super::readings::DoubtedUse;
use super::spells::Spells;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::Range;

/// By the [hash](super::Source::hash) of the meter's source. No list is empty.
type BySource = BTreeMap<u64, Vec<DoubtedUse>>;

#[derive(Default, Deserialize)]
#[serde(bound = "", from = "StoredGap<BySource, Coverage<S>>")]
pub(super) struct Gaps<S: Spells> {
    /// The times whose amounts it has needed after they had expired.
    pub lost: Option<Range<u64>>,
    /// `None` in a book that only version 4 has kept.
    pub doubted: Option<BySource>,
    /// `None` in a book that version 6 has not kept yet.
    pub coverage: Option<Coverage<S>>,
    /// Whether version 7 has kept it, which doubts the rises across [seams](super::sources::seams).
    pub knows_seams: bool,
}

impl<S: Spells> Gaps<S> {
    pub fn doubted_of(&self, source: u64) -> &[DoubtedUse] {
        self.doubted.as_ref().and_then(|all| all.get(&source)).map_or(&[], Vec::as_slice)
    }
}

/// Version 4 has the first two, version 5 the third, and version 6 the fourth.
#[derive(Serialize, Deserialize)]
enum StoredGap<D, C> {
    None,
    Lost(Range<u64>),
    Both(Option<Range<u64>>, D),
    All(Option<Range<u64>>, D, C),
    WithSeams(Option<Range<u64>>, D, C),
}

impl<S: Spells> Serialize for Gaps<S> {
    fn serialize<T: Serializer>(&self, serializer: T) -> Result<T::Ok, T::Error> {
        let stored = match (self.lost.clone(), &self.doubted, &self.coverage) {
            (lost, Some(doubted), Some(coverage)) if self.knows_seams => StoredGap::WithSeams(lost, doubted, coverage),
            (lost, Some(doubted), Some(coverage)) => StoredGap::All(lost, doubted, coverage),
            (lost, Some(doubted), None) => StoredGap::Both(lost, doubted),
            (lost, None, _) => lost.map_or(StoredGap::None, StoredGap::Lost),
        };
        stored.serialize(serializer)
    }
}

impl<S: Spells> From<StoredGap<BySource, Coverage<S>>> for Gaps<S> {
    fn from(stored: StoredGap<BySource, Coverage<S>>) -> Self {
        let knows_seams = matches!(stored, StoredGap::WithSeams(..));
        match stored {
            StoredGap::None => Self::default(),
            StoredGap::Lost(lost) => Self { lost: Some(lost), ..Self::default() },
            StoredGap::Both(lost, doubted) => Self { lost, doubted: Some(doubted), ..Self::default() },
            StoredGap::All(lost, doubted, coverage) | StoredGap::WithSeams(lost, doubted, coverage) => {
                Self { lost, doubted: Some(doubted), coverage: Some(coverage), knows_seams }
            }
        }
    }
}
