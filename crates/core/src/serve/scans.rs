//! The clients' end of [scans](crate::protocol::scan). It holds the first page of each cell and then a few at a time,
//! and opens none.

use super::Surroundings;
use crate::context::Context;
use crate::context::read_budget::Reservation;
use crate::history::withheld;
use crate::program::Program;
use crate::program::plan::CellId;
use crate::protocol::findings::{Cost, Finding, Scanned};
use crate::protocol::fingerprints::recorded_upstream;
use crate::protocol::message::{Answer, Message, Question};
use crate::protocol::scan::{Order, ScanId, ScanPage, ScanPlace, ScanReply, ScanRequest, Sought};
use crate::protocol::stream::{Course, Producer};
use crate::protocol::{Reply, RequestId};
use crate::types::timeout::{GIVE_UP_US, LASTING_US, OPERATION_US, RETRY, Retry};
use crate::types::{Micros, NodeId, Refusal, Wave};
use bytes::Bytes;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use wavefront_graph::SeriesQuery;

/// So many cells at a time are asked for a further page, or have one here that the client has yet to take.
const PAGES_AHEAD: usize = 16;
/// What a full page of rows or of values usually takes, with its twin's copy or its decoded form.
const PAGE_BYTES: usize = 512 << 10;

#[derive(Default)]
pub struct Scans(BTreeMap<u64, Scan>);

struct Scan {
    id: ScanId,
    program: Arc<Program>,
    /// That of a client who waits for pages.
    request: Option<RequestId>,
    answered_us: Micros,
    kept_us: Micros,
    /// The wave that is asked for, or else that of the pages. `None` until the leader has told the present.
    wave: Option<Wave>,
    time_ms: u64,
    course: Option<Course>,
    /// Every cell has answered, and the wave is saved.
    is_settled: bool,
    /// Some runner may keep a share for it.
    has_shares: bool,
    /// All runners must take the same wave: those of several cells, and twins of which one may take over later pages.
    is_exact: bool,
    sources: Vec<ScannedCell>,
    /// The cells whose fingerprints it waits for.
    recorded: Vec<CellId>,
    _reservation: Reservation,
}

struct ScannedCell {
    cell: CellId,
    sought: Sought,
    /// The runners that may have its share. The first has sent the last page.
    nodes: Vec<NodeId>,
    /// With its rank.
    page: Option<(u32, Bytes)>,
    /// Of the page after that.
    next: Option<ScanPlace>,
    asked: Option<Retry>,
    /// Whether a page counts only once two runners have made it, and each one's copy of the next.
    is_compared: bool,
    copies: BTreeMap<NodeId, (Bytes, Option<ScanPlace>)>,
    /// Whether its first page waits until a second runner has released that wave, and the one that does.
    needs_second: bool,
    unseconded: Option<(NodeId, ScanPage)>,
}

impl ScannedCell {
    fn new(cell: CellId, sought: Sought) -> Self {
        Self {
            cell,
            sought,
            nodes: vec![],
            page: None,
            next: Some(ScanPlace::default()),
            asked: None,
            is_compared: false,
            copies: BTreeMap::new(),
            needs_second: false,
            unseconded: None,
        }
    }

    /// Takes a runner's copy of the next page, and tells whether that may leave.
    fn bears_out(&mut self, from: NodeId, copy: (Bytes, Option<ScanPlace>)) -> bool {
        let is_agreed = !self.is_compared || self.copies.iter().any(|(&node, other)| node != from && *other == copy);
        match is_agreed {
            true => self.copies.clear(),
            false => _ = self.copies.insert(from, copy),
        }
        is_agreed
    }

    /// Of two runners' first pages, both have released the earlier wave.
    fn second(&mut self, from: NodeId, page: ScanPage) -> Option<(NodeId, ScanPage)> {
        if !self.needs_second || self.has_begun() {
            return Some((from, page));
        }
        match self.unseconded.take_if(|(node, _)| *node != from) {
            Some(first) => Some(std::cmp::min_by_key(first, (from, page), |(_, page)| page.wave)),
            None => {
                self.unseconded.get_or_insert((from, page));
                None
            }
        }
    }

    fn has_begun(&self) -> bool {
        self.next != Some(ScanPlace::default())
    }

    /// Of the first page that the client has yet to get.
    fn rank(&self) -> Option<u32> {
        self.page.as_ref().map(|&(rank, _)| rank).or(self.next.map(|next| next.rank))
    }
}

/// Whether working it out runs a user's price.
pub fn is_doubted(program: &Program, query: &SeriesQuery) -> bool {
    let (graph, signal) = (program.graph(), query.signal);
    !program.own_cells.is_empty() && query.step_ms.is_some() && graph.is_total(signal) && graph.runs_own_price(signal)
}

