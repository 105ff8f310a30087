//! The hub against a node that answers at once. The simulator tries it against real ones, and their failures.

use super::*;
use crate::program::{Genesis, codec};
use crate::protocol::block::LogCommand;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::stream::Slice;
use proptest::prelude::*;
use wavefront_graph::{Graph, Kinds, SignalId, Value};
use wavefront_workload::{Shape, Size};

const WAVE_MS: u64 = 10;

/// A signal changes in every wave that is a multiple of this, and its value is that wave.
fn period(signal: SignalId) -> Wave {
    1 + Wave::from(signal.0) % 200
}

struct Watched {
    cells: ByCell,
    wish: Wish,
}

struct Rig {
    hub: Hub,
    program: Arc<Program>,
    wave: Wave,
    watches: BTreeMap<FeedId, Watched>,
    opened: usize,
    hanging: Option<CellId>,
    heard: BTreeMap<RequestId, Vec<Frame>>,
    refused: Vec<Refusal>,
    sieve: u8,
    sinks: DedupTable,
}

impl Rig {
    fn new() -> Self {
        static PROGRAM: std::sync::LazyLock<Arc<Program>> = std::sync::LazyLock::new(|| {
            let spec = Shape::Halvard.generate(Size::default()).graph;
            Genesis::new(Graph::new(&spec, &Kinds::standard()).unwrap(), 20).unwrap().program().clone()
        });
        let (watches, heard, program) = (BTreeMap::new(), BTreeMap::new(), PROGRAM.clone());
        Self {
            hub: Hub::new(1),
            program,
            wave: 0,
            watches,
            opened: 0,
            hanging: None,
            heard,
            refused: vec![],
            sieve: 0,
            sinks: DedupTable::default(),
        }
    }

    fn select(&self, signals: &[u64]) -> Selection {
        let graph = self.program.graph();
        let name = |number: &u64| graph.name(SignalId((number * 7919 % graph.len() as u64) as u32));
        Selection::new(self.program.clone(), &Vec::from_iter(signals.iter().map(name))).unwrap()
    }

    fn subscribe(&mut self, id: RequestId, signals: &[u64], start: Start) {
        let reading = Reading::Subscribe { signals: self.select(signals), start, quiet_ms: 500, sieve: self.sieve };
        self.hub.handle(HubInput::Request { id, reading, holder: None });
    }

    fn read(&mut self, id: RequestId, signals: Selection) {
        self.hub.handle(HubInput::Request { id, reading: Reading::Read { signals, at: None }, holder: None });
    }

    fn flush(&mut self) {
        let mut outputs = vec![];
        self.hub.flush(self.wave * WAVE_MS * 1000, |_| false, &mut outputs);
        self.hub.invariant().unwrap();
        for output in outputs {
            match output {
                HubOutput::ToNode(FromHub(id, FeedRequest::Watch { cells, wish, .. })) => {
                    self.opened += 1;
                    self.watches.insert(id, Watched { cells, wish });
                }
                HubOutput::ToNode(FromHub(_, FeedRequest::More)) => {}
                HubOutput::ToNode(FromHub(_, FeedRequest::Quiet(quiet))) => {
                    self.sinks.enact(&LogCommand::QuietSink(quiet))
                }
                HubOutput::ToNode(FromHub(id, FeedRequest::Position(reader))) => {
                    let reply = FeedReply::Position(self.sinks.position(&reader));
                    self.hub.handle(HubInput::FromNode(ToHub(Notice::Feed(id, reply))));
                }
                HubOutput::ToNode(FromHub(id, _)) => drop(self.watches.remove(&id)),
                HubOutput::Frame { readers, frame } => self.hear(readers, &frame),
                HubOutput::Snapshot { readers, snapshot } => self.hear(readers, &snapshot.frame()),
                HubOutput::Refused { refusal, .. } => self.refused.push(refusal),
            }
        }
    }

    fn hear(&mut self, readers: Vec<RequestId>, frame: &Frame) {
        readers.into_iter().for_each(|id| self.heard.entry(id).or_default().push(frame.clone()));
    }

