//! The inputs that a reactor's params name, each for a purpose of its own.

use crate::model::terms::InvoiceParams;
use crate::types::error::excerpt;
use crate::types::traits::{Named, Purpose};
use crate::{Data, Graph, GraphError, Merge, RuleSet, SignalId, Sort};

impl Graph {
    /// By all params that it has or has had.
    pub(crate) fn named_inputs(&self, reactor: SignalId) -> Vec<Named> {
        let setup = self.setup(reactor);
        let params = self.changed_measures(reactor).map(|measure| &measure.params).chain([&setup.params]);
        params.take_while(|_| setup.kind.traits.names_inputs).flat_map(|json| (setup.kind.named)(self, json)).collect()
    }

    /// Those that are still signals.
    pub(crate) fn purposes(&self, reactor: SignalId) -> impl Iterator<Item = (SignalId, Purpose)> {
        self.named_inputs(reactor).into_iter().filter_map(|it| Some((self.find(&it.input)?, it.purpose)))
    }

    /// Those whose readings it looks at. It goes on with that for its earlier periods, whatever its inputs are now.
    pub(crate) fn named_sources(&self, reactor: SignalId) -> impl Iterator<Item = (SignalId, Purpose)> {
        let fits = move |id| self.is_source(id) && self.per(id) == self.per(reactor);
        self.purposes(reactor).filter(move |&(id, purpose)| !purpose.takes_amounts() && fits(id))
    }

    pub(super) fn check_namings(&self, old: Option<&Graph>) -> Result<(), GraphError> {
        let has_any = self.setups.iter().any(|setup| setup.kind.traits.names_inputs);
        let reactors = if has_any { self.reactors_of(Sort::Following) } else { Vec::new() };
        reactors.into_iter().filter(|&id| self.setup(id).kind.traits.names_inputs).try_for_each(|id| {
            self.check_naming(id)
                .and_then(|()| self.check_brackets(id, old))
                .map_err(|problem| GraphError::about("reactor", self.name(id), problem))
        })
    }

    /// Version 4 took such a line, so a running invoice may keep it.
    fn check_brackets(&self, id: SignalId, old: Option<&Graph>) -> Result<(), String> {
        let check = |graph: &Graph, id| {
            graph.read_params::<InvoiceParams<f64>>(graph.params(id)).map_or(Ok(()), |it| it.check_brackets())
        };
        let had = |old: &Graph| self.predecessor(id, old).is_some_and(|was| check(old, was).is_err());
        if self.rule_set() < RuleSet::Five || !self.params(id).contains("flat") || old.is_some_and(had) {
            Ok(())
        } else {
            check(self, id)
        }
    }

    fn check_naming(&self, reactor: SignalId) -> Result<(), String> {
        let (setup, inputs) = (self.setup(reactor), self.inputs(reactor));
        let named = (setup.kind.named)(self, &setup.params);
        for Named { param, input: name, purpose } in &named {
            let lack = match (self.find(name).filter(|id| inputs.contains(id)), purpose) {
                (None, _) => "is not among its inputs",
                (Some(id), _) if purpose.takes_amounts() && !self.is_total(id) => {
                    "is no running total, such as a register, a total or a bill"
                }
                _ if purpose.takes_amounts() => continue,
                (Some(id), _) if !self.is_source(id) || self.per(id) != self.per(reactor) => {
                    "must be a source, with the same `per` as the reactor"
                }
                (Some(id), Purpose::Mapping) if self.merge(id) != Merge::Last || self.value_type(id) != i64::TYPE => {
                    "must be a source of ints with the merge \"last\""
                }
                _ => continue,
            };
            return Err(format!("{param} names {:?}, which {lack}", excerpt(name)));
        }
        for (place, &input) in inputs.iter().enumerate() {
            let lack = match named.iter().any(|it| it.input == self.name(input)) {
                false => "is named by none of its params",
                true if inputs[..place].contains(&input) => "is listed twice",
                true => continue,
            };
            return Err(format!("input {:?} {lack}", excerpt(self.name(input))));
        }
        Ok(())
    }
}
