//! What running totals of ints show before any amount. To a reader with a divisor, that counts like its own offset.

use crate::{ExactSum, Graph, IntSum, SignalId, Sort, Value};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// A kind that relays amounts, as a function of its inputs. An input without a weight counts once.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct RelayLine {
    weights: Vec<i64>,
    offset: i64,
    divisor: Option<i64>,
}

impl RelayLine {
    pub fn of(graph: &Graph, reactor: SignalId) -> Self {
        graph.read_params(graph.params(reactor)).unwrap_or_default()
    }

    pub fn weighed(&self, values: impl Iterator<Item = i64>) -> IntSum {
        let (mut sum, weights) = (IntSum::default(), self.weights.iter().copied().chain(std::iter::repeat(1)));
        weights.zip(values).for_each(|(weight, value)| sum.add_product(weight, value));
        sum
    }
}

/// Each has those that are not 0.
pub(super) struct Starts {
    own: BTreeMap<SignalId, i64>,
    of_inputs: BTreeMap<SignalId, i64>,
}

impl Graph {
    /// The weighed sum of what its inputs show before any amount, if it is a total of ints that can have a divisor.
    pub(crate) fn start_of_inputs(&self, id: SignalId) -> i64 {
        self.starts().of_inputs.get(&id).copied().unwrap_or(0)
    }

    /// Whether it shows something before any amount.
    pub(crate) fn has_start(&self, id: SignalId) -> bool {
        self.starts().own.contains_key(&id)
    }

    /// Whether it is a sum of all keys to which each new key adds something that is no amount.
    pub(crate) fn grows_with_each_key(&self, id: SignalId) -> bool {
        self.gathers(id) && self.space(id).is_none() && !self.picks(id) && self.has_start(self.inputs(id)[0])
    }

    /// Whether it has had all amounts that its present inputs show.
    pub(crate) fn has_always_relayed(&self, id: SignalId) -> bool {
        let dated = self.dated();
        self.relays_up_to(id).into_iter().all(|it| dated.is_timeless(it) && dated.removed_until_ms(it) == 0)
    }

    /// The reactor, and all that relay amounts to it.
    pub(crate) fn relays_up_to(&self, id: SignalId) -> BTreeSet<SignalId> {
        let relays = |&it: &SignalId| !self.is_source(it) && self.setup(it).kind.traits.sort == Sort::Relaying;
        let (mut found, mut unvisited) = (BTreeSet::new(), vec![id]);
        while let Some(id) = unvisited.pop() {
            if found.insert(id) {
                unvisited.extend(self.inputs(id).iter().copied().filter(relays));
            }
        }
        found
    }

    /// Of a kind that gathers: whether it shows one key.
    fn picks(&self, id: SignalId) -> bool {
        self.setup(id).kind.traits.takes_any_type
    }

    fn starts(&self) -> &Starts {
        self.dates.starts.get_or_init(|| self.find_starts())
    }

    fn find_starts(&self) -> Starts {
        let (mut own, mut of_inputs, mut lines) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for id in self.ids().take(self.source_count()).filter(|&id| self.is_total(id)) {
            if let Value::Int(initial) = *self.initial(id)
                && initial != 0
            {
                own.insert(id, initial);
            }
        }
        let mut ids = self.ids().skip(self.source_count());
        self.each_reactor(|setup, inputs| {
            let (id, kind) = (ids.next().expect("each has an id"), &self.setups[setup].kind);
            let relays = kind.traits.sort == Sort::Relaying && kind.output == <i64 as crate::Data>::TYPE;
            if relays && self.is_total(id) && (!self.gathers(id) || self.picks(id)) {
                let line = lines.entry(setup).or_insert_with(|| RelayLine::of(self, id));
                let mut sum = line.weighed(inputs.iter().map(|input| own.get(input).copied().unwrap_or(0)));
                let entry = |start: crate::Result<i64>| start.ok().filter(|&it| it != 0).map(|it| (id, it));
                of_inputs.extend(entry(sum.get()).filter(|_| kind.traits.divisor.is_some()));
                sum.add(line.offset);
                own.extend(entry(sum.divided_by(line.divisor.unwrap_or(1))));
            }
        });
        Starts { own, of_inputs }
    }
}
