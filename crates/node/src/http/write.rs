//! `POST /v1/write`.

use super::holds::Holds;
use super::write_names::{Given, KeyJson};
use super::{ApiError, ApiResult, parse_body, read_body};
use crate::Handle;
use crate::access::{Caller, Grant};
use crate::key_names::Claims;
use crate::metrics::METERS;
use crate::naming::{self, Packed};
use crate::serving::{aside_if, in_time};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer};
use serde_json::Number;
use serde_json::value::RawValue;
use std::borrow::Cow;
use wavefront_core::{BATCH_READINGS_MAX, Program, Refusal};
use wavefront_graph::limits::VALUE_BYTES_MAX;
use wavefront_graph::{Quality, SignalId, Update, Value, check_at_ms, check_revision};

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
    #[serde(borrow)]
    key: Option<KeyJson<'a>>,
    #[serde(borrow, default, deserialize_with = "is_there")]
    value: Option<&'a RawValue>,
    #[serde(borrow)]
    values: Option<&'a RawValue>,
    step_ms: Option<u64>,
    #[serde(default)]
    intervals: bool,
    /// Any number, so that one in another unit is refused as such.
    at_ms: Option<Number>,
    until_ms: Option<u64>,
    #[serde(default)]
    revision: u64,
    #[serde(default)]
    quality: Quality,
}

/// `null` is a value too.
fn is_there<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

pub async fn write(
    State(handle): State<Handle>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult {
    let body = read_body(body).await?;
    let (program, handle) = (handle.program()?, handle.on_behalf_of(&caller));
    let (encoded, program, handle) = aside_if(body.len() > SHORT_BODY_BYTES_MAX, move || {
        (encode(&handle, &program, &caller, &body), program, handle)
    })
    .await;
    let (packed, mut claims, (writer, seq)) = encoded?;
    let holds = Holds::if_asked_for(&handle, &headers);
    let write = async move {
        handle.check_names(&program, &mut claims).await?;
        if !claims.is_empty() && is_next(&handle, &program, &writer, seq).await? {
            handle.save_names(&program, claims).await?;
        }
        Ok(in_time(packed.write(&handle)).await?)
    };
    holds.answer(write).await
}

/// Names are saved for good, so only for a batch that its writer may send now. An earlier one gets its answer without them.
async fn is_next(handle: &Handle, program: &Program, writer: &str, seq: u64) -> Result<bool, Refusal> {
    // No batch has the number 0, so its refusal tells the next.
    match in_time(handle.write(program.batch(writer, 0, &[]))).await {
        Err(Refusal::SequenceGap { expected }) if seq <= expected => Ok(seq == expected),
        refusal => refusal.map(|_| false),
    }
}

/// With the names to save first, which are none if the batch cannot be saved, and its writer and `seq`.
type Encoded = (Packed, Claims, (String, u64));

fn encode(handle: &Handle, program: &Program, caller: &Grant, body: &[u8]) -> Result<Encoded, ApiError> {
    let WriteJson { writer, seq, updates: named } = parse_body(body)?;
    let writer = caller.writer_name(writer.into());
    Handle::check_batch(&writer, seq, named.len())?;
    let (mut updates, mut readings) = (Vec::with_capacity(named.len()), 0);
    let mut given = Given::new(program.graph());
    for json in &named {
        caller.check_write(&json.source)?;
        let each = |update: Update| {
            readings += update.count();
            updates.extend((readings <= BATCH_READINGS_MAX).then_some((&*json.source, update)));
        };
        parse(json, &mut given, each).map_err(Refusal::Invalid)?;
    }
    Handle::check_readings(readings)?;
    let keyless = named.iter().filter(|update| update.key.is_none()).map(|update| &*update.source);
    let too_high = named.iter().find_map(|json| Some((&json.source, check_revision(json.revision).err()?)));
    let too_high = too_high.map(|(name, cause)| format!("the reading for {name:?}: {cause}"));
    let (packed, names) = match too_high.map_or_else(|| given.by_name_source(), Err) {
        Ok(names) => (naming::pack(program, &writer, seq, &updates, keyless), names),
        Err(cause) => (naming::misfit(program, &writer, seq, &updates, cause), Default::default()),
    };
    let names = names.iter().filter(|_| packed.misfit.is_none()).map(|(&source, names)| (source, names));
    let claims = handle.claim(program, names)?;
    METERS.updates.inc_by(if packed.misfit.is_none() { readings as u64 } else { 0 });
    Ok((packed, claims, (writer, seq)))
}

fn parse<'a>(json: &'a UpdateJson, given: &mut Given<'a>, mut each: impl FnMut(Update)) -> Result<(), String> {
    let UpdateJson { ref source, ref key, until_ms, revision, quality, intervals, .. } = *json;
    let at_ms = json.at_ms.as_ref().map(parse_at_ms).transpose();
    let at_ms = at_ms.map_err(|cause| format!("the reading for {source:?}: {cause}"))?;
    let key = key.as_ref().map_or(Ok(0), |key| given.key(source, key))?;
    let like = Update { at_ms, until_ms, revision, ..Update::new(SignalId(0), key, None) };
    let mut parse_value = |value| given.mapped(source, value).unwrap_or_else(|| parse_value(source, value));
    // A revision that is too high stays as it is, since an earlier release may have saved the batch.
    let like = if quality.is_actual() { like } else { like.with_quality(quality) };
    match (json.value, json.values, json.step_ms) {
        // Without a time `null` is a value, which a custom type may take.
        (Some(value), None, None) if !intervals && value.get() == "null" && at_ms.is_some() => each(like),
        (Some(value), None, None) if !intervals => each(Update { value: Some(parse_value(value)?), ..like }),
        (None, Some(values), Some(step_ms @ 1..)) if at_ms.is_some() && until_ms.is_none() => {
            let like = Update { until_ms: at_ms.filter(|_| intervals), ..like };
            parse_series(source, &like, step_ms, values, parse_value, each)?;
        }
        (None, None, _) => return Err(format!("the update for {source:?} has neither `value` nor `values`")),
        _ => {
            return Err(format!(
                "a series for {source:?} needs `values`, `at_ms` and a `step_ms` of at least 1, \
                 and has `intervals` in place of `until_ms`, and no `value`"
            ));
        }
    }
    Ok(())
}

