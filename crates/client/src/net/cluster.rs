//! What a client's parts share: the nodes' addresses, their standing, and a clock.

use super::Options;
use super::credentials::{Credentials, Stamp};
use super::error::{Error, Failure};
use crate::logic::{Micros, NodeIndex, Routes};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout, timeout_at};
use tonic::metadata::{Ascii, MetadataValue};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status};
use wavefront_proto::wavefront_client::WavefrontClient;
use wavefront_proto::{ListNodesRequest, Nodes};

pub type Stub = WavefrontClient<InterceptedService<Channel, Stamp>>;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Pings find a connection whose other end is gone without a word.
const PING_EVERY: Duration = Duration::from_secs(20);
/// A snapshot of a large graph is one message.
const RESPONSE_BYTES_MAX: usize = 2 << 30;
const CALL_PATIENCE_MIN: Duration = Duration::from_millis(350);
const LARGE_CALL_PATIENCE_MIN: Duration = Duration::from_secs(3);
const CALL_PAUSE: Duration = Duration::from_millis(20);
const SURVEY_EVERY: Duration = Duration::from_secs(1);
/// Blamed nodes that one survey asks whether they are well again.
const PROBES_MAX: usize = 8;
/// Advertised addresses that are tried at a time, until one has answered.
const SCOUTS: usize = 3;
/// A search for a ready node asks another this often, without waiting for the earlier ones.
const SEARCH_STEP: Duration = Duration::from_millis(50);
/// How long writers stay spread out after a node last called itself crowded.
const SPREAD_US: Micros = 60_000_000;

pub struct Cluster {
    started: Instant,
    call_timeout: Duration,
    state: Mutex<State>,
}

pub struct State {
    pub routes: Routes,
    nodes: Vec<Node>,
    by_address: HashMap<String, NodeIndex>,
    spread_until: Micros,
    credentials: Option<Credentials>,
    /// Goes with every call, and a node of another cluster refuses that.
    cluster_id: Option<MetadataValue<Ascii>>,
}

struct Node {
    address: String,
    endpoint: Endpoint,
    /// For single calls. Each stream has a connection of its own, so that a slow one holds up no other.
    shared: Option<Stub>,
}

impl Node {
    fn new(address: &str, credentials: Option<&Credentials>) -> Result<Self, Error> {
        let scheme = if credentials.is_some() { "https://" } else { "http://" };
        let address = address.trim_start_matches(scheme).trim_end_matches('/').to_owned();
        if address.contains("://") {
            return Err(Error::Invalid(format!("cannot use {address}: https goes with credentials, and http without")));
        }
        let endpoint = Endpoint::from_shared(format!("{scheme}{address}")).ok();
        let endpoint = endpoint.filter(|endpoint| endpoint.uri().port().is_some());
        let endpoint =
            endpoint.ok_or_else(|| Error::Invalid(format!("{address:?} is not an address: use host:port")))?;
        let mut endpoint = endpoint.connect_timeout(CONNECT_TIMEOUT).http2_keep_alive_interval(PING_EVERY);
        if let Some(credentials) = credentials {
            let tls = credentials.tls(endpoint.uri().host().unwrap_or_default()).timeout(CONNECT_TIMEOUT);
            endpoint =
                endpoint.tls_config(tls).map_err(|cause| Error::Invalid(format!("no TLS to {address}: {cause:?}")))?;
        }
        Ok(Self { address, endpoint, shared: None })
    }
}

impl State {
    /// A new connection, made when it is first used.
    pub fn dial(&self, node: NodeIndex) -> Stub {
        let stamp = Stamp::new(self.credentials.as_ref(), self.cluster_id.clone());
        WavefrontClient::with_interceptor(self.nodes[node].endpoint.connect_lazy(), stamp)
            .max_decoding_message_size(RESPONSE_BYTES_MAX)
    }

    fn shared(&mut self, node: NodeIndex) -> Stub {
        let stub = self.nodes[node].shared.take().unwrap_or_else(|| self.dial(node));
        self.nodes[node].shared.insert(stub).clone()
    }

    /// Behind a load balancer, a new connection may lead to a better node.
    fn hang_up(&mut self, node: NodeIndex) {
        self.nodes[node].shared = None;
    }

    pub fn cluster_id(&self) -> &str {
        self.cluster_id.as_ref().and_then(|id| id.to_str().ok()).unwrap_or_default()
    }

    fn pin(&mut self, cluster_id: &str) -> Result<(), Error> {
        let id = cluster_id.parse().map_err(|_| Error::Invalid(format!("{cluster_id:?} is not a cluster's id")))?;
        self.cluster_id = Some(id);
        (0..self.nodes.len()).for_each(|node| self.hang_up(node));
        Ok(())
    }

