//! Shows one key's inputs on a board, as the plain engine would, and runs the key's reactor there.

use super::newest::newest_increment;
use super::news::{KeyCause, Topic};
use super::state::{KeyState, LastHeard};
use super::view::{KeySupplies, KeyView};
use super::wiring::{InputKeying, StageWiring, WiredSignal};
use crate::engine::author::reactor::Moment;
use crate::engine::keyed::metering::Puller;
use crate::engine::keyed::{KeyedWave, PartView};
use crate::engine::live::{Board, Live, Role, Wires};
use crate::engine::plain::taps::{Feeding, Supply, TapForm, taps_of};
use crate::engine::plain::{Alarm, AlarmRun, Amends, Gatherer, Intake, Supplies, pieces};
use crate::engine::runner::{Call, Outcome, Runner};
use crate::limits::KEY_ROOM;
use crate::{Amend, Change, Error, RuleSet, SetAside, Value};
use xxhash_rust::xxh3::xxh3_64;

pub(super) struct Stage {
    wiring: StageWiring,
    board: Board,
    puller: Puller,
    /// Each key's state passes through it.
    runner: Runner,
    wiring_hash: u32,
    alarm: Alarm,
    /// By slot: whether it has updates or amounts. For plain signals that holds for all the wave,
    has_amounts: Vec<bool>,
    /// as does this much of the board's log.
    plain_log_len: usize,
    /// The open wave runs every key.
    runs_all: bool,
    reaches_all: bool,
    /// The inputs that have news for the key that is loaded.
    changed: Vec<u32>,
}

/// What a wave holds for a key.
pub(super) struct Cue {
    pub must_run: bool,
    /// A former input has something for it.
    pub has_own_amounts: bool,
}

#[derive(Default)]
pub(super) struct KeyRan {
    /// Before and after.
    pub wakes_ms: [Option<u64>; 2],
    pub passed: Vec<Change<Value>>,
    pub aside: SetAside,
}

impl Stage {
    pub fn new(wave: KeyedWave, wiring_hash: u32) -> Self {
        let (graph, wiring) = (wave.graph(), StageWiring::of(wave));
        let board = Board {
            signals: wiring.signals.iter().map(|signal| Live::new(Value::Int(0), signal.role)).collect(),
            room: graph.room().min(KEY_ROOM),
            checks_outputs: true,
            has_dates: true,
            rule_set: graph.rule_set(),
            ..Board::default()
        };
        let (runner, has_amounts) =
            (Runner::new(graph.setup(wiring.id), wiring_hash), vec![false; wiring.signals.len()]);
        let (puller, plain_log_len, runs_all, reaches_all, changed) = Default::default();
        let alarm = if graph.rule_set() >= RuleSet::Six { Alarm::of(graph, wiring.id) } else { Alarm::None };
        Self {
            wiring,
            board,
            puller,
            runner,
            wiring_hash,
            alarm,
            has_amounts,
            plain_log_len,
            runs_all,
            reaches_all,
            changed,
        }
    }

    pub fn wiring(&self) -> &StageWiring {
        &self.wiring
    }

    pub fn puller(&self) -> &Puller {
        &self.puller
    }

    pub fn reaches_all(&self) -> bool {
        self.reaches_all
    }

    /// Opens a wave, and tells whether that may hold something for every key.
    pub fn begin(&mut self, wave: KeyedWave) -> bool {
        let (facts, graph, wiring) = (wave.facts, wave.graph(), &self.wiring);
        let is_restating = facts.is_edit_wave() && graph.restating().any(|id| id == wiring.id);
        let is_looked_up = |signal: &WiredSignal| signal.keying == InputKeying::OtherSpace && wave.has_news(signal.id);
        // An outage is no part of any age, and an edit may change which meters lie behind an input.
        let ages_anew = wiring.watches_ages && (facts.is_edit_wave() || facts.time().outage_ms > 0);
        self.runs_all = is_restating || ages_anew || wiring.signals.iter().any(is_looked_up);
        self.board.is_edit_wave = facts.is_edit_wave();
        self.show_plain(wave);
        let is_plain = |&slot: &u32| self.wiring.signals[slot as usize].keying == InputKeying::Plain;
        let has_plain_news =
            (0..self.wiring.edges.len()).any(|it| is_plain(&self.wiring.slots[it]) && self.has_news(it));
        self.reaches_all = self.runs_all || has_plain_news;
        self.reaches_all
    }

