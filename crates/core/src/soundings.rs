//! A node that misses beats cannot tell whose fault that is, if it hears from few besides the leader. So it and its
//! neighbours send each other packets, and by the time of an election each knows whether its own links lose them.

use crate::Micros;
use crate::context::Context;
use crate::log::roster::Roster;
use crate::wire::Message;

/// On each side in the roster.
const NEIGHBOURS: usize = 4;
/// The first rounds are enough for a verdict, and the later ones keep it fresh.
const QUICK_ROUNDS: u32 = 64;
const QUICK_US: Micros = 12_000;
const SLOW_US: Micros = 100_000;

#[derive(Default)]
pub struct Soundings {
    rounds: u32,
    pub due_us: Option<Micros>,
}

impl Soundings {
    pub fn flush(&mut self, cx: &mut Context, roster: Option<&Roster>, is_wanted: bool) {
        let Some((members, own)) = roster.filter(|_| is_wanted).and_then(|it| Some((&it.members, it.position(cx.me)?)))
        else {
            return *self = Self::default();
        };
        if self.due_us.is_some_and(|due_us| cx.mono_us() < due_us) {
            return;
        }
        if self.rounds == 0 {
            cx.debug("links_sounded", String::new());
        }
        self.rounds += 1;
        self.due_us = Some(cx.mono_us() + if self.rounds < QUICK_ROUNDS { QUICK_US } else { SLOW_US });
        for step in (1..members.len()).filter(|&step| step.min(members.len() - step) <= NEIGHBOURS) {
            cx.send(members[(own + step) % members.len()].id, Message::Sounding);
        }
    }
}
