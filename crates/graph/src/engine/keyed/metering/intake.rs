//! Collects what a keyed reactor is to count in a wave, key by key.

use super::deferred::Derivation;
use super::pull::{ALWAYS, join};
use super::wiring::{Lead, Wiring};
use super::{Bounds, Deferring, Puller, Sought, Teller};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, News, PartView, Run};
use crate::engine::metering::batches::Batches;
use crate::engine::metering::prices::Version;
use crate::engine::plain::pieces;
use crate::engine::plain::taps::Supply;
use crate::storage::store::{Lost, Sample};
use crate::types::piece::Piece;
use crate::{Change, Error, Number, Result, SignalId, Sort, Value};
use itertools::Itertools;
use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;

/// Of one reactor. It may be kept from wave to wave.
pub(crate) struct KeyedIntake {
    pub id: SignalId,
    pub puller: Puller,
    wiring: Arc<Wiring>,
    /// Its present inputs.
    keyed: Vec<SignalId>,
    plain: Vec<SignalId>,
    /// Those of its meters that can show an error.
    fallible: Vec<SignalId>,
    /// Its present value, which changes for very many keys at once, is no part of the reactor's.
    price_lookup: Option<SignalId>,
    /// Room for one key's amounts.
    room: RefCell<Amounts>,
}

