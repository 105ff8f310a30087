//! Cuts old waves by the members' positions.

use crate::control::backfill::recode::Rebuilt;
use crate::protocol::backfill::{Plan, Portion, Taker};
use crate::protocol::blob::BlobFragment;
use crate::protocol::erasure::Code;
use crate::protocol::fragment::Fragment;
use bytes::Bytes;

impl Plan {
    pub(in crate::control::backfill) fn cut(
        &self,
        Rebuilt { whole, blob_refs }: &Rebuilt,
        blobs: &[(Bytes, Code)],
    ) -> Vec<Portion> {
        let lacks = |taker: &Taker| taker.gap.is_some_and(|(first, last)| (first..=last).contains(&whole.wave));
        let lacking = self.takers.iter().filter(|taker| lacks(taker)).count();
        if lacking == 0 {
            return vec![];
        }
        // Fragments of a new code are of no use beside the old ones, and after a change of positions they may repeat
        // them. Then everyone gets one.
        let mut is_for_all = false;
        let mut cut = |bytes: &Bytes, old: Code| {
            let code = self.code_for(bytes.len(), old, lacking);
            is_for_all |= code.k > 1 && (code != old || whole.wave < self.positions_since);
            (code, code.cut(bytes))
        };
        let block = cut(&whole.bytes, whole.code);
        let cuts: Vec<_> = blobs.iter().map(|(content, code)| cut(content, *code)).collect();
        let portion = |taker: &Taker| {
            let part = |is_keeper: bool, all: &Bytes, (code, shards): &(Code, Vec<Bytes>)| match code.k == 1
                || (is_keeper && lacks(taker))
            {
                true => (*code, None, all.clone()),
                false => (*code, Some(taker.position), shards[usize::from(taker.position)].clone()),
            };
            let blob_fragments = blob_refs.iter().zip(blobs).zip(&cuts).map(|((blob_ref, (content, _)), cut)| {
                let (code, index, bytes) = part(blob_ref.keepers.contains(&taker.id), content, cut);
                BlobFragment { key: blob_ref.key, code, index, bytes }
            });
            let (code, index, bytes) = part(taker.is_keeper, &whole.bytes, &block);
            let fragment = Fragment { code, index, bytes, blobs: whole.blobs.clone(), ..*whole };
            Portion { node: taker.id, fragment, blob_fragments: blob_fragments.collect() }
        };
        self.takers.iter().filter(|taker| is_for_all || lacks(taker)).map(portion).collect()
    }

    /// The old code stays if it suits the roster, unless a new one for all takes fewer bytes than whole copies for a few.
    /// Only those fit a new code, for a member that misses it.
    fn code_for(&self, bytes: usize, old: Code, lacking: usize) -> Code {
        let new = Code::fitting(bytes, self.code.k.into(), self.code.n.into());
        let is_better = old.k > 1 || lacking * usize::from(new.k) <= usize::from(new.n);
        if old.n == new.n && usize::from(old.k) <= self.k_max && is_better { old } else { new }
    }
}