    fn show_plain(&mut self, wave: KeyedWave) {
        let (facts, board) = (wave.facts, &mut self.board);
        board.log.clear();
        for (slot, signal) in (0..).zip(&self.wiring.signals).filter(|(_, signal)| signal.keying == InputKeying::Plain)
        {
            let live = facts.signal(signal.id);
            board.signals[slot as usize] = Live::moving(live.previous(), &live.value, signal.role);
            let mut changes = Vec::new();
            if signal.is_logged && facts.is_standard(signal.id) {
                let mut all = Vec::new();
                facts.each_change_of(signal.id, Supply::Own, &mut |piece| all.push(piece.clone()));
                changes = pieces::as_changes(&all, facts, signal.id);
            } else if signal.is_logged {
                changes.extend(facts.logged(signal.id).cloned());
            }
            changes.into_iter().for_each(|change| board.log(slot, change));
            board.signals[slot as usize].update_count = live.update_count;
            board.signals[slot as usize].has_jumped = live.has_jumped;
            let has_updates = signal.role.is_source() && (live.update_count > 0 || live.is_moved);
            self.has_amounts[slot as usize] = has_updates || (signal.is_heard && live.has_passed);
        }
        self.plain_log_len = board.log.len();
    }

    fn show_key(&mut self, part: PartView, key: Option<u64>, items: &[KeyCause]) {
        let (facts, view) = (part.wave.facts, KeyView { part, key, wiring: &self.wiring, heard: &[] });
        self.board.log.truncate(self.plain_log_len);
        for (slot, signal, absent) in self.wiring.own_signals() {
            let supplies = KeySupplies { view, board: &self.board, items, puller: &self.puller };
            let value = key.and_then(|key| part.values(signal.id).get(key)).unwrap_or(absent);
            let (mut previous, mut updates, mut has_amounts, mut changes) = (value, 0, false, Vec::new());
            for topic in supplies.topics(slot) {
                match *topic {
                    Topic::Nothing | Topic::Due | Topic::Deferred(_) => continue,
                    Topic::Changed(before) => {
                        previous = before.or_else(|| part.before(signal.id, key?)).unwrap_or(absent);
                        continue;
                    }
                    Topic::Change(change) => {
                        updates += u32::from(change.is_new());
                        changes.extend(signal.is_logged.then(|| change.clone()));
                    }
                    Topic::Run(run) if signal.role.is_source() => {
                        updates += run.ints.len() as u32;
                        changes.extend(signal.is_logged.then(|| supplies.readings(slot, run)).into_iter().flatten());
                    }
                    Topic::Run(_) | Topic::Piece(_) => {}
                }
                has_amounts = true;
            }
            if has_amounts && signal.is_logged && facts.is_standard(signal.id) {
                let mut all = Vec::new();
                supplies.each_change(slot, Supply::Own, &mut |piece| all.push(piece.clone()));
                changes = pieces::as_changes(&all, facts, signal.id);
                updates = changes.iter().filter(|change| change.is_new()).count() as u32;
            }
            let mut live = Live::moving(previous, value, signal.role);
            live.has_jumped = facts.is_edit_wave() && key.is_some_and(|key| part.has_jumped(signal.id, key));
            if signal.role != Role::Values {
                live.update_count = updates;
            }
            (self.board.signals[slot as usize], self.has_amounts[slot as usize]) = (live, has_amounts);
            changes.into_iter().for_each(|change| self.board.log(slot, change));
        }
    }

    /// Whether the plain engine would mark the edge.
    fn has_news(&self, edge: usize) -> bool {
        let (slot, hears) = (self.wiring.slots[edge] as usize, self.wiring.edges[edge].hears);
        let live = &self.board.signals[slot];
        match live.role.is_source() {
            true => self.has_amounts[slot] || (live.has_changed() && hears.value),
            false => live.has_changed() || (self.has_amounts[slot] && hears.amounts),
        }
    }

    /// Whether the reactor passes over the edge's news, which only an edit has made.
    fn skips(&self, edge: usize) -> bool {
        let live = &self.board.signals[self.wiring.slots[edge] as usize];
        live.has_jumped && live.role == Role::Values && self.wiring.skips_jumps
    }

    /// Makes all ready for a key's [run](Self::run).
    pub fn load(&mut self, part: PartView, key: Option<u64>, items: &[KeyCause]) -> Cue {
        self.show_key(part, key, items);
        let (mut intake, mut amends) = (std::mem::take(&mut self.board.intake), std::mem::take(&mut self.board.amends));
        intake.clear();
        amends.clear();
        let cue = self.gather(part, key, items, &mut intake, &mut amends);
        (self.board.intake, self.board.amends) = (intake, amends);
        let mut changed = std::mem::take(&mut self.changed);
        changed.clear();
        changed.extend(
            (0..self.wiring.input_count as u32)
                .filter(|&edge| self.has_news(edge as usize) && !self.skips(edge as usize)),
        );
        self.changed = changed;
        cue
    }

