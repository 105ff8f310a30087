//! The Rust client behind pipes: a line of JSON for each batch, receipt, frame and commit.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::sync::mpsc;
use wavefront::Value;
use wavefront::client::{Batch, Client, Credentials, Frame, Options, Pending, Sink};

#[derive(Deserialize)]
pub struct Job {
    addresses: Vec<String>,
    spread: bool,
    #[serde(flatten)]
    role: Role,
}

#[derive(Deserialize)]
#[serde(tag = "role", rename_all = "snake_case")]
enum Role {
    Writer { name: String, next_seq: u64, sources: String },
    Sink { patterns: Vec<String>, after: Option<u64>, name: Option<String>, every_wave: bool },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(job: Job) -> Result<()> {
    let call_timeout = Duration::from_secs(120);
    let options = Options { spread: job.spread, call_timeout, credentials: Credentials::from_env()? };
    let client = Client::connect_with(job.addresses, options).await?;
    match job.role {
        Role::Writer { name, next_seq, sources } => write(&client, &name, next_seq, &sources).await,
        Role::Sink { patterns, after, name, every_wave } => {
            let mut sink = client.sink(patterns);
            if let Some(wave) = after {
                sink = sink.after(wave);
            }
            if let Some(name) = name {
                sink = sink.named(&name);
            }
            follow(if every_wave { sink.every_wave() } else { sink }).await
        }
    }
}

/// Reads batches as `[[source, key, value], …]`, and prints their receipts in order.
async fn write(client: &Client, name: &str, next_seq: u64, pattern: &str) -> Result<()> {
    let sources = client.sources::<i64>(pattern).await?;
    let sources: BTreeMap<_, _> = sources.iter().map(|source| (source.name(), source)).collect();
    let mut writer = client.named_writer(name, next_seq);
    let (sent, mut unsettled) = mpsc::unbounded_channel::<Pending>();
    let send = async move {
        let mut lines = BufReader::new(stdin()).lines();
        while let Some(line) = lines.next_line().await? {
            let mut batch = Batch::new();
            for (name, key, value) in serde_json::from_str::<Vec<(&str, u64, i64)>>(&line)? {
                batch.push(sources.get(name).context("an unknown source")?, key, value);
            }
            sent.send(writer.send(batch).await?).ok().context("nobody takes receipts")?;
        }
        anyhow::Ok(())
    };
    let settle = async {
        while let Some(pending) = unsettled.recv().await {
            match pending.await {
                Ok(at) => println!("{}", json!({"wave": at.wave, "time_ms": at.time_ms, "index": at.index})),
                Err(error) => println!("{}", json!({"failed": error.to_string()})),
            }
        }
        anyhow::Ok(())
    };
    tokio::try_join!(send, settle).map(drop)
}

/// Prints frames, and commits each wave that it reads.
async fn follow(mut sink: Sink) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    loop {
        tokio::select! {
            frame = sink.next() => match frame {
                Ok(frame) => println!("{}", to_json(&frame)),
                Err(error) => println!("{}", json!({"failed": error.to_string()})),
            },
            line = lines.next_line() => {
                let Some(line) = line? else { return Ok(()) };
                let wave = line.parse()?;
                sink.commit(wave).await?;
                println!("{}", json!({"committed": wave}));
            }
        }
    }
}

fn to_json(frame: &Frame) -> serde_json::Value {
    let values = frame.iter().map(|(name, value)| match value {
        Value::Int(value) => (name, json!(value)),
        Value::Bool(value) => (name, json!(value)),
        Value::Error(cause) => (name, json!({"error": cause})),
        other => (name, json!(other.to_string())),
    });
    let values: BTreeMap<_, _> = values.collect();
    let Frame { wave, time_ms, snapshot, removed, .. } = frame;
    json!({"wave": wave, "time_ms": time_ms, "snapshot": snapshot, "values": values, "removed": removed})
}
