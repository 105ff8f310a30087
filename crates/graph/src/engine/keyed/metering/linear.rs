//! `sum` and `linear`, by key. The value is that of the present inputs. Of running totals, the amounts are passed on.

use super::doubts::doubts_of;
use super::intake::{KeyNews, first_error, value_before, value_of};
use super::pull::join;
use super::{Bounds, Grain, KeyedIntake, Sought, Teller};
use crate::engine::keyed::{KeyMap, KeyedWave, Operator, Output, PartView, Reach};
use crate::engine::metering::prices::Version;
use crate::engine::metering::quotient::{placed, replace};
use crate::engine::plain::pieces::{condense, join_all};
use crate::model::terms::LinearParams;
use crate::storage::store::Lost;
use crate::types::piece::Piece;
use crate::{Data, ExactSum, IntSum, Number, RuleSet, SignalId, Value};
use std::borrow::Cow;
use std::ops::Range;

pub(crate) struct KeyedLinear<N> {
    params: LinearParams<N>,
    setup: Option<LinearSetup>,
}

struct LinearSetup {
    intake: KeyedIntake,
    grain: Grain,
    is_total: bool,
    /// It divides ints, or an edit may make it do so.
    keeps_numerators: bool,
    divides: bool,
}

impl<N: Number> KeyedLinear<N> {
    pub fn new(params: LinearParams<N>) -> Self {
        Self { params, setup: None }
    }

    fn value<'a>(&self, wave: KeyedWave, of_input: impl Fn(SignalId) -> Cow<'a, Value>) -> Value {
        let (graph, id) = (wave.graph(), wave.facts.reactor());
        let values = Vec::from_iter(graph.inputs(id).iter().copied().map(of_input));
        let value = first_error(values.iter().map(|value| &**value)).and_then(|()| {
            let numerator = self.params.numerator(values.iter().flat_map(|value| N::from_value(value)));
            numerator.divided_by(self.params.divisor)?.into_value()
        });
        value.unwrap_or_else(|error| error.into_value(graph.name(id)))
    }
}

impl<N: Number> Operator for KeyedLinear<N> {
    /// The sum of all that each key has divided.
    type State = KeyMap<IntSum>;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let LinearSetup { intake, .. } = self.setup.get_or_insert_with(|| {
            let (graph, id) = (wave.graph(), wave.facts.reactor());
            let (is_total, divides) = (graph.is_total(id), graph.divides(id));
            let keeps_numerators = is_total && N::IS_EXACT && graph.setup(id).kind.traits.divisor.is_some();
            LinearSetup {
                intake: KeyedIntake::of(wave),
                grain: Grain::of(wave, id),
                is_total,
                keeps_numerators,
                divides,
            }
        });
        if intake.has_plain_amounts(wave) || intake.has_plain_values(wave, false) { Reach::All } else { Reach::None }
    }

    fn run(&mut self, numerators: &mut Self::State, part: PartView, out: &mut Output) {
        let LinearSetup { intake, grain, is_total, keeps_numerators, divides } =
            self.setup.as_ref().expect("the wave has begun");
        let (wave, graph, shown) = (part.wave, part.wave.graph(), out.shown);
        let (has_values, joins) = (intake.has_plain_values(wave, false), graph.joins_paths(intake.id));
        intake.each_key(part, intake.all(part), shown, shown.keys_if(has_values), |mut news| {
            let key = news.key;
            if *is_total {
                grain.with_bounds(wave, key, |bounds| {
                    intake.rewire(part, bounds.filter(|_| !divides), &mut news);
                    if joins {
                        join_all(news.amounts, N::TYPE);
                    }
                    if *keeps_numerators {
                        let numerator = numerators.entry(key);
                        if intake.succeeds(part) {
                            *numerator = sum_of_forebear(intake, part, key, &news);
                        }
                        let before = *numerator;
                        news.amounts.add_to::<i64>(numerator);
                        if *divides {
                            out.amounts.numerators.push((key, *numerator));
                            divide(intake, part, bounds, [before, *numerator], &mut news);
                        }
                    }
                    if grain.is_wanted {
                        let mut teller = Teller::<N>::new(key, bounds, out.amounts);
                        teller.amounts(news.amounts);
                        doubts_of(&news.lost, wave).for_each(|doubt| teller.doubt(&doubt));
                        teller.finish();
                    }
                });
            }
            let has_key = |&input| graph.space(input).is_some() && part.values(input).get(key).is_some();
            part.start(key, || self.value(wave, |input| value_before(part, input, key)));
            let value = || self.value(wave, |input| value_of(part, input, key));
            out.set(key, (*is_total || graph.inputs(intake.id).iter().any(has_key)).then(value));
        });
    }
}

