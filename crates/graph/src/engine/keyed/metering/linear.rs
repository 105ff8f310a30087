//! `sum` and `linear`, by key. The value is that of the present inputs. Of running totals, the amounts are passed on.

use super::deferred::Derivation;
use super::doubts::doubts_of;
use super::intake::{KeyNews, first_error, value_before, value_of};
use super::pull::{ALWAYS, join};
use super::{Deferring, Grain, KeyedIntake, Sought, Teller};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, Operator, Output, PartView, Reach};
use crate::engine::metering::batches::Batches;
use crate::model::terms::LinearParams;
use crate::{Data, ExactSum, IntSum, Number, SignalId, Value};
use std::borrow::Cow;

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
        let (has_values, mut untold) = (intake.has_plain_values(wave, false), Amounts::default());
        intake.each_key(part, intake.all(part), shown, shown.keys_if(has_values), |mut news| {
            let key = news.key;
            if *is_total {
                let mut numerator = keeps_numerators.then(|| numerators.entry(key));
                let mut grow = |growth: IntSum| {
                    let Some(numerator) = &mut numerator else { return Default::default() };
                    let before =
                        if intake.succeeds(part) { sum_of_forebear(intake, part, key, growth) } else { **numerator };
                    **numerator = before;
                    numerator.add_sum(&growth);
                    [before, **numerator]
                };
                untold.clear();
                let told = if grain.is_wanted { &mut *out.amounts } else { &mut untold };
                let quotient = grain.with_bounds(wave, key, |bounds| {
                    let (mut teller, mut quotient) = (Teller::<N>::new(key, bounds, told), None);
                    if *keeps_numerators && *divides {
                        quotient = Some(divide(intake, part, &mut news, (&mut teller, &mut out.deferring), grow));
                    } else {
                        let mut growth = IntSum::default();
                        let count = |it: &Amounts| _ = keeps_numerators.then(|| it.add_to::<i64>(&mut growth));
                        intake.relay(part, &mut news, (&mut teller, &mut out.deferring), count);
                        grow(growth);
                    }
                    doubts_of(&news.lost, wave).for_each(|doubt| teller.doubt(&doubt));
                    teller.finish();
                    quotient
                });
                out.amounts.numerators.extend(quotient.map(|numerator| (key, numerator)));
            }
            let has_key = |&input| graph.space(input).is_some() && part.values(input).get(key).is_some();
            part.start(key, || self.value(wave, |input| value_before(part, input, key)));
            let value = || self.value(wave, |input| value_of(part, input, key));
            out.set(key, (*is_total || graph.inputs(intake.id).iter().any(has_key)).then(value));
        });
    }
}

/// Tells the growth of a key's quotient, and gives its numerator. `grow` gives that before and after it has grown.
fn divide<N: Number>(
    intake: &KeyedIntake,
    part: PartView,
    news: &mut KeyNews,
    (teller, deferring): (&mut Teller<N>, &mut Deferring),
    grow: impl FnOnce(IntSum) -> [IntSum; 2],
) -> IntSum {
    let (sought, mut numerators) =
        (Sought { part, key: news.key, times: ALWAYS, bounds: teller.bounds() }, Default::default());
    let grow = |growth| {
        numerators = grow(growth);
        numerators
    };
    let pull = |out: &mut Batches| {
        intake.puller.divide((intake.id, intake.is_restated(part, news)), news.amounts, grow, &sought, out)
    };
    let mut room = Amounts::default();
    teller.begin_deferring(deferring, part.wave.graph());
    let lost = match sought.bounds {
        Some(_) => sought.gather(&mut room, pull),
        None => sought.in_batches(&mut room, |amounts| teller.amounts(amounts), pull),
    };
    teller.amounts(&room);
    teller.end_deferring(deferring, || Derivation::Divided(news.amounts.clone(), numerators));
    join(&mut news.lost, lost);
    numerators[1]
}

/// All that a key had had before it grew in this wave, by the wirings that it takes over.
fn sum_of_forebear(intake: &KeyedIntake, part: PartView, key: u64, growth: IntSum) -> IntSum {
    let value = |input| i64::from_value(&value_before(part, input, key)).ok();
    part.wave.graph().sum_of_forebear(intake.id, value).unwrap_or_else(|| {
        let (sought, mut sum) = (Sought { part, key, times: ALWAYS, bounds: None }, IntSum::default());
        intake.in_batches(&sought, &mut Amounts::default(), |amounts| amounts.add_to::<i64>(&mut sum));
        sum.remove_sum(&growth);
        sum
    })
}
