//! Publishes changes.
//!
//! A broker may refuse one message and take the next. So a change is sent only once the broker has taken the one before
//! it on its topic.

mod hang_ups;
mod restating;

use super::retained::{list, signature};
use super::{Connection, OVERHEAD_BYTES, PUBLISHED_IN_FLIGHT_MAX, options};
use crate::Connector;
use crate::change::{CHANGES_AT_ONCE_MAX, Change, OldKeys, with_moved_keys, with_old_keys};
use crate::config::Out;
use crate::feed::{Feed, Start};
use crate::retry::{Lost, reconnecting};
use crate::template::Template;
use anyhow::{Context, Result, bail};
use futures_util::FutureExt;
use hang_ups::HangUps;
use restating::LastSent;
use rumqttc::{
    AsyncClient, ConnectionError, DisconnectReasonCode, PubAckReason, PublishNotice, PublishNoticeError,
    PublishOptions, StateError,
};
use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use tokio::task::unconstrained;

/// mosquitto answers so for its `message_size_limit`, though MQTT has that reason only for ending a connection.
const PACKET_TOO_LARGE: u8 = DisconnectReasonCode::PacketTooLarge as u8;
/// mosquitto hangs up on a topic with more, and gives no reason that would tell which.
const LEVELS_MAX: usize = 201;

struct Publisher<'a> {
    connector: &'a Connector,
    client: AsyncClient,
    template: &'a Template,
    retain: bool,
    last_sent: &'a mut LastSent,
    /// How many messages the broker has taken.
    taken: usize,
    packet_bytes_max: usize,
    /// Any more would wait in the library, which looks at each of them again after every packet.
    in_flight_max: usize,
    /// A broker need not say what it takes. It has refused a payload of this size.
    refused_bytes: Option<usize>,
    taken_bytes: usize,
    /// A payload that is larger than all before goes alone, so that a refusal can only mean it.
    tried_bytes: Option<usize>,
    hang_ups: &'a mut HangUps,
}

