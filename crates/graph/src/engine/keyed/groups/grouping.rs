//! Gives each amount of a running total to the group of its own date.

use super::report::Report;
use super::routing::{Routes, Routing};
use super::strays::Strays;
use crate::engine::keyed::metering::{Grain, KeyNews, KeyedIntake, Sought, common, doubt_in, doubts_of};
use crate::engine::keyed::{Amounts, KeyMap, KeyedWave, Offer, PartView, Run, Slotted};
use crate::engine::metering::batches::Batches;
use crate::engine::metering::prices::Version;
use crate::model::terms::NO_GROUP;
use crate::storage::store::Lost;
use crate::types::piece::{Phase, Piece};
use crate::{Graph, IntSum, Number, RuleSet, SignalId};
use std::ops::Range;

pub(super) struct Grouping {
    routing: Routing,
    intake: KeyedIntake,
    grain: Grain,
}

/// From when the open wave tells all of a gathering total's amounts again.
pub(super) fn restated_ms(graph: &Graph, id: SignalId, is_edit_wave: bool) -> Option<u64> {
    is_edit_wave.then(|| graph.regathered_from(id))?
}

/// Books the amounts of one key.
struct Booker<'a, N: Number> {
    grouping: &'a Grouping,
    part: PartView<'a>,
    key: u64,
    former: Routes<'a>,
    present: Routes<'a>,
    report: &'a mut Report<N>,
    /// All that it has booked of those.
    doubt: IntSum,
}

impl Grouping {
    /// Of the reactor that runs.
    pub fn of(wave: KeyedWave) -> Self {
        let grain = Grain::of(wave, wave.facts.reactor());
        Self { routing: Routing::of(wave), intake: KeyedIntake::of(wave), grain }
    }

    /// All groups that have had amounts of the key, before the open wave or after it.
    pub fn groups_of(&self, wave: KeyedWave, key: u64) -> Vec<u64> {
        let mut groups = Vec::new();
        for routes in [Version::Former, Version::Present].map(|it| self.routing.routes(wave, key, it)) {
            let next = |(_, times): &(_, Range<u64>)| (times.end < u64::MAX).then(|| routes.at(times.end));
            groups.extend(std::iter::successors(Some(routes.at(0)), next).filter_map(|(group, _)| group));
        }
        groups
    }

    /// Reports the runs that lie in one group.
    pub fn run_slots<N: Number>(&self, offer: Offer<impl Slotted>, report: &mut Report<N>) {
        let mut summing = self.grain.summing(offer.wave());
        let standing = if let Routing::Mapped(it, _) = &self.routing { Some(it.standing(offer.wave())) } else { None };
        let takes_all = matches!(self.routing, Routing::All);
        offer.each(&self.intake, |fed, key, _, _| {
            let group = match &standing {
                Some(mapping) => mapping.of(key, fed.times().start)?.try_into().unwrap_or(NO_GROUP),
                None => takes_all.then_some(0)?,
            };
            if let Some((since_ms, total)) = summing.uncut_since(key, fed.times())?.zip(fed.total()) {
                report.add_int(group, since_ms, total);
                return Some(());
            }
            for &(time_ms, sum) in &*summing.of_ints(key, fed)?.all {
                report.add_int(group, self.grain.stretch(time_ms).start, sum);
            }
            Some(())
        });
    }

