//! Clients' questions about the past. Each finds its checkpoint through the leader, and is then replayed on this node.

use super::Surroundings;
use super::scans::{self, Scans};
use crate::context::Context;
use crate::context::job::JobId;
use crate::history::aside::Lister;
use crate::history::doubts::{Doubts, may_doubt};
use crate::history::explain::Explainer;
use crate::history::export::Pager;
use crate::history::playback::{Playback, Scope};
use crate::history::replay::{Replay, ReplaySubject, Replayed, Yield};
use crate::history::series::Tabulator;
use crate::history::withheld::{self, Withheld};
use crate::ingest::gateway::Askers;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::bookmark::{Bookmark, Bracket};
use crate::protocol::cursor::Cursor;
use crate::protocol::findings::{Cost, Explanation, Finding, Inquiry, Scanned};
use crate::protocol::fragment::Fragment;
use crate::protocol::message::{Answer, Message, Question};
use crate::protocol::scan::{Order, ScanId, ScanPage, ScanPlace, ScanReply, ScanRequest, Sought};
use crate::protocol::state::Hash;
use crate::protocol::view::ClusterState;
use crate::protocol::{Reply, RequestId, Selection};
use crate::types::timeout::{OPERATION_US, TICK_US};
use crate::types::{Invariant, Micros, NodeId, Refusal, Wave};
use rand::Rng;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Holders, SeriesQuery};

const OPEN_MAX: usize = Cost::Replay.limit();
const SEEKS_MAX: usize = 256;
/// No key records its last change. It is looked for between so many checkpoints at which its part had changed.
const SEARCHES_MAX: usize = 16;

#[derive(Default)]
pub struct Inquiries {
    open: BTreeMap<u64, Case>,
    pub scans: Scans,
}

struct Case {
    token: u64,
    /// A seek has none.
    request: Option<RequestId>,
    /// Nor has a series that a scan on this node wants, as the page of this cell.
    scan: Option<(NodeId, ScanId, CellId)>,
    opened_us: Micros,
    /// It has given a part of a series, and last heard then of the client who is to ask for the rest.
    paused_us: Option<Micros>,
    goal: InquiryGoal,
    replay: Option<Replay>,
    /// When to ask again for the checkpoint that ends an export.
    seal_us: Option<Micros>,
    backup: Option<Backup>,
}

/// What a backup has before this page.
enum Backup {
    Known(Arc<FxHashSet<Hash>>),
    Begun(Box<Cursor>),
}

