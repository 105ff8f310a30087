//! The trait that every reactor implements.

use crate::types::time::{AFTER_OUTAGE, BY_CLOCKS};
use crate::{
    Aside, Cause, Change, Data, History, Ports, Result, RuleSet, SetAside, Tracking, Traits, Value, View, WaveTime,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A small component that turns input signals into one derived signal. The struct is its state.
///
/// A reactor must be deterministic: no clock, entropy, I/O or iteration over a hash map. It may be saved and restored
/// between any two waves, so a field that serde skips may only be a cache.
pub trait Reactor: Default + Serialize + DeserializeOwned + Send + 'static {
    /// [`Input`](crate::Input), [`Inputs`](crate::Inputs), their narrower forms, or a tuple of them.
    type Inputs: Ports;
    type Output: Data;
    /// The graph file's `params`, or `()`. They are no part of the state, so they can change while the state stays.
    type Params: DeserializeOwned + Send + Sync + 'static;

    /// Raise it when the behaviour changes. Programs that differ in it, or in the fields, do not mix, and do not read
    /// each other's state. To keep the state, see [`Kinds::migration`](crate::Kinds::migration).
    const VERSION: u32 = 0;

    /// Whether its readers get what it [passes on](Wave::pass_on) as its updates, in place of its new values.
    const HAS_INCREMENTS: bool = false;

    /// Whether all that it has beside its [`PerInput`](crate::PerInput) fields is rebuilt from those when its inputs are
    /// new. It then needs no correction of an input that it has lost.
    const KEEPS_ONLY_PER_INPUT: bool = false;

    #[doc(hidden)]
    const TRAITS: Traits = Traits::NONE;

    /// Runs once at the start, and then in each wave in which an input has an update or a revision, or a wake-up is due.
    /// An error or a panic becomes the signal's value until the next run.
    fn react(&mut self, inputs: View<'_, Self::Inputs>, wave: &mut Wave<'_, Self::Params>) -> Result<Self::Output>;

    /// Refuses params that make no sense for this many inputs, when the graph is loaded.
    fn check(_params: &Self::Params, _inputs: usize) -> Result<()> {
        Ok(())
    }

    /// A guess at the time that one run takes, by which placement balances the nodes.
    fn cost_ns(_params: &Self::Params, inputs: usize) -> u64 {
        40 + 4 * inputs as u64
    }

    /// The readings that it has [set aside](Wave::set_aside), for clients to list.
    fn set_aside(&self) -> Option<&SetAside> {
        None
    }

    /// The current statement of each period that a standard kind has closed, or that is due.
    #[doc(hidden)]
    fn statements(
        &self,
        _params: &Self::Params,
        _: crate::engine::rows::Asked,
        _: crate::engine::keyed::Site,
    ) -> Vec<crate::SeriesRow> {
        Vec::new()
    }

    /// Whether earlier rules than these have saved a standard kind's state, and a run must bring it up to date.
    #[doc(hidden)]
    fn is_outdated(&self, _: RuleSet) -> bool {
        false
    }

    /// The first rules under which a standard kind takes these params.
    #[doc(hidden)]
    fn since(_params: &Self::Params) -> RuleSet {
        RuleSet::Two
    }

    /// The least time between two steps, if a standard kind takes steps and they may be of any length.
    #[doc(hidden)]
    fn step_ms(_params: &Self::Params) -> Option<u64> {
        None
    }

    /// The inputs that these params of a standard kind name.
    #[doc(hidden)]
    fn named_inputs(_: &crate::Graph, _params: &str) -> Vec<crate::types::traits::Named> {
        Vec::new()
    }

    /// The input of which a standard kind takes only the dates. Its type does not decide the kind's form.
    #[doc(hidden)]
    fn input_of_dates(_params: &Self::Params) -> Option<&str> {
        None
    }

    /// The track that a standard kind reads of each input, in place of its updates.
    #[doc(hidden)]
    fn tracking(_params: &Self::Params) -> Option<Tracking> {
        None
    }

    /// How it runs in a reactor with `per`, or over keyed inputs.
    #[doc(hidden)]
    fn operators(_params: &Self::Params, site: crate::engine::keyed::Site) -> Result<crate::engine::keyed::Operators> {
        Ok(crate::engine::keyed::PerKey::operators(site))
    }

    /// What a kind that [takes any type](Traits::takes_any_type) shows in place of its output.
    #[doc(hidden)]
    #[inline]
    fn relayed(&self) -> Option<&Value> {
        None
    }

    /// Lets a standard kind learn the past of the sources that a change of the graph puts behind its first input.
    #[doc(hidden)]
    fn history(&mut self) -> Option<&mut History> {
        None
    }

    /// Lets a standard kind tell other reactors of each input that a change of the graph gives to them.
    #[doc(hidden)]
    fn hand_over(&self, _inputs: &[(u64, u32)]) -> Vec<Vec<u8>> {
        Vec::new()
    }

    /// Tells a bill that none of its meters has ever had an update.
    #[doc(hidden)]
    fn note_no_amounts(&mut self) {}

    /// From which date on a standard kind that counts readings can still give each one back.
    #[doc(hidden)]
    fn revocable_from_ms(&self) -> u64 {
        u64::MAX
    }

    /// The history of its price that a standard kind has from an earlier release, and until when it goes by that.
    #[doc(hidden)]
    fn inherited_history(&self) -> Option<(&crate::History, u64)> {
        None
    }

    /// Lets a standard kind read what an earlier release of Wavefront saved, in postcard, under a lower `VERSION`.
    #[doc(hidden)]
    fn upgrade(_version: u32, _state: &[u8]) -> Option<Result<Self>> {
        None
    }

    /// Follows [`upgrade`](Self::upgrade), for what the earlier release did not save and the params tell.
    #[doc(hidden)]
    fn complete_upgrade(&mut self, _params: &Self::Params) {}
}

