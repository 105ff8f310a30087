//! A signal's past as rows.

use super::cluster::Stub;
use super::parts::Messages;
use super::{Client, Error};
use std::collections::VecDeque;
use std::ops::Range;
use wavefront_graph::{AnyKey, Gap, Labels, Naming, SeriesRow};
use wavefront_proto::{GapsRequest, KeyRows, SeriesPage, SeriesRequest};

/// Names are looked up for about so many keys or rows at a time.
const NAMED_KEYS_MAX: usize = 16_000;
const NAMED_ROWS_MAX: usize = 200_000;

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
    client: Client,
    signal: String,
    naming: Option<Naming>,
    named: VecDeque<(AnyKey, Vec<SeriesRow>)>,
}

impl Client {
    /// A source's readings, a running total's growth, a level's values or a `close`'s statements, as far as they
    /// begin in these Unix times.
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
    /// A level needs it, and has a row for the start of each step at which it had a value.
    pub fn step_ms(mut self, step_ms: impl Into<Option<u64>>) -> Self {
        self.request.step_ms = step_ms.into();
        self
    }

    /// The answer is as fresh as a [read](Client::read).
    pub async fn read(self) -> Result<Rows, Error> {
        let request = &self.request;
        let call = |mut stub: Stub| Messages::begin(async move { stub.read_series(request.clone()).await });
        self.client.cluster.call_large(call).await.map(|pages| Rows::new(self.client, &request.signal, pages))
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
        self.client.cluster.call_large(call).await.map(|pages| Gaps(Rows::new(self.client, &request.signal, pages)))
    }
}

impl Gaps {
    /// All of the answer is of this wave.
    pub fn wave(&self) -> u64 {
        self.0.wave
    }

    /// The next key that has gaps, in no order, with all of them by rising time.
    pub async fn next(&mut self) -> Result<Option<(u64, Vec<Gap>)>, Error> {
        self.0.next().await?.map(as_gaps).transpose()
    }

    /// In place of [`next`](Self::next), for keys' names.
    pub async fn next_named(&mut self) -> Result<Option<(AnyKey, Vec<Gap>)>, Error> {
        self.0.next_named().await?.map(as_gaps).transpose()
    }
}

fn as_gaps<K>((key, rows): (K, Vec<SeriesRow>)) -> Result<(K, Vec<Gap>), Error> {
    let gaps = rows.iter().map(Gap::of_row).collect::<Option<_>>();
    Ok((key, gaps.ok_or_else(|| Error::BrokeOff("it has a gap of an unknown cause".into()))?))
}

impl Rows {
    fn new(client: &Client, signal: &str, pages: Messages<SeriesPage>) -> Self {
        let (wave, is_by_key) = pages.first.as_ref().map_or((0, false), |first| (first.wave, first.is_by_key));
        let (client, signal, (keys, naming, named)) = (client.clone(), signal.into(), Default::default());
        Self { wave, is_by_key, forgotten_until_ms: None, pages, keys, client, signal, naming, named }
    }

    /// In place of [`next`](Self::next), for names in keys and in the values of a source with `maps_to`.
    pub async fn next_named(&mut self) -> Result<Option<(AnyKey, Vec<SeriesRow>)>, Error> {
        if self.naming.is_none() {
            let found = self.client.signals(&[&self.signal]).await?.0.pop();
            self.naming = Some(found.map(|it| it.naming).unwrap_or_default());
        }
        let Some(naming) = self.naming.as_ref().filter(|it| !it.is_empty() && self.named.is_empty()).cloned() else {
            return match self.named.pop_front() {
                None => Ok(self.next().await?.map(|(key, rows)| (key.into(), rows))),
                named => Ok(named),
            };
        };
        let (mut ahead, mut row_count) = (vec![], 0);
        while ahead.len() < NAMED_KEYS_MAX
            && row_count < NAMED_ROWS_MAX
            && let Some(next) = self.next().await?
        {
            row_count += ahead.push_mut(next).1.len();
        }
        let space = naming.keys.as_deref().filter(|_| self.is_by_key);
        let label = |labels: &mut Labels| {
            let keys = Vec::from_iter(ahead.iter().map(|(key, _)| labels.key(space, *key)));
            let mapped = ahead.iter().flat_map(|(_, rows)| rows).take_while(|_| naming.values.is_some());
            (keys, Vec::from_iter(mapped.map(|row| labels.value(&naming, &row.value))))
        };
        let (keys, values) = self.client.labelled(false, label).await?;
        ahead.iter_mut().flat_map(|(_, rows)| rows).zip(values).for_each(|(row, value)| row.value = value);
        self.named = keys.into_iter().zip(ahead).map(|(key, (_, rows))| (key, rows)).collect();
        Ok(self.named.pop_front())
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
