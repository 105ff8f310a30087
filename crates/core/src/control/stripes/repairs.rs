//! Has members rebuild stripes, and send the fragments that others lack. A stripe's next coding is made in the same way.
//!
//! A repair reads the whole stripe, so the work goes round all members, and each has little under way.

use super::census::{CensusRow, Roll};
use crate::context::Context;
use crate::protocol::message::{LeaderMessage, Message};
use crate::protocol::stripe::{CodeOrder, Coding, StripeId};
use crate::types::timeout::{PROMISE, US_PER_BYTE_MAX};
use crate::types::{Micros, NodeId, Term};
use std::collections::BTreeMap;

/// A member gets no further stripe while it has so many bytes, or so many stripes.
const WINDOW: (usize, usize) = (4 << 20, 16);
const BYTES_PER_US_MIN: usize = 1;

#[derive(Default)]
pub struct StripeRepairs {
    /// By the coding's name.
    under_way: BTreeMap<StripeId, Repair>,
    /// The bytes and the stripes that each member has of those.
    loads: BTreeMap<NodeId, (usize, usize)>,
    turn: usize,
}

struct Repair {
    worker: NodeId,
    order: CodeOrder,
    /// A late worker is only reminded while a slow link could explain it, as another would fetch it all again.
    reminder_us: Micros,
    due_us: Micros,
}

impl StripeRepairs {
    pub fn is_under_way(&self, name: StripeId) -> bool {
        self.under_way.contains_key(&name)
    }

    /// Ends those that are done or late. Returns whether any was late.
    pub fn review(&mut self, cx: &mut Context, term: Term, roll: &Roll) -> bool {
        let lacks = |node, name| roll.get(node).is_some_and(|row| row.takes_fragments() && !row.holds(name));
        self.under_way.retain(|&name, Repair { order, .. }| {
            order.to.retain(|&(node, _)| lacks(node, name));
            !order.to.is_empty()
        });
        let is_late =
            |repair: &Repair| cx.mono_us() > repair.due_us || !roll.get(repair.worker).is_some_and(CensusRow::is_up);
        let late = self.under_way.extract_if(.., |_, repair| is_late(repair)).count();
        self.loads.clear();
        for repair in self.under_way.values_mut() {
            let (bytes, count) = self.loads.entry(repair.worker).or_default();
            (*bytes, *count) = (*bytes + repair.order.coding.len as usize, *count + 1);
            if cx.mono_us() > repair.reminder_us && cx.mono_us() + cx.allow(PROMISE) < repair.due_us {
                repair.reminder_us = cx.mono_us() + cx.allow(PROMISE);
                cx.send(repair.worker, Message::FromLeader(term, LeaderMessage::Code(repair.order.clone())));
            }
        }
        late > 0
    }

    /// The next member with room for a stripe. The leader has enough to do, unless it is alone.
    pub fn free_worker(&mut self, cx: &Context, roll: &Roll) -> Option<NodeId> {
        let is_alone = roll.count(CensusRow::is_up) == 1;
        let is_free = |row: &CensusRow| {
            let (bytes, count) = self.loads.get(&row.id).copied().unwrap_or_default();
            row.is_up() && (row.id != cx.me || is_alone) && bytes < WINDOW.0 && count < WINDOW.1
        };
        let len = roll.0.len();
        self.turn = (1..=len).map(|step| (self.turn + step) % len).find(|&turn| is_free(&roll.0[turn]))?;
        Some(roll.0[self.turn].id)
    }

    /// Does nothing if no member that takes fragments lacks one. No checkpoint needs a coding that `is_new` yet.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        term: Term,
        roll: &Roll,
        worker: NodeId,
        (coding, is_new): (Coding, bool),
    ) {
        let (to, len) = (roll.lacking(coding.name), coding.len as usize);
        if to.is_empty() || self.is_under_way(coding.name) {
            return;
        }
        let (bytes, count) = self.loads.entry(worker).or_default();
        (*bytes, *count) = (*bytes + len, *count + 1);
        let [reminder_us, due_us] = [(*bytes / BYTES_PER_US_MIN) as Micros, *bytes as Micros * US_PER_BYTE_MAX]
            .map(|us| cx.mono_us() + cx.allow(PROMISE) + us);
        let is_changing = roll.0.iter().any(|row| row.sides != [row.is_next; 2]);
        let is_urgent = is_changing || (!is_new && !roll.covers(coding));
        cx.debug("stripe_repaired", format!("{} for {} members", coding.name, to.len()));
        let order = CodeOrder { coding, pages: None, to, is_urgent };
        cx.send(worker, Message::FromLeader(term, LeaderMessage::Code(order.clone())));
        self.under_way.insert(coding.name, Repair { worker, order, reminder_us, due_us });
    }
}