/// How many a scan may hold at once. The first page of values has no keyed signal, and one key's rows are few.
fn full_pages(cells: &[(CellId, Sought)]) -> usize {
    match cells.first() {
        Some((_, Sought::Values(_))) => cells.len().min(2 * PAGES_AHEAD),
        Some((_, Sought::Series(query) | Sought::Gaps(query, _))) if query.key.is_none() && cells.len() > 1 => {
            cells.len()
        }
        _ => 0,
    }
}

/// The cells that are being asked for a page, or may be now.
fn in_turn(sources: &mut [ScannedCell]) -> impl Iterator<Item = &mut ScannedCell> {
    // Later pages may fill their room, so those that the client needs next have their own.
    let (rank, mut ahead) = (sources.iter().filter_map(ScannedCell::rank).min(), [0; 2]);
    for source in sources.iter().filter(|it| it.has_begun() && (it.page.is_some() || it.asked.is_some())) {
        ahead[usize::from(source.rank() == rank)] += 1;
    }
    sources.iter_mut().filter(|source| source.page.is_none() && source.next.is_some()).filter(move |source| {
        let (is_new, ahead) =
            (source.has_begun() && source.asked.is_none(), &mut ahead[usize::from(source.rank() == rank)]);
        *ahead += usize::from(is_new);
        !is_new || *ahead <= PAGES_AHEAD
    })
}

fn unavailable(cause: &str) -> Refusal {
    Refusal::Unavailable(cause.into())
}

impl Scans {
    pub fn open(
        &mut self,
        around: &mut Surroundings,
        request: RequestId,
        program: Arc<Program>,
        cells: Vec<(CellId, Sought)>,
    ) {
        let wide = || self.0.values().filter(|scan| scan.sources.len() > 1).count();
        let mut reservation = around.cx.read_budget.reservation();
        let is_crowded = self.0.len() >= Cost::Scan.limit() || (cells.len() > 1 && wide() >= Cost::WideScan.limit());
        if is_crowded || !reservation.reserve_between([0, PAGE_BYTES * full_pages(&cells)]) {
            return around.cx.reply(request, Reply::Refused(Refusal::TooManyReaders));
        }
        let (id, now_us) = (ScanId { token: around.cx.rng.random(), attempt: 0 }, around.cx.mono_us());
        around.ask(id.token, Question::Fresh { sink: None });
        let scan = Scan {
            id,
            recorded: recorded_upstream(&program, cells.iter().map(|&(cell, _)| cell)),
            program,
            request: Some(request),
            answered_us: now_us,
            kept_us: now_us,
            wave: None,
            time_ms: 0,
            course: None,
            is_settled: false,
            has_shares: false,
            _reservation: reservation,
            is_exact: cells.len() > 1,
            sources: cells.into_iter().map(|(cell, sought)| ScannedCell::new(cell, sought)).collect(),
        };
        self.0.insert(id.token, scan);
    }

    pub fn go_on(&mut self, cx: &mut Context, request: RequestId, token: u64) {
        match self.0.get_mut(&token) {
            Some(scan) => scan.request = Some(request),
            None => cx.reply(request, Reply::Refused(unavailable("the read was given up"))),
        }
    }

    pub fn keep(&mut self, cx: &Context, token: u64) {
        self.0.entry(token).and_modify(|scan| scan.answered_us = cx.mono_us());
    }

    pub fn has(&self, token: u64) -> bool {
        self.0.contains_key(&token)
    }

    /// Whether some wait to hear that a wave is saved.
    pub fn is_watching(&self) -> bool {
        self.0.values().any(|scan| !scan.is_settled)
    }

    pub fn end(&mut self, cx: &mut Context, token: u64, refusal: Option<Refusal>) {
        let Some(scan) = self.0.remove(&token) else { return };
        scan.request.zip(refusal).into_iter().for_each(|(request, refusal)| cx.reply(request, Reply::Refused(refusal)));
        if scan.has_shares || !scan.is_settled {
            scan.tell_runners(cx, ScanRequest::End);
        }
    }

    pub fn cancel(&mut self, cx: &mut Context, request: RequestId) {
        let found = self.0.values().find(|scan| scan.request == Some(request)).map(|scan| scan.id.token);
        found.into_iter().for_each(|token| self.end(cx, token, None));
    }

    /// The others are of a saved wave, and need no leader to go on.
    pub fn refuse_unsettled(&mut self, cx: &mut Context, refusal: &Refusal) {
        let unsettled = self.0.values().filter(|scan| !scan.is_settled).map(|scan| scan.id.token);
        Vec::from_iter(unsettled).into_iter().for_each(|token| self.end(cx, token, Some(refusal.clone())));
    }

