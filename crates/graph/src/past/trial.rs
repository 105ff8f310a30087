//! Whether a kind with a [`PerInput`](crate::PerInput) still has anything of an input that it has lost.
//!
//! Two copies get that input's readings as a present input's, and one also their corrections. Then both drop what
//! they keep by input, and rebuild what they derive from that. If they now differ, the kind adds up something beside it.

use crate::engine::author::former_inputs::AMENDED;
use crate::engine::author::former_inputs::Trial;
use crate::engine::author::reactor::Moment;
use crate::engine::live::Wires;
use crate::engine::runner::{Body, Call};
use crate::storage::chunk::scoped;
use crate::{Change, Value};

/// Also if that cannot be told.
#[cold]
pub(crate) fn needs(body: &dyn Body, call: &Call, corrections: &[&Change<Value>]) -> bool {
    let board = call.wires.board;
    board.amend_places.take();
    let run = |copy: &mut Box<dyn Body>, trial: Trial| {
        let moment = Moment { inputs_are_new: matches!(trial, Trial::Forgetting), ..call.moment };
        let wires = Wires { changed: &[], ..call.wires };
        board.trial.replace(trial);
        copy.react(&mut Call { wires, moment, shown: call.shown, other: None, passed: None }, &mut None);
        board.trial.take();
    };
    let copies = [false, true].map(|is_corrected| {
        let changes = corrections.iter().flat_map(|&change| {
            let reading = change.old.clone().map(|old| Change { old: None, new: Some(old), ..change.clone() });
            let idle = Change { new: change.old.clone().or_else(|| change.new.as_ref().map(zero)), ..change.clone() };
            reading.into_iter().chain([if is_corrected { change.clone() } else { idle }])
        });
        let mut copy = body.copy().ok()?;
        board.asked.set(0);
        run(&mut copy, Trial::Changes(changes.collect()));
        let has_looked = board.asked.get() & AMENDED != 0;
        run(&mut copy, Trial::Forgetting);
        Some((copy, has_looked))
    });
    let survey = |copy: &Option<(Box<dyn Body>, bool)>| copy.as_ref().filter(|it| it.1)?.0.survey().ok();
    let [one, other] = scoped(&[], || copies.each_ref().map(survey)).0;
    copies.into_iter().flatten().for_each(|(copy, _)| copy.dispose());
    one.is_none() || one != other
}

/// Only a late increment has no old value, and that is a number.
fn zero(like: &Value) -> Value {
    if let Value::Float(_) = like { Value::Float(0.0) } else { Value::Int(0) }
}
