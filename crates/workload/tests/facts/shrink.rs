//! Leaves out all of a case that its failure does not need.

use crate::case::{Case, MINUTE_MS};
use crate::play::{Failure, play};
use wavefront_graph::ReactorSpec;

struct Shrinker {
    case: Case,
    failure: Failure,
}

pub fn shrunk(case: &Case, failure: &Failure) -> (Case, Failure) {
    let (mut shrinker, mut before) = (Shrinker { case: case.clone(), failure: failure.clone() }, String::new());
    while std::mem::replace(&mut before, shrinker.case.to_string()) != before {
        shrinker.shrink_waves();
        shrinker.shrink_graph();
    }
    (shrinker.case, shrinker.failure)
}

impl Shrinker {
    /// Keeps the change if the case then fails in the same way.
    fn attempt(&mut self, change: impl FnOnce(&mut Case)) -> bool {
        let mut case = self.case.clone();
        change(&mut case);
        let failure = play(&case).err().filter(|failure| failure.sort == self.failure.sort);
        failure.map(|failure| *self = Self { case, failure }).is_some()
    }

    fn thin<T>(&mut self, list: impl Fn(&mut Case) -> Option<&mut Vec<T>>) {
        let mut run = list(&mut self.case).map_or(0, |list| list.len());
        while run > 0 {
            let len = list(&mut self.case).map_or(0, |list| list.len());
            for end in (1..=len).rev().step_by(run) {
                self.attempt(|case| drop(list(case).unwrap().drain(end.saturating_sub(run)..end)));
            }
            run /= 2;
        }
    }

    fn shrink_waves(&mut self) {
        self.thin(|case| Some(&mut case.waves));
        for wave in 0..self.case.waves.len() {
            self.thin(|case| Some(&mut case.waves[wave].updates));
            self.attempt(|case| case.waves[wave].edit = None);
            self.attempt(|case| case.waves[wave].quarantine = None);
            self.attempt(|case| case.waves[wave].restores = false);
            self.attempt(|case| case.waves[wave].follows_outage = false);
            self.attempt(|case| case.waves[wave].behind_ms = 0);
            self.thin(|case| Some(&mut case.waves[wave].edit.as_mut()?.0.sources));
            self.thin(|case| Some(&mut case.waves[wave].edit.as_mut()?.0.remove));
            self.thin(|case| Some(&mut case.waves[wave].edit.as_mut()?.0.rewire));
            self.thin(|case| Some(&mut case.waves[wave].edit.as_mut()?.0.retune));
            self.shrink_reactors(|case| Some(&mut case.waves[wave].edit.as_mut()?.0.reactors));
            for place in 0..self.case.waves[wave].updates.len().min(20) {
                self.attempt(|case| case.waves[wave].updates[place].1.until_ms = None);
                self.attempt(|case| case.waves[wave].updates[place].1.revision = 0);
                self.attempt(|case| {
                    case.waves[wave].updates[place].1.at_ms.iter_mut().for_each(|ms| *ms -= *ms % MINUTE_MS)
                });
            }
        }
    }

    fn shrink_graph(&mut self) {
        self.shrink_reactors(|case| Some(&mut case.graph.reactors));
        self.thin(|case| Some(&mut case.graph.sources));
        for place in 0..self.case.graph.sources.len() {
            self.attempt(|case| case.graph.sources[place].remember = None);
            self.attempt(|case| case.graph.sources[place].ahead_ms = 0);
            self.attempt(|case| case.graph.sources[place].starts_empty = false);
        }
    }

    fn shrink_reactors(&mut self, list: impl Fn(&mut Case) -> Option<&mut Vec<ReactorSpec>>) {
        self.thin(&list);
        for place in 0..list(&mut self.case).map_or(0, |list| list.len()) {
            self.thin(|case| list(case)?[place].params.get_mut("rates")?.as_array_mut());
            for input in (0..list(&mut self.case).unwrap()[place].inputs.len()).rev() {
                self.attempt(|case| {
                    let reactor = &mut list(case).unwrap()[place];
                    reactor.inputs.remove(input);
                    reactor
                        .params
                        .get_mut("weights")
                        .and_then(|it| it.as_array_mut())
                        .map(|weights| weights.remove(input));
                });
            }
        }
    }
}
