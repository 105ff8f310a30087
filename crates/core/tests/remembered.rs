//! What sources and bills remember by default must leave Halvard's graph open to change.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use wavefront_core::plan;
use wavefront_graph::{Engine, Graph, Kinds};
use wavefront_workload::{Shape, Size};

/// What a change of the graph can carry.
const STATE_BYTES_MAX: usize = 48 << 20;
const KEYS: u64 = 5;
/// At the day's 60,000 updates a second.
const UPDATES_PER_WAVE: u64 = 1200;
const WAVE_MS: u64 = 20;

#[test]
fn halvard_with_every_update_dated_levels_off_within_what_a_change_carries() {
    let graph = Arc::new(Graph::new(&Shape::Halvard.generate(Size::default()).graph, &Kinds::standard()).unwrap());
    let mut engine = Engine::new(graph.clone(), &graph.ids().collect::<Vec<_>>(), &mut |_| None).unwrap();
    let slots: Vec<_> = graph.ids().take(graph.source_count()).map(|id| engine.slot(id).unwrap()).collect();
    let hot = engine.slot(graph.find("sub/0/stress").unwrap()).unwrap();
    // Each cell that reads a source has a copy of it.
    let cuts = [5, 150].map(|nodes| plan::cut(&graph, nodes));
    let copies = |id| {
        let cells = |cut: &plan::Cut| {
            graph.readers(id).iter().chain([&id]).map(|it| cut.cell_of[it.index()]).collect::<BTreeSet<_>>().len()
        };
        if graph.is_source(id) { cuts.iter().map(cells).max().unwrap() } else { 1 }
    };
    let mut bytes_after = |waves: std::ops::Range<u64>| {
        for wave in waves {
            let time_ms = 1_800_000_000_000 + wave * WAVE_MS;
            engine.begin(wave, time_ms);
            engine.write_int(hot, 0, wave as i64 % 2 * 100, Some(time_ms - 1));
            for number in wave * UPDATES_PER_WAVE..(wave + 1) * UPDATES_PER_WAVE {
                let (slot, key) = (slots[(number / KEYS) as usize * 7919 % slots.len()], number % KEYS);
                engine.write_int(slot, key, 500 + number as i64 % 2100, Some(time_ms - 2 - number % WAVE_MS));
            }
            engine.run(&AtomicU32::new(0), &mut |_, _| {});
        }
        engine.save().iter().map(|(id, state)| copies(*id) * postcard::to_stdvec(&(id, state)).unwrap().len()).sum()
    };
    let [full, later]: [usize; 2] = [1..2000, 2000..2500].map(&mut bytes_after);
    println!("{full} bytes, then {later}");
    assert!(later < STATE_BYTES_MAX && later < full + full / 100, "{full} bytes, then {later}");
}
