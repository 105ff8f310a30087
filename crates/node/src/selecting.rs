//! Turns a client's patterns into signals, whichever protocol brought them and whichever graph they are of.

use crate::access::censor::has_error;
use crate::budget::Budget;
use crate::handle::halted;
use crate::process::cores;
use crate::readers::FrameRecipient;
use crate::serving::{FEW_SIGNALS_MAX, aside_if, in_time};
use crate::{Handle, SharedFrame};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::LazyLock;
use std::time::Duration;
use tokio::time::Instant;
use wavefront_core::{Frame, Program, Reading, Refusal, RenumberingCache, Selection, Wave};
use wavefront_graph::{Graph, GraphError, PatternSet, SignalId};

const PATTERNS_MAX: usize = 4096;
/// What the remembered selections may hold together, beside the latest.
const REMEMBERED_SIGNALS_MAX: usize = 4 << 20;
const SIGNALS_PER_PATTERN: usize = 64;
/// What wide reads may send for each of the machine's cores. It is about 25 MB of JSON, so peers keep their share of the network.
const VALUES_PER_S_PER_CORE: usize = 1_000_000;
/// A wide read that would wait longer for its turn is refused.
const TURN_MAX: Duration = Duration::from_secs(5);

type ByPatterns = FxHashMap<Arc<[String]>, Selection>;

/// A request's patterns, within their limit. Nothing here takes any others.
#[derive(Clone)]
pub struct Patterns(Arc<[String]>);

impl Patterns {
    pub fn new(patterns: Vec<String>) -> Result<Self, Refusal> {
        if patterns.is_empty() {
            return Err(Refusal::Invalid("give at least one pattern".into()));
        }
        Self::check_count(patterns.len()).map(|()| Self(patterns.into()))
    }

    /// They are separated by commas.
    pub fn split(text: &str) -> Result<Self, Refusal> {
        Self::new(text.split(',').map(String::from).collect())
    }

    pub fn check_count(count: usize) -> Result<(), Refusal> {
        let excess = || Refusal::Invalid(format!("at most {PATTERNS_MAX} patterns are allowed: use `*` in them"));
        (count <= PATTERNS_MAX).then_some(()).ok_or_else(excess)
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    /// Selects only among the signals that pass the test, and tells whether each pattern matches one.
    pub async fn among(
        self,
        program: Arc<Program>,
        is_visible: impl Fn(&Graph, (SignalId, &str)) -> bool + Send + 'static,
    ) -> (Selection, bool) {
        aside_if(is_long(&program, &self.0), move || {
            let graph = program.graph();
            let (signals, unmatched) = graph.search(&PatternSet::new(&self.0), |signal| is_visible(graph, signal));
            let is_complete = unmatched.is_none();
            (Selection { program, patterns: self.0, signals: signals.into(), keys: None }, is_complete)
        })
        .await
    }
}

#[derive(Default)]
pub struct Selector {
    /// Selections that took a search through all names, and their size. A crowd asks for the same again and again.
    remembered: Mutex<(ByPatterns, usize)>,
    renumbering: Mutex<RenumberingCache>,
    wide_reads: Mutex<Budget>,
}

impl Selector {
    fn resolve(&self, program: &Arc<Program>, patterns: &[&str]) -> Result<Selection, GraphError> {
        let selection = Selection::new(program.clone(), patterns)?;
        if is_long(program, &selection.patterns) {
            let (selections, size) = &mut *self.remembered.lock();
            if *size > REMEMBERED_SIGNALS_MAX || selections.values().next().is_some_and(|it| it.program != *program) {
                (*selections, *size) = Default::default();
            }
            *size += selection.signals.len() + SIGNALS_PER_PATTERN * patterns.len();
            selections.insert(selection.patterns.clone(), selection.clone());
        }
        Ok(selection)
    }

    fn recall(&self, program: &Arc<Program>, patterns: &[String]) -> Option<Selection> {
        self.remembered.lock().0.get(patterns).filter(|known| known.program == *program).cloned()
    }

    async fn await_turn(&self, signals: usize) -> Result<(), Refusal> {
        static VALUES_PER_S: LazyLock<f64> = LazyLock::new(|| (VALUES_PER_S_PER_CORE * cores()) as f64);
        if signals <= FEW_SIGNALS_MAX {
            return Ok(());
        }
        let now = Instant::now();
        let wait = {
            let mut budget = self.wide_reads.lock();
            let wait =
                Some(budget.wait(now)).filter(|&wait| wait <= TURN_MAX).ok_or_else(crate::metrics::overloaded)?;
            budget.spend(now, Duration::from_secs_f64(signals as f64 / *VALUES_PER_S));
            wait
        };
        if !wait.is_zero() {
            tokio::time::sleep_until(now + wait).await;
        }
        Ok(())
    }
}

impl Handle {
    /// One snapshot: a fresh one, or that of wave `at`.
    pub async fn read(&self, signals: Selection, at: Option<Wave>) -> Result<Arc<SharedFrame>, Refusal> {
        self.selector.await_turn(signals.signals.len()).await?;
        let (asker, answer) = tokio::sync::oneshot::channel();
        let mut ticket =
            self.readers.open(Reading::Read { signals, at }, self.holder.clone(), FrameRecipient::Once(asker));
        let answer = answer.await;
        ticket.id = None;
        self.shown(answer.map_err(|_| halted())??).await
    }

