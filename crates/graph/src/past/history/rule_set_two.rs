//! A price with many paths, which rule set two took by the waves, becomes a formula when the rules are raised.

use super::{ERA_SIZE, History, OldPast};
use crate::engine::author::ports::reads::OverTime;
use crate::past::formula::OldFormula;
use crate::past::series::time_of;
use crate::{Data, InputView, Wave};

impl History {
    pub(in crate::past) fn is_by_waves(&self) -> bool {
        self.past.as_ref().is_none_or(|past| past.eras.present.is_none())
    }

    /// If this wave has made the input a formula, though the graph is the same, lets that hold for earlier times too.
    /// Gives `None` if it has not.
    #[cold]
    pub(in crate::past) fn backdate<T: Data, P>(
        &mut self,
        input: &InputView<T, OverTime>,
        wave: &Wave<P>,
    ) -> Option<()> {
        let (formula, past) = (input.formula()?, self.past.as_mut()?);
        past.eras.last().filter(|era| era.end_ms == wave.time_ms() && era.definition.is_none())?;
        let from_ms = past.explained_from_ms(formula, wave.room() / ERA_SIZE);
        past.eras.end_last_by(from_ms);
        Some(())
    }
}

impl OldPast {
    /// Since when the formula gives what the waves showed, over at most `count` changes. Before that, the input may have
    /// had other params, which were not noted.
    fn explained_from_ms(&self, formula: &OldFormula, count: usize) -> u64 {
        let is_explained = |(at_ms, shown): &_| {
            formula.at(*at_ms, |leaf| self.value_of(leaf, *at_ms)).is_ok_and(|value| value == *shown)
        };
        let earlier = |(at_ms, _): &(u64, _)| self.waves.as_of(at_ms.checked_sub(1)?).filter(is_explained);
        let first = std::iter::successors(self.waves.as_of(u64::MAX), earlier).take(count).last();
        let forgetful = formula.leaves().flat_map(|leaf| self.keys_of(leaf)).filter(|series| series.first() > 0);
        let known_ms = forgetful.filter_map(|series| series.0.oldest()).map(time_of);
        known_ms.fold(first.map_or(u64::MAX, |(at_ms, _)| at_ms), u64::max)
    }
}
