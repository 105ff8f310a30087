//! What a gateway spends on a batch of keyed ints, by stage: `cargo bench -p wavefront-proto --bench gateway`.
#![allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "it measures time")]

use prost::Message;
use serde_json::json;
use std::hint::black_box;
use std::time::Instant;
use wavefront_core::Genesis;
use wavefront_graph::{Graph, Kinds, SignalId, Update};
use wavefront_proto::Updates;

const SERIES_IN_A_BATCH: u64 = 1000;
/// So many that no branch of one is remembered until it comes again.
const BATCHES: u64 = 40;
const TRIES: usize = 30;

fn mix(number: u64) -> u64 {
    let number = (number ^ number >> 31).wrapping_add(1).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (number ^ number >> 29).wrapping_mul(0x94d0_49bb_1331_11eb)
}

/// Rises take one byte or two.
fn batch(number: u64, len: u64) -> Vec<u8> {
    let mut updates = Updates::default();
    for key in (0..SERIES_IN_A_BATCH).map(|nth| mix(number << 32 | nth)) {
        let (mut dial, rise_max) = ((key >> 40) as i64, 100 << (key % 4));
        let ints = (0..len).map(|step| {
            dial += (mix(key ^ step) % rise_max) as i64;
            dial
        });
        let like = Update { at_ms: Some(1_800_000_000_000), ..Update::new(SignalId(0), key, None) };
        updates.push(&like.with_ints(900_000, 0, ints.collect()).unwrap());
    }
    updates.encode_to_vec()
}

fn main() {
    println!(
        "{:>6}{:>8}{:>10}{:>10}{:>10}  the least ns for a reading",
        "nodes", "series", "decoding", "checking", "packing"
    );
    for (nodes, len) in [5, 150].into_iter().flat_map(|nodes| [96, 24, 1].map(|len| (nodes, len))) {
        let spec = json!({"keys": {"meter": {"expected": 1_000_000, "retain_days": 40}}, "sources": [{"name": "dial", "per": "meter"}]});
        let graph = Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard()).unwrap();
        let (genesis, batches) =
            (Genesis::new(graph, nodes).unwrap(), Vec::from_iter((0..BATCHES).map(|it| batch(it, len))));
        let (mut packed, mut ints, mut least_ns) = (Updates::default(), Vec::new(), [u128::MAX; 3]);
        for _ in 0..TRIES {
            let mut spent_ns = [0; 3];
            for bytes in &batches {
                let mut last = Instant::now();
                let mut note =
                    |stage: usize| spent_ns[stage] += std::mem::replace(&mut last, Instant::now()).elapsed().as_nanos();
                packed.decode_quickly(bytes).unwrap();
                note(0);
                let readings = packed.int_readings(&mut ints).unwrap();
                note(1);
                black_box(genesis.program().batch_of_int_readings("writer", 1, &readings));
                note(2);
            }
            least_ns = std::array::from_fn(|stage| least_ns[stage].min(spent_ns[stage]));
        }
        let [decoding, checking, packing] = least_ns.map(|ns| ns as f64 / (BATCHES * SERIES_IN_A_BATCH * len) as f64);
        println!("{nodes:>6}{len:>8}{decoding:>10.1}{checking:>10.1}{packing:>10.1}");
    }
}
