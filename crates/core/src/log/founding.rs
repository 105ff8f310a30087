//! A new cluster begins once all its first nodes have said hello, so it is never smaller than it was meant to be.

use super::election::LISTEN_US;
use super::election::campaign::Clocks;
use crate::context::Context;
use crate::program::Genesis;
use crate::protocol::message::Hello;
use crate::types::roster::{Member, Role, Roster, Standing};
use crate::types::{Micros, NodeId, Term};
use rand::Rng;
use std::collections::BTreeMap;

pub struct Founding {
    since_us: Micros,
    pub genesis: Genesis,
    members: BTreeMap<NodeId, Member>,
    clocks: Clocks,
}

impl Founding {
    pub fn new(cx: &Context, genesis: Genesis, own: Hello) -> Self {
        let mut founding =
            Self { since_us: cx.mono_us(), genesis, members: BTreeMap::new(), clocks: Clocks::default() };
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
        self.members.insert(member.id, member);
        Ok(())
    }

    /// Whether the cluster that this node speaks of must be left to itself. A restore is meant to replace one that is lost.
    pub fn gives_way_to(&self, hello: &Hello) -> bool {
        hello.has_roster || (hello.had_roster && self.genesis.past.is_none())
    }

    pub fn missing(&self) -> usize {
        self.genesis.nodes.saturating_sub(self.members.len())
    }

    /// A founder that has lost its disk must not start afresh. If its cluster lives, it is called while it listens.
    pub fn is_ready(&self, cx: &Context) -> bool {
        self.missing() == 0 && cx.since(self.since_us) >= LISTEN_US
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
                members: self.members.into_values().collect(),
            },
            self.clocks,
        )
    }
}

fn founder(hello: Hello) -> Member {
    Member { standing: Standing::Voter, role: Role::Full, ..Member::newcomer(hello.profile, hello.incarnation, 0) }
}
