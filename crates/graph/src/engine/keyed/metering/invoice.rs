//! `invoice`, by key.

mod heard;
mod slotted;

use super::doubts::is_dated;
use super::grain::period_of;
use super::intake::KeyNews;
use super::periods::expired_ms;
use super::pull::{ALWAYS, join};
use super::{KeyedIntake, Sought, value_of};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, Operator, Output, PartView, Reach, Site, SlotPlan, Slotted};
use crate::engine::metering::invoices::{
    self, Book, Changed, Invoice, LineInput, Past, Readings, Source, SpellList, Terms, Tip,
};
use crate::engine::metering::periods::PackedStatements;
use crate::engine::metering::pile::quarter_hour_of;
use crate::engine::plain::widen;
use crate::engine::rows::Asked;
use crate::storage::store::Lost;
use crate::{Custom, Data, Error, Graph, Number, Result, RuleSet, SeriesRow, SignalId, Value};
use heard::{Heard, KeyHeard};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

pub(crate) struct KeyedInvoices<N> {
    graph: Arc<Graph>,
    id: SignalId,
    settle_after_ms: u64,
    terms: OnceCell<Result<Terms<N>>>,
    /// Each with its place among the inputs of the terms.
    intakes: OnceCell<Vec<(usize, KeyedIntake)>>,
    /// What all keys share until their first statement.
    blank: Result<Value>,
    /// Empty ones that have room, until the wave ends.
    spare: Vec<Amounts>,
    /// By part, its `skew_ms` as far as is known here.
    skews_ms: rustc_hash::FxHashMap<u32, u64>,
}

type KeyBook<N> = Book<N, PackedStatements, SpellList>;

/// What one input has for one key in the open wave.
struct Brought {
    key: u64,
    /// Among the inputs of the terms.
    place: usize,
    amounts: Amounts,
    lost: Lost,
    has_deferred: bool,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct InvoiceRow {
    due_ms: u64,
    #[serde(serialize_with = "crate::types::append::put_bytes", deserialize_with = "crate::types::append::take_bytes")]
    book: Vec<u8>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Books<N: Number> {
    rows: KeyMap<InvoiceRow>,
    /// The keys that are due at once. No other is before `due_ms`.
    backlog: BTreeSet<u64>,
    due_ms: u64,
    /// The most by which an undated amount has lain apart from its wave's time, which a pull goes by.
    skew_ms: u64,
    /// It has run by the rules of version 5. The bytes of version 4 end before this field.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "crate::types::append::take_if_any")]
    is_reviewed: bool,
    /// Likewise by those of so many later versions.
    #[serde(skip_serializing_if = "is_zero", deserialize_with = "crate::types::append::take_if_any")]
    later_versions: u8,
    /// Since version 6, of the keys that show no error.
    #[serde(skip_serializing_if = "KeyMap::is_empty", deserialize_with = "crate::types::append::take_if_any")]
    tips: KeyMap<Tip<N>>,
}

impl<N: Number> Books<N> {
    fn has(&self, key: u64) -> bool {
        self.tips.get(key).is_some() || self.rows.get(key).is_some()
    }

    fn is_outdated(&self, rule_set: RuleSet) -> bool {
        (rule_set >= RuleSet::Five && !self.is_reviewed) || self.later_versions < later_versions(rule_set)
    }
}

/// Those after version 5 that have changed the books.
fn later_versions(rule_set: RuleSet) -> u8 {
    u8::from(rule_set >= RuleSet::Six) + u8::from(rule_set >= RuleSet::Seven)
}

fn is_zero(count: &u8) -> bool {
    *count == 0
}

impl InvoiceRow {
    fn open<N: Number>(&self, key: u64, tip: Option<Tip<N>>) -> KeyBook<N> {
        let unpack = || postcard::from_bytes(&self.book).expect("a row has its book");
        let mut book: KeyBook<N> = if self.book.is_empty() { Book::default() } else { unpack() };
        tip.into_iter().for_each(|tip| book.resume(tip, key));
        book
    }

    fn of<N: Number>(book: &KeyBook<N>, due_ms: u64) -> Self {
        let mut packed = Vec::with_capacity(256);
        crate::types::append::append(&mut packed, book).expect("numbers encode");
        Self { due_ms, book: packed[..].into() }
    }
}

#[derive(Clone, Copy)]
struct InvoicePast<'a, N> {
    part: PartView<'a>,
    key: u64,
    terms: &'a Terms<N>,
    intakes: &'a [(usize, KeyedIntake)],
    skew_ms: u64,
    heard: KeyHeard<'a>,
    /// A meter whose news is known to change no gap.
    gapless: Option<SignalId>,
}

impl<N> InvoicePast<'_, N> {
    fn with_sought<T>(&self, input: &LineInput, times: Range<u64>, work: impl FnOnce(&Sought) -> T) -> T {
        let is_fine = input.is_fine || self.terms.calendar.zone_updates() > 0;
        let bounds =
            |time_ms| if is_fine { quarter_hour_of(time_ms) } else { period_of(&self.terms.calendar, time_ms) };
        let needs_each = is_fine && self.terms.rule_set < RuleSet::Six;
        work(&Sought { part: self.part, key: self.key, times, bounds: if needs_each { None } else { Some(&bounds) } })
    }

