//! PostgreSQL. Rows are committed together with their wave, so the tables always show one whole wave.

use crate::Connector;
use crate::change::Change;
use crate::config::{Config, Out};
use crate::feed::{Feed, Start};
use crate::retry::{Lost, reconnecting};
use anyhow::{Context, Result, anyhow, ensure};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::task::JoinSet;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, NoTls, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;
use wavefront_client::Frame;
use wavefront_graph::Value;

/// For connecting, and for a server whose machine has gone silent.
const TIMEOUT: Duration = Duration::from_secs(10);
const PATIENCE_MIN: Duration = Duration::from_secs(20);
/// A statement takes no further row past this size, since only an answer shows either side that the other is there.
const STATEMENT_BYTES: usize = 256 << 10;
/// What a row takes on the wire beside its texts.
const ROW_BYTES: usize = 40;

// `jsonb` would refuse a value with \u0000 in it.
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS latest (
        signal text NOT NULL, key numeric, value numeric, json json, wave bigint NOT NULL, time timestamptz NOT NULL
    ) WITH (fillfactor = 50);
    CREATE UNIQUE INDEX IF NOT EXISTS latest_by_signal ON latest (signal, coalesce(key, -1));
    CREATE TABLE IF NOT EXISTS history (LIKE latest);
    CREATE INDEX IF NOT EXISTS history_by_signal ON history (signal, time);
    CREATE TABLE IF NOT EXISTS progress (
        one boolean PRIMARY KEY DEFAULT true CHECK (one), wave bigint, time timestamptz, cluster text, signals text[]
    );
    INSERT INTO progress DEFAULT VALUES ON CONFLICT DO NOTHING";
const WITH_ROWS: &str = "WITH r (signal, key, value, json, wave, time) AS (
    SELECT s, k::numeric, v::numeric, j::json, w, to_timestamp(0) + ms * interval '1 ms'
    FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::bigint[], $6::bigint[]) AS u (s, k, v, j, w, ms))";
const CLEAR: &str = "DELETE FROM latest USING r WHERE latest.signal = r.signal";
const REMOVE: &str = "DELETE FROM latest USING r WHERE latest.signal = r.signal AND coalesce(latest.key, -1) = r.key";
const UPSERT: &str = "
    INSERT INTO latest SELECT * FROM r ON CONFLICT (signal, coalesce(key, -1)) DO UPDATE
    SET (value, json, wave, time) = (excluded.value, excluded.json, excluded.wave, excluded.time)";
const ADVANCE: &str = "
    UPDATE progress SET (wave, time, cluster, signals) = ($2, to_timestamp(0) + $3::bigint * interval '1 ms', $4, $5)
    WHERE wave IS NOT DISTINCT FROM $1";

/// A connection. Dropping it closes the socket, also in the middle of a statement.
struct Database {
    client: Client,
    _driver: JoinSet<Result<(), tokio_postgres::Error>>,
}

/// How long the server may take. A proxy can keep a connection open whose far end is gone, and only a wait shows that.
/// The limit grows with the time that the work takes, so a slow server is never taken for a silent one for long.
struct Patience(Duration);

