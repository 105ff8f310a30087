//! The entry point.

use super::aliases::DIRECTORY;
use super::cluster::{Cluster, Stub, random};
use super::frame::Names;
use super::writer::Pump;
use super::{Credentials, Error, Frame, Sink, Source, Writer};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};
use wavefront_graph::{Data, Graph, Kinds, RuleSet};
use wavefront_proto::{DropSinkRequest, GetGraphRequest, Numbers, ReadRequest, ResolveRequest};

#[derive(Clone, Debug)]
pub struct Options {
    /// Spreads writers and sinks over the nodes from the start. Otherwise they use the leader, which saves a hop, until
    /// it reports that it is crowded.
    pub spread: bool,
    /// How long to keep trying to connect, resolve, read or commit, while no answer is arriving. Writers and sinks
    /// never give up.
    pub call_timeout: Duration,
    /// With these, the client speaks only TLS.
    pub credentials: Option<Credentials>,
}

impl Default for Options {
    fn default() -> Self {
        Self { spread: false, call_timeout: Duration::from_secs(10), credentials: None }
    }
}

/// A connection to a whole cluster. Clones share it. It needs a tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(super) cluster: Arc<Cluster>,
    pump: Pump,
    sinks_made: Arc<AtomicU64>,
    pub(super) keys: Vec<u64>,
    pub(super) only: Vec<i32>,
}

impl Client {
    /// Takes the `host:port` of one or more nodes, and learns the others from the first that is ready. From then on
    /// it talks only to that node's cluster.
    pub async fn connect(addresses: impl IntoIterator<Item: Into<String>>) -> Result<Self, Error> {
        Self::connect_with(addresses, Options::default()).await
    }

    pub async fn connect_with(
        addresses: impl IntoIterator<Item: Into<String>>,
        options: Options,
    ) -> Result<Self, Error> {
        Cluster::connect(None, &strings(addresses), options).await.map(Self::of)
    }

    /// Connects only to the cluster with this [id](Self::cluster_id), whoever answers at the addresses.
    pub async fn connect_to(
        cluster_id: &str,
        addresses: impl IntoIterator<Item: Into<String>>,
        options: Options,
    ) -> Result<Self, Error> {
        Cluster::connect(Some(cluster_id), &strings(addresses), options).await.map(Self::of)
    }

    fn of(cluster: Arc<Cluster>) -> Self {
        Self { pump: Pump::start(cluster.clone()), cluster, sinks_made: Arc::default(), keys: vec![], only: vec![] }
    }

    /// Drawn when the cluster was founded or restored. Keep it with a sink's position or a writer's `seq`.
    pub fn cluster_id(&self) -> String {
        self.cluster.lock().cluster_id().into()
    }

    /// Looks up one source, and checks that it takes `T`.
    pub async fn source<T: Data>(&self, name: &str) -> Result<Source<T>, Error> {
        if name.contains('*') {
            return Err(Error::Invalid(format!("{name:?} is a pattern: use `sources` for that")));
        }
        Ok(self.sources(name).await?.swap_remove(0))
    }

    /// Looks up all sources that match, in the graph's order, and checks that they take `T`.
    pub async fn sources<T: Data>(&self, pattern: &str) -> Result<Vec<Source<T>>, Error> {
        let resolve = |mut stub: Stub| async move {
            stub.resolve(ResolveRequest { patterns: strings([pattern]), with_survey: false }).await
        };
        let found = self.cluster.call(resolve).await?;
        DIRECTORY.lock().add_signals(&found);
        let mut sources = found.signals.into_iter().filter(|signal| signal.is_source).peekable();
        if sources.peek().is_none() {
            return Err(Error::Invalid(format!("{pattern:?} matches only reactors, and only sources can be written")));
        }
        sources.map(|signal| Source::new(found.graph, signal)).collect()
    }

    /// A writer under a new, random name, which the cluster keeps for ever.
    pub fn writer(&self) -> Writer {
        self.named_writer(&format!("{:016x}", random()), 1)
    }

    /// A writer for a program that runs often. The cluster forgets its name after `lifetime`, and then refuses its
    /// batches, saved or not, so the lifetime must be far longer than any outage that the program waits out.
    pub fn writer_for(&self, lifetime: Duration) -> Writer {
        let end = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_add(lifetime);
        self.named_writer(&format!("{:016x}@until-{}", random(), end.as_millis()), 1)
    }

    /// A writer whose next batch is `next_seq`. A program that keeps this number with its input can send its last
    /// batches again after a restart, and each still counts once.
    pub fn named_writer(&self, name: &str, next_seq: u64) -> Writer {
        self.pump.writer(name, next_seq)
    }

