//! What passes between a client and a node's driver.

use crate::check::Asked;
use crate::editions::{Editions, OPERATOR, SPARE};
use crate::random::mix;
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use wavefront_core::history::Inquiry;
use wavefront_core::{
    Apply, Batch, Command, Frame, HubInput, Input, Program, Reading, Reply, Request, RequestId, Selection, Start, Wave,
};
use wavefront_graph::{SignalId, Update, Value};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) enum Call {
    Write {
        writer: Rc<str>,
        seq: u64,
        updates: Rc<[Update]>,
    },
    Read {
        signals: Arc<[SignalId]>,
        at: Option<Wave>,
    },
    Subscribe {
        signals: Arc<[SignalId]>,
        start: Start,
        quiet_ms: u64,
    },
    Command(Command),
    Inquire(Inquiry),
    Series(Asked),
    Scan(Arc<[String]>),
    Apply(Apply),
    ChangeLog,
    #[cfg(feature = "rehearsal")]
    Raise(wavefront_core::Version),
    Cancel,
}

impl Call {
    /// Does the driver's part. Returns nothing if that takes a program and the node has announced none that fits.
    pub fn into_inputs(
        self,
        id: RequestId,
        program: Option<&Arc<Program>>,
        editions: &Editions,
    ) -> Option<(Option<Input>, Option<HubInput>)> {
        let for_hub = |reading| Some((None, Some(HubInput::Request { id, reading, holder: None })));
        let select = |signals: Arc<[SignalId]>| {
            let names = signals.iter().map(|&signal| editions.name(signal).to_string());
            let patterns = names.chain(editions.later_names.iter().cloned()).collect();
            Some(Selection::lenient(program?.clone(), patterns).with_keys(editions.keys_of_reader(&signals)))
        };
        let request = match self {
            Self::Write { writer, seq, updates } => Request::Write(pack(program?, editions, &writer, seq, &updates)),
            Self::Read { signals, at } => return for_hub(Reading::Read { signals: select(signals)?, at }),
            Self::Subscribe { signals, start, quiet_ms } => {
                return for_hub(Reading::Subscribe { signals: select(signals)?, start, quiet_ms, sieve: 0 });
            }
            Self::Command(command) => Request::Command(command),
            Self::Inquire(inquiry) => Request::Inquire(inquiry),
            Self::Series(asked) => Request::Inquire(Inquiry::Series(program?.clone(), asked.query(program?.graph())?)),
            Self::Scan(names) => Request::Inquire(Inquiry::Values(Selection::lenient(program?.clone(), names))),
            Self::Apply(apply) => Request::Apply(apply, Some(OPERATOR.into())),
            Self::ChangeLog => Request::ChangeLog,
            #[cfg(feature = "rehearsal")]
            Self::Raise(version) => Request::Raise(version),
            Self::Cancel => return Some((Some(Input::Cancel(id)), Some(HubInput::Cancel(id)))),
        };
        Some((Some(Input::Request { id, request }), None))
    }
}

/// Goes by the sources' names, as a driver does.
fn pack(program: &Program, editions: &Editions, writer: &str, seq: u64, updates: &[Update]) -> Batch {
    if program.graph_id() == editions.graphs[0].1 && updates.iter().all(|update| update.source != SPARE) {
        return program.batch(writer, seq, updates);
    }
    let named: Vec<_> = updates.iter().map(|update| (editions.name(update.source), update.clone())).collect();
    program.batch_by_name(writer, seq, &named).unwrap_or_else(|_| program.misfit(writer, seq, &named))
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Write { seq, updates, .. } => write!(f, "write: seq {seq}, {} updates", updates.len()),
            Self::Read { signals, at } => write!(f, "read: {} signals at {at:?}", signals.len()),
            Self::Subscribe { signals, start, .. } => write!(f, "subscribe: {} signals from {start:?}", signals.len()),
            Self::Command(command) => write!(f, "command: {command:?}"),
            Self::Inquire(inquiry) => write!(f, "inquire: {inquiry:?}"),
            Self::Series(asked) => write!(f, "series: {asked:?}"),
            Self::Scan(names) => write!(f, "scan: {names:?}"),
            Self::Apply(apply) => write!(f, "apply: graph {}", apply.graph_id()),
            Self::ChangeLog => write!(f, "log of changes"),
            #[cfg(feature = "rehearsal")]
            Self::Raise(version) => write!(f, "raise: version {version}"),
            Self::Cancel => write!(f, "cancel"),
        }
    }
}

pub(crate) enum Response {
    Reply(Reply),
    Frame(Arc<Frame>),
    /// The node has a leader and no first frame yet, or it holds while a new leader takes over.
    Working,
    /// The connection broke or was refused.
    Lost,
}

impl Response {
    /// For the trace's hash.
    pub fn digest(&self) -> u64 {
        let value_bits = |value: &Value| match value {
            Value::Int(int) => *int as u64,
            Value::Float(float) => float.to_bits(),
            Value::Bool(bool) => u64::from(*bool),
            Value::Json(text) | Value::Error(text) => xxh3_64(text.as_bytes()),
            Value::Keys(keys) => xxh3_64(keys.as_bytes()),
        };
        match self {
            Self::Reply(Reply::Saved(receipt)) => mix(mix(receipt.wave, receipt.time_ms), receipt.index.into()),
            Self::Frame(frame) => {
                let values = frame.values.iter().map(|(signal, value)| mix(signal.0.into(), value_bits(value)));
                values.fold(mix(frame.wave << 1 | u64::from(frame.snapshot), frame.time_ms), mix)
            }
            other => xxh3_64(other.to_string().as_bytes()),
        }
    }
}

impl fmt::Display for Response {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Reply(Reply::Saved(receipt)) => write!(f, "saved: wave {}, index {}", receipt.wave, receipt.index),
            Self::Frame(frame) => {
                let kind = if frame.snapshot { "snapshot" } else { "frame" };
                write!(f, "{kind}: wave {}, {} values", frame.wave, frame.values.len())
            }
            Self::Reply(Reply::Written(outcomes)) => write!(f, "written: {outcomes:?}"),
            Self::Reply(Reply::Applied(wave, _)) => write!(f, "applied: wave {wave}"),
            Self::Reply(Reply::ChangeLog(_)) => write!(f, "log of changes"),
            Self::Reply(Reply::Found(finding)) => write!(f, "found: {finding}"),
            Self::Reply(Reply::Done) => write!(f, "done"),
            Self::Reply(Reply::Refused(refusal)) => write!(f, "refused: {refusal:?}"),
            Self::Working => write!(f, "working"),
            Self::Lost => write!(f, "connection lost"),
        }
    }
}
