//! What the meters and plans of an `invoice` have had in the open wave.

use crate::engine::keyed::{PartView, Run};
use crate::engine::metering::invoices::{Changed, MeterReach, Past, Source};
use crate::{Change, Data, SignalId, Value};
use itertools::Itertools;

/// Of one part. By key, and then as written.
pub(super) struct Heard<'a>(Vec<HeardReport<'a>>);

pub(super) struct HeardReport<'a> {
    key: u64,
    source: SignalId,
    what: What<'a>,
}

enum What<'a> {
    Run(Run<'a>),
    Change(&'a Change<Value>),
}

impl<'a> Heard<'a> {
    pub fn of(part: PartView<'a>, sources: &[Source], meter: Option<&Source>) -> Self {
        let mut all = Vec::new();
        for source in sources.iter().filter_map(|source| source.id).unique() {
            let news = part.news(source);
            let report = |run: Run<'a>| HeardReport { key: run.key, source, what: What::Run(run) };
            match part.declined_of_watched().filter(|_| meter.is_some_and(|it| it.id == Some(source))) {
                Some(declined) => all.extend(declined.map(report)),
                None => all.extend(news.amounts.runs().map(report)),
            }
            all.extend(news.changes.iter().map(|it| HeardReport { key: it.key, source, what: What::Change(it) }));
        }
        all.sort_by_key(|report| report.key);
        Self(all)
    }

    /// Rising, each with a source that has had a reading or a correction of it. They may repeat.
    pub fn keys(&self) -> impl Iterator<Item = (u64, SignalId)> {
        self.0.iter().map(|it| (it.key, it.source))
    }

    pub fn of_key(&self, key: u64) -> KeyHeard<'_> {
        let from = &self.0[self.0.partition_point(|it| it.key < key)..];
        KeyHeard(&from[..from.iter().take_while(|it| it.key == key).count()])
    }
}

#[derive(Clone, Copy)]
pub(super) struct KeyHeard<'a>(&'a [HeardReport<'a>]);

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
            What::Run(run) => run.start_ms,
            What::Change(change) => change.at_ms.unwrap_or(u64::MAX),
        };
        self.of_source(source).map(date).min()
    }

    pub fn changed(self, source: SignalId) -> Vec<Changed> {
        Changed::joined(self.of_source(source).filter_map(|what| match what {
            What::Run(run) => Some(Changed::added(run.key, run.times())),
            What::Change(change) => Changed::of(change),
        }))
    }

    /// How far the present meter reaches after this wave, if it has only gone on from how far it did before.
    #[inline]
    pub fn reach(self, part: PartView, meter: &Source, before: MeterReach, past: &impl Past) -> Option<MeterReach> {
        let is_later = |what: &What| matches!(what, What::Change(it) if it.at_ms.is_some_and(|ms| !before.has(ms)));
        let (id, mut all) = (meter.id?, self.of_source(meter.id?));
        // Floats come in no runs, so neither plan has taken any of them.
        if all.clone().next().is_some_and(is_later) && part.wave.graph().value_type(id) == f64::TYPE {
            return all.all(is_later).then(|| before.then_kept(meter, &past.readings(id)))?;
        }
        all.try_fold(before, |reach, what| match *what {
            What::Run(run) => reach_after(part, meter, reach, run),
            What::Change(_) => None,
        })
    }

    /// Whether the wave has only changed readings before the meter's newest.
    pub fn keeps_newest(self, meter: &Source, before: MeterReach) -> bool {
        let is_earlier =
            |what: &What| matches!(what, What::Change(it) if it.at_ms.is_some_and(|ms| before.has_passed(ms)));
        meter.id.is_some_and(|id| self.of_source(id).all(is_earlier))
    }
}

/// Likewise after one of its runs.
#[inline]
pub(super) fn reach_after(part: PartView, meter: &Source, before: MeterReach, run: Run) -> Option<MeterReach> {
    before.then(meter, run).filter(|_| meter.id.and_then(|id| part.source(id)).is_some_and(|it| !it.is_unsure(run.key)))
}
