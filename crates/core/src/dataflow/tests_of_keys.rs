//! The cells of a keyed program, through changes of its graph and its cut, against one engine that owns all.

use super::cell::Cell;
use super::shares;
use crate::program::prepare::Intent;
use crate::program::tests_of_keys::{change, editing};
use crate::program::{Genesis, Program, batch, cell_state, codec};
use crate::protocol::carry::StoredCell;
use crate::protocol::state::{CellState, Found};
use crate::protocol::stream::Slice;
use crate::types::{Progress, Wave};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::{Engine, Graph, Kinds, SavedState, Settlement, SignalId, Update, Value, WaveTime};

const START_MS: u64 = 1_800_000_000_000;

/// By signal and key.
type Changes = BTreeMap<(SignalId, u64), Option<Value>>;

struct Cluster {
    program: Arc<Program>,
    cells: Vec<Cell>,
    savers: BTreeMap<usize, cell_state::StateSaver>,
    whole: Engine,
    wave: Wave,
    /// Of all that cells have sent each other.
    frame_bytes: usize,
}

fn note(changes: &mut Changes, signal: SignalId, value: &Value) {
    match value {
        Value::Keys(delta) => changes.extend(delta.iter().map(|(key, value)| ((signal, key), value))),
        _ => _ = changes.insert((signal, 0), Some(value.clone())),
    }
}

fn time_of(wave: Wave) -> WaveTime {
    (START_MS + 60_000 * wave).into()
}

impl Cluster {
    fn new(spec: serde_json::Value, nodes: usize) -> Self {
        let graph =
            Graph::new(&serde_json::from_value(spec).unwrap(), &Kinds::standard().with_chunk_bytes(256)).unwrap();
        let Genesis { program, cells, .. } = Genesis::new(graph, nodes).unwrap();
        let restore = |(id, saved)| Cell::restore(&program, id, cell_state::open(saved).unwrap()).unwrap();
        let whole =
            Engine::new(program.graph().clone(), &Vec::from_iter(program.graph().units()), &mut |_| None).unwrap();
        let cells = (0..).zip(&cells).map(restore).collect();
        Self { cells, savers: BTreeMap::new(), program, whole, wave: 0, frame_bytes: 0 }
    }

    /// Checks that the cells report all that the one engine does, and end with its values.
    fn run(&mut self, updates: &[Update]) -> usize {
        self.wave += 1;
        let (program, time, mut expected) = (&self.program, time_of(self.wave), Changes::new());
        self.whole.begin(self.wave, time);
        updates.iter().for_each(|it| self.whole.write_update(self.whole.slot(it.source).unwrap(), it.clone()));
        self.whole.run(&mut |signal, value| note(&mut expected, signal, value));

        let batch = program.batch("writer", self.wave, updates);
        let dealt = shares::deal_batches(program, time, batch::entries(&batch.entry).collect());
        let (mut records, mut reported) = (Vec::<super::record::WaveRecord>::new(), Changes::new());
        for (id, cell) in (0..).zip(&mut self.cells) {
            let frame = |&from: &u32| {
                records[from as usize].part(program.cells[from as usize].downstream.binary_search(&id).unwrap())
            };
            let frames = Vec::from_iter(program.cells[id as usize].upstream.iter().map(frame));
            self.frame_bytes += frames.iter().map(|frame| frame.len()).sum::<usize>();
            let share = Slice { time, checkpoint: false, bytes: dealt.part(id as usize) };
            records.push(cell.step(self.wave, &share, &frames, &Progress::default(), &mut 0));
            codec::changes(records[id as usize].changes(true)).for_each(|(id, value)| note(&mut reported, id, &value));
        }
        assert!(expected.iter().all(|(place, value)| reported.get(place) == Some(value)), "in wave {}", self.wave);
        for signal in program.graph().ids() {
            let (mut shown, mut whole) = (Changes::new(), Changes::new());
            let cells = program.cells_of(signal).into_iter().map(|cell| &self.cells[cell as usize]);
            cells.for_each(|cell| note(&mut shown, signal, &cell.snapshot(signal, None).unwrap()));
            note(&mut whole, signal, &self.whole.snapshot(signal, None).unwrap());
            assert_eq!(shown, whole, "{} in wave {}", program.graph().name(signal), self.wave);
        }
        expected.len()
    }