impl Patience {
    async fn bear<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let (start, limit) = (Instant::now(), self.0);
        let outcome = tokio::time::timeout(limit, work).await;
        self.0 = limit.max(2 * start.elapsed());
        outcome.with_context(|| format!("no answer came in {} s", limit.as_secs())).context(Lost)?
    }

    async fn ask<T>(&mut self, answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
        self.bear(async { answer.await.map_err(judge) }).await
    }

    /// Only after a whole transaction, or its quick statements would use up what its slow one needs.
    fn relax(&mut self) {
        self.0 = PATIENCE_MIN.max(self.0 - self.0 / 16);
    }
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let (config, mut must_forget, mut patience) = (&connector.config, connector.from_snapshot, Patience(PATIENCE_MIN));
    let open = async || tokio::time::timeout(PATIENCE_MIN, connect(config)).await.context("no answer came")?;
    reconnecting(&config.server, open, async |mut database| {
        let (database, feed) = (&mut database.client, Feed::new(connector, out));
        // A connector that vanishes within a transaction must not keep the next from the row of `progress`. The server
        // takes a statement that is still arriving for idleness, so it must wait longer than the connector does.
        let idle = format!("SET idle_in_transaction_session_timeout = '{}s'", 3 * patience.0.as_secs());
        patience.ask(database.batch_execute(&idle)).await?;
        if must_forget {
            patience.bear(prepare(config, database, "UPDATE progress SET wave = NULL")).await?;
            must_forget = false;
        }
        let mut stored = patience.bear(progress(connector, out, database)).await?;
        if stored.is_none() && feed.has_position().await? {
            // Another connector may have written the first wave meanwhile.
            stored = patience.bear(progress(connector, out, database)).await?;
            ensure!(
                stored.is_some(),
                "this connector has written waves, but the database has none: restore it, or run once with --from-snapshot"
            );
        } else if stored.is_none() {
            patience.bear(prepare(config, database, "")).await?;
        }
        let start = stored.map_or(Start::Snapshot, |wave| Start::After(wave as u64));
        feed.run(start, async |frames, changes| {
            let Frame { wave, time_ms, .. } = frames[frames.len() - 1];
            let (wave, time_ms, cluster) = (wave as i64, time_ms as i64, connector.client.cluster_id());
            let transaction = patience.ask(database.transaction()).await?;
            if patience.ask(transaction.execute(ADVANCE, &[&stored, &wave, &time_ms, &cluster, &out.signals])).await? == 0 {
                return Err(anyhow!("another connector with this `name` has written meanwhile").context(Lost));
            }
            write(&transaction, &mut patience, out, frames[0].snapshot, &changes).await?;
            patience.ask(transaction.commit()).await?;
            patience.relax();
            stored = Some(wave);
            Ok(())
        })
        .await
    })
    .await
}

/// Makes the schema and its tables if they are missing, and then runs a statement.
async fn prepare(config: &Config, database: &Client, then: &str) -> Result<()> {
    // Even `IF NOT EXISTS` needs the right to create, which a user whose schema or tables were made for it may lack.
    let (has_schema, has_tables) = find_tables(database).await?;
    let schema = format!("CREATE SCHEMA \"{}\"", config.name);
    for (is_needed, statement) in [(!has_schema, &*schema), (!has_tables, TABLES), (!then.is_empty(), then)] {
        if is_needed {
            database.batch_execute(statement).await.map_err(judge)?;
        }
    }
    Ok(())
}

async fn find_tables(database: &Client) -> Result<(bool, bool)> {
    let found = database.query_one("SELECT current_schema() IS NOT NULL, to_regclass('progress') IS NOT NULL", &[]);
    found.await.map(|row| (row.get(0), row.get(1))).map_err(judge)
}

async fn progress(connector: &Connector, out: &Out, database: &Client) -> Result<Option<i64>> {
    if !find_tables(database).await?.1 {
        return Ok(None);
    }
    let row = database.query_opt("SELECT wave, cluster, signals FROM progress", &[]).await.map_err(judge)?;
    let row =
        row.context("the table `progress` has no row: if a dump is being loaded, start again when that is done")?;
    let Some(wave) = row.try_get("wave")? else { return Ok(None) };
    let remedy = "choose another `name`, or run once with --from-snapshot";
    let is_ours = row.try_get::<_, &str>("cluster")? == connector.client.cluster_id();
    ensure!(is_ours, "these tables hold the waves of another cluster: {remedy}");
    ensure!(row.try_get::<_, Vec<String>>("signals")? == out.signals, "these tables follow other `signals`: {remedy}");
    Ok(Some(wave))
}

