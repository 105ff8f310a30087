//! Measures the node by its inputs and outputs, with the times that the driver has read anyway.

use super::METERS;
use rustc_hash::FxHashMap;
use wavefront_core::{DiskOp, FileOp, Input, Micros, Output, Refusal, Reply, Request, RequestId};

#[derive(Default)]
pub struct Tap {
    /// When each open write came.
    writes: FxHashMap<RequestId, Micros>,
    append_us: Micros,
}

impl Tap {
    pub fn on_input(&mut self, input: &Input, now_us: Micros) {
        match input {
            Input::Packet { bytes, .. } => METERS.received_bytes.inc_by(bytes.len() as u64),
            Input::Appended(Ok(())) => METERS.syncs.observe(seconds(now_us - self.append_us)),
            Input::Done(done) => METERS.work_s.inc_by(seconds(done.took_us)),
            Input::Request { id, request: Request::Write(_) | Request::WriteMany(_) } => {
                _ = self.writes.insert(*id, now_us)
            }
            Input::Cancel(id) => _ = self.writes.remove(id),
            _ => {}
        }
    }

    pub fn on_output(&mut self, output: &Output, now_us: Micros) {
        match output {
            Output::Send { parts, .. } => METERS.sent_bytes.inc_by(parts.iter().map(|part| part.len() as u64).sum()),
            Output::Disk(DiskOp::Append { bytes, .. }) => {
                self.append_us = now_us;
                METERS.synced_bytes.inc_by(bytes.len() as u64);
            }
            Output::Disk(DiskOp::File(FileOp::Put(files))) => {
                METERS.cold_bytes.inc_by(files.iter().map(|(_, bytes)| bytes.len() as u64).sum())
            }
            Output::Reply { id, reply } => self.on_reply(*id, reply, now_us),
            Output::Event(event) => METERS.events.with_label_values(&[event.name]).inc(),
            _ => {}
        }
    }

    fn on_reply(&mut self, id: RequestId, reply: &Reply, now_us: Micros) {
        match (self.writes.remove(&id), reply) {
            (_, Reply::Refused(refusal)) => count_refusal(refusal),
            (Some(since_us), Reply::Written(outcomes)) => {
                let refusals = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
                count_saved(
                    outcomes.len() - refusals.inspect(|refusal| count_refusal(refusal)).count(),
                    now_us - since_us,
                );
            }
            (Some(since_us), _) => count_saved(1, now_us - since_us),
            _ => {}
        }
    }
}

fn count_saved(batches: usize, took_us: Micros) {
    if batches > 0 {
        METERS.batches.inc_by(batches as u64);
        METERS.writes.observe(seconds(took_us));
    }
}

pub fn count_refusal(refusal: &Refusal) {
    METERS.refusals.with_label_values(&[crate::http::status_and_code(refusal).1]).inc();
}

/// Counted, for a request that is refused before it reaches the node's thread or the hub.
pub fn overloaded() -> Refusal {
    count_refusal(&Refusal::Overloaded);
    Refusal::Overloaded
}

/// Likewise, for a reader.
pub fn too_many_readers() -> Refusal {
    count_refusal(&Refusal::TooManyReaders);
    Refusal::TooManyReaders
}

fn seconds(span_us: Micros) -> f64 {
    span_us as f64 / 1e6
}
