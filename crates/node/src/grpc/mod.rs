//! The gRPC interface, served on the HTTP port. `docs/clients.md` describes it.

mod aliases;
mod arrivals;
mod encoding;
mod frames;
mod intake;
mod series;
mod usable;
mod write;

use crate::Handle;
use crate::access::{Caller, Denial, Role};
use crate::http::{Routes, pacing};
use crate::key_names::{self, NameError};
use crate::selecting::Patterns;
use crate::series::{Asked, Sort};
use crate::serving::{abridged, aside_if, in_time};
use crate::subscription::{self, sink_name};
use axum::middleware::{from_fn, map_request, map_response};
use axum::routing::post_service;
use futures_util::stream::BoxStream;
use intake::Intake;
use std::mem::take;
use std::sync::Arc;
use tonic::metadata::MetadataValue;
use tonic::server::NamedService;
use tonic::{Code, Request, Response, Status, Streaming};
use wavefront_core::history::{SetAsideBy, SetAsideReading};
use wavefront_core::{Command, Refusal, Wave};
use wavefront_proto::wavefront_server::{Wavefront, WavefrontServer};
use wavefront_proto::{self as proto, RefusalCode};

type Reply<T> = Result<Response<T>, Status>;

/// A method that is not listed here cannot be called.
const METHODS: &[(&str, Role)] = &[
    ("Resolve", Role::AnyToken),
    ("Write", Role::WriteSome),
    ("Subscribe", Role::ReadSome),
    ("Read", Role::ReadSome),
    ("ReadInParts", Role::ReadSome),
    ("ReadSeries", Role::ReadSome),
    ("ReadGaps", Role::ReadSome),
    ("CommitSink", Role::ReadSome),
    ("DropSink", Role::ReadSome),
    ("ListNodes", Role::AnyToken),
    ("GetGraph", Role::ReadAll),
    ("ListSetAside", Role::AnyToken),
    ("SaveNames", Role::WriteSome),
    ("ReadNames", Role::ReadSome),
];

pub fn add_routes(routes: Routes, handle: Handle) -> Routes {
    let service = Service { handle, intake: Arc::default() };
    let server = WavefrontServer::new(service).max_decoding_message_size(proto::REQUEST_BYTES_MAX);
    METHODS.iter().fold(routes, |routes, &(method, role)| {
        let layers = (map_request(arrivals::watch), map_response(own_codes), map_response(encoding::poll_aside));
        let handlers = post_service(server.clone()).layer(layers);
        let handlers = if method.starts_with("Read") { handlers.route_layer(from_fn(pacing::pace)) } else { handlers };
        routes.route(&format!("/{}/{method}", WavefrontServer::<Service>::NAME), role, handlers)
    })
}

struct Service {
    handle: Handle,
    intake: Arc<Intake>,
}

#[tonic::async_trait]
impl Wavefront for Service {
    type WriteStream = write::WriteStream;
    type SubscribeStream = BoxStream<'static, Result<proto::SubscribeResponse, Status>>;
    type ReadInPartsStream = BoxStream<'static, Result<proto::ReadResponse, Status>>;
    type ReadGapsStream = Self::ReadSeriesStream;
    type ReadSeriesStream = BoxStream<'static, Result<proto::SeriesPage, Status>>;

    async fn resolve(&self, request: Request<proto::ResolveRequest>) -> Reply<proto::Signals> {
        let (caller, request) = open(request);
        let patterns = Patterns::new(request.patterns).map_err(status)?;
        self.handle.fresh_program().await.map_err(status)?;
        let selection = usable::select_usable(&self.handle, &caller, patterns).await?;
        let mut signals = frames::describe(&selection).await;
        if request.with_survey {
            signals.survey = Some(frames::survey(&selection).await);
        }
        Ok(encoding::response(encoding::are_many(Some(&signals)), signals))
    }

    async fn write(&self, request: Request<Streaming<proto::WriteRequest>>) -> Reply<Self::WriteStream> {
        let arrivals = request.extensions().get().cloned().unwrap_or_default();
        let (caller, requests) = open(request);
        Ok(Response::new(write::WriteStream::new(self.handle.clone(), self.intake.clone(), caller, requests, arrivals)))
    }

    async fn subscribe(&self, request: Request<proto::SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let (caller, mut request) = open(request);
        let patterns = Patterns::new(take(&mut request.patterns)).map_err(status)?;
        caller.check_read(patterns.iter())?;
        let start = subscription::start(&caller, request.sink.take(), request.after).map_err(status)?;
        Ok(frames::subscribe(self.handle.on_behalf_of(&caller), patterns, start, request))
    }