    /// Reports a part's news. Gives each key whose doubts have changed, with by how much.
    pub fn run<N: Number>(
        &self,
        part: PartView,
        strays: &mut KeyMap<Strays>,
        report: &mut Report<N>,
    ) -> Vec<(u64, IntSum)> {
        let (wave, graph, id) = (part.wave, part.wave.graph(), self.intake.id);
        let space = graph.gathered_space(id).expect("it gathers");
        if !self.routing.concerns(|key| space.part_of(key) == part.index) {
            return Vec::new();
        }
        // The amounts that have moved with a mapping may now be lost too.
        if wave.facts.is_edit_wave() && !strays.is_empty() && graph.removes_inputs() {
            *strays = KeyMap::default();
        }
        let mappings = if let Routing::Mapped(_, sources) = &self.routing { &sources[..] } else { &[] };
        let mut remapped = Vec::from_iter(mappings.iter().flat_map(|&it| &part.news(it).changes).map(|it| it.key));
        remapped.retain(|&key| !self.intake.is_blank(part, key));
        remapped.sort_unstable();
        let remaining = self.intake.declined(part);
        let restated_ms = restated_ms(graph, id, wave.facts.is_edit_wave());
        let inputs = graph.restated(id).iter().take_while(|_| wave.facts.is_edit_wave());
        let more = inputs.flat_map(|&(input, _)| part.values(input).keys()).chain(remapped.iter().copied());
        let (mut pulled, mut doubted) = (Amounts::default(), Vec::new());
        self.intake.each_key(
            part,
            remaining,
            &KeyMap::<()>::default(),
            more,
            |KeyNews { key, amounts, has_deferred, .. }| {
                if !self.routing.concerns(|other| other == key) {
                    return;
                }
                let [former, present] =
                    [Version::Former, Version::Present].map(|it| self.routing.routes(wave, key, it));
                let mut booker =
                    Booker { grouping: self, part, key, former, present, report, doubt: IntSum::default() };
                let mut book = |amounts: &mut Amounts| booker.book(amounts, Version::Former, Phase::Now);
                book(amounts);
                has_deferred.then(|| self.intake.each_deferred(part, key, book));
                if wave.facts.is_edit_wave() && graph.rule_set() >= RuleSet::Five {
                    booker.rewire(restated_ms.unwrap_or(u64::MAX), &mut pulled);
                }
                if let (Routing::Mapped(mapping, _), Ok(_)) = (&self.routing, remapped.binary_search(&key)) {
                    let unrestated = |times| common(times, 0..restated_ms.unwrap_or(u64::MAX));
                    mapping
                        .changed(wave, key)
                        .into_iter()
                        .for_each(|times| booker.remap(unrestated(times), strays, &mut pulled));
                }
                restated_ms.into_iter().for_each(|from_ms| booker.restate(from_ms, &mut pulled));
                doubted.extend((booker.doubt != IntSum::default()).then_some((key, booker.doubt)));
            },
        );
        doubted
    }
}

