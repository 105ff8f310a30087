//! A scan as a server sees it: pages that are fetched only as the client takes them.

use crate::Handle;
use crate::serving::in_time;
use crate::shares::{self, Place};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use std::sync::Arc;
use std::time::Duration;
use tokio::task::JoinHandle;
use wavefront_core::history::{Finding, Inquiry, Scanned};
use wavefront_core::{Program, Refusal, Wave};

/// How many changes of the graph a scan outlasts before its first page.
const TRIES_MAX: usize = 4;
const KEEP_EVERY: Duration = Duration::from_secs(15);

pub struct Scan {
    pub wave: Wave,
    pub time_ms: u64,
    pub pages: BoxStream<'static, Result<Scanned, Refusal>>,
}

/// Keeps a scan however slowly its client reads. Ends it once that has gone, since the cells keep their state for it.
struct Rest {
    handle: Handle,
    scan: Option<u64>,
    keeper: Option<JoinHandle<()>>,
    _places: Vec<Place>,
}

impl Rest {
    fn new(handle: &Handle, scan: Option<u64>, places: Vec<Place>) -> Self {
        let keep = async |handle: Handle, scan| loop {
            tokio::time::sleep(KEEP_EVERY).await;
            handle.tell(Inquiry::Keep(scan));
        };
        let keeper = scan.map(|scan| tokio::spawn(keep(handle.clone(), scan)));
        Self { handle: handle.clone(), scan, keeper, _places: places }
    }
}

impl Drop for Rest {
    fn drop(&mut self) {
        self.keeper.iter().for_each(JoinHandle::abort);
        self.scan.into_iter().for_each(|scan| self.handle.tell(Inquiry::GiveUp(scan)));
    }
}

async fn ask(handle: &Handle, inquiry: Inquiry) -> Result<Scanned, Refusal> {
    match in_time(handle.inquire(inquiry)).await? {
        Finding::Scanned(scanned) => Ok(scanned),
        _ => unreachable!("the node answers each inquiry in kind"),
    }
}

/// Gives `None` if the inquiry, which is of this program, should be made anew with the one in force.
pub async fn begin(
    handle: &Handle,
    program: &Arc<Program>,
    inquiry: Inquiry,
    tries: &mut usize,
) -> Result<Option<Scan>, Refusal> {
    *tries += 1;
    let places = shares::admit(handle.holder.as_deref(), inquiry.costs())?;
    let first = match ask(handle, inquiry).await {
        Err(_) if *tries < TRIES_MAX && handle.program()? != *program => return Ok(None),
        first => handle.stand_by(program, first).await?,
    };
    let (wave, time_ms) = (first.wave, first.time_ms);
    let rest = stream::try_unfold(Rest::new(handle, first.more, places), async |mut rest| {
        let Some(scan) = rest.scan else { return Ok(None) };
        let next = ask(&rest.handle, Inquiry::GoOn(scan)).await?;
        rest.scan = next.more;
        Ok(Some((next, rest)))
    });
    Ok(Some(Scan { wave, time_ms, pages: stream::iter([Ok(first)]).chain(rest.into_stream()).boxed() }))
}
