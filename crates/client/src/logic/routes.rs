//! What one client knows of the nodes: which to use, and how long to wait for it.

use super::{Micros, scatter};

/// A node's place in the client's list.
pub type NodeIndex = usize;

/// Long enough to sit out a hiccup, and short enough that a stopped node costs its clients under 600 ms.
pub(super) const PATIENCE_US_MIN: Micros = 250_000;
/// Of the 5 s that a writer may wait, this leaves the next node the 2 s that the cluster may need.
const PATIENCE_US_MAX: Micros = 3_000_000;
/// How fast a slow answer is forgotten.
const SLOWEST_HALF_LIFE_US: Micros = 1_000_000;
/// A node that refused is alive, so it is tried again before one that went silent up to this much earlier.
const SILENCE_PENALTY_US: Micros = 1_000_000;

/// For this long a stranger at every given address may be a load balancer's stale entry, or a tunnel being moved.
const OTHER_CLUSTER_US: Micros = 10_000_000;

/// One client writes to no more nodes than this, so that its batches share messages in a large cluster too.
const WRITE_NODES_MAX: u64 = 8;

#[derive(Clone, Copy, Debug, Default)]
struct Health {
    /// 0 for a node in good standing. Otherwise it rises with the time of the last failure, and the lowest is tried first.
    blame: Micros,
    served_at: Option<Micros>,
    /// Since when only other clusters have answered here.
    foreign_since: Option<Micros>,
    /// The cluster no longer lists it.
    has_left: bool,
    /// Its place among the zones.
    zone: usize,
}

/// Chooses nodes for the writers and sinks of one client, so that a failure which one of them meets spares the others.
///
/// Blame never expires, since going back to a stopped node would cost another time-out. It ends when the node serves
/// something, and a blamed node is used only while all are blamed.
#[derive(Clone, Debug)]
pub struct Routes {
    nodes: Vec<Health>,
    /// How many of them, from the first on, the client began with. It has learnt of the others.
    given: usize,
    /// Whether it uses no others, as they may be out of its reach.
    keeps_to_given: bool,
    zones: Vec<String>,
    seed: u64,
    leader: Option<NodeIndex>,
    spread: bool,
    version: u64,
    slowest_us: Micros,
    slowest_at: Micros,
}

impl Routes {
    /// Routes over `nodes` nodes, at least one. Clients with different seeds choose different nodes.
    pub fn new(nodes: usize, seed: u64) -> Self {
        assert!(nodes > 0, "a client needs a node");
        let (given, nodes) = (nodes, vec![Health::default(); nodes]);
        Self {
            nodes,
            given,
            keeps_to_given: false,
            zones: vec![String::new()],
            seed,
            leader: None,
            spread: false,
            version: 0,
            slowest_us: 0,
            slowest_at: 0,
        }
    }

    pub fn add_node(&mut self) -> NodeIndex {
        self.nodes.push(Health::default());
        self.version += 1;
        self.nodes.len() - 1
    }

    /// Behind a tunnel or a load balancer, the addresses that nodes advertise lead nowhere, or to strangers.
    pub fn keep_to_given(&mut self, keeps: bool) {
        self.version += u64::from(self.keeps_to_given != keeps);
        self.keeps_to_given = keeps;
    }

    /// How many nodes, from the first on, may be chosen.
    pub fn usable(&self) -> usize {
        if self.keeps_to_given { self.given } else { self.nodes.len() }
    }

    /// Those of the usable nodes that are worth a try. The given ones always are: they are the way back to the cluster.
    pub fn members(&self) -> impl Iterator<Item = NodeIndex> + Clone {
        (0..self.usable()).filter(|&node| node < self.given || !self.nodes[node].has_left)
    }

    pub fn handle_listed(&mut self, node: NodeIndex) {
        self.version += u64::from(std::mem::take(&mut self.nodes[node].has_left));
    }

    pub fn set_zone(&mut self, node: NodeIndex, zone: &str) {
        self.nodes[node].zone = self.zones.iter().position(|known| known == zone).unwrap_or_else(|| {
            self.zones.push(zone.into());
            self.zones.len() - 1
        });
    }

    /// A list of the cluster's nodes lacks this one, which an earlier list had.
    pub fn handle_left(&mut self, now: Micros, node: NodeIndex) {
        if !std::mem::replace(&mut self.nodes[node].has_left, true) || node < self.given {
            self.handle_lost(now, node);
        }
    }

    /// Changes whenever a choice of node may have changed.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Going straight to the leader saves a hop.
    pub fn set_leader(&mut self, leader: Option<NodeIndex>) {
        self.version += u64::from(self.leader != leader);
        self.leader = leader;
    }

    /// Whether writers spread over several nodes, to spare the leader. Otherwise they share one node.
    pub fn set_spread(&mut self, spread: bool) {
        self.version += u64::from(self.spread != spread);
        self.spread = spread;
    }

    pub fn is_blamed(&self, node: NodeIndex) -> bool {
        self.nodes[node].blame != 0
    }

