//! The operator's side of the HTTP API.

use anyhow::{Context, Result, bail, ensure};
use serde::de::{DeserializeOwned, IgnoredAny};
use std::time::Duration;
use ureq::http::Response;
use ureq::tls::{PemItem, TlsConfig, parse_pem};
use ureq::typestate::WithoutBody;
use ureq::{Agent, Body, RequestBuilder};
use wavefront_client::{Client, Credentials, Options};
use wavefront_node::{CLUSTER_KEY, ErrorBody, NodeReport};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A machine that loses power closes no connection, so only its silence tells.
const SILENCE_MAX: Duration = Duration::from_secs(300);
const COMMAND_PATIENCE: Duration = Duration::from_secs(10);

/// A node's client address, and what it takes to be let in.
#[derive(Clone)]
pub struct Remote {
    pub http: String,
    pub credentials: Option<Credentials>,
    /// Any other cluster refuses its requests.
    pub cluster_id: Option<String>,
}

impl Remote {
    pub fn new(http: &str, credentials: Option<Credentials>) -> Self {
        let http = http.split_once("://").map_or(http, |(_, address)| address).trim_end_matches('/');
        Self { http: http.into(), credentials, cluster_id: None }
    }

    /// Another node of the same cluster.
    pub fn at(&self, http: &str) -> Self {
        Self::new(http, self.credentials.clone()).pinned(self.cluster_id.clone())
    }

    /// Keeps an id that it has already.
    pub fn pinned(self, cluster_id: Option<String>) -> Self {
        Self { cluster_id: self.cluster_id.or(cluster_id), ..self }
    }

    /// A client of this node's cluster, which gets there by these addresses.
    pub async fn connect(&self, addresses: &[String], options: Options) -> Result<Client> {
        let options = Options { credentials: self.credentials.clone(), ..options };
        Ok(match &self.cluster_id {
            Some(cluster_id) => Client::connect_to(cluster_id, addresses, options).await?,
            None => Client::connect_with(addresses, options).await?,
        })
    }

    /// What goes with every request.
    pub fn headers(&self) -> impl Iterator<Item = (&'static str, &[u8])> {
        let token = self.credentials.as_ref().map(|credentials| ("authorization", credentials.authorization()));
        token.into_iter().chain(self.cluster_id.as_ref().map(|id| (CLUSTER_KEY, id.as_bytes())))
    }

