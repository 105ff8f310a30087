//! Sends a command that changes the cluster until a node has answered it, so that it takes effect once.

use crate::operator::{self, Remote};
use anyhow::Result;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use std::time::{Duration, Instant};
use ureq::Body;
use ureq::http::{Response, StatusCode};
use wavefront_core::{Health, Status};
use wavefront_node::ErrorBody;

/// Outlasts a failover.
const RETRY_FOR: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub struct Courier {
    /// Those that were given, and those that they know of.
    nodes: Vec<Remote>,
    /// From before anything was sent.
    pub status: Status,
    /// Whether a request has got no answer that tells if it took effect.
    pub is_in_doubt: bool,
}

impl Courier {
    pub fn new(given: &[Remote]) -> Result<Self> {
        let (first, report) = operator::find(given)?;
        let advertised = report.status.nodes.iter().map(|it| &it.http);
        let nodes = given.iter().map(|it| &it.http).chain(advertised).map(|http| first.at(http)).collect();
        Ok(Self { nodes, status: report.status, is_in_doubt: false })
    }

    /// With the status of a node that hears the leader, and so knows the members.
    pub fn in_touch(given: &[Remote]) -> Result<Self> {
        let began = Instant::now();
        loop {
            let courier = Self::new(given)?;
            if courier.status.health != Health::CutOff || began.elapsed() > RETRY_FOR {
                return Ok(courier);
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }

    pub fn ask<T: DeserializeOwned>(&mut self, route: &str, body: &Value) -> Result<T> {
        let (node, response) = self.post(route, body)?;
        node.answer(response)
    }

    /// For the routes that take `as_of`.
    pub fn order(&mut self, route: &str, body: &Value) -> Result<()> {
        let mut as_of = self.status.saved_wave;
        loop {
            match self.post(&format!("{route}?as_of={as_of}"), body)? {
                (_, Ok(response)) if response.status() == StatusCode::CONFLICT => {
                    let refusal: ErrorBody = serde_json::from_reader(response.into_body().into_reader())?;
                    as_of = refusal.as_of.ok_or_else(|| anyhow::anyhow!(refusal.message))?;
                }
                (node, response) => return node.answer::<IgnoredAny>(response).map(drop),
            }
        }
    }

    /// A refusal of the last attempt says nothing of an earlier one.
    pub fn with_doubt(&self, refusal: String) -> anyhow::Error {
        let doubt =
            if self.is_in_doubt { "\nAn earlier attempt had no answer, and may have taken effect." } else { "" };
        anyhow::anyhow!("{refusal}{doubt}")
    }

    fn post(&mut self, route: &str, body: &Value) -> Result<(Remote, Result<Response<Body>, ureq::Error>)> {
        let body = body.to_string();
        self.send(|node| node.post(route, body.as_bytes()))
    }

    pub fn send(
        &mut self,
        request: impl Fn(&Remote) -> Result<Response<Body>, ureq::Error>,
    ) -> Result<(Remote, Result<Response<Body>, ureq::Error>)> {
        let mut failing_since = None;
        loop {
            let (node, _) = operator::find(&self.nodes)?;
            let sent = Instant::now();
            let response = request(&node);
            let is_answered = response.as_ref().is_ok_and(|response| !response.status().is_server_error());
            // A node may work on a command for long before it fails.
            failing_since.take_if(|_| sent.elapsed() > RETRY_FOR && response.is_err());
            if is_answered || failing_since.get_or_insert_with(Instant::now).elapsed() > RETRY_FOR {
                return Ok((node, response));
            }
            self.is_in_doubt = true;
            std::thread::sleep(RETRY_PAUSE);
        }
    }
}
