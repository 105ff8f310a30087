//! Which batch is due when, and what it holds.

use super::alias::AliasTable;
use super::targets::{Run, Takes};
use super::{Stream, Targets, Traffic, TrafficError};
use rand::seq::SliceRandom;
use rand::{RngCore, SeedableRng};
use rand_xoshiro::SplitMix64;
use std::ops::RangeInclusive;
use std::sync::OnceLock;
use wavefront_graph::{Graph, SignalId, Update};

/// Traffic laid out for one graph. A batch is a function of its stream and number alone, so any thread can make any
/// batch, and make it again later.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub streams: Vec<StreamSchedule>,
    /// The signals of the measured sink, rising.
    pub sinks: Vec<SignalId>,
}

/// One stream's batches, numbered from 0 in the order in which they are due.
#[derive(Clone, Debug)]
pub struct StreamSchedule {
    seed: u64,
    sources: Vec<SignalId>,
    /// The first source of each stretch of one type, rising.
    types: Vec<(u32, Takes)>,
    gateway_table: AliasTable,
    source_tables: Vec<AliasTable>,
    keys: u64,
    batch_len: usize,
    spans: Vec<Span>,
    /// For a dated stream, the Unix time at which it starts.
    start_ms: Option<OnceLock<u64>>,
}

/// A phase that has batches.
#[derive(Clone, Debug)]
struct Span {
    batches: std::ops::Range<u64>,
    start_us: f64,
    gap_us: f64,
    values: [i64; 2],
}

/// One update, before it is given its source's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Draw {
    pub source: SignalId,
    pub key: u64,
    pub value: i64,
}

impl Draw {
    /// A bool source gets whether the number is odd.
    pub fn to_update(self, graph: &Graph) -> Update {
        self.typed(Takes::of(graph, self.source).unwrap_or(Takes::Int))
    }

    #[inline]
    fn typed(self, takes: Takes) -> Update {
        Update::new(self.source, self.key, takes.value(self.value))
    }
}

impl Schedule {
    pub fn new(traffic: &Traffic, graph: &Graph) -> Result<Self, TrafficError> {
        Self::aimed(traffic, &Targets::find(traffic, graph)?)
    }

    /// The same schedule, for a generator that does not have the graph.
    pub fn aimed(traffic: &Traffic, targets: &Targets) -> Result<Self, TrafficError> {
        let mut seeds = SplitMix64::seed_from_u64(traffic.seed);
        let streams = traffic.streams.iter().zip(&targets.streams).map(|(stream, runs)| {
            StreamSchedule::new(stream, runs, seeds.next_u64()).map_err(|cause| stream.error(&cause))
        });
        Ok(Self { streams: streams.collect::<Result<_, _>>()?, sinks: targets.sinks.clone() })
    }

    /// Gives dated streams the Unix time of the start, which they need before any update is made. The first call counts.
    pub fn start_at(&self, start_ms: u64) {
        self.streams.iter().flat_map(|stream| &stream.start_ms).for_each(|start| _ = start.set(start_ms));
    }

    pub fn has_dates(&self) -> bool {
        self.streams.iter().any(|stream| stream.start_ms.is_some())
    }

    pub fn update_count(&self) -> u64 {
        self.streams.iter().map(|stream| stream.batch_count() * stream.batch_len as u64).sum()
    }
}

impl StreamSchedule {
    fn new(stream: &Stream, runs: &[Run], seed: u64) -> Result<Self, String> {
        if stream.batch == 0 || stream.keys == 0 || stream.gateways == 0 {
            return Err("batch, keys and gateways must each be at least 1".into());
        }
        if !(0.0..=32.0).contains(&stream.zipf) {
            return Err("zipf must be between 0 and 32".into());
        }
        let sources: Vec<_> = runs.iter().flat_map(|run| run.numbers.clone().map(SignalId)).collect();
        if sources.is_empty() {
            return Err("the pattern matches only reactors".into());
        }
        let mut types: Vec<_> = runs.iter().map(|run| (run.numbers.start, run.takes)).collect();
        types.dedup_by_key(|(_, takes)| *takes);
        let mut ranks: Vec<u32> = (1..=sources.len() as u32).collect();
        ranks.shuffle(&mut SplitMix64::seed_from_u64(seed));
        let weigh = |(source, &rank): (&SignalId, &u32)| (source.0, f64::from(rank).powf(-stream.zipf));
        let weighted: Vec<_> = sources.iter().zip(&ranks).map(weigh).collect();
        let (count, gateways) = (sources.len(), stream.gateways.min(sources.len()));
        let ranges = (0..gateways).map(|at| &weighted[at * count / gateways..(at + 1) * count / gateways]);
        let totals = ranges.clone().map(|range| range.iter().map(|(_, weight)| weight).sum());
        Ok(Self {
            seed,
            sources,
            types,
            gateway_table: AliasTable::new(&(0..).zip(totals).collect::<Vec<_>>()),
            source_tables: ranges.map(AliasTable::new).collect(),
            keys: stream.keys,
            batch_len: stream.batch,
            spans: spans(stream)?,
            start_ms: stream.dated.then(OnceLock::new),
        })
    }

