//! The benchmark's writers and sinks on HTTP and JSON. They run the same logic as the gRPC client.

mod sink;
mod writers;

pub use sink::HttpSink;
pub use writers::HttpWriters;

use super::{Plan, micros_since, random};
use anyhow::Result;
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::{Request, Response};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use wavefront_client::logic::{Micros, NodeIndex, Routes};

/// What the writers or sinks of one thread share.
pub struct Session {
    plan: Arc<Plan>,
    client: Client<HttpConnector, Full<Bytes>>,
    routes: Mutex<Routes>,
    started: Instant,
}

impl Session {
    pub fn new(plan: Arc<Plan>, spread: bool) -> Arc<Self> {
        let mut routes = Routes::new(plan.addresses.len(), random());
        routes.set_leader(plan.leader);
        routes.set_spread(spread);
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Arc::new(Self { plan, client, routes: Mutex::new(routes), started: Instant::now() })
    }

    fn now(&self) -> Micros {
        micros_since(self.started, Instant::now())
    }

    fn instant(&self, at: Micros) -> tokio::time::Instant {
        (self.started + Duration::from_micros(at)).into()
    }

    /// A POST if there is a body, and otherwise a GET.
    async fn request(&self, node: NodeIndex, route: &str, body: Option<Bytes>) -> Result<Response<Incoming>> {
        let url = format!("http://{}/v1/{route}", self.plan.addresses[node]);
        let head = match body {
            Some(_) => Request::post(url).header("content-type", "application/json"),
            None => Request::get(url),
        };
        Ok(self.client.request(head.body(Full::new(body.unwrap_or_default()))?).await?)
    }
}

async fn json<T: serde::de::DeserializeOwned>(response: Response<Incoming>) -> Result<T> {
    Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
}
