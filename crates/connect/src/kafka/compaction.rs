//! Watches for topics from which Kafka may take any record, read or not. A topic can become one at any time.

use super::CALL_TIMEOUT;
use crate::route::Route;
use anyhow::{Result, bail};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, OwnedResourceSpecifier, ResourceSpecifier};
use rdkafka::client::DefaultClientContext;
use std::collections::{BTreeMap, BTreeSet};

pub struct Compaction<'a> {
    settings: &'a ClientConfig,
    routes: &'a [Route],
    /// It outlives a check that is given up, since the library frees it before the queue that the answer goes to.
    admin: Option<AdminClient<DefaultClientContext>>,
    /// The broker's last word on each topic.
    is_compacted: BTreeMap<&'a str, bool>,
}

impl<'a> Compaction<'a> {
    pub fn new(settings: &'a ClientConfig, routes: &'a [Route]) -> Self {
        Self { settings, routes, admin: None, is_compacted: BTreeMap::new() }
    }

    pub fn applies_to(&self, topic: &str) -> bool {
        self.is_compacted.get(topic) == Some(&true)
    }

    /// Fails if a topic is compacted whose every record must count.
    pub async fn check(&mut self) -> Result<()> {
        let topics: BTreeSet<_> = self.routes.iter().map(|route| route.topic.as_str()).collect();
        let asked: Vec<_> = topics.iter().map(|topic| ResourceSpecifier::Topic(topic)).collect();
        let options = AdminOptions::new().request_timeout(Some(CALL_TIMEOUT));
        let admin = match &mut self.admin {
            Some(admin) => admin,
            none => none.insert(self.settings.create()?),
        };
        let described = admin.describe_configs(&asked, &options).await.unwrap_or_default();
        for topic in topics {
            let own = described.iter().flatten().find(|it| it.specifier == OwnedResourceSpecifier::Topic(topic.into()));
            if let Some(policy) = own.and_then(|it| it.get("cleanup.policy")?.value.as_ref()) {
                self.is_compacted.insert(topic, policy.contains("compact"));
            }
            self.is_compacted.entry(topic).or_insert_with(|| {
                tracing::info!(event = "topic_not_described", topic, "the broker does not tell if it is compacted");
                false
            });
        }
        if let Some(route) = self.routes.iter().find(|it| self.applies_to(&it.topic) && !it.at_least_once) {
            bail!(
                "{:?} is compacted, so Kafka deletes records unread: set its `cleanup.policy` to `delete`, \
                 or `at_least_once = true` if only the newest record of each key matters",
                route.topic
            );
        }
        Ok(())
    }
}
