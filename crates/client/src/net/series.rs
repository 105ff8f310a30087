//! A signal's past as rows.

use super::cluster::Stub;
use super::parts::Messages;
use super::{Client, Error};
use std::ops::Range;
use wavefront_graph::SeriesRow;
use wavefront_proto::{KeyRows, SeriesPage, SeriesRequest};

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
        let pages = self.client.cluster.call_large(call).await?;
        let (wave, is_by_key) = pages.first.as_ref().map_or((0, false), |first| (first.wave, first.is_by_key));
        Ok(Rows { wave, is_by_key, forgotten_until_ms: None, pages, keys: Default::default() })
    }
}

impl Rows {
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
