//! The `Write` stream.

use super::aliases::Aliases;
use super::arrivals::Arrivals;
use super::{Intake, pack_refusal};
use crate::access::Caller;
use crate::metrics::METERS;
use crate::naming::{self, Packed};
use crate::{Answer, Handle};
use futures_util::future::{BoxFuture, Either};
use futures_util::stream::{BoxStream, FuturesUnordered};
use futures_util::{FutureExt, Stream, StreamExt};
use rustc_hash::FxHashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tonic::{Status, Streaming};
use wavefront_core::{Batches, Program, Receipt, Refusal};
use wavefront_graph::{SignalId, Update};
use wavefront_proto::{self as proto, RefusalCode, WRITERS_PER_STREAM_MAX, WriteRequest, WriteResponse};

/// Past this, the stream is not read until some are answered.
const OPEN_BATCHES_MAX: usize = 1 << 18;
/// Keeps responses small, and lets the thread's other connections have a turn.
const ANSWERS_PER_RESPONSE_MAX: usize = 4096;
const REQUESTS_PER_POLL_MAX: usize = 8;

/// Roughly what a batch takes in the log besides its updates.
const HEAD_BYTES: usize = 64;

const _: () = assert!(proto::BATCH_UPDATES_MAX == wavefront_core::BATCH_UPDATES_MAX);
const _: () = assert!(proto::BATCH_READINGS_MAX == wavefront_core::BATCH_READINGS_MAX);

/// Reads requests only while its responses are being read, so a client that does not listen holds nothing else up.
pub struct WriteStream {
    handle: Handle,
    intake: Arc<Intake>,
    caller: Caller,
    /// `None` once the client has sent its last.
    requests: Option<Streaming<WriteRequest>>,
    arrivals: Arrivals,
    holds: BoxStream<'static, ()>,
    writers: FxHashMap<u32, String>,
    aliases: Aliases,
    open: FuturesUnordered<Open>,
    open_batches: usize,
    /// For the next response.
    answers: Vec<proto::Answer>,
    is_crowded: bool,
    /// The batch in hand, as it came and as admitted. They are here to keep their memory.
    packed: proto::Updates,
    updates: Vec<Update>,
    ints: Vec<i64>,
}

/// The batches of one message, which have not had their answers.
struct Open {
    /// Each batch's answer, without its outcome.
    heads: Vec<proto::Answer>,
    outcomes: Either<Answer<Outcomes>, BoxFuture<'static, Result<Outcomes, Refusal>>>,
}

type Outcomes = Vec<Result<Receipt, Refusal>>;

impl WriteStream {
    pub fn new(
        handle: Handle,
        intake: Arc<Intake>,
        caller: Caller,
        requests: Streaming<WriteRequest>,
        arrivals: Arrivals,
    ) -> Self {
        let (writers, aliases, open, open_batches, answers, is_crowded, packed, updates) = Default::default();
        let requests = Some(requests);
        Self {
            holds: handle.holds(),
            handle,
            intake,
            caller,
            requests,
            arrivals,
            writers,
            aliases,
            open,
            open_batches,
            answers,
            is_crowded,
            packed,
            updates,
            ints: Vec::new(),
        }
    }

