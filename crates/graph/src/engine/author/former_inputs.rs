//! How a user's kind gets the changes of an input that its list has lost.
//!
//! They come with the changes of the whole list. A kind that takes changes input by input gets the former input after
//! the others, unless it has asked for places or values, which that lacks. It then shows an error.

use crate::engine::live::{Board, Wires};
use crate::engine::runner::{Body, Call, Outcome};
use crate::model::keyed::Keys;
use crate::{Amend, Amending, Error};
use crate::{Change, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// It has asked one input for its changes.
pub(crate) const APART: u8 = 1;
/// It has asked for what only a present input has.
pub(crate) const PRESENT: u8 = 2;
/// It has a [`PerInput`](crate::PerInput), which drops what it had of a former input.
pub(crate) const FORGETS: u8 = 4;
/// In this run it has seen the corrections of its former inputs.
pub(crate) const AMENDED: u8 = 8;

/// Tells whether a kind with a `PerInput` needs these changes, in place of what the kind declares.
pub(crate) type NeedsFormer = fn(&dyn Body, &Call, &[&Change<Value>]) -> bool;

/// What a copy is shown in a [trial](NeedsFormer).
#[derive(Clone, Default)]
pub(crate) enum Trial {
    #[default]
    None,
    /// These come from the list's first input.
    Changes(Arc<[Change<Value>]>),
    Forgetting,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FormerInputs {
    /// From the first run with [`APART`] on.
    shown: u8,
    /// A former input whose correction it did not take.
    missed: Option<Box<str>>,
    /// What the readers of a keyed output have, since they get no changes during an error.
    pub shown_keys: Option<Keys>,
}

impl Board {
    #[inline]
    pub(crate) fn note(&self, asked: u8) {
        self.asked.set(self.asked.get() | asked);
    }
}

impl FormerInputs {
    pub fn is_blank(&self) -> bool {
        self.shown == 0
    }

    pub fn run(&mut self, body: &mut dyn Body, call: &mut Call, wake_ms: &mut Option<u64>) -> Outcome {
        let board = call.wires.board;
        self.begin(board, call.moment.inputs_are_new);
        let keys_before = body.keys().filter(|_| !board.amends.is_empty()).cloned();
        let outcome = body.react(call, wake_ms);
        self.end(body, call);
        if let Some(missed) = &self.missed {
            self.shown_keys = self.shown_keys.take().or(keys_before);
            return call.give(Err(Error::new(format!(
                "it has missed a correction of its former input {missed:?}, which comes with the changes() of its \
                 whole list; rewire or retune it to go on without that"
            ))));
        }
        match self.shown_keys.take_if(|_| !matches!(call.other, Some(Err(_)))).zip(body.keys()) {
            Some((shown, keys)) => call.give(Ok(keys.since_error(&shown))),
            None => outcome,
        }
    }

    fn begin(&mut self, board: &Board, inputs_are_new: bool) {
        self.missed.take_if(|_| inputs_are_new);
        board.asked.set(0);
        let mut places = board.amend_places.borrow_mut();
        places.clear();
        for (place, amend) in board.amends.iter().enumerate() {
            places.entry(amend.input.clone()).or_default().push(place);
        }
        board.shows_former.set(self.shown == APART);
    }

    fn end(&mut self, body: &dyn Body, call: &Call) {
        let Wires { board, names, slots, .. } = call.wires;
        let seen = board.asked.get() | self.shown;
        board.shows_former.set(false);
        if seen & APART != 0 {
            self.shown = seen & !AMENDED;
        }
        if seen & (APART | AMENDED) != APART || self.missed.is_some() || board.amends.is_empty() {
            return;
        }
        let listed = BTreeSet::from_iter(slots.iter().map(|&slot| names.name(slot)));
        let is_missed = |amend: &&Amend| matches!(amend.sort, Amending::Adds(_)) && !listed.contains(&*amend.input);
        let missed = Vec::from_iter(board.amends.iter().filter(is_missed));
        let needs_them = || match board.needs_former {
            Some(needs) => needs(body, call, &Vec::from_iter(missed.iter().map(|it| &it.change))),
            None => !body.keeps_only_per_input(),
        };
        self.missed = missed.first().filter(|_| seen & FORGETS == 0 || needs_them()).map(|it| (*it.input).into());
    }
}
