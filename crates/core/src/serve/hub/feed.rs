//! Deals a feed's frames out to its readers. A frame costs only as much as the groups that it concerns.

use super::HubOutput;
use super::audience::{Audience, InterestId, ReaderGroup};
use super::line::FeedPlan;
use super::renumbering::RenumberingCache;
use super::snapshot::Snapshot;
use crate::protocol::feeds::FeedId;
use crate::protocol::{Frame, RequestId, Selection};
use crate::types::{Invariant, Wave, holds};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use wavefront_graph::SignalId;

pub struct Feed {
    pub plan: FeedPlan,
    /// Its patterns are in order.
    pub selection: Selection,
    /// The interest that is owed all of each frame.
    pub whole: Option<InterestId>,
    /// The last wave that it has brought. `None` before its snapshot.
    pub position: Option<Wave>,
    pub has_begun: bool,
    pub audience: Audience,
    /// The feeds whose readers it takes over when it begins. Until then those serve them.
    pub replaces: Vec<FeedId>,
    /// What it has dealt out of a watch, and not yet told the node.
    pub dealt_bytes: usize,
    index: Option<GroupIndex>,
}

/// Finds groups by their places in the audience.
struct GroupIndex {
    graph_id: u64,
    /// In rising order.
    by_signal: Vec<(SignalId, u32)>,
    /// Those that are owed whole frames, and so are not listed by signal.
    whole: Vec<u32>,
    /// One entry for each group, no later than when it wakes.
    by_time: BinaryHeap<Reverse<(u64, u32)>>,
}

impl GroupIndex {
    /// A replay's frames may be of an earlier graph than the groups' selections.
    fn new(audience: &Audience, whole: Option<InterestId>, frame: &Frame) -> Self {
        let (by_signal, by_time) = Default::default();
        let mut index = Self { graph_id: frame.program.graph_id(), by_signal, whole: vec![], by_time };
        let mut renumbering = RenumberingCache::default();
        for (place, group) in (0..).zip(audience.groups()) {
            index.by_time.push(Reverse((group.wakes_at_ms(), place)));
            match group.takes_all(whole) {
                true => index.whole.push(place),
                false => index
                    .by_signal
                    .extend(renumbering.on(&group.selection, &frame.program).signals.iter().map(|&it| (it, place))),
            }
        }
        index.by_signal.sort();
        index
    }

    /// Pairs of a group and the place of a value in the frame, in rising order.
    fn concerned(&self, frame: &Frame) -> Vec<(u32, u32)> {
        let (mut rest, mut pairs) = (&self.by_signal[..], vec![]);
        for (value, (signal, _)) in (0..).zip(&frame.values) {
            if rest.is_empty() {
                break;
            }
            rest = &rest[rest.partition_point(|(listed, _)| listed < signal)..];
            pairs.extend(rest.iter().take_while(|(listed, _)| listed == signal).map(|&(_, group)| (group, value)));
        }
        pairs.sort_unstable();
        pairs
    }
}

fn send(outputs: &mut Vec<HubOutput>, readers: Vec<RequestId>, frame: &Arc<Frame>) {
    if !readers.is_empty() {
        outputs.push(HubOutput::Frame { readers, frame: frame.clone() });
    }
}

impl Feed {
    pub fn new(
        plan: FeedPlan,
        selection: Selection,
        whole: Option<InterestId>,
        position: Option<Wave>,
        audience: Audience,
    ) -> Self {
        Self {
            plan,
            selection,
            whole,
            position,
            has_begun: false,
            audience,
            replaces: vec![],
            dealt_bytes: 0,
            index: None,
        }
    }

    /// Whether it brings all that the group wants, in any graph.
    pub fn covers(&self, group: &ReaderGroup) -> bool {
        group.selection.patterns.iter().all(|pattern| self.selection.patterns.binary_search(pattern).is_ok())
            && self.selection.has_keys_of(&group.selection)
    }

