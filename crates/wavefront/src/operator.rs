//! The operator's side of the HTTP API.

use anyhow::{Context, Result, bail};
use serde::de::{DeserializeOwned, IgnoredAny};
use std::time::Duration;
use ureq::http::Response;
use ureq::{Agent, Body};
use wavefront_node::{ErrorBody, NodeReport};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub fn status(http: &str) -> Result<NodeReport> {
    answer(http, agent(Some(STATUS_TIMEOUT)).get(url(http, "status")).call())
}

/// Returns once the command has taken effect.
pub fn command(http: &str, route: &str, body: &serde_json::Value) -> Result<()> {
    let request = agent(None).post(url(http, route)).content_type("application/json");
    answer::<IgnoredAny>(http, request.send(body.to_string())).map(drop)
}

fn agent(timeout: Option<Duration>) -> Agent {
    let config = Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_connect(Some(CONNECT_TIMEOUT)).timeout_recv_response(timeout).build().into()
}

fn url(http: &str, route: &str) -> String {
    format!("http://{}/v1/{route}", http.trim_start_matches("http://").trim_end_matches('/'))
}

fn answer<T: DeserializeOwned>(http: &str, response: Result<Response<Body>, ureq::Error>) -> Result<T> {
    let mut response = response.with_context(|| format!("no node answers at {http}"))?;
    let body = response.body_mut().read_to_vec().with_context(|| format!("the answer from {http} broke off"))?;
    let stranger = || format!("{http} does not answer like a Wavefront node");
    if !response.status().is_success() {
        bail!(serde_json::from_slice::<ErrorBody>(&body).with_context(stranger)?.message);
    }
    serde_json::from_slice(&body).with_context(stranger)
}