    pub fn on_answer(&mut self, cx: &mut Context, token: u64, answer: Answer) {
        match (answer, self.0.get_mut(&token)) {
            (Answer::Refused(refusal), _) => self.end(cx, token, Some(refusal)),
            (Answer::Fresh { wave, .. }, Some(scan)) => _ = scan.wave.get_or_insert(wave),
            _ => {}
        }
    }

    pub fn on_reply(&mut self, cx: &mut Context, from: NodeId, id: ScanId, cell: CellId, reply: ScanReply) {
        let Some(scan) = self.0.get_mut(&id.token).filter(|scan| scan.id == id) else {
            if matches!(reply, ScanReply::Page(ScanPage { next: Some(_), .. })) {
                cx.send(from, Message::Scan(id, ScanRequest::End));
            }
            return;
        };
        if let Err(refusal) = scan.on_reply(cx, from, cell, reply) {
            self.end(cx, id.token, Some(refusal));
        }
    }

    pub fn flush(&mut self, around: &mut Surroundings) {
        let ended = self.0.values_mut().filter_map(|scan| Some((scan.id.token, scan.flush(around).err()?)));
        Vec::from_iter(ended).into_iter().for_each(|(token, refusal)| self.end(around.cx, token, refusal));
    }
}

impl Scan {
    fn tell_runners(&self, cx: &mut Context, request: ScanRequest) {
        let nodes = BTreeSet::from_iter(self.sources.iter().flat_map(|source| &source.nodes));
        nodes.into_iter().for_each(|&node| cx.send(node, Message::Scan(self.id, request.clone())));
    }

    fn start_anew(&mut self, cx: &mut Context, wave: Wave) {
        self.tell_runners(cx, ScanRequest::End);
        (self.id.attempt, self.wave) = (self.id.attempt + 1, Some(wave));
        self.sources.iter_mut().for_each(|source| *source = ScannedCell::new(source.cell, source.sought.clone()));
    }

    fn on_reply(&mut self, cx: &mut Context, from: NodeId, cell: CellId, reply: ScanReply) -> Result<(), Refusal> {
        let Ok(nth) = self.sources.binary_search_by_key(&cell, |source| source.cell) else { return Ok(()) };
        let source = &mut self.sources[nth];
        match reply {
            ScanReply::Page(ScanPage { wave, next: Some(_), .. }) if !self.is_exact => {
                self.is_exact = true;
                self.start_anew(cx, wave);
            }
            ScanReply::Page(page) => {
                let Some((from, ScanPage { wave, time_ms, place, next, bytes })) = source.second(from, page) else {
                    return Ok(());
                };
                if source.page.is_none() && source.next == Some(place) && source.bears_out(from, (bytes.clone(), next))
                {
                    (source.page, source.next, source.asked) = (Some((place.rank, bytes)), next, None);
                    source.nodes.sort_by_key(|&node| node != from);
                    (self.wave, self.time_ms, self.has_shares) =
                        (Some(wave), time_ms, self.has_shares || next.is_some());
                }
            }
            // Each try aims further ahead, until its orders reach every cell in time.
            ScanReply::Passed(reached) if !source.has_begun() || (source.next.is_some() && !self.is_settled) => {
                self.start_anew(cx, reached + (1 << self.id.attempt.min(10)))
            }
            ScanReply::Passed(_) | ScanReply::Lost => source.nodes.retain(|&node| node != from),
            ScanReply::Failed(cause) => return Err(Refusal::Invalid(cause)),
        }
        Ok(())
    }

    /// An error ends it.
    fn flush(&mut self, around: &mut Surroundings) -> Result<(), Option<Refusal>> {
        let (cx, cluster_state) = (&mut *around.cx, around.cluster_state);
        let Some(wave) = self.wave else { return Ok(()) };
        if !self.is_settled {
            if cluster_state.program != self.program {
                return Err(Some(unavailable("the graph has changed")));
            }
            // The waves of another course may be others.
            if self.course.replace(cluster_state.view.course()) != self.course {
                self.start_anew(cx, wave.max(cluster_state.view.since + 1).max(withheld::end(cluster_state)));
            }
            self.is_settled = self.sources.iter().all(ScannedCell::has_begun)
                && self.wave <= Some(cluster_state.shown(&self.recorded));
        }
        if self.is_settled {
            self.answer(cx)?;
        }
        if self.request.is_none() && cx.since(self.answered_us) > OPERATION_US {
            return Err(None);
        }
        if cx.since(self.kept_us) > GIVE_UP_US {
            self.kept_us = cx.mono_us();
            self.tell_runners(cx, ScanRequest::Keep);
        }
        self.ask(around)
    }