    fn gather(
        &self,
        part: PartView,
        key: Option<u64>,
        items: &[KeyCause],
        intake: &mut Intake,
        amends: &mut Vec<Amend>,
    ) -> Cue {
        let (facts, graph, wiring) = (part.wave.facts, part.wave.graph(), &self.wiring);
        let view = KeyView { part, key, wiring, heard: &[] };
        let supplies = KeySupplies { view, board: &self.board, items, puller: &self.puller };
        let restated = if facts.is_edit_wave() { graph.restated(wiring.id) } else { &[] };
        let mut gatherer = Gatherer { supplies, counts: wiring.counts, restated, intake };
        let taken = |intake: &Intake, amends: &[Amend]| (intake.pieces.len(), intake.tallied.count, amends.len());
        let is_keyed = |slot: u32| wiring.signals[slot as usize].keying != InputKeying::Plain;
        let mut cue = Cue { must_run: self.runs_all, has_own_amounts: false };
        for (nth, (edge, &slot)) in wiring.edges.iter().zip(&wiring.slots).enumerate() {
            let (live, feeding) = (&self.board.signals[slot as usize], wiring.feedings.get(edge.feeding as usize));
            if nth >= wiring.input_count && feeding.is_some() {
                gatherer.intake.fault = gatherer.intake.fault.take().or_else(|| Error::unknown_in(&live.value));
                cue.must_run |= Error::unknown_in(&live.value) != Error::unknown_in(live.previous());
            }
            if !self.has_news(nth) {
                continue;
            }
            let had = taken(gatherer.intake, amends);
            match feeding {
                _ if self.skips(nth) => {}
                None | Some(Feeding { form: TapForm::Nothing, .. }) => {}
                Some(&Feeding { form: TapForm::Amends { listed }, ref taps, .. }) => {
                    supplies.amend(slot, taps, listed, amends);
                }
                Some(Feeding { taps, .. }) => {
                    gatherer.count_errors(slot, taps);
                    gatherer.take_news(slot, taps, false);
                }
            }
            let has_taken = had != taken(gatherer.intake, amends);
            cue.must_run |= nth < wiring.input_count || feeding.is_none() || has_taken;
            cue.has_own_amounts |= has_taken && is_keyed(slot);
        }
        if !restated.is_empty() {
            let wires = [graph.dated_before().wires(wiring.id), graph.dated().wires(wiring.id)];
            for &(input, from_ms) in restated {
                let [former, present] = wires.each_ref().map(|wires| taps_of(graph, wiring.id, wires, input));
                let (slot, had) = (wiring.slot(input), taken(gatherer.intake, amends));
                match wiring.is_users {
                    true => supplies.amend_for_edit(slot, from_ms, [&former, &present], amends),
                    false => gatherer.restate(slot, from_ms, [&former, &present]),
                }
                cue.has_own_amounts |= is_keyed(slot) && had != taken(gatherer.intake, amends);
            }
        }
        cue
    }

    /// Makes a key's reactor, on its inputs' values of before this wave. Gives its wake-up.
    pub fn start(
        &mut self,
        part: PartView,
        key: Option<(u64, &[KeyCause])>,
        row: &mut KeyState,
        value: &mut Value,
    ) -> Option<u64> {
        let (key, items) = key.map_or((None, &[][..]), |(key, items)| (Some(key), items));
        self.show_key(part, key, items);
        let before = self.board.signals.iter().map(|live| Live::new(live.previous().clone(), live.role)).collect();
        let signals = std::mem::replace(&mut self.board.signals, before);
        self.board.intake.clear();
        self.board.amends.clear();
        self.changed.clear();
        self.runner = Runner::new(part.wave.graph().setup(self.wiring.id), self.wiring_hash);
        self.react(part, key, Moment::START, row, value);
        self.board.signals = signals;
        self.dismiss()
    }

    /// Drops the state while its key is still the one to blame, and gives its wake-up.
    fn dismiss(&mut self) -> Option<u64> {
        self.runner.vacate();
        self.runner.wake_ms()
    }

