//! Tells a message from the copies that a broker makes of it.
//!
//! A broker may send one copy for each subscription that matches, also for those of topics that the file no longer has.

use crate::message::Message;
use crate::recent::Recent;
use crate::route::Route;
use std::collections::HashSet;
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
}

impl<'a> Copies<'a> {
    pub fn new(routes: &'a [Route]) -> Self {
        let routes = routes.iter().map(|route| (route, subscription_id(&route.filter()))).collect();
        Self { routes, counts: Recent::default(), heard: HashSet::new() }
    }

    /// No subscription is ever ended, so a content was published as often as the busiest one has brought it.
    pub fn is_first(&mut self, message: &Message, number: u16, subscriptions: &[usize]) -> bool {
        let is_qos_0 = number == 0;
        let is_heard =
            |&(route, id): &(&Route, usize)| self.heard.contains(&(id, is_qos_0)) && route.takes(&message.topic);
        if subscriptions.is_empty() && !self.routes.iter().any(is_heard) {
            // It was queued before the subscriptions had numbers.
            return true;
        }
        let counts = self.counts.entry(xxh3_64_with_seed(&message.payload, xxh3_64(message.topic.as_bytes())));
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

    fn routes() -> [Route; 1] {
        [toml::from_str("topic = 'm/#'\nsource = 'a'").unwrap()]
    }

    fn message(payload: &'static str) -> Message {
        Message { topic: "m/1".into(), payload: payload.into(), ..Message::default() }
    }

    #[test]
    fn equal_messages_count_as_often_as_they_were_published_in_any_order_of_their_copies() {
        let (routes, own) = (routes(), subscription_id("m/#"));
        for order in (0..1 << 10).map(|order: u32| (0..10).map(move |bit| order >> bit & 1 == 1)) {
            let mut copies = Copies::new(&routes);
            let new =
                order.clone().filter(|&is_own| copies.is_first(&message("1"), 1, &[if is_own { own } else { 7 }]));
            let (new, by_own) = (new.count(), order.filter(|&is_own| is_own).count());
            assert_eq!(new, by_own.max(10 - by_own));
        }
    }

    #[test]
    fn what_an_unnumbered_subscription_brings_counts_until_the_numbered_one_is_heard() {
        let (routes, own) = (routes(), subscription_id("m/#"));
        let mut copies = Copies::new(&routes);
        let are_new = [&[][..], &[], &[own], &[], &[own, 7], &[]].map(|ids| copies.is_first(&message("1"), 1, ids));
        assert_eq!(are_new, [true, true, true, false, true, false]);
    }

    #[test]
    fn an_unnumbered_backlog_counts_whatever_overtakes_it() {
        let (routes, own) = (routes(), subscription_id("m/#"));
        let mut copies = Copies::new(&routes);
        let packets = [("1", 0, &[own][..]), ("1", 1, &[]), ("2", 2, &[own]), ("3", 3, &[])];
        assert_eq!(packets.map(|(text, number, ids)| copies.is_first(&message(text), number, ids)), [true; 4]);
    }
}
