//! One POST, and what its answer says of the message.

use super::secrets::masked;
use crate::config::{Config, Tls};
use crate::tls;
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, USER_AGENT};
use hyper::{Request, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A longer answer is not read, and costs its connection.
const ANSWER_BYTES_MAX: usize = 64 << 10;
const QUOTED_CHARS_MAX: usize = 200;
/// These blame the message. Any other refusal may be mended at the receiver, and the message must then still come.
const FINAL_REFUSALS: [StatusCode; 3] =
    [StatusCode::BAD_REQUEST, StatusCode::PAYLOAD_TOO_LARGE, StatusCode::UNPROCESSABLE_ENTITY];
/// nginx, Apache and Go answer 400 to a bad client certificate or to plain HTTP, and only the page tells so.
const OF_THE_CONNECTION: [&str; 4] = ["ssl certificate", "https port", "ssl-enabled", "https server"];

/// It follows no redirect, which would hand the token to another server.
pub struct Receiver<'a> {
    config: &'a Config,
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    url: Uri,
    authorization: Option<HeaderValue>,
    /// What the files of the token and of `[tls]` held when it was made.
    credentials: Vec<Option<Vec<u8>>>,
    secrets: String,
}

pub enum Answer {
    Taken,
    Refused(String),
    /// It may have had this message, be at work on it, or have another trouble.
    Conflict(String),
}

fn credentials(config: &Config) -> Vec<Option<Vec<u8>>> {
    let tls = config.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]).flatten();
    tls.chain(&config.bearer_file).map(|file| std::fs::read(file).ok()).collect()
}

impl<'a> Receiver<'a> {
    pub fn new(config: &'a Config) -> Result<Self> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let credentials = credentials(config);
        let tls = tls::client_config(config.tls.as_ref().unwrap_or(&Tls::default()))?;
        let (url, token) = (config.url()?, config.bearer()?);
        let bearer = token.as_ref().map(|token| HeaderValue::try_from(format!("Bearer {token}")));
        Ok(Self {
            config,
            client: Client::builder(TokioExecutor::new()).build((tcp, tls).into()),
            secrets: format!("{} {} {}", url.path(), url.query().unwrap_or(""), token.unwrap_or_default()),
            url,
            authorization: bearer.transpose().context("`bearer_file` must hold a token on one line")?,
            credentials,
        })
    }

    pub async fn post(&self, id: &str, body: Bytes) -> Result<Answer> {
        let mut request = Request::post(&self.url)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, concat!("wavefront/", env!("CARGO_PKG_VERSION")))
            .header("idempotency-key", id)
            .body(Full::new(body.clone()))?;
        request.headers_mut().extend(self.authorization.clone().map(|value| (AUTHORIZATION, value)));
        let deadline = Instant::now() + SILENCE_MAX;
        let response = timeout_at(deadline, self.client.request(request)).await;
        let response = response.map_err(|_| anyhow!("it gave no answer within {SILENCE_MAX:?}"))??;
        // The body is read also where the status decides, so that the connection can be used again.
        let (status, page) = (response.status(), Limited::new(response.into_body(), ANSWER_BYTES_MAX));
        let page = timeout_at(deadline, page.collect()).await.ok().and_then(Result::ok).unwrap_or_default().to_bytes();
        if status.is_success() {
            return Ok(Answer::Taken);
        }
        let page = String::from_utf8_lossy(&page);
        let quote = String::from_iter(masked(page.trim(), &self.secrets).chars().take(QUOTED_CHARS_MAX));
        let (cause, page) = (format!("it answered {status}: {quote:?}"), page.to_lowercase());
        // A page may quote the message, which has users' names.
        let message = String::from_utf8_lossy(&body).to_lowercase();
        let is_blamed = |words: &&str| page.contains(words) && !message.contains(words);
        match status {
            StatusCode::BAD_REQUEST if OF_THE_CONNECTION.iter().any(is_blamed) => Err(anyhow!(cause)),
            _ if credentials(self.config) != self.credentials => Err(anyhow!(cause)),
            StatusCode::CONFLICT => Ok(Answer::Conflict(cause)),
            _ if FINAL_REFUSALS.contains(&status) => Ok(Answer::Refused(cause)),
            _ => Err(anyhow!(cause)),
        }
    }
}
