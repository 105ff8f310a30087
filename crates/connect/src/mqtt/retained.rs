//! Asks a broker what it retains. It may have lost or gone back on anything since a connector last saw it.

use super::{Connection, options};
use crate::change::Change;
use crate::config::Config;
use crate::template::Template;
use anyhow::{Result, ensure};
use rumqttc::{Event, Packet, PublishProperties, QoS, SubscribeReasonCode};
use serde::Deserialize;
use serde_json::value::RawValue;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

/// MQTT does not tell where the retained messages end.
const NO_MORE_AFTER: Duration = Duration::from_secs(1);
const ATTEMPTS_MAX: u32 = 3;

/// Tells this connector's retained messages from those of others under the same topics.
pub fn signature(config: &Config) -> PublishProperties {
    PublishProperties { user_properties: vec![("by".into(), config.name.clone())], ..PublishProperties::default() }
}

pub type Topics = BTreeMap<String, Retained>;

pub struct Retained {
    pub is_own: bool,
    pub wave: u64,
    /// The signal and the key, if it is that of one.
    pub key: Option<(String, u64)>,
    /// None if it tells of a removal.
    pub value_hash: Option<u64>,
}

impl Retained {
    fn parse(payload: &[u8], is_own: bool) -> Option<Self> {
        #[derive(Deserialize)]
        struct Fields<'a> {
            signal: String,
            wave: u64,
            key: Option<u64>,
            #[serde(borrow)]
            value: Option<&'a RawValue>,
        }
        let Fields { signal, wave, key, value } = serde_json::from_slice(payload).ok()?;
        let (key, value_hash) = (key.filter(|_| is_own), value.map(|value| xxh3_64(value.get().as_bytes())));
        Some(Self { is_own, wave, key: key.map(|key| (signal, key)), value_hash })
    }

    pub fn shows(&self, change: &Change) -> bool {
        self.value_hash == change.shown_value().map(|value| xxh3_64(value.as_bytes()))
    }
}

/// Empty if the broker does not tell. It may also leave some out without a word.
pub async fn list(config: &Config, template: &Template) -> Topics {
    for _ in 0..ATTEMPTS_MAX {
        match ask(config, template).await {
            Ok(topics) => return topics,
            Err(error) => tracing::warn!(event = "retained_unknown", "what is gone may stay retained: {error:#}"),
        }
        sleep(NO_MORE_AFTER).await;
    }
    Topics::new()
}

async fn ask(config: &Config, template: &Template) -> Result<Topics> {
    let mut options = options(config, "list")?;
    options.set_unlimited_incoming_packet_size();
    let Connection { client, mut events, .. } = Connection::open(options).await?;
    let topic = template.with("#");
    let fixed = topic.split('#').next().and_then(|start| start.rsplit_once('/'));
    let filter = fixed.map_or("#".into(), |(levels, _)| format!("{levels}/#"));
    client.subscribe(filter.as_str(), QoS::AtMostOnce).await?;
    let (heard, own) = (Notify::new(), signature(config).user_properties);
    let ending = async {
        heard.notified().await;
        while timeout(NO_MORE_AFTER, heard.notified()).await.is_ok() {}
        // The answer comes after all that is on its way.
        Ok(client.unsubscribe(filter.as_str()).await?)
    };
    let listing = async {
        let mut topics = Topics::new();
        loop {
            match events.poll().await? {
                Event::Incoming(Packet::SubAck(answer)) => {
                    let is_granted = matches!(answer.return_codes[..], [SubscribeReasonCode::Success(_)]);
                    ensure!(is_granted, "the broker does not let this user subscribe to {filter:?}");
                }
                Event::Incoming(Packet::Publish(publish)) if publish.retain => {
                    let is_own = publish.properties.is_some_and(|it| it.user_properties == own);
                    let topic = String::from_utf8_lossy(&publish.topic).into_owned();
                    topics.extend(Retained::parse(&publish.payload, is_own).map(|retained| (topic, retained)));
                }
                Event::Incoming(Packet::UnsubAck(_)) => return Ok(topics),
                _ => continue,
            }
            heard.notify_one();
        }
    };
    Ok(tokio::try_join!(listing, ending)?.0)
}
