//! TCP connections between machines: their delays, and the faults on them.

use crate::random::{Random, mix, stream};
use crate::scenario::{Action, Links};
use crate::time::{MILLISECOND, Micros, SECOND, from_millis};
use rand::Rng;
use wavefront_core::Class;

/// A link that loses no more than this share of its packets excuses nothing.
const LOSS_BORNE_MAX: f64 = 0.05;
/// A lost packet is sent again after two round trips and this. After that, Linux waits 200 ms and doubles.
const PROBE_AFTER: Micros = 10 * MILLISECOND;
const RETRANSMIT_AFTER: Micros = 200 * MILLISECOND;
/// The driver gives up on a connection whose data stay unacknowledged for this long.
const GIVE_UP_AFTER: Micros = 2 * SECOND;

const FIRST_WINDOW_BYTES: usize = 14_600;

/// What a socket takes beyond what it can send. The rest waits in the driver, where a higher class passes it.
pub(super) const SOCKET_BYTES: usize = 128 << 10;

/// A network fault in force.
#[derive(Clone)]
pub(crate) struct Cut {
    pub action: Action,
    /// Sorted.
    pub nodes: Vec<usize>,
    /// The far ends of the links that are hit, sorted. Without it, all links are.
    pub from: Option<Vec<usize>>,
    /// The share of packets that a lossy link hits.
    pub share: f64,
}

impl Cut {
    /// Whether the link from one of the cut's own nodes to `far` is hit.
    fn spans(&self, own: usize, far: usize) -> bool {
        let splits = matches!(self.action, Action::Partition | Action::Mute | Action::Deafen);
        self.nodes.binary_search(&own).is_ok()
            && match &self.from {
                Some(from) => from.binary_search(&far).is_ok(),
                None => !splits || self.nodes.binary_search(&far).is_err(),
            }
    }

    pub fn hits(&self, from: usize, to: usize) -> bool {
        match self.action {
            Action::Mute => self.spans(from, to),
            Action::Deafen => self.spans(to, from),
            _ => self.spans(from, to) || self.spans(to, from),
        }
    }
}

pub(crate) enum Fate {
    Arrives(Micros),
    /// To be sent again when the cuts change.
    Held,
    Lost,
    /// It is lost, and the sender gives up on the connection at this time.
    TimesOut(Micros),
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// When the latest packet of each class arrives, or 0 if the link is not connected. Those of a class stay in order.
    last_arrival: [Micros; Class::COUNT],
    /// Packets sent before this time were on a connection that broke.
    broken_at: Micros,
    /// When the sender gives up, since TCP could not get a packet through.
    times_out_at: Micros,
    /// From when TCP's timer has sent a packet again, until that packet gets through or the sender gives up.
    backs_off: (Micros, Micros),
    /// When the new connection that is being made will be ready, or the last was.
    redialled_at: Micros,
    window: Option<Window>,
    /// Whether the sender has dialled, and has not given up since.
    is_dialled: bool,
}

/// What TCP lets a link carry in a round trip. It grows only when it is used up.
#[derive(Clone, Copy)]
struct Window {
    bytes: usize,
    /// When the present round began, and how much it has had.
    round: Micros,
    used: usize,
}

impl Window {
    /// When the last of these bytes may leave.
    fn pass(&mut self, now: Micros, bytes: usize, round_trip: Micros) -> Micros {
        if now >= self.round + round_trip {
            (self.round, self.used) = (now, 0);
        }
        self.used += bytes;
        while self.used > self.bytes {
            *self = Self { bytes: 2 * self.bytes, round: self.round + round_trip, used: self.used - self.bytes };
        }
        now.max(self.round)
    }
}

pub(crate) struct Network {
    seed: u64,
    random: Random,
    delay: [Micros; 2],
    zone_round_trips_ms: Vec<Vec<f64>>,
    zones: Vec<usize>,
    jitter: Micros,
    loss: f64,
    mbit_s: u64,
    tcp_start: bool,
    /// By sender, then receiver.
    links: Vec<Vec<Link>>,
    /// When each machine's interface has sent all that it was given, of each class and those before it.
    sent_by: Vec<[Micros; Class::COUNT]>,
    pub cuts: Vec<Cut>,
}

impl Network {
    pub fn new(seed: u64, links: &Links) -> Self {
        Self {
            seed,
            random: stream(seed, "network", 0),
            delay: links.delay_ms.map(from_millis),
            zone_round_trips_ms: links.zone_round_trips_ms.clone(),
            zones: Vec::new(),
            jitter: from_millis(links.jitter_ms),
            loss: links.loss,
            mbit_s: links.mbit_s,
            tcp_start: links.tcp_start,
            links: Vec::new(),
            sent_by: Vec::new(),
            cuts: Vec::new(),
        }
    }

