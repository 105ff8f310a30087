//! A signal's past as rows.

use super::cluster::Stub;
use super::parts::Messages;
use super::{Client, Error};
use std::ops::Range;
use wavefront_graph::{Gap, SeriesRow};
use wavefront_proto::{GapsRequest, KeyRows, SeriesPage, SeriesRequest};

/// A question to be [read](Self::read).
#[must_use]
pub struct SeriesRead<'a> {
    client: &'a Client,
    request: SeriesRequest,
}

/// The answer, key by key as it arrives. All of it is of one wave.
pub struct Rows {
    pub wave: u64,
    /// Whether it is of a keyed signal of which no key was named. Otherwise it has at most one list of rows.
    pub is_by_key: bool,
    /// A source's updates from before this time may be missing, since they are not kept. It is final after the last key.
    pub forgotten_until_ms: Option<u64>,
    pages: Messages<SeriesPage>,
    keys: std::vec::IntoIter<KeyRows>,
}

impl Client {
    /// A source's readings, a running total's growth or a `close`'s statements, as far as they begin in these Unix times.
    pub fn series(&self, signal: &str, times_ms: Range<u64>) -> SeriesRead<'_> {
        let Range { start: from_ms, end: to_ms } = times_ms;
        SeriesRead {
            client: self,
            request: SeriesRequest { signal: signal.into(), from_ms, to_ms, key: None, step_ms: None },
        }
    }
}

impl SeriesRead<'_> {
    pub fn key(mut self, key: impl Into<Option<u64>>) -> Self {
        self.request.key = key.into();
        self
    }

    /// Asks for a running total's growth in steps of this length. Those of 0 are left out.
    pub fn step_ms(mut self, step_ms: impl Into<Option<u64>>) -> Self {
        self.request.step_ms = step_ms.into();
        self
    }

    /// The answer is as fresh as a [read](Client::read).
    pub async fn read(self) -> Result<Rows, Error> {
        let request = &self.request;
        let call = |mut stub: Stub| Messages::begin(async move { stub.read_series(request.clone()).await });
        self.client.cluster.call_large(call).await.map(Rows::new)
    }
}

/// A question about a source's gaps, to be [read](Self::read).
#[must_use]
pub struct GapsRead<'a> {
    client: &'a Client,
    request: GapsRequest,
}

/// The answer, key by key as it arrives.
pub struct Gaps(Rows);

impl Client {
    /// The parts of these Unix times for which the keys of a source with `per` have no actual reading.
    pub fn gaps(&self, source: &str, times_ms: Range<u64>) -> GapsRead<'_> {
        let Range { start: from_ms, end: to_ms } = times_ms;
        GapsRead {
            client: self,
            request: GapsRequest { signal: source.into(), from_ms, to_ms, key: None, every_ms: None },
        }
    }
}

impl GapsRead<'_> {
    pub fn key(mut self, key: impl Into<Option<u64>>) -> Self {
        self.request.key = key.into();
        self
    }

    /// Lets a reading without an end cover at most so long.
    pub fn every_ms(mut self, every_ms: impl Into<Option<u64>>) -> Self {
        self.request.every_ms = every_ms.into();
        self
    }

    /// The answer is as fresh as a [read](Client::read).
    pub async fn read(self) -> Result<Gaps, Error> {
        let request = &self.request;
        let call = |mut stub: Stub| Messages::begin(async move { stub.read_gaps(request.clone()).await });
        self.client.cluster.call_large(call).await.map(Rows::new).map(Gaps)
    }
}

impl Gaps {
    /// All of the answer is of this wave.
    pub fn wave(&self) -> u64 {
        self.0.wave
    }

    /// The next key that has gaps, in no order, with all of them by rising time.
    pub async fn next(&mut self) -> Result<Option<(u64, Vec<Gap>)>, Error> {
        let Some((key, rows)) = self.0.next().await? else { return Ok(None) };
        let gaps = rows.iter().map(Gap::of_row).collect::<Option<_>>();
        Ok(Some((key, gaps.ok_or_else(|| Error::BrokeOff("it has a gap of an unknown cause".into()))?)))
    }
}

impl Rows {
    fn new(pages: Messages<SeriesPage>) -> Self {
        let (wave, is_by_key) = pages.first.as_ref().map_or((0, false), |first| (first.wave, first.is_by_key));
        Self { wave, is_by_key, forgotten_until_ms: None, pages, keys: Default::default() }
    }

    /// The next key that has rows, in no order, with all of them by rising time.
    pub async fn next(&mut self) -> Result<Option<(u64, Vec<SeriesRow>)>, Error> {
        loop {
            if let Some(packed) = self.keys.next() {
                let rows = packed.unpack().ok_or_else(|| Error::BrokeOff("its columns differ in length".into()))?;
                return Ok(Some((packed.key, rows)));
            }
            let Some(page) = self.pages.next().await? else { return Ok(None) };
            self.forgotten_until_ms = self.forgotten_until_ms.max(page.forgotten_until_ms);
            self.keys = page.keys.into_iter();
        }
    }
}
