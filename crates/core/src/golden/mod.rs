//! Pins the bytes and results of cluster version 4, since its nodes run beside those of the next release.
//!
//! A difference from the files here needs a new version, unless it is only the name of a field or a variant.
//! `UPDATE_EXPECT=1 cargo test -p wavefront-core --lib golden` writes them again.

mod signals;

use crate::context::bundle::{Bundle, Origin};
use crate::history::format::{self, Section};
use crate::net::Kind;
use crate::program::Genesis;
use crate::program::batch::entries;
use crate::protocol::block::Block;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::erasure::Code;
use crate::protocol::stripe::{Coding, StripeId};
use crate::protocol::stripe_fragment::StripeFragment;
use crate::store::record::{self, Record};
use crate::types::{NodeId, Receipt, Version};
use bytes::Bytes;
use expect_test::expect_file;
use wavefront_graph::{FoldedGraph, Graph, GraphSpec, Kinds, Passed, RowPage, SignalId, Update, Value, shape_of};
use xxhash_rust::xxh3::xxh3_64;

const VERSION: Version = Version(4);
const LINE_LEN_MAX: usize = 200;

fn digest(bytes: &[u8]) -> String {
    format!("{:016x} ({} bytes)", xxh3_64(bytes), bytes.len())
}

/// Gives each part of a long shape a line of its own, so that a difference shows where it is.
fn indented(shape: &str, depth: usize) -> String {
    let Some((head, body)) = shape.split_once('(').filter(|_| shape.len() > LINE_LEN_MAX) else {
        return format!("{:depth$}{shape}\n", "");
    };
    let mut open = 0;
    let parts = body[..body.len() - 1].split(|letter| {
        open += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ',' && open == 0
    });
    parts.fold(format!("{:depth$}{head}\n", ""), |text, part| text + &indented(part, depth + 1))
}

/// Postcard goes by position, so the order and the types of all fields and variants decide the bytes.
#[test]
fn messages_and_records_keep_their_shapes() {
    let shapes = [
        ("packet", shape_of::<Kind>()),
        ("origin", shape_of::<Origin>()),
        ("bundle", shape_of::<Bundle>()),
        ("record", shape_of::<Record>()),
        ("block", shape_of::<Block>()),
        ("checkpoint", shape_of::<Checkpoint>()),
        ("graph", shape_of::<FoldedGraph>()),
        ("amounts", shape_of::<Passed>()),
        ("rows", shape_of::<RowPage>()),
        ("archive", shape_of::<Section>()),
    ];
    let text = shapes.map(|(name, shape)| indented(&format!("{name}:{shape}"), 0)).concat();
    expect_file!["shapes.txt"].assert_eq(&text);
    assert!(!text.contains('?'), "some part of a type could not be traced");
}

#[test]
fn what_is_packed_by_hand_keeps_its_bytes() {
    let spec = GraphSpec::from_json(r#"{"sources": [{"name": "meter", "merge": "sum_by_key"}]}"#).unwrap();
    let program = Genesis::new(Graph::new(&spec, &Kinds::standard()).unwrap(), 1).unwrap().program;
    let undated = Update::new(SignalId(0), 7, Value::Int(-812));
    let dated = Update { at_ms: Some(1_800_000_000_000), ..undated.clone() };
    let updates = [
        undated,
        dated.with_ints(900_000, 1, vec![3, 5, 8]).unwrap(),
        Update { until_ms: Some(1_800_000_900_000), revision: 2, ..dated.clone() },
        Update { value: None, ..dated.clone() },
        dated,
    ];
    let batch = program.batch("writer", 1, &updates).with_note(b"note").entry;
    let mut writers = DedupTable::new(8);
    writers.admit(&entries(&batch).next().unwrap(), Receipt { wave: 9, time_ms: 5, index: 1 }, true);

    let (data, id) = (Bytes::from_iter((0..3000_u32).map(|it| (it * it % 251) as u8)), StripeId::default().next());
    let coding = Coding { name: id.next(), id, k: 2, len: data.len() as _ };
    let packed = [
        ("batch", batch),
        ("writers", writers.encode().into()),
        ("bundle", Bundle { relayed: vec![(NodeId::of("a:1"), data.clone())], ..Bundle::default() }.encode().concat()),
        ("record", record::frame(VERSION, 0, |head| [&head[..], &data].concat())),
        ("fragments", Code { k: 3, n: 7 }.cut(&data).concat()),
        ("stripe", StripeFragment::cut(1, coding, &data, &[0, 1, 4, 149]).concat()),
        ("archive", [format::start(VERSION), format::chunks(VERSION, [&data[..]].into_iter())].concat()),
    ];
    expect_file!["packed.txt"].assert_eq(&packed.map(|(name, bytes)| format!("{name}: {}\n", digest(&bytes))).concat());
}
