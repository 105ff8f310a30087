//! Kafka, through librdkafka.

mod audit;
mod compaction;
mod consuming;
mod input;
mod log;
mod output;
mod partition;
mod pauses;
pub mod position;
mod progress;
mod round;
mod session;

pub use input::input;
pub use output::output;

use crate::config::Config;
use anyhow::{Context, Result};
use rdkafka::client::Client;
use rdkafka::error::RDKafkaErrorCode as Code;
use rdkafka::{ClientConfig, ClientContext};
use std::collections::BTreeSet;
use std::time::Duration;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

type Partitions = BTreeSet<(String, i32)>;

/// Blocks.
fn partitions(client: &Client<impl ClientContext>, topics: &BTreeSet<String>) -> Result<Partitions> {
    let mut found = Partitions::new();
    for name in topics {
        let metadata = client.fetch_metadata(Some(name), CALL_TIMEOUT).context("cannot use the Kafka server")?;
        for topic in metadata.topics() {
            if let Some(error) = topic.error() {
                return Err(Code::from(error)).with_context(|| format!("cannot use the topic {name:?}"));
            }
            found.extend(topic.partitions().iter().map(|partition| (name.clone(), partition.id())));
        }
    }
    Ok(found)
}

/// The file's `[librdkafka]` table may change the defaults. What a promise rests on is set afterwards.
fn settings(config: &Config, defaults: &[(&str, &str)]) -> Result<ClientConfig> {
    let mut settings = ClientConfig::new();
    settings.set("bootstrap.servers", &config.server).set("client.id", format!("wavefront-{}", config.name));
    settings.set("reconnect.backoff.max.ms", "1000");
    if let Some(username) = &config.username {
        settings.set("sasl.mechanism", "SCRAM-SHA-512").set("sasl.username", username);
        settings.set("sasl.password", config.password()?.unwrap_or_default());
    }
    if let Some(tls) = &config.tls {
        for (key, file) in [("ca", &tls.ca), ("certificate", &tls.certificate), ("key", &tls.key)] {
            file.iter().for_each(|file| _ = settings.set(format!("ssl.{key}.location"), file.to_string_lossy()));
        }
    }
    let sasl = if config.username.is_some() { "sasl_" } else { "" };
    settings.set("security.protocol", format!("{sasl}{}", if config.tls.is_some() { "ssl" } else { "plaintext" }));
    defaults.iter().for_each(|(key, value)| _ = settings.set(*key, *value));
    settings.extend(config.librdkafka.clone());
    if let Some(suites) = config.librdkafka.get("ssl.cipher.suites") {
        // These check no certificate, or hide nothing.
        settings.set("ssl.cipher.suites", format!("{suites}:!aNULL:!eNULL"));
    }
    Ok(settings)
}