    fn read_requests(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        for _ in 0..REQUESTS_PER_POLL_MAX {
            let has_room = self.open_batches + self.answers.len() < OPEN_BATCHES_MAX;
            let Some(requests) = self.requests.as_mut().filter(|_| has_room) else {
                return Ok(());
            };
            match requests.poll_next_unpin(context) {
                Poll::Ready(Some(request)) => self.submit(request.map_err(super::own_code)?),
                Poll::Ready(None) => self.requests = None,
                Poll::Pending => return Ok(()),
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn submit(&mut self, WriteRequest { batches, aliases }: WriteRequest) {
        self.arrivals.handle_whole_message();
        let (count, bytes) = (batches.len(), batches.iter().map(|batch| batch.updates.len()).sum());
        self.is_crowded |= self.intake.count(count, bytes);
        let program = self.handle.program();
        if let Ok(program) = &program {
            self.aliases.learn(aliases, program.graph());
        }
        let (mut accepted, mut heads, mut update_count) = (None, Vec::with_capacity(count), 0);
        for proto::Batch { writer, writer_name, seq, tag, updates } in batches {
            let head = proto::Answer { writer, seq, tag, ..proto::Answer::default() };
            let encoded = self.name_writer(writer, writer_name).map_err(Unfit::from).and_then(|()| {
                let program = program.as_ref().map_err(Refusal::clone)?;
                Ok((program, self.encode(program, writer, seq, &updates)?))
            });
            match encoded {
                Ok((_, packed)) if packed.travels_alone() => {
                    if let Some(batches) = accepted.take() {
                        self.send(std::mem::take(&mut heads), batches);
                    }
                    let is_misfit = packed.misfit.is_some();
                    let outcome = packed.write(&self.handle).map(|outcome| Ok(vec![outcome]));
                    update_count += if is_misfit { 0 } else { self.packed.reading_count() as u64 };
                    self.open_batches += 1;
                    self.open.push(Open { heads: vec![head], outcomes: Either::Right(outcome.boxed()) });
                }
                Ok((program, Packed { batch, .. })) => {
                    accepted.get_or_insert_with(|| Batches::new(program, bytes + count * HEAD_BYTES)).push(&batch);
                    update_count += self.packed.reading_count() as u64;
                    heads.push(head);
                }
                Err(Unfit(refusal)) => self.answers.push(proto::Answer { refusal: Some(refusal), ..head }),
            }
        }
        METERS.updates.inc_by(update_count);
        if let Some(batches) = accepted {
            self.send(heads, batches);
        }
    }

    fn send(&mut self, heads: Vec<proto::Answer>, batches: Batches) {
        self.open_batches += heads.len();
        self.open.push(Open { heads, outcomes: Either::Left(self.handle.write_many(batches)) });
    }

    fn name_writer(&mut self, writer: u32, name: String) -> Result<(), Refusal> {
        if writer >= WRITERS_PER_STREAM_MAX {
            return Err(Refusal::Invalid(format!("a writer's number must be below {WRITERS_PER_STREAM_MAX}")));
        }
        if !name.is_empty() {
            self.writers.remove(&writer);
            let name = self.caller.writer_name(name);
            Handle::check_batch(&name, 1, 0)?;
            self.writers.insert(writer, name);
        }
        Ok(())
    }

    fn encode(&mut self, program: &Program, writer: u32, seq: u64, bytes: &[u8]) -> Result<Packed, Unfit> {
        let packed = &mut self.packed;
        packed.decode_quickly(bytes).map_err(|error| Refusal::Invalid(format!("the batch's `updates`: {error}")))?;
        let unnamed = || Refusal::Invalid(format!("writer {writer} has no name on this stream: set `writer_name`"));
        let writer = self.writers.get(&writer).ok_or_else(unnamed)?;
        Handle::check_batch(writer, seq, packed.sources.len())?;
        Handle::check_readings(packed.reading_count())?;
        if packed.file != 0 && packed.estimated.is_empty() {
            return Err(Refusal::Invalid("this import or connector is of an earlier release: upgrade it".into()).into());
        }
        packed.check_note().map_err(Refusal::Invalid)?;
        let (graph, graph_id) = (program.graph(), program.graph_id());
        self.aliases.renumber(packed, (graph, graph_id));
        let is_current = packed.graph == graph_id;
        let is_keyless = packed.is_keyless && graph.has_keys();
        let is_keyed_int = |&source: &u32| graph.takes_int(SignalId(source)) && graph.space(SignalId(source)).is_some();
        let is_mapping = |source: SignalId| graph.takes_int(source) && graph.is_mapping(source);
        let mut ends = packed.sources.iter().zip(&packed.until_ms).take_while(|_| is_current && graph.has_keys());
        let takes_estimates = |source: SignalId| source.index() < graph.len() && graph.takes_estimates(source);
        let mut qualities = packed.sources.iter().zip(&packed.estimated);
        let too_high = packed.check_revisions().err();
        let may_not_fit = is_keyless
            || too_high.is_some()
            || ends.any(|(&source, &until_ms)| until_ms > 0 && is_mapping(SignalId(source)))
            || qualities.any(|(&source, &is_estimate)| is_estimate && !takes_estimates(SignalId(source)));
        if is_current
            && !may_not_fit
            && packed.sources.iter().all(is_keyed_int)
            && let Some(readings) = packed.int_readings(&mut self.ints)
        {
            check_sources(&self.caller, program, &packed.sources)?;
            return Ok(marked(program.batch_of_int_readings(writer, seq, &readings), packed).into());
        }
        if !is_current && !packed.sources.is_empty() || may_not_fit || packed.check_dating().is_err() {
            let changed = if is_current { None } else { self.aliases.changed_source(packed, (graph, graph_id)) };
            let name = |update: Update| match is_current {
                true => {
                    Some((if update.source.index() < graph.len() { graph.name(update.source) } else { "" }, update))
                }
                false => Some((self.aliases.name(packed.graph, update.source)?, update)),
            };
            let Some(named) = packed.unpack().map_err(Refusal::Invalid)?.map(name).collect::<Option<Vec<_>>>() else {
                return Err(other_graph(program));
            };
            if !named.iter().all(|(name, _)| self.caller.may_write(name)) {
                return Err(forbidden(&self.caller));
            }
            let keyless = named.iter().map(|&(name, _)| name).take_while(|_| is_keyless);
            let changed = changed
                .and_then(|source| self.aliases.name(packed.graph, source))
                .map(|name| format!("an edit has given {name:?} a `per` or another merge since it was looked up"));
            let Packed { batch, misfit, retyped } = match too_high.or(changed) {
                None => naming::pack(program, writer, seq, &named, keyless),
                Some(cause) => naming::misfit(program, writer, seq, &named, cause),
            };
            return Ok(Packed { batch: marked(batch, packed), misfit, retyped: retyped.map(|it| marked(it, packed)) });
        }
        check_sources(&self.caller, program, &packed.sources)?;
        self.updates.clear();
        if packed.values.is_empty() && packed.sources.iter().all(|&source| graph.takes_int(SignalId(source))) {
            self.updates.extend(packed.unpack_ints().map_err(Refusal::Invalid)?);
        } else {
            packed.unpack().map_err(Refusal::Invalid)?.for_each(|update| graph.push_update(&mut self.updates, update));
            let writable = packed.sources.iter().try_for_each(|&source| graph.check_writable(SignalId(source)));
            writable
                .and_then(|()| graph.admit_all(&mut self.updates))
                .map_err(|it| Refusal::Invalid(it.to_string()))?;
        }
        Ok(marked(program.batch(writer, seq, &self.updates), packed).into())
    }
}

#[inline]
fn marked(batch: wavefront_core::Batch, sent: &proto::Updates) -> wavefront_core::Batch {
    batch.with_sender(sent.sent_by()).with_process(sent.sender).with_note(&sent.note)
}

fn check_sources(caller: &Caller, program: &Program, sources: &[u32]) -> Result<(), Unfit> {
    let graph = program.graph();
    let is_granted = |&source: &u32| (source as usize) < graph.len() && caller.may_write(graph.name(SignalId(source)));
    if caller.may_write("*") || sources.iter().all(is_granted) {
        return Ok(());
    }
    Err(forbidden(caller))
}

/// Why a batch goes no further than this node.
struct Unfit(Box<proto::Refusal>);

impl From<Refusal> for Unfit {
    fn from(refusal: Refusal) -> Self {
        Self(Box::new(pack_refusal(&refusal)))
    }
}

fn forbidden(caller: &Caller) -> Unfit {
    let cause = format!("the token of {} may write only {:?}", caller.holder, caller.write);
    let mut unfit = Unfit::from(Refusal::Invalid(cause));
    unfit.0.set_code(RefusalCode::Forbidden);
    unfit
}

fn other_graph(program: &Program) -> Unfit {
    let message = "the sources' numbers are of another graph: send their aliases, or resolve the names again".into();
    Unfit(Box::new(proto::Refusal {
        code: RefusalCode::OtherGraph.into(),
        message,
        expected: program.graph_id(),
        note: Vec::new(),
    }))
}

impl Stream for WriteStream {
    type Item = Result<WriteResponse, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.read_requests(context)?;
        while self.answers.len() < ANSWERS_PER_RESPONSE_MAX
            && let Poll::Ready(Some(mut answers)) = self.open.poll_next_unpin(context)
        {
            self.open_batches -= answers.len();
            self.answers.append(&mut answers);
        }
        if !self.answers.is_empty() {
            let count = self.answers.len().min(ANSWERS_PER_RESPONSE_MAX);
            let answers = self.answers.drain(..count).collect();
            let is_crowded = std::mem::take(&mut self.is_crowded);
            return Poll::Ready(Some(Ok(WriteResponse { answers, is_crowded, is_holding: false })));
        }
        if !self.open.is_empty()
            && self.arrivals.is_asked_for
            && self.holds.poll_next_unpin(context) == Poll::Ready(Some(()))
        {
            return Poll::Ready(Some(Ok(WriteResponse { is_holding: true, ..WriteResponse::default() })));
        }
        // While batches wait for the cluster, a sign of life would hide that this node may be cut off.
        if self.open.is_empty() && self.arrivals.poll_tell() {
            return Poll::Ready(Some(Ok(WriteResponse::default())));
        }
        if self.requests.is_none() && self.open.is_empty() { Poll::Ready(None) } else { Poll::Pending }
    }
}

impl Future for Open {
    type Output = Vec<proto::Answer>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        // A wave answers many messages at once, which tokio's budget would cut into responses of 128.
        let outcomes = ready!(tokio::task::unconstrained(&mut self.outcomes).poll_unpin(context));
        let outcome = |at: usize| outcomes.as_ref().and_then(|outcomes| outcomes[at].as_ref());
        let heads = std::mem::take(&mut self.heads).into_iter().enumerate();
        Poll::Ready(heads.map(|(at, head)| complete(head, outcome(at))).collect())
    }
}

fn complete(head: proto::Answer, outcome: Result<&Receipt, &Refusal>) -> proto::Answer {
    match outcome {
        Ok(&Receipt { wave, time_ms, index }) => proto::Answer { wave, time_ms, index, ..head },
        Err(refusal) => proto::Answer { refusal: Some(Box::new(pack_refusal(refusal))), ..head },
    }
}
