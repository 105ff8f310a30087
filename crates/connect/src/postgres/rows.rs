//! Writes the rows of some waves, within a transaction.

use super::{Parameters, Patience};
use crate::change::Change;
use crate::config::Out;
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeMap;
use std::time::{Duration, UNIX_EPOCH};
use tokio_postgres::Client;
use tokio_postgres::types::Type;
use wavefront_client::KeyName;

/// A statement takes no further row past this size, since only an answer shows either side that the other is there.
const STATEMENT_BYTES: usize = 256 << 10;
/// So that the server never waits for the next.
const STATEMENTS_AHEAD: usize = 3;
/// What a row takes on the wire beside its texts.
const ROW_BYTES: usize = 40;
/// A sweep reads all of a signal's rows, at about a tenth of what looking one up costs. So it needs this many changes,
/// and one for each page of `latest`, which has about 20 rows.
const SWEPT_KEYS_MIN: usize = 2000;
const PAGES: &str = "SELECT pg_relation_size('latest') / 8192";

const WITH_ROWS: &str = "WITH r (signal, key, value, json, wave, time, is_latest, key_name) AS (
    SELECT s, k::numeric, v::numeric, j::json, w, t, l, n
    FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::bigint[], $6::timestamptz[], $7::boolean[], $8::text[])
    AS u (s, k, v, j, w, t, l, n))";
/// In these, `{fields}` stands for the columns beside the signal and the key.
const AND_HISTORY: &str = ", h AS (INSERT INTO history (signal, key, {fields}) SELECT signal, key, {fields} FROM r)";
const CLEAR: &str = "DELETE FROM latest USING r WHERE latest.signal = r.signal";
const REMOVE: &str = "DELETE FROM latest USING r WHERE latest.signal = r.signal AND coalesce(latest.key, -1) = r.key";
const UPSERT: &str = "
    INSERT INTO latest (signal, key, {fields}) SELECT signal, key, {fields} FROM r WHERE is_latest
    ON CONFLICT (signal, coalesce(key, -1)) DO UPDATE
    SET ({fields}) = ({excluded.fields})";
/// The same for one signal's rising keys. The row of `progress` keeps all other writers out.
const SWEEP: &str = ", known AS (
    UPDATE latest SET ({fields}) = ({r.fields}) FROM r
    WHERE latest.signal = $1[1] AND coalesce(latest.key, -1) BETWEEN $2[1]::numeric AND $2[cardinality($2)]::numeric
    AND latest.key = r.key RETURNING r.key)
    INSERT INTO latest (signal, key, {fields}) SELECT signal, key, {fields} FROM r
    WHERE NOT EXISTS (SELECT FROM known WHERE known.key = r.key)";
/// Tables get this column with their first name, since adding it needs their owner and waits for all their readers.
const ADD_NAMES: &str = "
    DO $$ DECLARE nameless regclass; BEGIN
        FOR nameless IN
            SELECT oid FROM pg_class WHERE oid IN (to_regclass('latest'), to_regclass('history'))
                AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = pg_class.oid AND attname = 'key_name')
        LOOP
            EXECUTE format('ALTER TABLE %s ADD key_name text', nameless);
        END LOOP;
    END $$";
/// The planner's statistics are those from before the wave.
const PLAN_SWEEPS: &str = "SET LOCAL enable_seqscan = off; SET LOCAL enable_nestloop = off; SET LOCAL jit = off";

