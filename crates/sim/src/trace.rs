//! The record of a run: always a hash, and on request a log to read and a timeline for Perfetto.

use crate::random::mix;
use crate::time::{Micros, seconds};
use std::fmt;
use std::io::{self, Write};

/// Who did something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Actor {
    World,
    Node(usize),
    Client(usize),
}

impl Actor {
    /// The process and thread under which Perfetto shows the actor.
    fn track(self) -> (u64, u64) {
        match self {
            Self::World => (1, 1),
            Self::Node(node) => (2, 1_000_000 + node as u64),
            Self::Client(client) => (3, 2_000_000 + client as u64),
        }
    }
}

impl fmt::Display for Actor {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&match self {
            Self::World => "sim".to_string(),
            Self::Node(node) => format!("n{node}"),
            Self::Client(client) => format!("c{client}"),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Fault,
    Event,
    Send,
    Receive,
    Timer,
    Disk,
    Work,
    Request,
    Reply,
}

/// How much a log tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Faults, and the events that nodes log.
    Events,
    /// Also clients' requests and their replies.
    Clients,
    /// Also packets, timers, disk operations and reactor work.
    Packets,
}

impl Kind {
    fn detail(self) -> Detail {
        match self {
            Self::Fault | Self::Event => Detail::Events,
            Self::Request | Self::Reply => Detail::Clients,
            _ => Detail::Packets,
        }
    }
}

/// Where a run tells its story. The choice has no effect on the run.
#[derive(Default)]
pub struct Watch<'a> {
    pub log: Option<(Detail, &'a mut dyn Write)>,
    /// Gets everything, in the JSON trace format that <https://ui.perfetto.dev> opens.
    pub timeline: Option<&'a mut dyn Write>,
    /// Ends the run at this many simulated seconds, and reports the nodes' status then.
    pub until: Option<f64>,
}

impl<'a> Watch<'a> {
    /// The same, for a shorter time. A `&mut dyn Write` does not shorten by itself inside a struct.
    pub(crate) fn reborrow<'b>(self) -> Watch<'b>
    where
        'a: 'b,
    {
        let log = self.log.map(|(detail, log)| (detail, log as &mut dyn Write));
        Watch { log, timeline: self.timeline.map(|timeline| timeline as &mut dyn Write), until: self.until }
    }
}

pub(crate) struct Trace<'a> {
    pub hash: u64,
    pub records: u64,
    watch: Watch<'a>,
    /// Tracks that the timeline has named.
    tracks: std::collections::BTreeSet<(u64, u64)>,
    failure: Option<io::Error>,
}

impl<'a> Trace<'a> {
    pub fn new(watch: Watch<'a>) -> Self {
        Self { hash: 0, records: 0, watch, tracks: Default::default(), failure: None }
    }

    /// `facts` go into the hash. `text` is called only if somebody is watching.
    #[inline]
    pub fn record(&mut self, at: Micros, actor: Actor, kind: Kind, facts: [u64; 2], text: impl FnOnce() -> String) {
        self.records += 1;
        let who_and_what = actor.track().1 << 8 | kind as u64;
        self.hash = [at, who_and_what, facts[0], facts[1]].into_iter().fold(self.hash, mix);
        let logged = self.watch.log.as_ref().is_some_and(|(detail, _)| kind.detail() <= *detail);
        if (logged || self.watch.timeline.is_some())
            && let Err(error) = self.tell(at, actor, kind, logged, &text())
        {
            self.watch = Watch::default();
            self.failure = Some(error);
        }
    }

    fn tell(&mut self, at: Micros, actor: Actor, kind: Kind, logged: bool, text: &str) -> io::Result<()> {
        if let Some((_, log)) = self.watch.log.as_mut().filter(|_| logged) {
            writeln!(log, "{:>11.6} {actor:<4} {text}", seconds(at))?;
        }
        let Some(timeline) = &mut self.watch.timeline else { return Ok(()) };
        let (pid, tid) = actor.track();
        let opening = if self.tracks.is_empty() { "[" } else { "," };
        let mut entries = Vec::new();
        if self.tracks.insert((pid, tid)) {
            let group = ["faults", "nodes", "clients"][pid as usize - 1];
            for (what, name) in [("process_name", group), ("thread_name", &actor.to_string())] {
                entries
                    .push(serde_json::json!({"ph": "M", "name": what, "pid": pid, "tid": tid, "args": {"name": name}}));
            }
        }
        let name = text.split(':').next();
        let scope = if kind == Kind::Fault { "g" } else { "t" };
        entries.push(serde_json::json!({
            "ph": "i", "s": scope, "ts": at, "pid": pid, "tid": tid, "cat": format!("{kind:?}"), "name": name,
            "args": {"text": text, "hash": format!("{:016x}", self.hash)},
        }));
        let entries: Vec<String> = entries.iter().map(ToString::to_string).collect();
        writeln!(timeline, "{opening}{}", entries.join("\n,"))
    }

    pub fn finish(&mut self) -> io::Result<()> {
        if let Some(timeline) = &mut self.watch.timeline {
            writeln!(timeline, "]")?;
            timeline.flush()?;
        }
        if let Some((_, log)) = &mut self.watch.log {
            log.flush()?;
        }
        self.failure.take().map_or(Ok(()), Err)
    }
}