impl<N: Number> Booker<'_, N> {
    /// Moves the amounts of these times whose group the wave has changed.
    fn remap(&mut self, mut times: Range<u64>, strays: &mut KeyMap<Strays>, amounts: &mut Amounts) {
        while !times.is_empty() {
            let [(old, former), (new, present)] = [&self.former, &self.present].map(|routes| routes.at(times.start));
            let alike = common(times.clone(), common(former, present));
            times.start = alike.end;
            if old != new {
                let lost = self.pull(Version::Present, alike, amounts);
                self.book(amounts, Version::Present, Phase::Now);
                amounts.undo();
                self.book(amounts, Version::Former, Phase::Now);
                let groups = [old, new].map(|group| group.expect("a mapping leaves nothing out"));
                let mut windows = Vec::from_iter(lost.doubts.iter().map(Piece::window));
                // Those of dated and undated amounts may overlap, and each time must move only once.
                if let ([one, other], true) = (&windows[..], self.part.wave.graph().rule_set() >= RuleSet::Five) {
                    windows = Vec::from_iter(Some(one.start.min(other.start)..one.end.max(other.end)));
                }
                windows.iter().for_each(|times| self.remap_lost(&doubt_in(times), groups, strays));
            }
        }
    }

    fn remap_lost(&mut self, doubt: &Piece, [old, new]: [u64; 2], strays: &mut KeyMap<Strays>) {
        let mut own = strays.remove(self.key).unwrap_or_default();
        for (times, home) in own.remap(doubt.window(), [old, new]) {
            let part = doubt.clip(times).expect("it lies within");
            for (group, doubt) in [(old, part.clone().undone()), (new, part)].into_iter().filter(|it| it.0 != home) {
                [home, group]
                    .into_iter()
                    .for_each(|it| self.book_doubt(&doubt, Version::Present, Some(it), Phase::Now));
            }
        }
        if !own.is_empty() && self.part.wave.graph().rule_set() >= RuleSet::Five {
            strays.insert(self.key, own);
        }
    }

    /// Brings the amounts before this time from the former wiring to the present one, where those differ.
    fn rewire(&mut self, until_ms: u64, amounts: &mut Amounts) {
        for wiring in [Version::Former, Version::Present] {
            let restate = |sought: &Sought, out: &mut Batches| self.grouping.intake.restate(wiring, sought, out);
            let lost = self.pull_by(until_ms..until_ms, amounts, restate);
            if wiring == Version::Former {
                amounts.undo();
            }
            self.book(amounts, Version::Former, Phase::Now);
            self.book(&lost, Version::Former, Phase::Now);
        }
    }

    fn restate(&mut self, from_ms: u64, amounts: &mut Amounts) {
        let lost = self.pull(Version::Former, from_ms..u64::MAX, amounts);
        amounts.undo();
        self.book(amounts, Version::Former, Phase::Former);
        self.book(&lost, Version::Former, Phase::Restated);
        let lost = self.pull(Version::Present, from_ms..u64::MAX, amounts);
        self.book(amounts, Version::Present, Phase::Restated);
        self.book(&lost, Version::Present, Phase::Restated);
    }

    /// Gives doubts for those that are lost.
    fn pull(&self, wiring: Version, times: Range<u64>, amounts: &mut Amounts) -> Amounts {
        let KeyedIntake { id, puller, .. } = &self.grouping.intake;
        self.pull_by(times, amounts, |sought, out| puller.pull_inputs(*id, wiring, sought, out))
    }

    fn pull_by(
        &self,
        times: Range<u64>,
        amounts: &mut Amounts,
        pull: impl Fn(&Sought, &mut Batches) -> Lost,
    ) -> Amounts {
        let (Grouping { grain, .. }, &Self { part, key, .. }) = (self.grouping, self);
        let bounds = |at_ms| common(grain.stretch(at_ms), common(self.former.at(at_ms).1, self.present.at(at_ms).1));
        let sought = Sought { part, key, times, bounds: if grain.is_each { None } else { Some(&bounds) } };
        amounts.clear();
        let mut lost = Amounts::default();
        lost.doubts.extend(doubts_of(&sought.gather(amounts, |out| pull(&sought, out)), part.wave));
        lost
    }

    fn book(&mut self, amounts: &Amounts, mapping: Version, phase: Phase) {
        let (grain, key) = (&self.grouping.grain, self.key);
        let routes = if mapping == Version::Former { &self.former } else { &self.present };
        let add = |report: &mut Report<N>, piece: &Piece| {
            let bounds = |time_ms| bounds(grain, piece, time_ms);
            routes.cut(piece, bounds, |group, part| report.of(group).amounts.add(Piece { key, phase, ..part }, grain));
        };
        for run in amounts.runs() {
            match grain.is_each {
                true => run.pieces().for_each(|piece| add(self.report, &piece)),
                false => add_run(run, routes, grain, phase, self.report, add),
            }
        }
        amounts.pieces.iter().for_each(|piece| add(self.report, piece));
        amounts.doubts.iter().for_each(|doubt| self.book_doubt(doubt, mapping, None, phase));
    }

    /// To this group, or else by the mapping.
    fn book_doubt(&mut self, doubt: &Piece, mapping: Version, group: Option<u64>, phase: Phase) {
        let (grain, key) = (&self.grouping.grain, self.key);
        let routes = if mapping == Version::Former { &self.former } else { &self.present };
        routes.cut(
            doubt,
            |time_ms| bounds(grain, doubt, time_ms),
            |mapped, part| {
                part.add_to::<i64>(&mut self.doubt);
                self.report.of(group.unwrap_or(mapped)).doubts.add(Piece { key, phase, ..part }, grain);
            },
        );
    }
}

fn bounds(grain: &Grain, piece: &Piece, time_ms: u64) -> Range<u64> {
    if grain.keeps(piece) { 0..u64::MAX } else { grain.stretch(time_ms) }
}

/// Takes the steps between two bounds together, and one that a bound cuts as a piece.
fn add_run<N: Number>(
    run: Run,
    routes: &Routes,
    grain: &Grain,
    phase: Phase,
    report: &mut Report<N>,
    add_piece: impl Fn(&mut Report<N>, &Piece),
) {
    let mut step = 0;
    while step < run.ints.len() {
        let (time_ms, (group, times)) = (run.time_ms(step), routes.at(run.time_ms(step)));
        let end = run.steps_in(&(0..times.end.min(grain.stretch(time_ms).end))).end;
        match group {
            _ if end <= step => add_piece(report, &run.piece(step)),
            Some(group) => run.steps(step..end).add_to::<N>(report.of(group).amounts.around(time_ms, phase, grain)),
            None => {}
        }
        step = end.max(step + 1);
    }
}
