//! Watches for topics from which Kafka may take any record, read or not. A topic can become one at any time.

use super::CALL_TIMEOUT;
use super::audit::{self, Gaps};
use super::log::Log;
use crate::Connector;
use crate::retry::Lost;
use crate::route::Route;
use anyhow::{Context, Result, bail};
use rdkafka::admin::{AdminClient, AdminOptions, OwnedResourceSpecifier, ResourceSpecifier};
use rdkafka::client::DefaultClientContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode as Code};
use rdkafka::{ClientConfig, Offset};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub struct Compaction<'a> {
    settings: &'a ClientConfig,
    routes: &'a [Route],
    /// It outlives a check that is given up, since the library frees it before the queue that the answer goes to.
    admin: Option<AdminClient<DefaultClientContext>>,
    /// The broker's last word on each topic that it has ever described.
    is_compacted: BTreeMap<&'a str, bool>,
    /// The topics in which offsets have gone by unseen, since the broker last described them.
    with_gaps: BTreeSet<String>,
    /// Gaps that are older than their session, so that compaction may have been on and off again unseen.
    unwatched: Gaps,
}

impl<'a> Compaction<'a> {
    pub fn new(settings: &'a ClientConfig, routes: &'a [Route]) -> Self {
        Self {
            settings,
            routes,
            admin: None,
            is_compacted: BTreeMap::new(),
            with_gaps: BTreeSet::new(),
            unwatched: Gaps::new(),
        }
    }

    pub fn applies_to(&self, topic: &str) -> bool {
        self.is_compacted.get(topic) == Some(&true)
    }

    pub fn note_gaps(&mut self, place: &(String, i32), is_backlog: bool, gaps: Range<i64>) {
        if self.routes.iter().any(|route| route.topic == place.0 && !route.at_least_once) {
            self.with_gaps.insert(place.0.clone());
            if is_backlog {
                let all = self.unwatched.entry(place.clone()).or_insert(gaps.clone());
                *all = all.start.min(gaps.start)..all.end.max(gaps.end);
            }
        }
    }

    /// What retention has deleted since it was read can no longer be counted.
    pub async fn audit_backlog(&mut self, connector: &Connector, log: &Log) -> Result<()> {
        if self.unwatched.is_empty() {
            return Ok(());
        }
        let firsts = log.offsets(&self.unwatched.keys().cloned().collect(), Offset::Beginning).await?;
        self.unwatched.values_mut().zip(firsts).for_each(|(gaps, first)| gaps.start = gaps.start.max(first));
        audit::check(connector, &mut self.unwatched).await.inspect(|()| self.unwatched.clear())
    }

    /// Fails if a topic is compacted whose every record must count.
    pub async fn check(&mut self) -> Result<()> {
        // Without an answer, a gap has it asked again.
        if let Err(error @ KafkaError::AdminOp(Code::OperationTimedOut)) = self.ask().await {
            tracing::warn!(event = "policy_unknown", "the broker does not tell which topics are compacted: {error}");
        }
        self.judge()
    }

    /// The library hides transactions' markers, so only the policy shows that a gap had no record.
    pub async fn check_gaps(&mut self) -> Result<()> {
        if self.with_gaps.is_empty() {
            return Ok(());
        }
        match self.ask().await {
            Err(KafkaError::AdminOp(Code::UnsupportedFeature)) => {}
            outcome => outcome.context(Lost)?,
        }
        self.judge()?;
        if let Some(topic) = self.with_gaps.first() {
            bail!(
                "{topic:?} has a gap in its offsets, and the broker does not tell whether it is compacted: let this \
                 user describe the topic's configs, or set `at_least_once = true` to read on regardless"
            );
        }
        Ok(())
    }

    async fn ask(&mut self) -> Result<(), KafkaError> {
        let topics: BTreeSet<_> = self.routes.iter().map(|route| route.topic.as_str()).collect();
        let asked: Vec<_> = topics.iter().map(|topic| ResourceSpecifier::Topic(topic)).collect();
        let options = AdminOptions::new().request_timeout(Some(CALL_TIMEOUT));
        let admin = match &mut self.admin {
            Some(admin) => admin,
            // It asks the controller, and learns of a new one only so.
            none => none.insert(self.settings.clone().set("topic.metadata.refresh.interval.ms", "5000").create()?),
        };
        let described = admin.describe_configs(&asked, &options).await?;
        for topic in topics {
            let own = described.iter().flatten().find(|it| it.specifier == OwnedResourceSpecifier::Topic(topic.into()));
            if let Some(policy) = own.and_then(|it| it.get("cleanup.policy")?.value.as_ref()) {
                self.is_compacted.insert(topic, policy.contains("compact"));
                self.with_gaps.remove(topic);
            }
        }
        Ok(())
    }

    fn judge(&self) -> Result<()> {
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
