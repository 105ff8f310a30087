//! A new cluster begins once all its first nodes have said hello, so it is never smaller than it was meant to be.

use crate::context::Context;
use crate::log::block::Term;
use crate::log::roster::{Member, Role, Roster, Standing};
use crate::succession::LISTEN_US;
use crate::wire::Hello;
use crate::{Genesis, Micros, NodeId};
use rand::Rng;
use std::collections::BTreeMap;

pub struct Founding {
    since_us: Micros,
    pub genesis: Genesis,
    members: BTreeMap<NodeId, Member>,
}

impl Founding {
    pub fn new(cx: &Context, genesis: Genesis, own: Hello) -> Self {
        let mut founding = Self { since_us: cx.mono_us(), genesis, members: BTreeMap::new() };
        founding.members.insert(NodeId::of(&own.profile.address), founder(own));
        founding
    }

    pub fn on_hello(&mut self, hello: Hello) -> Result<(), String> {
        let member = founder(hello);
        if let Some(other) =
            self.members.values().find(|other| other.profile.name == member.profile.name && other.id != member.id)
        {
            return Err(other.name_is_taken());
        }
        self.members.insert(member.id, member);
        Ok(())
    }

    pub fn missing(&self) -> usize {
        self.genesis.nodes.saturating_sub(self.members.len())
    }

    /// A founder that has lost its disk must not start afresh. If its cluster lives, it is called while it listens.
    pub fn is_ready(&self, cx: &Context) -> bool {
        self.missing() == 0 && cx.since(self.since_us) >= LISTEN_US
    }

    pub fn finish(self, cx: &mut Context) -> (Genesis, Roster) {
        let (cluster, version) = (cx.rng.random::<u64>().max(1), (Term::default().next(cx.rng.random()), 0));
        (
            self.genesis,
            Roster {
                cluster,
                version,
                era: 0,
                positions_since: 0,
                evicted: vec![],
                members: self.members.into_values().collect(),
            },
        )
    }
}

fn founder(hello: Hello) -> Member {
    Member { standing: Standing::Voter, role: Role::Full, ..Member::newcomer(hello.profile, hello.incarnation, 0) }
}