#[derive(Default)]
struct InFlight<'a> {
    notices: VecDeque<(&'a Change<'a>, PublishNotice)>,
    sent: usize,
    /// How many had been sent with the last change of each key, of each signal with its keys, and that cleared those.
    names: HashMap<(&'a str, Option<u64>), usize>,
    signals: HashMap<&'a str, usize>,
    cleared: HashMap<&'a str, usize>,
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let (template, retain) = (out.topic.as_ref().context("[out] has no topic")?, out.retain.unwrap_or(true));
    // Some brokers give a user one connection at a time. So after one that broke during a listing, the list comes first.
    let (is_listing, early_list) = (Cell::new(false), Cell::new(None));
    let connect = async || {
        let open = async || Connection::open(options(&connector.config, "out")?).await;
        early_list.set(None);
        if is_listing.get() {
            drop(open().await?);
            early_list.set(Some(list(&connector.config, template).await));
        }
        open().await.inspect(|_| is_listing.set(false))
    };
    let (mut refused_bytes, mut last_sent, mut hang_ups) = (None, LastSent::default(), HangUps::default());
    let list = async || {
        if let Some(topics) = early_list.take() {
            return topics;
        }
        is_listing.set(true);
        list(&connector.config, template).inspect(|_| is_listing.set(false)).await
    };
    let retained_keys = async || list().await.into_values().filter_map(|it| it.key).collect();
    // One topic for all signals retains only the last change of any.
    let retains_all = retain && template.fields().count() > 0;
    let mut is_after_gap = retains_all && connector.from_snapshot;
    reconnecting(&connector.config.server, connect, async |Connection { client, mut events, accepted }| {
        let receive_max = accepted.properties.as_ref().and_then(|it| it.receive_max).unwrap_or(u16::MAX);
        let packet_bytes_max = accepted.properties.and_then(|it| it.max_packet_size).unwrap_or(u32::MAX) as usize;
        // It holds for one connection, since a broker that was restarted may take more.
        let (known, tried_bytes) = (refused_bytes.take(), None);
        last_sent.begin_connection();
        let mut publisher = Publisher {
            connector,
            client,
            template,
            retain,
            last_sent: &mut last_sent,
            taken: 0,
            packet_bytes_max,
            in_flight_max: receive_max.min(PUBLISHED_IN_FLIGHT_MAX).into(),
            refused_bytes: known,
            taken_bytes: 0,
            tried_bytes,
            hang_ups: &mut hang_ups,
        };
        // Changes do not wait for the broker's list, but after a gap, where what is gone should go with the snapshot.
        let (found, is_asking) = (RefCell::new(None), retains_all && !is_after_gap);
        let asking = async {
            if is_asking {
                found.replace(Some((list().await, Feed::new(connector, out).present().await?)));
            }
            std::future::pending().await
        };
        let feeding = Feed::new(connector, out).run(Start::Committed, async |frames, changes| {
            if is_after_gap && frames[0].snapshot {
                let topics = list().await;
                publisher.publish(&changes, false).await?;
                publisher.restate(topics, &frames[0]).await?;
                is_after_gap = false;
                return publisher.check_list().await;
            }
            let changes = match retain {
                true => {
                    with_moved_keys(
                        connector,
                        with_old_keys(connector, changes, OldKeys::Retained, retained_keys).await?,
                    )
                    .await?
                }
                false => with_old_keys(connector, changes, OldKeys::Passing, async || vec![]).await?,
            };
            publisher.publish(&changes, false).await?;
            let due = found.borrow_mut().take_if(|(_, snapshot)| snapshot.wave <= frames[frames.len() - 1].wave);
            let Some((topics, snapshot)) = due else { return Ok(()) };
            publisher.restate(topics, &snapshot).await
        });
        let driving = async {
            loop {
                if let Err(error) = events.poll().await {
                    return error;
                }
            }
        };
        let error = {
            let mut feeding = pin!(feeding);
            let error = tokio::select! {
                biased;
                error = driving => error,
                end = asking => return end,
                end = &mut feeding => return end,
            };
            // A broker may hang up right after a refusal, which would then come again on each connection.
            match unconstrained(feeding).now_or_never() {
                Some(Err(refusal)) if !refusal.is::<Lost>() => return Err(refusal),
                _ => error,
            }
        };
        refused_bytes = publisher.tried_bytes.filter(|_| error.downcast_ref().is_some_and(is_too_large));
        hang_ups.on_end(error.downcast_ref())?;
        Err(error).context(Lost)
    })
    .await
}

fn is_too_large(error: &ConnectionError) -> bool {
    matches!(
        error,
        ConnectionError::MqttState(
            StateError::ServerDisconnect { reason_code: DisconnectReasonCode::PacketTooLarge, .. }
                | StateError::Deserialization(rumqttc::mqttbytes::Error::InvalidConnectReturnCode(PACKET_TOO_LARGE))
        )
    )
}

