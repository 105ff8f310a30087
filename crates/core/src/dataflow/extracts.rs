//! The runners' end of [scans](crate::protocol::scan).
//!
//! An order waits with its runner until that has run and released the wave. What is set aside then stays with the
//! node, so that no change of the graph or of the cut ends a scan.

use super::cell::Cell;
use super::frozen::{self, FrozenPortion};
use crate::context::Context;
use crate::context::job::{Discard, JobId, Task};
use crate::program::plan::CellId;
use crate::protocol::message::Message;
use crate::protocol::scan::{Order, ScanId, ScanPage, ScanPlace, ScanReply, Sought};
use crate::types::timeout::LASTING_US;
use crate::types::{Class, Micros, NodeId, Progress, Wave, encode};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::Extract;

const ORDERS_MAX: usize = 4096;
/// Setting a share aside holds up the cell's next wave, so further orders wait for a later job.
const ORDERS_PER_JOB_MAX: usize = 8;
/// A long job gets a thread to itself, and enough of those would outweigh the waves' threads at any priority.
const SERIES_JOBS_MAX: usize = 8;
const WORK_NS_PER_BYTE: u64 = 20;

/// A scan, with the node that makes it.
pub type Scanner = (NodeId, ScanId);
type Made = Result<(Bytes, Option<ScanPlace>), String>;

/// One cell's share of a scan.
pub enum ScanShare {
    /// It has only this page.
    Made(Made),
    Series(Extract),
    /// The first page, and the others with their ranks.
    Values(Bytes, Vec<(u32, FrozenPortion)>),
}

impl ScanShare {
    pub fn of(cell: &Cell, sought: &Sought) -> Self {
        match sought {
            Sought::Series(query) => Self::Series(cell.extract(query)),
            Sought::Gaps(query, gaps) => {
                Self::Series(cell.extract(&wavefront_graph::SeriesQuery { gaps: Some(*gaps), ..query.clone() }))
            }
            Sought::SetAside(signals) => Self::Made(Ok((encode(&cell.set_aside(signals)).into(), None))),
            Sought::Values(signals) => {
                let (parted, others): (Vec<_>, Vec<_>) = signals.iter().partition(|&&signal| cell.has_per(signal));
                let others = frozen::freeze(cell, others.into_iter(), None);
                let mut pages = Vec::from_iter(others.portions.into_iter().map(|portion| (0, portion)));
                for signal in parted {
                    let mut portions = vec![];
                    frozen::freeze_parts(cell, signal, &mut portions);
                    pages.extend(portions.into_iter().map(|portion| (signal.0 + 1, portion)));
                }
                Self::Values(others.rest, pages)
            }
        }
    }

    fn page(&mut self, ScanPlace { page: place @ (nth, _), .. }: ScanPlace) -> Made {
        match self {
            Self::Made(made) => made.clone(),
            Self::Series(extract) => {
                let (page, next) = extract.page(place).map_err(|error| error.to_string())?;
                Ok((encode(&page).into(), next.map(|page| ScanPlace { rank: 0, page })))
            }
            Self::Values(first, others) => {
                let own = nth.checked_sub(1).and_then(|nth| others.get(nth as usize));
                let next = others.get(nth as usize).map(|&(rank, _)| ScanPlace { rank, page: (nth + 1, 0) });
                Ok((own.map_or_else(|| first.clone(), |(_, portion)| portion.encode(None)), next))
            }
        }
    }
}

/// Those of one runner.
#[derive(Default)]
pub struct RunnerOrders(BTreeMap<Scanner, WaitingScan>);

struct WaitingScan {
    order: Order,
    heard_us: Micros,
    /// With its wave and that wave's time.
    share: Option<(Wave, u64, ScanShare)>,
}

impl RunnerOrders {
    /// The runner can stop after any wave from `first` on.
    pub fn add(&mut self, cx: &mut Context, asker: Scanner, order: Order, first: Wave) {
        if let Some(known) = self.0.get_mut(&asker) {
            known.heard_us = cx.mono_us();
        } else if order.is_exact && order.wave < first {
            cx.send(asker.0, Message::Scanned(asker.1, order.cell, ScanReply::Passed(first)));
        } else if self.0.len() < ORDERS_MAX {
            let order = Order { wave: order.wave.max(first), ..order };
            self.0.insert(asker, WaitingScan { order, heard_us: cx.mono_us(), share: None });
        }
    }

