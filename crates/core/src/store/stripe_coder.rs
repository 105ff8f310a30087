//! Carries out the leader's orders to send members their fragments of a stripe.
//!
//! It sends each once, and waits for no answer. The leader sees what arrives, and sets the pace.

use crate::context::Context;
use crate::context::job::Task;
use crate::protocol::message::Message;
use crate::protocol::stripe::{CodeOrder, Digest, StripeId, Wanted};
use crate::protocol::stripe_fragment::{StripeFragment, StripeMessage};
use crate::types::timeout::{LASTING_US, PROMISE, RETRY, US_PER_BYTE_MAX};
use crate::types::{Class, Micros, NodeId, Progress};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::Chunk;

/// A node that is slower than the leader thinks drops the orders that come while it has so much.
const BYTES_MAX: u64 = 64 << 20;

#[derive(Default)]
pub struct StripeCoder {
    /// By the coding's name.
    orders: BTreeMap<StripeId, CodingErrand>,
    /// The fragments that may be on their way: when each was queued, and when it was last seen there.
    sent: BTreeMap<(StripeId, NodeId), [Micros; 2]>,
}

struct CodingErrand {
    since_us: Micros,
    bytes: u64,
    /// Until a job has it.
    waiting: Option<CodeOrder>,
    /// A repair is paid for before its stripe is fetched.
    is_paid: bool,
}

/// A job: makes the fragments.
pub struct CutStripe {
    cluster: u64,
    order: CodeOrder,
    source: StripeSource,
}

enum StripeSource {
    Pages(Vec<Chunk>),
    Rebuilt(Bytes),
}

impl Task for CutStripe {
    type Outcome = (StripeId, Vec<(NodeId, Bytes)>);

    fn is_background(&self) -> bool {
        !self.order.is_urgent
    }

    fn run(self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let (CodeOrder { coding, to, .. }, cluster) = (self.order, self.cluster);
        *work_ns += 2 * u64::from(coding.len);
        let plain = match self.source {
            StripeSource::Pages(pages) => Vec::from_iter(pages.iter().map(Chunk::bytes)).concat().into(),
            StripeSource::Rebuilt(plain) => plain,
        };
        let (nodes, slots): (Vec<_>, Vec<_>) = to.into_iter().filter(|_| plain.len() == coding.len as usize).unzip();
        (coding.name, nodes.into_iter().zip(StripeFragment::cut(cluster, coding, &plain, &slots)).collect())
    }
}

impl StripeCoder {
    pub fn on_order(&mut self, cx: &Context, mut order: CodeOrder) {
        order.to.retain(|&(node, _)| !self.sent.contains_key(&(order.coding.name, node)));
        if !order.to.is_empty() && self.orders.values().map(|it| it.bytes).sum::<u64>() < BYTES_MAX {
            let (name, bytes) = (order.coding.name, order.coding.len.into());
            let (since_us, is_paid) = (cx.mono_us(), order.pages.is_some());
            self.orders.entry(name).or_insert(CodingErrand { since_us, bytes, waiting: Some(order), is_paid });
        }
    }

    /// `planned` gives the pages of a stripe that a runner here has asked for.
    pub fn flush(&mut self, cx: &mut Context, cluster: u64, planned: impl Fn(Digest) -> Option<Vec<Chunk>>) {
        self.sent.retain(|&(_, node), [queued_us, seen_us]| {
            // The transport gets it at the end of this flush.
            *queued_us = cx.mono_us().min(*queued_us);
            if cx.bus.net.is_sending(node, Class::Bulk, *queued_us) {
                *seen_us = cx.mono_us();
            }
            !cx.is_past(*seen_us, RETRY)
        });
        self.orders.retain(|_, CodingErrand { since_us, bytes, waiting, is_paid }| {
            if !*is_paid && (cx.repair.is_open() || waiting.as_ref().is_some_and(|order| order.is_urgent)) {
                cx.repair.spend(*bytes as usize);
                *is_paid = true;
            }
            let source = match waiting {
                _ if cx.since(*since_us) > LASTING_US + *bytes * US_PER_BYTE_MAX => return false,
                None => return true,
                Some(_) if !*is_paid => return true,
                Some(CodeOrder { pages: Some(digest), .. }) => planned(*digest).map(StripeSource::Pages),
                Some(CodeOrder { coding, is_urgent, .. }) => match cx.stripe_cache.poll_as(
                    *is_urgent,
                    Wanted { id: coding.id, len: coding.len, page: None },
                    cx.now.mono_us,
                ) {
                    Ok(None) => return true,
                    found => found.ok().flatten().map(StripeSource::Rebuilt),
                },
            };
            source.zip(waiting.take()).map(|(source, order)| cx.work(CutStripe { cluster, order, source })).is_some()
        });
    }

    pub fn on_cut(&mut self, cx: &mut Context, (name, files): (StripeId, Vec<(NodeId, Bytes)>)) {
        self.orders.remove(&name);
        for (node, file) in files {
            let stale_us = cx.mono_us().saturating_sub(cx.allow(PROMISE));
            let has_few = !cx.bus.net.is_stalled(node) && self.sent.keys().filter(|it| it.1 == node).count() < 2;
            // Else all would pile up for a member that is hard to reach.
            if has_few || !cx.bus.net.is_sending(node, Class::Bulk, stale_us) {
                self.sent.insert((name, node), [Micros::MAX, cx.mono_us()]);
                cx.send(node, Message::Stripe(StripeMessage::Keep(file)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::stripe::Coding;

    #[test]
    fn only_an_urgent_repair_begins_while_the_budget_is_used_up() {
        let (mut cx, mut coder) = (Context::for_tests(), StripeCoder::default());
        for (number, is_urgent) in (0..).zip([false, false, true]) {
            let name = StripeId { number, ..StripeId::default() };
            let coding = Coding { name, id: name, k: 2, len: 1 << 20 };
            coder.on_order(&cx, CodeOrder { coding, pages: None, to: vec![(NodeId(9), 9)], is_urgent });
        }
        let mut begun = |cx: &mut Context| {
            coder.flush(cx, 0, |_| None);
            Vec::from_iter(coder.orders.values().map(|it| it.is_paid))
        };
        assert_eq!(begun(&mut cx), [true, false, true]);
        (0..20).for_each(|_| cx.repair.tick(0, false));
        assert_eq!(begun(&mut cx), [true; 3]);
    }
}