    /// As a leader makes it. With `reads_all` it reads the transfers, and else the new cells do.
    fn change(&mut self, goal: Intent, nodes: usize, may_cut_anew: bool, reads_all: bool) -> Result<(), String> {
        let (bridge, found) = (change(&self.program, goal, nodes, may_cut_anew), Found::default());
        let (old, new, time) = (bridge.old.graph(), bridge.new.graph(), time_of(self.wave + 1));
        let save =
            |(id, cell): (usize, &mut Cell)| self.savers.entry(id).or_default().save(old, cell.freeze(&mut 0).unwrap());
        let saved: Vec<SavedState> = self.cells.iter_mut().enumerate().map(save).collect();
        let made =
            Vec::from_iter(bridge.moves.transfers.iter().map(|it| it.fill(old, &saved[it.cell as usize]).unwrap()));
        let is_read =
            |it: &crate::program::moves::Transfer| reads_all || it.purpose != crate::program::moves::Purpose::Moving;
        let contents = Vec::from_iter(
            bridge.moves.transfers.iter().zip(&made).map(|(it, made)| is_read(it).then(|| made.clone())),
        );
        let judgement = bridge.judge(&bridge.evidence(&contents)?, time)?;
        let patches = bridge.patches(&contents, &mut 0)?;
        bridge.parting(&contents)?;
        new.settle(Settlement { wave: self.wave + 1, clock_ms: time.clock_ms(), time_ms: time.time_ms, judgement });
        let restore = |(cell, patch): (usize, crate::program::moves::Patch)| {
            let origin = bridge.origin(cell).map(|origin| &saved[origin as usize]);
            let inherited =
                origin.into_iter().chain(patch.transfers.iter().map(|&it| &made[it])).map(CellState::inline).collect();
            let stored =
                StoredCell { inherited, renumbering: bridge.renumbering.clone(), own: CellState::inline(&patch.saved) };
            Cell::restore(&bridge.new, cell as u32, stored.open(&stored.basis(&found)?.saved, &found)?)
        };
        self.cells = patches.into_iter().enumerate().map(restore).collect::<Result<_, _>>().unwrap();
        self.savers.clear();
        let states = BTreeMap::from_iter(self.whole.save());
        let mut carried = |id| states.get(&new.predecessor(id, old)?).cloned();
        self.whole = Engine::new(new.clone(), &Vec::from_iter(new.units()), &mut carried).unwrap();
        self.program = bridge.new.clone();
        Ok(())
    }
}

