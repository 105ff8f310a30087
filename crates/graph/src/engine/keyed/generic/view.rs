//! What one key's reactor may read beside its board.

use super::news::{KeyCause, Topic};
use super::state::LastHeard;
use super::wiring::{InputKeying, StageWiring};
use crate::engine::keyed::metering::{Puller, Sought};
use crate::engine::keyed::{PartView, Run, SourcePart};
use crate::engine::live::{Board, SlotNames};
use crate::engine::metering::prices::{KeyedFacts, KeyedSource};
use crate::engine::plain::taps::Supply;
use crate::engine::plain::{Facts, Supplies, pieces};
use crate::storage::store::Series;
use crate::types::piece::Piece;
use crate::{Change, SignalId, Value};
use xxhash_rust::xxh3::xxh3_64;

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Copy)]
pub(crate) struct KeyView<'a> {
    pub(super) part: PartView<'a>,
    /// `None` for the blank reactor.
    pub key: Option<u64>,
    pub(super) wiring: &'a StageWiring,
    pub(super) heard: &'a [LastHeard],
}

impl<'a> KeyView<'a> {
    pub fn facts(self) -> Facts<'a> {
        self.part.wave.facts
    }

    pub fn id(self, slot: u32) -> SignalId {
        self.wiring.signals[slot as usize].id
    }

    /// The key's part of a keyed source.
    pub fn source(self, id: SignalId) -> Option<&'a SourcePart> {
        self.part.source(id)
    }

    /// When a keyed level last had a new value for the key, and which.
    pub fn heard(self, id: SignalId) -> Option<(u64, &'a Value)> {
        let name_hash = xxh3_64(self.facts().graph().name(id).as_bytes());
        self.heard.iter().find(|heard| heard.name_hash == name_hash).map(|heard| (heard.time_ms, &heard.value))
    }
}

impl KeyedFacts for KeyView<'_> {
    fn newest_in_row(&self, id: SignalId, key: u64) -> Option<(u64, i64)> {
        self.key.and_then(|_| self.part.wave.newest_in_row(id, key))
    }

    fn source(&self, id: SignalId, key: u64) -> KeyedSource<'_> {
        match self.key {
            Some(_) => self.part.wave.source(id, key),
            None => KeyedSource { part: u32::MAX, series: Series::empty(), changes: &[], newest: None },
        }
    }
}

impl SlotNames for KeyView<'_> {
    fn name(&self, slot: u32) -> &str {
        self.facts().graph().name(self.id(slot))
    }

    fn key(&self) -> Option<KeyView<'_>> {
        Some(*self)
    }
}

/// The amounts of one key's inputs.
#[derive(Clone, Copy)]
pub(super) struct KeySupplies<'a> {
    pub view: KeyView<'a>,
    pub board: &'a Board,
    pub items: &'a [KeyCause<'a>],
    pub puller: &'a Puller,
}

impl<'a> KeySupplies<'a> {
    fn is_plain(self, slot: u32) -> bool {
        self.view.wiring.signals[slot as usize].keying == InputKeying::Plain
    }

    pub fn topics(self, slot: u32) -> impl Iterator<Item = &'a Topic<'a>> {
        self.items.iter().filter(move |item| item.slot == slot).map(|item| &item.topic)
    }

    /// A source's run, as the changes that it would have made one by one.
    pub fn readings(self, slot: u32, run: Run<'a>) -> impl Iterator<Item = Change<Value>> {
        let source = self.view.source(self.id(slot));
        let final_ms = source.map_or(0, |source| source.series().dated.head(run.key).horizon_ms());
        run.changes().map(move |change| Change { final_ms, ..change })
    }

    /// A run has no room to say that no reading can move the rises that ended before the horizon.
    fn settled(self, piece: Piece) -> Piece {
        let facts = self.view.facts();
        let retain_ms =
            facts.graph().retain_ms(self.view.wiring.id).filter(|_| self.view.wiring.counts && piece.is_rise);
        let horizon_ms = retain_ms.map_or(0, |retain_ms| facts.time().clock_ms().saturating_sub(retain_ms + DAY_MS));
        Piece { final_ms: piece.final_ms.max(horizon_ms), ..piece }
    }
}

impl<'a> Supplies<'a> for KeySupplies<'a> {
    fn facts(self) -> Facts<'a> {
        self.view.facts()
    }

    fn board(self) -> &'a Board {
        self.board
    }

    fn id(self, slot: u32) -> SignalId {
        self.view.id(slot)
    }

    fn each_change(self, slot: u32, supply: Supply, each: &mut dyn FnMut(&Piece)) {
        let (facts, id) = (self.facts(), self.id(slot));
        if self.is_plain(slot) {
            return facts.each_change_of(id, supply, each);
        }
        let mut of_change =
            |change: &Change<Value>| pieces::of_change(change, facts.arrival()).for_each(|it| each(&it));
        if supply == Supply::Values {
            let value = self.board.signals[slot as usize].new_value();
            return value.into_iter().for_each(|value| of_change(&crate::Reading::new(value.clone()).into()));
        }
        let mut amounts = Vec::new();
        for topic in self.topics(slot) {
            match *topic {
                Topic::Change(change) => of_change(change),
                Topic::Run(run) if facts.graph().is_source(id) => {
                    self.readings(slot, run).for_each(|it| of_change(&it))
                }
                Topic::Run(run) => amounts.extend(run.pieces()),
                Topic::Piece(piece) => amounts.push(piece.clone()),
                Topic::Nothing | Topic::Due | Topic::Changed(_) | Topic::Deferred(_) => {}
            }
        }
        amounts.into_iter().filter(|piece| !piece.is_unknown()).for_each(|piece| each(&self.settled(piece)));
    }

    fn each_restated(self, slot: u32, supply: Supply, from_ms: u64, each: &mut dyn FnMut(Piece)) {
        let (facts, id) = (self.facts(), self.id(slot));
        if self.is_plain(slot) {
            return facts.each_restated(facts.slot(id), supply, from_ms, each);
        }
        let (Some(key), Supply::Own) = (self.view.key, supply) else { return };
        let sought = Sought { part: self.view.part, key, times: from_ms..u64::MAX, bounds: None };
        self.puller.each_amount(id, &sought, each);
    }

    fn each_reading(self, slot: u32, from_ms: u64, each: &mut dyn FnMut(Change<Value>)) {
        let (facts, id) = (self.facts(), self.id(slot));
        if self.is_plain(slot) {
            return facts.each_reading(facts.slot(id), from_ms, each);
        }
        let Some((key, source)) = self.view.key.zip(self.view.source(id)) else { return };
        source.series().kept_of(key, from_ms..u64::MAX, &mut |kept| match kept {
            Ok(run) => run.changes().for_each(&mut *each),
            Err(sample) => each(pieces::change_of_sample(sample)),
        });
    }
}