    fn add_deferred(&self, place: usize, amounts: &mut Amounts) {
        let (_, intake) = self.intakes.iter().find(|it| it.0 == place).expect("it has brought them");
        let mut news = KeyNews { key: self.key, amounts, lost: Lost::default(), has_deferred: true };
        self.with_sought(&self.terms.inputs[place], ALWAYS, |it| intake.add_deferred(self.part, it.bounds, &mut news));
    }
}

impl<N> Past for InvoicePast<'_, N> {
    fn amounts(&self, input: &LineInput, times: Range<u64>, out: &mut Amounts) -> Option<Range<u64>> {
        let facts = self.part.wave.facts;
        let removed = Some(times.start..facts.graph().dated().removed_until_ms(facts.reactor()));
        let intake = self.intakes.iter().find(|(place, _)| self.terms.inputs[*place].hash == input.hash);
        let Some((_, intake)) = intake else { return removed.filter(|times| !times.is_empty()) };
        let times = times.start.saturating_sub(self.skew_ms)..times.end.saturating_add(self.skew_ms);
        let mut lost = self.with_sought(input, times.clone(), |sought| intake.pull(sought, out));
        if self.terms.rule_set >= RuleSet::Five {
            widen(&mut lost.dated, Some(input.removed.clone()), &times);
        }
        hull(lost, self.part.wave)
    }

    fn readings(&self, source: SignalId) -> Readings<'_> {
        let source = self.part.source(source).expect("the graph is checked");
        Readings { series: source.series(), tracks: Some(source.tracks()), keys: vec![self.key] }
    }

    fn changed(&self, source: SignalId) -> Cow<'_, [Changed]> {
        if self.gapless == Some(source) { Vec::new() } else { self.heard.changed(source) }.into()
    }
}

/// The most by which an undated one lies apart from its wave's time.
fn skew_of(amounts: &Amounts) -> u64 {
    amounts.pieces.iter().filter_map(|piece| piece.arrival).map(|it| it.behind_ms.unsigned_abs()).max().unwrap_or(0)
}

fn hull(lost: Lost, wave: KeyedWave) -> Option<Range<u64>> {
    let mut hull = None;
    super::doubts_of(&lost, wave).for_each(|doubt| widen(&mut hull, Some(doubt.window()), &ALWAYS));
    hull
}

