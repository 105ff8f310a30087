//! A broker may refuse a topic by ending the connection, which does not tell for which message. So the changes that were
//! under way then go one by one.

use anyhow::{Result, bail};
use rumqttc::DisconnectReasonCode::{NotAuthorized, TopicNameInvalid};
use rumqttc::{ConnectionError, StateError};
use std::collections::HashSet;

#[derive(Default)]
pub struct HangUps {
    sent_through: u64,
    suspect_through: Option<u64>,
    /// The topic of a suspect that is under way.
    tried: Option<String>,
    refused: HashSet<String>,
}

impl HangUps {
    pub fn is_refused(&self, topic: &str) -> bool {
        self.refused.contains(topic)
    }

    pub fn suspects(&self, wave: u64) -> bool {
        Some(wave) <= self.suspect_through
    }

    pub fn on_sent(&mut self, wave: u64, topic: &str) {
        self.sent_through = wave.max(self.sent_through);
        self.tried = self.suspects(wave).then(|| topic.to_owned());
    }

    pub fn on_answered(&mut self) {
        self.tried = None;
    }

    /// An error is one that no new connection would mend. The first hang-up blames no topic, since a login may just have
    /// expired.
    pub fn on_end(&mut self, error: Option<&ConnectionError>) -> Result<()> {
        let tried = self.tried.take();
        let Some(ConnectionError::MqttState(StateError::ServerDisconnect { reason_code, .. })) = error else {
            return Ok(());
        };
        match (reason_code, tried) {
            (NotAuthorized, Some(topic)) => bail!("the broker does not let this user publish to {topic:?}"),
            (TopicNameInvalid, Some(topic)) => _ = self.refused.insert(topic),
            (NotAuthorized | TopicNameInvalid, None) => self.suspect_through = Some(self.sent_through),
            _ => {}
        }
        Ok(())
    }
}
