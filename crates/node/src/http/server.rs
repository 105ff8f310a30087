//! Accepts clients' connections and spreads them over threads.
//!
//! Each thread has a runtime of its own, and a connection stays where it is put, so no request wakes a second thread.

use super::gate::{Gate, Visit};
use super::routes::deny;
use super::{ApiError, pinning, router};
use crate::Handle;
use crate::access::Denial;
use crate::process::{named, open_file_limit, spawn_vital};
use axum::Router;
use axum::extract::Request;
use axum::http::header::CONNECTION;
use futures_util::future::Either;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime;
use tokio_rustls::TlsAcceptor;
use wavefront_core::Refusal;

const CONNECTIONS_MAX: usize = 32_768;
/// Connections past the limit get a refusal, this many at a time. Further ones are just closed.
const REFUSALS_MAX: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// What a gRPC writer may send ahead: 40 MB/s over a round trip of 100 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
const STREAMS_PER_CONNECTION_MAX: u32 = 200;
/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 22;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Returns at once, with the first thread started. Another starts when all have a connection and one more comes.
pub fn serve(listener: std::net::TcpListener, handle: Handle, gate: Gate, threads_max: usize) -> io::Result<()> {
    let first = Lane::start()?;
    let listener = {
        let _context = first.runtime.enter();
        TcpListener::from_std(listener)?
    };
    // The rest of the open files are for peers and the disk.
    let connections_max = CONNECTIONS_MAX.min(open_file_limit() / 4 * 3);
    let refusal = Refusal::Unavailable(format!("this node has its limit of {connections_max} connections"));
    let refuser = Router::new().fallback(async move || ([(CONNECTION, "close")], ApiError::from(refusal)));
    let runtime = first.runtime.clone();
    let router = router(handle.clone());
    let server = Server { lanes: vec![first], threads_max, connections_max, router, refuser, gate, handle };
    runtime.spawn(server.accept(listener));
    Ok(())
}

struct Server {
    lanes: Vec<Lane>,
    threads_max: usize,
    connections_max: usize,
    router: Router,
    refuser: Router,
    gate: Gate,
    handle: Handle,
}

/// One thread.
struct Lane {
    runtime: runtime::Handle,
    /// Each connection holds a clone.
    tally: Arc<()>,
}

impl Lane {
    fn start() -> io::Result<Self> {
        let mut builder = runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().thread_name("clients-aside").max_blocking_threads(2).build()?;
        let lane = Self { runtime: runtime.handle().clone(), tally: Arc::new(()) };
        spawn_vital(named("clients"), move || runtime.block_on(std::future::pending()))?;
        Ok(lane)
    }

    fn connections(&self) -> usize {
        Arc::strong_count(&self.tally) - 1
    }
}

impl Server {
    async fn accept(mut self, listener: TcpListener) {
        loop {
            if let Err(error) = listener.accept().await.and_then(|(stream, _)| self.assign(stream)) {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }

    fn assign(&mut self, stream: TcpStream) -> io::Result<()> {
        let open: usize = self.lanes.iter().map(Lane::connections).sum();
        if open >= self.connections_max + REFUSALS_MAX {
            return Ok(());
        }
        if self.lanes.len() < self.threads_max && self.lanes.iter().all(|lane| lane.connections() > 0) {
            self.lanes.extend(Lane::start().inspect_err(|_| self.threads_max = 0));
        }
        let lane = self.lanes.iter().min_by_key(|lane| lane.connections()).expect("there is a first lane");
        let (stream, tally, is_refused) = (stream.into_std()?, lane.tally.clone(), open >= self.connections_max);
        let router = if is_refused { &self.refuser } else { &self.router }.clone();
        let (gate, handle) = (self.gate.clone(), self.handle.clone());
        lane.runtime.spawn(async move {
            let patience = if is_refused { REFUSAL_TIMEOUT } else { Duration::MAX };
            if let Ok(Err(error)) = tokio::time::timeout(patience, converse(stream, router, gate, &handle)).await {
                tracing::debug!(%error, "a client's connection failed");
            }
            drop(tally);
        });
        Ok(())
    }
}

async fn converse(
    stream: std::net::TcpStream,
    router: Router,
    gate: Gate,
    handle: &Handle,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT))?;
    let stream = TcpStream::from_std(stream)?;
    let tls = gate.keys().map(|keys| TlsAcceptor::from(keys.tls.borrow().for_clients.clone()));
    let visit = Visit::new(gate);
    let talk = async {
        let mut first = [0];
        // The library's time limit starts only once it has seen which version of HTTP this is.
        tokio::time::timeout(IDLE_TIMEOUT, stream.peek(&mut first)).await??;
        match tls {
            None => speak_http(stream, router, handle, |request| visit.admit(request)).await,
            Some(tls) if first == [TLS_HANDSHAKE] => {
                speak_http(tls.accept(stream).await?, router, handle, |request| visit.admit(request)).await
            }
            Some(_) => {
                let cause = "this node speaks only TLS: use https, with the cluster's ca.pem and a token";
                speak_http(stream, router, handle, |_| Err(Denial::Unauthenticated(cause))).await
            }
        }
    };
    tokio::select! {
        // So that nothing more is sent once a token is revoked.
        biased;
        () = visit.overstayed() => Err("it has no valid token".into()),
        outcome = talk => outcome,
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    handle: &Handle,
    admit: impl Fn(&mut Request<hyper::body::Incoming>) -> Result<(), Denial>,
) -> Result<(), axum::BoxError> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        match pinning::refusal(handle, &request).or_else(|| admit(&mut request).err().map(|it| deny(&request, it))) {
            None => Either::Left(router.call(request)),
            Some(refusal) => Either::Right(std::future::ready(Ok(refusal))),
        }
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(2 * STREAM_WINDOW_BYTES);
    builder.serve_connection(TokioIo::new(stream), service).await
}
