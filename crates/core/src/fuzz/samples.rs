//! Valid input for every decoder, taken from a short run of a cluster so that it follows the formats.

use super::{Decoder, KINDS};
use crate::context::bundle::describe_packet;
use crate::context::{DiskOp, Input, Output};
use crate::history::format::{self, Contents, Section};
use crate::log::store::Stored;
use crate::node::Node;
use crate::program::codec::{put_bytes, put_change};
use crate::program::{Genesis, cell_state};
use crate::protocol::Request;
use crate::protocol::block::Block;
use crate::protocol::catalog::{Catalog, Stripe};
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::erasure::Code;
use crate::protocol::fragment::Fragment;
use crate::protocol::stripe::{Coding, StripeId};
use crate::protocol::stripe_fragment::StripeFragment;
use crate::store::record::{ScannedRecord, scan};
use crate::types::{Config, NodeId, Now, Profile, Settings, encode};
use bytes::Bytes;
use std::collections::BTreeMap;
use wavefront_graph::{Engine, Graph, GraphSpec, KeyDelta, SeriesQuery, SignalId, Update, Value};

const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];
const STEP_MS: u64 = 5;
const RUN_MS: u64 = 15_000;
const WRITE_EVERY_MS: u64 = 2_000;

const GRAPH: &str = r#"{
    "sources": [{"name": "in/a", "merge": "sum_by_key"}, {"name": "in/b", "type": "float"}, {"name": "in/c", "merge": "sum"}],
    "reactors": [
        {"name": "sum", "kind": "linear", "inputs": ["in/a", "in/c"], "params": {"weights": [1, -2]}},
        {"name": "window", "kind": "window", "inputs": ["in/a", "in/b"], "params": {"ms": 60000}},
        {"name": "peak", "kind": "peak", "inputs": ["in/a"], "params": {"ms": 60000}},
        {"name": "fresh", "kind": "fresh", "inputs": ["in/a"], "params": {"ms": 60000}},
        {"name": "register", "kind": "register", "inputs": ["in/a"]},
        {"name": "price", "kind": "tariff", "inputs": [], "params": {"zone": "UTC", "price": 3}},
        {"name": "bill", "kind": "bill", "inputs": ["price", "in/a"]},
        {"name": "alarm", "kind": "threshold", "inputs": ["sum"], "params": {"on_above": 9, "off_below": 2}}]}"#;

pub fn samples() -> Vec<Vec<u8>> {
    let new_graph = || Graph::new(&GraphSpec::from_json(GRAPH).unwrap(), &KINDS).unwrap();
    let (graph, encoded) = (new_graph(), new_graph().encode());
    let (packets, records) = run(Genesis::new(new_graph(), ADDRESSES.len()).unwrap());
    let mut samples = Vec::new();
    let mut add = |decoder: Decoder, bytes: &[u8]| samples.push([&[decoder as u8], bytes].concat());
    add(Decoder::Graph, &encoded);
    add(Decoder::Page, &wavefront_graph::sample_page());
    add(Decoder::Expression, b"hypot(p, q) / clamp(-p, 0.5, 1e3) - pow(abs(p), ln(q)) * min(exp(p), sqrt(q), 12)");
    add(Decoder::Expression, b"!(p <= q) && if(p != 0 || false, round(p), missing()) > max(q, 2E-3)");
    add(Decoder::OpenDays, &wavefront_graph::sample_row());
    let id = StripeId::default().next();
    let coding = Coding { name: id.next(), id, k: 2, len: 100 };
    let files = StripeFragment::cut(1, coding, &[7; 100], &[1, 4]);
    add(Decoder::Stripe, &encode(&Vec::from_iter(files.iter().map(|file| file.slice(8..)))));
    add(
        Decoder::Catalog,
        &encode(&Catalog { stripes: vec![Stripe { coding, retired: Some(9) }], horizon: id, oldest: 3 }),
    );
    packets.values().for_each(|packet| add(Decoder::Packet, packet));
    add(Decoder::Segment, &records[..3].concat());

    let mut blocks = Vec::<Block>::new();
    for found in scan(&records.concat(), None) {
        let Ok(ScannedRecord::Record(_, record)) = found else { panic!("nothing damaged the log") };
        if record.identity.is_some() {
            add(Decoder::Record, &encode(&record));
        }
        blocks.extend(record.fragments.iter().map(|fragment| postcard::from_bytes(&fragment.bytes).unwrap()));
    }
    for block in blocks.iter().filter(|block| !block.batches.is_empty()) {
        add(Decoder::Batches, &block.batches);
        add(Decoder::Fragments, &encode(&Fragment::whole(block, block.origin).cut(Code { k: 2, n: 4 }).split_off(1)));
    }
    let chunks = blocks.iter().filter_map(|block| block.chunk.as_ref().filter(|chunk| chunk.is_last));
    let (_, first) = Checkpoint::find(0, &blocks).unwrap();
    let sections = [
        format::chunks(Default::default(), [&b"one"[..], b"two"].into_iter()),
        format::section(Default::default(), &Section::Contents(Contents { first, last: first, quarantines: vec![] })),
        format::section(Default::default(), &Section::Blocks(blocks[..1].to_vec())),
    ];
    add(Decoder::Archive, &encode(&sections.map(|section| section.slice(8..)).to_vec()));
    for (checkpoint, _) in chunks.filter_map(|chunk| Checkpoint::find(chunk.checkpoint, &blocks)) {
        add(Decoder::Checkpoint, &checkpoint.encode());
    }
    let (all, mut prefix) = (Vec::from_iter(graph.ids()), Vec::new());
    put_bytes(&mut prefix, &encoded);
    let mut engine = Engine::new(graph.into(), &all, &mut |_| None).unwrap();
    for ms in (WRITE_EVERY_MS..RUN_MS).step_by(WRITE_EVERY_MS as usize) {
        add(Decoder::State, &[&prefix[..], &cell_state::flat(&engine.save(), &[]).root].concat());
        engine.begin(ms, ms);
        updates(ms).into_iter().for_each(|update| engine.write_update(engine.slot(update.source).unwrap(), update));
        engine.run(&mut |_, _| {});
    }
    let shown = [Value::Int(-3), Value::Float(0.5), Value::Json("[1]".into()), Value::Error("no".into())];
    let mut keys = Vec::new();
    put_change(&mut keys, SignalId(1), &Value::Keys(KeyDelta::whole((1..).step_by(2).zip(&shown))));
    add(Decoder::Keys, &keys);
    for (name, step_ms, is_scattered) in [("in/a", None, false), ("bill", Some(700), false), ("in/c", Some(700), true)]
    {
        let query = SeriesQuery::new(engine.graph(), engine.graph().find(name).unwrap(), None, 0..RUN_MS, step_ms);
        let page = engine.extract(&SeriesQuery { is_scattered, ..query.unwrap() }).page(Default::default());
        add(Decoder::Rows, &encode(&page.unwrap().0));
    }
    samples
}

