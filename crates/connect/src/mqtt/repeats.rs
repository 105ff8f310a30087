//! Marks the messages that a broker may have sent before, so that their sources let them undo no correction.
//!
//! None is dropped, since nothing proves a repeat: a new message may have the number and content of one that was
//! acknowledged, whatever its DUP flag [MQTT-4.3.2-5].

use super::received::Received;
use crate::message::Message;
use crate::route::Route;
use std::hash::{BuildHasher, RandomState};
use wavefront_graph::Provenance;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Of one connection.
pub struct Repeats<'a> {
    routes: &'a [Route],
    received: &'a mut Received,
    /// A cluster that was restored may lack what its original had received.
    cluster: u64,
    /// All packets so far had come before. A broker sends its repeats first.
    is_resending: bool,
    has_warned: bool,
    /// Its messages come in order, so they may correct each other.
    connection: u64,
}

impl<'a> Repeats<'a> {
    pub fn new(routes: &'a [Route], cluster_id: &str, received: &'a mut Received) -> Self {
        let (cluster, connection) = (xxh3_64(cluster_id.as_bytes()), RandomState::new().hash_one(()).max(1));
        Self { routes, received, cluster, is_resending: true, has_warned: false, connection }
    }

    /// Tells by what hash the packet is known from then on. `number` is 0 with QoS 0, which is never sent again.
    pub fn mark(&mut self, message: &mut Message, number: u16, is_dup: bool) -> Option<u64> {
        if number == 0 || !self.is_at_risk(message) {
            return None;
        }
        let topic = xxh3_64_with_seed(message.topic.as_bytes(), self.cluster);
        let packet = xxh3_64_with_seed(&message.payload, topic) ^ u64::from(number);
        self.is_resending &= self.received.contains(packet);
        self.received.entry(packet);
        if self.is_resending {
            // Without the flag it is as likely a device's replay, which is meant to mend what the first made of it.
            message.provenance = Provenance { file: self.connection, yields: is_dup, ..Provenance::default() };
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!(
                    event = "repeats",
                    "these messages seem to have come before: `wavefront set-aside` lists any that would undo a correction"
                );
            }
        }
        Some(packet)
    }

    /// A new subscription brings the broker's stored copy, under a new number. It may be read anew after a mending.
    pub fn mark_retained(&self, message: &mut Message) {
        if self.is_at_risk(message) {
            message.provenance = Provenance { file: self.connection, is_latest: true, ..message.provenance };
        }
    }

    fn is_at_risk(&self, message: &Message) -> bool {
        self.routes.iter().any(|it| it.is_corrected_by_order() && it.takes(&message.topic))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dated_packet_that_opens_a_connection_again_is_marked() {
        for (fields, is_at_risk) in [("time = 't'", true), ("", false), ("time = 't'\nrevision = 'r'", false)] {
            let routes = [toml::from_str(&format!("topic = 'm/#'\nsource = 'a'\n{fields}")).unwrap()];
            let mut received = Received::default();
            let mut connection = |packets: &[(u16, &'static str, bool)]| {
                let mut repeats = Repeats::new(&routes, "", &mut received);
                Vec::from_iter(packets.iter().map(|&(number, payload, is_dup)| {
                    let mut message = Message { topic: "m/1".into(), payload: payload.into(), ..Message::default() };
                    repeats.mark(&mut message, number, is_dup);
                    (message.provenance.file != 0).then_some(message.provenance.yields)
                }))
            };
            assert_eq!(connection(&[(1, "a", true), (2, "b", false), (1, "a", false)]), [None; 3]);
            assert_eq!(
                connection(&[(1, "a", true), (2, "b", false), (2, "c", true), (2, "b", true)]),
                [is_at_risk.then_some(true), is_at_risk.then_some(false), None, None]
            );
            assert_eq!(connection(&[(3, "a", true)]), [None]);
        }
    }
}
