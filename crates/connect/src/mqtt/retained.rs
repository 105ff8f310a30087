//! Asks a broker what it retains of a connector's earlier runs. After a gap, nothing else knows.

use super::{Connection, options};
use crate::config::Config;
use crate::template::Template;
use anyhow::{Result, ensure};
use rumqttc::{Event, Packet, PublishProperties, QoS, SubscribeReasonCode};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::timeout;

/// MQTT does not tell where the retained messages end.
const NO_MORE_AFTER: Duration = Duration::from_secs(1);

/// Tells this connector's retained messages from those of others under the same topics.
pub fn signature(config: &Config) -> PublishProperties {
    PublishProperties { user_properties: vec![("by".into(), config.name.clone())], ..PublishProperties::default() }
}

/// Each topic, with the signal and the key if it is that of one.
pub type Topics = BTreeMap<String, Option<(String, u64)>>;

fn key_of(payload: &[u8]) -> Option<(String, u64)> {
    #[derive(Deserialize)]
    struct Named {
        signal: String,
        key: Option<u64>,
    }
    let Named { signal, key } = serde_json::from_slice(payload).ok()?;
    Some((signal, key?))
}

pub async fn own_topics(config: &Config, template: &Template) -> Result<Topics> {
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
                    topics.extend(is_own.then(|| (topic, key_of(&publish.payload))));
                }
                Event::Incoming(Packet::UnsubAck(_)) => return Ok(topics),
                _ => continue,
            }
            heard.notify_one();
        }
    };
    Ok(tokio::try_join!(listing, ending)?.0)
}
