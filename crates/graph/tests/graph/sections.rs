//! Graphs that are large enough for several sections and several ranges of names.

use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wavefront_graph::{Extras, FoldedGraph, Graph, GraphSpec, Kinds, Merge, ReactorSpec, SignalId, SourceSpec};
use wavefront_graph::{Input, Reactor, Result, View, Wave};

const SECTION_LEN: usize = 1 << 14;

/// Half of the names follow their numbers, and half are scattered.
fn name(number: usize) -> String {
    if number % 2000 < 1000 { format!("tå/{number}") } else { format!("{:x}/{number}", number * 40_503 % 65_536) }
}

fn inputs(reactor: usize) -> [usize; 3] {
    [reactor / 2, reactor / 2 + 1, reactor - 1]
}

fn merge(source: usize) -> Merge {
    [Merge::Last, Merge::Sum][source / 7000 % 2]
}

fn kind(reactor: usize) -> &'static str {
    ["sum", "max"][reactor / 3 % 2]
}

fn spec(sources: usize, signals: usize) -> GraphSpec {
    let source = |n| SourceSpec::new(name(n), "int", merge(n), Value::Null);
    let reactor = |n| ReactorSpec {
        per: None,
        name: name(n),
        kind: kind(n).into(),
        inputs: inputs(n).map(name).into(),
        params: Value::Null,
    };
    let (sources, reactors) = ((0..sources).map(source).collect(), (sources..signals).map(reactor).collect());
    GraphSpec { sources, reactors, ..GraphSpec::default() }
}

fn sent(graph: &Graph) -> Graph {
    let folded = graph.fold();
    let mut bytes = postcard::to_stdvec(&folded).unwrap();
    folded.extras.append_to(&mut bytes);
    let (mut folded, rest) = postcard::take_from_bytes::<FoldedGraph>(&bytes).unwrap();
    folded.extras = Extras::read(rest).unwrap();
    folded.open(graph.kinds()).unwrap()
}

#[test]
fn a_folded_graph_is_that_of_its_spec_wherever_sections_end() {
    for (sources, signals) in [(130_001, 200_003), (SECTION_LEN, 3 * SECTION_LEN), (SECTION_LEN, SECTION_LEN)] {
        let built = Graph::new(&spec(sources, signals), &Kinds::standard()).unwrap();
        let (graph, mut readers, mut visited) = (sent(&built), vec![vec![]; signals], 0);
        for reactor in sources..signals {
            let (id, inputs) = (SignalId(reactor as u32), inputs(reactor).map(|input| SignalId(input as u32)));
            assert_eq!((graph.inputs(id), graph.input_count(id), graph.kind(id)), (&inputs[..], 3, kind(reactor)));
            inputs.iter().for_each(|input| readers[input.index()].push(id));
        }
        graph.each_name(|id, found| {
            assert_eq!((found, graph.name(id), graph.find(found)), (&*name(visited), found, Some(id)));
            assert_eq!((graph.find(&format!("{found}x")), graph.readers(id)), (None, &readers[visited][..]));
            assert!(!graph.is_source(id) || graph.merge(id) == merge(visited));
            visited += 1;
        });
        assert_eq!((visited, graph.find(""), graph.find("\u{10ffff}")), (signals, None, None));
        assert_eq!(Graph::decode(&graph.encode(), graph.kinds()).unwrap().encode(), built.encode());
    }
}

#[test]
fn only_the_sections_that_are_used_are_opened() {
    let graph = sent(&Graph::new(&spec(4 * SECTION_LEN, 5 * SECTION_LEN), &Kinds::standard()).unwrap());
    let (matched, _) = (graph.select(&["*/40000"]).unwrap(), graph.encode());
    assert_eq!((&matched[..], graph.open_len()), (&[SignalId(40_000)][..], 0));
    assert_eq!((graph.name(matched[0]), graph.open_len()), ("tå/40000", SECTION_LEN));
}

#[test]
fn a_name_that_returns_in_a_later_section_is_refused() {
    let mut spec = spec(2 * SECTION_LEN, 2 * SECTION_LEN);
    spec.sources[SECTION_LEN + 5].name = name(3);
    assert_eq!(Graph::new(&spec, &Kinds::standard()).unwrap_err().signal(), Some(&*name(3)));
}

#[derive(Default, Serialize, Deserialize)]
struct Echo;

impl Reactor for Echo {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        input.value()
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Scale;

#[derive(Serialize, Deserialize)]
struct Factor {
    by: i64,
}

impl Reactor for Scale {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = Factor;

    fn react(&mut self, input: View<Self::Inputs>, wave: &mut Wave<Factor>) -> Result<i64> {
        Ok(input.value()? * wave.params().by)
    }
}

#[test]
fn forms_that_differ_only_in_their_params_are_told_apart() {
    let kinds = Kinds::standard().kind::<Echo>("scale").overload::<Scale>("scale");
    let scale = |name, params| reactor(name, "scale", &["a"], params);
    let signals = [source("a", "last"), scale("same", Value::Null), scale("thrice", json!({"by": 3}))];
    let mut rig = Rig::of(sent(&graph(&kinds, &signals).unwrap()));
    rig.write("a", 2).wave(1);
    assert_eq!((rig.get("same"), rig.get("thrice")), (json!(2), json!(6)));
}