    fn run(&mut self, waves: Wave) {
        for _ in 0..waves {
            self.flush();
            self.wave += 1;
            for (&id, Watched { cells, wish }) in &mut self.watches {
                let mut tell = |reply| self.hub.handle(HubInput::FromNode(ToHub(Notice::Feed(id, reply))));
                if let Some(cell) = self.hanging.filter(|&hanging| cells.iter().any(|(cell, _)| *cell == hanging)) {
                    tell(FeedReply::Late(vec![cell]));
                    continue;
                }
                let after = if let Wish::Follow(after) = *wish { after } else { None };
                for wave in after.map_or(self.wave, |after| after + 1)..=self.wave {
                    let mut bytes = vec![];
                    for &signal in cells.iter().flat_map(|(_, signals)| signals.iter()) {
                        if after.is_none() || wave.is_multiple_of(period(signal)) {
                            codec::put_change(&mut bytes, signal, &value(signal, wave));
                        }
                    }
                    let slices = vec![Slice { time: (wave * WAVE_MS).into(), checkpoint: false, bytes: bytes.into() }];
                    tell(FeedReply::Slices { wave, since: 0, is_snapshot: after.is_none(), slices });
                }
                if *wish != Wish::Read {
                    *wish = Wish::Follow(Some(self.wave));
                }
            }
            let hanging = self.hanging;
            self.watches.retain(|_, it| it.wish != Wish::Read || it.cells.iter().any(|it| Some(it.0) == hanging));
        }
        self.flush();
    }

    /// It has had every change up to now and nothing else, and never a long silence.
    fn assert_served(&self, id: RequestId, signals: &[u64]) {
        let (signals, frames) = (self.select(signals).signals, &self.heard[&id]);
        let owed = |wave: Wave, is_snapshot: bool| {
            let shown = signals.iter().filter(|&&signal| is_snapshot || wave.is_multiple_of(period(signal)));
            Vec::from_iter(shown.map(|&signal| (signal, value(signal, wave))))
        };
        assert!(frames.iter().all(|frame| frame.values == owed(frame.wave, frame.snapshot)));
        let next = frames.iter().skip(1).map(|frame| frame.wave).chain([self.wave + 1]);
        for (frame, next) in frames.iter().zip(next) {
            assert!((1..=500 / WAVE_MS).contains(&(next - frame.wave)), "{id} after wave {}", frame.wave);
            assert!((frame.wave + 1..next).all(|wave| owed(wave, false).is_empty()));
        }
    }
}

#[test]
fn waves_that_a_sieve_empties_are_quiet_for_that_sieve_alone() {
    let mut rig = Rig::new();
    rig.sinks.enact(&LogCommand::CommitSink { sink: "pager".into(), wave: 1 });
    rig.run(2);
    // Gives the first wave that it gets, and where the sink is once all up to now have been emptied.
    let mut follow = |id, sieve| {
        rig.sieve = sieve;
        rig.subscribe(id, &[0], Start::Named { sink: "pager".into(), at_least: None });
        rig.run(40);
        rig.hub.handle(HubInput::Empty { id, after: None, through: rig.wave });
        rig.run(60);
        rig.hub.handle(HubInput::Cancel(id));
        (rig.heard[&id][0].wave, rig.sinks.sinks["pager"])
    };
    assert_eq!([follow(1, 2), follow(2, 2)], [(2, 42), (43, 142)]);
    assert_eq!([follow(3, 0).0, follow(4, 1).0], [2, 2]);
}

#[test]
fn a_sink_that_has_lagged_can_still_be_quiet() {
    let mut rig = Rig::new();
    rig.sinks.enact(&LogCommand::CommitSink { sink: "pager".into(), wave: 1 });
    rig.run(5);
    let slow = (0..).find(|&number| period(rig.select(&[number]).signals[0]) > 100).unwrap();
    rig.subscribe(1, &[slow], Start::Lagged { sink: "pager".into(), after: 4 });
    rig.hub.handle(HubInput::Empty { id: 1, after: Some(1), through: 5 });
    rig.run(95);
    assert!(rig.sinks.sinks["pager"] > 40);
}

fn value(signal: SignalId, wave: Wave) -> Value {
    Value::Int((wave - wave % period(signal)) as i64)
}

#[test]
fn a_crowd_costs_one_feed_for_each_cell_and_none_once_it_has_left() {
    let mut rig = Rig::new();
    for id in 0..2000 {
        rig.subscribe(id, &[id % 1500], Start::Snapshot);
        if id % 200 == 0 {
            rig.run(1);
        }
    }
    rig.run(60);
    (0..2000).for_each(|id| rig.assert_served(id, &[id % 1500]));
    assert!(rig.watches.len() <= rig.program.cells.len());
    assert_eq!(rig.watches.values().flat_map(|it| &it.cells).map(|(_, signals)| signals.len()).sum::<usize>(), 1500);
    let frames: usize = rig.heard.values().map(Vec::len).sum();
    assert!(frames < 2000 * 10, "{frames}");

    (0..2000).for_each(|id| rig.hub.handle(HubInput::Cancel(id)));
    rig.run(10);
    assert!(rig.watches.is_empty());
}

