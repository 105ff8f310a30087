//! The bytes that are packed by hand.

use super::pins::{assert_released, digest};
use crate::context::bundle::Bundle;
use crate::history::format;
use crate::program::Genesis;
use crate::program::batch::entries;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::erasure::Code;
use crate::protocol::stripe::{Coding, StripeId};
use crate::protocol::stripe_fragment::StripeFragment;
use crate::store::record;
use crate::types::{NodeId, Receipt, Version};
use bytes::Bytes;
use expect_test::expect_file;
use wavefront_graph::{Graph, GraphSpec, Kinds, RuleSet, SignalId, Update, Value};

#[test]
fn what_is_packed_by_hand_keeps_its_bytes() {
    assert_released(include_str!("4/packed.txt"), &packed(RuleSet::Four));
    assert_released(include_str!("5/packed.txt"), &packed(RuleSet::Five));
    assert_released(include_str!("6/packed.txt"), &packed(RuleSet::Six));
}

#[test]
fn packed_bytes_of_the_newest_version_change_only_on_purpose() {
    expect_file!["7/packed.txt"].assert_eq(&packed(RuleSet::Seven));
}

fn packed(rule_set: RuleSet) -> String {
    let version = Version(rule_set.number());
    let spec = GraphSpec::from_json(r#"{"sources": [{"name": "meter", "merge": "sum_by_key"}]}"#).unwrap();
    let program = Genesis::new(Graph::new(&spec, &Kinds::standard()).unwrap().under(rule_set), 1).unwrap().program;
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
        ("record", record::frame(version, 0, |head| [&head[..], &data].concat())),
        ("fragments", Code { k: 3, n: 7 }.cut(&data).concat()),
        ("stripe", StripeFragment::cut(1, coding, &data, &[0, 1, 4, 149]).concat()),
        ("archive", [format::start(version), format::chunks(version, [&data[..]].into_iter())].concat()),
    ];
    packed.map(|(name, bytes)| format!("{name}: {}\n", digest(&bytes))).concat()
}
