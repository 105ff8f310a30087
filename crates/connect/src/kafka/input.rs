//! Reads topics, one [`Round`] after another, and saves its [`Progress`] with each batch.

use super::compaction::Compaction;
use super::consuming::reading;
use super::log::Log;
use super::partition::{BeganTooLate, OtherLog};
use super::position::Positions;
use super::progress::{Progress, source_name};
use super::round::Round;
use super::session::{Session, doubt, with_other_logs};
use super::{Partitions, settings};
use crate::Connector;
use crate::folds::Folds;
use crate::ingest::{BATCH_BYTES, Draft, Ingest};
use crate::retry::{Lost, patiently, reconnecting};
use anyhow::{Result, ensure};
use rdkafka::Offset;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use tokio::time::timeout;
use wavefront_client::Error;
use wavefront_graph::Value;

const LOOK_AT_TOPICS_EVERY: Duration = Duration::from_secs(10);
/// The controller may be away while all partitions can be read. Only a gap in the offsets must wait for its answer.
const POLICY_WAIT_MAX: Duration = Duration::from_secs(1);

/// What outlasts a session.
struct Input<'a> {
    connector: &'a Connector,
    ingest: Ingest<'a>,
    progress: Progress,
    /// So a backlog is read to its end even over connections that keep breaking.
    unfinished: Option<Unfinished<'a>>,
    folds: Folds,
    listed_at: Instant,
}

/// A round that is still being read.
struct Unfinished<'a> {
    round: Round<'a>,
    reached: Positions,
    ends: Vec<i64>,
}

pub async fn input(connector: &Connector) -> Result<()> {
    let mut asking = settings(&connector.config, &[])?;
    asking.set("isolation.level", "read_committed").remove("group.id");
    let topics: BTreeSet<_> = connector.config.routes.iter().map(|route| route.topic.clone()).collect();
    let (mut input, mut compaction) = (None, Compaction::new(&asking, &connector.config.routes));
    let connect = async || Log::open(&asking, &topics).await;
    reconnecting(&connector.config.server, connect, async |log| {
        let all = log.partitions().await?;
        compaction.check().await?;
        let input = match &mut input {
            Some(input) => input,
            none => none.insert(Input::take_over(connector, &log, &all).await?),
        };
        let Err(mut error) = input.run(&log, &all, &mut compaction).await else { return Ok(()) };
        if let Some(refusal) = error.downcast_mut::<OtherLog>() {
            let place = all.iter().find(|place| source_name(&connector.config.identity(), place) == refusal.name);
            refusal.end = log.true_end(&reading(connector, 1)?, place.expect("it was read")).await?;
        }
        Err(if error.is::<BeganTooLate>() { error.context(Lost) } else { error })
    })
    .await
}

/// The values of the sources for offsets. Fails unless each of these partitions has one.
async fn shown_offsets(connector: &Connector, all: &Partitions) -> Result<BTreeMap<String, i64>> {
    let identity = connector.config.identity();
    let frame = match patiently(async || connector.client.read([format!("{identity}/*")]).await).await {
        Err(Error::Invalid(_)) => None,
        outcome => Some(outcome?),
    };
    let int =
        |(name, value): (&str, &Value)| if let Value::Int(int) = value { Some((name.to_owned(), *int)) } else { None };
    let shown: BTreeMap<_, _> = frame.iter().flat_map(|frame| frame.iter().filter_map(int)).collect();
    let missing = all.iter().map(|place| source_name(&identity, place)).filter(|name| !shown.contains_key(name));
    let missing: Vec<_> = missing.map(|name| format!("{{ name = {name:?} }},")).collect();
    ensure!(missing.is_empty(), "add a source for each partition's offset to the graph:\n{}", missing.join("\n"));
    Ok(shown)
}

async fn load(connector: &Connector, ingest: &mut Ingest<'_>, all: &Partitions, oldest: Vec<i64>) -> Result<Progress> {
    let (identity, shown) = (connector.config.identity(), shown_offsets(connector, all).await?);
    ingest.keep_offsets(all.iter().map(|place| source_name(&identity, place))).await?;
    let note = ingest.writer.note().await?;
    Progress::resume(identity, &connector.config.routes, all.iter().cloned().zip(oldest), shown, note.as_deref())
}

impl<'a> Input<'a> {
    async fn take_over(connector: &'a Connector, log: &Log, all: &Partitions) -> Result<Self> {
        // A start that cannot succeed leaves an older connector alone.
        shown_offsets(connector, all).await?;
        let oldest = log.offsets(all, Offset::Beginning).await?;
        let mut ingest = Ingest::take_over(connector).await?;
        let progress = load(connector, &mut ingest, all, oldest).await?;
        Ok(Self { connector, ingest, progress, unfinished: None, folds: Folds::default(), listed_at: Instant::now() })
    }

