//! A signal's past as rows, whatever protocol asks for them.

use crate::Handle;
use crate::access::censor::Censor;
use crate::access::{Caller, Denial};
use crate::scanning::{self, Scan};
use crate::serving::{FEW_SIGNALS_MAX, aside_if};
use crate::shares::{MEMORY, Place};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use std::ops::Range;
use wavefront_core::history::{Inquiry, Scanned};
use wavefront_core::{Program, Refusal, Wave};
use wavefront_graph::{Gathering, RowPage, SeriesQuery};

/// Opening or printing more would hold up other clients.
const FEW_BYTES_MAX: usize = 64 << 10;
const FEW_ROWS_MAX: usize = 4096;

type RowPages = BoxStream<'static, Result<RowPage, Refusal>>;

#[derive(Clone)]
pub struct Asked {
    pub signal: String,
    pub key: Option<u64>,
    pub times: Range<u64>,
    pub sort: Sort,
}

#[derive(Clone, Copy)]
pub enum Sort {
    Series { step_ms: Option<u64> },
    Gaps { every_ms: Option<u64> },
}

pub struct Series {
    pub wave: Wave,
    /// Otherwise its pages have at most one key between them.
    pub is_by_key: bool,
    pub pages: RowPages,
}

impl Asked {
    pub fn check(&self, caller: &Caller) -> Result<(), Denial> {
        caller.check_read([self.signal.as_str()])
    }

    fn query(&self, program: &Program, censor: Option<&Censor>) -> Result<SeriesQuery, Refusal> {
        let graph = program.graph();
        if !graph.rule_set().is_spoken() {
            return Err(Refusal::Unavailable(wavefront_core::RULES_UNRAISED.into()));
        }
        let unknown = || Refusal::Invalid(format!("the graph has no signal {:?}", self.signal));
        let signal = graph.find(&self.signal).ok_or_else(unknown)?;
        if graph.keeps_names(signal) {
            return Err(invalid(format!("{:?} keeps names, which have no times: read it instead", self.signal)));
        }
        match self.sort {
            Sort::Series { step_ms } => SeriesQuery::new(graph, signal, self.key, self.times.clone(), step_ms)
                .map_err(|refusal| censor.and_then(|it| it.refusal_of_series(graph, signal)).unwrap_or(refusal)),
            Sort::Gaps { every_ms } => SeriesQuery::for_gaps(graph, signal, self.key, self.times.clone(), every_ms),
        }
        .map_err(invalid)
    }
}

pub async fn read(handle: &Handle, asked: Asked) -> Result<Series, Refusal> {
    let mut tries = 0;
    loop {
        let program = handle.program()?;
        // It goes through all upstream of a level.
        let (graph, (own, of, censor)) = (program.graph(), (asked.clone(), program.clone(), handle.censor.clone()));
        let is_long = graph.len() > FEW_SIGNALS_MAX && graph.find(&asked.signal).is_some_and(|id| !graph.is_source(id));
        let query = handle.stand_by(&program, aside_if(is_long, move || own.query(&of, censor.as_ref())).await).await?;
        let inquiry = Inquiry::Series(program.clone(), query.clone());
        let Some(Scan { wave, pages, .. }) = scanning::begin(handle, &program, inquiry, &mut tries).await? else {
            continue;
        };
        let mut pages = pages.and_then(open).try_flatten().boxed();
        if query.is_scattered {
            pages = gather(pages, Gathering::new(&query, graph), MEMORY.empty_place(handle.holder.as_deref())).await?;
        }
        if let Some(censor) = handle.censor.clone() {
            let (graph, signal) = (graph.clone(), query.signal);
            let censored = move |mut page| {
                censor.rows(&graph, signal, &mut page);
                page
            };
            pages = pages.map_ok(censored).boxed();
        }
        return Ok(Series { wave, is_by_key: query.is_by_key(graph), pages });
    }
}

async fn gather(mut pages: RowPages, mut gathering: Gathering, mut place: Place) -> Result<RowPages, Refusal> {
    while let Some(page) = pages.try_next().await? {
        gathering = aside_if(true, move || gathering.add(page).map(|()| gathering)).await.map_err(invalid)?;
        place.hold_bytes(gathering.bytes())?;
    }
    let next = move || {
        let _held = &place;
        gathering.next_page().map(Ok)
    };
    Ok(stream::iter(std::iter::from_fn(next)).boxed())
}

fn invalid(error: impl ToString) -> Refusal {
    Refusal::Invalid(error.to_string())
}

async fn open(scanned: Scanned) -> Result<impl futures_util::Stream<Item = Result<RowPage, Refusal>>, Refusal> {
    let unreadable = || Refusal::Unavailable("a node has sent rows that cannot be read".into());
    let is_long = scanned.bytes() > FEW_BYTES_MAX;
    let pages = move || Vec::from_iter(scanned.rows().map(|page| page.ok_or_else(unreadable)));
    Ok(stream::iter(aside_if(is_long, pages).await))
}

pub fn is_long(page: &RowPage) -> bool {
    page.row_count() > FEW_ROWS_MAX
}
