//! What every part of a node needs: who it is, what time it is, and a way to act.

pub mod blob_cache;
pub mod blob_loads;
pub mod bundle;
pub mod bus;
mod io;
pub mod job;
pub mod pages;
pub mod read_budget;
mod repair;
pub mod stripe_cache;

pub use io::*;

use crate::net::PacketCost;
use crate::protocol::blob::Key;
use crate::protocol::erasure::Code;
use crate::protocol::message::{FollowerMessage, Message};
use crate::protocol::view::ClusterState;
use crate::protocol::{Reply, RequestId};
use crate::types::roster::Incarnation;
use crate::types::timeout::Timeout;
use crate::types::{Config, Micros, NodeId, Now, Profile, Release, Settings, Wave};
use blob_cache::BlobCache;
use blob_loads::{BlobLoads, LoadBlob};
use bus::{MessageBus, Route};
use job::{Job, JobId, Task};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use read_budget::ReadBudget;
use repair::RepairBudget;
use stripe_cache::StripeCache;
use wavefront_graph::{Chunk, Kinds};

pub struct Context {
    pub now: Now,
    pub me: NodeId,
    pub incarnation: Incarnation,
    pub started_us: Micros,
    pub profile: Profile,
    pub release: Release,
    pub settings: Settings,
    pub kinds: Kinds,
    pub rng: Xoshiro256PlusPlus,
    pub bus: MessageBus,
    pub packet_cost: PacketCost,
    pub repair: RepairBudget,
    pub read_budget: ReadBudget,
    pub blob_cache: BlobCache,
    pub stripe_cache: StripeCache,
    pub blob_loads: BlobLoads,
    pub outputs: Vec<Output>,
    /// How many waves like the recent ones this node's disk has room for.
    pub disk_waves: Wave,
    /// A wave of the history that no member could supply, until the next report.
    pub unreadable_wave: Option<Wave>,
    /// The last wave with which a state's blob was kept that no member has enough of.
    pub lost_wave: Wave,
    /// The latest wave in which a runner has differed from its twins or the log, and when that showed.
    pub difference: Option<(crate::protocol::message::TwinDifference, Micros)>,
    /// That of the last heartbeat.
    pub tempo: crate::protocol::message::Tempo,
    /// Until then waits are put down to a change of the leader, and not to overload.
    pub holds_until_us: Micros,
    tokens: u64,
}

impl Context {
    pub fn new(config: &Config, kinds: Kinds, now: Now) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(config.seed);
        let release = Release::of(&kinds);
        Self {
            now,
            me: NodeId::of(&config.profile.address),
            incarnation: rng.random(),
            started_us: now.mono_us,
            profile: config.profile.clone(),
            settings: config.settings.clone(),
            kinds,
            // An answer to an earlier run of this node must not pass for one to this run.
            tokens: rng.random::<u64>() >> 16,
            bus: MessageBus::new(config, release.oldest, rng.random()),
            release,
            packet_cost: PacketCost::default(),
            repair: RepairBudget::default(),
            read_budget: ReadBudget::default(),
            rng,
            blob_cache: BlobCache::default(),
            stripe_cache: StripeCache::default(),
            blob_loads: BlobLoads::default(),
            outputs: vec![],
            disk_waves: Wave::MAX,
            unreadable_wave: None,
            difference: None,
            lost_wave: 0,
            tempo: Default::default(),
            holds_until_us: 0,
        }
    }

    #[cfg(test)]
    pub fn for_tests() -> Self {
        let profile = Profile { name: "n0".into(), address: "n0".into(), http: String::new(), zone: String::new() };
        let config = Config { cluster: String::new(), profile, join: vec![], seed: 0, settings: Default::default() };
        // Making them traces each kind's state, and some tests start thousands of nodes.
        static KINDS: std::sync::LazyLock<Kinds> = std::sync::LazyLock::new(Kinds::standard);
        Self::new(&config, KINDS.clone(), Now { mono_us: 0, wall_ms: 0 })
    }

    pub fn mono_us(&self) -> Micros {
        self.now.mono_us
    }

    pub fn since(&self, then_us: Micros) -> Micros {
        self.now.mono_us.saturating_sub(then_us)
    }

    /// How long that is in a cluster of this size.
    pub fn allow(&self, timeout: Timeout) -> Micros {
        self.bus.net.slack.allow(timeout)
    }

    pub fn is_past(&self, then_us: Micros, timeout: Timeout) -> bool {
        self.since(then_us) > self.allow(timeout)
    }

    /// Whether the cluster is so large that bulk work keeps out of the way of live waves, though that makes it wait.
    pub fn spares_live_path(&self) -> bool {
        self.bus.net.members.len() >= self.settings.live_path_from_nodes
    }

    pub fn is_holding(&self) -> bool {
        self.mono_us() < self.holds_until_us
    }

    /// A number higher than the last.
    pub fn token(&mut self) -> u64 {
        self.tokens += 1;
        self.tokens
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.bus.send(to, message);
    }

    pub fn tell_leader(&mut self, cluster_state: &ClusterState, message: FollowerMessage) {
        // Every write of its shard waits for an offer.
        let is_offer = matches!(message, FollowerMessage::Offer(_) | FollowerMessage::LabelledOffer(..));
        let route = if is_offer { Route::Direct } else { Route::Root };
        self.bus.send_by(route, cluster_state.view.leader, Message::ToLeader(cluster_state.view.term, message));
    }

    pub fn output(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn reply(&mut self, id: RequestId, reply: Reply) {
        self.outputs.push(Output::Reply { id, reply });
    }

    pub(crate) fn work<T: Task>(&mut self, task: T) -> JobId {
        let id = JobId(self.token());
        if T::IS_A_RUNNERS {
            self.bus.on_job_begun(id);
        }
        self.outputs.push(Output::Work(Job::new(id, task, self.kinds.clone())));
        id
    }

    /// Sets a job to join and code the parts of a blob, unless they are few or it has done so.
    pub fn prepare_blob(&mut self, key: Key, parts: &[Chunk], code: Code) {
        if !self.blob_loads.renew(key, self.now.mono_us) && blob_loads::needs_job(parts) {
            let job = self.work(LoadBlob(parts.to_vec(), code));
            self.blob_loads.begin(key, job, self.now.mono_us);
        }
    }

    pub fn debug(&mut self, name: &'static str, detail: String) {
        self.outputs.push(Output::Event(Event { name, level: Level::Debug, detail }));
    }

    pub fn info(&mut self, name: &'static str, detail: String) {
        self.outputs.push(Output::Event(Event { name, level: Level::Info, detail }));
    }

    pub fn warn(&mut self, name: &'static str, detail: String) {
        self.outputs.push(Output::Event(Event { name, level: Level::Warn, detail }));
    }
}