    pub fn add_machine(&mut self, zone: usize) {
        self.sent_by.push(Default::default());
        self.zones.push(zone);
        self.links.push(Vec::new());
        let machines = self.links.len();
        self.links.iter_mut().for_each(|row| row.resize(machines, Link::default()));
    }

    /// The pair's own fixed one-way delay.
    pub fn delay(&self, a: usize, b: usize) -> Micros {
        let (near, far) = (self.zones[a].min(self.zones[b]), self.zones[a].max(self.zones[b]));
        let round_trip_ms = || self.zone_round_trips_ms.get(near)?.get(far.checked_sub(near + 1)?);
        let [least, most] = self.delay;
        let own = || least + mix(mix(self.seed, a.min(b) as u64), a.max(b) as u64) % (most - least + 1);
        round_trip_ms().map_or_else(own, |ms| from_millis(ms / 2.0))
    }

    /// `now` is when the sender's core has got to this packet.
    pub fn send(&mut self, now: Micros, from: usize, to: usize, class: Class, bytes: usize) -> Fate {
        let loss = match self.loss(from, to) {
            Ok(loss) => loss,
            Err(Action::Clog) => return Fate::Held,
            Err(_) => return self.time_out(now, from, to),
        };
        let (span, socket_span) = (self.sending_time(bytes), self.sending_time(SOCKET_BYTES));
        let sent_by = &mut self.sent_by[from];
        let start = sent_by[class as usize].max(sent_by[Class::Bulk as usize].clamp(now, now + socket_span));
        sent_by[class as usize..].iter_mut().for_each(|sent_by| *sent_by = start.max(*sent_by) + span);
        let delay = self.delay(from, to);
        let start = if self.tcp_start { self.window(start, from, to).pass(start, bytes, 2 * delay) } else { start };
        let (mut retries, mut waited) = (0, 0);
        while loss > 0.0 && waited < GIVE_UP_AFTER && self.random.random_bool(loss) {
            waited +=
                if retries == 0 { 4 * delay + PROBE_AFTER } else { (2 * delay + RETRANSMIT_AFTER) << (retries - 1) };
            retries += 1;
        }
        if retries > 1 {
            let (since, until) = &mut self.links[from][to].backs_off;
            *since = if start < *until { *since } else { start + 6 * delay + PROBE_AFTER + RETRANSMIT_AFTER };
            *until = (*until).max(start + waited.min(GIVE_UP_AFTER) + delay);
        }
        // On a link that is mended, TCP would soon get through, or else the driver would dial again.
        if waited >= GIVE_UP_AFTER || (loss > LOSS_BORNE_MAX && now < self.links[from][to].times_out_at) {
            return self.time_out(now, from, to);
        }
        let arrival = start + span + waited + delay + self.random.random_range(0..=self.jitter);
        // One write may have had packets of the classes before. A lost packet holds up all behind it.
        let classes = &mut self.links[from][to].last_arrival[..=if waited > 0 { Class::Bulk } else { class } as usize];
        let arrival = classes.iter().copied().fold(arrival.max(1), Micros::max);
        let is_in_socket = start < now + socket_span || waited > 0;
        classes.iter_mut().skip(if is_in_socket { 0 } else { class as usize }).for_each(|last| *last = arrival);
        Fate::Arrives(arrival)
    }

    fn window(&mut self, now: Micros, from: usize, to: usize) -> &mut Window {
        let round = if self.is_connected(from, to) { now } else { now + 2 * self.delay(from, to) };
        self.links[from][to].window.get_or_insert(Window { bytes: FIRST_WINDOW_BYTES, round, used: 0 })
    }

    /// The share of its packets that the link loses, or the fault that lets none through.
    fn loss(&self, from: usize, to: usize) -> Result<f64, Action> {
        let cuts = || self.cuts.iter().filter(|cut| cut.hits(from, to));
        let blocks = cuts().map(|cut| cut.action).filter(|&action| action != Action::Lossy);
        let worst = blocks.max_by_key(|&action| action != Action::Clog);
        worst.map_or_else(|| Ok(cuts().map(|cut| cut.share).fold(self.loss, f64::max)), Err)
    }

