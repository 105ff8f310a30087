//! Graph files, their refusals, patterns and the encoded form.

use crate::rig::{graph, reactor, source};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use serde_json::json;
use wavefront_graph::{Graph, GraphSpec, Kinds, SignalId, Value};

#[test]
fn a_bad_graph_is_refused_by_name() {
    let one = |kind, params| reactor("r", kind, &["a"], params);
    let cases = [
        (reactor("r", "sum", &["b"], json!({})), "reactor \"r\": unknown input \"b\""),
        (reactor("r", "sum", &["r"], json!({})), "r -> r"),
        (reactor("r", "sum", &[], json!({})), "at least 1"),
        (reactor("a", "sum", &["a"], json!({})), "reactor \"a\": another signal"),
        (reactor("r", "threshold", &["a", "a"], json!({})), "exactly 1"),
        (reactor("r", "digest", &["volts"], json!({})), "input \"volts\" is of type float, but digest takes int"),
        (one("summ", json!({})), "unknown kind \"summ\"; this program has bill"),
        (one("sum", json!({"ms": 1})), "takes no params"),
        (one("linear", json!({"weights": []})), "weights has 0 entries for 1"),
        (one("linear", json!({"weights": [1], "divisor": 0})), "divisor must not be 0"),
        (one("linear", json!({"weights": [1], "ofset": 0})), "unknown field `ofset`"),
        (one("window", json!({"ms": -1})), "bad params: ms: "),
        (one("window", json!(null)), "missing field `ms`"),
        (one("close", json!({"zone": "Mars/Olympus", "period": "day"})), "unknown time zone \"Mars/Olympus\""),
        (source("a", "last"), "source \"a\": another signal"),
        (source("x,y", "last"), "may not contain ','"),
        (source("x*", "last"), "may not contain '*'"),
        (source("x\n", "last"), "may not contain '\\n'"),
        (source(&"x".repeat(1025), "last"), "1 to 1024 bytes"),
        (json!({"name": "s", "type": "text"}), "unknown type \"text\""),
        (json!({"name": "s", "type": "bool", "merge": "sum"}), "needs merge \"last\""),
        (json!({"name": "s", "initial": 1.5}), "initial: 1.5 is not of type int"),
    ];
    for (signal, expected) in cases {
        let signals = [source("a", "last"), json!({"name": "volts", "type": "float"}), signal];
        let message = graph(&Kinds::standard(), &signals).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_cycle_prints_just_its_path() {
    let reads = |name, input| reactor(name, "sum", &[input], json!({}));
    let signals = [reads("outside", "x"), reads("x", "y"), reads("y", "z"), reads("z", "x")];
    let message = graph(&Kinds::standard(), &signals).unwrap_err().to_string();
    assert!(message.contains(": x -> y -> z -> x;"), "{message}");
}

#[test]
fn a_long_chain_in_reverse_is_sorted() {
    let link = |n: u32| reactor(&n.to_string(), "sum", &[&(n - 1).to_string()], json!({}));
    let signals: Vec<_> = (1..30_000).rev().map(link).chain([source("0", "last")]).collect();
    let graph = graph(&Kinds::standard(), &signals).unwrap();
    assert!(graph.ids().all(|id| graph.name(id) == id.0.to_string()));
}

const JSON: &str = r#"{"sources": [{"name": "å", "initial": 9007199254740993}],
"reactors": [
{"name": "b", "kind": "linear", "inputs": ["å"], "params": {"weights": [2]}}]}"#;
const TOML: &str = r#"sources = [{ name = "å", initial = 9007199254740993 }]
[[reactors]]
name = "b"
kind = "linear"
inputs = ["å"]
params.weights = [2]"#;

fn load(name: &str, bytes: impl AsRef<[u8]>) -> Result<Vec<u8>, String> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(name), bytes).unwrap();
    let graph = GraphSpec::load(&folder.path().join(name)).and_then(|spec| Graph::new(&spec, &Kinds::standard()));
    let [whole, streamed] = [graph, Graph::load(&folder.path().join(name), &Kinds::standard())]
        .map(|graph| graph.map(|graph| graph.encode()).map_err(|error| error.to_string()));
    assert_eq!(whole, streamed);
    whole
}

#[test]
fn json_and_toml_agree_with_a_bom_and_crlf_and_errors_give_the_line() {
    let clean = load("g.json", JSON).unwrap();
    for (name, text) in [("g.json", JSON), ("g.toml", TOML)] {
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        assert_eq!(load(name, &text).unwrap(), clean);
        let message = load(name, text.replace("[2]", "[2, 3]")).unwrap_err();
        assert!(message.contains(&format!("{name}, line 3: reactor \"b\"")), "{message}");
        let message = load(name, text.replace("initial", "inital")).unwrap_err();
        assert!(message.contains(name) && message.contains("line 1") && message.contains("inital"), "{message}");
    }
    assert!(load("g.json", [0xff, 0xfe, b'{', 0]).unwrap_err().contains("UTF-8"));
}