    pub fn has(&self, asker: Scanner) -> bool {
        self.0.contains_key(&asker)
    }

    pub fn forget(&mut self, asker: Scanner) {
        self.0.remove(&asker);
    }

    pub fn tick(&mut self, cx: &Context) {
        self.0.retain(|_, waiting| cx.since(waiting.heard_us) < LASTING_US);
    }

    fn open(&self) -> impl Iterator<Item = (&Scanner, &Order)> {
        self.0.iter().filter(|(_, waiting)| waiting.share.is_none()).map(|(asker, waiting)| (asker, &waiting.order))
    }

    /// The runner's next job must not go past it.
    pub fn stop(&self) -> Wave {
        self.open().filter(|(_, order)| order.is_exact).map(|(_, order)| order.wave).min().unwrap_or(Wave::MAX)
    }

    /// Those for a job that ends with this wave.
    pub fn due(&self, wave: Wave) -> Vec<(Scanner, Sought)> {
        let (exact, mut others): (Vec<_>, Vec<_>) =
            self.open().filter(|(_, order)| order.wave <= wave).partition(|(_, order)| order.is_exact);
        others.sort_by_key(|(_, order)| order.wave);
        others.truncate(ORDERS_PER_JOB_MAX);
        exact.into_iter().chain(others).map(|(&asker, order)| (asker, order.sought.clone())).collect()
    }

    pub fn put(&mut self, shares: Vec<(Scanner, ScanShare)>, wave: Wave, time_ms: u64) {
        for (asker, share) in shares {
            self.0.entry(asker).and_modify(|waiting| waiting.share = Some((wave, time_ms, share)));
        }
    }

    /// The runner has released all up to this wave.
    pub fn hand_over(&mut self, cx: &mut Context, released: Wave, extracts: &mut Extracts) {
        let is_ready =
            |_: &Scanner, it: &mut WaitingScan| it.share.as_ref().is_some_and(|&(wave, ..)| wave <= released);
        for (asker, WaitingScan { order, share, .. }) in self.0.extract_if(.., is_ready) {
            let (wave, time_ms, share) = share.expect("it is ready");
            let (wanted, sent, heard_us) = (Some(ScanPlace::default()), None, cx.mono_us());
            let is_series = matches!(share, ScanShare::Series(_));
            let kept = KeptExtract {
                wave,
                time_ms,
                is_series,
                share: Ok(share.into()),
                wanted,
                sent,
                heard_us,
                idle_us: heard_us,
            };
            extracts.0.insert((asker, order.cell), kept);
        }
    }
}

/// The shares that this node has set aside.
#[derive(Default)]
pub struct Extracts(BTreeMap<(Scanner, CellId), KeptExtract>);

struct KeptExtract {
    wave: Wave,
    time_ms: u64,
    is_series: bool,
    /// The share, or the job that has it.
    share: Result<Box<ScanShare>, JobId>,
    wanted: Option<ScanPlace>,
    /// The last page that was sent, and when.
    sent: Option<(ScanPlace, Micros)>,
    heard_us: Micros,
    /// Since when it has waited for a job.
    idle_us: Micros,
}

pub struct MakePage(Box<ScanShare>, ScanPlace);

impl Task for MakePage {
    type Outcome = (Box<ScanShare>, ScanPlace, Made);

    const IS_BACKGROUND: bool = true;

    fn is_patient(&self) -> bool {
        true
    }

    fn run(mut self, _: &Progress, work_ns: &mut u64) -> Self::Outcome {
        let made = self.0.page(self.1);
        *work_ns += made.as_ref().map_or(0, |(bytes, _)| bytes.len() as u64 * WORK_NS_PER_BYTE);
        (self.0, self.1, made)
    }
}

impl KeptExtract {
    /// Tells whether more may be asked for.
    fn send(&mut self, cx: &mut Context, ((node, id), cell): (Scanner, CellId), place: ScanPlace, made: Made) -> bool {
        let has_more = made.as_ref().is_ok_and(|(_, next)| next.is_some() || place != ScanPlace::default());
        let page =
            |(bytes, next)| ScanReply::Page(ScanPage { wave: self.wave, time_ms: self.time_ms, place, next, bytes });
        cx.send(node, Message::Scanned(id, cell, made.map_or_else(ScanReply::Failed, page)));
        self.wanted.take_if(|wanted| *wanted == place);
        (self.sent, self.idle_us) = (Some((place, cx.mono_us())), cx.mono_us());
        has_more
    }
}

