//! A new cluster begins once all its first nodes have said hello, so it is never smaller than it was meant to be.

use super::election::LISTEN_US;
use super::election::campaign::Clocks;
use crate::context::Context;
use crate::program::Genesis;
use crate::protocol::message::Hello;
use crate::types::roster::{Member, Role, Roster, Standing, minority};
use crate::types::timeout::BEHIND;
use crate::types::{Micros, NodeId, Term};
use rand::Rng;
use std::collections::BTreeMap;

pub struct Founding {
    since_us: Micros,
    pub genesis: Genesis,
    members: BTreeMap<NodeId, Member>,
    heard_us: BTreeMap<NodeId, Micros>,
    clocks: Clocks,
}

impl Founding {
    pub fn new(cx: &Context, genesis: Genesis, own: Hello) -> Self {
        let (members, heard_us, clocks) = Default::default();
        let mut founding = Self { since_us: cx.mono_us(), genesis, members, heard_us, clocks };
        founding.members.insert(NodeId::of(&own.profile.address), founder(own));
        founding
    }

    pub fn on_hello(&mut self, cx: &mut Context, hello: Hello) -> Result<(), String> {
        self.clocks.walls_ms.insert(NodeId::of(&hello.profile.address), cx.now.clock_offset_ms(hello.wall_ms));
        let member = founder(hello);
        if let Some(other) =
            self.members.values().find(|other| other.profile.name == member.profile.name && other.id != member.id)
        {
            return Err(other.name_is_taken());
        }
        // The first cells are placed by distance.
        cx.bus.net.ping(member.id, cx.now.mono_us);
        self.heard_us.insert(member.id, cx.mono_us());
        self.members.insert(member.id, member);
        Ok(())
    }

    /// Whether the cluster that this node speaks of must be left to itself. A restore is meant to replace one that is lost.
    pub fn gives_way_to(&self, hello: &Hello) -> bool {
        hello.roster.is_some() || (hello.had_roster && self.genesis.past.is_none())
    }

    /// Runs that have ended could elect nobody, so a majority must have said hello lately.
    pub fn missing(&self, cx: &Context) -> usize {
        let silent = self.heard_us.values().filter(|&&heard_us| cx.is_past(heard_us, BEHIND)).count();
        self.genesis.nodes.saturating_sub(self.members.len()) + silent.saturating_sub(minority(self.genesis.nodes))
    }

    /// A founder that has lost its disk must not start afresh. If its cluster lives, it is called while it listens.
    pub fn is_ready(&self, cx: &Context) -> bool {
        cx.since(self.since_us) >= LISTEN_US && self.genesis.nodes <= self.members.len() && self.missing(cx) == 0
    }

    pub fn finish(mut self, cx: &mut Context) -> (Genesis, Roster, Clocks) {
        self.clocks.walls_ms.insert(cx.me, cx.now.clock_offset_ms(cx.now.wall_ms));
        let (cluster, version) = (cx.rng.random::<u64>().max(1), (Term::default().next(cx.rng.random()), 0));
        (
            self.genesis,
            Roster {
                cluster,
                version,
                chain: Default::default(),
                positions_since: 0,
                evicted: vec![],
                drained: vec![],
                is_before_drain_lists: false,
                members: self.members.into_values().zip(0..).map(|(member, slot)| Member { slot, ..member }).collect(),
            },
            self.clocks,
        )
    }
}

fn founder(hello: Hello) -> Member {
    Member {
        standing: Standing::Voter,
        role: Role::Full,
        ..Member::newcomer(hello.profile, hello.release, hello.incarnation, 0, 0)
    }
}
