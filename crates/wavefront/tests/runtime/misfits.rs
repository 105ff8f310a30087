//! Batches that would count otherwise than their writers mean, or that a node has no room for.

use crate::common::shell::Shell;
use crate::common::{Cluster, PATIENCE, WAVEFRONT, diamond, eventually, run};
use serde_json::{Value, json};
use wavefront::client::{Batch, Client, Error, Options};
use wavefront_graph::Update;

const AT_MS: u64 = 1_767_225_600_000;

fn graph(sources: Value) -> Value {
    json!({"keys": {"meter": {"expected": 10, "retain_days": 30}}, "sources": sources})
}

async fn connect(cluster: &Cluster) -> Client {
    Client::connect_with([&cluster.nodes()[0].http], Options { call_timeout: PATIENCE, ..Options::default() })
        .await
        .unwrap()
}

#[test]
fn a_batch_is_refused_once_an_edit_changes_what_it_relies_on_unless_it_was_saved() {
    let before = graph(
        json!([{"name": "a"}, {"name": "b"}, {"name": "c", "merge": "sum"}, {"name": "same"}, {"name": "k", "per": "meter"}]),
    );
    let after =
        graph(json!([{"name": "same"}, {"name": "a", "per": "meter"}, {"name": "b", "merge": "sum"}, {"name": "c"}]));
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&before), &[]);
    let shell = Shell::of(&cluster);
    std::fs::write(shell.0.join("after.json"), after.to_string()).unwrap();
    run(async {
        let client = connect(&cluster).await;
        let (sources, id) = client.signals(&["a", "b", "c", "same"]).await.unwrap();
        let batch = |source| {
            let update = Update::new(source, 0, wavefront_graph::Value::Int(5));
            Batch::of_updates(id, [update].into_iter()).relying_on(|id| sources.iter().find(|it| it.id == id))
        };
        let (mut receipts, typed) = (Vec::new(), client.source::<i64>("a").await.unwrap());
        for source in &sources {
            receipts.push(client.named_writer(&source.name, 1).write(batch(source.id)).await.unwrap());
        }
        shell.ok("apply after.json --drop-state *");
        for (source, receipt) in sources.iter().zip(receipts) {
            let mut writer = client.named_writer(&source.name, 1);
            assert_eq!(writer.write(batch(source.id)).await, Ok(receipt));
            let outcome = writer.write(batch(source.id)).await;
            assert_eq!(matches!(outcome, Err(Error::Rejected(_))), source.name != "same", "{outcome:?}");
        }
        let refusal = client.writer().write(Batch::new().with(&typed, 5)).await.unwrap_err();
        assert!(refusal.to_string().contains(r#"an edit has given "a" a `per`"#), "{refusal}");
    });
}

#[test]
fn a_mapping_takes_no_interval_from_any_client() {
    let mut graph = graph(json!([{"name": "plan", "per": "meter"}, {"name": "flat"}]));
    graph["reactors"] = json!([{"name": "price", "kind": "lookup", "per": "meter", "inputs": ["plan", "flat"]}]);
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&graph), &[]);
    let update = json!({"source": "plan", "key": 7, "value": 0, "at_ms": AT_MS, "until_ms": 2 * AT_MS});
    let (status, answer) = cluster.node(0).try_write(1, json!([update]));
    assert!(status == 400 && answer.to_string().contains("is a mapping"), "{answer}");
    run(async {
        let (client, mut batch) = (connect(&cluster).await, Batch::new());
        let reading = wavefront_graph::Reading { value: 0_i64, key: 7, at_ms: Some(AT_MS) };
        batch.push_interval(&client.source("plan").await.unwrap(), reading, 2 * AT_MS, 0);
        assert!(client.writer().write(batch).await.unwrap_err().to_string().contains("is a mapping"));
    });
}

#[test]
fn a_write_that_is_put_off_until_it_gives_up_tells_why() {
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&diamond()), &["memory_bytes=1000000"]);
    let shell = Shell::of(&cluster);
    eventually("a write to name the cause", || {
        let said = shell.command("write in/a 1 --timeout-s 1").output().unwrap().stderr;
        String::from_utf8_lossy(&said).contains("out of memory").then_some(())
    });
}
