//! What the meters and plans of an `invoice` have had in the open wave.

use crate::engine::keyed::{PartView, Run};
use crate::engine::metering::invoices::{Changed, Reach, Source};
use crate::{Change, SignalId, Value};
use itertools::Itertools;

/// Of one part. By key, and then as written.
pub(super) struct Heard<'a>(Vec<Report<'a>>);

pub(super) struct Report<'a> {
    key: u64,
    source: SignalId,
    what: What<'a>,
}

enum What<'a> {
    Run(Run<'a>),
    Change(&'a Change<Value>),
    /// The present meter's dial of this number has risen until this time, so it believes the reading there.
    Rise(usize, u64),
}

impl<'a> Heard<'a> {
    pub fn of(part: PartView<'a>, sources: &[Source], meter: Option<&Source>) -> Self {
        let mut all = Vec::new();
        for source in sources.iter().filter_map(|source| source.id).unique() {
            let news = part.news(source);
            all.reserve(2 * news.amounts.run_keys().len() + news.changes.len());
            all.extend(news.amounts.runs().map(|run| Report { key: run.key, source, what: What::Run(run) }));
            all.extend(news.changes.iter().map(|it| Report { key: it.key, source, what: What::Change(it) }));
        }
        if let Some((meter, source)) = meter.and_then(|meter| Some((meter, meter.id?))) {
            let tracked = meter.dials().map(|of| part.source(source)?.tracked(of));
            for (dial, amounts) in tracked.enumerate() {
                let rises = amounts.into_iter().flat_map(|it| it.runs()).filter(|run| !run.is_taken_back);
                all.extend(rises.map(|run| Report { key: run.key, source, what: What::Rise(dial, run.times().end) }));
            }
        }
        all.sort_by_key(|report| report.key);
        Self(all)
    }

    /// Rising, each with a source that has had a reading or a correction of it. They may repeat.
    pub fn keys(&self) -> impl Iterator<Item = (u64, SignalId)> {
        self.0.iter().filter(|it| !matches!(it.what, What::Rise(..))).map(|it| (it.key, it.source))
    }

    pub fn of_key(&self, key: u64) -> KeyHeard<'_> {
        let from = &self.0[self.0.partition_point(|it| it.key < key)..];
        KeyHeard(&from[..from.iter().take_while(|it| it.key == key).count()])
    }
}

#[derive(Clone, Copy)]
pub(super) struct KeyHeard<'a>(&'a [Report<'a>]);

impl<'a> KeyHeard<'a> {
    fn of_source(self, source: SignalId) -> impl Iterator<Item = &'a What<'a>> + Clone {
        self.0.iter().filter(move |it| it.source == source).map(|it| &it.what)
    }

    /// Whether no other source has news.
    pub fn is_only_of(self, source: Option<SignalId>) -> bool {
        self.0.iter().all(|it| Some(it.source) == source)
    }

    /// The earliest date of a source's news, if it has any.
    pub fn changed_ms(self, source: SignalId) -> Option<u64> {
        let date = |what: &What| match what {
            What::Run(run) => Some(run.start_ms),
            What::Change(change) => Some(change.at_ms.unwrap_or(u64::MAX)),
            What::Rise(..) => None,
        };
        self.of_source(source).filter_map(date).min()
    }

    pub fn changed(self, source: SignalId) -> Vec<Changed> {
        Changed::joined(self.of_source(source).filter_map(|what| match what {
            What::Run(run) => Some(Changed::added(run.key, run.times())),
            What::Change(change) => Changed::of(change),
            What::Rise(..) => None,
        }))
    }

    /// How far the present meter reaches after this wave, if that follows from how far it did before.
    #[inline]
    pub fn reach(self, part: PartView, meter: &Source, mut reach: Reach) -> Option<Reach> {
        let (source, mut last) = (meter.id?, None);
        for what in self.of_source(source) {
            match *what {
                What::Run(run) => (reach, last) = (reach.then(meter, run)?, Some(run)),
                What::Change(_) => return None,
                What::Rise(..) => {}
            }
        }
        let Some(last) = last else { return Some(reach) };
        let newest_ms = last.time_ms(last.ints.len() - 1);
        let believes =
            |dial| self.of_source(source).any(|it| matches!(*it, What::Rise(a, b) if (a, b) == (dial, newest_ms)));
        ((0..meter.dials().count()).all(believes) && !part.source(source)?.has_estimated_run(last.key)).then_some(reach)
    }
}
