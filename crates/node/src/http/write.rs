//! `POST /v1/write`.

use super::{ApiError, ApiResult, json_response, parse_body, read_body, to_json};
use crate::Handle;
use crate::access::{Caller, Grant};
use crate::metrics::METERS;
use crate::naming::{self, Packed};
use crate::serving::{aside_if, in_time};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use serde::Deserialize;
use serde_json::Number;
use serde_json::value::RawValue;
use std::borrow::Cow;
use wavefront_core::{Program, Refusal};
use wavefront_graph::limits::VALUE_BYTES_MAX;
use wavefront_graph::{SignalId, Update, Value, check_at_ms};

/// About a millisecond of parsing.
const SHORT_BODY_BYTES_MAX: usize = 256 << 10;
/// An escape spells one byte with six.
const VALUE_TEXT_MAX: usize = 6 * VALUE_BYTES_MAX;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteJson<'a> {
    #[serde(borrow)]
    writer: Cow<'a, str>,
    seq: u64,
    #[serde(borrow)]
    updates: Vec<UpdateJson<'a>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UpdateJson<'a> {
    #[serde(borrow)]
    source: Cow<'a, str>,
    #[serde(default)]
    key: u64,
    #[serde(borrow)]
    value: &'a RawValue,
    /// Any number, so that one in another unit is refused as such.
    at_ms: Option<Number>,
    until_ms: Option<u64>,
    #[serde(default)]
    revision: u64,
}

pub async fn write(State(handle): State<Handle>, Extension(caller): Extension<Caller>, body: Body) -> ApiResult {
    let body = read_body(body).await?;
    let program = handle.program()?;
    let Packed { batch, misfit } =
        aside_if(body.len() > SHORT_BODY_BYTES_MAX, move || encode(&program, &caller, &body)).await?;
    let receipt = naming::explain(in_time(handle.write(batch)).await, misfit)?;
    Ok(json_response(to_json(&receipt)))
}

fn encode(program: &Program, caller: &Grant, body: &[u8]) -> Result<Packed, ApiError> {
    let WriteJson { writer, seq, updates: named } = parse_body(body)?;
    let writer = caller.writer_name(writer.into());
    Handle::check_batch(&writer, seq, named.len())?;
    let mut updates = Vec::with_capacity(named.len());
    for update in &named {
        caller.check_write(&update.source)?;
        updates.push((&*update.source, parse(update).map_err(Refusal::Invalid)?));
    }
    let packed = naming::pack(program, &writer, seq, &updates);
    METERS.updates.inc_by(if packed.misfit.is_none() { updates.len() as u64 } else { 0 });
    Ok(packed)
}

fn parse(update: &UpdateJson) -> Result<Update, String> {
    let value = match update.value.get().parse() {
        Ok(int) => Some(Value::Int(int)),
        // Without a time it is a value, which a custom type may take.
        Err(_) if update.value.get() == "null" && update.at_ms.is_some() => None,
        // Parsed, it would take forty times its size.
        Err(_) if update.value.get().bytes().filter(|byte| !byte.is_ascii_whitespace()).count() > VALUE_TEXT_MAX => {
            return Err(format!("source {:?}: the value is over the limit of {VALUE_BYTES_MAX} bytes", update.source));
        }
        Err(_) => serde_json::from_str(update.value.get())
            .map(|json| Some(Value::from_json(&json)))
            .map_err(|error| format!("the value for {:?} cannot be used: {error}", update.source))?,
    };
    let at_ms = update.at_ms.as_ref().map(parse_at_ms).transpose();
    let at_ms = at_ms.map_err(|cause| format!("the reading for {:?}: {cause}", update.source))?;
    Ok(Update {
        at_ms,
        until_ms: update.until_ms,
        revision: update.revision,
        ..Update::new(SignalId(0), update.key, value)
    })
}

fn parse_at_ms(number: &Number) -> Result<u64, String> {
    number.as_u64().ok_or_else(|| {
        let misdated = check_at_ms(number.as_f64().unwrap_or_default() as u64).err();
        misdated.unwrap_or_else(|| format!("at_ms {number} must be written as a whole number"))
    })
}