    pub fn sources(&self) -> &[SignalId] {
        &self.sources
    }

    pub fn gateway_count(&self) -> usize {
        self.source_tables.len()
    }

    /// Updates in each batch.
    pub fn batch_len(&self) -> usize {
        self.batch_len
    }

    pub fn batch_count(&self) -> u64 {
        self.spans.last().map_or(0, |span| span.batches.end)
    }

    pub fn batches_per_s_max(&self) -> f64 {
        self.spans.iter().map(|span| 1e6 / span.gap_us).fold(0.0, f64::max)
    }

    /// Microseconds from the start. Like the other methods that take a number, it panics past the last batch.
    #[inline]
    pub fn due_us(&self, number: u64) -> u64 {
        let span = self.span(number);
        (span.start_us + (number - span.batches.start) as f64 * span.gap_us) as u64
    }

    /// The range of sources that the batch draws from.
    pub fn gateway(&self, number: u64) -> usize {
        self.begin(number).0
    }

    #[inline]
    pub fn draws(&self, number: u64) -> impl ExactSizeIterator<Item = Draw> {
        let (gateway, mut random) = self.begin(number);
        let (table, keys, [least, greatest]) = (&self.source_tables[gateway], self.keys, self.span(number).values);
        let below = |bound: u128, random: u64| ((u128::from(random) * bound) >> 64) as u64;
        (0..self.batch_len).map(move |_| Draw {
            source: SignalId(table.pick(random.next_u64())),
            key: below(keys.into(), random.next_u64()),
            value: least.wrapping_add_unsigned(below(u128::from(greatest.abs_diff(least)) + 1, random.next_u64())),
        })
    }

    #[inline]
    pub fn updates(&self, number: u64) -> impl ExactSizeIterator<Item = Update> {
        let start_ms = self.start_ms.as_ref().map(|start_ms| start_ms.get().expect("the schedule was started"));
        let at_ms = start_ms.map(|start_ms| start_ms + self.due_us(number) / 1000);
        let takes = |source: SignalId| match self.types[..] {
            [(_, takes)] => takes,
            ref types => types[types.partition_point(|(first, _)| *first <= source.0) - 1].1,
        };
        self.draws(number).map(move |draw| Update { at_ms, ..draw.typed(takes(draw.source)) })
    }

    /// The batch writes to no source outside this range.
    pub fn reach(&self, number: u64) -> RangeInclusive<SignalId> {
        let first_of = |gateway: usize| gateway * self.sources.len() / self.gateway_count();
        let gateway = self.gateway(number);
        self.sources[first_of(gateway)]..=self.sources[first_of(gateway + 1) - 1]
    }

    #[inline]
    fn begin(&self, number: u64) -> (usize, SplitMix64) {
        let mut random = SplitMix64::seed_from_u64(SplitMix64::seed_from_u64(self.seed ^ number).next_u64());
        (self.gateway_table.pick(random.next_u64()) as usize, random)
    }

    #[inline]
    fn span(&self, number: u64) -> &Span {
        &self.spans[self.spans.partition_point(|span| span.batches.end <= number)]
    }
}

fn spans(stream: &Stream) -> Result<Vec<Span>, String> {
    let (mut spans, mut first, mut start_us) = (Vec::new(), 0, 0.0);
    for phase in &stream.phases {
        let values = phase.values.unwrap_or(stream.values);
        if values[0] > values[1] {
            return Err(format!("values {values:?} must be the least and then the greatest"));
        }
        if !(0.0..=1e7).contains(&phase.seconds) || !(0.0..=1e10).contains(&phase.rate) {
            return Err("a phase takes 0 to 10^7 seconds, at a rate of 0 to 10^10".into());
        }
        let batches_per_s = phase.rate / stream.batch as f64;
        let end = first + (phase.seconds * batches_per_s).round() as u64;
        if end > first {
            spans.push(Span { batches: first..end, start_us, gap_us: 1e6 / batches_per_s, values });
        }
        (first, start_us) = (end, start_us + phase.seconds * 1e6);
    }
    Ok(spans)
}
