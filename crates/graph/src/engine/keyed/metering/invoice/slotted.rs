//! The slotted plan of an `invoice` that only adds up. A row has the words of its key's tip.

use super::{Books, KeyedInvoices};
use crate::engine::keyed::{Offer, SlotPlan, Slotted};
use crate::engine::metering::invoices::{Invoice, Tip, TipWords};
use crate::{Custom, Number, RuleSet};

impl<N: Number> KeyedInvoices<N>
where
    Invoice<N>: Custom,
{
    pub(super) fn plan(&self) -> Option<SlotPlan> {
        let terms = self.terms().ok().filter(|terms| terms.rule_set >= RuleSet::Six && terms.only_adds_up())?;
        let meter = terms.present_meter().and_then(|meter| meter.id);
        // The runs of a former meter would not reach its parts. A mapping has none.
        let mut others = terms.sources.iter().filter_map(|source| source.id).filter(|&id| Some(id) != meter);
        (terms.inputs[0].id.is_some() && others.all(|id| self.graph.is_mapping(id)))
            .then(|| SlotPlan::of::<Self>().watching(meter))
    }
}

impl<N: Number> Slotted for KeyedInvoices<N>
where
    Invoice<N>: Custom,
{
    type Words = TipWords;

    fn pack(books: &Books<N>, key: u64) -> Option<TipWords> {
        books.tips.get(key).and_then(Tip::words)
    }

    fn unpack(books: &mut Books<N>, key: u64, words: TipWords) {
        books.tips.get_mut(key).expect("the words are of its tip").take_words(words);
    }

    fn run_slots(&mut self, offer: Offer<Self>) {
        let (wave, meter) = (offer.wave(), self.terms().ok().and_then(|terms| terms.present_meter()));
        let (arrival, (_, intake)) = (wave.facts.arrival(), &self.intakes(wave)[0]);
        let (clock_ms, skew_ms) = (arrival.clock_ms(), arrival.behind_ms.unsigned_abs());
        offer.each_with_watched(intake, |is_watched, fed, key, words, _| {
            let run = fed.run();
            // A part must note a greater skew.
            (skew_ms == 0 || self.skews_ms.get(&key.part).is_some_and(|&known_ms| skew_ms <= known_ms)).then_some(())?;
            match is_watched {
                true => words
                    .read(clock_ms, meter?, |reach| super::heard::reach_after(wave.part(key.part), meter?, reach, run)),
                false => words.add(clock_ms, run),
            }
        });
    }
}
