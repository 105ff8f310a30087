//! Clients' questions about the past. Each finds its checkpoint through the leader, and is then replayed on this node.

use super::Surroundings;
use crate::context::Context;
use crate::context::job::JobId;
use crate::history::aside::Lister;
use crate::history::explain::{Explainer, Search};
use crate::history::export::Pager;
use crate::history::playback::{Playback, Scope};
use crate::history::replay::{Replay, Replayed, Subject, Yield};
use crate::history::withheld::Withheld;
use crate::ingest::gateway::Asker;
use crate::protocol::checkpoint::Bookmark;
use crate::protocol::findings::{Cursor, Finding, Inquiry};
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{Answer, Question};
use crate::protocol::view::ClusterState;
use crate::protocol::{Reply, RequestId, Selection};
use crate::types::timeout::{OPERATION_US, TICK_US};
use crate::types::{Micros, NodeId, Refusal, Wave};
use rand::Rng;
use std::collections::BTreeMap;

/// Each may hold a copy of the whole graph's state.
const OPEN_MAX: usize = 16;
/// A search that finds nothing in these waves goes on with ever longer stretches before them.
const FIRST_STRETCH: Wave = 256;

#[derive(Default)]
pub struct Inquiries {
    open: BTreeMap<u64, Case>,
}

struct Case {
    token: u64,
    request: RequestId,
    opened_us: Micros,
    goal: Goal,
    replay: Option<Replay>,
    /// When to ask again for the checkpoint that ends an export.
    seal_us: Option<Micros>,
}

