//! POSTs each change to a URL, singly and in order.

mod receiver;
mod secrets;

use crate::Connector;
use crate::change::{Change, OldKeys, with_old_keys};
use crate::config::Out;
use crate::feed::{Feed, Start};
use anyhow::Result;
use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use receiver::{Answer, Receiver};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// How long a 409 is waited out. It may mean that the receiver is busy, or that it has had the message.
const CONFLICT_MAX: Duration = Duration::from_secs(50);
/// All but the unreserved characters of RFC 3986.
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

struct Courier<'a> {
    connector: &'a Connector,
    /// A failure costs it, so that the next try reads a renewed token or certificate.
    receiver: Option<Receiver<'a>>,
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let receiver = Some(Receiver::new(&connector.config)?);
    let mut courier = Courier { connector, receiver };
    let feeding = Feed::new(connector, out).wave_by_wave().run(Start::Shared, async |_, changes| {
        for change in with_old_keys(connector, changes, OldKeys::Passing, async || vec![]).await? {
            if let Err(cause) = courier.deliver(&change).await {
                change.set_aside(connector, &connector.config.server, cause)?;
            }
        }
        Ok(())
    });
    feeding.await
}

impl Courier<'_> {
    /// Fails only if the receiver refuses this very message.
    async fn deliver(&mut self, change: &Change<'_>) -> Result<(), String> {
        let Connector { config, client, .. } = self.connector;
        let (signal, key) = (utf8_percent_encode(change.signal, ENCODED), change.key.map(|key| key.to_string()));
        let id = format!("{},{},{signal},{}", client.cluster_id(), change.frame.wave, key.unwrap_or_default());
        let (body, mut pause) = (Bytes::from(change.json()), PAUSE_MIN);
        let mut conflicts_since = None;
        loop {
            let answer = self.post(&id, body.clone()).await;
            let since = conflicts_since.take().unwrap_or_else(Instant::now);
            let cause = match answer {
                Ok(Answer::Taken) => {
                    if pause > PAUSE_MIN {
                        tracing::info!(event = "connected", server = config.server);
                    }
                    return Ok(());
                }
                Ok(Answer::Refused(cause)) => return Err(cause),
                Ok(Answer::Conflict(cause)) => {
                    conflicts_since = Some(since);
                    if since.elapsed() >= CONFLICT_MAX {
                        return Err(cause);
                    }
                    cause
                }
                Err(error) => format!("{error:#}"),
            };
            tracing::warn!(event = "not_delivered", server = config.server, id, "{cause}");
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
    }

    async fn post(&mut self, id: &str, body: Bytes) -> Result<Answer> {
        let working = self.receiver.take().map_or_else(|| Receiver::new(&self.connector.config), Ok)?;
        working.post(id, body).await.inspect(|_| self.receiver = Some(working))
    }
}
