//! Questions for programs that learn their sources, or where their writers stood, only when they run.

use super::aliases::DIRECTORY;
use super::cluster::Stub;
use super::link::interpret;
use super::{Client, Error};
use crate::logic::Answer;
use std::ops::Range;
use std::time::{Duration, SystemTime};
use tonic::{Response, Status};
use wavefront_graph::{Merge, Naming, SetAside, SignalId};
use wavefront_proto::{self as proto, ResolveRequest, Survey, WriteRequest};

/// That of the day on which the clocks go back.
const DAY_MS_MAX: u64 = 25 * 3_600_000;

/// A signal of the graph in force.
#[derive(Clone, Debug)]
pub struct SignalInfo {
    pub id: SignalId,
    pub name: String,
    /// `int`, `float`, `bool` or the name of a user's type.
    pub value_type: String,
    pub is_source: bool,
    /// Of a source.
    pub merge: Option<Merge>,
    /// Its key space.
    pub per: Option<String>,
    /// Whether it is a source that some reactor reads as a mapping. Nodes up to 0.4.0 do not tell.
    pub is_mapping: Option<bool>,
    /// Of a source: it rises when an edit adds or replaces the source, which then has none of its name's earlier updates.
    pub born_in: u64,
    /// It is a source with another merge than `sum`.
    pub takes_estimates: bool,
    /// Where its keys and values may be names.
    pub naming: Naming,
    /// It is the source of its key space's names, and cannot be written.
    pub keeps_names: bool,
    /// It is a source whose values are keys, and no quantities: it has `maps_to`, or is read as a mapping.
    pub holds_keys: bool,
    /// It is a source with one price for all meters, which should not be given a meter's key.
    pub is_price: bool,
    /// The cluster's version when this was told, or 0 from a node of 0.6.0. After a raise it must be asked again.
    pub version: u32,
}

impl SignalInfo {
    /// Why a source should not be given a value for this interval, if there is a reason.
    pub fn check_interval(&self, times_ms: Range<u64>) -> Result<(), String> {
        let would_wait_long = || {
            times_ms.end > times_ms.start.saturating_add(DAY_MS_MAX)
                && SystemTime::UNIX_EPOCH.elapsed().is_ok_and(|now| now < Duration::from_millis(times_ms.end))
        };
        match self.is_mapping {
            Some(true) => {
                Err(format!("{:?} is a mapping, and each of its values holds until its key's next", self.name))
            }
            None if would_wait_long() => Err(format!(
                "the value would count only once its interval has ended, and nodes of 0.4.0 do not tell whether {:?} \
                 is a mapping",
                self.name
            )),
            _ => Ok(()),
        }
    }
}

impl Client {
    /// The signals that match, and the number by which [`Batch::of_updates`](super::Batch::of_updates) refers to
    /// their graph.
    pub async fn signals(&self, patterns: &[&str]) -> Result<(Vec<SignalInfo>, u64), Error> {
        self.look_up(patterns, false).await.map(|(signals, graph, _)| (signals, graph))
    }

    /// The same for all signals, with what an import needs to know of their graph.
    #[doc(hidden)]
    pub async fn survey(&self) -> Result<(Vec<SignalInfo>, u64, Survey), Error> {
        self.look_up(&["*"], true).await
    }

    async fn look_up(&self, patterns: &[&str], with_survey: bool) -> Result<(Vec<SignalInfo>, u64, Survey), Error> {
        let request = || ResolveRequest { patterns: patterns.iter().map(ToString::to_string).collect(), with_survey };
        let found = self.cluster.call(|mut stub: Stub| async move { stub.resolve(request()).await }).await?;
        DIRECTORY.lock().add_signals(&found);
        self.cluster.on_graph(found.graph);
        let describe = |signal: proto::Signal| SignalInfo {
            id: SignalId(signal.number),
            is_source: signal.is_source,
            is_mapping: signal.is_mapping.or((!could_be_mapping(&signal)).then_some(false)),
            born_in: signal.born_in,
            takes_estimates: signal.takes_estimates,
            naming: naming(&signal),
            keeps_names: signal.keeps_names,
            holds_keys: signal.has_maps_to
                || signal.is_mapping == Some(true)
                || signal.is_source && !signal.named_values.is_empty(),
            is_price: signal.is_price,
            version: found.version,
            merge: signal.is_source.then(|| signal.merge().into()),
            name: signal.name,
            per: Some(signal.per).filter(|per| !per.is_empty()),
            value_type: signal.r#type,
        };
        Ok((found.signals.into_iter().map(describe).collect(), found.graph, found.survey.unwrap_or_default()))
    }

