//! Quotients of ints that have no right amounts.
//!
//! A divisor rounds each amount by all that lies before it, but a key has no date from which it exists.

use crate::types::error::excerpt;
use crate::{Graph, GraphError, SignalId, Sort};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// For each total that relays a sum which jumps as a key appears: that sum, and the first reactor that divides it.
type Relaying = BTreeMap<SignalId, (SignalId, Option<SignalId>)>;

pub struct RoundingProblem<'a> {
    /// Of the sum, and of the reactor that divides it.
    pub names: [&'a str; 2],
}

impl fmt::Display for RoundingProblem<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [sum, divider] = self.names.map(excerpt);
        write!(
            out,
            "{divider:?} divides {sum:?}, to which a new key adds an offset or an initial that has no date: \
             divide in floats, or sum keys that begin at 0"
        )
    }
}

impl Graph {
    pub(super) fn check_keyed_divisors(&self, first: usize) -> Result<(), GraphError> {
        let mut relaying = Relaying::new();
        for id in self.ids().skip(first).filter(|&id| self.rests_on_keys(id) && self.has_dated_wiring(id)) {
            if let Some(problem) = self.relay(id, &mut relaying)
                && matches!(self.setup(id).kind.traits.sort, Sort::Following | Sort::Adding)
            {
                return Err(GraphError::about("reactor", self.name(id), problem));
            }
        }
        Ok(())
    }

    /// Why a running total has a right value but no right amounts, if so.
    #[doc(hidden)]
    pub fn rounding_problem(&self, total: SignalId) -> Option<RoundingProblem<'_>> {
        let mut relaying = Relaying::new();
        let relays = (!self.is_source(total) && self.rests_on_keys(total)).then(|| self.relays_up_to(total))?;
        relays.range(..total).for_each(|&id| _ = self.relay(id, &mut relaying));
        self.relay(total, &mut relaying)
    }

    /// Notes the reactor, after its inputs. Tells what is wrong with its amounts.
    fn relay(&self, id: SignalId, relaying: &mut Relaying) -> Option<RoundingProblem<'_>> {
        let relays = self.setup(id).kind.traits.sort == Sort::Relaying && self.is_total(id);
        let behind = self.meters(id).filter_map(|input| relaying.get(&input).copied()).max_by_key(|it| it.1);
        let jumps = || self.grows_with_each_key(id) || (relays && self.may_lack_a_start(id));
        let (sum, divider) = behind.or_else(|| jumps().then_some((id, None)))?;
        let divider = divider.or(self.divides(id).then_some(id));
        // A group has only the amounts of its keys.
        if relays && (divider.is_some() || !self.gathers(id) || self.space(id).is_none()) {
            relaying.insert(id, (sum, divider));
        }
        Some(RoundingProblem { names: [sum, divider?].map(|it| self.name(it)) })
    }

    /// Whether one input can have amounts while another, which begins with something, lacks the key and counts as 0.
    fn may_lack_a_start(&self, id: SignalId) -> bool {
        let (inputs, is_keyed) = (self.inputs(id), |it: &SignalId| self.space(*it).is_some());
        let starts_late = |it: &SignalId| is_keyed(it) && !self.is_source(*it) && self.has_start(*it);
        if inputs.len() < 2 || self.gathers(id) {
            return false;
        }
        inputs.iter().filter(|&&it| !self.is_source(it) && self.has_start(it)).any(|input| match is_keyed(input) {
            true => self.bringers_of_keys(*input) != self.bringers_of_keys(id),
            false => self.relays_up_to(*input).iter().any(starts_late),
        })
    }

    /// The sources and groups whose keys a keyed signal has.
    fn bringers_of_keys(&self, id: SignalId) -> BTreeSet<SignalId> {
        let brings = |it: SignalId| self.is_source(it) || self.gathers(it);
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![id]);
        while let Some(next) = unvisited.pop() {
            if found.insert(next) && !brings(next) {
                unvisited.extend(self.inputs(next).iter().filter(|&&it| self.space(it) == self.space(id)));
            }
        }
        found.into_iter().filter(|&it| brings(it)).collect()
    }
}