fn parse_series<'a>(
    source: &str,
    like: &Update,
    step_ms: u64,
    values: &'a RawValue,
    mut parse_value: impl FnMut(&'a RawValue) -> Result<Value, String>,
    each: impl FnMut(Update),
) -> Result<(), String> {
    let no_list = |error| format!("the `values` for {source:?} must be a list: {error}");
    // Parsed, they would take many times their size.
    if values.get().len() > 2 * BATCH_READINGS_MAX {
        let count = serde_json::from_str::<Vec<IgnoredAny>>(values.get()).map_err(no_list)?.len();
        if count > BATCH_READINGS_MAX {
            return Err(format!("a series may have {BATCH_READINGS_MAX} values, not {count}: split it"));
        }
    }
    if let Ok(ints) = serde_json::from_str(values.get()) {
        like.with_ints(step_ms, 0, ints).into_iter().for_each(each);
        return Ok(());
    }
    let values = serde_json::from_str::<Vec<Option<&RawValue>>>(values.get()).map_err(no_list)?;
    let values = values.into_iter().map(|value| value.map(&mut parse_value).transpose());
    like.with_values(step_ms, values.collect::<Result<Vec<_>, _>>()?, each);
    Ok(())
}

fn parse_value(source: &str, value: &RawValue) -> Result<Value, String> {
    match value.get().parse() {
        Ok(int) => Ok(Value::Int(int)),
        // Parsed, it would take forty times its size.
        Err(_) if value.get().bytes().filter(|byte| !byte.is_ascii_whitespace()).count() > VALUE_TEXT_MAX => {
            Err(format!("source {source:?}: the value is over the limit of {VALUE_BYTES_MAX} bytes"))
        }
        Err(_) => serde_json::from_str(value.get())
            .map(|json| Value::from_json(&json))
            .map_err(|error| format!("the value for {source:?} cannot be used: {error}")),
    }
}

fn parse_at_ms(number: &Number) -> Result<u64, String> {
    number.as_u64().ok_or_else(|| {
        let misdated = check_at_ms(number.as_f64().unwrap_or_default() as u64).err();
        misdated.unwrap_or_else(|| format!("at_ms {number} must be written as a whole number"))
    })
}
