//! What a client's parts share: the nodes' addresses, their standing, and a clock.

mod survey;

use super::Options;
use super::credentials::{Credentials, Stamp};
use super::error::{Error, Failure};
use super::keys::NameCaches;
use super::pulse::{Pulse, WithPulse};
use crate::logic::{Micros, NodeIndex, Routes};
use futures_util::FutureExt;
use futures_util::future::select_all;
use parking_lot::{Mutex, MutexGuard};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};
use tonic::metadata::{Ascii, MetadataValue};
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status};
use wavefront_proto::Nodes;
use wavefront_proto::wavefront_client::WavefrontClient;

pub type Stub = WavefrontClient<InterceptedService<WithPulse, Stamp>>;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Pings find a connection whose other end is gone without a word.
const PING_EVERY: Duration = Duration::from_secs(20);
/// A snapshot of a large graph is one message.
const RESPONSE_BYTES_MAX: usize = 2 << 30;
const CALL_PATIENCE_MIN: Duration = Duration::from_millis(350);
const LARGE_CALL_PATIENCE_MIN: Duration = Duration::from_secs(3);
const CALL_PAUSE: Duration = Duration::from_millis(20);
/// How long writers stay spread out after a node last called itself crowded.
const SPREAD_US: Micros = 60_000_000;

pub struct Cluster {
    started: Instant,
    call_timeout: Duration,
    state: Mutex<ClusterState>,
    pub(super) name_caches: Mutex<NameCaches>,
}

pub struct ClusterState {
    pub routes: Routes,
    /// Empty until a node has made a writer try again.
    pub last_deferral: String,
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
    is_advertised: bool,
    /// For single calls. Each stream has a connection of its own, so that a slow one holds up no other.
    shared: Option<Channel>,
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
        Ok(Self { address, endpoint, is_advertised: false, shared: None })
    }
}

impl ClusterState {
    /// A new connection, made when it is first used.
    pub fn dial(&self, node: NodeIndex) -> Stub {
        self.dial_with(node, Pulse::default())
    }

    pub fn dial_with(&self, node: NodeIndex, pulse: Pulse) -> Stub {
        self.stub(WithPulse(self.nodes[node].endpoint.connect_lazy(), pulse))
    }

    fn shared(&mut self, node: NodeIndex) -> Stub {
        self.shared_with(node, Pulse::default())
    }

    fn shared_with(&mut self, node: NodeIndex, pulse: Pulse) -> Stub {
        let Node { shared, endpoint, .. } = &mut self.nodes[node];
        let channel = shared.get_or_insert_with(|| endpoint.connect_lazy()).clone();
        self.stub(WithPulse(channel, pulse))
    }

    fn stub(&self, channel: WithPulse) -> Stub {
        let stamp = Stamp::new(self.credentials.as_ref(), self.cluster_id.clone());
        WavefrontClient::with_interceptor(channel, stamp).max_decoding_message_size(RESPONSE_BYTES_MAX)
    }

    /// Whether a new connection may lead to a better node. One to a node's own address would only cost it a handshake.
    pub fn may_be_a_balancer(&self, node: NodeIndex) -> bool {
        !self.nodes[node].is_advertised
    }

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
        let (mut leader, mut is_listed) = (None, vec![false; self.nodes.len() + list.nodes.len()]);
        for listed in &list.nodes {
            let Some(node) = self.find_or_add(&listed.address) else { continue };
            (self.nodes[node].is_advertised, is_listed[node]) = (true, true);
            self.routes.handle_listed(node);
            self.routes.set_zone(node, &listed.zone);
            if !listed.up && !self.routes.is_blamed(node) {
                self.routes.handle_lost(now, node);
            }
            leader = leader.or(listed.is_leader.then_some(node));
        }
        for (node, is_listed) in is_listed.into_iter().enumerate().take(self.nodes.len()) {
            if self.nodes[node].is_advertised && !is_listed {
                self.routes.handle_left(now, node);
                self.hang_up(node);
            }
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
        let mut state = ClusterState {
            routes,
            nodes,
            by_address,
            spread_until,
            credentials,
            cluster_id: None,
            last_deferral: String::new(),
        };
        cluster_id.map_or(Ok(()), |id| state.pin(id))?;
        let cluster = Arc::new(Self {
            started: Instant::now(),
            call_timeout,
            state: Mutex::new(state),
            name_caches: Mutex::default(),
        });
        let list = cluster.call(survey::list_nodes).await?;
        if cluster_id.is_none() && !list.cluster_id.is_empty() {
            cluster.lock().pin(&list.cluster_id)?;
        }
        if !cluster.lock().is_own(&list) {
            return Err(Error::OtherCluster("the node that answered does not tell its cluster's id".into()));
        }
        cluster.lock().learn(cluster.now(), &list);
        survey::start(&cluster).await;
        Ok(cluster)
    }

    pub fn lock(&self) -> MutexGuard<'_, ClusterState> {
        self.state.lock()
    }

    pub fn now(&self) -> Micros {
        self.micros(Instant::now())
    }

    pub fn micros(&self, at: Instant) -> Micros {
        at.duration_since(self.started).as_micros() as Micros
    }

    pub fn instant(&self, at: Micros) -> Instant {
        self.started + Duration::from_micros(at)
    }

    /// Makes a call that is safe to repeat, on one node after another. A node that is only slow can still win,
    /// and an answer that is arriving gets all the time that it needs.
    pub async fn call<T, F>(&self, request: impl Fn(Stub) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        self.call_with(CALL_PATIENCE_MIN, request).await
    }

    /// Makes a call of which no copy takes effect once it has returned. `saved` is a wave that is known to be so.
    pub async fn command<F>(&self, saved: u64, request: impl Fn(Stub, Option<u64>) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<Response<wavefront_proto::Done>, Status>>,
    {
        let mut as_of = Some(saved);
        while as_of.is_some() {
            as_of = self.call(|stub| request(stub, as_of)).await?.again_as_of;
        }
        Ok(())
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
        let mut give_up_at = Instant::now() + self.call_timeout;
        let mut patience = patience_min.max(Duration::from_micros(self.lock().routes.patience_us(self.now())));
        let mut open = Vec::new();
        loop {
            let node = self.lock().routes.for_sink(0);
            let pulse = Pulse::default();
            let stub = self.lock().shared_with(node, pulse.clone());
            open.push((pulse, Box::pin(request(stub).map(move |answer| (node, answer.map_err(Failure::from))))));
            let outcome = loop {
                let first = select_all(open.iter_mut().map(|(_, answer)| answer)).map(|(answer, at, _)| (answer, at));
                if let Ok((answer, at)) = timeout_at(give_up_at.min(Instant::now() + patience), first).await {
                    drop(open.remove(at));
                    break Some(answer);
                }
                let Some(arriving) = open.iter().position(|(pulse, _)| pulse.take().is_some()) else { break None };
                // The others would only take its share of the link.
                open = vec![open.swap_remove(arriving)];
                give_up_at = Instant::now() + self.call_timeout;
            };
            let (node, cause) = match outcome {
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
                    self.lock().hang_up(node);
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
            if self.lock().may_be_a_balancer(node) {
                self.lock().hang_up(node);
            }
            if Instant::now() + CALL_PAUSE >= give_up_at {
                return Err(Error::Unreachable(format!("{}: {cause}", self.lock().nodes[node].address)));
            }
            sleep(CALL_PAUSE).await;
        }
    }
}

pub fn random() -> u64 {
    getrandom::u64().expect("the system has a source of randomness")
}
