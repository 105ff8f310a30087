//! Frames as JSON: whole, as parts that each stand alone, or as one text that is written piece by piece.

use super::to_json;
use crate::Handle;
use crate::key_names::{self, Freshness};
use crate::parts::{Part, Parts};
use futures_util::{Stream, TryStreamExt, stream};
use wavefront_core::{Frame, Refusal};
use wavefront_graph::{Labels, SignalId, Value};

/// A frame's text so far.
#[derive(Clone, Default)]
struct FrameWriter {
    has_begun: bool,
    has_values: bool,
    /// The signal with `per` whose keys are being written, and whether it has had one.
    open: Option<(SignalId, bool)>,
}

fn put(json: &mut Vec<u8>, text: &str, value: &impl serde::Serialize) {
    json.extend_from_slice(text.as_bytes());
    serde_json::to_writer(json, value).expect("answers have only strings for keys");
}

impl FrameWriter {
    fn add(&mut self, frame: &Frame, labels: &mut Labels, json: &mut Vec<u8>) {
        if !std::mem::replace(&mut self.has_begun, true) {
            put(json, "{\"wave\":", &frame.wave);
            put(json, ",\"time_ms\":", &frame.time_ms);
            frame.clock_ms.iter().for_each(|clock_ms| put(json, ",\"clock_ms\":", clock_ms));
            json.extend_from_slice(if frame.snapshot { b",\"snapshot\":true,\"values\":{" } else { b",\"values\":{" });
        }
        for (signal, value) in &frame.values {
            if self.open.is_none_or(|(open, _)| open != *signal) {
                self.close_keys(json);
                let comma = if std::mem::replace(&mut self.has_values, true) { "," } else { "" };
                put(json, comma, &frame.program.graph().name(*signal));
            }
            let naming = frame.program.graph().naming(*signal);
            let Value::Keys(keys) = value else {
                let labelled = (!naming.is_empty()).then(|| labels.value(&naming, value));
                put(json, ":", &labelled.as_ref().unwrap_or(value).as_json());
                continue;
            };
            let (_, has_keys) = self.open.get_or_insert_with(|| {
                put(json, ":{", &keys.field());
                json.extend_from_slice(b":{");
                (*signal, false)
            });
            match naming.is_empty() {
                true => keys.put_members(json, has_keys),
                false => labels.put_members(&naming, keys.iter(), json, has_keys),
            }
        }
    }

    fn close_keys(&mut self, json: &mut Vec<u8>) {
        json.extend(self.open.take().into_iter().flat_map(|_| b"}}"));
    }

    fn end(&mut self, frame: &Frame, has_more: bool, json: &mut Vec<u8>) {
        self.close_keys(json);
        json.push(b'}');
        if !frame.removed.is_empty() {
            json.extend([&b",\"removed\":"[..], &to_json(&frame.removed)].concat());
        }
        json.extend_from_slice(if has_more { b",\"more\":true}" } else { b"}" });
    }
}

pub fn alone(frame: &Frame, has_more: bool, labels: &mut Labels) -> Vec<u8> {
    let (mut writer, mut json) = (FrameWriter::default(), Vec::with_capacity(128));
    writer.add(frame, labels, &mut json);
    writer.end(frame, has_more, &mut json);
    json
}

/// The text of the whole frame, between two others.
pub fn joined(
    handle: Handle,
    freshness: Freshness,
    parts: Parts,
    (before, after): (&str, &'static str),
) -> impl Stream<Item = Result<Vec<u8>, Refusal>> + use<> {
    let start = (handle, parts, FrameWriter::default(), Vec::from(before));
    let pieces = stream::try_unfold(start, move |(handle, mut parts, writer, before)| async move {
        let Some(Part { frame, has_more }) = parts.try_next().await? else { return Ok(None) };
        let write = move |labels: &mut Labels| {
            let (mut json, mut writer) = (before.clone(), writer.clone());
            writer.add(&frame, labels, &mut json);
            if !has_more {
                writer.end(&frame, false, &mut json);
                json.extend_from_slice(after.as_bytes());
            }
            (json, writer)
        };
        let (json, writer) = key_names::print(&handle, freshness, true, write).await?;
        Ok(Some((json, (handle, parts, writer, vec![]))))
    });
    pieces.try_filter(|json| std::future::ready(!json.is_empty()))
}
