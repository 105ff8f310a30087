//! Takes inputs out of a reactor's list and puts others in, so that none that stays gets another meaning.

use crate::model::kinds::Kind;
use std::collections::BTreeSet;
use std::ops::Range;

impl Kind {
    /// The list without the `removed` inputs and with the `added` ones. Fails with an input that would be shifted.
    pub(super) fn rewired<T: Copy + Ord>(&self, inputs: &[T], removed: &[T], added: &[T]) -> Result<Vec<T>, T> {
        let (gone, free) = (BTreeSet::from_iter(removed), self.free_places(inputs.len()));
        let (vacated, kept): (Vec<_>, Vec<_>) = inputs.iter().enumerate().partition(|(_, input)| gone.contains(input));
        let mut rewired = Vec::from_iter(kept.iter().map(|(_, input)| **input));
        let [before, after] = [inputs.len(), kept.len() + added.len()].map(|count| self.meanings(count));
        let Some((_, &(_, &shifted))) = kept.iter().enumerate().find(|(place, (was, _))| before(*was) != after(*place))
        else {
            return Ok([&rewired, added].concat());
        };
        if !vacated.iter().all(|(place, _)| free.contains(place)) {
            return Err(shifted);
        }
        rewired.splice(free.end - vacated.len()..free.end - vacated.len(), added.iter().copied());
        Ok(rewired)
    }

    /// Whether some place in its list has a meaning of its own.
    pub(super) fn has_places(&self) -> bool {
        self.traits.has_places || self.codec.is_authors() || self.ports.len() > 1
    }

    /// Among that many inputs, the places that all mean the same.
    pub(super) fn free_places(&self, inputs: usize) -> Range<usize> {
        match self.ports.iter().position(|port| port.is_list) {
            Some(first) if !self.traits.has_places && inputs + 1 >= self.ports.len() => {
                first..first + inputs + 1 - self.ports.len()
            }
            _ => inputs..inputs,
        }
    }

    /// Numbers the other places.
    fn meanings(&self, inputs: usize) -> impl Fn(usize) -> Option<usize> {
        let free = self.free_places(inputs);
        move |place| (!free.contains(&place)).then(|| if place < free.start { place } else { place - free.len() })
    }
}