    /// A frame from the hub, as its reader gets it.
    pub(crate) async fn shown(&self, frame: Arc<SharedFrame>) -> Result<Arc<SharedFrame>, Refusal> {
        let (frame, holder) = (frame.unpacked().await, self.holder.clone());
        let Some(censor) = self.censor.clone().filter(|_| frame.has_error.get() != Some(&false)) else {
            return Ok(frame);
        };
        aside_if(frame.is_long(), move || {
            let look = || frame.values.iter().any(|(id, value)| has_error(frame.program.graph(), *id, value));
            let Some(shown) = frame.has_error.get_or_init(look).then(|| censor.frame(&frame)).flatten() else {
                return Ok(frame);
            };
            let shown = SharedFrame::from(Arc::new(shown));
            let place = crate::shares::hold_bytes(holder.as_deref(), shown.weight_bytes)?;
            Ok(shown.held_in(vec![place]).into())
        })
        .await
    }
}

/// A request that reaches into the past may also name signals that a change of the graph has removed.
pub async fn select(handle: &Handle, patterns: Patterns, is_past: bool) -> Result<Selection, Refusal> {
    select_or_doubt(handle, patterns, is_past).await.map(|(selection, _)| selection)
}

/// Also tells whether some pattern matches nothing in the graph in force.
pub async fn select_or_doubt(
    handle: &Handle,
    Patterns(patterns): Patterns,
    is_past: bool,
) -> Result<(Selection, bool), Refusal> {
    let program = handle.program()?;
    let is_long = is_long(&program, &patterns);
    if is_long && let Some(known) = handle.selector.recall(&program, &patterns) {
        return Ok((known, false));
    }
    let (selector, searched) = (handle.selector.clone(), program.clone());
    let search = move || match selector.resolve(&searched, &borrow(&patterns)) {
        Err(_) if is_past && searched.generation() > 0 => Ok((Selection::lenient(searched, patterns), true)),
        found => found.map(|selection| (selection, false)).map_err(|error| Refusal::Invalid(error.to_string())),
    };
    handle.stand_by(&program, aside_if(is_long, search).await).await
}

/// Judges a sink with such a pattern by the graph of its first frame. To begin, each pattern must match. To resume, one
/// will do, then or now, since a sink outlives the signals that are removed.
pub async fn judge_sink(handle: &Handle, selection: &Selection, first: &Frame) -> Result<(), Refusal> {
    if first.snapshot {
        return strict(selection, &first.program).await.map(drop);
    }
    let has_any = !selection.signals.is_empty() || !first.is_empty();
    if has_any || !moved(handle, selection, &first.program).await.signals.is_empty() {
        return Ok(());
    }
    handle.stand_by(&selection.program, strict(selection, &selection.program).await).await.map(drop)
}

/// The snapshot, and the selection in the graph of its wave. With `numbers`, only the signals that have those in the
/// graph in force, and no other.
pub async fn read(
    handle: &Handle,
    patterns: Patterns,
    keys: Vec<u64>,
    at: Option<Wave>,
    numbers: Option<Range<SignalId>>,
) -> Result<(Selection, Arc<SharedFrame>), Refusal> {
    while let Some(numbers) = &numbers {
        let mut selection = select(handle, patterns.clone(), at.is_some()).await?.with_keys(keys.clone());
        let [start, end] = [numbers.start, numbers.end].map(|id| selection.signals.partition_point(|&it| it < id));
        selection.signals = selection.signals[start..end].into();
        let frame = in_time(handle.read(selection.clone(), at)).await?;
        // An edit meanwhile widens a waiting read to all that its patterns match.
        let frame = match frame.program == selection.program && frame.values.len() > selection.signals.len() {
            true => Arc::new(Arc::new(selection.part_of(&frame)).into()),
            false => frame,
        };
        match at {
            _ if frame.program == selection.program => return Ok((selection, frame)),
            Some(_) => return Err(Refusal::Invalid("that wave is of another graph, with other numbers".into())),
            None => _ = handle.fresh_program().await?,
        }
    }
    let selection = select(handle, patterns, at.is_some()).await?.with_keys(keys);
    let frame = in_time(handle.read(selection.clone(), at)).await?;
    match at.is_none() && frame.program == selection.program {
        true => Ok((selection, frame)),
        false => Ok((strict(&selection, &frame.program).await?, frame)),
    }
}

/// The same patterns in another program, for a selection that has all their signals.
pub async fn moved(handle: &Handle, selection: &Selection, program: &Arc<Program>) -> Selection {
    let (selector, selection, program) = (handle.selector.clone(), selection.clone(), program.clone());
    aside_if(is_long(&program, &selection.patterns), move || {
        let finish = selector.renumbering.lock().prepare(&selection, &program);
        finish()
    })
    .await
}

async fn strict(selection: &Selection, program: &Arc<Program>) -> Result<Selection, Refusal> {
    let (patterns, program) = (selection.patterns.clone(), program.clone());
    let found = aside_if(is_long(&program, &patterns), move || Selection::new(program, &borrow(&patterns))).await;
    found.map_err(|error| Refusal::Invalid(error.to_string()))
}

fn is_long(program: &Program, patterns: &[String]) -> bool {
    program.graph().len() > FEW_SIGNALS_MAX && patterns.iter().any(|pattern| pattern.contains('*'))
}

fn borrow(patterns: &[String]) -> Vec<&str> {
    patterns.iter().map(String::as_str).collect()
}