    /// A clone whose reads and sinks get only these keys of keyed signals, or all with none.
    #[must_use]
    pub fn with_keys(&self, keys: impl IntoIterator<Item = u64>) -> Self {
        Self { keys: keys.into_iter().collect(), ..self.clone() }
    }

    /// A clone whose reads and sinks get only the keys and the plain signals with such a value, or all with none.
    #[must_use]
    pub fn with_only(&self, only: impl IntoIterator<Item = super::Only>) -> Self {
        Self { only: only.into_iter().map(i32::from).collect(), ..self.clone() }
    }

    /// A sink for the signals that match. It subscribes when its first frame is asked for.
    pub fn sink(&self, patterns: impl IntoIterator<Item: Into<String>>) -> Sink {
        Sink::new(
            self.cluster.clone(),
            self.sinks_made.fetch_add(1, Relaxed),
            strings(patterns),
            self.keys.clone(),
            self.only.clone(),
        )
    }

    /// Forgets a named sink's position, and lets go of the history that was kept for it.
    pub async fn drop_sink(&self, name: &str) -> Result<(), Error> {
        let request = |as_of| DropSinkRequest { sink: name.into(), as_of };
        self.cluster.command(0, |mut stub: Stub, as_of| async move { stub.drop_sink(request(as_of)).await }).await
    }

    /// A snapshot that is no older than any wave acknowledged or emitted before this call.
    pub async fn read(&self, patterns: impl IntoIterator<Item: Into<String>>) -> Result<Frame, Error> {
        self.snapshot(ReadRequest { patterns: strings(patterns), ..ReadRequest::default() }).await
    }

    /// A snapshot of the last wave that is not after this Unix time.
    pub async fn read_at_time(
        &self,
        patterns: impl IntoIterator<Item: Into<String>>,
        time_ms: u64,
    ) -> Result<Frame, Error> {
        self.snapshot(ReadRequest { patterns: strings(patterns), at_ms: Some(time_ms), ..ReadRequest::default() }).await
    }

    /// A snapshot of a past wave.
    pub async fn read_at(&self, patterns: impl IntoIterator<Item: Into<String>>, wave: u64) -> Result<Frame, Error> {
        self.snapshot(ReadRequest { patterns: strings(patterns), wave: Some(wave), ..ReadRequest::default() }).await
    }

    /// A fresh snapshot of the signals with these numbers in the [graph](Self::graph), to read a large one in pages.
    /// The frame has values only [by number](Frame::by_number).
    pub async fn read_numbers(&self, graph: u64, numbers: Range<u32>) -> Result<Frame, Error> {
        let numbers = Some(Numbers { first: numbers.start, count: numbers.len() as u32 });
        let request = &ReadRequest {
            patterns: strings(["*"]),
            keys: self.keys.clone(),
            numbers,
            known_graph: Some(graph),
            ..Default::default()
        };
        let response =
            self.cluster.call_large(|mut stub: Stub| async move { stub.read(request.clone()).await }).await?;
        match response.signals {
            Some(_) => Err(Error::Invalid("the graph has changed, and with it the signals' numbers".into())),
            None => Ok(Frame::new(&response.frame.unwrap_or_default(), Arc::default())),
        }
    }

    async fn snapshot(&self, request: ReadRequest) -> Result<Frame, Error> {
        let request = &ReadRequest { keys: self.keys.clone(), only: self.only.clone(), takes_parts: true, ..request };
        let response = self.cluster.call(|mut stub: Stub| async move { stub.read(request.clone()).await }).await?;
        let response = match response.more {
            true => self.cluster.call_large(|stub| super::parts::read_whole(stub, request.clone())).await?,
            false => response,
        };
        Ok(Frame::new(&response.frame.unwrap_or_default(), Names::new(response.signals.unwrap_or_default())))
    }

    /// The graph in force, and the number by which [`Batch::of_updates`](super::Batch::of_updates) refers to it.
    pub async fn graph(&self, kinds: &Kinds) -> Result<(Graph, u64), Error> {
        let found =
            self.cluster.call_large(|mut stub: Stub| async move { stub.get_graph(GetGraphRequest {}).await }).await?;
        let graph = Graph::decode(&found.encoded, kinds).map_err(|error| Error::Invalid(error.to_string()))?;
        DIRECTORY.lock().add_graph(found.graph, &graph);
        Ok((graph.under(RuleSet::NEWEST), found.graph))
    }
}

pub(super) fn strings(items: impl IntoIterator<Item: Into<String>>) -> Vec<String> {
    items.into_iter().map(Into::into).collect()
}
