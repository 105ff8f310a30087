//! `bill`: every amount is kept, and priced anew whenever the price of its time may have changed.

use super::kinds::Wide;
use super::price::{Moment, Price, Prices};
use super::{Growth, Signals, Specs};
use std::collections::BTreeMap;
use wavefront_graph::{Graph, SignalId, Value};

pub struct Bill {
    pub price: Prices,
    definition: Option<String>,
    /// The undated amounts that waited for a price without sources when the graph changed.
    unpriced: i128,
    entries: BTreeMap<Moment, Entry>,
    /// The first entry whose own price has been an error. From there on, any later price may matter.
    first_deferred: Option<Moment>,
    owed: Wide,
}

struct Entry {
    amount: i128,
    /// What the clocks showed.
    date_ms: u64,
    /// Whether its cost belongs to its own time, even if it is charged later.
    keeps_time: bool,
    /// The amount and the price that are part of what is owed.
    charged: (i128, Option<i64>),
    /// It has been charged a price whose time had not come.
    has_borrowed: bool,
}

impl Bill {
    pub fn new(graph: &Graph, specs: &Specs, id: SignalId) -> Option<Self> {
        let (price, former) =
            (graph.inputs(id)[0], graph.former_prices(id).map(|it| (graph.name(it).into(), Some(it))));
        let (definition, price) =
            (Price::definition(graph, specs, price), Prices::new(Price::new(graph, specs, price)?, former.collect()));
        Some(Self {
            price,
            definition,
            unpriced: 0,
            entries: BTreeMap::new(),
            first_deferred: None,
            owed: Wide::default(),
        })
    }

    /// `sum` is that of all amounts, the `dated` ones included.
    pub fn step(
        &mut self,
        signals: &Signals,
        sum: i128,
        dated: impl Iterator<Item = (u64, i128)>,
        growth: &mut Growth,
    ) -> Option<i128> {
        let (mut dated, is_redefined) = (dated.peekable(), self.price.begin(signals.time.time_ms));
        // The usual case, in which nothing needs to be kept.
        if let Price::Other(id, _) = self.price.present
            && let Value::Int(price) = signals.values[id.index()]
            && dated.peek().is_none()
            && self.entries.is_empty()
        {
            let amount = sum + std::mem::take(&mut self.unpriced);
            self.price.follow(signals);
            self.owed.add_product(amount, price);
            growth.add_product(None, amount, price);
            return self.owed.get();
        }
        let (mut undated, mut touched) = (sum + std::mem::take(&mut self.unpriced), Vec::new());
        let has_sources = !self.price.present.sources().is_empty();
        let mut add = |moment: Moment, date_ms, amount| {
            let keeps_time = has_sources || moment.1 == u64::MAX;
            self.entries
                .entry(moment)
                .or_insert(Entry { amount: 0, date_ms, keeps_time, charged: (0, None), has_borrowed: false })
                .amount += amount;
            touched.push(moment);
        };
        for (at_ms, amount) in dated {
            undated -= amount;
            add((at_ms, u64::MAX), at_ms, amount);
        }
        if undated != 0 {
            add(signals.now(), signals.time.clock_ms(), undated);
        }
        if let Some(changed) =
            self.price.follow(signals).into_iter().chain(is_redefined.then_some((signals.time.time_ms, 0))).min()
        {
            self.settle_undated(signals, is_redefined);
            let from = self.first_deferred.take().map_or(changed, |first| first.min(changed));
            touched.extend(self.entries.range(from..).map(|(&moment, _)| moment));
        }
        touched.into_iter().for_each(|moment| self.charge(moment, signals.now(), growth));
        if matches!(self.price.present, Price::Other(..) | Price::Tariff(_)) {
            // Only a price with sources can change for a time that has passed.
            let is_final = |&(_, wave): &Moment, entry: &mut Entry| entry.charged.1.is_some() && wave < u64::MAX;
            let now = (signals.time.time_ms, 0);
            self.entries.extract_if(now..=signals.now(), is_final).for_each(drop);
            self.entries
                .extract_if((self.price.open_before_ms(), 0)..now, |_, entry| entry.charged.1.is_some())
                .for_each(drop);
        }
        self.owed.get()
    }

    /// An undated price leaves undated amounts as they were priced, even those that it would be the price of.
    fn settle_undated(&mut self, signals: &Signals, is_redefined: bool) {
        let has_undated = |id: &SignalId| signals.changes[id.index()].iter().any(|change| change.at_ms.is_none());
        if !is_redefined && !self.price.present.sources().iter().any(has_undated) {
            return;
        }
        let now_ms = signals.time.time_ms;
        let mut is_error_at = |ms| self.price.at((ms, u64::MAX), ms).is_none();
        let from_ms = if is_error_at(now_ms.saturating_sub(1)) && !is_error_at(now_ms) { 0 } else { now_ms };
        let is_final = |&(ms, wave): &Moment, entry: &mut Entry| {
            wave < u64::MAX && entry.charged.1.is_some() && !entry.has_borrowed && (ms == now_ms || is_error_at(ms))
        };
        self.entries.extract_if((from_ms, 0)..signals.now(), is_final).for_each(drop);
    }

    fn charge(&mut self, moment: Moment, now: Moment, growth: &mut Growth) {
        let entry = self.entries.get_mut(&moment).expect("it was entered");
        let mut price = self.price.at((moment.0, u64::MAX), entry.date_ms);
        if price.is_none() {
            self.first_deferred = Some(self.first_deferred.map_or(moment, |first| first.min(moment)));
        }
        let mut later = (moment.0, u64::MAX);
        while let (None, Some(next)) = (price, price.is_none().then(|| self.price.next_change(later)).flatten()) {
            (later, price) = (next, self.price.at((next.0, u64::MAX), next.0));
        }
        entry.has_borrowed |= price.is_some() && later.0 > now.0;
        let new = (entry.amount, price.unwrap_or(0));
        let (amount, price) = std::mem::replace(&mut entry.charged, (entry.amount, price));
        let price = price.unwrap_or(0);
        self.owed.add_product(-amount, price);
        self.owed.add_product(new.0, new.1);
        let at_ms = (entry.keeps_time && moment != now).then_some(entry.date_ms);
        if (amount, price) != new {
            growth.add_product(at_ms, -amount, price);
            growth.add_product(at_ms, new.0, new.1);
        }
    }

    /// Goes on from the bill that this one replaces.
    pub fn inherit(&mut self, earlier: Self) {
        (self.owed, self.unpriced) = (earlier.owed, earlier.unpriced);
        (self.entries, self.first_deferred) = (earlier.entries, earlier.first_deferred);
        self.price.inherit(earlier.price, self.definition != earlier.definition);
        let timeless = self.entries.extract_if(.., |_, entry| !entry.keeps_time && entry.charged.1.is_none());
        self.unpriced += timeless.map(|(_, entry)| entry.amount).sum::<i128>();
    }
}