/// One reason to visit a key, with the place of its lead.
enum IntakeItem<'a> {
    Nothing,
    Deferred,
    Run(usize, Run<'a>),
    Piece(usize, &'a Piece),
    Doubt(usize, &'a Piece),
    Change(usize, &'a Change<Value>),
}

/// The runs of a wave that are yet to be counted.
pub(crate) struct Remaining<'a> {
    items: Vec<(u64, IntakeItem<'a>)>,
    /// A key is also visited if an input has gone from one value to another.
    follows_values: bool,
}

/// What a key has in the open wave.
pub(crate) struct KeyNews<'a> {
    pub key: u64,
    /// By the wiring before this wave.
    pub amounts: &'a mut Amounts,
    /// A new key gets all amounts of its plain inputs, and these were gone.
    pub lost: Lost,
    /// Its inputs have [deferred](super::Deferred) further amounts.
    pub has_deferred: bool,
}

impl KeyedIntake {
    /// Of the reactor that runs.
    pub fn of(wave: KeyedWave) -> Self {
        let (graph, id, puller) = (wave.graph(), wave.facts.reactor(), Puller::default());
        let (keyed, plain) = graph.inputs(id).iter().partition(|&&input| graph.space(input).is_some());
        let meters = graph.ported(id).filter(|(_, port)| !port.reads_past).map(|(input, _)| input);
        let fallible = meters.filter(|&input| !graph.is_source(input)).collect();
        let price_lookup =
            graph.read_over_time(id).find(|&it| graph.looks_up(it) && !graph.inputs(id)[1..].contains(&it));
        Self {
            id,
            price_lookup,
            wiring: puller.wiring(wave, id),
            puller,
            keyed,
            plain,
            fallible,
            room: RefCell::default(),
        }
    }

    /// For a kind that tells its inputs apart.
    #[must_use]
    pub fn of_only(mut self, input: SignalId) -> Self {
        self.keyed.retain(|&other| other == input);
        Self { wiring: self.wiring.of_only(input).into(), ..self }
    }

    /// Whether no keyed signal gives it amounts.
    pub fn is_plain(&self) -> bool {
        self.wiring.leads(Version::Present).iter().all(|lead| !lead.is_keyed)
    }

    /// Adds what the present wiring lets through in the times.
    pub fn pull(&self, sought: &Sought, out: &mut Amounts) -> Lost {
        let mut lost = Lost::default();
        let leads = self.wiring.leads(Version::Present).iter();
        sought.gather(out, |out| leads.for_each(|lead| join(&mut lost, self.puller.pull_lead(lead, sought, out))));
        lost
    }

    /// Gives `take` all that the reactor counts in the times, a batch at a time.
    pub fn in_batches(&self, sought: &Sought, room: &mut Amounts, take: impl FnMut(&mut Amounts)) -> Lost {
        sought.in_batches(room, take, |out| self.puller.pull_inputs(self.id, Version::Present, sought, out))
    }

    pub fn leads(&self, wave: KeyedWave) -> &[Lead] {
        self.wiring.in_wave(wave)
    }

    /// Whether the part begins in this wave, with the [past wirings](crate::Graph::forebears) of one that it replaces.
    pub fn succeeds(&self, part: PartView) -> bool {
        part.is_added() && !self.wiring.leads(Version::Former).is_empty()
    }

    /// Whether a plain signal has amounts for all keys.
    pub fn has_plain_amounts(&self, wave: KeyedWave) -> bool {
        self.leads(wave).iter().any(|lead| !lead.is_keyed && wave.facts.has_news(lead.input))
    }

    /// Whether a plain input has another value, as far as errors or as far as numbers matter.
    pub fn has_plain_values(&self, wave: KeyedWave, only_errors: bool) -> bool {
        let values = self.plain.iter().map(|&id| (wave.facts.value(id), wave.facts.previous(id)));
        values.filter(|(new, old)| new != old).any(|(new, old)| !only_errors || new.is_error() || old.is_error())
    }

    /// The keys of the open wave's runs, whose rows are worth fetching ahead. Few reactors have two leads with runs.
    pub fn run_keys<'a>(&'a self, part: PartView<'a>) -> impl ExactSizeIterator<Item = u64> + Clone + 'a {
        let mut all = self.leads(part.wave).iter().filter_map(|lead| led_by(lead, part));
        all.find(|amounts| amounts.step_count() > 0).unwrap_or(Amounts::NONE).run_keys()
    }

    /// Whether any of its meters shows an error for any key.
    pub fn has_errors(&self, wave: KeyedWave) -> bool {
        self.fallible.iter().any(|&id| match self.plain.contains(&id) {
            true => wave.facts.value(id).is_error(),
            false => wave.has_errors(id),
        })
    }

    /// The runs that were not taken by [slots](crate::engine::keyed::Slotted).
    pub fn declined<'a>(&self, part: PartView<'a>) -> Remaining<'a> {
        let items = match part.declined {
            Some(declined) => {
                declined.iter().filter_map(|it| Some((it.run.key, IntakeItem::Run(it.lead?, it.run)))).collect()
            }
            None => {
                let leads = self.leads(part.wave).iter().enumerate();
                let runs =
                    |(place, lead)| led_by(lead, part).unwrap_or(Amounts::NONE).runs().map(move |run| (place, run));
                leads.flat_map(runs).map(|(place, run)| (run.key, IntakeItem::Run(place, run))).collect()
            }
        };
        Remaining { items, follows_values: false }
    }

    /// For a reactor whose value follows from those of its inputs.
    pub fn all<'a>(&self, part: PartView<'a>) -> Remaining<'a> {
        Remaining { follows_values: true, ..self.declined(part) }
    }

    /// Whether the key can have had no amount, by any wiring.
    pub fn is_blank(&self, part: PartView, key: u64) -> bool {
        self.has_blank_inputs(self.id, &self.wiring, part, key)
    }

    fn has_blank_inputs(&self, id: SignalId, wiring: &Wiring, part: PartView, key: u64) -> bool {
        let leads = [Version::Former, Version::Present].into_iter().flat_map(|it| wiring.leads(it));
        let graph = part.wave.graph();
        // Such a kind gives a value to each key that has had an amount, and makes amounts only of those that it takes.
        let adds = |id| !graph.is_source(id) && !graph.is_users(id) && graph.setup(id).kind.traits.sort == Sort::Adding;
        let is_unfed =
            |input| id == self.id && self.has_blank_inputs(input, &self.puller.wiring(part.wave, input), part, key);
        let is_blank = |id| adds(id) && (part.lacks(id, key) || is_unfed(id));
        let mut inputs = leads.map(|lead| (lead.is_keyed, lead.input)).dedup();
        graph.dated().removed_until_ms(id) == 0 && inputs.all(|(is_keyed, input)| is_keyed && is_blank(input))
    }

    /// Visits, rising, each key that has amounts left or whose input has come, gone, failed or recovered, and those
    /// among `more`. In an edit's wave, and if a plain input has amounts, those are all keys. `known` are those that it
    /// has had.
    pub fn each_key<'a, T>(
        &self,
        part: PartView<'a>,
        Remaining { mut items, follows_values }: Remaining<'a>,
        known: &KeyMap<T>,
        more: impl IntoIterator<Item = u64>,
        mut each: impl FnMut(KeyNews),
    ) {
        let (wave, leads, arrival) = (part.wave, self.leads(part.wave), part.wave.facts.arrival());
        items.extend(more.into_iter().map(|key| (key, IntakeItem::Nothing)));
        for &input in &self.keyed {
            let (News { changed, unsound, .. }, only_new) = (part.news(input), self.price_lookup == Some(input));
            let unsound = unsound.iter().map(|&place| &changed[place as usize]);
            let changed = changed.iter().take_while(|_| follows_values).chain(unsound);
            items.extend(changed.filter(|it| !only_new || it.1.is_none()).map(|&(key, _)| (key, IntakeItem::Nothing)));
        }
        if wave.facts.is_edit_wave() || part.is_new {
            items.extend(
                self.keyed.iter().flat_map(|&input| part.values(input).keys()).map(|key| (key, IntakeItem::Nothing)),
            );
        }
        for input in leads.iter().filter(|lead| lead.is_keyed && self.succeeds(part)).map(|lead| lead.input).dedup() {
            items.extend(part.values(input).keys().map(|key| (key, IntakeItem::Nothing)));
        }
        let mut plain = Amounts::default();
        for (place, lead) in leads.iter().enumerate() {
            if !lead.is_keyed {
                wave.facts
                    .each_change_of(lead.input, lead.tap.supply, &mut |it| lead.pass_piece(0, it, &ALWAYS, &mut plain));
                continue;
            }
            if !matches!(lead.tap.supply, Supply::Track(_)) {
                let changes = part.news(lead.input).changes.iter();
                items.extend(changes.map(|change| (change.key, IntakeItem::Change(place, change))));
                items.extend(part.news(lead.input).deferred.iter().map(|it| (it.key, IntakeItem::Deferred)));
            }
            if let Some(amounts) = led_by(lead, part) {
                items.extend(amounts.pieces.iter().map(|piece| (piece.key, IntakeItem::Piece(place, piece))));
                items.extend(amounts.doubts.iter().map(|doubt| (doubt.key, IntakeItem::Doubt(place, doubt))));
            }
        }
        if wave.facts.is_edit_wave() || !plain.is_empty() {
            items.extend(known.keys().map(|key| (key, IntakeItem::Nothing)));
        }
        items.sort_by_key(|&(key, _)| key);
        let (amounts, has_plain) = (&mut *self.room.borrow_mut(), leads.iter().any(|lead| !lead.is_keyed));
        for items in items.chunk_by(|one, next| one.0 == next.0) {
            let (key, mut lost, mut has_deferred) = (items[0].0, Lost::default(), false);
            amounts.clear();
            for (_, item) in items {
                match *item {
                    IntakeItem::Nothing => {}
                    IntakeItem::Deferred => has_deferred = true,
                    IntakeItem::Run(place, run) => leads[place].pass_run(run, &ALWAYS, amounts),
                    IntakeItem::Piece(place, piece) => leads[place].pass_piece(key, piece, &ALWAYS, amounts),
                    IntakeItem::Doubt(place, doubt) => leads[place].pass_doubt(key, doubt, &ALWAYS, amounts),
                    IntakeItem::Change(place, change) => {
                        pieces::of_change(change, arrival)
                            .for_each(|it| leads[place].pass_piece(key, &it, &ALWAYS, amounts));
                    }
                }
            }
            if has_plain && known.get(key).is_none() {
                let sought = Sought { part, key, times: ALWAYS, bounds: None };
                let leads = leads.iter().filter(|lead| !lead.is_keyed);
                leads.for_each(|lead| {
                    join(&mut lost, self.puller.pull_lead(lead, &sought, &mut Batches::whole(amounts)))
                });
            } else {
                amounts.pieces.extend(plain.pieces.iter().map(|piece| piece.clone().of_key(key)));
            }
            each(KeyNews { key, amounts, lost, has_deferred });
        }
    }

    /// In an edit's wave, adds what the former or the present wiring lets through, from where the two differ and at
    /// least from the start of the times on, until their end.
    pub fn restate(&self, version: Version, sought: &Sought, out: &mut Batches) -> Lost {
        self.puller.restate(&self.wiring, (version, sought.times.clone()), &Sought { times: ALWAYS, ..*sought }, out)
    }

    /// Adds what is deferred to a key's news. Much of it may be summed between the bounds.
    #[inline]
    pub fn add_deferred(&self, part: PartView, bounds: Bounds, news: &mut KeyNews) {
        if std::mem::take(&mut news.has_deferred) {
            let sought = Sought { part, key: news.key, times: ALWAYS, bounds };
            sought.gather(news.amounts, |out| self.puller.pull_deferred(&self.wiring, &sought, out));
        }
    }

    /// The same, if that has nothing but runs. Only an edit restates those, so there are few in any other wave.
    pub fn add_deferred_runs(&self, part: PartView, news: &mut KeyNews) {
        let mut runs = Some(Amounts::default());
        self.each_deferred(part, news.key, |amounts| {
            runs.take_if(|_| !amounts.pieces.is_empty() || !amounts.doubts.is_empty());
            runs.iter_mut().for_each(|runs| runs.extend(amounts));
        });
        runs.iter().for_each(|runs| news.amounts.extend(runs));
        news.has_deferred = runs.is_none();
    }

    /// Gives it to `take` instead, batch by batch.
    pub fn each_deferred(&self, part: PartView, key: u64, take: impl FnMut(&mut Amounts)) {
        let sought = Sought { part, key, times: ALWAYS, bounds: None };
        sought.in_batches(&mut Amounts::default(), take, |out| self.puller.pull_deferred(&self.wiring, &sought, out));
    }

    /// Completes a key's news, and brings them from the former wiring to the present one.
    #[inline]
    pub fn complete(&self, part: PartView, bounds: Bounds, news: &mut KeyNews) {
        self.add_deferred(part, bounds, news);
        if self.wiring.is_changed_in(part.wave) {
            let sought = Sought { part, key: news.key, times: ALWAYS, bounds };
            join(
                &mut news.lost,
                sought.gather(news.amounts, |out| self.puller.pull_rewired(&self.wiring, &sought, out)),
            );
        }
    }

    /// Whether that adds anything, which may then be any number of amounts.
    #[inline]
    pub fn is_restated(&self, part: PartView, news: &KeyNews) -> bool {
        news.has_deferred || self.wiring.is_changed_in(part.wave)
    }

    /// The same for a reactor that needs each amount. It gives `take` all the news, and leaves none.
    pub fn complete_in_batches(&self, part: PartView, news: &mut KeyNews, take: impl FnMut(&mut Amounts)) {
        let (sought, is_restated) =
            (Sought { part, key: news.key, times: ALWAYS, bounds: None }, self.is_restated(part, news));
        let pull = |out: &mut Batches| is_restated.then(|| self.puller.pull_restated(&self.wiring, &sought, out));
        join(&mut news.lost, sought.in_batches(news.amounts, take, pull).unwrap_or_default());
    }

    /// Tells a key's complete news as they are, and shows them to `count`. It leaves none.
    pub fn relay<N: Number>(
        &self,
        part: PartView,
        news: &mut KeyNews,
        (teller, deferring): (&mut Teller<N>, &mut Deferring),
        mut count: impl FnMut(&Amounts),
    ) {
        let (graph, bounds) = (part.wave.graph(), teller.bounds());
        let defers = self.is_restated(part, news) && teller.begin_deferring(deferring, graph);
        let told = defers.then(|| news.amounts.clone());
        let mut take = |amounts: &mut Amounts| {
            count(amounts);
            teller.amounts(amounts);
        };
        if bounds.is_none() && !graph.joins_paths(self.id) {
            self.complete_in_batches(part, news, take);
        } else {
            self.complete(part, bounds, news);
            graph.joins_paths(self.id).then(|| pieces::join_all(news.amounts, N::TYPE));
            take(news.amounts);
            news.amounts.clear();
        }
        told.into_iter().for_each(|told| teller.end_deferring(deferring, || Derivation::Counted(told)));
    }

    /// Fails if one of its present meters shows an error for the key.
    pub fn check(&self, part: PartView, key: u64) -> Result<()> {
        let value = |&id: &SignalId| match self.plain.contains(&id) {
            true => Some(part.wave.facts.value(id)),
            false => part.has_errors(id).then(|| part.values(id).get(key))?,
        };
        first_error(self.fallible.iter().filter_map(value))
    }

    /// The dials' last readings that do not count. One may come in several waves.
    pub(super) fn unconfirmed(&self, part: PartView) -> Vec<Sample> {
        let (mut found, rule_set) = (Vec::new(), part.wave.graph().rule_set());
        for &Lead { input, ref tap, .. } in self.wiring.leads(Version::Present).iter().filter(|lead| lead.is_keyed) {
            let Supply::Track(of) = tap.supply else { continue };
            let Some(source) = part.source(input) else { continue };
            let changed = self.wiring.changed.iter().find(|it| it.0 == input && part.wave.facts.is_edit_wave());
            let all = source.tracks().unconfirmed(of, source.series(), changed.map(|it| it.1), rule_set);
            found.extend(all.into_iter().filter(|last| tap.holds(last)));
        }
        found
    }

    /// The samples that came after their tracks had forgotten their time.
    pub(super) fn left_out<'a>(&self, part: PartView<'a>) -> impl Iterator<Item = &'a Change<Value>> {
        self.wiring.leads(Version::Present).iter().filter(|lead| lead.is_keyed).flat_map(move |lead| {
            let of = if let Supply::Track(of) = lead.tap.supply { Some(of) } else { None };
            let all = of.zip(part.source(lead.input)).into_iter().flat_map(|(of, source)| source.tracks().left_out(of));
            all.filter(|change| change.at_ms.is_some_and(|at_ms| lead.tap.dated.contains(&at_ms)))
        })
    }
}

