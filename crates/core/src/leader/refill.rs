//! Saves old parcels again, one after another. A node that lacks a block is likely to lack its parcels too.

use super::saver::Audience;
use crate::context::Context;
use crate::log::piece::Code;
use crate::log::roster::Incarnation;
use crate::vault::{Deposit, Errand, Key, Label, Lost};
use crate::view::View;
use crate::{Micros, NodeId, Wave};
use std::collections::VecDeque;

/// What is under way at a time, to all nodes together. More would hold up live waves on the leader's links.
const BYTES_MAX: usize = 1 << 20;
const PATIENCE_US: Micros = 3_000_000;

pub struct Refill {
    /// Each with the wave that names it.
    labels: VecDeque<(Wave, Label)>,
    step: Step,
}

enum Step {
    /// For the first so many labels.
    Fetching(usize, Errand),
    Saving(Vec<Deposit>),
}

pub enum Failure {
    Lost(Wave),
    PutOff,
}

impl Refill {
    pub fn new(labels: VecDeque<(Wave, Label)>) -> Self {
        Self { labels, step: Step::Saving(vec![]) }
    }

    /// Returns whether all are saved.
    pub fn poll(&mut self, cx: &mut Context, audience: Audience, view: &View) -> Result<bool, Failure> {
        loop {
            match &mut self.step {
                Step::Fetching(count, errand) => {
                    let contents = match errand.poll(&mut cx.shelf, cx.now.mono_us) {
                        Ok(None) => return Ok(false),
                        Ok(Some(contents)) => contents,
                        Err(Lost { for_good: true }) => return Err(Failure::Lost(self.labels[errand.found()].0)),
                        Err(_) => return Err(Failure::PutOff),
                    };
                    let fetched = self.labels.drain(..*count).zip(contents);
                    let deposit = |((_, label), content)| Deposit::new(cx, audience.roster, label, content, false);
                    self.step = Step::Saving(fetched.map(deposit).collect());
                }
                Step::Saving(deposits) => {
                    deposits.retain(|deposit| !deposit.is_saved);
                    if let Some(oldest) = deposits.first() {
                        let is_late = cx.since(oldest.made_us) > PATIENCE_US;
                        let k = usize::from(audience.code(cx, usize::MAX).k).min(audience.roster.k_max());
                        deposits.iter_mut().for_each(|deposit| deposit.flush(cx, view, k, 0, None));
                        return if is_late { Err(Failure::PutOff) } else { Ok(false) };
                    }
                    if self.labels.is_empty() {
                        return Ok(true);
                    }
                    let (mut bytes, bytes_max) = (0, BYTES_MAX / audience.copies(cx).max(2));
                    let fits = |label: &&Label| {
                        bytes += label.len;
                        bytes - label.len < bytes_max
                    };
                    let next: Vec<Label> =
                        self.labels.iter().map(|(_, label)| label).take_while(fits).cloned().collect();
                    self.step = Step::Fetching(next.len(), Errand::new(next));
                }
            }
        }
    }

    pub fn on_kept(&mut self, cx: &Context, from: NodeId, key: Key, code: Code, incarnation: Incarnation) {
        if let Step::Saving(deposits) = &mut self.step {
            deposits.iter_mut().for_each(|deposit| deposit.on_kept(cx, from, key, code, incarnation));
        }
    }
}