pub async fn write(
    database: &Client,
    patience: &mut Patience,
    out: &Out,
    is_snapshot: bool,
    changes: &[Change<'_>],
) -> Result<()> {
    if is_snapshot {
        patience.ask(database.batch_execute("DELETE FROM latest")).await?;
    }
    let has_names = changes.iter().any(|change| change.key_name.is_some());
    if has_names {
        patience.ask(database.batch_execute(ADD_NAMES)).await?;
    }
    let are_last = are_last(changes);
    let rows = changes.iter().zip(are_last.iter().copied());
    execute(database, patience, CLEAR, rows.clone().filter(|(change, _)| change.clears_keys)).await?;
    execute(database, patience, REMOVE, rows.clone().filter(|&(it, is_last)| is_last && it.value.is_none())).await?;
    let (are_swept, swept) = plan_sweeps(database, patience, changes).await?;
    let others = rows.zip(are_swept).filter(|&(_, is_swept)| !is_swept);
    let others = others.map(|((change, is_last), _)| (change, is_last && change.value.is_some()));
    let history = if out.history { AND_HISTORY } else { "" };
    let others = others.filter(|&(_, is_latest)| is_latest || out.history);
    execute(database, patience, &with_fields(format!("{history} {UPSERT}"), has_names), others).await?;
    for keys in swept {
        patience.ask(database.batch_execute(PLAN_SWEEPS)).await?;
        let rows = keys.iter().filter(|change| change.value.is_some()).map(|change| (change, true));
        execute(database, patience, &with_fields(format!("{history} {SWEEP}"), has_names), rows).await?;
    }
    Ok(())
}

fn with_fields(statement: String, has_names: bool) -> String {
    let fields = || ["value", "json", "wave", "time"].into_iter().chain(has_names.then_some("key_name"));
    ["", "excluded.", "r."].iter().fold(statement, |statement, table| {
        let list = Vec::from_iter(fields().map(|field| format!("{table}{field}"))).join(", ");
        statement.replace(&format!("{{{table}fields}}"), &list)
    })
}

/// The keys of each signal that the last frame changes in bulk. Also tells of each change whether a sweep writes it.
async fn plan_sweeps<'a>(
    database: &Client,
    patience: &mut Patience,
    changes: &'a [Change<'a>],
) -> Result<(Vec<bool>, Vec<&'a [Change<'a>]>)> {
    let (mut are_swept, mut swept) = (Vec::with_capacity(changes.len()), vec![]);
    let stretch = |it: &Change<'a>| (it.frame.wave, it.signal, it.key.is_some());
    for keys in changes.chunk_by(|one, next| stretch(one) == stretch(next)) {
        let is_swept = keys.len() >= SWEPT_KEYS_MIN
            && keys[0].frame.wave == changes[changes.len() - 1].frame.wave
            && patience.ask(database.query_typed_one(PAGES, &[])).await?.get::<_, i64>(0) <= keys.len() as i64;
        are_swept.extend(keys.iter().map(|change| is_swept && change.value.is_some()));
        swept.extend(is_swept.then_some(keys));
    }
    Ok((are_swept, swept))
}

/// Of each change, whether no later one replaces it. Only the last frame can be large, and none of its own is replaced.
fn are_last(changes: &[Change]) -> Vec<bool> {
    let (mut are_last, mut newest) = (vec![true; changes.len()], BTreeMap::<_, usize>::new());
    for (place, &Change { frame, signal, key, clears_keys, .. }) in changes.iter().enumerate() {
        let replaced = (signal, key)..=(signal, if clears_keys { Some(u64::MAX) } else { key });
        newest.extract_if(replaced, |_, _| true).for_each(|(_, earlier)| are_last[earlier] = false);
        if frame.wave < changes[changes.len() - 1].frame.wave {
            newest.insert((signal, key), place);
        }
    }
    are_last
}

/// Runs a statement for each part of these changes, with that part as the table `r`.
async fn execute<'a>(
    database: &Client,
    patience: &mut Patience,
    statement: &str,
    changes: impl Iterator<Item = (&'a Change<'a>, bool)>,
) -> Result<()> {
    let (mut changes, statement) = (changes.peekable(), &format!("{WITH_ROWS} {statement}"));
    let parts = std::iter::from_fn(|| {
        changes.peek()?;
        let mut bytes = 0;
        let rows = std::iter::from_fn(|| {
            let (change @ Change { frame, signal, key, key_name, value, .. }, is_latest) =
                changes.next_if(|_| bytes < STATEMENT_BYTES)?;
            let (key, text) = (key.map(|key| key.to_string()), change.shown_value());
            let (number, key_name) = (value.as_deref().and_then(number), key_name.as_ref().map(KeyName::as_str));
            let texts = [Some(*signal), key.as_deref(), number, text, key_name];
            bytes += ROW_BYTES + texts.into_iter().flatten().map(str::len).sum::<usize>();
            Some((
                *signal,
                key,
                number,
                text,
                frame.wave as i64,
                UNIX_EPOCH + Duration::from_millis(frame.time_ms),
                is_latest,
                key_name,
            ))
        });
        Some(rows.collect::<(Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>)>())
    });
    let answers =
        stream::iter(parts).map(|(signals, keys, numbers, texts, waves, times, are_latest, names)| async move {
            let text = || Type::TEXT_ARRAY;
            let columns: Parameters = &[
                (&signals, text()),
                (&keys, text()),
                (&numbers, text()),
                (&texts, text()),
                (&waves, Type::INT8_ARRAY),
                (&times, Type::TIMESTAMPTZ_ARRAY),
                (&are_latest, Type::BOOL_ARRAY),
                (&names, text()),
            ];
            database.execute_typed(statement, columns).await
        });
    let mut answers = answers.buffered(STATEMENTS_AHEAD);
    while patience.ask(answers.try_next()).await?.is_some() {}
    Ok(())
}

fn number(json: &str) -> Option<&str> {
    match json {
        "true" => Some("1"),
        "false" => Some("0"),
        _ => json.starts_with(|first: char| first == '-' || first.is_ascii_digit()).then_some(json),
    }
}
