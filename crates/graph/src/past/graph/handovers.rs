//! Which `register` or `energy` tells which other what it has of a meter, when a change of the graph gives that one the meter.
//!
//! A source cannot tell that: it keeps one undated update, and knows neither which readings were bad nor by which
//! params they counted.

use crate::engine::runner::Runner;
use crate::types::hashes::name_hash;
use crate::{Graph, GraphError, SignalId, SignalState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Serialize, Deserialize)]
pub struct Handover {
    /// In the old graph.
    pub donor: SignalId,
    /// In the new one.
    pub heir: SignalId,
    /// The hash of each input's name, and how many more places it has in the heir's list.
    pub inputs: Vec<(u64, u32)>,
}

/// How many times a reactor lists each input.
type Listings<'a> = BTreeMap<&'a str, u32>;

/// Those of the old graph, each with its list before and, if it goes on, after the change.
struct Donors<'a> {
    graphs: [&'a Graph; 2],
    lists: BTreeMap<SignalId, (Listings<'a>, Option<Listings<'a>>)>,
}

impl Graph {
    #[doc(hidden)]
    pub fn handovers(&self, old: &Graph) -> Vec<Handover> {
        let (mut donors, mut handovers) = (Donors { graphs: [old, self], lists: BTreeMap::new() }, Vec::new());
        let mut by_input = BTreeMap::new();
        for heir in self.ids().skip(self.source_count()).filter(|&id| self.keeps_samples(id)) {
            let was = self.predecessor(heir, old);
            let before = was.map(|was| old.times_by_name(was)).unwrap_or_default();
            let taken_over = BTreeSet::from_iter(was.map_or_else(|| self.taken_over_sources(heir), |_| Vec::new()));
            let mut by_donor = BTreeMap::<_, Vec<_>>::new();
            for (name, times) in self.times_by_name(heir) {
                let places = times.saturating_sub(before.get(name).copied().unwrap_or(0));
                let Some(input) = (places > 0).then(|| self.find(name)).flatten() else { continue };
                let has_increments = !self.is_source(input) && self.setup(input).kind.has_increments;
                let Some(earlier) = self.predecessor(input, old).filter(|_| !has_increments) else { continue };
                let kind = self.kind(heir);
                let params = (kind == "energy").then(|| self.params(heir));
                let (donors, is_lost) =
                    by_input.entry((earlier, params)).or_insert_with(|| donors.of(earlier, kind, params));
                // An added one begins with its first reading, unless it takes another's place.
                if was.is_some() || *is_lost || taken_over.contains(&input) {
                    donors.iter().for_each(|&it| by_donor.entry(it).or_default().push((name_hash(name), places)));
                }
            }
            handovers.extend(by_donor.into_iter().map(|(donor, inputs)| Handover { donor, heir, inputs }));
        }
        handovers
    }

    /// What the donors' states tell each heir. Several of these may be joined.
    #[doc(hidden)]
    pub fn hand_over<'a>(
        &self,
        handovers: &[Handover],
        saved: impl Fn(SignalId) -> Option<&'a SignalState>,
    ) -> Result<BTreeMap<SignalId, Vec<u8>>, GraphError> {
        let (mut wanted, mut handed) = (BTreeMap::<_, (Vec<_>, Vec<_>)>::new(), BTreeMap::<_, Vec<_>>::new());
        for Handover { donor, heir, inputs } in handovers {
            wanted.entry(*donor).or_default().extend(inputs.iter().map(|&input| (*heir, input)));
        }
        for (donor, (heirs, inputs)) in wanted {
            let Some(saved) = saved(donor) else { continue };
            let mut runner = Runner::new(self.setup(donor), 0);
            let refusal =
                |error| GraphError::about("reactor", self.name(donor), format!("it cannot hand over: {error}"));
            runner.restore(self.setup(donor), &saved.state, &saved.chunks).map_err(refusal)?;
            heirs
                .into_iter()
                .zip(runner.hand_over(&inputs))
                .for_each(|(heir, it)| handed.entry(heir).or_default().extend(it));
        }
        Ok(handed)
    }

    fn is_of_kind(&self, id: SignalId, kind: &str) -> bool {
        self.is_mended(self.kind(id), &[kind])
    }

    fn times_by_name(&self, id: SignalId) -> Listings<'_> {
        let mut times = Listings::new();
        self.inputs(id).iter().for_each(|&input| *times.entry(self.name(input)).or_default() += 1);
        times
    }
}

impl Donors<'_> {
    /// One that has the input, and rather one that loses it. If none has it, all that once had.
    /// Also tells whether one that goes on loses it.
    ///
    /// An heir that goes by its donor's params for the past gives its own. It takes only from one that goes on without
    /// the input, and rather from one with the same params, since several may measure one meter in different ways.
    fn of(&mut self, input: SignalId, kind: &str, params: Option<&str>) -> (Vec<SignalId>, bool) {
        let ([old, new], mut former, mut present) = (self.graphs, Vec::new(), Vec::new());
        for reader in BTreeSet::from_iter(old.readers(input).iter().copied().filter(|&it| old.is_of_kind(it, kind))) {
            let (before, after) = self.lists.entry(reader).or_insert_with(|| {
                let heir = new.find(old.name(reader)).filter(|&id| new.inherits(id, old, reader));
                (old.times_by_name(reader), heir.filter(|&id| new.is_of_kind(id, kind)).map(|id| new.times_by_name(id)))
            });
            let keeps = after.as_ref().map(|after| after.contains_key(old.name(input)));
            match before.contains_key(old.name(input)) {
                _ if params.is_some() && keeps != Some(false) => {}
                true => present.push((keeps == Some(true), keeps.is_none(), reader)),
                false => former.push(reader),
            }
        }
        if let Some(params) = params {
            let likest = |&it: &SignalId| (old.params(it) != params, old.name(it));
            let loser = present.iter().map(|&(.., it)| it).min_by_key(likest);
            return (Vec::from_iter(loser.or(former.into_iter().min_by_key(likest))), loser.is_some());
        }
        present.into_iter().min().map_or((former, false), |(keeps, ends, donor)| (vec![donor], !keeps && !ends))
    }
}