    /// One session.
    async fn run(&mut self, log: &Log, all: &Partitions, compaction: &mut Compaction<'_>) -> Result<()> {
        self.ingest.writer.check().await?;
        if !self.progress.starts.keys().eq(all) {
            let oldest = log.offsets(all, Offset::Beginning).await?;
            self.progress = load(self.connector, &mut self.ingest, all, oldest).await?;
            (self.unfinished, self.folds) = (None, Folds::default());
        }
        if self.progress.saved_to.is_some() {
            self.check_ends(log, compaction).await?;
        }
        let from = self.unfinished.as_ref().map_or(&self.progress.starts, |round| &round.reached);
        let mut session = Session::open(self.connector, log, from, compaction).await?;
        if self.unfinished.is_none() {
            self.settle(&mut session, compaction).await?;
        }
        tracing::info!(event = "subscribed", partitions = all.len());
        loop {
            if self.unfinished.is_some() {
                self.read_on(&mut session, compaction).await?;
            } else if let Some(ends) = session.await_ends().await? {
                self.begin_round(ends);
            } else {
                self.settle(&mut session, compaction).await?;
            }
            if self.listed_at.elapsed() >= LOOK_AT_TOPICS_EVERY {
                ensure!(session.looking(log.partitions()).await? == *all, doubt("a topic has other partitions now"));
                let check = async { timeout(POLICY_WAIT_MAX, compaction.check()).await.unwrap_or(Ok(())) };
                session.looking(check).await?;
                self.listed_at = Instant::now();
            }
        }
    }

    /// A round that is saved in part must be read again with the very same records.
    async fn check_ends(&mut self, log: &Log, compaction: &Compaction<'_>) -> Result<()> {
        while let Err(error) = Session::open(self.connector, log, &self.progress.ends, compaction).await {
            if with_other_logs(&error).filter(|source| self.progress.release(source)).count() == 0 {
                return Err(error);
            }
            (self.unfinished, self.folds) = (None, Folds::default());
        }
        if self.unfinished.is_none() {
            self.begin_round(self.progress.ends.values().map(|end| end.next).collect());
        }
        Ok(())
    }

    fn begin_round(&mut self, ends: Vec<i64>) {
        let round = Round::new(&self.connector.config.routes, self.progress.saved_to);
        self.unfinished = Some(Unfinished { round, reached: self.progress.starts.clone(), ends });
    }

    /// Adds some records to the round, or saves it if it has them all.
    async fn read_on(&mut self, session: &mut Session<'_>, compaction: &mut Compaction<'_>) -> Result<()> {
        let Some(Unfinished { round, reached, ends }) = &mut self.unfinished else { return Ok(()) };
        let records = session.fetch(ends).await?;
        *reached = session.positions(compaction)?;
        let is_whole = records.is_empty();
        records.into_iter().try_for_each(|record| round.add(record, &mut self.folds))?;
        if !is_whole {
            // An output shares this task.
            tokio::task::yield_now().await;
            return Ok(());
        }
        session.check_gaps(self.connector, compaction).await?;
        let Unfinished { round, mut reached, .. } = self.unfinished.take().expect("it was there");
        // Compaction may have taken the last records of a round that is read again.
        for (reached, end) in reached.values_mut().zip(self.progress.ends.values()) {
            *reached = if reached.next < end.next { *end } else { *reached };
        }
        self.save(round, &reached).await
    }

    async fn save(&mut self, round: Round<'_>, ends: &Positions) -> Result<()> {
        let mut sorted = round.sort(&mut self.folds)?;
        self.ingest.save_confirmed(&self.folds.take_confirmed()).await?;
        loop {
            // A source that has gained a `per` or another merge would take a batch of the old graph without a word.
            self.ingest.follow_graph().await?;
            let (draft, saved_to) = sorted.draft(&self.ingest.catalog, BATCH_BYTES)?;
            if self.ingest.save(self.progress.sign(draft, ends, saved_to)?).await? {
                sorted.confirm();
                self.progress.advance(ends, saved_to);
                if saved_to.is_none() {
                    return Ok(());
                }
            }
        }
    }

    /// Between rounds, saves the positions that have moved without a record, or that an operator gave.
    async fn settle(&mut self, session: &mut Session<'_>, compaction: &mut Compaction<'_>) -> Result<()> {
        let positions = session.positions(compaction)?;
        if !self.progress.is_at(&positions) {
            session.check_gaps(self.connector, compaction).await?;
            while !self.ingest.save(self.progress.sign(Draft::default(), &positions, None)?).await? {}
            self.progress.advance(&positions, None);
        }
        Ok(())
    }
}
