//! Makes what a broker retains agree with the cluster.

use super::Publisher;
use crate::change::{Change, changes};
use crate::mqtt::retained::{Topics, list};
use crate::names::add_names;
use crate::retry::{Lost, patiently};
use anyhow::{Context, Result, bail, ensure};
use rumqttc::{PublishNoticeError, PublishOptions};
use std::collections::{BTreeSet, HashMap};
use wavefront_client::Frame;
use xxhash_rust::xxh3::xxh3_64;

/// As many as a read may name.
const KEYS_PER_READ: usize = 1000;

/// By the hash of each topic, the last change that this process has sent there.
#[derive(Default)]
pub struct LastSent(HashMap<u64, Stamp>);

#[derive(Clone, Copy)]
struct Stamp {
    wave: u64,
    time_ms: u64,
    has_value: bool,
    /// It went over this connection, so the broker has it.
    is_fresh: bool,
}

impl LastSent {
    pub fn begin_connection(&mut self) {
        self.0.retain(|_, stamp| stamp.has_value);
        self.0.values_mut().for_each(|stamp| stamp.is_fresh = false);
    }

    /// Tells the wave and time for the message. A value that is restated has those that it first had, if they are
    /// known, so that consumers take it for a repeat.
    pub fn stamp(&mut self, topic: &str, change: &Change, is_restated: bool) -> (u64, u64) {
        let (&Frame { wave, time_ms, .. }, has_value) = (change.frame, change.value.is_some());
        let new = Stamp { wave, time_ms, has_value, is_fresh: true };
        let stamp = self.0.entry(xxh3_64(topic.as_bytes())).or_insert(new);
        *stamp = if is_restated { Stamp { is_fresh: true, ..*stamp } } else { new };
        (stamp.wave, stamp.time_ms)
    }

    /// Forgets a stamp from before this wave, so that the value is restated with a new one.
    fn since(&mut self, wave: u64, topic: &str) -> Option<Stamp> {
        let hash = xxh3_64(topic.as_bytes());
        self.0.remove(&hash).filter(|stamp| stamp.wave >= wave).inspect(|&stamp| _ = self.0.insert(hash, stamp))
    }

    fn is_fresh(&self, topic: &str) -> bool {
        self.0.get(&xxh3_64(topic.as_bytes())).is_some_and(|stamp| stamp.is_fresh)
    }
}

impl Publisher<'_> {
    /// Sends what the broker lacks, and erases what is gone. The snapshot is of a wave that this connection has sent.
    /// So it still holds for each topic that has had no message over it.
    pub(super) async fn restate(&mut self, mut topics: Topics, snapshot: &Frame) -> Result<()> {
        let present = changes(None, std::slice::from_ref(snapshot))?;
        // A snapshot has an error in place of too many keys.
        let hides_keys = |change: &&Change| {
            snapshot.value_type(change.signal) == Some("keyed") && change.key.is_none() && !change.clears_keys
        };
        for signal in present.iter().filter(hides_keys).map(|change| change.signal) {
            let keys = topics.values().filter_map(|it| it.key.as_ref()).filter(|it| it.0 == signal).map(|it| it.1);
            for keys in Vec::from_iter(BTreeSet::from_iter(keys)).chunks(KEYS_PER_READ) {
                let client = self.connector.client.with_keys(keys.iter().copied());
                let part = [patiently(async || client.read_at([signal], snapshot.wave).await).await?];
                // Only the whole frame tells which topics are taken.
                let present = changes(None, &part)?.into_iter().filter(|it| it.key.is_some());
                self.send_lacking(&mut topics, present.map(|it| it.within(snapshot)).collect()).await?;
            }
        }
        self.send_lacking(&mut topics, present).await?;
        topics.retain(|topic, it| {
            it.is_own && (it.value_hash.is_some() || self.connector.from_snapshot) && !self.last_sent.is_fresh(topic)
        });
        self.erase(&topics).await?;
        tracing::info!(event = "retained_checked", wave = snapshot.wave);
        Ok(())
    }

    /// Takes these values' topics off the list.
    async fn send_lacking(&mut self, topics: &mut Topics, present: Vec<Change<'_>>) -> Result<()> {
        let mut present = add_names(&self.connector.client, present).await?;
        // A signal's own message comes first, and tells consumers that its keys of earlier waves are gone.
        let mut cleared = ("", 0);
        present.retain(|change| {
            let topic = self.topic(change);
            let retained_wave = topics.remove(&topic).filter(|it| it.shows(change)).map(|it| it.wave);
            let first_wave = if cleared.0 == change.signal { cleared.1 } else { 0 };
            let sent = self.last_sent.since(first_wave, &topic);
            let is_fresh = sent.is_some_and(|it| it.is_fresh);
            if change.clears_keys && !is_fresh {
                cleared = (change.signal, retained_wave.or(sent.map(|it| it.wave)).unwrap_or(change.frame.wave));
            }
            !is_fresh && retained_wave.is_none_or(|wave| wave < first_wave)
        });
        self.publish(&present, true).await
    }

    async fn erase(&self, topics: &Topics) -> Result<()> {
        let mut notices = vec![];
        for topic in topics.keys() {
            let options = PublishOptions::at_least_once().retained();
            notices.push(self.client.publish_tracked(topic.as_str(), "", options).await?);
        }
        for (topic, notice) in topics.keys().zip(notices) {
            match notice.wait_completion_async().await {
                Err(PublishNoticeError::V5PubAck(reason)) => bail!("the broker does not erase {topic:?}: {reason:?}"),
                outcome => outcome.context(Lost)?,
            }
        }
        Ok(())
    }

    /// After a snapshot, fails if the broker lists fewer messages than it has just taken. It may then hide others too.
    pub(super) async fn check_list(&self) -> Result<()> {
        let listed = list(&self.connector.config, self.template).await.values().filter(|it| it.is_own).count();
        ensure!(
            listed >= self.taken,
            "the broker lists only {listed} of the {} messages that it has just retained, so signals that are gone may \
             stay retained. Let this user subscribe to its topics, and lift limits such as mosquitto's \
             `max_queued_messages`, or else erase those topics yourself. Then start without --from-snapshot",
            self.taken
        );
        Ok(())
    }
}