async fn write(
    transaction: &Transaction<'_>,
    patience: &mut Patience,
    out: &Out,
    is_snapshot: bool,
    changes: &[Change<'_>],
) -> Result<()> {
    if is_snapshot {
        patience.ask(transaction.batch_execute("DELETE FROM latest")).await?;
    }
    if out.history {
        execute(transaction, patience, "INSERT INTO history SELECT * FROM r", changes.iter()).await?;
    }
    let mut newest = BTreeMap::new();
    for change in changes {
        if change.clears_keys {
            newest.extract_if((change.signal, None)..=(change.signal, Some(u64::MAX)), |_, _| true).for_each(drop);
        }
        newest.insert((change.signal, change.key), change);
    }
    let (present, removed): (Vec<_>, Vec<_>) = newest.into_values().partition(|change| change.value.is_some());
    execute(transaction, patience, CLEAR, changes.iter().filter(|change| change.clears_keys)).await?;
    execute(transaction, patience, REMOVE, removed.into_iter()).await?;
    execute(transaction, patience, UPSERT, present.into_iter()).await
}

/// Runs a statement for each part of these changes, with that part as the table `r`.
async fn execute<'a>(
    transaction: &Transaction<'_>,
    patience: &mut Patience,
    statement: &str,
    changes: impl Iterator<Item = &'a Change<'a>>,
) -> Result<()> {
    let mut changes = changes.peekable();
    if changes.peek().is_none() {
        return Ok(());
    }
    let statement = patience.ask(transaction.prepare(&format!("{WITH_ROWS} {statement}"))).await?;
    while changes.peek().is_some() {
        let mut bytes = 0;
        let rows = std::iter::from_fn(|| {
            let Change { frame, signal, key, value, .. } = changes.next_if(|_| bytes < STATEMENT_BYTES)?;
            let (key, number) = (key.map(|key| key.to_string()), value.as_ref().and_then(number));
            let text = value.as_ref().map(Value::to_string);
            bytes +=
                ROW_BYTES + signal.len() + [&key, &number, &text].into_iter().flatten().map(String::len).sum::<usize>();
            Some((*signal, key, number, text, frame.wave as i64, frame.time_ms as i64))
        });
        let (signals, keys, numbers, texts, waves, times): (Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
            rows.collect();
        patience.ask(transaction.execute(&statement, &[&signals, &keys, &numbers, &texts, &waves, &times])).await?;
    }
    Ok(())
}

fn number(value: &Value) -> Option<String> {
    match value {
        Value::Int(_) | Value::Float(_) => Some(value.to_string()),
        Value::Bool(flag) => Some(u8::from(*flag).to_string()),
        _ => None,
    }
}

/// Wrong data, a broken constraint, and a missing table or right would fail again.
fn judge(error: tokio_postgres::Error) -> anyhow::Error {
    match error.code().and_then(|state| state.code().get(..2)) {
        Some("22" | "23" | "42") => error.into(),
        _ => anyhow::Error::from(error).context(Lost),
    }
}

async fn connect(config: &Config) -> Result<Database> {
    let (mut settings, (host, port)) = (tokio_postgres::Config::new(), config.servers()?[0]);
    settings.host(host).port(port).application_name("wavefront").user(config.username.as_deref().unwrap_or_default());
    settings.connect_timeout(TIMEOUT).tcp_user_timeout(TIMEOUT).keepalives_idle(TIMEOUT);
    config.database.iter().for_each(|database| _ = settings.dbname(database));
    config.password()?.iter().for_each(|password| _ = settings.password(password));
    let mut driver = JoinSet::new();
    let client = if let Some(tls) = &config.tls {
        let tls = MakeRustlsConnect::new(crate::tls::client_config(tls)?);
        let (client, connection) = settings.ssl_mode(SslMode::Require).connect(tls).await?;
        driver.spawn(connection);
        client
    } else {
        let (client, connection) = settings.connect(NoTls).await?;
        driver.spawn(connection);
        client
    };
    let session = format!("SET search_path = \"{}\"; SET client_min_messages = warning", config.name);
    client.batch_execute(&session).await?;
    Ok(Database { client, _driver: driver })
}
