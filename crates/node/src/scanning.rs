//! A scan as a server sees it: pages that are fetched only as the client takes them.

use crate::Handle;
use crate::serving::in_time;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use std::sync::Arc;
use wavefront_core::history::{Finding, Inquiry, Scanned};
use wavefront_core::{Program, Refusal, Wave};

/// How many changes of the graph a scan outlasts before its first page.
const TRIES_MAX: usize = 4;

pub struct Scan {
    pub wave: Wave,
    pub time_ms: u64,
    pub pages: BoxStream<'static, Result<Scanned, Refusal>>,
}

/// Ends a scan whose client has gone, since the cells keep their state of its wave for it.
struct Rest(Handle, Option<u64>);

impl Drop for Rest {
    fn drop(&mut self) {
        self.1.into_iter().for_each(|scan| self.0.give_up(scan));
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
    let first = match ask(handle, inquiry).await {
        Err(_) if *tries < TRIES_MAX && handle.program()? != *program => return Ok(None),
        first => handle.stand_by(program, first).await?,
    };
    let (wave, time_ms) = (first.wave, first.time_ms);
    let rest = stream::try_unfold(Rest(handle.clone(), first.more), async |mut rest| {
        let Some(scan) = rest.1 else { return Ok(None) };
        let next = ask(&rest.0, Inquiry::GoOn(scan)).await?;
        rest.1 = next.more;
        Ok(Some((next, rest)))
    });
    Ok(Some(Scan { wave, time_ms, pages: stream::iter([Ok(first)]).chain(rest.into_stream()).boxed() }))
}
