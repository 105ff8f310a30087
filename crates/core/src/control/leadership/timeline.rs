//! Logs where the time of a failover went, from the last leader's last heartbeat until its backlog is gone.

use crate::context::Context;
use crate::log::election::campaign::{Absence, Campaign};
use crate::types::timeout::{ANSWER, LASTING_US, OVERDUE};
use crate::types::{Micros, Wave};

pub struct Timeline {
    absence: Absence,
    bid_us: Micros,
    asked_us: Micros,
    elected_us: Micros,
    /// When its node next ran. The time between went into reading the log.
    leading_us: Option<Micros>,
    first: WaveProgress,
    /// The last wave so far with a write that had waited long, and when that was closed.
    backlog: WaveProgress,
    closed_us: Micros,
    backlog_bytes: usize,
    /// Whether such a write waits for a wave.
    has_backlog: bool,
}

#[derive(Clone, Copy)]
struct WaveProgress {
    wave: Wave,
    saved_us: Option<Micros>,
    output_us: Option<Micros>,
}

impl WaveProgress {
    fn of(wave: Wave) -> Self {
        Self { wave, saved_us: None, output_us: None }
    }
}

impl Timeline {
    /// `None` if this run of the node has had no leader before.
    pub fn new(cx: &Context, campaign: &Campaign, first_wave: Wave) -> Option<Self> {
        Some(Self {
            absence: campaign.absence?,
            bid_us: campaign.began_us,
            asked_us: campaign.tally.since_us,
            elected_us: cx.mono_us(),
            leading_us: None,
            first: WaveProgress::of(first_wave),
            backlog: WaveProgress::of(first_wave),
            closed_us: cx.mono_us(),
            backlog_bytes: 0,
            has_backlog: false,
        })
    }

    /// A gateway passes on writes that it has had for that long.
    pub fn on_asked(&mut self, cx: &Context, bytes: usize, waited_us: Micros) {
        if bytes > 0 && waited_us > cx.since(self.elected_us).min(cx.allow(ANSWER)) {
            self.has_backlog = true;
            self.backlog_bytes += bytes;
        }
    }

    pub fn on_closed(&mut self, cx: &Context, wave: Wave, has_leftovers: bool) {
        if self.has_backlog {
            (self.backlog, self.closed_us, self.has_backlog) = (WaveProgress::of(wave), cx.mono_us(), has_leftovers);
        }
    }

    /// Returns whether it has been logged.
    pub fn review(&mut self, cx: &mut Context, saved: Wave, released: Wave) -> bool {
        let now_us = cx.mono_us();
        self.leading_us.get_or_insert(now_us);
        for WaveProgress { wave, saved_us, output_us } in [&mut self.first, &mut self.backlog] {
            *saved_us = saved_us.or((saved >= *wave).then_some(now_us));
            *output_us = output_us.or((saved.min(released) >= *wave).then_some(now_us));
        }
        let is_over = !self.has_backlog && self.backlog.output_us.is_some() && cx.is_past(self.closed_us, OVERDUE);
        if !is_over && cx.since(self.elected_us) < LASTING_US {
            return false;
        }
        let steps = [
            ("bid", Some(self.bid_us)),
            ("asked for promises", Some(self.asked_us)),
            ("elected", Some(self.elected_us)),
            ("log read", self.leading_us),
            ("first wave saved", self.first.saved_us),
            ("its outputs", self.first.output_us),
            ("backlog saved", self.backlog.saved_us.filter(|_| is_over)),
            ("its outputs", self.backlog.output_us.filter(|_| is_over)),
        ];
        let Absence { heard_us, cause } = self.absence;
        let steps = steps.map(|(step, at_us)| match at_us {
            Some(at_us) => format!("{step} {}", at_us.saturating_sub(heard_us) / 1000),
            None => format!("{step} not yet"),
        });
        let (steps, bytes) = (steps.join(", "), self.backlog_bytes);
        cx.info("failover", format!("{cause}; ms after its last heartbeat: {steps}; a backlog of {bytes} bytes"));
        true
    }
}
