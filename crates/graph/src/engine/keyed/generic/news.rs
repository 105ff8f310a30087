//! Lists a part's news, so that it can be sorted by key.

use super::stage::Stage;
use super::wiring::StageWiring;
use crate::engine::keyed::metering::{Deferred, Sought};
use crate::engine::keyed::{Amounts, PartView, Run};
use crate::types::piece::Piece;
use crate::{Change, Value};

/// One reason to look at a key.
#[derive(Clone, Copy)]
pub(super) struct KeyCause<'a> {
    pub key: u64,
    /// Of the signal that it tells of, if any.
    pub slot: u32,
    pub topic: Topic<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Topic<'a> {
    Nothing,
    Due,
    /// The value before, if there was one.
    Changed(Option<&'a Value>),
    Run(Run<'a>),
    Piece(&'a Piece),
    Change(&'a Change<Value>),
    /// It is [worked out](with_deferred) before the key is visited.
    Deferred(&'a Deferred),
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
            news.deferred.iter().for_each(|deferred| add(deferred.key, Topic::Deferred(deferred)));
        }
    }
    items
}

/// Gives one key's items, with the amounts in place of what is deferred.
pub(super) fn with_deferred(
    stage: &mut Stage,
    part: PartView,
    items: &[KeyCause],
    visit: impl FnOnce(&mut Stage, &[KeyCause]),
) {
    if !items.iter().any(|item| matches!(item.topic, Topic::Deferred(_))) {
        return visit(stage, items);
    }
    let work_out = |item: &KeyCause| {
        let mut all = Amounts::default();
        if let Topic::Deferred(deferred) = item.topic {
            let input = stage.wiring().signals[item.slot as usize].id;
            let sought = Sought { part, key: item.key, times: 0..u64::MAX, bounds: None };
            stage.puller().each_deferred(input, deferred, &sought, &mut |amounts| all.extend(amounts));
        }
        all
    };
    let (worked_out, mut complete) = (Vec::from_iter(items.iter().map(work_out)), Vec::new());
    for (&item, amounts) in items.iter().zip(&worked_out) {
        let own = Some(item.topic).filter(|it| !matches!(it, Topic::Deferred(_)));
        let topics = amounts.runs().map(Topic::Run).chain(amounts.pieces.iter().map(Topic::Piece));
        complete.extend(topics.chain(own).map(|topic| KeyCause { topic, ..item }));
    }
    if !complete.is_empty() {
        visit(stage, &complete);
    }
}