    /// A node that is too old to refuse a call for another cluster shows itself by its list.
    fn is_own(&self, list: &Nodes) -> bool {
        list.cluster_id.eq_ignore_ascii_case(self.cluster_id())
    }

    pub fn handle_crowded(&mut self, now: Micros) {
        self.spread_until = self.spread_until.max(now + SPREAD_US);
        self.routes.set_spread(true);
    }

    fn learn(&mut self, now: Micros, list: &Nodes) {
        let mut leader = None;
        for listed in &list.nodes {
            let Some(node) = self.find_or_add(&listed.address) else { continue };
            if !listed.up && !self.routes.is_blamed(node) {
                self.routes.handle_lost(now, node);
            }
            leader = leader.or(listed.is_leader.then_some(node));
        }
        if leader.is_some() {
            self.routes.set_leader(leader);
        }
    }

    fn find_or_add(&mut self, address: &str) -> Option<NodeIndex> {
        if !self.by_address.contains_key(address) {
            self.nodes.push(Node::new(address, self.credentials.as_ref()).ok()?);
            self.by_address.insert(address.into(), self.routes.add_node());
        }
        self.by_address.get(address).copied()
    }
}

impl Cluster {
    /// Returns once a node is ready and has named the others.
    pub async fn connect(cluster_id: Option<&str>, addresses: &[String], options: Options) -> Result<Arc<Self>, Error> {
        let Options { spread, call_timeout, credentials } = options;
        let nodes =
            addresses.iter().map(|address| Node::new(address, credentials.as_ref())).collect::<Result<Vec<_>, _>>()?;
        if nodes.is_empty() {
            return Err(Error::Invalid("give the address of at least one node".into()));
        }
        let by_address = nodes.iter().map(|node| node.address.clone()).zip(0..).collect();
        let mut routes = Routes::new(nodes.len(), random());
        routes.set_spread(spread);
        routes.keep_to_given(true);
        let spread_until = if spread { Micros::MAX } else { 0 };
        let mut state = State { routes, nodes, by_address, spread_until, credentials, cluster_id: None };
        cluster_id.map_or(Ok(()), |id| state.pin(id))?;
        let cluster = Arc::new(Self { started: Instant::now(), call_timeout, state: Mutex::new(state) });
        let list = cluster.call(list_nodes).await?;
        if cluster_id.is_none() && !list.cluster_id.is_empty() {
            cluster.lock().pin(&list.cluster_id)?;
        }
        if !cluster.lock().is_own(&list) {
            return Err(Error::OtherCluster("the node that answered does not tell its cluster's id".into()));
        }
        cluster.lock().learn(cluster.now(), &list);
        // The first sinks stay where they start, so it is worth a moment to know whether they may use all nodes.
        let scout = cluster.clone();
        let _ = timeout(SEARCH_STEP, tokio::spawn(async move { scout.try_advertised(0).await })).await;
        tokio::spawn(keep_surveying(Arc::downgrade(&cluster)));
        Ok(cluster)
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    pub fn instant(&self, at: Micros) -> Instant {
        self.started + Duration::from_micros(at)
    }

    /// Makes a call that is safe to repeat, on one node after another. A node that is only slow can still win.
    pub async fn call<T, F>(&self, request: impl Fn(Stub) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        self.call_with(CALL_PATIENCE_MIN, request).await
    }

    /// For a call that may cost a node much, so that it is not soon made on a second one too.
    pub async fn call_large<T, F>(&self, request: impl Fn(Stub) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        self.call_with(LARGE_CALL_PATIENCE_MIN, request).await
    }

    async fn call_with<T, F>(&self, patience_min: Duration, request: impl Fn(Stub) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let give_up_at = Instant::now() + self.call_timeout;
        let mut patience = patience_min.max(Duration::from_micros(self.lock().routes.patience_us(self.now())));
        let mut open = FuturesUnordered::new();
        loop {
            let node = self.lock().routes.for_sink(0);
            let stub = self.lock().shared(node);
            open.push(request(stub).map(move |answer| (node, answer.map_err(Failure::from))));
            let outcome = timeout_at(give_up_at.min(Instant::now() + patience), open.next()).await;
            let (node, cause) = match outcome.ok().flatten() {
                Some((_, Ok(response))) => return Ok(response.into_inner()),
                Some((_, Err(Failure::Final(error)))) => return Err(error),
                Some((node, Err(Failure::Refused(cause)))) => {
                    self.lock().routes.handle_refused(self.now(), node);
                    (node, cause)
                }
                Some((node, Err(Failure::Lost(cause)))) => {
                    self.lock().routes.handle_lost(self.now(), node);
                    (node, cause)
                }
                Some((node, Err(Failure::OtherCluster(cause)))) => {
                    if self.lock().routes.handle_other_cluster(self.now(), node) {
                        return Err(Error::OtherCluster(cause));
                    }
                    (node, cause)
                }
                None => {
                    self.lock().routes.handle_silence(self.now(), node);
                    patience = (patience * 2).min(self.call_timeout);
                    (node, "no answer".into())
                }
            };
            self.lock().hang_up(node);
            if Instant::now() + CALL_PAUSE >= give_up_at {
                return Err(Error::Unreachable(format!("{}: {cause}", self.lock().nodes[node].address)));
            }
            sleep(CALL_PAUSE).await;
        }
    }

    /// Asks ever more nodes until one says that it is ready.
    pub async fn find_ready(&self) -> NodeIndex {
        let (mut open, mut steps, mut turn) =
            (FuturesUnordered::new(), interval(SEARCH_STEP), random() as u32 as usize);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(ready) = open.next() => if let Some(node) = ready {
                    return node;
                },
                _ = steps.tick() => {
                    let state = &mut *self.lock();
                    turn = (turn + 1) % state.routes.usable();
                    let answer = timeout(SURVEY_EVERY, list_nodes(state.shared(turn)));
                    open.push(answer.map(move |answer| matches!(answer, Ok(Ok(_))).then_some(turn)));
                }
            }
        }
    }

    /// Lets the client use the addresses that nodes advertise, once one of them is seen to lead to its cluster.
    async fn try_advertised(&self, turn: usize) {
        let mut answers: FuturesUnordered<_> = {
            let state = self.lock();
            let untried = state.routes.usable()..state.nodes.len();
            let some =
                untried.clone().cycle().skip(turn * SCOUTS % untried.len().max(1)).take(SCOUTS.min(untried.len()));
            let ask = |node| {
                let mut stub = state.dial(node);
                timeout(CONNECT_TIMEOUT, async move { stub.list_nodes(ListNodesRequest {}).await })
            };
            some.map(ask).collect()
        };
        while let Some(answer) = answers.next().await {
            if matches!(answer, Ok(Ok(list)) if self.lock().is_own(list.get_ref())) {
                return self.lock().routes.keep_to_given(false);
            }
        }
    }

    /// Learns the members and the leader from the node in use, and asks some blamed nodes whether they are well.
    async fn survey(&self, turn: usize) {
        let (in_use, asked) = {
            let state = &mut *self.lock();
            state.routes.set_spread(self.now() < state.spread_until);
            let (in_use, count) = (state.routes.for_sink(0), state.routes.usable());
            let others = (0..count).map(|at| (at + turn * PROBES_MAX) % count).filter(|&node| node != in_use);
            let blamed: Vec<_> = others.filter(|&node| state.routes.is_blamed(node)).take(PROBES_MAX).collect();
            (in_use, blamed.into_iter().chain([in_use]).map(|node| (node, state.shared(node))).collect::<Vec<_>>())
        };
        let ask = |(node, stub)| async move {
            let outcome = timeout(SURVEY_EVERY, list_nodes(stub)).await;
            let state = &mut *self.lock();
            match outcome {
                Ok(Ok(list)) if !state.is_own(list.get_ref()) => state.routes.handle_lost(self.now(), node),
                Ok(Ok(list)) if node == in_use => state.learn(self.now(), list.get_ref()),
                Ok(Ok(_)) => state.routes.handle_served(self.now(), node),
                _ => {
                    state.hang_up(node);
                    if node == in_use {
                        state.routes.handle_silence(self.now(), node);
                    }
                }
            }
        };
        futures_util::future::join_all(asked.into_iter().map(ask)).await;
    }
}

/// Fails unless the node is ready.
async fn list_nodes(mut stub: Stub) -> Result<Response<Nodes>, Status> {
    let list = stub.list_nodes(ListNodesRequest {}).await?;
    if list.get_ref().ready { Ok(list) } else { Err(Status::unavailable("the node is not ready")) }
}

async fn keep_surveying(cluster: Weak<Cluster>) {
    for turn in 0.. {
        sleep(SURVEY_EVERY).await;
        let Some(cluster) = cluster.upgrade() else { return };
        tokio::join!(cluster.survey(turn), cluster.try_advertised(turn + 1));
    }
}

pub fn random() -> u64 {
    getrandom::u64().expect("the system has a source of randomness")
}
