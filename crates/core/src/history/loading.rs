//! Fetches the states that a replay starts from, once the node has the memory for them.

use super::playback::Playback;
use crate::context::Context;
use crate::context::blob_cache::Lost;
use crate::context::pages::Home;
use crate::protocol::blob::Key;
use crate::protocol::state::{ChunkEntry, Found, Head, Reach};
use crate::store::StateFetch;
use crate::types::{Micros, Refusal};
use std::sync::Arc;

/// One that may need more than this part of the budget is weighed first, since pages do not count.
const UNWEIGHED_PART: usize = 16;
/// Clients give up after 30 s.
const WAIT_US: Micros = 10_000_000;

pub struct StateLoad {
    home: Arc<Home>,
    step: LoadStep,
    /// Otherwise it only waits for its turn, however large it is.
    may_refuse: bool,
}

enum LoadStep {
    Weighing(Box<StateFetch>),
    /// For the memory that it likely needs and the most that it may, since this time.
    Waiting(Found, [usize; 2], Micros),
    Fetching(Box<StateFetch>),
}

pub enum LoadFailure {
    Lost(Option<Key>, Lost),
    /// Other readers have the memory.
    Crowded,
    TooLarge(Refusal),
}

fn too_large(problem: String) -> LoadFailure {
    LoadFailure::TooLarge(Refusal::Invalid(format!("{problem}: ask for fewer keys or signals, or for the present")))
}

impl StateLoad {
    pub fn new(cx: &mut Context, playback: &Playback, (home, found): (Home, Found), may_refuse: bool) -> Self {
        let saved_bytes = home.states.iter().map(|state| state.bytes).sum::<usize>();
        let (bytes, is_over) =
            (playback.loaded.memory_bytes(saved_bytes), saved_bytes > cx.settings.replay_state_bytes);
        let step = match (may_refuse && is_over) || bytes[1] > cx.read_budget.limit() / UNWEIGHED_PART {
            true => LoadStep::Weighing(StateFetch::new(cx, home.states.clone(), Reach::Head, found).into()),
            false => LoadStep::Waiting(found, bytes, cx.mono_us()),
        };
        Self { home: home.into(), step, may_refuse }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.step, LoadStep::Waiting(..))
    }

    pub fn excuse_wait(&mut self, cx: &Context) {
        if let LoadStep::Waiting(.., since_us) = &mut self.step {
            *since_us = cx.mono_us();
        }
    }

    pub fn is_in_doubt(&self, cx: &Context) -> bool {
        matches!(&self.step, LoadStep::Weighing(fetch) | LoadStep::Fetching(fetch) if fetch.is_in_doubt(cx))
    }

    pub fn poll(&mut self, cx: &mut Context, playback: &mut Playback) -> Result<Option<Found>, LoadFailure> {
        let poll = |fetch: &mut StateFetch, cx: &mut Context| {
            fetch.poll(cx).map_err(|it| LoadFailure::Lost(fetch.awaited(), it))
        };
        loop {
            self.step = match &mut self.step {
                LoadStep::Weighing(fetch) => {
                    let Some(found) = poll(fetch, cx)? else { return Ok(None) };
                    let bytes = self.weigh(cx, playback, &found)?;
                    LoadStep::Waiting(found, bytes, cx.mono_us())
                }
                &mut LoadStep::Waiting(ref mut found, bytes, since_us) => {
                    let reservation = playback.reservation.get_or_insert_with(|| cx.read_budget.reservation());
                    match reservation.reserve_between([if self.may_refuse { bytes[0] } else { 0 }, bytes[1]]) {
                        true => {
                            LoadStep::Fetching(StateFetch::hot(cx, self.home.clone(), std::mem::take(found)).into())
                        }
                        false if cx.since(since_us) < WAIT_US => return Ok(None),
                        false if self.may_refuse && reservation.is_alone() => return Err(lacks_memory(bytes[0])),
                        false => return Err(LoadFailure::Crowded),
                    }
                }
                LoadStep::Fetching(fetch) => return poll(fetch, cx),
            };
        }
    }

    /// Gives the memory that it needs. Pages are read as they are needed, and do not count.
    fn weigh(&self, cx: &Context, playback: &Playback, found: &Found) -> Result<[usize; 2], LoadFailure> {
        let hot = |head: Head| {
            head.root.len() + head.chunks.iter().filter(|it| !it.is_page()).map(ChunkEntry::len).sum::<usize>()
        };
        let saved_bytes = self.home.states.iter().flat_map(|state| state.head(found)).map(hot).sum::<usize>();
        let (bytes, limit) = (playback.loaded.memory_bytes(saved_bytes), cx.settings.replay_state_bytes);
        match self.may_refuse {
            true if saved_bytes > limit => Err(too_large(format!(
                "that needs a replay with {saved_bytes} bytes of state, and replay_state_bytes is {limit}"
            ))),
            true if cx.read_budget.is_beyond(bytes[0]) => Err(lacks_memory(bytes[0])),
            _ => Ok(bytes),
        }
    }
}

