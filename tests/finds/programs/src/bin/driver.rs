//! A user's program: every command of `wavefront`, a value type `price`, and a keyed kind `ledger`.
//! `client ADDRESS…` drives the Rust client instead, with a line of JSON for each order and each outcome.

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use wavefront::client::{Batch, Client, Frame, Options, Source, Writer};
use wavefront::{App, Custom, Error, Keyed, Reactor, Reading, Result, Updates, View, Wave};

#[derive(Default, Serialize, Deserialize)]
struct Price {
    per_wh: i64,
    band: u64,
}

impl Custom for Price {
    const NAME: &str = "price";
}

/// Each key's last update. A multiple of 5 removes the key, and a wave with a multiple of 97 fails and changes nothing.
#[derive(Default, Serialize, Deserialize)]
struct Ledger;

impl Reactor for Ledger {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();

    fn react(&mut self, inputs: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let mut output = Keyed::default();
        for Reading { key, value, .. } in inputs.readings() {
            if value % 97 == 0 {
                return Err(Error::new("refused"));
            }
            if value % 5 == 0 { output.remove(key) } else { output.set(key, value) }
        }
        Ok(output)
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let args: Vec<_> = std::env::args().collect();
    if args.get(1).is_some_and(|word| word == "client") {
        return drive(&args[2..]).map(|()| ExitCode::SUCCESS);
    }
    Ok(App::new().kind::<Ledger>("ledger").value_type::<Price>().main())
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Order {
    Resolve(String),
    Writer {
        id: u64,
        name: String,
        next_seq: u64,
    },
    Send {
        writer: u64,
        tag: u64,
        updates: Vec<(String, u64, i64)>,
    },
    Leave(u64),
    NextSeq(String),
    Read {
        tag: u64,
        patterns: Vec<String>,
        keys: Vec<u64>,
        wave: Option<u64>,
    },
    Sink {
        tag: u64,
        patterns: Vec<String>,
        keys: Vec<u64>,
        after: Option<u64>,
        name: Option<String>,
        every: bool,
        frames: u64,
        nap_ms: u64,
    },
    Commit(String, u64),
    DropSink(String),
}

fn show(frame: &Frame) -> Json {
    let values: BTreeMap<_, _> = frame.iter().map(|(name, value)| (name, json!(value.as_json()))).collect();
    json!({"wave": frame.wave, "time_ms": frame.time_ms, "snapshot": frame.snapshot, "values": values, "removed": frame.removed})
}

#[tokio::main(flavor = "current_thread")]
async fn drive(addresses: &[String]) -> anyhow::Result<()> {
    let options = Options { spread: std::env::var("SPREAD").is_ok(), ..Options::default() };
    let client = Client::connect_with(addresses, options).await?;
    let (mut sources, mut writers) = (BTreeMap::<String, Source<i64>>::new(), BTreeMap::<u64, Writer>::new());
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match serde_json::from_str(&line)? {
            Order::Resolve(pattern) => {
                let found = client.sources::<i64>(&pattern).await;
                println!("{}", json!({"resolved": found.as_ref().map(Vec::len).map_err(ToString::to_string)}));
                sources.extend(found.into_iter().flatten().map(|source| (source.name().to_owned(), source)));
            }
            Order::Writer { id, name, next_seq } => drop(writers.insert(id, client.named_writer(&name, next_seq))),
            Order::Leave(id) => drop(writers.remove(&id)),
            Order::Send { writer, tag, updates } => {
                let (mut batch, writer) = (Batch::new(), writers.get_mut(&writer).unwrap());
                updates.iter().for_each(|(name, key, value)| batch.push(&sources[name], *key, *value));
                // A send that has to wait is cancelled, and made again.
                let sent = loop {
                    if let Ok(sent) = tokio::time::timeout(Duration::from_millis(1), writer.send(batch.clone())).await {
                        break sent;
                    }
                };
                tokio::spawn(async move {
                    match async { sent?.await }.await {
                        Ok(at) => println!(
                            "{}",
                            json!({"tag": tag, "wave": at.wave, "time_ms": at.time_ms, "index": at.index})
                        ),
                        Err(error) => println!("{}", json!({"tag": tag, "failed": format!("{error:?}")})),
                    }
                });
            }
            Order::NextSeq(name) => println!("{}", json!({"next_seq": client.next_seq(&name).await.ok()})),
            Order::Commit(name, wave) => {
                let done = client.sink(["*"]).named(&name).commit(wave).await;
                println!("{}", json!({"done": format!("{done:?}")}));
            }
            Order::DropSink(name) => println!("{}", json!({"done": format!("{:?}", client.drop_sink(&name).await)})),
            Order::Read { tag, patterns, keys, wave } => {
                let client = client.with_keys(keys);
                tokio::spawn(async move {
                    match if let Some(wave) = wave {
                        client.read_at(patterns, wave).await
                    } else {
                        client.read(patterns).await
                    } {
                        Ok(frame) => println!("{}", json!({"tag": tag, "frame": show(&frame)})),
                        Err(error) => println!("{}", json!({"tag": tag, "failed": format!("{error:?}")})),
                    }
                });
            }
            Order::Sink { tag, patterns, keys, after, name, every, mut frames, nap_ms } => {
                let mut sink = client.with_keys(keys).sink(patterns);
                sink = if let Some(wave) = after { sink.after(wave) } else { sink };
                sink = if let Some(name) = name { sink.named(&name) } else { sink };
                sink = if every { sink.every_wave() } else { sink };
                tokio::spawn(async move {
                    while frames > 0 {
                        // The wait for a frame is cancelled again and again.
                        match tokio::time::timeout(Duration::from_millis(1 + 20 * (tag % 7)), sink.next()).await {
                            Err(_) => continue,
                            Ok(Ok(frame)) => println!("{}", json!({"tag": tag, "frame": show(&frame)})),
                            Ok(Err(error)) => {
                                return println!("{}", json!({"tag": tag, "failed": format!("{error:?}")}));
                            }
                        }
                        frames -= 1;
                        if nap_ms > 0 && frames % 50 == 0 {
                            tokio::time::sleep(Duration::from_millis(nap_ms)).await;
                        }
                    }
                    println!("{}", json!({"tag": tag, "ended": true}));
                });
            }
        }
    }
    Ok(())
}