impl Publisher<'_> {
    async fn publish(&mut self, changes: &[Change<'_>], is_restated: bool) -> Result<()> {
        for changes in changes.chunks(CHANGES_AT_ONCE_MAX) {
            self.publish_together(changes, is_restated).await?;
        }
        Ok(())
    }

    async fn publish_together(&mut self, changes: &[Change<'_>], is_restated: bool) -> Result<()> {
        let mut in_flight = InFlight::default();
        for change in changes {
            let topic = self.topic(change);
            let stamp = match self.retain {
                true => self.last_sent.stamp(&topic, change, is_restated),
                false => (change.frame.wave, change.frame.time_ms),
            };
            let payload = if change.is_erased { String::new() } else { change.json_of(stamp) };
            let bytes = payload.len();
            if OVERHEAD_BYTES + topic.len() + bytes > self.packet_bytes_max {
                let cause = format!("the broker takes packets of up to {} bytes", self.packet_bytes_max);
                change.set_aside(self.connector, &topic, cause)?;
                continue;
            }
            if topic.split('/').count() > LEVELS_MAX {
                change.set_aside(self.connector, &topic, format!("a topic may have {LEVELS_MAX} levels"))?;
                continue;
            }
            if let Some(refused) = self.refused_bytes.filter(|&refused| bytes >= refused) {
                change.set_aside(self.connector, &topic, format!("the broker refuses {refused} bytes as too large"))?;
                continue;
            }
            if self.hang_ups.is_refused(&topic) {
                change.set_aside(self.connector, &topic, "the broker hangs up on its topic as invalid")?;
                continue;
            }
            let is_largest = bytes > self.taken_bytes;
            let goes_alone = is_largest || self.hang_ups.suspects(change.frame.wave);
            let may_stay = if goes_alone { 0 } else { in_flight.sent_since_forerunner(change) };
            self.settle(&mut in_flight, may_stay.min(self.in_flight_max)).await?;
            self.tried_bytes = is_largest.then_some(bytes);
            self.hang_ups.on_sent(change.frame.wave, &topic);
            let options = match self.retain {
                true => PublishOptions::at_least_once().retained().properties(signature(&self.connector.config)),
                false => PublishOptions::at_least_once(),
            };
            in_flight.add(change, self.client.publish_tracked(topic, payload, options).await?);
            if goes_alone {
                self.settle(&mut in_flight, 0).await?;
                self.hang_ups.on_answered();
                (self.taken_bytes, self.tried_bytes) = (bytes.max(self.taken_bytes), None);
            }
        }
        self.settle(&mut in_flight, 0).await
    }

    /// Waits for the answers to all but the newest.
    async fn settle(&mut self, in_flight: &mut InFlight<'_>, may_stay: usize) -> Result<()> {
        use PubAckReason::{NotAuthorized, PayloadFormatInvalid, TopicNameInvalid};
        for (change, notice) in in_flight.notices.drain(..in_flight.notices.len().saturating_sub(may_stay)) {
            match notice.wait_completion_async().await {
                Err(PublishNoticeError::V5PubAck(reason @ (TopicNameInvalid | PayloadFormatInvalid))) => {
                    change.set_aside(
                        self.connector,
                        &self.topic(change),
                        format!("the broker refuses it: {reason:?}"),
                    )?;
                }
                Err(PublishNoticeError::V5PubAck(NotAuthorized)) => {
                    bail!("the broker does not let this user publish to {:?}", self.topic(change));
                }
                Err(PublishNoticeError::RetainNotSupported) => {
                    bail!("the broker retains nothing: set `retain = false`")
                }
                outcome => outcome.map(|()| self.taken += 1).context(Lost)?,
            }
        }
        Ok(())
    }

    fn topic(&self, change: &Change) -> String {
        let name = change.name('/');
        // Key 4 of `feeder` gives way to a signal `feeder/4`.
        let is_taken = change.key.is_some() && (change.moves_key || change.frame.value_type(&name).is_some());
        let mut encoded = String::new();
        for (at, letter) in name.char_indices() {
            let is_forbidden = matches!(letter, '\u{fdd0}'..='\u{fdef}') || u32::from(letter) & 0xfffe == 0xfffe;
            if matches!(letter, '%' | '+' | '#') || is_forbidden || is_taken && at == change.signal.len() + 1 {
                encoded.extend(letter.to_string().bytes().map(|byte| format!("%{byte:02X}")));
            } else {
                encoded.push(letter);
            }
        }
        self.template.with(&encoded)
    }
}

impl<'a> InFlight<'a> {
    /// A change that clears the keys is in order with each of them.
    fn sent_since_forerunner(&self, &Change { signal, key, clears_keys, .. }: &Change) -> usize {
        let of_signal = if clears_keys { &self.signals } else { &self.cleared };
        self.sent - self.names.get(&(signal, key)).max(of_signal.get(signal)).unwrap_or(&0)
    }

    fn add(&mut self, change: &'a Change, notice: PublishNotice) {
        self.notices.push_back((change, notice));
        self.sent += 1;
        self.names.insert((change.signal, change.key), self.sent);
        self.signals.insert(change.signal, self.sent);
        self.cleared.extend(change.clears_keys.then_some((change.signal, self.sent)));
    }
}