/// Turns the growth of a key's numerator into that of its quotient. Each amount can change the rounding of all later ones.
fn divide(
    intake: &KeyedIntake,
    part: PartView,
    bounds: Bounds,
    [before, after]: [IntSum; 2],
    KeyNews { key, amounts, lost }: &mut KeyNews,
) {
    let (KeyedIntake { id, puller, .. }, is_edit) = (intake, part.wave.facts.is_edit_wave());
    let growth = Vec::from_iter(amounts.each().map(placed));
    let divisions = puller.divisions(part.wave, *id);
    let edited_ms = is_edit.then(|| divisions[0].differs_from(&divisions[1])).flatten();
    let firsts = growth.iter().map(|piece| piece.from_ms.min(piece.wired_times().start));
    let Some(first_ms) = firsts.chain(edited_ms).min() else { return };
    let sought = Sought { part, key: *key, times: first_ms..u64::MAX, bounds };
    let doubts = std::mem::take(&mut amounts.doubts);
    amounts.clear();
    amounts.doubts = doubts;
    let expired = sought.gather(amounts, |out| {
        let (version, mut ungrown) = (if is_edit { Version::Former } else { Version::Present }, after);
        ungrown.remove_sum(&before);
        puller.terms(*id, &sought, &mut Vec::new(), &mut |slice| {
            let grown = Vec::from_iter(growth.iter().filter_map(|piece| piece.clip(slice.times.clone())));
            grown.iter().for_each(|piece| ungrown.remove_sum(&piece.sum::<i64>()));
            let [mut before, after] = [before, after].map(|numerator| slice.numerator(numerator));
            before.add_sum(&ungrown);
            let former =
                condense(slice.terms.iter().cloned().chain(grown.into_iter().map(Piece::undone)).collect(), true);
            let old = puller.divided(*id, version, &sought, former, before);
            replace(old.collect(), puller.divided(*id, Version::Present, &sought, slice.terms, after), &mut out.pieces);
            out.spill();
        })
    });
    // Before its first divisor nothing rounds, so no amount of then depends on another.
    let graph = part.wave.graph();
    let rounds_from_ms = || graph.undivided_until_ms(*id).min(edited_ms.unwrap_or(u64::MAX));
    let matters = |times: &Range<u64>| graph.rule_set() < RuleSet::Five || rounds_from_ms() < times.end;
    join(lost, Lost { dated: expired.dated.filter(matters), undated: expired.undated.filter(matters) });
}

/// All that a key had had before this wave, by the wirings that it takes over.
fn sum_of_forebear(intake: &KeyedIntake, part: PartView, key: u64, news: &KeyNews) -> IntSum {
    let value = |input| i64::from_value(&value_before(part, input, key)).ok();
    part.wave.graph().sum_of_forebear(intake.id, value).unwrap_or_else(|| {
        let (mut amounts, mut sum) = (news.amounts.clone(), IntSum::default());
        amounts.undo();
        let sought = Sought { part, key, times: 0..u64::MAX, bounds: None };
        intake.in_batches(&sought, &mut amounts, |amounts| amounts.add_to::<i64>(&mut sum));
        sum
    })
}