enum Goal {
    /// Waits to hear which wave is the present.
    Date {
        signal: String,
        wave: Option<Wave>,
    },
    Explain {
        signal: String,
        wave: Wave,
    },
    /// The signal has not changed in `through + 1..=present`. `after` is where this stretch begins.
    Search {
        signal: String,
        after: Wave,
        through: Wave,
        present: Wave,
    },
    /// Waits for a checkpoint that is not before `to`.
    Seal {
        from: Since,
        to: Option<Wave>,
    },
    Export {
        from: Since,
        last: Bookmark,
    },
    Page,
    /// Without a wave, it waits to hear which is the present.
    SetAside {
        selection: Selection,
        wave: Option<Wave>,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Since {
    Oldest,
    Wave(Wave),
    TheEnd,
}

/// `Ok(None)` leaves the case open.
type Step = Result<Option<Finding>, Refusal>;

impl Inquiries {
    pub fn open(&mut self, around: &mut Surroundings, request: RequestId, inquiry: Inquiry) {
        if self.open.len() >= OPEN_MAX {
            return around.cx.reply(request, Reply::Refused(Refusal::Overloaded));
        }
        let (token, opened_us) = (around.cx.rng.random(), around.cx.mono_us());
        let mut case = Case { token, request, opened_us, goal: Goal::Page, replay: None, seal_us: None };
        let step = case.begin(around, inquiry);
        self.open.insert(token, case);
        self.settle(around.cx, token, step);
    }

    pub fn cancel(&mut self, request: RequestId) {
        self.open.retain(|_, case| case.request != request);
    }

    pub fn is_open(&self, token: u64) -> bool {
        self.open.contains_key(&token)
    }

    pub fn refuse_all(&mut self, cx: &mut Context, refusal: &Refusal) {
        let cases = std::mem::take(&mut self.open).into_values();
        cases.for_each(|case| cx.reply(case.request, Reply::Refused(refusal.clone())));
    }

    fn settle(&mut self, cx: &mut Context, token: u64, step: Step) {
        if let Some(outcome) = step.transpose()
            && let Some(case) = self.open.remove(&token)
        {
            cx.reply(case.request, outcome.map_or_else(Reply::Refused, Reply::Found));
        }
    }

    fn advance(
        &mut self,
        around: &mut Surroundings,
        token: u64,
        act: impl FnOnce(&mut Case, &mut Surroundings) -> Step,
    ) {
        let Some(case) = self.open.get_mut(&token) else { return };
        let step = act(case, around).or_else(|refusal| case.on_refusal(around, refusal));
        self.settle(around.cx, token, step);
    }

    pub fn on_answer(&mut self, around: &mut Surroundings, token: u64, answer: Answer) {
        self.advance(around, token, |case, around| case.on_answer(around, answer));
    }

    fn replays(&mut self) -> impl Iterator<Item = (u64, &mut Replay)> {
        self.open.values_mut().filter_map(|case| Some((case.token, case.replay.as_mut()?)))
    }

    pub fn is_fetching(&self, token: u64) -> bool {
        self.open.values().flat_map(|case| &case.replay).any(|replay| replay.log_reader.awaits(token))
    }

    pub fn on_fetched(&mut self, cluster_state: &ClusterState, from: NodeId, token: u64, fragments: Vec<Fragment>) {
        if let Some((_, replay)) = self.replays().find(|(_, replay)| replay.log_reader.awaits(token)) {
            replay.log_reader.on_fetched(cluster_state, from, fragments);
        }
    }

    /// Gives the outcome back if the job is not one of its own.
    pub fn on_replayed(&mut self, around: &mut Surroundings, job: JobId, replayed: Replayed) -> Option<Replayed> {
        let Some((token, _)) = self.replays().find(|(_, replay)| replay.job() == Some(job)) else {
            return Some(replayed);
        };
        self.advance(around, token, |case, around| case.on_replayed(around, replayed));
        None
    }

    pub fn flush(&mut self, around: &mut Surroundings) {
        for token in self.open.keys().copied().collect::<Vec<_>>() {
            self.advance(around, token, Case::flush);
        }
    }
}

impl Case {
    fn begin(&mut self, around: &mut Surroundings, inquiry: Inquiry) -> Step {
        match inquiry {
            Inquiry::Explain { signal, wave: None } if around.cluster_state.program.graph().find(&signal).is_none() => {
                Err(Refusal::Invalid(format!("the graph has no signal {signal:?}")))
            }
            Inquiry::Explain { wave: Some(0), .. } => Err(Refusal::Invalid("the first wave is 1, not 0".into())),
            Inquiry::Explain { signal, wave } => self.pursue(around, Goal::Date { signal, wave }),
            Inquiry::Export { after: Some(after), to: Some(to) } if after > to => {
                Err(Refusal::Invalid(format!("an export cannot begin after wave {after} and end at wave {to}")))
            }
            Inquiry::Export { after, to } => {
                self.pursue(around, Goal::Seal { from: after.map_or(Since::Oldest, Since::Wave), to })
            }
            Inquiry::SetAside(selection) => self.pursue(around, Goal::SetAside { selection, wave: None }),
            Inquiry::Backup => self.pursue(around, Goal::Seal { from: Since::TheEnd, to: None }),
            Inquiry::NextPage(Cursor { after, first, last }) => {
                self.replay(Subject::Export(Pager { ends: None, first, last }), after, last)
            }
        }
    }

    /// Asks the leader what this goal needs.
    fn pursue(&mut self, around: &mut Surroundings, goal: Goal) -> Step {
        (self.goal, self.replay) = (goal, None);
        let question = match self.goal {
            Goal::Date { .. } | Goal::SetAside { wave: None, .. } => Question::Fresh { sink: None },
            Goal::Explain { wave, .. } | Goal::SetAside { wave: Some(wave), .. } => Question::Locate(wave - 1),
            Goal::Search { after, .. } => Question::Locate(after),
            Goal::Seal { to, .. } => Question::Seal(to),
            Goal::Export { from: Since::Wave(wave), .. } => Question::Locate(wave),
            Goal::Export { last, .. } => Question::Locate(around.cluster_state.marks.history.min(last.wave)),
            Goal::Page => return Ok(None),
        };
        around.gateway.ask(around.cx, Asker::Watch(self.token), question);
        Ok(None)
    }

    fn replay(&mut self, subject: Subject, after: Wave, last: Wave) -> Step {
        self.replay = Some(Replay::new(subject, after, last));
        Ok(None)
    }

    fn export(&mut self, first: Bookmark, last: Bookmark) -> Step {
        if first.wave > last.wave {
            return Err(Refusal::Invalid("an export cannot begin after its end".into()));
        }
        self.replay(
            Subject::Export(Pager { ends: Some((first, last)), first: first.wave, last: last.end }),
            first.floor,
            last.end,
        )
    }

    /// Looks through the stretch that ends with `through`, unless history ends there too.
    fn search(
        &mut self,
        around: &mut Surroundings,
        signal: String,
        through: Wave,
        present: Wave,
        oldest: Wave,
    ) -> Step {
        let after = through.saturating_sub(FIRST_STRETCH.max(3 * (present - through))).max(oldest);
        match after < through {
            true => self.pursue(around, Goal::Search { signal, after, through, present }),
            false => self.pursue(around, Goal::Explain { signal, wave: present }),
        }
    }

    fn on_answer(&mut self, around: &mut Surroundings, answer: Answer) -> Step {
        let playback = |bookmark, scope| {
            Playback::new(bookmark, around.cx.kinds.clone(), scope, Some(around.cluster_state.program.clone()))
        };
        match (answer, &mut self.goal) {
            (Answer::Refused(refusal), _) => Err(refusal),
            (Answer::Fresh { wave: present, .. }, Goal::Date { signal, wave }) => match (signal.clone(), *wave) {
                (_, Some(wave)) if wave > present => Err(Refusal::yet_to_come(wave, present)),
                (signal, Some(wave)) => self.pursue(around, Goal::Explain { signal, wave }),
                (signal, None) => self.search(around, signal, present, present, around.cluster_state.marks.history),
            },
            (Answer::Located(bookmark), Goal::Explain { signal, wave }) => {
                let (playback, wave) = (playback(bookmark, Scope::Upstream(signal.clone())), *wave);
                let explainer = Explainer { playback, signal: signal.clone(), wave };
                self.replay(Subject::Explain(explainer), bookmark.wave, wave.max(bookmark.end))
            }
            (Answer::Located(bookmark), Goal::Search { signal, after, through, .. }) => {
                let selection = Selection::lenient(around.cluster_state.program.clone(), [signal.clone()].into());
                let (playback, through) = (playback(bookmark, Scope::Selected(selection)), *through);
                let search = Search { playback, signal: signal.clone(), through, found: None };
                *after = bookmark.wave;
                self.replay(Subject::Search(search), bookmark.wave, through.max(bookmark.end))
            }
            (Answer::Fresh { wave, .. }, Goal::SetAside { selection, .. }) => {
                let goal = Goal::SetAside { selection: selection.clone(), wave: Some(wave.max(1)) };
                self.pursue(around, goal)
            }
            (Answer::Located(bookmark), &mut Goal::SetAside { ref selection, wave: Some(wave) }) => {
                let selection = selection.clone();
                let lister =
                    Lister { playback: playback(bookmark, Scope::Selected(selection.clone())), selection, wave };
                self.replay(Subject::SetAside(lister), bookmark.wave, wave.max(bookmark.end))
            }
            (Answer::Fresh { wave, .. }, Goal::Seal { to, .. }) => {
                (*to, self.seal_us) = (Some(wave), Some(around.cx.mono_us() + 2 * TICK_US));
                Ok(None)
            }
            (Answer::Located(last), Goal::Seal { from: Since::TheEnd, .. }) => self.export(last, last),
            (Answer::Located(last), &mut Goal::Seal { from, .. }) => self.pursue(around, Goal::Export { from, last }),
            (Answer::Located(first), &mut Goal::Export { last, .. }) => self.export(first, last),
            _ => Ok(None),
        }
    }

    /// History may shrink under a goal that wanted only as much as there is.
    fn on_refusal(&mut self, around: &mut Surroundings, refusal: Refusal) -> Step {
        match (&refusal, &self.goal) {
            (&Refusal::HistoryGone { oldest }, &Goal::Search { ref signal, through, present, .. }) => {
                self.search(around, signal.clone(), through, present, oldest)
            }
            (&Refusal::HistoryGone { oldest }, &Goal::Export { from: from @ Since::Oldest, last })
                if oldest <= last.wave =>
            {
                self.pursue(around, Goal::Export { from, last })
            }
            _ => Err(refusal),
        }
    }

    fn on_replayed(&mut self, around: &mut Surroundings, replayed: Replayed) -> Step {
        match (replayed?, &self.goal) {
            ((_, Yield::Explanation(explanation)), goal) => {
                if let Goal::Explain { signal, wave } = goal {
                    let signals = around.cluster_state.program.graph().find(signal);
                    Withheld::default().check(around.cluster_state, || signals.as_slice(), *wave, false)?;
                }
                Ok(Some(Finding::Explanation(explanation.into())))
            }
            ((_, Yield::SetAside(report)), _) => Ok(Some(Finding::SetAside(report))),
            ((_, Yield::Page(page)), _) => Ok(Some(Finding::Page(page))),
            ((_, Yield::LastChange(Some(wave))), Goal::Search { signal, .. }) => {
                self.pursue(around, Goal::Explain { signal: signal.clone(), wave })
            }
            ((_, Yield::LastChange(None)), &Goal::Search { ref signal, after, present, .. }) => {
                self.search(around, signal.clone(), after, present, around.cluster_state.marks.history)
            }
            ((subject, _), _) => {
                self.replay.as_mut().expect("the job was this replay's").resume(subject);
                Ok(None)
            }
        }
    }

    fn flush(&mut self, around: &mut Surroundings) -> Step {
        if let Goal::Seal { from, to } = self.goal
            && self.seal_us.take_if(|due_us| *due_us <= around.cx.mono_us()).is_some()
        {
            if around.cx.since(self.opened_us) > 2 * OPERATION_US {
                return Err(Refusal::Unavailable("the cluster has not finished a checkpoint in two minutes".into()));
            }
            return self.pursue(around, Goal::Seal { from, to });
        }
        self.replay.as_mut().map_or(Ok(()), |replay| replay.flush(around.cx, around.cluster_state)).map(|()| None)
    }
}