#[test]
fn cells_give_what_one_engine_does_through_edits_splits_and_new_cuts() {
    let total = |name: &str, input: &str| json!({"name": name, "kind": "total", "per": "meter", "inputs": [input]});
    let quarters = json!({"zone": "UTC", "period": "quarter_hour"});
    let edits = [
        json!({"reactors": [total("again", "wh")]}),
        json!({"sources": [{"name": "more", "per": "meter"}], "rewire": [{"name": "used", "add": ["more"]}]}),
        json!({"keys": {"house": {"expected": 5, "retain_days": 9}}, "sources": [{"name": "rooms", "per": "house"}]}),
        json!({"reactors": [{"name": "twice", "kind": "sum", "inputs": ["plain", "plain"]}]}),
        json!({"remove": ["again"]}),
        json!({"sources": [{"name": "house_of", "per": "meter"}], "keys": {"house": {"expected": 5, "retain_days": 9}},
            "reactors": [{"name": "by_house", "kind": "group_sum", "per": "house", "inputs": ["house_of", "used"]}]}),
        json!({"reactors": [{"name": "all", "kind": "group_sum", "inputs": ["by_house"]}]}),
        json!({"reactors": [{"name": "own_house", "kind": "lookup", "per": "meter", "inputs": ["house_of", "by_house"]}]}),
        json!({"reactors": [{"name": "most", "kind": "top", "inputs": ["used"], "params": {"n": 3}}]}),
        json!({"reactors": [{"name": "owed", "kind": "bill", "per": "meter", "inputs": ["price", "wh"]}]}),
        json!({"reactors": [{"name": "closed", "kind": "close", "per": "meter", "inputs": ["owed"], "params": quarters}]}),
        json!({"retune": [{"name": "price", "params": {"weights": [3]}}]}),
        json!({"sources": [{"name": "plain", "per": "meter"}]}),
    ];
    let (mut changed, mut changes) = (0, 0);
    for seed in 0..12 {
        let random = &mut Random::seed_from_u64(seed);
        let spec = json!({
            "keys": {"meter": {"expected": 50, "retain_days": 9, "parts": random.random_range(1..12)}},
            "sources": [{"name": "wh", "per": "meter"}, {"name": "plain"}, {"name": "spot", "initial": 1}],
            "reactors": [total("used", "wh"), {"name": "price", "kind": "linear", "inputs": ["spot"], "params": {"weights": [2]}}],
        });
        let mut cluster = Cluster::new(spec, 1);
        for _ in 0..60 {
            let (graph, now_ms) = (cluster.program.graph().clone(), time_of(cluster.wave).time_ms);
            let mut update = |_| Update {
                at_ms: Some(now_ms - 60_000 * random.random_range(0..30)),
                revision: cluster.wave,
                ..Update::new(
                    SignalId(random.random_range(0..graph.source_count() as u32)),
                    random.random_range(0..50),
                    Value::Int(random.random_range(0..99)),
                )
            };
            changed += cluster.run(&Vec::from_iter((0..30).map(&mut update)));
            let goal = match random.random_range(0..2 * edits.len()) {
                nth if nth < edits.len() => {
                    editing(&cluster.program, edits[nth].clone(), (seed % 3 == 0).then_some(START_MS))
                }
                nth => (nth % 3 == 0).then_some(Intent::Resize),
            };
            let (nodes, may_cut_anew) = (random.random_range(1..7), random.random_ratio(1, 4));
            let made =
                goal.map(|goal| cluster.change(goal, nodes, may_cut_anew, may_cut_anew || seed % 2 == 0).unwrap());
            changes += made.iter().count();
        }
    }
    assert!(changed > 5000 && changes > 100, "{changed} values, {changes} changes");
}

/// The bytes between the cells, and how many of those have groups.
fn sum_by_groups(value_type: &str, nodes: usize) -> (usize, usize) {
    let spec = json!({
        "keys": {"meter": {"expected": 900, "retain_days": 9, "parts": 6}, "house": {"expected": 5000, "retain_days": 9}},
        "sources": [{"name": "house_of", "per": "meter"}, {"name": "wh", "per": "meter", "type": value_type}],
        "reactors": [
            {"name": "used", "kind": "total", "per": "meter", "inputs": ["wh"]},
            {"name": "by_house", "kind": "group_sum", "per": "house", "inputs": ["house_of", "used"]},
            {"name": "newest", "kind": "group_sum", "per": "house", "inputs": ["house_of", "wh"]},
        ],
    });
    let (mut cluster, random) = (Cluster::new(spec, nodes), &mut Random::seed_from_u64(1));
    for wave in 0..6 {
        let graph = cluster.program.graph().clone();
        let mut update = |_| {
            let (source, number) = (graph.source(["house_of", "wh"][wave % 2]).unwrap(), random.random_range(0..400));
            let is_float = graph.value_type(source).name() == "float";
            let value = if is_float { Value::Float(number as f64) } else { Value::Int(number) };
            let at_ms = Some(START_MS - 60_000 * (random.random_range(0..30) + 30 * (1 - wave as u64 % 2)));
            Update { at_ms, revision: cluster.wave, ..Update::new(source, random.random_range(0..900), value) }
        };
        cluster.run(&Vec::from_iter((0..900).map(&mut update)));
        if wave == 3 {
            let edit = json!({"reactors": [{"name": "all", "kind": "group_sum", "inputs": ["by_house"]}]});
            cluster.change(editing(&cluster.program, edit, None).unwrap(), nodes, false, true).unwrap();
        }
    }
    (cluster.frame_bytes, cluster.program.cells_of(cluster.program.graph().find("by_house").unwrap()).len())
}

#[test]
fn each_cell_of_groups_hears_only_of_its_own() {
    for value_type in ["int", "float"] {
        let [(few_bytes, few), (many_bytes, many)] = [8, 64].map(|nodes| sum_by_groups(value_type, nodes));
        assert!(
            (few, many) == (1, 8) && many_bytes < few_bytes * 5 / 4,
            "{few_bytes} to {few}, {many_bytes} to {many}"
        );
    }
}
