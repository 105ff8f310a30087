//! Connects a cluster to MQTT, Kafka, PostgreSQL and webhooks, as one of its clients. `docs/connectors.md` is the manual.
//!
//! `ingest` saves messages and `feed` hands out waves, whatever the protocol. A protocol's module only moves them to and
//! from its server, and all but `webhook` are built only with the feature of their name.

#![cfg_attr(not(all(feature = "kafka", feature = "mqtt", feature = "postgres")), allow(unused))]

mod aside;
mod body;
mod catalog;
mod change;
mod config;
mod dropped;
mod ends;
mod feed;
mod folds;
mod ingest;
#[cfg(feature = "kafka")]
mod kafka;
mod keyed;
mod message;
mod moment;
#[cfg(feature = "mqtt")]
mod mqtt;
mod names;
mod note;
mod past;
#[cfg(feature = "postgres")]
mod postgres;
mod recent;
mod retry;
mod route;
mod row;
mod sole_writer;
mod template;
mod tls;
mod webhook;

pub use aside::Entry;
pub use config::{Config, Protocol};
pub use dropped::Dropped;

use anyhow::{Result, bail};
use wavefront_client::Client;
use wavefront_graph::Kinds;

/// One run of a connector.
pub struct Connector {
    pub config: Config,
    pub client: Client,
    /// Knows the types of a program's own sources.
    pub kinds: Kinds,
    /// The output forgets its position, and starts with all present values.
    pub from_snapshot: bool,
    pub dropped: Dropped,
}

impl Connector {
    /// Returns only for a cause that waiting cannot mend.
    pub async fn run(&self) -> Result<()> {
        match self.config.protocol {
            #[cfg(feature = "kafka")]
            Protocol::Kafka => self.both_ways(kafka::input, kafka::output).await,
            #[cfg(feature = "mqtt")]
            Protocol::Mqtt => self.both_ways(mqtt::input, mqtt::output).await,
            #[cfg(feature = "postgres")]
            Protocol::Postgres => self.both_ways(async |_| Ok(()), postgres::output).await,
            Protocol::Webhook => self.both_ways(async |_| Ok(()), webhook::output).await,
            #[allow(unreachable_patterns)]
            missing => bail!("this program was built without that connector: build it with `--features {missing}`"),
        }
    }

    async fn both_ways(
        &self,
        input: impl AsyncFnOnce(&Self) -> Result<()>,
        output: impl AsyncFnOnce(&Self, &config::Out) -> Result<()>,
    ) -> Result<()> {
        let input = async { if self.config.routes.is_empty() { Ok(()) } else { input(self).await } };
        let output = async {
            let Some(out) = &self.config.out else { return Ok(()) };
            if self.from_snapshot {
                feed::Feed::new(self, out).forget().await?;
            }
            tokio::try_join!(output(self, out), dropped::count(self)).map(drop)
        };
        tokio::try_join!(input, output).map(drop)
    }
}
