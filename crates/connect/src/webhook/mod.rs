//! POSTs each change to a URL, singly and in order.

mod receiver;
mod secrets;

use crate::Connector;
use crate::change::{Change, OldKeys, with_old_keys};
use crate::config::Out;
use crate::feed::{Feed, Start};
use crate::moment::now_ms;
use anyhow::Result;
use bytes::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use receiver::{Answer, Receiver};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// How long a 409 is waited out for a message that the receiver may have had, and for any other.
const REPEAT_CONFLICT_MAX: Duration = Duration::from_secs(3);
const CONFLICT_MAX: Duration = Duration::from_secs(50);
/// All but the unreserved characters of RFC 3986.
const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

struct Courier<'a> {
    connector: &'a Connector,
    /// A failure costs it, so that the next try reads a renewed token or certificate.
    receiver: Option<Receiver<'a>>,
    /// An earlier process may have sent the waves before this time. It is 0 once a message has been taken.
    repeats_before_ms: u64,
    /// Since when all answers have been 409.
    conflicts_since: Option<Instant>,
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let receiver = Some(Receiver::new(&connector.config)?);
    let mut courier = Courier { connector, receiver, repeats_before_ms: now_ms(), conflicts_since: None };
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
        // The repeats after a restart share one wait.
        let mut may_be_repeat = change.frame.time_ms < self.repeats_before_ms;
        self.conflicts_since = self.conflicts_since.filter(|_| may_be_repeat);
        loop {
            let answer = self.post(&id, body.clone()).await;
            let since = self.conflicts_since.take().unwrap_or_else(Instant::now);
            let cause = match answer {
                Ok(Answer::Taken) => {
                    if pause > PAUSE_MIN {
                        tracing::info!(event = "connected", server = config.server);
                    }
                    self.repeats_before_ms = 0;
                    return Ok(());
                }
                Ok(Answer::Refused(cause)) => return Err(cause),
                Ok(Answer::Conflict(cause)) => {
                    self.conflicts_since = Some(since);
                    if since.elapsed() >= if may_be_repeat { REPEAT_CONFLICT_MAX } else { CONFLICT_MAX } {
                        return Err(cause);
                    }
                    cause
                }
                Err(error) => {
                    may_be_repeat = true;
                    format!("{error:#}")
                }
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