    /// Runs the key that is [loaded](Self::load), and brings its row and its value up to date.
    pub fn run(&mut self, part: PartView, key: Option<u64>, row: &mut KeyState, value: &mut Value) -> KeyRan {
        let (facts, graph) = (part.wave.facts, part.wave.graph());
        if let Err(error) = self.runner.restore_unscoped(graph.setup(self.wiring.id), &row.state) {
            self.runner = Runner::new(graph.setup(self.wiring.id), self.wiring_hash);
            self.runner.quarantine(&format!("its saved state cannot be used: {error}").into());
        }
        if self.wiring.watches_ages {
            self.hear(part, key, row);
        }
        let (wake_ms, listed) = (self.runner.wake_ms(), self.runner.set_aside().map_or(0, |aside| aside.count));
        let passed = self.react(part, key, Moment::wave(facts.arrival().wave, facts.time()), row, value);
        let aside = self.runner.set_aside().filter(|aside| aside.count > listed).map(|SetAside { count, readings }| {
            let count = count - listed;
            SetAside {
                count,
                readings: readings.range(readings.len().saturating_sub(count as usize)..).cloned().collect(),
            }
        });
        KeyRan { wakes_ms: [wake_ms, self.dismiss()], passed, aside: aside.unwrap_or_default() }
    }

    /// How the last run has left its key, if the reactor is an alarm.
    pub fn alarm_run<'a>(
        &'a self,
        part: PartView<'a>,
        value: &'a Value,
        wakes_ms: [Option<u64>; 2],
    ) -> Option<AlarmRun<'a>> {
        (self.alarm != Alarm::None).then_some(())?;
        let (facts, graph, id) = (part.wave.facts, part.wave.graph(), self.wiring.id);
        let level = (self.alarm == Alarm::OnALevel).then(|| &self.board.signals[self.wiring.slots[0] as usize].value);
        Some(AlarmRun { graph, id, wave: facts.arrival().wave, time: facts.time(), level, value, wakes_ms })
    }

    /// A keyed reactor has no track that would tell when it last had an update.
    fn hear(&self, part: PartView, key: Option<u64>, row: &mut KeyState) {
        let (graph, time_ms) = (part.wave.graph(), part.wave.facts.time().time_ms);
        if part.wave.facts.is_edit_wave() && graph.rule_set() >= RuleSet::Five {
            // A name may pass to another signal, and a former input goes on unheard.
            let staying = self.wiring.own_signals().filter(|(_, it, _)| part.news(it.id).starts.is_none());
            let hashes = Vec::from_iter(staying.map(|(_, it, _)| xxh3_64(graph.name(it.id).as_bytes())));
            row.heard.retain(|heard| hashes.contains(&heard.name_hash));
        }
        for (slot, signal, _) in self.wiring.own_signals() {
            let name_hash = xxh3_64(graph.name(signal.id).as_bytes());
            let before = row.heard.iter().position(|heard| heard.name_hash == name_hash);
            let heard = if graph.is_source(signal.id) || graph.is_tracking(signal.id) {
                continue;
            } else if !graph.has_increments(signal.id) {
                let Some(value) = self.board.signals[slot as usize].new_value() else { continue };
                Some((time_ms, value.clone()))
            } else if let Some(key) = key.filter(|_| self.has_amounts[slot as usize] || before.is_none()) {
                let since_ms = before.map_or(0, |place| row.heard[place].time_ms);
                newest_increment(&self.puller, part, signal.id, key, since_ms)
            } else {
                continue;
            };
            before.map(|place| row.heard.remove(place));
            row.heard.extend(heard.map(|(time_ms, value)| LastHeard { name_hash, time_ms, value }));
        }
    }

    /// Gives what it passes on. A state that cannot be kept gives way to a quarantine.
    fn react(
        &mut self,
        part: PartView,
        key: Option<u64>,
        moment: Moment,
        row: &mut KeyState,
        value: &mut Value,
    ) -> Vec<Change<Value>> {
        let (graph, wiring, mut passed) = (part.wave.graph(), &self.wiring, Vec::new());
        let (names, slots) = (&KeyView { part, key, wiring, heard: &row.heard }, &wiring.slots[..wiring.input_count]);
        let wires = Wires { board: &self.board, names, slots, changed: &self.changed, first_edge: 0, has_errors: true };
        let is_passing_on = wiring.passes_on && !moment.is_start;
        let mut call = Call { wires, moment, shown: value, other: None, passed: is_passing_on.then_some(&mut passed) };
        match self.runner.run(&mut call) {
            Outcome::Same => {}
            Outcome::Int(int) => *value = Value::Int(int),
            Outcome::Other => *value = call.into_value(graph.name(wiring.id)),
        }
        if let Err(cause) = row.store(&self.runner, graph.setup(wiring.id)) {
            self.runner.quarantine(&cause.as_ref().into());
            row.store(&self.runner, graph.setup(wiring.id)).expect("a quarantine is short");
            *value = Error::new(cause).into_value(graph.name(wiring.id));
            passed.clear();
        }
        passed
    }
}