    pub fn scheme(&self) -> &'static str {
        if self.credentials.is_some() { "https" } else { "http" }
    }

    pub fn url(&self) -> String {
        format!("{}://{}", self.scheme(), self.http)
    }

    pub fn status(&self) -> Result<NodeReport> {
        let report: NodeReport = self.answer(self.ask_status())?;
        // A node that is too old to have an id is too old to refuse.
        ensure!(self.cluster_id.is_none() || report.cluster_id.is_some(), "{} does not tell its cluster", self.http);
        Ok(report)
    }

    /// Fails unless the node serves and has a vote. Gives its cluster's id.
    pub fn readiness(&self) -> Result<Option<String>> {
        let request = self.agent().get(format!("{}/readyz", self.url()));
        let answer: serde_json::Value =
            self.answer(request.config().timeout_recv_response(Some(STATUS_TIMEOUT)).build().call())?;
        Ok(answer["cluster_id"].as_str().map(String::from))
    }

    /// Returns once the command has taken effect.
    pub fn command(&self, route: &str, body: &serde_json::Value) -> Result<()> {
        self.answer::<IgnoredAny>(self.post(route, body.to_string().as_bytes())).map(drop)
    }

    /// For commands that may take long, and can be repeated. It waits for as long as the node shows signs of life.
    pub fn post(&self, route: &str, json: &[u8]) -> Result<Response<Body>, ureq::Error> {
        self.post_within(route, json, COMMAND_PATIENCE)
    }

    /// For a download, which may take any time.
    pub fn post_bytes(&self, route: &str, bytes: &[u8]) -> Result<Response<Body>, ureq::Error> {
        self.authorize(self.agent().post(format!("{}/v1/{route}", self.url()))).send(bytes)
    }

    fn post_within(&self, route: &str, json: &[u8], patience: Duration) -> Result<Response<Body>, ureq::Error> {
        let request = self.authorize(self.agent().post(format!("{}/v1/{route}", self.url())));
        let config = request.content_type("application/json").config().timeout_per_read(Some(patience));
        match config.build().send(json) {
            Err(ureq::Error::Timeout(_)) => self.ask_status().and_then(|_| self.post_within(route, json, 2 * patience)),
            outcome => outcome,
        }
    }

    fn ask_status(&self) -> Result<Response<Body>, ureq::Error> {
        self.get("status").config().timeout_recv_response(Some(STATUS_TIMEOUT)).build().call()
    }

    /// `route` is what follows `/v1/`.
    pub fn get(&self, route: &str) -> RequestBuilder<WithoutBody> {
        self.authorize(self.agent().get(format!("{}/v1/{route}", self.url())))
    }

    /// The JSON of a good answer.
    pub fn answer<T: DeserializeOwned>(&self, response: Result<Response<Body>, ureq::Error>) -> Result<T> {
        self.parse(self.body(response)?)
    }

    /// The body of a good answer. A refusal becomes an error with the node's message.
    pub fn body(&self, response: Result<Response<Body>, ureq::Error>) -> Result<Body> {
        let (head, body) = response.with_context(|| format!("no node answers at {}", self.url()))?.into_parts();
        if !head.status.is_success() {
            bail!(self.parse::<ErrorBody>(body)?.message);
        }
        Ok(body)
    }

    fn parse<T: DeserializeOwned>(&self, body: Body) -> Result<T> {
        let text = body
            .into_with_config()
            .read_to_vec()
            .with_context(|| format!("the answer from {} broke off", self.http))?;
        serde_json::from_slice(&text).with_context(|| format!("{} does not answer like a Wavefront node", self.http))
    }

    fn agent(&self) -> Agent {
        let pem = self.credentials.as_ref().map_or(&[][..], Credentials::authorities);
        let roots =
            parse_pem(pem).filter_map(|item| if let Ok(PemItem::Certificate(it)) = item { Some(it) } else { None });
        let config = Agent::config_builder().proxy(None).http_status_as_error(false).max_redirects(0);
        let config = config.tls_config(TlsConfig::builder().root_certs(roots.into()).build());
        let config = config.timeout_per_read(Some(SILENCE_MAX)).timeout_per_write(Some(SILENCE_MAX));
        config.timeout_connect(Some(CONNECT_TIMEOUT)).build().into()
    }

    fn authorize<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        self.headers().fold(request, |request, (name, value)| request.header(name, value))
    }
}

/// The first node that is ready, or else the first that answers, pinned to its cluster.
pub fn find(nodes: &[Remote]) -> Result<(Remote, NodeReport)> {
    let mut best = Err(anyhow::anyhow!("the cluster has no nodes"));
    for node in nodes {
        match node.status().map(|report| (node.clone().pinned(report.cluster_id.clone()), report)) {
            Ok(found) if found.1.status.ready => return Ok(found),
            outcome if best.is_err() => best = outcome,
            _ => {}
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    #[test]
    fn a_command_is_sent_again_after_silence_until_the_node_is_gone() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let remote = Remote::new(&listener.local_addr().unwrap().to_string(), None);
        let node = std::thread::spawn(move || {
            let serve = |stream: std::io::Result<std::net::TcpStream>| {
                let mut stream = stream.unwrap();
                let head: Vec<_> =
                    BufReader::new(&stream).lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
                if head[0].starts_with("GET") {
                    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").unwrap();
                }
                (head[0].clone(), stream)
            };
            listener.incoming().take(3).map(serve).collect::<Vec<_>>()
        });
        assert!(remote.post_within("drain", b"{}", Duration::from_millis(100)).is_err());
        let lines: Vec<_> = node.join().unwrap().into_iter().map(|(line, _)| line).collect();
        assert_eq!(lines, ["POST /v1/drain HTTP/1.1", "GET /v1/status HTTP/1.1", "POST /v1/drain HTTP/1.1"]);
    }
}
