//! What clients ask about the past, and what they are told.

use super::Selection;
use super::cursor::Cursor;
use super::scan::Sought;
use super::selection::ByCell;
use super::state::Hash;
use crate::program::plan::CellId;
use crate::program::{Program, codec};
use crate::types::{Moment, Wave, json};
use bytes::Bytes;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use wavefront_graph::{
    Aside, Cause, Holders, Quality, Revision, RowPage, RuleSet, SeriesQuery, SetAside, SignalId, Value,
};

#[derive(Clone, Debug)]
pub enum Inquiry {
    Explain {
        signal: String,
        /// A signal with `per` needs one.
        key: Option<u64>,
        wave: Wave,
    },
    /// Explains the signal's last change up to this wave or the present. If that change is gone, it explains that wave.
    ExplainLast {
        signal: String,
        key: Option<u64>,
        through: Option<Wave>,
    },
    /// The last wave that is not after this time.
    WaveAt(u64),
    /// The first page of an archive that covers the waves in `after + 1..=to`. The defaults are the oldest that is kept, and the present.
    Export {
        after: Option<Wave>,
        to: Option<Wave>,
    },
    /// The first page of an archive of the present alone. It leaves out the chunks with these hashes.
    Backup(Arc<FxHashSet<Hash>>),
    NextPage(Box<Cursor>),
    /// The readings that these signals have set aside up to the present. In a graph with keys, which no node may have
    /// room to replay, the answer is a scan.
    SetAside(Selection),
    /// The first pages of a series, as fresh as a read.
    Series(Arc<Program>, SeriesQuery),
    /// The same for the values of all keys.
    Values(Selection),
    /// These three name a scan that has [more](Scanned::more).
    GoOn(u64),
    GiveUp(u64),
    /// Its client is still reading the last pages.
    Keep(u64),
}

/// What a node has only so many of for inquiries.
#[derive(Clone, Copy)]
pub enum Cost {
    Scan,
    /// It reads several cells, and each keeps its state of one wave in memory.
    WideScan,
    /// It may hold a copy of the whole graph's state.
    Replay,
}

impl Cost {
    pub const ALL: [Self; 3] = [Self::Scan, Self::WideScan, Self::Replay];

    pub const fn limit(self) -> usize {
        match self {
            Self::Scan => 4096,
            Self::WideScan => 32,
            Self::Replay => 16,
        }
    }
}

/// What a scan seeks in each cell of a program.
type ScanOrders<'a> = (&'a Arc<Program>, Vec<(CellId, Sought)>);

impl Inquiry {
    /// `None` unless it opens a scan of the cells' present state.
    pub(crate) fn orders(&self) -> Option<ScanOrders<'_>> {
        let of =
            |cells: ByCell, sought: fn(_) -> Sought| cells.into_iter().map(|(cell, own)| (cell, sought(own))).collect();
        Some(match self {
            Self::Series(program, query) if let Holders::Owners(holders) = query.holders(program.graph()) => {
                let cells = BTreeSet::from_iter(holders.into_iter().map(|holder| program.cell_of(holder)));
                (program, cells.into_iter().map(|cell| (cell, Sought::rows_of(query))).collect())
            }
            Self::Values(selection) => (&selection.program, of(selection.by_cell(), Sought::Values)),
            Self::SetAside(it) if it.program.graph().has_keys() => {
                (&it.program, of(it.by_every_cell(), Sought::SetAside))
            }
            _ => return None,
        })
    }

    /// Of one that names no open scan.
    pub fn costs(&self) -> &'static [Cost] {
        match self.orders() {
            Some((_, cells)) if cells.len() > 1 => &[Cost::Scan, Cost::WideScan],
            Some(_) => &[Cost::Scan],
            None => &[Cost::Replay],
        }
    }
}

#[derive(Clone, Debug)]
pub enum Finding {
    Explanation(Arc<Explanation>),
    Wave(Wave),
    Page(Page),
    SetAside(SetAsideReport),
    Scanned(Scanned),
}

impl fmt::Display for Finding {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Explanation(it) => write!(out, "{} signals explain wave {}", it.signals.len(), it.wave),
            Self::SetAside(it) => {
                write!(out, "{} signals have set readings aside by wave {}", it.signals.len(), it.wave)
            }
            Self::Scanned(it) => write!(out, "{} pages of wave {}", it.pages.len(), it.wave),
            Self::Wave(wave) => write!(out, "wave {wave}"),
            Self::Page(page) => write!(out, "a page of {} bytes", page.bytes.len()),
        }
    }
}

