//! A *scan* reads much from the cells, all of one wave, and only as fast as its client takes it.
//!
//! Each runner sets its share aside after that wave, and makes a page whenever it is asked for one. Twins make the
//! same pages, so a scan goes on with the other when one fails.

use super::stream::Course;
use crate::program::plan::CellId;
use crate::types::Wave;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use wavefront_graph::{GapQuery, PagePlace, SeriesQuery, SignalId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sought {
    Series(SeriesQuery),
    /// All keys of these signals, which are rising.
    Values(Arc<[SignalId]>),
    /// What these signals have set aside.
    SetAside(Arc<[SignalId]>),
    /// From version 6 on.
    Gaps(SeriesQuery, GapQuery),
}

impl Sought {
    pub fn rows_of(query: &SeriesQuery) -> Self {
        query.gaps.map_or_else(|| Self::Series(query.clone()), |gaps| Self::Gaps(query.clone(), gaps))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanId {
    pub token: u64,
    /// Each try is for another wave.
    pub attempt: u32,
}

/// Of a page among those of one cell. The first has the default.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPlace {
    /// The pages of all cells reach the client in rising rank. That keeps the keys of each signal together.
    pub rank: u32,
    pub page: PagePlace,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum ScanRequest {
    /// Also asks for the first page.
    Open(Box<Order>),
    Page {
        cell: CellId,
        wave: Wave,
        place: ScanPlace,
    },
    /// Its client is still reading.
    Keep,
    End,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub course: Course,
    pub cell: CellId,
    pub sought: Sought,
    pub wave: Wave,
    /// Otherwise any later wave will do.
    pub is_exact: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum ScanReply {
    Page(ScanPage),
    /// The runner is past the wave, and has reached this one.
    Passed(Wave),
    /// This node has nothing of that wave.
    Lost,
    Failed(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ScanPage {
    pub wave: Wave,
    pub time_ms: u64,
    pub place: ScanPlace,
    pub next: Option<ScanPlace>,
    pub bytes: Bytes,
}