    /// Gives the time at which both ends have a new connection, if TCP is backing off and no packet of the dial is lost.
    pub fn redial(&mut self, now: Micros, from: usize, to: usize) -> Option<Micros> {
        let Link { backs_off: (since, until), redialled_at, .. } = self.links[from][to];
        if !(since..until).contains(&now) || now < redialled_at {
            return None;
        }
        let round_trip = (1.0 - self.loss(from, to).ok()?) * (1.0 - self.loss(to, from).ok()?);
        // One round trip opens it, and one carries the hellos.
        let ready = self.random.random_bool(round_trip * round_trip).then(|| now + 4 * self.delay(from, to))?;
        self.links[from][to].redialled_at = ready;
        Some(ready)
    }

    /// Returns whether the dial that is ready now still stands.
    pub fn reconnect(&mut self, now: Micros, a: usize, b: usize) -> bool {
        let stands = self.links[a][b].redialled_at == now;
        if stands {
            self.break_connection(now - 1, a, b);
            self.links[a][b] = Link { redialled_at: now, last_arrival: [now; Class::COUNT], ..self.links[a][b] };
            self.links[b][a] = self.links[a][b];
        }
        stands
    }

    /// Whether a connection that would time out now has been replaced.
    pub fn was_redialled(&self, now: Micros, from: usize, to: usize) -> bool {
        let link = &self.links[from][to];
        link.redialled_at > 0 && link.times_out_at != now
    }

    fn sending_time(&self, bytes: usize) -> Micros {
        bytes as u64 * 8 / self.mbit_s
    }

    pub fn is_backlogged(&self, now: Micros, machine: usize) -> bool {
        self.sent_by[machine][Class::Bulk as usize] > now + self.sending_time(SOCKET_BYTES)
    }

    fn time_out(&mut self, now: Micros, from: usize, to: usize) -> Fate {
        let link = &mut self.links[from][to];
        if now < link.times_out_at {
            return Fate::Lost;
        }
        link.times_out_at = now + GIVE_UP_AFTER;
        Fate::TimesOut(link.times_out_at)
    }

    /// Returns whether a packet needs a new connection, which is then counted as made.
    pub fn dial(&mut self, from: usize, to: usize) -> bool {
        !self.links[to][from].is_dialled && !std::mem::replace(&mut self.links[from][to].is_dialled, true)
    }

    pub fn hang_up(&mut self, a: usize, b: usize) {
        (self.links[a][b].is_dialled, self.links[b][a].is_dialled) = (false, false);
    }

    pub fn is_connected(&self, a: usize, b: usize) -> bool {
        self.links[a][b].last_arrival.iter().chain(&self.links[b][a].last_arrival).any(|&last| last > 0)
    }

    pub fn break_connection(&mut self, now: Micros, a: usize, b: usize) {
        self.links[a][b] = Link { broken_at: now + 1, ..Link::default() };
        self.links[b][a] = self.links[a][b];
    }

    pub fn broke_since(&self, sent: Micros, from: usize, to: usize) -> bool {
        sent + 1 < self.links[from][to].broken_at
    }

    /// Whether the link is cut, clogged or very lossy, in either direction.
    pub fn is_broken(&self, a: usize, b: usize) -> bool {
        let breaks = |cut: &&Cut| cut.action != Action::Lossy || cut.share > LOSS_BORNE_MAX;
        a != b && self.cuts.iter().filter(breaks).any(|cut| cut.hits(a, b) || cut.hits(b, a))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn network_with(action: Action, nodes: &[usize], from: Option<&[usize]>) -> Network {
        let mut network = Network::new(1, &Links { jitter_ms: 20.0, ..Links::default() });
        (0..5).for_each(|_| network.add_machine(0));
        network.cuts.push(Cut { action, nodes: nodes.to_vec(), from: from.map(<[_]>::to_vec), share: 0.5 });
        network
    }

    #[test]
    fn a_muted_node_still_hears() {
        let mut network = network_with(Action::Mute, &[0], None);
        assert!(matches!(network.send(0, 0, 1, Class::Live, 10), Fate::TimesOut(_)));
        assert!(matches!(network.send(0, 1, 0, Class::Live, 10), Fate::Arrives(_)));
    }

    #[test]
    fn a_sound_link_keeps_packets_in_order_despite_jitter() {
        let mut network = network_with(Action::Partition, &[0], None);
        let arrivals = (0..100).map(|now| match network.send(now, 1, 2, Class::Live, 10) {
            Fate::Arrives(at) => at,
            _ => panic!("the link is sound"),
        });
        assert!(arrivals.is_sorted());
    }
}
