//! Reads a run of saved blocks back from the cluster's disks.

use crate::context::Context;
use crate::protocol::fragment::{Fragment, Pile};
use crate::protocol::message::Message;
use crate::protocol::view::View;
use crate::types::timeout::{ANSWER, GIVE_UP_US, RETRY, Timeout};
use crate::types::{Micros, NodeId, Wave};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};

pub struct BlockFetch {
    pub token: u64,
    pub first: Wave,
    pub last: Wave,
    piles: BTreeMap<Wave, Pile>,
    awaited: BTreeSet<NodeId>,
    /// Who was asked last.
    asked: BTreeSet<NodeId>,
    asked_all: bool,
    asked_us: Micros,
    /// That, or when an answer last seemed to be arriving.
    since_us: Micros,
    again: Timeout,
}

pub enum FetchState {
    Waiting,
    /// Enough fragments of the first block and of some that follow it.
    Blocks(Vec<Pile>),
    /// With everyone who is up having answered, or not.
    Missing {
        all_answered: bool,
    },
}

impl BlockFetch {
    /// Asks one keeper first: its blocks are whole, and the rest are spared the reading.
    pub fn start(cx: &mut Context, view: &View, first: Wave, last: Wave) -> Self {
        let keeper = match view.keepers.contains(&cx.me) {
            true => Some(cx.me),
            false => view.keepers.iter().copied().filter(|&keeper| keeper != view.leader).choose(&mut cx.rng),
        };
        Self::start_among(cx, keeper, first, last)
    }

    /// Asks these first, and all others only if they have too little.
    pub fn start_among(cx: &mut Context, nodes: impl IntoIterator<Item = NodeId>, first: Wave, last: Wave) -> Self {
        let token = cx.token();
        let (piles, awaited, asked, asked_us, since_us) = Default::default();
        let mut block_fetch =
            Self { token, first, last, piles, awaited, asked, asked_all: false, asked_us, since_us, again: RETRY };
        block_fetch.ask(cx, nodes);
        block_fetch
    }

    fn ask(&mut self, cx: &mut Context, nodes: impl IntoIterator<Item = NodeId>) {
        (self.awaited, self.asked_us) = (nodes.into_iter().collect(), cx.mono_us());
        self.asked = self.awaited.clone();
        self.send(cx, &self.awaited);
    }

    fn send(&self, cx: &mut Context, nodes: &BTreeSet<NodeId>) {
        for &node in nodes {
            cx.send(
                node,
                Message::Fetch { token: self.token, asked: self.asked.len(), first: self.first, last: self.last },
            );
        }
    }

    pub fn is_answered(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whether all were asked twice, and at least half have answered.
    pub fn awaits_stragglers(&self) -> bool {
        self.again.base_us > RETRY.base_us && 2 * self.awaited.len() <= self.asked.len()
    }

    pub fn has_asked(&self, node: NodeId) -> bool {
        self.asked.contains(&node)
    }

    pub fn on_fetched(&mut self, view: &View, from: NodeId, fragments: Vec<Fragment>) {
        self.awaited.remove(&from);
        for fragment in
            fragments.into_iter().filter(|fragment| view.lineage.origin(fragment.wave) == Some(fragment.origin))
        {
            self.piles.entry(fragment.wave).or_default().add(fragment);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, view: &View) -> FetchState {
        let is_whole = |wave: &Wave| self.piles.get(wave).is_some_and(|pile| pile.code().is_some());
        let count = (self.first..=self.last).take_while(is_whole).count();
        if count > 0 {
            return FetchState::Blocks(std::mem::take(&mut self.piles).into_values().take(count).collect());
        }
        for gone in self.awaited.extract_if(.., |&node| !view.is_up(node)) {
            self.asked.remove(&gone);
        }
        let patience_us = if self.asked_all { GIVE_UP_US } else { ANSWER.base_us };
        let since_us = self.awaited.iter().map(|&node| cx.bus.net.awaited_since(node, self.asked_us)).max();
        self.since_us = self.since_us.max(since_us.unwrap_or(self.asked_us));
        if !self.awaited.is_empty() && cx.since(self.since_us) < patience_us {
            if self.asked_all && cx.is_past(self.since_us, self.again) {
                self.again = self.again.doubled(1);
                // While most have yet to answer, the disks are busy.
                self.send(cx, if self.awaits_stragglers() { &self.asked } else { &self.awaited });
            }
            return FetchState::Waiting;
        }
        // A spared leader is asked once the others have too little.
        if self.asked_all && cx.since(self.since_us) < patience_us && self.asked.insert(view.leader) {
            self.awaited.insert(view.leader);
            self.send(cx, &self.awaited);
            return FetchState::Waiting;
        }
        if std::mem::replace(&mut self.asked_all, true) {
            return FetchState::Missing { all_answered: self.awaited.is_empty() };
        }
        cx.debug("gathered_from_all", format!("wave {}", self.first));
        // Its heartbeats would queue behind the blocks, and where there are fragments, the others seldom need it.
        let spared = Some(view.leader).filter(|&leader| leader != cx.me && view.up.len() > view.keepers.len());
        self.ask(cx, view.up.iter().copied().filter(|&node| Some(node) != spared));
        FetchState::Waiting
    }
}