/// Its serde form is the JSON that clients get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation {
    pub signal: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<u64>,
    pub wave: Wave,
    pub time_ms: u64,
    pub changed: bool,
    /// The last wave up to this one in which it changed, however long ago. Of a key, only if that was found.
    pub last_change: Option<Wave>,
    /// Of a key whose last change was not found: the last wave in which it may have been.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsearched: Option<Wave>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alarm: Option<Box<Alarm>>,
    /// The signal itself, then its causes and theirs, each once.
    pub signals: Vec<Account>,
}

/// Of a reactor whose value is a bool. It is part of the reactor's state, so it outlasts the history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// They hold its limits, and are those of the crossing if there is one.
    pub params: serde_json::Value,
    /// A wave in which it had those.
    pub params_wave: Wave,
    /// Those in force, if they differ.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub present_params: Option<serde_json::Value>,
    /// If it is on.
    pub rose: Option<Moment>,
    /// If it is on or about to be, and watches one value.
    pub crossed: Option<Crossing>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crossing {
    pub wave: Wave,
    pub time_ms: u64,
    pub input: String,
    #[serde(with = "json")]
    pub value: Value,
    /// Of that wave, if it is an earlier one and is still kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub why: Option<Explanation>,
}

/// What happened to one signal in the wave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub name: String,
    /// Of a signal with `per`, if its values are those of one key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<u64>,
    pub kind: String,
    #[serde(with = "json")]
    pub before: Value,
    #[serde(with = "json")]
    pub value: Value,
    /// The inputs that changed or were written.
    pub causes: Vec<String>,
    pub steady: Vec<Steady>,
    /// A source's, in the order in which they applied.
    pub updates: Vec<Written>,
    /// How many inputs or updates the limits had no room for.
    pub left_out: usize,
}

/// An input without news.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steady {
    pub name: String,
    /// Of a signal with `per`, if its values are those of one key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<u64>,
    #[serde(with = "json")]
    pub value: Value,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    pub writer: String,
    pub seq: u64,
    /// The batch's place in the wave.
    pub index: u32,
    pub key: u64,
    #[serde(with = "json")]
    pub value: Value,
    pub at_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revision: Option<u64>,
    #[serde(default, skip_serializing_if = "Quality::is_actual")]
    pub quality: Quality,
}

impl Written {
    /// In a wave with these rules.
    pub fn new(rule_set: RuleSet, writer: String, seq: u64, index: u32, update: &wavefront_graph::Update) -> Self {
        let (&wavefront_graph::Update { key, at_ms, until_ms, .. }, value) = (update, update.written_value());
        let Revision { quality, number } = Revision::unpack(update.revision, rule_set);
        Self { writer, seq, index, key, value, at_ms, until_ms, revision: Some(number).filter(|&it| it > 0), quality }
    }
}

/// Its serde form is the JSON that clients get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetAsideReport {
    pub wave: Wave,
    /// Only those that have set some reading aside.
    pub signals: Vec<SetAsideBy>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetAsideBy {
    pub name: String,
    /// Of all time.
    pub count: u64,
    /// The latest, oldest first.
    pub readings: Vec<SetAsideReading>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetAsideReading {
    pub wave: Wave,
    pub key: u64,
    pub at_ms: u64,
    #[serde(with = "json")]
    pub value: Value,
    pub cause: Cause,
}

impl From<Aside> for SetAsideReading {
    fn from(Aside { wave, key, at_ms, value, cause }: Aside) -> Self {
        Self { wave, key, at_ms, value, cause }
    }
}

/// The next pages of a series or of values. They are opened on the client's thread.
#[derive(Clone, Debug)]
pub struct Scanned {
    pub wave: Wave,
    pub time_ms: u64,
    pub(crate) pages: Vec<Bytes>,
    pub more: Option<u64>,
}

impl Scanned {
    pub fn bytes(&self) -> usize {
        self.pages.iter().map(Bytes::len).sum()
    }

    pub fn rows(&self) -> impl Iterator<Item = Option<RowPage>> {
        self.pages.iter().map(|page| postcard::from_bytes(page).ok())
    }

    /// Cell by cell. Several may have parts of one signal.
    pub fn set_aside(&self) -> impl Iterator<Item = Option<Vec<(SignalId, SetAside)>>> {
        self.pages.iter().map(|page| postcard::from_bytes(page).ok())
    }

    /// Page by page. A signal with `per` comes any number of times in a row, each time with other keys.
    pub fn values(&self) -> impl Iterator<Item = Vec<(SignalId, Value)>> {
        self.pages.iter().map(|page| codec::changes(page).collect())
    }
}

/// The pages' bytes in a row are an [`Archive`](crate::history::Archive).
#[derive(Clone, Debug)]
pub struct Page {
    pub bytes: Bytes,
    pub next: Option<Box<Cursor>>,
}
