//! Puts a backup's old readings into stripes before the new cluster's first checkpoint. In blobs, they would need
//! three times their room.
//!
//! As for a leader, only the listings of the members' present runs show that a stripe is covered.

use super::Stripes;
use crate::context::Context;
use crate::protocol::catalog::{Catalog, Stripe};
use crate::protocol::message::Message;
use crate::protocol::state::ChunkEntry;
use crate::protocol::stripe::{CodeOrder, Coding, Listing, StripeId};
use crate::protocol::stripe_fragment::StripeMessage;
use crate::store::sealing::{PlanStripes, Planned};
use crate::store::stripe_coder::StripeCoder;
use crate::types::roster::{Member, Roster};
use crate::types::rules::{continues, holders_needed, stripe_k};
use crate::types::timeout::{LASTING_US, PROMISE, RETRY};
use crate::types::{Micros, NodeId, Wave};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::SavedState;

/// No further stripe is sent while so much is under way.
const WINDOW_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct FirstStripes {
    next_name: StripeId,
    stripes: Vec<(Planned, Coding)>,
    /// So many have been sent.
    sent: usize,
    under_way: Vec<Sending>,
    listings: BTreeMap<NodeId, Arc<Listing>>,
    /// Those that have let a stripe wait, and have taken nothing since. No other waits for them.
    late: BTreeSet<NodeId>,
    ask_us: Micros,
}

struct Sending {
    place: usize,
    since_us: Micros,
    due_us: Micros,
}

impl FirstStripes {
    pub fn new(roster: &Roster) -> Self {
        Self { next_name: StripeId { term: roster.version.0, number: 0 }, ..Self::default() }
    }

    /// Gives the places that the state's sealed pages will have.
    pub fn plan(&mut self, cx: &Context, roster: &Roster, saved: &SavedState) -> Vec<ChunkEntry> {
        let (saved, stripe_bytes, mut entries) = (saved.clone().into(), cx.settings.stripe_bytes, vec![]);
        for planned in (PlanStripes { saved, stored: vec![], lost: vec![], stripe_bytes }).plan(usize::MAX) {
            let (id, k, len) = (Stripes::grant(&mut self.next_name), stripe_k(roster.members.len()), planned.len);
            entries.extend(planned.entries(id));
            self.stripes.push((planned, Coding { name: id, id, k: k as u16, len }));
        }
        entries
    }

    pub fn on_listing(&mut self, from: NodeId, listing: Arc<Listing>) {
        let stands = |known: &Arc<Listing>| known.incarnation == listing.incarnation && known.serial >= listing.serial;
        if !self.listings.get(&from).is_some_and(stands) {
            self.late.remove(&from);
            self.listings.insert(from, listing);
        }
    }

    fn lacking<'a>(&self, roster: &'a Roster, coding: Coding) -> Vec<&'a Member> {
        let holds = |member: &Member| {
            let listing = self.listings.get(&member.id).filter(|it| continues(it.incarnation, member.incarnation));
            listing.is_some_and(|it| it.held.contains(coding.name))
        };
        roster.members.iter().filter(|member| !holds(member)).collect()
    }

    fn covers(&self, roster: &Roster, coding: Coding) -> bool {
        roster.members.len() - self.lacking(roster, coding).len() >= roster.holders_needed(coding.k.into())
    }

    pub fn flush(&mut self, cx: &mut Context, roster: &Roster, coder: &mut StripeCoder) {
        if !self.stripes.is_empty() && cx.mono_us() >= self.ask_us {
            self.ask_us = cx.mono_us() + cx.allow(RETRY);
            for member in &roster.members {
                cx.send(member.id, Message::Stripe(StripeMessage::List(roster.cluster, member.slot)));
            }
        }
        while self.sent < self.stripes.len() && self.bytes_under_way() < WINDOW_BYTES {
            self.under_way.push(Sending { place: self.sent, since_us: cx.mono_us(), due_us: 0 });
            self.sent += 1;
        }
        let mut under_way = std::mem::take(&mut self.under_way);
        under_way.retain_mut(|sending| self.advance(cx, roster, coder, sending));
        self.under_way = under_way;
        let planned = || self.under_way.iter().map(|it| &self.stripes[it.place].0);
        coder.flush(cx, roster.cluster, |digest| planned().find(|it| it.digest == digest).map(|it| it.pages.clone()));
    }

    /// Returns whether the stripe is still under way.
    fn advance(&mut self, cx: &Context, roster: &Roster, coder: &mut StripeCoder, sending: &mut Sending) -> bool {
        let (Planned { digest, .. }, coding) = self.stripes[sending.place];
        let (lacking, is_covered) = (self.lacking(roster, coding), self.covers(roster, coding));
        // A narrower code takes more room, so a reboot is waited for.
        if cx.since(sending.since_us) > if is_covered { cx.allow(PROMISE) } else { LASTING_US } {
            let is_minority = roster.members.len() - lacking.len() >= roster.holders_needed(1);
            self.late.extend(lacking.iter().map(|member| member.id).filter(|_| is_minority));
        }
        if is_covered && lacking.iter().all(|member| self.late.contains(&member.id)) {
            return false;
        }
        let n = roster.members.len();
        let k = (1..=coding.k).rev().find(|&k| holders_needed(n, k.into()) <= n - self.late.len());
        if let Some(k) = k.filter(|&k| k < coding.k && !is_covered) {
            self.stripes[sending.place].1 = Coding { name: Stripes::grant(&mut self.next_name), k, ..coding };
            (sending.since_us, sending.due_us) = (cx.mono_us(), 0);
        } else if cx.mono_us() >= sending.due_us {
            sending.due_us = cx.mono_us() + cx.allow(PROMISE);
            let to = lacking.iter().map(|member| (member.id, member.slot)).collect();
            coder.on_order(cx, CodeOrder { coding, pages: Some(digest), to, is_urgent: true });
        }
        true
    }

    fn bytes_under_way(&self) -> usize {
        self.under_way.iter().map(|it| self.stripes[it.place].1.len as usize).sum()
    }

    /// Those that are with the nodes, and all.
    pub fn bytes(&self) -> [usize; 2] {
        let of_first = |count| self.stripes[..count].iter().map(|(_, it)| it.len as usize).sum::<usize>();
        [of_first(self.sent) - self.bytes_under_way(), of_first(self.stripes.len())]
    }

    /// The first checkpoint's, once all are covered. If some no longer are, it goes through them again.
    pub fn catalog(&mut self, roster: &Roster, oldest: Wave) -> Option<Catalog> {
        if self.sent < self.stripes.len() || !self.under_way.is_empty() {
            return None;
        } else if !self.stripes.iter().all(|&(_, coding)| self.covers(roster, coding)) {
            self.sent = 0;
            return None;
        }
        let stripes = self.stripes.iter().map(|&(_, coding)| Stripe { coding, retired: None }).collect();
        Some(if self.sent == 0 { Catalog::default() } else { Catalog { stripes, horizon: self.next_name, oldest } })
    }
}