    /// The readings that matching signals have set aside, by the signal's name, and the wave up to which that holds.
    /// It is as fresh as a [read](Self::read).
    pub async fn set_aside(&self, patterns: &[&str]) -> Result<(Vec<(String, SetAside)>, u64), Error> {
        let (mut lists, wave) = self.set_aside_as_stored(patterns).await?;
        lists.iter_mut().flat_map(|(_, list)| &mut list.readings).for_each(|it| it.cause = it.cause.split().0);
        Ok((lists, wave))
    }

    #[doc(hidden)]
    pub async fn set_aside_as_stored(&self, patterns: &[&str]) -> Result<(Vec<(String, SetAside)>, u64), Error> {
        let request = || proto::ListSetAsideRequest { patterns: patterns.iter().map(ToString::to_string).collect() };
        let found =
            self.cluster.call_large(|mut stub: Stub| async move { stub.list_set_aside(request()).await }).await?;
        let unpack = |proto::SetAsideBy { name, count, readings }| {
            (name, SetAside { count, readings: readings.iter().map(Into::into).collect() })
        };
        Ok((found.signals.into_iter().map(unpack).collect(), found.wave))
    }

    /// What a node said when it last made one of this client's writers try again, as for a full disk.
    pub fn last_deferral(&self) -> Option<String> {
        Some(self.cluster.lock().last_deferral.clone()).filter(|cause| !cause.is_empty())
    }

    /// The `seq` after the last one saved under this writer's name, or 1 for a new name. A batch that an earlier
    /// process left on its way may still take that number.
    pub async fn next_seq(&self, writer: &str) -> Result<u64, Error> {
        Ok(self.last_note(writer).await?.0)
    }

    /// The [`next_seq`](Self::next_seq), and the last [note](super::Batch::set_note) before it, which is empty if there was none.
    pub async fn last_note(&self, writer: &str) -> Result<(u64, Vec<u8>), Error> {
        // An empty batch that is far ahead is never saved, and its refusal tells the number.
        let probe = || proto::Batch { writer_name: writer.into(), seq: u64::MAX, ..proto::Batch::default() };
        let ask = |mut stub: Stub| async move {
            let mut responses = stub
                .write(futures_util::stream::iter([WriteRequest { batches: vec![probe()], aliases: vec![] }]))
                .await?;
            let answer = responses.get_mut().message().await?.and_then(|mut response| response.answers.pop());
            let note = answer.as_ref().and_then(|it| Some(it.refusal.as_ref()?.note.clone())).unwrap_or_default();
            match answer.map(interpret) {
                Some(Answer::SequenceGap { expected }) => Ok(Response::new(Ok((expected, note)))),
                Some(Answer::Rejected(cause) | Answer::Unfit(cause)) => Ok(Response::new(Err(Error::Invalid(cause)))),
                _ => Err(Status::unavailable("the node cannot take writes now")),
            }
        };
        self.cluster.call(ask).await?
    }
}

pub(super) fn naming(signal: &proto::Signal) -> Naming {
    let [keys, values] = [&signal.named_keys, &signal.named_values].map(|it| (!it.is_empty()).then(|| it.clone()));
    Naming { keys, values }
}

fn could_be_mapping(signal: &proto::Signal) -> bool {
    signal.is_source && !signal.per.is_empty() && signal.merge() == proto::Merge::Last && signal.r#type == "int"
}
