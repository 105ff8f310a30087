//! What a [`History`] does by itself under past rules, and with what an earlier release has left in it.

use super::{InheritedPrice, Stays};
use crate::engine::author::ports::reads::OverTime;
use crate::engine::plain::Facts;
use crate::{Data, Graph, History, InputView, Result, Shift, SignalId, Spell, Value, Wave};

type TimelineView<'a, T> = InputView<'a, T, OverTime>;

#[inline(always)]
pub(crate) fn follow<T: Data, P>(history: &mut History, input: &TimelineView<T>, wave: &Wave<P>) -> Shift {
    history.follow_own(input, wave)
}

#[inline]
pub(crate) fn room<P>(history: &History, wave: &Wave<P>) -> Option<usize> {
    history.own_room(wave)
}

pub(crate) fn value<T: Data>(
    history: &mut History,
    input: &TimelineView<T>,
    at_ms: u64,
    clock_ms: u64,
) -> Option<Value> {
    history.own_value(input, at_ms, clock_ms)
}

#[inline(always)]
pub(crate) fn now<T: Data, P>(history: &mut History, input: &TimelineView<T>, wave: &Wave<P>) -> Result<T> {
    history.own_now(input, wave)
}

pub(crate) fn next_change(history: &mut History, at_ms: u64) -> Option<u64> {
    history.own_next_change(at_ms)
}

pub(crate) fn inherited<'a>(history: &'a mut History, facts: Facts<'a>) -> Option<InheritedPrice<'a>> {
    history.inherited(facts, u64::MAX)
}

pub(crate) fn follow_inherited<'a>(history: &'a mut History, facts: Facts<'a>) -> Option<InheritedPrice<'a>> {
    history.follow_inherited(facts, u64::MAX)
}

pub(crate) fn former_stays(history: &History) -> Stays {
    history.former_stays()
}

pub(crate) fn other_prices(history: &History, graph: &Graph, bill: SignalId, until_ms: u64) -> Vec<Spell> {
    history.other_prices(graph, bill, until_ms)
}
