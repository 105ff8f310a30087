//! POSTs each change to a URL, singly and in order.

use crate::change::{Change, OldKeys, with_old_keys};
use crate::config::{Config, Out, Tls};
use crate::feed::{Feed, Start};
use crate::{Connector, tls};
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue, USER_AGENT};
use hyper::{Request, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const SILENCE_MAX: Duration = Duration::from_secs(10);
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A longer answer is not read, and costs its connection.
const ANSWER_BYTES_MAX: usize = 64 << 10;
const QUOTED_CHARS_MAX: usize = 200;
/// These blame the message. Any other refusal may be mended at the receiver, and the message must then still come.
const FINAL_REFUSALS: [StatusCode; 3] =
    [StatusCode::BAD_REQUEST, StatusCode::PAYLOAD_TOO_LARGE, StatusCode::UNPROCESSABLE_ENTITY];
/// All but the unreserved characters of RFC 3986.
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// It follows no redirect, which would hand the token to another server.
struct Receiver {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    url: Uri,
    authorization: Option<HeaderValue>,
}

enum Answer {
    Taken,
    Refused(String),
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let mut receiver = Some(Receiver::new(&connector.config)?);
    let feeding = Feed::new(connector, out).run(Start::Committed, async |_, changes| {
        for change in with_old_keys(connector, changes, OldKeys::Passing, async || vec![]).await? {
            if let Answer::Refused(cause) = deliver(connector, &mut receiver, &change).await {
                change.set_aside(connector, &connector.config.server, cause)?;
            }
        }
        Ok(())
    });
    feeding.await
}

/// A failure costs the receiver, so that the next try reads a renewed token or certificate.
async fn deliver(connector: &Connector, receiver: &mut Option<Receiver>, change: &Change<'_>) -> Answer {
    let Connector { config, client, .. } = connector;
    let (signal, key) = (utf8_percent_encode(change.signal, ENCODED), change.key.map(|key| key.to_string()));
    let id = format!("{},{},{signal},{}", client.cluster_id(), change.frame.wave, key.unwrap_or_default());
    let (body, mut pause) = (Bytes::from(change.json()), PAUSE_MIN);
    loop {
        let attempt = async {
            let working = receiver.take().map_or_else(|| Receiver::new(config), Ok)?;
            working.post(&id, body.clone()).await.inspect(|_| *receiver = Some(working))
        };
        match attempt.await {
            Ok(answer) => {
                if pause > PAUSE_MIN {
                    tracing::info!(event = "connected", server = config.server);
                }
                return answer;
            }
            Err(error) => tracing::warn!(event = "not_delivered", server = config.server, id, "{error:#}"),
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
}

impl Receiver {
    fn new(config: &Config) -> Result<Self> {
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        let tls = tls::client_config(config.tls.as_ref().unwrap_or(&Tls::default()))?;
        let bearer = config.bearer()?.map(|token| HeaderValue::try_from(format!("Bearer {token}")));
        Ok(Self {
            client: Client::builder(TokioExecutor::new()).build((tcp, tls).into()),
            url: config.url()?,
            authorization: bearer.transpose().context("`bearer_file` must hold a token on one line")?,
        })
    }

    async fn post(&self, id: &str, body: Bytes) -> Result<Answer> {
        let mut request = Request::post(&self.url)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, concat!("wavefront/", env!("CARGO_PKG_VERSION")))
            .header("idempotency-key", id)
            .body(Full::new(body))?;
        request.headers_mut().extend(self.authorization.clone().map(|value| (AUTHORIZATION, value)));
        let deadline = Instant::now() + SILENCE_MAX;
        let response = timeout_at(deadline, self.client.request(request)).await;
        let response = response.map_err(|_| anyhow!("it gave no answer within {SILENCE_MAX:?}"))??;
        // The status decides. The rest is read so that the connection can be used again.
        let (status, body) = (response.status(), Limited::new(response.into_body(), ANSWER_BYTES_MAX));
        let body = timeout_at(deadline, body.collect()).await.ok().and_then(Result::ok).unwrap_or_default().to_bytes();
        if status.is_success() {
            return Ok(Answer::Taken);
        }
        let text = String::from_iter(String::from_utf8_lossy(&body).trim().chars().take(QUOTED_CHARS_MAX));
        let cause = format!("it answered {status}: {text:?}");
        if FINAL_REFUSALS.contains(&status) { Ok(Answer::Refused(cause)) } else { Err(anyhow!(cause)) }
    }
}
