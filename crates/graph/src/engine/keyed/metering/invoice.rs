//! `invoice`, by key.

use super::doubts::is_dated;
use super::grain::period_of;
use super::intake::KeyNews;
use super::periods::expired_ms;
use super::pull::{ALWAYS, join};
use super::{Intake, Sought, value_of};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, Operator, Output, PartView, Reach, Site};
use crate::engine::metering::invoices::{Book, Changed, Input, Past, Readings, SpellList, Terms};
use crate::engine::metering::periods::PackedStatements;
use crate::engine::metering::pile::quarter_hour_of;
use crate::engine::plain::widen;
use crate::engine::rows::Asked;
use crate::standard::Invoice;
use crate::storage::store::Lost;
use crate::{Custom, Data, Error, Graph, Number, Result, RuleSet, SeriesRow, SignalId, Value};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

pub(crate) struct KeyedInvoices<N> {
    graph: Arc<Graph>,
    id: SignalId,
    settle_after_ms: u64,
    terms: OnceCell<Result<Terms<N>>>,
    /// Each with its place among the inputs of the terms.
    intakes: OnceCell<Vec<(usize, Intake)>>,
    /// What all keys share until their first statement.
    blank: Result<Value>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Row {
    due_ms: u64,
    #[serde(serialize_with = "crate::types::append::put_bytes", deserialize_with = "crate::types::append::take_bytes")]
    book: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Books {
    rows: KeyMap<Row>,
    /// The keys that are due at once. No other is before `due_ms`.
    backlog: BTreeSet<u64>,
    due_ms: u64,
    /// The most by which an undated amount has lain apart from its wave's time, which a pull goes by.
    skew_ms: u64,
    /// It has run by the rules of version 5. The bytes of version 4 end before this field.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "crate::types::append::take_if_any")]
    is_reviewed: bool,
    /// Likewise by those of version 6.
    #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "crate::types::append::take_if_any")]
    counts_gaps: bool,
}

impl Books {
    fn is_outdated(&self, rule_set: RuleSet) -> bool {
        (rule_set >= RuleSet::Five && !self.is_reviewed) || (rule_set >= RuleSet::Six && !self.counts_gaps)
    }
}

impl Row {
    fn open<N: Number>(&self) -> Book<N, PackedStatements, SpellList> {
        if self.book.is_empty() {
            Book::default()
        } else {
            postcard::from_bytes(&self.book).expect("a row has its book")
        }
    }
}

struct KeyPast<'a, N> {
    part: PartView<'a>,
    key: u64,
    terms: &'a Terms<N>,
    intakes: &'a [(usize, Intake)],
    skew_ms: u64,
    /// Of all keys.
    changed: &'a BTreeMap<SignalId, Vec<Changed>>,
}

impl<N> KeyPast<'_, N> {
    fn with_sought<T>(&self, input: &Input, times: Range<u64>, work: impl FnOnce(&Sought) -> T) -> T {
        let is_fine = input.is_fine || self.terms.calendar.zone_updates() > 0;
        let bounds =
            |time_ms| if is_fine { quarter_hour_of(time_ms) } else { period_of(&self.terms.calendar, time_ms) };
        let needs_each = is_fine && self.terms.rule_set < RuleSet::Six;
        work(&Sought { part: self.part, key: self.key, times, bounds: if needs_each { None } else { Some(&bounds) } })
    }
}

impl<N> Past for KeyPast<'_, N> {
    fn amounts(&self, input: &Input, times: Range<u64>, out: &mut Amounts) -> Option<Range<u64>> {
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
        let all = &self.changed[&source];
        all[all.partition_point(|it| it.key < self.key)..all.partition_point(|it| it.key <= self.key)].into()
    }
}

fn hull(lost: Lost, wave: KeyedWave) -> Option<Range<u64>> {
    let mut hull = None;
    super::doubts_of(&lost, wave).for_each(|doubt| widen(&mut hull, Some(doubt.window()), &ALWAYS));
    hull
}

/// The keys of a source that have had a reading or a correction in the open wave, each with their earliest date.
fn heard(part: PartView, source: SignalId) -> BTreeMap<u64, u64> {
    let (news, mut heard) = (part.news(source), BTreeMap::new());
    let changes = news.changes.iter().map(|change| (change.key, change.at_ms.unwrap_or(u64::MAX)));
    for (key, at_ms) in news.amounts.runs().map(|run| (run.key, run.start_ms)).chain(changes) {
        heard.entry(key).and_modify(|first_ms| *first_ms = at_ms.min(*first_ms)).or_insert(at_ms);
    }
    heard
}