impl<N: Number> KeyedInvoices<N>
where
    Invoice<N>: Custom,
{
    pub fn new(Site { graph, id }: Site, settle_after_ms: u64) -> Self {
        let ((terms, intakes, spare, skews_ms), blank) = (Default::default(), Invoice::<N>::default().into_value());
        Self { graph: graph.clone(), id, settle_after_ms, terms, intakes, blank, spare, skews_ms }
    }

    /// Not before the graph has been settled.
    fn terms(&self) -> Result<&Terms<N>> {
        self.terms.get_or_init(|| Terms::of(&self.graph, self.id)).as_ref().map_err(Error::clone)
    }

    fn intakes(&self, wave: KeyedWave) -> &[(usize, KeyedIntake)] {
        self.intakes.get_or_init(|| {
            let inputs = self.terms().into_iter().flat_map(|terms| &terms.inputs).enumerate();
            inputs.filter_map(|(place, input)| Some((place, KeyedIntake::of(wave).of_only(input.id?)))).collect()
        })
    }

    fn sources(&self) -> &[Source] {
        self.terms().map_or(&[], |terms| &terms.sources)
    }

    /// Whether every key must be settled, whatever its news.
    fn are_all_due(&self, books: &Books<N>, wave: KeyedWave) -> bool {
        let has_errors = self.intakes(wave).iter().any(|(_, intake)| intake.has_plain_values(wave, true));
        wave.facts.is_edit_wave() || has_errors || books.is_outdated(self.graph.rule_set())
    }

    /// The keys that must run though no input has amounts for them, in any order.
    fn due(&self, books: &mut Books<N>, part: PartView, are_all_due: bool) -> Vec<u64> {
        let (facts, mut due) = (part.wave.facts, Vec::from_iter(std::mem::take(&mut books.backlog)));
        let clock_ms = facts.arrival().clock_ms();
        if are_all_due || books.due_ms <= clock_ms {
            let rows = || books.rows.unordered().map(|(key, row)| (key, row.due_ms));
            due.extend(rows().filter(|&(_, due_ms)| are_all_due || due_ms <= clock_ms).map(|(key, _)| key));
            books.due_ms = rows().map(|(_, due_ms)| due_ms).filter(|&it| it > clock_ms).min().unwrap_or(u64::MAX);
        }
        for &input in self.graph.inputs(self.id).iter().filter(|&&input| self.graph.space(input).is_some()) {
            due.extend(part.news(input).changed.iter().map(|&(key, _)| key));
            due.extend(part.values(input).keys_if(facts.is_edit_wave() || part.is_new));
        }
        due
    }

    /// Adds the keys with news of a source that have a book, and those that have none yet, though a former meter or plan
    /// has a reading for them in its periods.
    fn add_heard(&self, books: &Books<N>, part: PartView, heard: &Heard, keys: &mut Vec<u64>) {
        let rule_set = self.graph.rule_set();
        let is_in_time = |key, id| {
            let series = part.source(id).expect("the graph is checked").series();
            let mut sources = self.sources().iter().filter(|it| it.id == Some(id) && rule_set >= RuleSet::Five);
            sources.any(|source| series.since(key, 0).next().is_some_and(|first| first.time_ms < source.times.end))
        };
        keys.extend(heard.keys().dedup().filter(|&(key, id)| books.has(key) || is_in_time(key, id)).map(|it| it.0));
        let asks_all = part.wave.facts.is_edit_wave() || books.is_outdated(rule_set);
        for id in self.sources().iter().filter_map(|source| source.id).take_while(|_| asks_all) {
            keys.extend(part.values(id).keys().filter(|&key| !books.has(key) && is_in_time(key, id)));
        }
    }

    /// The inputs' news, by key. It adds their keys to the others, and leaves those rising.
    fn collect(
        &self,
        part: PartView,
        shown: &KeyMap<Value>,
        keys: &mut Vec<u64>,
        spare: &mut Vec<Amounts>,
    ) -> Vec<Brought> {
        let (mut all, mut known) = (Vec::with_capacity(keys.len()), 0);
        // A key that only a former input brings is new to the plain inputs too, so those come last.
        for is_plain in [false, true] {
            for &(place, ref intake) in self.intakes(part.wave).iter().filter(|it| it.1.is_plain() == is_plain) {
                let more = keys.iter().copied().take_while(|_| is_plain);
                intake.each_key(part, intake.all(part), shown, more, |KeyNews { key, amounts, lost, has_deferred }| {
                    let amounts = std::mem::replace(amounts, spare.pop().unwrap_or_default());
                    all.push(Brought { key, place, amounts, lost, has_deferred });
                });
            }
            keys.extend(all[std::mem::replace(&mut known, all.len())..].iter().map(|it| it.key));
            keys.sort();
            keys.dedup();
        }
        all.sort_by_key(|it| it.key);
        all
    }

    /// The usual case, which changes no value. Tells whether it applies.
    #[inline]
    fn follow_tip(
        &self,
        books: &mut Books<N>,
        past: &InvoicePast<N>,
        news: &mut [Amounts],
        reach: Option<invoices::MeterReach>,
    ) -> bool {
        let &InvoicePast { part, key, terms, intakes, .. } = past;
        let is_sound = intakes.iter().all(|(_, intake)| intake.check(part, key).is_ok());
        let Some(tip) = books.tips.get_mut(key).filter(|_| is_sound) else { return false };
        let former = cfg!(debug_assertions).then(|| tip.clone());
        let has_followed = tip.follow(terms, past, part.wave.facts.arrival().clock_ms(), news, reach);
        if let Some(former) = former.filter(|_| has_followed) {
            let (row, past) = (books.rows.get(key).expect("a tip has a book"), InvoicePast { gapless: None, ..*past });
            let mut book = row.open(key, Some(former));
            let (value, due_ms) = self.settle(&mut book, &past, news, Lost::default(), true).expect("it is usual");
            let is_same =
                InvoiceRow::of(&book, due_ms) == InvoiceRow::of(&row.open(key, Some(tip.clone())), row.due_ms);
            assert!(is_same && value.is_none(), "the tip of key {key} has not done what its book does");
        }
        has_followed
    }

    /// Any case. `reach` is that of the present meter's newest reading, if it is known.
    fn follow_book(
        &self,
        books: &mut Books<N>,
        (key, past): (u64, Result<InvoicePast<N>>),
        (news, lost): (&mut [Amounts], Lost),
        reach: Option<invoices::MeterReach>,
        out: &mut Output,
    ) -> u64 {
        let (row, is_shown) = (books.rows.entry(key), out.shown.get(key).is_some_and(|it| !it.is_error()));
        let mut book = row.open(key, books.tips.remove(key));
        let settled = past.clone().and_then(|past| self.settle(&mut book, &past, news, lost, is_shown));
        let (value, due_ms) = settled.unwrap_or_else(|error| (Some(Err(error)), u64::MAX));
        *row = InvoiceRow::of(&book, due_ms);
        if let (Ok(past), None | Some(Ok(_)), true) = (past, &value, books.later_versions > 0) {
            let clock_ms = past.part.wave.facts.arrival().clock_ms();
            let retain_ms = self.graph.retain_ms(self.id).unwrap_or(u64::MAX);
            books.tips.insert(key, book.tip(past.terms, &past, reach, [clock_ms, due_ms, retain_ms]));
        }
        if let Some(value) = value {
            out.set(key, value.unwrap_or_else(|error| error.into_value(self.graph.name(self.id))));
        }
        due_ms
    }

    /// Books one key's news. Gives its value if that may be another, and when it is due.
    fn settle(
        &self,
        book: &mut KeyBook<N>,
        past: &InvoicePast<N>,
        news: &mut [Amounts],
        mut lost: Lost,
        is_shown: bool,
    ) -> Result<(Option<Result<Value>>, u64)> {
        let &InvoicePast { part, key, terms, intakes, heard, .. } = past;
        for (place, intake) in intakes.iter().take_while(|_| part.wave.facts.is_edit_wave()) {
            let mut own = KeyNews { key, amounts: &mut news[*place], lost, has_deferred: false };
            past.with_sought(&terms.inputs[*place], ALWAYS, |sought| intake.complete(part, sought.bounds, &mut own));
            lost = own.lost;
        }
        book.lose(hull(lost, part.wave));
        book.follow(terms, past, part.wave.facts, news, |source| heard.changed_ms(source))?;
        // A statement would lack an amount that nobody knows, so periods wait, unless doubts tell which it concerns.
        for &input in self.graph.inputs(self.id).iter().filter(|&&input| !self.graph.is_source(input)) {
            let has_errors = self.graph.space(input).is_none() || part.has_errors(input);
            let unknown = has_errors.then(|| Error::unknown_in(&value_of(part, input, key))).flatten();
            unknown.filter(|error| !is_dated(error, &self.graph, input)).map_or(Ok(()), Err)?;
        }
        book.pass_over(expired_ms(part.wave), terms);
        let (closed, due_ms) = book.close_one(terms, part.wave.facts.arrival().clock_ms(), self.settle_after_ms, 0);
        let invoice = closed.or_else(|| (!is_shown).then(|| book.last(terms, 0)));
        let value = |it: Invoice<N>| if it.revision.is_none() { self.blank.clone() } else { it.into_value() };
        Ok((invoice.map(|invoice| invoice.and_then(value)), due_ms))
    }
}