fn lacks_memory(bytes: usize) -> LoadFailure {
    too_large(format!(
        "that needs a replay with about {} MB of memory, which this node does not have free",
        bytes >> 20
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::playback::Scope;
    use crate::history::share::{FETCHED_FACTOR, LOADED_FACTORS};
    use crate::protocol::state::CellState;
    use wavefront_graph::SavedState;

    const MB: usize = 1 << 20;

    fn begin(cx: &mut Context, least_mb: usize, may_refuse: bool) -> (StateLoad, Playback) {
        let playback = Playback::new(Default::default(), cx.kinds.clone(), Scope::All, None);
        let root = vec![0; least_mb * MB / (FETCHED_FACTOR + LOADED_FACTORS[0])].into();
        let home = Home { states: vec![CellState::inline(&SavedState { root, chunks: vec![] })], wave: 0, owner: None };
        (StateLoad::new(cx, &playback, (home, Found::default()), may_refuse), playback)
    }

    fn poll(cx: &mut Context, (load, playback): &mut (StateLoad, Playback)) -> &'static str {
        match load.poll(cx, playback) {
            Ok(Some(_)) => "loaded",
            Ok(None) => "waits",
            Err(LoadFailure::Crowded) => "crowded",
            Err(LoadFailure::TooLarge(_)) => "too large",
            Err(LoadFailure::Lost(..)) => "lost",
        }
    }

    #[test]
    fn replays_take_turns_at_the_free_memory() {
        let cx = &mut Context::for_tests();
        cx.read_budget.gauge(200 * MB, 80 * MB);
        let [mut first, mut second, mut third, mut fourth] = [0; 4].map(|_| begin(cx, 7, true));
        assert_eq!([&mut first, &mut second, &mut third].map(|it| poll(cx, it)), ["loaded", "loaded", "waits"]);
        drop(first);
        assert_eq!([&mut third, &mut fourth].map(|it| poll(cx, it)), ["loaded", "waits"]);
        cx.now.mono_us += WAIT_US;
        assert_eq!(poll(cx, &mut fourth), "crowded");
    }

    #[test]
    fn a_replay_that_cannot_fit_is_refused_unless_no_reader_could_ask_for_less() {
        let cx = &mut Context::for_tests();
        cx.read_budget.gauge(100 * MB, 40 * MB);
        let [mut huge, mut large, mut needed] =
            [(70, true), (40, true), (70, false)].map(|(mb, may)| begin(cx, mb, may));
        assert_eq!([&mut huge, &mut large].map(|it| poll(cx, it)), ["too large", "waits"]);
        cx.now.mono_us += WAIT_US;
        assert_eq!([&mut large, &mut needed].map(|it| poll(cx, it)), ["too large", "loaded"]);
    }
}
