//! The benchmark's writers and sinks on HTTP and JSON. They run the same logic as the gRPC client.

mod sink;
mod writers;

pub use sink::{HttpSink, parse_frame};
pub use writers::HttpWriters;

use super::{Plan, micros_since};
use anyhow::{Result, bail};
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, RootCertStore};
use std::sync::Arc;
use std::time::{Duration, Instant};
use wavefront_client::Credentials;
use wavefront_client::logic::{Micros, NodeIndex, Routes};
use wavefront_node::ErrorBody;

/// What the writers or sinks of one thread share.
pub struct Session {
    plan: Arc<Plan>,
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    routes: Mutex<Routes>,
    started: Instant,
}

impl Session {
    pub fn new(plan: Arc<Plan>, spread: bool) -> Arc<Self> {
        Self::with_http2(plan, spread, false)
    }

    /// Over HTTP/2, all its requests to a node share one connection.
    pub fn with_http2(plan: Arc<Plan>, spread: bool, is_http2: bool) -> Arc<Self> {
        let mut routes = Routes::new(plan.load.addresses.len(), crate::random());
        routes.set_leader(plan.leader);
        routes.set_spread(spread);
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let tls = trusting(plan.load.entry.credentials.as_ref().map_or(&[], Credentials::authorities));
        let client = Client::builder(TokioExecutor::new()).http2_only(is_http2).build((connector, tls).into());
        Arc::new(Self { plan, client, routes: Mutex::new(routes), started: Instant::now() })
    }

    fn now(&self) -> Micros {
        micros_since(self.started, Instant::now())
    }

    fn instant(&self, at: Micros) -> tokio::time::Instant {
        (self.started + Duration::from_micros(at)).into()
    }

    /// The answer's body, or nothing if the request is worth trying again.
    pub async fn get(&self, node: NodeIndex, route: &str, accept: &str) -> Result<Option<Incoming>> {
        let mut request = self.prepare(node, route, None)?;
        request.headers_mut().insert("accept", accept.parse()?);
        match self.client.request(request).await {
            Ok(response) if response.status().is_success() => Ok(Some(response.into_body())),
            Ok(response) if response.status().is_client_error() && response.status() != 429 => {
                bail!(json::<ErrorBody>(response).await?.message)
            }
            _ => Ok(None),
        }
    }

    /// A POST if there is a body, and otherwise a GET.
    async fn request(&self, node: NodeIndex, route: &str, body: Option<Bytes>) -> Result<Response<Incoming>> {
        Ok(self.client.request(self.prepare(node, route, body)?).await?)
    }

    fn prepare(&self, node: NodeIndex, route: &str, body: Option<Bytes>) -> Result<Request<Full<Bytes>>> {
        let entry = &self.plan.load.entry;
        let url = format!("{}://{}/v1/{route}", entry.scheme(), self.plan.load.addresses[node]);
        let head = match body {
            Some(_) => Request::post(url).header("content-type", "application/json"),
            None => Request::get(url),
        };
        let head = entry.headers().fold(head, |head, (name, value)| head.header(name, value));
        Ok(head.body(Full::new(body.unwrap_or_default()))?)
    }
}

fn trusting(authorities: &[u8]) -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(CertificateDer::pem_slice_iter(authorities).flatten());
    let config = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().expect("it has ciphers for them");
    config.with_root_certificates(roots).with_no_client_auth()
}

async fn json<T: serde::de::DeserializeOwned>(response: Response<Incoming>) -> Result<T> {
    Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
}
