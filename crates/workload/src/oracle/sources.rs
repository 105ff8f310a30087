//! How a source's updates make its value.

use super::Memory;
use super::kinds::{Verdict, View};
use super::number::Number;
use super::revised::Scope;
use super::rules::readings::Entry;
use super::rules::time::{Moment, NEVER};
use wavefront_graph::{Error, Merge, Value};

/// The sum and the number of a source's events, or of its keys' last updates.
#[derive(Clone, Default)]
pub struct Merged(Number, i64);

impl Merged {
    fn take(&mut self, entry: Option<&Entry>, is_gone: bool) {
        if let Some(number) = entry.filter(|entry| entry.counts).and_then(Entry::number) {
            *self = if is_gone { Self(self.0 - number, self.1 - 1) } else { Self(self.0 + number, self.1 + 1) };
        }
    }
}

/// Its value while no update counts.
pub fn unwritten(view: &View) -> Value {
    if view.graph.options(view.id).starts_empty {
        view.error(Error::missing())
    } else {
        view.graph.initial(view.id).clone()
    }
}

pub fn judge(view: &View, merged: Option<&mut Merged>) -> Verdict {
    let (merge, end) = (view.graph.merge(view.id), Moment::dated(NEVER));
    let initial = Number::of(view.graph.initial(view.id)).filter(|_| merge != Merge::Last).unwrap_or_default();
    let (books, merged) = match (view.memory, merged) {
        (Memory::Facts(books), Some(merged)) => (books, merged),
        (Memory::Tallies(tallies), _) if view.graph.takes_int(view.id) => {
            return Verdict::Comes(initial + tallies.merged(view.id));
        }
        _ => return Verdict::Open,
    };
    let (written, scope) =
        (&books.facts.written[view.id.index()], if books.is_afresh { Scope::All } else { Scope::News });
    if books.is_afresh {
        *merged = Merged::default();
    }
    match merge {
        Merge::Last => return Verdict::Is(written.last(end, Scope::All).cloned().unwrap_or_else(|| unwritten(view))),
        Merge::Sum => written.each_meter(scope, |_, meter| {
            meter.entries.each(scope, |_| false, |it, is_gone| merged.take(Some(it), is_gone))
        }),
        Merge::SumByKey => written.each_meter(scope, |_, meter| {
            merged.take(meter.as_of(end, Scope::Old).filter(|_| !books.is_afresh), true);
            merged.take(meter.as_of(end, Scope::All), false);
        }),
    }
    if merged.1 == 0 { Verdict::Is(unwritten(view)) } else { Verdict::Comes(initial + merged.0) }
}