/// The wave in which a reactor runs, and the reactor's params.
pub struct Wave<'a, P = ()> {
    pub(crate) moment: Moment,
    /// The reactor's value before this run.
    pub(crate) shown: &'a crate::Value,
    pub(crate) params: &'a P,
    pub(crate) wake_ms: &'a mut Option<u64>,
    /// `None` if no reader needs it.
    pub(crate) passed: Option<&'a mut PassedChanges>,
    pub(crate) board: &'a crate::engine::live::Board,
    pub(crate) room: usize,
    pub(crate) dated_room: usize,
    pub(crate) rule_set: RuleSet,
}

pub(crate) type PassedChanges = Vec<Change<Value>>;

#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub number: u64,
    pub time: WaveTime,
    pub is_start: bool,
    pub inputs_are_new: bool,
    /// Whether a reader of the reactor's growth may want more than the quarter hour of each term.
    pub dates_are_read: bool,
    /// Whether a reader wants [reports](crate::types::change::REPORT).
    pub reports_are_read: bool,
}

impl Moment {
    pub const START: Self = Self {
        is_start: true,
        inputs_are_new: true,
        ..Self::wave(0, WaveTime { time_ms: 0, clocks: None, outage_ms: 0 })
    };

    pub const fn wave(number: u64, time: WaveTime) -> Self {
        Self { number, time, is_start: false, inputs_are_new: false, dates_are_read: false, reports_are_read: false }
    }
}

impl<'a, P> Wave<'a, P> {
    pub fn number(&self) -> u64 {
        self.moment.number
    }

    /// Unix time, for measuring how long things take. It never falls, and stands still while the wave runs.
    pub fn time_ms(&self) -> u64 {
        self.board.has_read_time.set(true);
        self.moment.time.time_ms
    }

    /// The median of the nodes' clocks, for calendars and the age of readings. It differs from
    /// [`time_ms`](Self::time_ms) only after most clocks have jumped, and it falls when they are set back.
    pub fn clock_ms(&self) -> u64 {
        self.board.has_read_time.set(true);
        self.moment.time.clock_ms()
    }

    /// How far the clocks are behind wave time.
    pub(crate) fn behind_ms(&self) -> i64 {
        self.time_ms().wrapping_sub(self.clock_ms()) as i64
    }

    /// True in the one run before the reactor's first wave, which has no updates, and number and time 0.
    pub fn is_start(&self) -> bool {
        self.moment.is_start
    }

    /// True at the start, and in the first run after inputs or params changed: rebuild what was derived from them.
    pub fn inputs_are_new(&self) -> bool {
        self.moment.inputs_are_new
    }

    pub fn params(&self) -> &'a P {
        self.params
    }

    /// Runs the reactor in the first later wave whose time is at least `time_ms`. Replaces the last request.
    pub fn wake_at(&mut self, time_ms: u64) {
        *self.wake_ms = Some(if time_ms < BY_CLOCKS { time_ms } else { u64::MAX });
    }

    /// Like [`wake_at`](Self::wake_at), but by [`clock_ms`](Self::clock_ms). It also runs the reactor if that falls.
    pub fn wake_at_clock(&mut self, clock_ms: u64) {
        *self.wake_ms = Some(BY_CLOCKS.saturating_add(clock_ms));
    }

    /// Like [`wake_at`](Self::wake_at), for the next wave that follows an outage.
    pub(crate) fn wake_after_outage(&mut self) {
        *self.wake_ms = Some(AFTER_OUTAGE);
    }

    pub fn cancel_wake(&mut self) {
        *self.wake_ms = None;
    }

    /// Whether some reader needs what [`pass_on`](Self::pass_on) is given.
    #[inline]
    pub fn is_passing_on(&self) -> bool {
        self.passed.is_some()
    }

    /// Tells readers such as `so_far` when the output's growth took place. Pass on all of a wave's growth or none, in
    /// the output's type. What does not fit a value is left out, and counts as of the wave.
    pub fn pass_on<T: Data + Clone>(&mut self, change: impl Into<Change<T>>) {
        if let Some(passed) = &mut self.passed {
            passed.extend(change.into().try_map(|value| value.clone().into_value()));
        }
    }

    /// How many past prices, amounts or periods one reactor should keep. It depends on the size of the graph.
    #[inline]
    pub fn room(&self) -> usize {
        self.room
    }

    /// Lists a reading that the reactor cannot count, since it has forgotten what that needs.
    pub fn set_aside(&self, list: &mut SetAside, key: u64, at_ms: u64, value: impl Data) {
        /// The list takes a small part of the room.
        const SHARE: usize = 128;
        let value = value.into_value().unwrap_or_else(|error| Value::Error(error.cause));
        list.push(Aside { wave: self.number(), key, at_ms, value, cause: Cause::Forgotten }, self.room / SHARE);
    }

    /// Under an earlier set, a kind must give what it gave then, since history is replayed.
    #[doc(hidden)]
    #[inline]
    pub fn rule_set(&self) -> RuleSet {
        self.rule_set
    }

    /// True in a wave that was logged in format 1, whose values must stay as that version computed them.
    #[inline]
    pub(crate) fn has_old_rules(&self) -> bool {
        self.moment.time.clocks.is_none() && !self.moment.is_start
    }
}
