//! Frames with too many keys to encode at once, whatever protocol they are for.

use crate::access::censor::Censor;
use crate::scanning::{self, Scan};
use crate::selecting::{self, Patterns};
use crate::serving::aside_if;
use crate::sieve::Sieve;
use crate::{Handle, SharedFrame};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use std::sync::Arc;
use wavefront_core::history::{Inquiry, Scanned};
use wavefront_core::{Frame, Refusal, Selection, Wave};
use wavefront_graph::{KeyDelta, SignalId, Value};

/// Of keys in binary, which make about three times as much JSON.
const PART_BYTES: usize = 256 << 10;
/// A read of signals that expect more keys than this is a scan. Others share the hub's snapshots, and come sooner.
const FEW_KEYS_MAX: u64 = 50_000;

/// Some values of a frame. A signal with `per` may go on in the next part, with other keys.
pub struct Part {
    pub frame: Frame,
    pub has_more: bool,
}

pub type Parts = BoxStream<'static, Result<Part, Refusal>>;

pub enum Read {
    Whole(Arc<SharedFrame>),
    InParts(Parts),
}

impl Read {
    pub async fn through(self, sieve: Option<Sieve>) -> Self {
        match (self, sieve) {
            (read, None) => read,
            (Self::Whole(frame), Some(sieve)) => Self::Whole(sieve.sift_shared(frame).await),
            (Self::InParts(parts), Some(sieve)) => {
                let sift = move |part: Part| {
                    let sieve = sieve.clone();
                    aside_if(true, move || Ok(Part { frame: sieve.sift(&part.frame), ..part }))
                };
                Self::InParts(parts.and_then(sift).boxed())
            }
        }
    }
}

pub fn is_large(frame: &Frame) -> bool {
    frame.key_bytes() > PART_BYTES
}

/// Only the last part tells what was removed.
pub fn split(whole: Arc<SharedFrame>) -> Parts {
    let mut next = Some(Default::default());
    let parts = std::iter::from_fn(move || {
        let values;
        (values, next) = whole.part(next?, PART_BYTES);
        let removed = if next.is_some() { vec![] } else { whole.removed.clone() };
        let frame = Frame { program: whole.program.clone(), values, removed, ..**whole };
        Some(Ok(Part { frame, has_more: next.is_some() }))
    });
    stream::iter(parts).boxed()
}

/// The selection of a read, if that is to be a scan.
pub async fn to_scan(
    handle: &Handle,
    patterns: &Patterns,
    keys: &[u64],
    at: Option<Wave>,
) -> Result<Option<Selection>, Refusal> {
    if !keys.is_empty() || at.is_some() || !handle.program()?.graph().has_keys() {
        return Ok(None);
    }
    let selection = selecting::select(handle, patterns.clone(), false).await?;
    let spaces = selection.signals.iter().filter_map(|&signal| selection.program.graph().space(signal));
    let expected = spaces.fold(0, |keys: u64, space| keys.saturating_add(space.expected));
    Ok((expected > FEW_KEYS_MAX).then_some(selection))
}

/// One snapshot, and the selection in the graph of its wave.
pub async fn read(
    handle: &Handle,
    patterns: Patterns,
    keys: Vec<u64>,
    at: Option<Wave>,
) -> Result<(Selection, Read), Refusal> {
    let mut tries = 0;
    while let Some(selection) = to_scan(handle, &patterns, &keys, at).await? {
        if let Some(scan) =
            scanning::begin(handle, &selection.program, Inquiry::Values(selection.clone()), &mut tries).await?
        {
            let parts = handle.censor.iter().cloned().fold(of_scan(scan, &selection), censored);
            return Ok((selection, Read::InParts(parts)));
        }
    }
    let (selection, frame) = selecting::read(handle, patterns, keys, at, None).await?;
    Ok((selection, if is_large(&frame) { Read::InParts(split(frame)) } else { Read::Whole(frame) }))
}

fn censored(parts: Parts, censor: Censor) -> Parts {
    let shown = move |Part { frame, has_more }| {
        let censor = censor.clone();
        aside_if(true, move || Ok(Part { frame: censor.frame(&frame).unwrap_or(frame), has_more }))
    };
    parts.and_then(shown).boxed()
}

fn of_scan(Scan { wave, time_ms, pages }: Scan, selection: &Selection) -> Parts {
    let program = selection.program.clone();
    let parts = move |scanned: Scanned| {
        let mut all = Vec::from_iter(scanned.values()).into_iter().peekable();
        let (program, has_more) = (program.clone(), scanned.more.is_some());
        stream::iter(std::iter::from_fn(move || {
            let (program, values) = (program.clone(), once_each(all.next()?));
            let frame = Frame { program, wave, time_ms, clock_ms: None, snapshot: true, values, removed: vec![] };
            Some(Ok(Part { frame, has_more: has_more || all.peek().is_some() }))
        }))
    };
    pages.map_ok(parts).try_flatten().boxed()
}

/// A page may have several parts of one signal.
fn once_each(values: Vec<(SignalId, Value)>) -> Vec<(SignalId, Value)> {
    let join = |alike: &[(SignalId, Value)]| match alike {
        [one] => one.clone(),
        _ => {
            let deltas =
                alike.iter().filter_map(|(_, value)| if let Value::Keys(keys) = value { Some(keys) } else { None });
            (alike[0].0, Value::Keys(KeyDelta::joined(deltas)))
        }
    };
    values.chunk_by(|one, next| one.0 == next.0).map(join).collect()
}
