//! Lists a part's news, so that it can be sorted by key.

use super::wiring::StageWiring;
use crate::engine::keyed::{PartView, Run};
use crate::types::piece::Piece;
use crate::{Change, Value};

/// One reason to look at a key.
pub(super) struct KeyCause<'a> {
    pub key: u64,
    /// Of the signal that it tells of, if any.
    pub slot: u32,
    pub topic: Topic<'a>,
}

pub(super) enum Topic<'a> {
    Nothing,
    Due,
    /// The value before, if there was one.
    Changed(Option<&'a Value>),
    Run(Run<'a>),
    Piece(&'a Piece),
    Change(&'a Change<Value>),
}

/// A source's updates come in the order written. `lists_all` adds each key that an input has.
pub(super) fn of_part<'a>(wiring: &StageWiring, part: PartView<'a>, lists_all: bool) -> Vec<KeyCause<'a>> {
    let mut items = Vec::new();
    for (slot, signal, _) in wiring.own_signals() {
        let (news, mut add) = (part.news(signal.id), |key, topic| items.push(KeyCause { key, slot, topic }));
        news.changed.iter().for_each(|(key, before)| add(*key, Topic::Changed(before.as_ref())));
        if lists_all && signal.is_input {
            part.values(signal.id).keys().for_each(|key| add(key, Topic::Nothing));
        }
        if let Some(source) = part.source(signal.id) {
            source.each_update(news, |update| match update {
                Ok(run) => add(run.key, Topic::Run(run)),
                Err(change) => add(change.key, Topic::Change(change)),
            });
        } else if signal.is_heard {
            news.changes.iter().for_each(|change| add(change.key, Topic::Change(change)));
            news.amounts.runs().for_each(|run| add(run.key, Topic::Run(run)));
            news.amounts.pieces.iter().for_each(|piece| add(piece.key, Topic::Piece(piece)));
        }
    }
    items
}