    /// The node acknowledged a write, sent a frame or said that it is ready.
    pub fn handle_served(&mut self, now: Micros, node: NodeIndex) {
        self.version += u64::from(self.is_blamed(node));
        self.nodes[node] = Health { blame: 0, served_at: Some(now), foreign_since: None, ..self.nodes[node] };
    }

    /// The node answered that it cannot serve now.
    pub fn handle_refused(&mut self, now: Micros, node: NodeIndex) {
        self.nodes[node].foreign_since = None;
        self.blame(node, now + 1);
    }

    /// A node of another cluster answered. Returns whether the client's own is gone from all the given addresses.
    pub fn handle_other_cluster(&mut self, now: Micros, node: NodeIndex) -> bool {
        self.handle_lost(now, node);
        self.nodes[node].foreign_since.get_or_insert(now);
        let is_old = |at: Micros| at + OTHER_CLUSTER_US <= now;
        self.nodes[..self.given].iter().all(|node| node.foreign_since.is_some_and(is_old))
            && self.nodes.iter().all(|node| node.served_at.is_none_or(is_old))
    }

    /// The connection to the node broke or could not be made.
    pub fn handle_lost(&mut self, now: Micros, node: NodeIndex) {
        self.blame(node, now + SILENCE_PENALTY_US);
    }

    /// A request got no answer. That is held against the node only if it served nothing else lately.
    pub fn handle_silence(&mut self, now: Micros, node: NodeIndex) {
        if self.nodes[node].served_at.is_none_or(|at| at + PATIENCE_US_MIN / 2 <= now) {
            self.handle_lost(now, node);
        }
    }

    fn blame(&mut self, node: NodeIndex, blame: Micros) {
        self.nodes[node].blame = self.nodes[node].blame.max(blame);
        self.version += 1;
    }

    /// The node for the writer with this key.
    pub fn for_writer(&self, key: u64) -> NodeIndex {
        if !self.spread {
            return self.choose(0, true);
        }
        // Whoever names so many nodes has chosen them, as for being near. Fewer only lead to the cluster.
        let count = if self.given as u64 >= WRITE_NODES_MAX { self.given } else { self.usable() } as u64;
        let ways = count.min(WRITE_NODES_MAX);
        let way = key % ways;
        // Neighbours in the list tend to share a machine.
        let home = ((self.seed % count + way * count / ways) % count) as NodeIndex;
        if self.is_blamed(home) || self.nodes[home].has_left { self.in_place_of(home, way) } else { home }
    }

    /// The node for the sink with this key. Only the sink of key 0 goes to the leader, so that many sinks spread out.
    pub fn for_sink(&self, key: u64) -> NodeIndex {
        self.choose(key, key == 0 && !self.spread)
    }

    fn draw(&self, key: u64, node: NodeIndex) -> u64 {
        scatter(scatter(self.seed, key), node as u64)
    }

    fn choose(&self, key: u64, prefer_leader: bool) -> NodeIndex {
        let leader = self.leader.filter(|leader| prefer_leader && *leader < self.usable());
        let home = leader.or_else(|| self.members().min_by_key(|&node| self.draw(key, node)));
        let home = home.expect("there is at least one node");
        if self.is_blamed(home) { self.in_place_of(home, key) } else { home }
    }

    /// A sink stays where it has moved to, so a neighbour comes first. Once that has failed too, their zone may have.
    fn in_place_of(&self, home: NodeIndex, key: u64) -> NodeIndex {
        let is_near = |node: NodeIndex| self.nodes[node].zone == self.nodes[home].zone;
        let is_zone_doubted = self.members().any(|node| node != home && is_near(node) && self.is_blamed(node));
        // When a follower fails to serve, the cause may be a stopped leader: it is the last one to move to.
        let order = |&node: &NodeIndex| {
            (self.nodes[node].blame, Some(node) == self.leader, is_near(node) == is_zone_doubted, self.draw(key, node))
        };
        self.members().min_by_key(order).expect("there is at least one node")
    }

    pub(super) fn handle_latency(&mut self, now: Micros, latency_us: Micros) {
        if latency_us >= self.slowest_us(now) {
            (self.slowest_us, self.slowest_at) = (latency_us, now);
        }
    }

    /// The slowest recent acknowledgement. A mean would not do: a wave's answers come together and hide the spread.
    fn slowest_us(&self, now: Micros) -> Micros {
        let age = now.saturating_sub(self.slowest_at);
        let halved = self.slowest_us >> (age / SLOWEST_HALF_LIFE_US).min(63);
        halved - halved * (age % SLOWEST_HALF_LIFE_US) / (2 * SLOWEST_HALF_LIFE_US)
    }

    /// How long to wait for an acknowledgement before trying again.
    pub fn patience_us(&self, now: Micros) -> Micros {
        (2 * self.slowest_us(now)).clamp(PATIENCE_US_MIN, PATIENCE_US_MAX)
    }
}