impl<N: Number> Operator for KeyedInvoices<N>
where
    Invoice<N>: Custom,
{
    type State = Books<N>;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let has_news = |(_, it): &(_, KeyedIntake)| it.has_plain_amounts(wave) || it.has_plain_values(wave, true);
        if self.intakes(wave).iter().any(has_news) { Reach::All } else { Reach::None }
    }

    fn is_outdated(&self, books: &Books<N>) -> bool {
        books.is_outdated(self.graph.rule_set())
    }

    fn statements(&self, books: &Books<N>, key: u64, asked: Asked, name: &str) -> Vec<SeriesRow> {
        let rows = |(row, terms): (&InvoiceRow, _)| {
            row.open(key, books.tips.get(key).cloned()).rows(terms, asked, self.settle_after_ms, 0, name)
        };
        books.rows.get(key).zip(self.terms().ok()).map(rows).unwrap_or_default()
    }

    fn prefetch(&self, books: &Books<N>, part: PartView, _: &KeyMap<Value>) {
        self.intakes(part.wave).iter().take(1).for_each(|(_, intake)| books.tips.prefetch(intake.run_keys(part)));
    }

    fn slot_plan(&self, _: &Graph, _: SignalId) -> Option<SlotPlan> {
        self.plan()
    }

    fn finish(&mut self, _: KeyedWave) -> Option<bytes::Bytes> {
        self.spare = Vec::new();
        None
    }

    fn run(&mut self, books: &mut Books<N>, part: PartView, out: &mut Output) {
        let mut spare = std::mem::take(&mut self.spare);
        let (intakes, arrival) = (self.intakes(part.wave), part.wave.facts.arrival());
        let (are_all_due, meter) =
            (self.are_all_due(books, part.wave), self.terms().ok().and_then(Terms::present_meter));
        let (mut keys, heard) = (self.due(books, part, are_all_due), Heard::of(part, self.sources(), meter));
        self.add_heard(books, part, &heard, &mut keys);
        books.is_reviewed = self.graph.rule_set() >= RuleSet::Five;
        books.later_versions = later_versions(self.graph.rule_set());
        let mut brought = self.collect(part, out.shown, &mut keys, &mut spare);
        keys.iter().filter_map(|&key| books.tips.get(key)).for_each(Tip::prefetch);
        let skews_ms = brought.iter().map(|it| skew_of(&it.amounts)).chain([arrival.behind_ms.unsigned_abs()]);
        let mut skew_ms = skews_ms.fold(books.skew_ms, u64::max);
        let mut news = vec![Amounts::default(); self.terms().map_or(0, |terms| terms.inputs.len())];
        let mut rest = &mut brought[..];
        for key in keys {
            part.evict::<Self>(key).into_iter().for_each(|words| Self::unpack(books, key, words));
            let count = rest.iter().take_while(|it| it.key == key).count();
            let (own, mut lost, heard) =
                (rest.split_off_mut(..count).expect("it has them"), Lost::default(), heard.of_key(key));
            for it in &mut *own {
                std::mem::swap(&mut news[it.place], &mut it.amounts);
                join(&mut lost, std::mem::take(&mut it.lost));
            }
            let past =
                self.terms().map(|terms| InvoicePast { part, key, terms, intakes, skew_ms, heard, gapless: None });
            for it in own.iter().filter(|it| it.has_deferred) {
                past.iter().for_each(|past| past.add_deferred(it.place, &mut news[it.place]));
                skew_ms = skew_ms.max(skew_of(&news[it.place]));
            }
            let past = past.map(|past| InvoicePast { skew_ms, ..past });
            let before = meter.zip(books.tips.get(key).and_then(Tip::reach)).filter(|_| !are_all_due);
            let reach = before.and_then(|(meter, before)| heard.reach(part, meter, before, past.as_ref().ok()?));
            let followed = meter.and_then(|meter| meter.id).filter(|_| reach.is_some());
            let gapless = followed.filter(|_| reach.is_some_and(invoices::MeterReach::is_of_points));
            let past = past.map(|past| InvoicePast { gapless, ..past });
            let is_usual = !are_all_due && lost == Lost::default() && heard.is_only_of(followed);
            if !(is_usual && past.as_ref().is_ok_and(|past| self.follow_tip(books, past, &mut news, reach))) {
                let reach = reach.or(before.filter(|&(meter, it)| heard.keeps_newest(meter, it)).map(|(_, it)| it));
                match self.follow_book(books, (key, past), (&mut news, lost), reach, out) {
                    due_ms if due_ms <= arrival.clock_ms() => _ = books.backlog.insert(key),
                    due_ms => books.due_ms = books.due_ms.min(due_ms),
                }
            }
            // The room goes to another key, and all keys of a part hold theirs at once.
            match part.wave.facts.is_edit_wave() || own.iter().any(|it| it.has_deferred) {
                true => news.fill_with(Amounts::default),
                false => news.iter_mut().for_each(Amounts::clear),
            }
        }
        spare.extend(brought.into_iter().map(|it| it.amounts));
        (self.spare, books.skew_ms) = (spare, skew_ms);
        self.skews_ms.insert(part.index, skew_ms);
        if !books.rows.is_empty() {
            out.wake_at_clock(if books.backlog.is_empty() { books.due_ms } else { 0 });
        }
    }
}