#[test]
fn encoding_and_specs_keep_ids_and_damage_never_panics() {
    let kinds = Kinds::standard();
    let signals = [
        reactor("äc", "sum", &["äb", "å", "å"], json!({})),
        reactor("äb", "max", &["å"], json!({})),
        source("å", "sum"),
    ];
    let graph = graph(&kinds, &signals).unwrap();
    assert_eq!(graph.readers(graph.source("å").unwrap()), graph.select(&["ä*"]).unwrap());
    let bytes = graph.encode();
    assert_eq!(Graph::decode(&bytes, &kinds).unwrap().to_spec(), graph.to_spec());
    assert_eq!(Graph::new(&graph.to_spec(), &kinds).unwrap().encode(), bytes);
    for place in 0..bytes.len() {
        assert!(Graph::decode(&bytes[..place], &kinds).is_err());
        for byte in 0..=255 {
            _ = Graph::decode(&[&bytes[..place], &[byte], &bytes[place + 1..]].concat(), &kinds);
        }
    }
}

#[test]
fn packed_names_inputs_and_readers_are_those_of_the_spec() {
    let random = &mut Random::seed_from_u64(1);
    let name = |n: usize| format!("{}/{n}", ["tx", "tå", "tä"][n / 50 % 3]);
    let (mut signals, mut inputs): (Vec<_>, _) =
        ((0..300).map(|n| source(&name(n), "sum")).collect(), vec![vec![]; 300]);
    for n in 300..500 {
        let starts: Vec<_> = (0..random.random_range(1..4)).map(|_| random.random_range(0..n)).collect();
        inputs.push(starts.into_iter().flat_map(|start| (start..n).take(1 + start % 40)).collect());
        signals.push(
            json!({"name": name(n), "kind": "sum", "inputs": Vec::from_iter(inputs[n].iter().map(|&n| name(n)))}),
        );
    }
    let graph = Graph::decode(&graph(&Kinds::standard(), &signals).unwrap().encode(), &Kinds::standard()).unwrap();
    graph.each_name(|id, found| assert_eq!((found, graph.find(found)), (&*name(id.index()), Some(id))));
    let numbers = |ids: &[SignalId]| ids.iter().map(|id| id.index()).collect::<Vec<_>>();
    for id in graph.ids() {
        assert_eq!(
            (numbers(graph.inputs(id)), graph.input_count(id)),
            (inputs[id.index()].clone(), graph.inputs(id).len())
        );
        assert_eq!(numbers(graph.readers(id)), Vec::from_iter((0..500).filter(|&n| inputs[n].contains(&id.index()))));
        assert_eq!(graph.find(&name(id.index() + 500)), None);
    }
}

#[test]
fn patterns_select_in_rising_order() {
    let graph = graph(&Kinds::standard(), &["a/b/a", "a", "aba", "b"].map(|name| source(name, "last"))).unwrap();
    let select = |patterns: &[&str]| graph.select(patterns).unwrap().iter().map(|id| id.0).collect::<Vec<_>>();
    assert_eq!(select(&["a*a"]), [0, 2]);
    assert_eq!(select(&["b", "*/*/*", "b"]), [0, 3]);
    assert_eq!(select(&["**"]), [0, 1, 2, 3]);
    assert!(graph.select(&["a", "c*"]).unwrap_err().to_string().contains("\"c*\""));
}

#[test]
fn writes_are_checked_by_name() {
    let graph = graph(&Kinds::standard(), &[source("a", "last"), reactor("r", "sum", &["a"], json!({}))]).unwrap();
    assert_eq!(graph.source("r").unwrap_err().to_string(), "reactor \"r\": only sources can be written");
    assert_eq!(graph.source("x").unwrap_err().signal(), Some("x"));
    for json in [json!(1.5), json!(true), json!("1"), json!(null), json!(u64::MAX), json!({"error": "x"})] {
        assert_eq!(graph.admit(graph.source("a").unwrap(), Value::from_json(&json)).unwrap_err().signal(), Some("a"));
    }
}

#[test]
fn nan_and_infinity_are_refused_in_every_format_and_place() {
    let places = [
        "sources = [{ name = 'a', type = 'float', initial = X }]",
        "sources = [{ name = 'a', initial = { rates = [1.5, X] } }]",
        "reactors = [{ name = 'r', kind = 'linear', params = { weights = [1], offset = X } }]",
        "retune = [{ name = 'r', params = { on_above = X } }]",
    ];
    let file = tempfile::Builder::new().suffix(".toml").tempfile().unwrap();
    for place in places {
        for number in ["inf", "+inf", "-inf", "nan", "-nan", "1e999", "-1_0e99_9"] {
            std::fs::write(&file, format!("# inf\n{}", place.replace('X', number))).unwrap();
            let (edit, spec) = (wavefront_graph::Edit::load(file.path()), GraphSpec::load(file.path()));
            for message in [edit.unwrap_err(), spec.unwrap_err()].map(|error| error.to_string()) {
                assert!(message.contains("line 2") && message.contains("only finite numbers"), "{message}");
            }
        }
        std::fs::write(&file, place.replace('X', "+1_0.5e3_00")).unwrap();
        wavefront_graph::Edit::load(file.path()).unwrap();
    }
    for number in ["Infinity", "NaN", "1e999"] {
        GraphSpec::from_json(&format!(r#"{{"sources": [{{"name": "a", "initial": {number}}}]}}"#)).unwrap_err();
    }

    use wavefront_graph::standard::{Linear, LinearParams};
    let mut builder = wavefront_graph::GraphBuilder::new(&Kinds::standard());
    let source = builder.source::<f64>("a", wavefront_graph::Merge::Last);
    let params: LinearParams<f64> = serde_json::from_value(json!({"weights": [1]})).unwrap();
    builder.reactor::<Linear<f64>>("r", [source], LinearParams { offset: f64::NAN, ..params });
    assert!(builder.build().unwrap_err().to_string().contains("only finite numbers"));
}
