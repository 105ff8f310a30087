//! Puts together the answers to questions whose batches go different ways.

use crate::protocol::message::Answer;
use crate::types::Refusal;
use std::collections::BTreeMap;

/// For each question, the answers so far and how many it lacks.
pub struct Unanswered<Q>(BTreeMap<Q, (Vec<Answer>, usize)>);

impl<Q> Default for Unanswered<Q> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Q: Ord> Unanswered<Q> {
    pub fn expect(&mut self, question: Q, count: usize) {
        self.0.insert(question, (vec![Answer::Refused(Refusal::Overloaded); count], count));
    }

    /// Takes the answers to the batches from the `first` on. Gives all once there are no more to come.
    pub fn settle(&mut self, question: Q, first: usize, own: Vec<Answer>) -> Option<Vec<Answer>> {
        let (answers, missing) = self.0.get_mut(&question)?;
        *missing -= own.len();
        answers[first..].iter_mut().zip(own).for_each(|(slot, answer)| *slot = answer);
        if *missing == 0 { self.0.remove(&question).map(|(answers, _)| answers) } else { None }
    }

    pub fn retain(&mut self, is_open: impl Fn(&Q) -> bool) {
        self.0.retain(|question, _| is_open(question));
    }
}