enum InquiryGoal {
    /// Waits to hear which wave is the present.
    Present {
        signal: String,
        key: Option<u64>,
        wave: Option<Wave>,
        round: InquiryRound,
    },
    Explain {
        signal: String,
        key: Option<u64>,
        wave: Wave,
        round: InquiryRound,
    },
    WaveAt(u64),
    /// Refines an answer of the leader, and hands it on to the watch or case of this token.
    Seek(u64, Bracket),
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
    /// Likewise.
    Series {
        program: Arc<Program>,
        query: SeriesQuery,
        wave: Option<Wave>,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Since {
    Oldest,
    Wave(Wave),
    TheEnd,
}

/// One answer takes up to three explanations. Each holds what to answer if its own wave cannot be had.
#[derive(Clone)]
enum InquiryRound {
    /// Of the wave that was asked for.
    Only,
    /// The same, to learn of the last change before it.
    First,
    /// Of an earlier stretch in which a key may have changed, with how many have been searched.
    Search(Box<Explanation>, usize),
    Change(Box<Explanation>),
    /// Of the wave in which an alarm's delay began.
    Crossing(Box<Explanation>),
}

enum Outcome {
    Found(Finding),
    Refined(u64, Answer),
}

/// `Ok(None)` leaves the case open.
type InquiryStep = Result<Option<Outcome>, Refusal>;

fn found(finding: Finding) -> InquiryStep {
    Ok(Some(Outcome::Found(finding)))
}

/// A scan that hears nothing asks again, and may do without this node.
fn scan_reply(reply: Reply) -> Option<ScanReply> {
    match reply {
        Reply::Found(Finding::Scanned(Scanned { wave, time_ms, mut pages, .. })) => Some(ScanReply::Page(ScanPage {
            wave,
            time_ms,
            place: ScanPlace::default(),
            next: None,
            bytes: pages.pop()?,
        })),
        Reply::Refused(Refusal::Invalid(cause)) => Some(ScanReply::Failed(cause)),
        Reply::Refused(Refusal::HistoryGone { oldest }) => Some(ScanReply::Passed(oldest)),
        _ => None,
    }
}

impl Inquiries {
    pub fn open(&mut self, around: &mut Surroundings, request: RequestId, inquiry: Inquiry) {
        if let Some((program, cells)) = inquiry.orders() {
            return self.scans.open(around, request, program.clone(), cells);
        }
        match &inquiry {
            // Each of its cell's runners replays it, so that two can agree.
            Inquiry::Series(program, query) if scans::is_doubted(program, query) => {
                let cells = vec![(program.cell_of(query.signal), Sought::Series(query.clone()))];
                return self.scans.open(around, request, program.clone(), cells);
            }
            &Inquiry::Keep(token) => {
                self.scans.keep(around.cx, token);
                self.paused(token).into_iter().for_each(|case| case.paused_us = Some(around.cx.mono_us()));
                return around.cx.reply(request, Reply::Done);
            }
            &Inquiry::GoOn(token) if let Some(case) = self.paused(token) => {
                return (case.request, case.paused_us) = (Some(request), None);
            }
            &Inquiry::GoOn(token) => return self.scans.go_on(around.cx, request, token),
            &Inquiry::GiveUp(token) => {
                self.scans.end(around.cx, token, None);
                self.open.remove(&token);
                return around.cx.reply(request, Reply::Done);
            }
            _ => {}
        }
        if self.is_full() {
            return around.cx.reply(request, Reply::Refused(Refusal::TooManyReaders));
        }
        let token = self.add(around.cx, Some(request), InquiryGoal::Page);
        self.advance(around, token, |case, around| case.begin(around, inquiry));
    }

    fn is_full(&self) -> bool {
        let has_client = |case: &&Case| case.request.is_some() || case.scan.is_some() || case.paused_us.is_some();
        self.open.values().filter(has_client).count() >= OPEN_MAX
    }

    fn paused(&mut self, token: u64) -> Option<&mut Case> {
        self.open.get_mut(&token).filter(|case| case.paused_us.is_some())
    }

    /// Takes an order for a series that no single cell can tell, and gives any other request back.
    pub fn on_scan(
        &mut self,
        around: &mut Surroundings,
        (from, id): (NodeId, ScanId),
        request: ScanRequest,
    ) -> Option<ScanRequest> {
        let is_its = |case: &Case| case.scan.is_some_and(|(node, own, _)| (node, own) == (from, id));
        let program = &around.cluster_state.program;
        match &request {
            ScanRequest::Open(order)
                if let Order { sought: Sought::Series(query), course, cell, wave, .. } = &**order
                    && *course == around.cluster_state.view.course()
                    && matches!(query.holders(program.graph()), Holders::Upstream) =>
            {
                if !self.is_full() && !self.open.values().any(is_its) {
                    let goal =
                        InquiryGoal::Series { program: program.clone(), query: query.clone(), wave: Some(*wave) };
                    let token = self.add(around.cx, None, InquiryGoal::Page);
                    self.advance(around, token, |case, around| {
                        case.scan = Some((from, id, *cell));
                        case.pursue(around, goal)
                    });
                }
                return None;
            }
            ScanRequest::End => self.open.retain(|_, case| !is_its(case)),
            _ => {}
        }
        Some(request)
    }

    fn add(&mut self, cx: &mut Context, request: Option<RequestId>, goal: InquiryGoal) -> u64 {
        let (token, opened_us) = (cx.rng.random(), cx.mono_us());
        self.open.insert(
            token,
            Case {
                token,
                request,
                scan: None,
                opened_us,
                paused_us: None,
                goal,
                replay: None,
                seal_us: None,
                backup: None,
            },
        );
        token
    }

    pub fn cancel(&mut self, cx: &mut Context, request: RequestId) {
        self.scans.cancel(cx, request);
        self.open.retain(|_, case| case.request != Some(request));
    }

    /// Whether an answer of the leader is to come here, and not to a watch.
    pub fn takes(&self, token: u64, answer: &Answer) -> bool {
        self.open.contains_key(&token) || self.scans.has(token) || matches!(answer, Answer::Near(_))
    }

    /// Whether it is about a scan that has begun.
    pub fn continues_scan(&self, inquiry: &Inquiry) -> bool {
        matches!(inquiry, &(Inquiry::GoOn(token) | Inquiry::Keep(token) | Inquiry::GiveUp(token)) if self.scans.has(token))
    }

    pub fn on_cut_off(&mut self, cx: &mut Context, refusal: &Refusal) {
        self.scans.refuse_unsettled(cx, refusal);
        let requests = std::mem::take(&mut self.open).into_values().filter_map(|case| case.request);
        requests.for_each(|request| cx.reply(request, Reply::Refused(refusal.clone())));
    }

    fn settle(&mut self, around: &mut Surroundings, token: u64, step: InquiryStep) {
        let Some(outcome) = step.transpose() else { return };
        let reply = match outcome {
            Ok(Outcome::Refined(asker, answer)) => {
                self.open.remove(&token);
                return around.gateway.for_watches.push((asker, answer));
            }
            Ok(Outcome::Found(finding)) => Reply::Found(finding),
            Err(refusal) => Reply::Refused(refusal),
        };
        match (self.open.remove(&token), reply) {
            (Some(Case { request: Some(request), .. }), reply) => around.cx.reply(request, reply),
            (Some(Case { scan: Some((node, id, cell)), .. }), reply) => {
                scan_reply(reply).into_iter().for_each(|it| around.cx.send(node, Message::Scanned(id, cell, it)))
            }
            _ => {}
        }
    }

    fn advance(
        &mut self,
        around: &mut Surroundings,
        token: u64,
        act: impl FnOnce(&mut Case, &mut Surroundings) -> InquiryStep,
    ) {
        let Some(case) = self.open.get_mut(&token) else { return };
        let step = act(case, around).or_else(|refusal| case.on_refusal(around, refusal));
        self.settle(around, token, step);
    }

    pub fn on_answer(&mut self, around: &mut Surroundings, token: u64, answer: Answer) {
        if self.scans.has(token) {
            return self.scans.on_answer(around.cx, token, answer);
        }
        let Answer::Near(bracket) = answer else {
            return self.advance(around, token, |case, around| case.on_answer(around, answer));
        };
        around.cx.debug("log_searched", String::new());
        let has_room = self.open.len() < OPEN_MAX + SEEKS_MAX;
        let token = self.add(around.cx, None, InquiryGoal::Seek(token, *bracket));
        self.advance(around, token, |case, _| if has_room { case.seek() } else { Err(Refusal::TooManyReaders) });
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
        self.scans.flush(around);
        for token in self.open.keys().copied().collect::<Vec<_>>() {
            self.advance(around, token, Case::flush);
        }
    }

    pub fn invariant(&self) -> Invariant {
        self.open.values().flat_map(|case| &case.replay).try_for_each(Replay::invariant)
    }
}

impl InquiryGoal {
    /// The wave after which it needs the history, if it is about one.
    fn after(&self) -> Option<Wave> {
        match *self {
            Self::Explain { wave, .. }
            | Self::SetAside { wave: Some(wave), .. }
            | Self::Series { wave: Some(wave), .. } => Some(wave - 1),
            Self::Export { from: Since::Wave(wave), .. } => Some(wave),
            _ => None,
        }
    }
}

impl Case {
    fn begin(&mut self, around: &mut Surroundings, inquiry: Inquiry) -> InquiryStep {
        match inquiry {
            Inquiry::ExplainLast { signal, through: None, .. }
                if around.cluster_state.program.graph().find(&signal).is_none() =>
            {
                Err(Refusal::Invalid(format!("the graph has no signal {signal:?}")))
            }
            Inquiry::Explain { wave: 0, .. } | Inquiry::ExplainLast { through: Some(0), .. } => {
                Err(Refusal::Invalid("the first wave is 1, not 0".into()))
            }
            Inquiry::Explain { signal, key, wave } => {
                self.pursue(around, InquiryGoal::Present { signal, key, wave: Some(wave), round: InquiryRound::Only })
            }
            Inquiry::ExplainLast { signal, key, through } => {
                self.pursue(around, InquiryGoal::Present { signal, key, wave: through, round: InquiryRound::First })
            }
            Inquiry::WaveAt(time_ms) => self.pursue(around, InquiryGoal::WaveAt(time_ms)),
            Inquiry::Export { after: Some(after), to: Some(to) } if after > to => {
                Err(Refusal::Invalid(format!("an export cannot begin after wave {after} and end at wave {to}")))
            }
            Inquiry::Export { after, to } => {
                self.pursue(around, InquiryGoal::Seal { from: after.map_or(Since::Oldest, Since::Wave), to })
            }
            Inquiry::SetAside(selection) => self.pursue(around, InquiryGoal::SetAside { selection, wave: None }),
            Inquiry::Series(program, query) => self.pursue(around, InquiryGoal::Series { program, query, wave: None }),
            Inquiry::Values(_) | Inquiry::GoOn(_) | Inquiry::GiveUp(_) | Inquiry::Keep(_) => {
                unreachable!("they are for scans")
            }
            Inquiry::Backup(known) => {
                self.backup = Some(Backup::Known(known));
                self.pursue(around, InquiryGoal::Seal { from: Since::TheEnd, to: None })
            }
            Inquiry::NextPage(cursor) => {
                self.backup = cursor.may_move_on().then(|| Backup::Begun(cursor.clone()));
                self.page(around, *cursor)
            }
        }
    }

    /// Asks the leader what this goal needs.
    fn pursue(&mut self, around: &mut Surroundings, goal: InquiryGoal) -> InquiryStep {
        (self.goal, self.replay) = (goal, None);
        let question = match self.goal {
            InquiryGoal::Present { .. }
            | InquiryGoal::SetAside { wave: None, .. }
            | InquiryGoal::Series { wave: None, .. } => Question::Fresh { sink: None },
            InquiryGoal::Explain { wave, .. }
            | InquiryGoal::SetAside { wave: Some(wave), .. }
            | InquiryGoal::Series { wave: Some(wave), .. } => Question::Locate(wave - 1),
            InquiryGoal::WaveAt(time_ms) => Question::Date(time_ms),
            InquiryGoal::Seal { to, .. } => Question::Seal(to),
            InquiryGoal::Export { from: Since::Wave(wave), .. } => Question::Locate(wave),
            InquiryGoal::Export { last, .. } => Question::Locate(around.cluster_state.marks.history.min(last.wave)),
            InquiryGoal::Page | InquiryGoal::Seek(..) => return Ok(None),
        };
        around.gateway.ask(around.cx, Askers::Watch(self.token), question);
        Ok(None)
    }

    fn replay(&mut self, subject: ReplaySubject, after: Wave, last: Wave) -> InquiryStep {
        self.replay = Some(Replay::new(subject, after, last));
        Ok(None)
    }

    fn export(&mut self, around: &Surroundings, first: Bookmark, last: Bookmark) -> InquiryStep {
        if first.wave > last.wave {
            return Err(Refusal::Invalid("an export cannot begin after its end".into()));
        }
        let version = around.cx.bus.version();
        self.page(
            around,
            match &self.backup {
                Some(Backup::Known(known)) => Cursor::of_backup(version, last, known.clone()),
                Some(Backup::Begun(cursor)) => Cursor::clone(cursor).moved_on(last),
                None => Cursor::of_export(version, first, last),
            },
        )
    }

    fn page(&mut self, around: &Surroundings, cursor: Cursor) -> InquiryStep {
        let (after, last) = (cursor.after, cursor.last.end);
        self.replay(ReplaySubject::Export(Pager::new(cursor, around.cx.bus.cluster()).into()), after, last)
    }

    fn seek(&mut self) -> InquiryStep {
        let InquiryGoal::Seek(asker, bracket) = &self.goal else { return Ok(None) };
        match bracket.next() {
            Ok(wave) => self.replay(ReplaySubject::Probe, wave - 1, wave),
            Err(answer) => Ok(Some(Outcome::Refined(*asker, answer))),
        }
    }

    /// Each explanation tells which wave the next must be of, so however old a change is, nothing is searched.
    fn on_explained(
        &mut self,
        around: &mut Surroundings,
        subject: &mut ReplaySubject,
        explanation: Explanation,
    ) -> InquiryStep {
        let InquiryGoal::Explain { signal, key, wave, round } = &mut self.goal else { return Ok(None) };
        let mut withheld = Withheld::default();
        subject.playback().into_iter().for_each(|playback| withheld.learn_from(playback));
        withheld.check(around.cluster_state, *wave, false)?;
        let crossed = explanation.alarm.as_ref().and_then(|alarm| Some(alarm.crossed.as_ref()?.wave));
        let (signal, key) = (signal.clone(), *key);
        let (wave, round) = match (std::mem::replace(round, InquiryRound::Only), explanation.last_change, crossed) {
            (InquiryRound::Crossing(mut change), ..) => {
                let crossed = change.alarm.as_mut().and_then(|alarm| alarm.crossed.as_mut());
                crossed.expect("this round was for it").why = Some(Explanation { alarm: None, ..explanation });
                return found(Finding::Explanation(change.into()));
            }
            (InquiryRound::First, Some(wave), _) if !explanation.changed => {
                (wave, InquiryRound::Change(Box::new(explanation)))
            }
            (InquiryRound::First, None, _) if let Some(wave) = explanation.unsearched => {
                (wave, InquiryRound::Search(explanation.into(), 1))
            }
            (InquiryRound::Search(mut first, _), Some(wave), _) if !explanation.changed => {
                (first.last_change, first.unsearched) = (Some(wave), None);
                (wave, InquiryRound::Change(first))
            }
            (InquiryRound::Search(mut first, searched), None, _) => {
                first.unsearched = explanation.unsearched;
                match explanation.unsearched.filter(|_| searched < SEARCHES_MAX) {
                    Some(wave) => (wave, InquiryRound::Search(first, searched + 1)),
                    None => return found(Finding::Explanation(first.into())),
                }
            }
            (.., Some(wave)) if explanation.changed && wave < explanation.wave => {
                (wave, InquiryRound::Crossing(Box::new(explanation)))
            }
            _ => return found(Finding::Explanation(explanation.into())),
        };
        self.pursue(around, InquiryGoal::Explain { signal, key, wave, round })
    }

    fn on_answer(&mut self, around: &mut Surroundings, answer: Answer) -> InquiryStep {
        let playback = |bookmark, scope| {
            Playback::new(bookmark, around.cx.kinds.clone(), scope, Some(around.cluster_state.program.clone()))
        };
        match (answer, &mut self.goal) {
            (Answer::Refused(refusal), _) => Err(refusal),
            (Answer::Dated(wave), _) => found(Finding::Wave(wave)),
            (Answer::Fresh { wave: present, .. }, InquiryGoal::Present { signal, key, wave, round }) => {
                let (signal, key, wave, round) = (signal.clone(), *key, wave.unwrap_or(present), round.clone());
                match wave > present {
                    true => Err(Refusal::yet_to_come(wave, present)),
                    false => self.pursue(around, InquiryGoal::Explain { signal, key, wave, round }),
                }
            }
            (Answer::Located(bookmark), InquiryGoal::Explain { signal, key, wave, .. }) => {
                let (playback, wave) = (playback(bookmark, Scope::Upstream(signal.clone(), *key)), *wave);
                let may_doubt = may_doubt(around.cluster_state, bookmark);
                let doubts = Doubts::after(bookmark.wave, may_doubt);
                let explainer = Explainer::new(playback, doubts, signal.clone(), *key, wave);
                let last = if may_doubt { Wave::MAX } else { wave.max(bookmark.end) };
                self.replay(ReplaySubject::Explain(explainer), bookmark.wave, last)
            }
            (Answer::Fresh { wave, .. }, InquiryGoal::SetAside { selection, .. }) => {
                let goal = InquiryGoal::SetAside { selection: selection.clone(), wave: Some(wave.max(1)) };
                self.pursue(around, goal)
            }
            (Answer::Located(bookmark), &mut InquiryGoal::SetAside { ref selection, wave: Some(wave) }) => {
                let selection = selection.clone();
                let lister =
                    Lister { playback: playback(bookmark, Scope::Selected(selection.clone())), selection, wave };
                self.replay(ReplaySubject::SetAside(lister), bookmark.wave, wave.max(bookmark.end))
            }
            (Answer::Fresh { wave, .. }, InquiryGoal::Series { program, query, .. }) => {
                let wave = wave.max(around.cluster_state.view.since + 1).max(withheld::end(around.cluster_state));
                let goal = InquiryGoal::Series { program: program.clone(), query: query.clone(), wave: Some(wave) };
                self.pursue(around, goal)
            }
            (Answer::Located(bookmark), &mut InquiryGoal::Series { ref program, ref query, wave: Some(wave) }) => {
                let tabulator = Tabulator::new(program, query.clone(), wave, |scope| playback(bookmark, scope));
                self.replay(ReplaySubject::Series(tabulator), bookmark.wave, wave.max(bookmark.end))
            }
            (Answer::Fresh { wave, .. }, InquiryGoal::Seal { to, .. }) => {
                (*to, self.seal_us) = (Some(wave), Some(around.cx.mono_us() + 2 * TICK_US));
                Ok(None)
            }
            (Answer::Located(last), InquiryGoal::Seal { from: Since::TheEnd, .. }) => self.export(around, last, last),
            (Answer::Located(last), &mut InquiryGoal::Seal { from, .. }) => {
                self.pursue(around, InquiryGoal::Export { from, last })
            }
            (Answer::Located(first), &mut InquiryGoal::Export { last, .. }) => self.export(around, first, last),
            _ => Ok(None),
        }
    }

    /// History may shrink under a goal that wanted only as much as there is.
    fn on_refusal(&mut self, around: &mut Surroundings, refusal: Refusal) -> InquiryStep {
        match (&refusal, &self.goal) {
            (_, InquiryGoal::Seek(asker, bracket)) => Ok(Some(Outcome::Refined(*asker, bracket.give_up(refusal)))),
            (
                _,
                InquiryGoal::Explain {
                    round: InquiryRound::Search(known, _) | InquiryRound::Change(known) | InquiryRound::Crossing(known),
                    ..
                },
            ) => found(Finding::Explanation(known.clone().into())),
            (&Refusal::HistoryGone { oldest }, &InquiryGoal::Export { from: from @ Since::Oldest, last })
                if oldest <= last.wave =>
            {
                self.pursue(around, InquiryGoal::Export { from, last })
            }
            // Any later checkpoint will do for a backup.
            (&Refusal::HistoryGone { oldest }, &InquiryGoal::Seal { from: from @ Since::TheEnd, to: Some(wave) })
                if oldest > wave =>
            {
                self.pursue(around, InquiryGoal::Seal { from, to: Some(oldest) })
            }
            (Refusal::HistoryGone { .. }, _) if self.backup.is_some() && self.replay.is_some() => {
                around.cx.debug("backup_moved_on", String::new());
                self.pursue(around, InquiryGoal::Seal { from: Since::TheEnd, to: None })
            }
            // Its checkpoint has expired, and a later one still comes before the wave that is wanted.
            (&Refusal::HistoryGone { oldest }, goal) if self.replay.is_some() && goal.after() >= Some(oldest) => {
                let goal = std::mem::replace(&mut self.goal, InquiryGoal::Page);
                self.pursue(around, goal)
            }
            _ => Err(refusal),
        }
    }

    fn on_replayed(&mut self, around: &mut Surroundings, replayed: Replayed) -> InquiryStep {
        match (replayed?, &mut self.goal) {
            ((mut subject, Yield::Explanation(explanation)), _) => self.on_explained(around, &mut subject, explanation),
            ((_, Yield::SetAside(report)), _) => found(Finding::SetAside(report)),
            ((subject, Yield::Series(scanned @ Scanned { more: Some(_), .. })), _) => {
                let part = Reply::Found(Finding::Scanned(Scanned { more: Some(self.token), ..scanned }));
                self.request.take().into_iter().for_each(|request| around.cx.reply(request, part.clone()));
                self.paused_us = Some(around.cx.mono_us());
                self.replay.as_mut().expect("the job was this replay's").resume(subject);
                Ok(None)
            }
            ((_, Yield::Series(scanned)), _) => found(Finding::Scanned(scanned)),
            ((_, Yield::Page(page)), _) => found(Finding::Page(page)),
            ((_, Yield::Probed(probed)), InquiryGoal::Seek(_, bracket)) => {
                bracket.narrow(&probed);
                self.seek()
            }
            ((subject, _), _) => {
                self.replay.as_mut().expect("the job was this replay's").resume(subject);
                Ok(None)
            }
        }
    }

    fn flush(&mut self, around: &mut Surroundings) -> InquiryStep {
        if let Some(paused_us) = self.paused_us {
            let is_left = around.cx.since(paused_us) > OPERATION_US;
            return if is_left { Err(Refusal::Unavailable("the read was given up".into())) } else { Ok(None) };
        }
        if let InquiryGoal::Seal { from, to } = self.goal
            && self.seal_us.take_if(|due_us| *due_us <= around.cx.mono_us()).is_some()
        {
            if around.cx.since(self.opened_us) > 2 * OPERATION_US {
                return Err(Refusal::Unavailable("the cluster has not finished a checkpoint in two minutes".into()));
            }
            return self.pursue(around, InquiryGoal::Seal { from, to });
        }
        let Some(replay) = &mut self.replay else { return Ok(None) };
        around.hasten(replay)?;
        replay.flush(around.cx, around.cluster_state).map(|()| None)
    }
}