/// What a keyed input has of this supply in the open wave.
pub(crate) fn amounts_of(input: SignalId, supply: Supply, part: PartView<'_>) -> Option<&Amounts> {
    match supply {
        Supply::Track(of) => part.source(input)?.tracked(of),
        _ => Some(&part.news(input).amounts),
    }
}

fn led_by<'a>(lead: &Lead, part: PartView<'a>) -> Option<&'a Amounts> {
    lead.is_keyed.then(|| amounts_of(lead.input, lead.tap.supply, part))?
}

/// An unknown input shows before any other error.
pub(super) fn first_error<'a>(values: impl Iterator<Item = &'a Value>) -> Result<()> {
    let errors = values
        .filter_map(|value| if let Value::Error(cause) = value { Some(Error::passed_on(cause.clone())) } else { None });
    errors.min_by_key(Error::gives_way).map_or(Ok(()), Err)
}

/// What a reactor reads of an input for one key. An absent total is 0, and an absent level an error.
pub(crate) fn value_of(part: PartView<'_>, id: SignalId, key: u64) -> Cow<'_, Value> {
    let graph = part.wave.graph();
    let absent = || crate::engine::keyed::absent_value(graph, id).expect("it has keys");
    match graph.space(id) {
        Some(_) => part.values(id).get(key).map_or_else(|| Cow::Owned(absent()), Cow::Borrowed),
        None => Cow::Borrowed(part.wave.facts.value(id)),
    }
}

/// The same before the open wave.
pub(super) fn value_before(part: PartView<'_>, id: SignalId, key: u64) -> Cow<'_, Value> {
    match crate::engine::keyed::absent_value(part.wave.graph(), id) {
        Some(absent) => part.before(id, key).map_or(Cow::Owned(absent), Cow::Borrowed),
        None => Cow::Borrowed(part.wave.facts.previous(id)),
    }
}
