//! Time is work too. A keyed `model` steps all its keys whether or not anything is written, so no refusal slows it.
//!
//! Where that is more than its cells can do, only one wave at a time wakes it, and it takes fewer and longer steps. Each
//! wave's time names those that it leaves asleep, so values follow from the log. See `journal/fewer-and-longer-steps.md`.

use super::backlogs::Backlogs;
use crate::context::Context;
use crate::program::Program;
use crate::program::inflows::Stepper;
use crate::protocol::block::Block;
use crate::types::timeout::{LAG, LASTING_US};
use crate::types::{Micros, Wave};
use std::collections::BTreeMap;
use wavefront_graph::{RuleSet, WakeSet};

/// One whose steps are presumed to take this part of its time is watched from the start.
const HEAVY_PART: Micros = 4;

#[derive(Default)]
pub struct Steps {
    by_name: BTreeMap<WakeSet, Stepping>,
    /// Those that earlier leaders left asleep since the checkpoint.
    inherited: WakeSet,
}

struct Stepping {
    /// The last wave that may have woken it, and when that was closed.
    woken: (Wave, Micros),
    /// Until when it rests, once that wave is done.
    rests_until_us: Option<Micros>,
    /// When its cells were last behind by more than a step.
    late_us: Option<Micros>,
}

impl Stepping {
    fn may_wake(&mut self, cx: &Context, stepper: &Stepper, backlogs: &Backlogs) -> bool {
        let (reached, working_lag_us) = backlogs.standing_of(stepper.regions);
        if working_lag_us > stepper.every_us.max(cx.allow(LAG)) {
            self.late_us = Some(cx.mono_us());
        }
        if reached >= self.woken.0 && self.rests_until_us.is_none() {
            // A slower twin must keep up too, and batches need their share.
            let took_us = cx.since(self.woken.1);
            self.rests_until_us = Some(cx.mono_us() + if took_us > cx.allow(LAG) { took_us / 2 } else { 0 });
        }
        let is_watched = HEAVY_PART * stepper.step_us > stepper.every_us
            || self.late_us.is_some_and(|late_us| cx.since(late_us) < LASTING_US);
        !is_watched || self.rests_until_us.is_some_and(|until_us| until_us <= cx.mono_us())
    }
}

impl Steps {
    pub fn inherited(blocks: &[Block]) -> Self {
        Self { inherited: blocks.iter().map(|block| block.time().asleep()).collect(), ..Self::default() }
    }

    /// Those that this wave, which is being closed, does not wake.
    pub fn asleep(&mut self, cx: &Context, program: &Program, backlogs: &Backlogs, wave: Wave) -> WakeSet {
        let steppers = if program.graph().rule_set() >= RuleSet::Seven { &program.inflows().steppers[..] } else { &[] };
        if self.by_name.len() > steppers.len() {
            self.by_name.retain(|name, _| steppers.iter().any(|stepper| stepper.name == *name));
        }
        let inherited = std::mem::take(&mut self.inherited);
        let is_asleep = |stepper: &&Stepper| {
            let stepping = self.by_name.entry(stepper.name).or_insert_with(|| Stepping {
                woken: (wave - 1, cx.mono_us()),
                rests_until_us: None,
                late_us: inherited.has(stepper.name).then_some(cx.mono_us()),
            });
            let may_wake = stepping.may_wake(cx, stepper, backlogs);
            if may_wake {
                (stepping.woken, stepping.rests_until_us) = ((wave, cx.mono_us()), None);
            }
            !may_wake
        };
        steppers.iter().filter(is_asleep).map(|stepper| stepper.name).collect()
    }
}
