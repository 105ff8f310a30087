//! Tells a message from the copies that a broker makes of it.
//!
//! A broker may send one copy for each subscription that matches, also for those of topics that the file no longer has.
//! And on a new connection it begins with those whose acknowledgements it has not heard, or has forgotten in a crash.

use super::received::Received;
use super::recent::Recent;
use crate::message::Message;
use crate::route::Route;
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The copies for several subscriptions come close together.
const COPIED_MAX: usize = 16_384;
const SUBSCRIPTION_ID_MAX: u64 = (1 << 28) - 1;
const UNNUMBERED: usize = 0;

/// It stays the same from one run to the next, whatever else the file holds.
pub fn subscription_id(filter: &str) -> usize {
    (1 + xxh3_64(filter.as_bytes()) % SUBSCRIPTION_ID_MAX) as usize
}

/// Of one connection.
pub struct Copies<'a> {
    routes: Vec<(&'a Route, usize)>,
    /// For each content, how often each subscription has brought it.
    counts: Recent<Vec<(usize, u64)>, COPIED_MAX>,
    /// Subscriptions, each with whether it has brought a packet of QoS 0. Those overtake what is queued.
    heard: HashSet<(usize, bool)>,
    received: &'a mut Received,
    /// Those of them that were set aside, and after which nothing has counted.
    uncounted: Received,
    /// A cluster that was restored may lack what its original had received.
    cluster: u64,
    /// All packets so far had come before.
    is_resending: bool,
    connection: u64,
}

impl<'a> Copies<'a> {
    pub fn new(routes: &'a [Route], cluster_id: &str, received: &'a mut Received, is_resumed: bool) -> Self {
        let cluster = xxh3_64(cluster_id.as_bytes());
        let routes = routes.iter().map(|route| (route, subscription_id(&route.filter()))).collect();
        let (counts, connection) = (Recent::default(), RandomState::new().hash_one(()).max(1));
        let (heard, uncounted) = (HashSet::new(), Received::default());
        Self { routes, counts, heard, received, uncounted, cluster, is_resending: is_resumed, connection }
    }

    /// These are saved even if they look resent. They may be new, of a session whose beginning went unheard.
    pub fn sparing(self, uncounted: Received) -> Self {
        Self { uncounted, ..self }
    }

    /// Tells whether the message is to be saved, and by what hash its packet is known from then on. `number` is 0 with
    /// QoS 0, and such a packet is never sent again.
    pub fn judge(&mut self, message: &mut Message, number: u16, subscriptions: &[usize]) -> (bool, Option<u64>) {
        let content = xxh3_64_with_seed(&message.payload, xxh3_64_with_seed(message.topic.as_bytes(), self.cluster));
        // Saved again, it would undo a correction that came after it. Without a time, a new one may look just the same.
        let is_at_risk =
            self.routes.iter().any(|(route, _)| route.is_corrected_by_order() && route.takes(&message.topic));
        let packet = (number != 0 && is_at_risk).then_some(content ^ u64::from(number));
        if let Some(packet) = packet {
            self.is_resending &= self.received.contains(packet);
            self.received.entry(packet);
        }
        let resent = packet.filter(|_| self.is_resending);
        message.repeat_of = resent.map_or(0, |_| self.connection);
        let may_count = resent.is_none_or(|packet| self.uncounted.contains(packet));
        (self.is_first_copy(message, content, number == 0, subscriptions) && may_count, packet)
    }

    /// No subscription is ever ended, so a content was published as often as the busiest one has brought it.
    fn is_first_copy(&mut self, message: &Message, content: u64, is_qos_0: bool, subscriptions: &[usize]) -> bool {
        let is_heard =
            |&(route, id): &(&Route, usize)| self.heard.contains(&(id, is_qos_0)) && route.takes(&message.topic);
        if subscriptions.is_empty() && !self.routes.iter().any(is_heard) {
            // It was queued before the subscriptions had numbers.
            return true;
        }
        let counts = self.counts.entry(content);
        let most = counts.iter().map(|&(_, count)| count).max();
        for &id in if subscriptions.is_empty() { &[UNNUMBERED] } else { subscriptions } {
            self.heard.insert((id, is_qos_0));
            match counts.iter_mut().find(|(known, _)| *known == id) {
                Some((_, count)) => *count += 1,
                None => counts.push((id, 1)),
            }
        }
        counts.iter().map(|&(_, count)| count).max() > most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn routes(time: &str) -> [Route; 1] {
        [toml::from_str(&format!("topic = 'm/#'\nsource = 'a'\n{time}")).unwrap()]
    }

    fn message(payload: &'static str) -> Message {
        Message { topic: "m/1".into(), payload: payload.into(), ..Message::default() }
    }

    #[test]
    fn equal_messages_count_as_often_as_they_were_published_in_any_order_of_their_copies() {
        let (routes, own) = (routes(""), subscription_id("m/#"));
        for order in (0..1 << 10).map(|order: u32| (0..10).map(move |bit| order >> bit & 1 == 1)) {
            let mut received = Received::default();
            let mut copies = Copies::new(&routes, "", &mut received, true);
            let new =
                order.clone().filter(|&is_own| copies.judge(&mut message("1"), 1, &[if is_own { own } else { 7 }]).0);
            let (new, by_own) = (new.count(), order.filter(|&is_own| is_own).count());
            assert_eq!(new, by_own.max(10 - by_own));
        }
    }

    #[test]
    fn what_an_unnumbered_subscription_brings_counts_until_the_numbered_one_is_heard() {
        let (routes, own, mut received) = (routes(""), subscription_id("m/#"), Received::default());
        let mut copies = Copies::new(&routes, "", &mut received, true);
        let are_new = [&[][..], &[], &[own], &[], &[own, 7], &[]].map(|ids| copies.judge(&mut message("1"), 1, ids).0);
        assert_eq!(are_new, [true, true, true, false, true, false]);
    }

    #[test]
    fn an_unnumbered_backlog_counts_whatever_overtakes_it() {
        let (routes, own, mut received) = (routes(""), subscription_id("m/#"), Received::default());
        let mut copies = Copies::new(&routes, "", &mut received, true);
        let packets = [("1", 0, &[own][..]), ("1", 1, &[]), ("2", 2, &[own]), ("3", 3, &[])];
        assert_eq!(packets.map(|(text, number, ids)| copies.judge(&mut message(text), number, ids).0), [true; 4]);
    }

    #[test]
    fn only_a_dated_packet_that_opens_a_connection_again_is_a_resend() {
        for (time, is_dated) in [("time = 't'", true), ("", false)] {
            let (routes, mut received) = (routes(time), Received::default());
            let mut connection = |packets: &[(u16, &'static str)]| {
                let mut copies = Copies::new(&routes, "", &mut received, true);
                packets
                    .iter()
                    .map(|&(packet, text)| copies.judge(&mut message(text), packet, &[7]).0)
                    .collect::<Vec<_>>()
            };
            assert_eq!(connection(&[(1, "a"), (2, "b"), (1, "a")]), [true; 3]);
            assert_eq!(connection(&[(1, "a"), (2, "c"), (2, "b")]), [!is_dated, true, true]);
            assert_eq!(connection(&[(3, "a")]), [true]);
        }
    }
}