impl Extracts {
    /// Tells whether it has the share. Without a wave, that of any will do.
    pub fn on_wanted(&mut self, cx: &Context, key: (Scanner, CellId), wave: Option<Wave>, place: ScanPlace) -> bool {
        let Some(kept) = self.0.get_mut(&key).filter(|kept| wave.is_none_or(|wave| wave == kept.wave)) else {
            return false;
        };
        let is_on_its_way = |(sent, then_us)| sent == place && cx.bus.net.is_sending(key.0.0, Class::Bulk, then_us);
        (kept.wanted, kept.heard_us) = (Some(place).filter(|_| !kept.sent.is_some_and(is_on_its_way)), cx.mono_us());
        true
    }

    pub fn keep(&mut self, cx: &Context, asker: Scanner) {
        self.0.range_mut((asker, 0)..=(asker, CellId::MAX)).for_each(|(_, kept)| kept.heard_us = cx.mono_us());
    }

    pub fn forget(&mut self, cx: &mut Context, asker: Scanner) {
        self.drop_where(cx, |&(own, _), _| own == asker);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let now_us = cx.mono_us();
        self.drop_where(cx, |_, kept| now_us > kept.heard_us + LASTING_US);
    }

    /// A share may be the last to hold much memory.
    fn drop_where(&mut self, cx: &mut Context, is_over: impl FnMut(&(Scanner, CellId), &mut KeptExtract) -> bool) {
        let over = Vec::from_iter(self.0.extract_if(.., is_over));
        if !over.is_empty() {
            cx.work(Discard(Box::new(over)));
        }
    }

    /// Those that have waited longest, as far as there are jobs to spare.
    fn series_in_turn(&self) -> Vec<(Scanner, CellId)> {
        let series = || self.0.iter().filter(|(_, kept)| kept.is_series);
        let spare = SERIES_JOBS_MAX.saturating_sub(series().filter(|(_, kept)| kept.share.is_err()).count());
        let waiting = series().filter(|(_, kept)| spare > 0 && kept.share.is_ok() && kept.wanted.is_some());
        let mut waiting = Vec::from_iter(waiting.map(|(&key, kept)| (kept.idle_us, key)));
        waiting.sort_unstable();
        waiting.into_iter().take(spare).map(|(_, key)| key).collect()
    }

    /// An author's code has hung or crashed in this job, and would do so again.
    pub fn on_stuck(&mut self, job: JobId, cause: &str) {
        for kept in self.0.values_mut().filter(|kept| kept.share.as_ref().err() == Some(&job)) {
            (kept.share, kept.is_series) = (Ok(ScanShare::Made(Err(cause.into())).into()), false);
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        let turns = self.series_in_turn();
        self.0.retain(|&key, kept| {
            let may_start = kept.share.is_ok() && (!kept.is_series || turns.contains(&key));
            let Some(place) = kept.wanted.filter(|_| may_start) else { return true };
            let Ok(share) = std::mem::replace(&mut kept.share, Err(JobId(0))) else { return true };
            if let ScanShare::Made(made) = *share {
                return kept.send(cx, key, place, made);
            }
            kept.share = Err(cx.work(MakePage(share, place)));
            true
        });
    }

    /// The asker is told that the share is lost when it asks again.
    pub fn on_page_lost(&mut self, job: JobId) {
        self.0.retain(|_, kept| kept.share.as_ref().err() != Some(&job));
    }

    pub fn on_made(&mut self, cx: &mut Context, job: JobId, (share, place, made): (Box<ScanShare>, ScanPlace, Made)) {
        let Some((&key, kept)) = self.0.iter_mut().find(|(_, kept)| kept.share.as_ref().err() == Some(&job)) else {
            cx.work(Discard(share));
            return;
        };
        kept.share = Ok(share);
        if !kept.send(cx, key, place, made) {
            self.drop_where(cx, |&own, _| own == key);
        }
    }
}