    /// The group must be covered, and not be behind the feed.
    pub fn adopt(&mut self, group: ReaderGroup) {
        self.audience.add(group);
        self.index = None;
    }

    pub fn retain(&mut self, is_open: impl Fn(RequestId) -> bool) {
        if self.audience.retain(is_open) {
            self.index = None;
        }
    }

    /// Takes out its readers, each with its true position.
    pub fn take_groups(&mut self) -> impl Iterator<Item = ReaderGroup> + use<> {
        let position = self.position;
        self.index = None;
        std::mem::take(&mut self.audience).into_groups().map(move |mut group| {
            group.readers.iter_mut().for_each(|reader| reader.after = reader.after.max(position));
            group
        })
    }

    pub fn into_groups(mut self) -> impl Iterator<Item = ReaderGroup> {
        self.take_groups()
    }

    pub fn share(&mut self, snapshot: Snapshot, outputs: &mut Vec<HubOutput>) {
        (self.position, self.has_begun) = (Some(snapshot.wave), true);
        for group in self.audience.groups_mut() {
            let own = if group.takes_all(self.whole) { snapshot.clone() } else { snapshot.cut(&group.selection) };
            let readers = group.offer_wave(snapshot.wave, snapshot.time_ms, true);
            outputs.push(HubOutput::Snapshot { readers, snapshot: own });
        }
    }

    pub fn fan_out(&mut self, frame: Frame, outputs: &mut Vec<HubOutput>) {
        if frame.snapshot {
            return self.share(Snapshot::of(frame), outputs);
        }
        let frame = Arc::new(frame);
        (self.position, self.has_begun) = (Some(frame.wave), true);
        self.index.take_if(|index| index.graph_id != frame.program.graph_id());
        let index = self.index.get_or_insert_with(|| GroupIndex::new(&self.audience, self.whole, &frame));
        let groups = self.audience.groups_mut();
        for &place in &index.whole {
            send(outputs, groups[place as usize].offer(&frame), &frame);
        }
        let mut offer_part = |group: &mut ReaderGroup, values| {
            let part = frame.with(values, group.selection.matching(&frame.removed));
            if !part.is_empty() {
                send(outputs, group.offer(&part), &Arc::new(part));
            }
        };
        let keyed_parts = &mut Default::default();
        for pairs in index.concerned(&frame).chunk_by(|one, next| one.0 == next.0) {
            let (group, values) =
                (&mut groups[pairs[0].0 as usize], pairs.iter().map(|pair| &frame.values[pair.1 as usize]));
            let values = values.filter_map(|value| group.selection.own_keys(&frame, value, keyed_parts)).collect();
            offer_part(group, values);
        }
        // A reader that has had this wave takes no second frame of it.
        if !frame.removed.is_empty() {
            groups.iter_mut().for_each(|group| offer_part(group, vec![]));
        }
        let (mut woken, mut readers) = (vec![], vec![]);
        while index.by_time.peek().is_some_and(|&Reverse((at_ms, _))| at_ms <= frame.time_ms) {
            woken.extend(index.by_time.pop());
        }
        let empty = frame.with(vec![], vec![]);
        for Reverse((_, place)) in woken {
            readers.extend(groups[place as usize].offer(&empty));
            index.by_time.push(Reverse((groups[place as usize].wakes_at_ms(), place)));
        }
        send(outputs, readers, &Arc::new(empty));
    }

    pub fn invariant(&self) -> Invariant {
        let groups = self.audience.groups();
        holds!(groups.iter().all(|group| self.covers(group)));
        holds!(self.index.as_ref().is_none_or(|index| index.by_time.len() == groups.len()));
        let is_waiting = |group: &ReaderGroup| group.readers.iter().any(|reader| reader.after.is_none());
        holds!(self.position.is_none() || !groups.iter().any(is_waiting));
        Ok(())
    }
}
