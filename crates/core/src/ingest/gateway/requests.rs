//! Puts the answers together again for requests whose batches go different ways.

use super::{BatchPlace, Client, IN_DOUBT, denies_effect, reply};
use crate::context::Context;
use crate::protocol::RequestId;
use crate::protocol::message::Answer;
use crate::types::{Micros, Refusal};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Requests(FxHashMap<RequestId, OpenRequest>);

struct OpenRequest {
    client: Client,
    since_us: Micros,
    /// Until a batch has its answer, this has the one that takes the place of a refusal, if a copy may yet be saved.
    answers: Vec<Option<Answer>>,
    missing: usize,
}

impl Requests {
    /// Gives the places of its batches.
    pub fn open(&mut self, client @ (id, count): Client, since_us: Micros) -> impl Iterator<Item = BatchPlace> + use<> {
        let missing = count.unwrap_or(1);
        self.0.insert(id, OpenRequest { client, since_us, answers: vec![None; missing], missing });
        (0..missing).map(move |index| (id, index))
    }

    pub fn waited_us(&self, cx: &Context, (id, _): BatchPlace) -> Micros {
        self.0.get(&id).map_or(0, |request| cx.since(request.since_us))
    }

    /// A copy of this batch has gone without an answer.
    pub fn doubt(&mut self, (id, index): BatchPlace) {
        if let Some(request) = self.0.get_mut(&id) {
            request.answers[index] = Some(Answer::Refused(Refusal::Unavailable(IN_DOUBT.into())));
        }
    }

    pub fn settle(&mut self, cx: &mut Context, (id, index): BatchPlace, answer: Answer) {
        let Some(request) = self.0.get_mut(&id) else { return };
        match &mut request.answers[index] {
            Some(_) if matches!(&answer, Answer::Refused(refusal) if denies_effect(refusal, true)) => {
                cx.debug("refusal_in_doubt", String::new())
            }
            slot => *slot = Some(answer),
        }
        request.missing -= 1;
        if request.missing == 0
            && let Some(OpenRequest { client, answers, .. }) = self.0.remove(&id)
        {
            reply(cx, client, answers.into_iter().flatten());
        }
    }
}