    async fn read(&self, request: Request<proto::ReadRequest>) -> Reply<proto::ReadResponse> {
        let (caller, mut request) = open(request);
        let patterns = Patterns::new(take(&mut request.patterns)).map_err(status)?;
        caller.check_read(patterns.iter())?;
        frames::read(&self.handle.on_behalf_of(&caller), patterns, request).await.map_err(status)
    }

    async fn read_in_parts(&self, request: Request<proto::ReadRequest>) -> Reply<Self::ReadInPartsStream> {
        let (caller, mut request) = open(request);
        let patterns = Patterns::new(take(&mut request.patterns)).map_err(status)?;
        caller.check_read(patterns.iter())?;
        frames::read_in_parts(&self.handle.on_behalf_of(&caller), patterns, request)
            .await
            .map(Response::new)
            .map_err(status)
    }

    async fn read_series(&self, request: Request<proto::SeriesRequest>) -> Reply<Self::ReadSeriesStream> {
        let (caller, proto::SeriesRequest { signal, key, from_ms, to_ms, step_ms }) = open(request);
        let asked = Asked { signal, key, times: from_ms..to_ms, sort: Sort::Series { step_ms } };
        asked.check(&caller)?;
        series::read(&self.handle.on_behalf_of(&caller), asked).await.map(Response::new).map_err(status)
    }

    async fn read_gaps(&self, request: Request<proto::GapsRequest>) -> Reply<Self::ReadGapsStream> {
        let (caller, proto::GapsRequest { signal, key, from_ms, to_ms, every_ms }) = open(request);
        let asked = Asked { signal, key, times: from_ms..to_ms, sort: Sort::Gaps { every_ms } };
        asked.check(&caller)?;
        series::read(&self.handle.on_behalf_of(&caller), asked).await.map(Response::new).map_err(status)
    }

    async fn commit_sink(&self, request: Request<proto::CommitSinkRequest>) -> Reply<proto::Done> {
        let (caller, proto::CommitSinkRequest { sink, wave, as_of }) = open(request);
        self.command(crate::subscription::commit(&caller, sink, wave).map_err(status)?, as_of).await
    }

    async fn drop_sink(&self, request: Request<proto::DropSinkRequest>) -> Reply<proto::Done> {
        let (caller, proto::DropSinkRequest { sink, as_of }) = open(request);
        self.command(Command::DropSink { sink: sink_name(&caller, sink).map_err(status)? }, as_of).await
    }

    async fn list_nodes(&self, _: Request<proto::ListNodesRequest>) -> Reply<proto::Nodes> {
        let found = in_time(self.handle.status()).await.map_err(status)?;
        let describe = |node: wavefront_core::NodeStatus| proto::Node {
            is_leader: node.up && found.leader.as_ref() == Some(&node.name),
            name: node.name,
            address: node.http,
            up: node.up,
            zone: node.zone,
        };
        let cluster_id = self.handle.cluster_id().map(|id| id.to_string()).unwrap_or_default();
        Ok(Response::new(proto::Nodes {
            // While outputs stall, no other node would serve a client better.
            ready: found.health != wavefront_core::Health::CutOff,
            nodes: found.nodes.into_iter().map(describe).collect(),
            cluster_id,
        }))
    }

    async fn get_graph(&self, _: Request<proto::GetGraphRequest>) -> Reply<proto::EncodedGraph> {
        let program = self.handle.fresh_program().await.map_err(status)?;
        let encode =
            move || proto::EncodedGraph { graph: program.graph_id(), encoded: program.graph().encode_for_clients() };
        Ok(Response::new(aside_if(true, encode).await))
    }

    async fn list_set_aside(&self, request: Request<proto::ListSetAsideRequest>) -> Reply<proto::SetAsideReport> {
        let (caller, request) = open(request);
        let patterns = Patterns::new(request.patterns).map_err(status)?;
        let report = crate::aside::list(&self.handle, &caller, patterns).await.map_err(status)?;
        let reading = |SetAsideReading { wave, key, at_ms, value, cause }| {
            let (value, until_ms, cause) = (Some((&value).into()), cause.split().1, proto::Cause::from(cause).into());
            proto::SetAsideReading { wave, key, at_ms, value, cause, until_ms }
        };
        let signals = report.signals.into_iter().map(|SetAsideBy { name, count, readings }| proto::SetAsideBy {
            name,
            count,
            readings: readings.into_iter().map(reading).collect(),
        });
        Ok(Response::new(proto::SetAsideReport { wave: report.wave, signals: signals.collect() }))
    }

    async fn save_names(&self, request: Request<proto::SaveNamesRequest>) -> Reply<proto::Keys> {
        let (caller, proto::SaveNamesRequest { space, names }) = open(request);
        let keys = key_names::save(&self.handle.on_behalf_of(&caller), &caller, &space, &names).await?;
        Ok(Response::new(proto::Keys { keys }))
    }

