//! Imitates distance between nodes that share a machine.

use crate::clock::NEVER;
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use wavefront_core::{Input, Micros, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const DELAY_MS_MAX: f64 = 10_000.0;

/// Gives each pair of nodes a fixed one-way delay, drawn uniformly from a range. As text, `1..50` in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkDelay {
    min_us: Micros,
    max_us: Micros,
    seed: u64,
}

impl LinkDelay {
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    fn between(&self, a: NodeId, b: NodeId) -> Micros {
        let pair = [a.min(b).0.to_le_bytes(), a.max(b).0.to_le_bytes()];
        self.min_us + xxh3_64_with_seed(pair.as_flattened(), self.seed) % (self.max_us - self.min_us + 1)
    }
}

impl FromStr for LinkDelay {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (min, max) = text.split_once("..").unwrap_or((text, text));
        let micros = |ms: &str| {
            ms.parse().ok().filter(|ms| (0.0..=DELAY_MS_MAX).contains(ms)).map(|ms| (ms * 1e3).round() as Micros)
        };
        match (micros(min), micros(max)) {
            (Some(min_us), Some(max_us)) if min_us <= max_us => Ok(Self { min_us, max_us, seed: 0 }),
            _ => Err(format!("expected a rising range of milliseconds up to {DELAY_MS_MAX}, such as 1..50")),
        }
    }
}

impl fmt::Display for LinkDelay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.min_us as f64 / 1e3, self.max_us as f64 / 1e3)
    }
}

/// What has come from peers and is not yet due. The receiver holds it, so what a node sent before it died arrives.
pub struct DelayedPackets {
    own: NodeId,
    delay: Option<LinkDelay>,
    due: Vec<Input>,
    /// By due time, then by order of arrival. It holds at most one delay's worth of traffic.
    held: BTreeMap<(Micros, u64), Input>,
    count: u64,
}

impl DelayedPackets {
    pub fn new(own: NodeId, delay: Option<LinkDelay>) -> Self {
        Self { own, delay, due: Vec::new(), held: BTreeMap::new(), count: 0 }
    }

    pub fn push(&mut self, from: NodeId, input: Input, now: Micros) {
        let Some(delay) = &self.delay else { return self.due.push(input) };
        self.count += 1;
        self.held.insert((now + delay.between(self.own, from), self.count), input);
    }

    pub fn deadline(&self) -> Micros {
        if self.due.is_empty() { self.held.first_key_value().map_or(NEVER, |(&(due, _), _)| due) } else { 0 }
    }

    pub fn take_due(&mut self, now: Micros, inputs: &mut Vec<Input>) {
        inputs.append(&mut self.due);
        while let Some(first) = self.held.first_entry().filter(|first| first.key().0 <= now) {
            inputs.push(first.remove());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_are_symmetric_and_uniform() {
        let delay: LinkDelay = "1..51".parse().unwrap();
        let nodes: Vec<_> = (0..100).map(|port| NodeId::of(&format!("127.0.0.1:{port}"))).collect();
        let mut fifths = [0; 5];
        for (index, &a) in nodes.iter().enumerate() {
            for &b in &nodes[..index] {
                assert_eq!(delay.between(a, b), delay.between(b, a));
                fifths[(delay.between(a, b) - 1_000) as usize / 10_001] += 1;
            }
        }
        assert!(fifths.iter().all(|count| (890..1090).contains(count)), "{fifths:?}");
    }

    #[test]
    fn ranges_are_checked_and_printed_back() {
        assert_eq!("0.5..50".parse::<LinkDelay>().unwrap().to_string(), "0.5..50");
        assert_eq!("7".parse::<LinkDelay>().unwrap().to_string(), "7..7");
        assert!(["", "5..1", "-1..2", "1..NaN", "1..1e9"].iter().all(|text| text.parse::<LinkDelay>().is_err()));
    }

    #[test]
    fn a_loss_arrives_after_the_packets_before_it() {
        let (peer, mut inputs) = (NodeId(2), vec![]);
        let mut arrivals = DelayedPackets::new(NodeId(1), "5".parse().ok());
        arrivals.push(peer, Input::Packet { from: peer, bytes: "last".into() }, 100);
        arrivals.push(peer, Input::PeerLost(peer), 100);
        arrivals.take_due(5_099, &mut inputs);
        assert!(inputs.is_empty() && arrivals.deadline() == 5_100);
        arrivals.take_due(5_100, &mut inputs);
        assert!(matches!(inputs[..], [Input::Packet { .. }, Input::PeerLost(_)]));
    }
}
