//! Which group a key's amounts belong to at each time.

use crate::engine::keyed::KeyedWave;
use crate::engine::keyed::metering::{Mapping, common};
use crate::engine::metering::prices::Version;
use crate::engine::metering::step_at;
use crate::model::terms::{NO_GROUP, PickParams};
use crate::types::piece::Piece;
use crate::{Dated, SignalId};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

pub(crate) enum Routing {
    /// With all sources that have been its mapping.
    Mapped(Mapping, Vec<SignalId>),
    All,
    /// Before and after the latest edit, each for dated and for undated amounts.
    Picked([[PickedKeys; 2]; 2]),
}

/// Each from its time on.
type PickedKeys = Vec<(u64, Option<u64>)>;

/// `None` for the amounts that it leaves out.
type Route = (Option<u64>, Range<u64>);

impl Routing {
    /// Of the reactor that runs.
    pub fn of(wave: KeyedWave) -> Self {
        let (graph, id) = (wave.graph(), wave.facts.reactor());
        let eras = [graph.dated_before(), graph.dated()];
        let key = |json: &str| graph.read_params::<PickParams>(json).ok().map(|params| params.key);
        if key(graph.params(id)).is_some() {
            let keys = |dated: Dated| dated.params(id).iter().map(|(from_ms, json)| (*from_ms, key(json))).collect();
            return Self::Picked(eras.map(|dated| [dated, dated.for_undated()].map(keys)));
        }
        if graph.space(id).is_none() {
            return Self::All;
        }
        let sources = BTreeSet::from_iter(eras.iter().flat_map(|dated| dated.prices(id, 0)).map(|(_, source)| source));
        Self::Mapped(Mapping::of(wave, id), sources.into_iter().filter(|it| it.index() < graph.len()).collect())
    }

    /// Whether any amount of the keys that pass the test can matter.
    pub fn concerns(&self, test: impl Fn(u64) -> bool) -> bool {
        let Self::Picked(keys) = self else { return true };
        keys.iter().flatten().flatten().any(|&(_, key)| key.is_some_and(&test))
    }

    pub fn routes<'a>(&'a self, wave: KeyedWave<'a>, key: u64, version: Version) -> Routes<'a> {
        Routes { routing: self, wave, key, version, last: RefCell::new((None, 0..0)) }
    }
}

/// Of one key, before the open wave or after it.
pub(crate) struct Routes<'a> {
    routing: &'a Routing,
    wave: KeyedWave<'a>,
    key: u64,
    version: Version,
    last: RefCell<Route>,
}

impl Routes<'_> {
    /// For a dated amount of this time.
    #[inline]
    pub fn at(&self, time_ms: u64) -> Route {
        let mut last = self.last.borrow_mut();
        if !last.1.contains(&time_ms) {
            *last = self.find(time_ms, false);
        }
        last.clone()
    }

    fn find(&self, time_ms: u64, is_undated: bool) -> Route {
        match self.routing {
            Routing::Mapped(mapping, _) => {
                let mapped = mapping.at(self.wave, self.key, time_ms, self.version);
                (Some(mapped.to.unwrap_or(NO_GROUP)), mapped.times)
            }
            Routing::All => (Some(0), 0..u64::MAX),
            Routing::Picked(keys) => {
                let is_former = self.version == Version::Former && self.wave.facts.is_edit_wave();
                let (&key, times) = step_at(&keys[usize::from(!is_former)][usize::from(is_undated)], time_ms);
                ((key == Some(self.key)).then_some(0), times)
            }
        }
    }

    /// Gives each part of a piece with its group, and cuts it at these bounds too.
    pub fn cut(&self, piece: &Piece, bounds: impl Fn(u64) -> Range<u64>, mut each: impl FnMut(u64, Piece)) {
        if let Some(arrival) = piece.arrival {
            return self.find(arrival.time_ms, true).0.into_iter().for_each(|group| each(group, piece.clone()));
        }
        let mut from_ms = piece.from_ms;
        while from_ms < piece.to_ms {
            let (group, times) = self.at(from_ms);
            let until_ms = common(times, bounds(from_ms)).end;
            group.zip(piece.clip(from_ms..until_ms)).into_iter().for_each(|(group, part)| each(group, part));
            from_ms = until_ms;
        }
    }
}
