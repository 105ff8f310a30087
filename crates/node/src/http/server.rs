//! Accepts clients' connections, and speaks HTTP on them.

use super::gate::{Gate, Visit};
use super::lanes::{Lanes, Roaming, Seat, Use};
use super::routes::{deny, refuse};
use super::{ApiError, pinning, router};
use crate::Handle;
use crate::access::{Caller, Denial};
use crate::metrics::{count_refusal, too_many_readers};
use crate::process::open_file_limit;
use axum::Router;
use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use futures_util::FutureExt;
use futures_util::future::Either;
use hyper::rt::Executor;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use socket2::{SockRef, TcpKeepalive};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use wavefront_core::Refusal;

const CONNECTIONS_MAX: usize = 32_768;
/// Connections past the limit get a refusal, at most this many at a time. Further ones are just closed.
const REFUSALS_MAX: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// What a gRPC writer may send ahead: 40 MB/s over a round trip of 100 ms.
const STREAM_WINDOW_BYTES: u32 = 4 << 20;
/// With megabytes waiting in its socket, a slow reader would look like one that has stopped.
const UNSENT_BYTES_MAX: u32 = 512 << 10;
const STREAMS_PER_CONNECTION_MAX: u32 = 200;
/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 22;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Returns at once, with the first thread started.
pub fn serve(listener: std::net::TcpListener, handle: Handle, gate: Gate, threads_max: usize) -> io::Result<()> {
    // The rest of the open files are for peers and the disk.
    let connections_max = CONNECTIONS_MAX.min(open_file_limit() / 4 * 3);
    let lanes = Lanes::new(threads_max, connections_max, connections_max - connections_max / 8);
    let runtime = lanes.pick(Use::Writes)?.runtime.clone();
    let listener = {
        let _context = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let refusal = Refusal::Unavailable(format!("this node has its limit of {connections_max} connections"));
    let refuser = Router::new().fallback(async move || {
        count_refusal(&refusal);
        ([(CONNECTION, "close")], ApiError::from(refusal))
    });
    let server = Server { lanes, connections_max, router: router(handle.clone()), refuser, gate, handle };
    runtime.spawn(server.accept(listener));
    Ok(())
}

struct Server {
    lanes: Arc<Lanes>,
    connections_max: usize,
    router: Router,
    refuser: Router,
    gate: Gate,
    handle: Handle,
}

impl Server {
    async fn accept(self, listener: TcpListener) {
        loop {
            if let Err(error) = listener.accept().await.and_then(|(stream, _)| self.assign(stream)) {
                tracing::warn!(%error, "cannot accept a client's connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }

    fn assign(&self, stream: TcpStream) -> io::Result<()> {
        let open = self.lanes.connections();
        if open >= self.connections_max + REFUSALS_MAX.min(self.connections_max / 12) {
            return Ok(());
        }
        let (stream, seat, is_refused) = (stream.into_std()?, self.lanes.seat()?, open >= self.connections_max);
        let router = if is_refused { &self.refuser } else { &self.router }.clone();
        let (gate, handle) = (self.gate.clone(), self.handle.clone());
        seat.clone().execute(async move {
            let patience = if is_refused { REFUSAL_TIMEOUT } else { Duration::MAX };
            let conversation = converse(stream, router, gate, (&handle, &seat));
            if let Ok(Err(error)) = tokio::time::timeout(patience, conversation).await {
                tracing::debug!(%error, "a client's connection failed");
            }
        });
        Ok(())
    }
}

async fn converse(
    stream: std::net::TcpStream,
    router: Router,
    gate: Gate,
    host: (&Handle, &Seat),
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_TIMEOUT))?;
    let stream = TcpStream::from_std(stream)?;
    let tls = gate.keys().map(|keys| TlsAcceptor::from(keys.tls.borrow().for_clients.clone()));
    let visit = Visit::new(gate);
    let talk = async {
        let mut first = [0];
        // The library's time limit starts only once it has seen which version of HTTP this is.
        tokio::time::timeout(IDLE_TIMEOUT, stream.peek(&mut first)).await??;
        let stream = Roaming::new(stream);
        match tls {
            None => speak_http(stream, router, host, |request| visit.admit(request)).await,
            Some(tls) if first == [TLS_HANDSHAKE] => {
                speak_http(tls.accept(stream).await?, router, host, |request| visit.admit(request)).await
            }
            Some(_) => {
                let cause = "this node speaks only TLS: use https, with the cluster's ca.pem and a token";
                speak_http(stream, router, host, |_| Err(Denial::Unauthenticated(cause))).await
            }
        }
    };
    tokio::select! {
        // So that nothing more is sent once a token is revoked.
        biased;
        () = visit.overstayed() => Err("it has no valid token".into()),
        () = host.1.unseated().then(|()| tokio::time::sleep(REFUSAL_TIMEOUT)) => Err("its holder has too many".into()),
        outcome = talk => outcome,
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    (handle, seat): (&Handle, &Seat),
    admit: impl Fn(&mut Request<hyper::body::Incoming>) -> Result<(), Denial>,
) -> Result<(), axum::BoxError> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request| {
        let purpose = Use::of(request.uri().path(), handle.sinks.load(Relaxed));
        let refusal = pinning::refusal(handle, &request);
        let refusal = refusal.or_else(|| admit(&mut request).err().map(|denial| deny(&request, denial)));
        let holder = request.extensions().get::<Caller>().and_then(|caller| caller.sharer());
        match refusal.or_else(|| (!seat.note(purpose, holder)).then(|| turn_away(&request))) {
            None => Either::Left(router.call(request)),
            Some(refusal) => Either::Right(std::future::ready(Ok(refusal))),
        }
    });
    let mut builder = auto::Builder::new(seat.clone());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION_MAX)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(2 * STREAM_WINDOW_BYTES);
    builder.serve_connection(TokioIo::new(stream), service).await
}

/// For a request that would take a connection which is kept for writers, or for other holders.
fn turn_away<B>(request: &Request<B>) -> axum::response::Response {
    let mut response = refuse(request, too_many_readers());
    if request.version() < axum::http::Version::HTTP_2 {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}