/// The last packet with each list of messages, and the first node's records.
fn run(genesis: Genesis) -> (BTreeMap<String, Bytes>, Vec<Bytes>) {
    let (program, mut genesis) = (genesis.program.clone(), Some(genesis));
    let mut nodes = ADDRESSES.map(|name| {
        let profile = Profile { name: name.into(), address: name.into(), http: name.into(), zone: name.into() };
        let join = ADDRESSES.into_iter().filter(|other| *other != name).map(String::from).collect();
        let config =
            Config { cluster: "fuzz".into(), profile, join, seed: NodeId::of(name).0, settings: Settings::default() };
        (NodeId::of(name), Node::new(config, KINDS.clone(), Stored::default(), genesis.take(), Now::default()).unwrap())
    });
    let mut inboxes = BTreeMap::<NodeId, Vec<Input>>::new();
    let (mut packets, mut records, mut outputs, first) = (BTreeMap::new(), Vec::new(), Vec::new(), nodes[0].0);
    for ms in (STEP_MS..RUN_MS).step_by(STEP_MS as usize) {
        let now = Now { mono_us: ms * 1_000, wall_ms: ms };
        if ms % WRITE_EVERY_MS == 0 {
            let seq = ms / WRITE_EVERY_MS;
            let request = Request::Write(program.batch("writer", seq, &updates(ms)));
            inboxes.entry(nodes[1].0).or_default().push(Input::Request { id: seq, request });
        }
        for (id, node) in &mut nodes {
            inboxes.remove(id).into_iter().flatten().for_each(|input| node.handle(now, input));
            node.flush(now, &mut outputs);
            for output in outputs.drain(..) {
                let (to, input) = match output {
                    Output::Send { to, parts, .. } => {
                        let bytes = Bytes::from(parts.concat());
                        packets.insert(describe_packet(&bytes), bytes.clone());
                        (to, Input::Packet { from: *id, bytes })
                    }
                    Output::Disk(DiskOp::Append { bytes, .. }) => {
                        records.extend((*id == first).then_some(bytes));
                        (*id, Input::Appended(Ok(())))
                    }
                    Output::Work(job) => (*id, Input::Done(job.run())),
                    _ => continue,
                };
                inboxes.entry(to).or_default().push(input);
            }
        }
    }
    (packets, records)
}

fn updates(ms: u64) -> Vec<Update> {
    let int = |key| Update { at_ms: Some(ms), ..Update::new(SignalId(0), key, Value::Int((ms * key) as i64)) };
    let float = Update::new(SignalId(1), 0, Value::Float(0.1));
    // So few keys leave all of the state in its root. The last is one that a source holds in a table.
    [0, 1, 7, 8].into_iter().map(int).chain(ms.is_multiple_of(2 * WRITE_EVERY_MS).then_some(float)).collect()
}