#[test]
fn reads_share_snapshots_that_were_asked_for_after_them() {
    let mut rig = Rig::new();
    let all = Selection::new(rig.program.clone(), &["*"]).unwrap();
    for id in 0..5000 {
        rig.read(id, if id % 100 == 0 { all.clone() } else { rig.select(&[id]) });
        if id % 100 == 99 {
            rig.run(1);
        }
    }
    rig.run(10);
    for id in 0..5000 {
        let [frame] = &rig.heard[&id][..] else { panic!("a read has one answer") };
        let signals = if id % 100 == 0 { all.signals.clone() } else { rig.select(&[id]).signals };
        assert!(frame.wave > id / 100);
        assert!(frame.values.iter().cloned().eq(signals.iter().map(|&signal| (signal, value(signal, frame.wave)))));
    }
    assert!(rig.opened <= 100, "{}", rig.opened);
}

#[test]
fn a_hanging_cell_holds_up_only_its_own_readers() {
    let mut rig = Rig::new();
    (0..200).for_each(|id| rig.subscribe(id, &[id, 7 * id], Start::Snapshot));
    rig.run(30);
    let hanging = rig.program.cell_of(rig.select(&[150]).signals[0]);
    rig.hanging = Some(hanging);
    (0..200).for_each(|id| rig.read(1000 + id, rig.select(&[id, 7 * id])));
    rig.run(100);
    let is_free = |id: &u64| rig.select(&[*id, 7 * id]).signals.iter().all(|&it| rig.program.cell_of(it) != hanging);
    assert!((100..200).contains(&(0..200).filter(is_free).count()));
    for id in (0..200).filter(is_free) {
        rig.assert_served(id, &[id, 7 * id]);
        assert!(rig.heard.contains_key(&(1000 + id)));
    }
    rig.hanging = None;
    rig.run(10);
    (0..200).for_each(|id| rig.assert_served(id, &[id, 7 * id]));
}

#[test]
fn past_the_limit_on_signals_only_known_selections_are_let_in() {
    let mut rig = Rig::new();
    let all = Selection::new(rig.program.clone(), &["*"]).unwrap();
    let different = |id: u64| Selection { patterns: ["*".repeat(1 + id as usize)].into(), ..all.clone() };
    (0..300).for_each(|id| rig.read(id, different(id)));
    rig.read(300, different(0));
    rig.run(1);
    assert!(rig.heard.contains_key(&300) && !rig.heard.contains_key(&299));
    assert!(rig.refused.iter().all(|refusal| *refusal == Refusal::TooManyReaders));
    assert_eq!(rig.heard.len() + rig.refused.len(), 301);
}

#[test]
fn one_subscription_too_many_is_refused() {
    let mut rig = Rig::new();
    (0..=65_536).for_each(|id| rig.subscribe(id, &[0], Start::Snapshot));
    rig.run(1);
    assert_eq!(rig.refused, [Refusal::TooManyReaders]);
}

#[test]
fn one_holder_leaves_subscriptions_and_signals_for_the_others() {
    let narrow = Rig::new().select(&[0]);
    let wide = |id| Selection::lenient(narrow.program.clone(), ["*".to_owned(), format!("{id}")].into());
    for (count, select) in [(65_536, &(|_| narrow.clone()) as &dyn Fn(u64) -> Selection), (40, &wide)] {
        let mut rig = Rig::new();
        let mut is_let_in = |id, holder: &str| {
            let reading = Reading::Subscribe { signals: select(id), start: Start::Snapshot, quiet_ms: 500, sieve: 0 };
            rig.hub.handle(HubInput::Request { id, reading, holder: Some(holder.into()) });
            rig.hub.outputs.drain(..).next().is_none()
        };
        let taken = (0..count).filter(|&id| is_let_in(id, "kiosk")).count() as u64;
        assert!((count / 2..count).contains(&taken) && is_let_in(count, "billing"), "{taken} of {count}");
        (0..=count).for_each(|id| rig.hub.handle(HubInput::Cancel(id)));
        rig.flush();
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, ..crate::types::seeded_cases() })]

    #[test]
    fn sinks_that_come_and_go_miss_nothing(
        steps in prop::collection::vec((prop::collection::vec(0..40u64, 1..4), 0..3u64, any::<Option<u8>>(), any::<Option<u8>>()), 1..80),
    ) {
        let (mut rig, mut open) = (Rig::new(), BTreeMap::new());
        for (id, (signals, waves, back, leaver)) in (0..).zip(steps) {
            let start = back.map_or(Start::Snapshot, |back| Start::After(rig.wave.saturating_sub(back.into())));
            rig.subscribe(id, &signals, start.clone());
            open.insert(id, (signals, start));
            if let Some((id, _)) = leaver.and_then(|leaver| open.remove_entry(&(u64::from(leaver) % 64))) {
                rig.hub.handle(HubInput::Cancel(id));
            }
            rig.run(waves);
        }
        rig.run(20);
        for (id, (signals, start)) in open {
            rig.assert_served(id, &signals);
            let first = &rig.heard[&id][0];
            prop_assert_eq!(start, if first.snapshot { Start::Snapshot } else { Start::After(first.wave - 1) });
        }
    }
}