    async fn read_names(&self, request: Request<proto::ReadNamesRequest>) -> Reply<proto::Names> {
        let (caller, proto::ReadNamesRequest { space, keys }) = open(request);
        let names = key_names::read(&self.handle.on_behalf_of(&caller), &caller, &space, &keys).await?;
        let names = names.into_iter().map(|name| name.map(|it| it.to_string()).unwrap_or_default());
        Ok(Response::new(proto::Names { names: names.collect() }))
    }
}

impl Service {
    async fn command(&self, command: Command, as_of: Option<Wave>) -> Reply<proto::Done> {
        let again_as_of = match in_time(self.handle.command_as_of(command, as_of)).await {
            Err(Refusal::Outdated { as_of }) => Some(as_of),
            outcome => outcome.map(|()| None).map_err(status)?,
        };
        Ok(Response::new(proto::Done { again_as_of }))
    }
}

fn open<T>(request: Request<T>) -> (Caller, T) {
    (request.extensions().get::<Caller>().expect("no method is public").clone(), request.into_inner())
}

impl From<Denial> for Status {
    fn from(denial: Denial) -> Self {
        match denial {
            Denial::Unauthenticated(cause) => Self::unauthenticated(cause),
            Denial::Forbidden(cause) => Self::permission_denied(abridged(cause)),
        }
    }
}

impl From<NameError> for Status {
    fn from(error: NameError) -> Self {
        match error {
            NameError::Refused(refusal) => status(refusal),
            NameError::Denied(denial) => denial.into(),
            NameError::Taken { name, cause } => {
                let (mut status, code) = (Self::already_exists(cause), RefusalCode::NameTaken.as_str_name());
                status.metadata_mut().insert(proto::ERROR_KEY, MetadataValue::from_static(code));
                status.metadata_mut().insert_bin(proto::TAKEN_KEY, MetadataValue::from_bytes(name.as_str().as_bytes()));
                status
            }
        }
    }
}

/// Tonic refuses a message that is too large as out of range, which is the code of `HISTORY_GONE`.
fn own_code(tonics: Status) -> Status {
    match tonics.code() == Code::OutOfRange && !tonics.metadata().contains_key(proto::ERROR_KEY) {
        true => status(Refusal::Invalid(format!("{}: split it", tonics.message()))),
        false => tonics,
    }
}

/// For a call that fails before its answer begins.
async fn own_codes(response: axum::response::Response) -> axum::response::Response {
    match Status::from_header_map(response.headers()).filter(|status| status.code() == Code::OutOfRange) {
        Some(status) => own_code(status).into_http(),
        None => response,
    }
}

fn pack_refusal(refusal: &Refusal) -> proto::Refusal {
    let (code, expected) = match *refusal {
        Refusal::Overloaded
        | Refusal::TooManyReaders
        | Refusal::OutOfMemory
        | Refusal::OutOfDisk
        | Refusal::SinkBehind(_) => (RefusalCode::Overloaded, 0),
        Refusal::AlreadySaved => (RefusalCode::AlreadySaved, 0),
        Refusal::SequenceReused => (RefusalCode::SequenceReused, 0),
        Refusal::SequenceGap { expected } | Refusal::Noted { expected, .. } => (RefusalCode::SequenceGap, expected),
        Refusal::HistoryGone { .. } => (RefusalCode::HistoryGone, 0),
        Refusal::Invalid(_) => (RefusalCode::Invalid, 0),
        Refusal::Unavailable(_) | Refusal::Outdated { .. } => (RefusalCode::Unavailable, 0),
    };
    let note = if let Refusal::Noted { note, .. } = refusal { note.to_vec() } else { Vec::new() };
    proto::Refusal { code: code.into(), message: abridged(refusal.to_string()), expected, note }
}

pub fn status(refusal: Refusal) -> Status {
    let packed = pack_refusal(&refusal);
    let code = match refusal {
        Refusal::Overloaded
        | Refusal::TooManyReaders
        | Refusal::OutOfMemory
        | Refusal::OutOfDisk
        | Refusal::SinkBehind(_) => Code::ResourceExhausted,
        Refusal::Unavailable(_) => Code::Unavailable,
        Refusal::HistoryGone { .. } => Code::OutOfRange,
        _ => Code::InvalidArgument,
    };
    let mut status = Status::new(code, &packed.message);
    status.metadata_mut().insert(proto::ERROR_KEY, MetadataValue::from_static(packed.code().as_str_name()));
    if let Refusal::HistoryGone { oldest } = refusal {
        status.metadata_mut().insert(proto::OLDEST_KEY, oldest.into());
    }
    status
}