    fn answer(&mut self, cx: &mut Context) -> Result<(), Option<Refusal>> {
        let Some(request) = self.request else { return Ok(()) };
        let rank = self.sources.iter().filter_map(ScannedCell::rank).min();
        let due = self.sources.iter_mut().filter_map(|source| source.page.take_if(|(own, _)| Some(*own) == rank));
        let pages = Vec::from_iter(due.map(|(_, bytes)| bytes));
        if pages.is_empty() {
            return Ok(());
        }
        let more = self.sources.iter().any(|source| source.rank().is_some()).then_some(self.id.token);
        let scanned = Scanned { wave: self.wave.unwrap_or(0), time_ms: self.time_ms, pages, more };
        cx.reply(request, Reply::Found(Finding::Scanned(scanned)));
        (self.request, self.answered_us) = (None, cx.mono_us());
        more.map(drop).ok_or(None)
    }

    fn ask(&mut self, Surroundings { cx, cluster_state, .. }: &mut Surroundings) -> Result<(), Option<Refusal>> {
        let (view, wave, is_exact) = (&cluster_state.view, self.wave.unwrap_or(0), self.is_exact);
        // Runners that only seem to be down keep their shares for so long.
        let may_wait = self.is_settled && cx.since(self.answered_us) < LASTING_US;
        for source in in_turn(&mut self.sources) {
            let (Some(place), cell) = (source.next, source.cell) else { continue };
            let is_due = source.asked.as_mut().is_none_or(|asked| asked.try_again(cx.mono_us(), cx.allow(RETRY)));
            let repeats = source.asked.get_or_insert(Retry::after(cx.mono_us())).repeats;
            if !is_due {
                continue;
            }
            let (request, count) = if source.has_begun() {
                (
                    ScanRequest::Page { cell, wave, place },
                    if repeats < 2 && !source.is_compared { 1 } else { usize::MAX },
                )
            } else {
                source.nodes = view.producers(&Producer::Cell(cell)).to_vec();
                let is_doubted = matches!(&source.sought, Sought::Series(query) if is_doubted(&self.program, query));
                source.is_compared = is_doubted && view.is_paired;
                source.needs_second = !source.is_compared && cluster_state.needs_second(Producer::Cell(cell));
                let is_exact = is_exact || is_doubted;
                let order = Order { course: view.course(), cell, sought: source.sought.clone(), wave, is_exact };
                (ScanRequest::Open(order.into()), usize::MAX)
            };
            // One that is silent now may be the only one left later.
            let up = || source.nodes.iter().filter(|&&node| !source.has_begun() || view.is_up(node));
            let holders = if may_wait { source.nodes.len() } else { up().count() };
            if holders <= usize::from(source.is_compared) && source.has_begun() {
                return Err(Some(unavailable("the nodes that held the wave of this read are gone")));
            }
            let has_answered =
                |node| source.copies.contains_key(node) || source.unseconded.iter().any(|(own, _)| own == node);
            let awaited = Vec::from_iter(up().filter(|&node| !has_answered(node)));
            if awaited.is_empty() && source.copies.len() > 1 {
                return Err(Some(unavailable("no two copies of this series agree: a price is not deterministic")));
            }
            awaited.into_iter().take(count).for_each(|&node| cx.send(node, Message::Scan(self.id, request.clone())));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn a_scan_of_many_cells_holds_few_pages_and_gets_them_all_in_order() {
        let (cells, ranks) = (300, 3);
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let place = |rank| (rank <= ranks).then_some(ScanPlace { rank, page: (rank, 0) });
        let begun = |cell| ScannedCell { next: place(1), ..ScannedCell::new(cell, Sought::Values([].into())) };
        let (mut sources, mut taken) = (Vec::from_iter((0..cells).map(begun)), Vec::new());
        for _ in 0..10_000 {
            in_turn(&mut sources).for_each(|source| source.asked = Some(Retry::after(0)));
            assert!(sources.iter().filter(|it| it.asked.is_some() || it.page.is_some()).count() <= 2 * PAGES_AHEAD);
            for source in sources.iter_mut().filter(|it| it.asked.is_some() && random.random_ratio(1, 3)) {
                let rank = source.next.unwrap().rank;
                (source.page, source.next, source.asked) = (Some((rank, Bytes::new())), place(rank + 1), None);
            }
            let rank = sources.iter().filter_map(ScannedCell::rank).min();
            taken.extend(
                sources.iter_mut().filter_map(|it| it.page.take_if(|page| Some(page.0) == rank)).map(|it| it.0),
            );
        }
        assert!(taken.is_sorted() && taken.len() == cells as usize * ranks as usize);
    }
}