fn changed(part: PartView, source: SignalId) -> Vec<Changed> {
    let news = part.news(source);
    let runs = news.amounts.runs().map(|run| Changed { key: run.key, times: run.times(), has_loss: false });
    Changed::joined(runs.chain(news.changes.iter().filter_map(Changed::of)))
}

impl<N: Number> KeyedInvoices<N>
where
    Invoice<N>: Custom,
{
    pub fn new(Site { graph, id }: Site, settle_after_ms: u64) -> Self {
        let (terms, intakes) = Default::default();
        Self { graph: graph.clone(), id, settle_after_ms, terms, intakes, blank: Invoice::<N>::default().into_value() }
    }

    /// Not before the graph has been settled.
    fn terms(&self) -> Result<&Terms<N>> {
        self.terms.get_or_init(|| Terms::of(&self.graph, self.id)).as_ref().map_err(Error::clone)
    }

    fn intakes(&self, wave: KeyedWave) -> &[(usize, Intake)] {
        self.intakes.get_or_init(|| {
            let inputs = self.terms().into_iter().flat_map(|terms| &terms.inputs).enumerate();
            inputs.filter_map(|(place, input)| Some((place, Intake::of(wave).of_only(input.id?)))).collect()
        })
    }

    /// The keys that must run though no input has amounts for them.
    fn due(&self, books: &mut Books, part: PartView) -> BTreeSet<u64> {
        let (facts, mut due) = (part.wave.facts, std::mem::take(&mut books.backlog));
        let has_errors = self.intakes(part.wave).iter().any(|(_, intake)| intake.has_plain_values(part.wave, true));
        let clock_ms = facts.arrival().clock_ms();
        let are_all_due = facts.is_edit_wave() || has_errors || books.is_outdated(self.graph.rule_set());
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

    /// The keys that have no book yet, though a former meter or plan has a reading for them in its periods.
    fn unbooked(&self, books: &Books, part: PartView, heard: &BTreeMap<SignalId, BTreeMap<u64, u64>>) -> Vec<u64> {
        let (rule_set, mut keys) = (self.graph.rule_set(), Vec::new());
        let asks_all = part.wave.facts.is_edit_wave() || books.is_outdated(rule_set);
        for source in self.terms().into_iter().flat_map(|terms| &terms.sources).filter(|_| rule_set >= RuleSet::Five) {
            let Some(id) = source.id else { continue };
            let series = part.source(id).expect("the graph is checked").series();
            let is_in_time = |key| series.since(key, 0).next().is_some_and(|first| first.time_ms < source.times.end);
            let all = heard[&id].keys().copied().chain(part.values(id).keys_if(asks_all));
            keys.extend(all.filter(|&key| books.rows.get(key).is_none() && is_in_time(key)));
        }
        keys
    }

    /// Books one key's news. Gives its value if that may be another, and when it is due.
    fn settle(
        &self,
        book: &mut Book<N, PackedStatements, SpellList>,
        past: &KeyPast<N>,
        (mut news, mut lost): (Vec<Amounts>, Lost),
        changed_ms: impl Fn(SignalId) -> Option<u64>,
        shown: Option<&Value>,
    ) -> Result<(Option<Result<Value>>, u64)> {
        let &KeyPast { part, key, terms, intakes, .. } = past;
        news.resize_with(terms.inputs.len(), Amounts::default);
        for (place, intake) in intakes.iter().take_while(|_| part.wave.facts.is_edit_wave()) {
            let mut own = KeyNews { key, amounts: &mut news[*place], lost };
            past.with_sought(&terms.inputs[*place], ALWAYS, |sought| intake.rewire(part, sought.bounds, &mut own));
            lost = own.lost;
        }
        book.lose(hull(lost, part.wave));
        book.follow(terms, past, part.wave.facts, &news, changed_ms)?;
        // A statement would lack an amount that nobody knows, so periods wait, unless doubts tell which it concerns.
        for &input in self.graph.inputs(self.id).iter().filter(|&&input| !self.graph.is_source(input)) {
            let has_errors = self.graph.space(input).is_none() || part.has_errors(input);
            let unknown = has_errors.then(|| Error::unknown_in(&value_of(part, input, key))).flatten();
            unknown.filter(|error| !is_dated(error, &self.graph, input)).map_or(Ok(()), Err)?;
        }
        book.pass_over(expired_ms(part.wave), terms);
        let (closed, due_ms) = book.close_one(terms, part.wave.facts.arrival().clock_ms(), self.settle_after_ms, 0);
        let invoice = closed.or_else(|| shown.is_none_or(Value::is_error).then(|| book.last(terms, 0)));
        let value = |it: Invoice<N>| if it.revision.is_none() { self.blank.clone() } else { it.into_value() };
        Ok((invoice.map(|invoice| invoice.and_then(value)), due_ms))
    }
}

impl<N: Number> Operator for KeyedInvoices<N>
where
    Invoice<N>: Custom,
{
    type State = Books;

    fn begin(&mut self, wave: KeyedWave) -> Reach {
        let has_news = |(_, it): &(_, Intake)| it.has_plain_amounts(wave) || it.has_plain_values(wave, true);
        if self.intakes(wave).iter().any(has_news) { Reach::All } else { Reach::None }
    }

    fn is_outdated(&self, books: &Books) -> bool {
        books.is_outdated(self.graph.rule_set())
    }

    fn statements(&self, books: &Books, key: u64, asked: Asked, name: &str) -> Vec<SeriesRow> {
        let rows = |(row, terms): (&Row, _)| row.open().rows(terms, asked, self.settle_after_ms, 0, name);
        books.rows.get(key).zip(self.terms().ok()).map(rows).unwrap_or_default()
    }

    fn run(&mut self, books: &mut Books, part: PartView, out: &mut Output) {
        let (intakes, arrival, mut due) = (self.intakes(part.wave), part.wave.facts.arrival(), self.due(books, part));
        let sources = self.terms().into_iter().flat_map(|terms| &terms.sources).filter_map(|source| source.id);
        let heard = BTreeMap::from_iter(sources.map(|source| (source, heard(part, source))));
        let changed = BTreeMap::from_iter(heard.keys().map(|&source| (source, changed(part, source))));
        due.extend(heard.values().flat_map(BTreeMap::keys).filter(|&&key| books.rows.get(key).is_some()));
        due.extend(self.unbooked(books, part, &heard));
        books.is_reviewed = self.graph.rule_set() >= RuleSet::Five;
        books.counts_gaps = self.graph.rule_set() >= RuleSet::Six;
        let mut news = BTreeMap::<_, (Vec<Amounts>, Lost)>::from_iter(due.iter().map(|&key| (key, Default::default())));
        books.skew_ms = books.skew_ms.max(arrival.behind_ms.unsigned_abs());
        // A key that only a former input brings is new to the plain inputs too, so those come last.
        for is_plain in [false, true] {
            let keys = Vec::from_iter(news.keys().copied().take_while(|_| is_plain));
            for (place, intake) in intakes.iter().filter(|(_, intake)| intake.is_plain() == is_plain) {
                intake.each_key(part, intake.all(part), out.shown, keys.iter().copied(), |own| {
                    let (all, lost) = news.entry(own.key).or_default();
                    let skews = own.amounts.pieces.iter().filter_map(|it| Some(it.arrival?.behind_ms.unsigned_abs()));
                    books.skew_ms = skews.fold(books.skew_ms, u64::max);
                    all.resize_with(all.len().max(place + 1), Amounts::default);
                    all[*place] = std::mem::take(own.amounts);
                    join(lost, own.lost);
                });
            }
        }
        for (key, news) in news {
            let (row, changed_ms) = (books.rows.entry(key), |source| heard[&source].get(&key).copied());
            let mut book = row.open();
            let settled = self.terms().and_then(|terms| {
                let past = KeyPast { part, key, terms, intakes, skew_ms: books.skew_ms, changed: &changed };
                self.settle(&mut book, &past, news, changed_ms, out.shown.get(key))
            });
            let (value, due_ms) = settled.unwrap_or_else(|error| (Some(Err(error)), u64::MAX));
            *row = Row { due_ms, book: postcard::to_stdvec(&book).expect("numbers encode") };
            row.book.shrink_to_fit();
            match due_ms <= arrival.clock_ms() {
                true => _ = books.backlog.insert(key),
                false => books.due_ms = books.due_ms.min(due_ms),
            }
            if let Some(value) = value {
                out.set(key, value.unwrap_or_else(|error| error.into_value(self.graph.name(self.id))));
            }
        }
        if !books.rows.is_empty() {
            out.wake_at_clock(if books.backlog.is_empty() { books.due_ms } else { 0 });
        }
    }
}
