//! How an author's kind goes through its list, which decides how it gets the corrections of an input that it has lost.
//!
//! One that takes changes input by input gets that input after the others, unless it needs each one's place or value.

use crate::live::Board;
use crate::{Amending, Error};
use serde::{Deserialize, Serialize};

/// It has asked one input for its changes.
pub(crate) const APART: u8 = 1;
/// It has asked for what only a present input has.
pub(crate) const PRESENT: u8 = 2;
/// It has a [`PerInput`](crate::PerInput), which drops what it had of a former input.
pub(crate) const FORGETS: u8 = 4;
/// In this run it has seen the corrections of its former inputs.
pub(crate) const AMENDED: u8 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Habits {
    /// From the first run with [`APART`] on.
    shown: u8,
    /// A former input whose correction it did not take.
    missed: Option<Box<str>>,
}

impl Board {
    #[inline]
    pub(crate) fn note(&self, habit: u8) {
        self.habits.set(self.habits.get() | habit);
    }
}

impl Habits {
    pub fn is_blank(&self) -> bool {
        self.shown == 0
    }

    pub fn begin(&mut self, board: &Board, inputs_are_new: bool) {
        self.missed.take_if(|_| inputs_are_new);
        board.habits.set(0);
        let mut places = board.amend_places.borrow_mut();
        places.clear();
        for (place, amend) in board.amends.iter().enumerate() {
            places.entry(amend.input.clone()).or_default().push(place);
        }
        board.shows_former.set(self.shown == APART);
    }

    /// Gives the error that it shows in place of its output.
    pub fn end(&mut self, board: &Board, is_listed: impl Fn(&str) -> bool) -> Option<Error> {
        let seen = board.habits.get() | self.shown;
        board.shows_former.set(false);
        if seen & APART != 0 {
            self.shown = seen & !AMENDED;
        }
        if seen & (APART | FORGETS | AMENDED) == APART && self.missed.is_none() {
            let mut added = board.amends.iter().filter(|amend| matches!(amend.sort, Amending::Adds(_)));
            self.missed = added.find(|amend| !is_listed(&amend.input)).map(|amend| (*amend.input).into());
        }
        Some(Error::new(format!(
            "it has missed a correction of its former input {:?}, which comes with the changes() of its whole list; \
             rewire or retune it to go on without that",
            self.missed.as_ref()?
        )))
    }
}
