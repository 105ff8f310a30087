//! Turns a client's patterns into signals, whichever protocol brought them and whichever graph they are of.

use crate::Handle;
use crate::serving::{FEW_SIGNALS_MAX, aside_if, in_time};
use std::ops::Range;
use std::sync::Arc;
use wavefront_core::{Frame, Program, Refusal, Selection, Start, Wave};
use wavefront_graph::SignalId;

pub async fn select(handle: &Handle, patterns: Vec<String>, is_past: bool) -> Result<Selection, Refusal> {
    if patterns.is_empty() {
        return Err(Refusal::Invalid("give at least one pattern".into()));
    }
    let (program, selector) = (handle.program()?, handle.clone());
    let found = aside_if(is_long(&program, &patterns), move || selector.select(&borrow(&patterns), is_past)).await;
    handle.stand_by(&program, found).await
}

/// A sink that resumes is not held up by signals that were removed meanwhile, unless all were.
pub async fn for_sink(handle: &Handle, patterns: Vec<String>, start: &Start) -> Result<Selection, Refusal> {
    let selection = select(handle, patterns, *start != Start::Snapshot).await?;
    if !selection.signals.is_empty() {
        return Ok(selection);
    }
    handle.stand_by(&selection.program, strict(&selection, &selection.program).await).await
}

/// The snapshot, and the selection in the graph of its wave.
pub async fn read(
    handle: &Handle,
    patterns: Vec<String>,
    at: Option<Wave>,
) -> Result<(Selection, Arc<Frame>), Refusal> {
    read_some(handle, patterns, at, None).await
}

/// Like [`read`], but only the signals with these numbers. Numbers are of the graph in force, and no other.
pub async fn read_some(
    handle: &Handle,
    patterns: Vec<String>,
    at: Option<Wave>,
    numbers: Option<Range<SignalId>>,
) -> Result<(Selection, Arc<Frame>), Refusal> {
    let mut selection = select(handle, patterns, at.is_some()).await?;
    if let Some(numbers) = numbers {
        let [start, end] = [numbers.start, numbers.end].map(|id| selection.signals.partition_point(|&it| it < id));
        selection.signals = selection.signals[start..end].into();
        let frame = in_time(handle.read(selection.clone(), at)).await?;
        let changed = || Refusal::Invalid("that wave is of another graph, with other numbers".into());
        return (frame.program == selection.program).then_some((selection, frame)).ok_or_else(changed);
    }
    let frame = in_time(handle.read(selection.clone(), at)).await?;
    match at.is_none() && frame.program == selection.program {
        true => Ok((selection, frame)),
        false => Ok((strict(&selection, &frame.program).await?, frame)),
    }
}

/// The same patterns in another program.
pub async fn moved(selection: &Selection, program: &Arc<Program>) -> Selection {
    let (selection, program) = (selection.clone(), program.clone());
    aside_if(is_long(&program, &selection.patterns), move || selection.on(&program)).await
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
