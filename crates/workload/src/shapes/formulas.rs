//! Formulas and models for any drawn graph: as levels that read its signals, and as the prices of its bills.

use super::accounts::pick;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::{Value as Json, json};
use wavefront_graph::{Graph, GraphSpec, Kinds, ReactorSpec, SignalId};

const NAMES: [&str; 3] = ["a", "b", "c"];
const LEVELS: &str = "r/out/formula";
/// Ends the name of a price that may fail.
const FAILING: &str = "/failing";
/// So many of [`PRICES`] have a value for all ordinary inputs.
const STEADY_PRICES: usize = 5;

/// Which formulas become prices.
#[derive(Clone, Copy, PartialEq)]
pub enum Prices {
    None,
    Steady,
    /// Also those that fail for some inputs, and formulas of formulas.
    Any,
}

/// The oracle rounds the floats within a price in its own way, so these jump only at numbers that no input comes near.
const PRICES: [&str; 8] = [
    "a * 1.25 + b / 3",
    "clamp(a, 2, 30) - min(b, 7, a)",
    "hypot(a, b)",
    "if(a > 17.0137 || b < 2.0137, a, 2 * b)",
    "pow(1 + abs(a), 0.7) + ln(2 + abs(b))",
    "if(a > 24.0137, missing(), a + b)",
    "if(b > 4.0137 && b < 30.0137, a, missing())",
    "sqrt(if(a < 12.0137, -1, 4)) * b",
];

fn number(names: &[&str], depth: u32, random: &mut impl Rng) -> String {
    if depth == 0 || random.random_ratio(1, 6) {
        let constant = pick(&["0", "1", "2", "7", "100", "0.5", "2.5", "1e-3", "1E+2"], random);
        return if random.random_ratio(2, 3) { pick(names, random) } else { constant }.into();
    }
    let [x, y, z] = [(); 3].map(|()| number(names, depth - 1, random));
    match random.random_range(0..24) {
        0..8 => format!("{x} {} {y}", pick(&["+", "-", "*", "+", "-", "*", "/"], random)),
        8..11 => format!("({x}{}{y})", pick(&["+", "-", "*", "/"], random)),
        11 => format!("-{x}"),
        12 | 13 => format!("{}({x})", pick(&["abs", "round"], random)),
        14 => format!("{}({x})", pick(&["sqrt", "ln", "exp"], random)),
        15 => format!("{}(1 + min(abs({x}), 50))", pick(&["sqrt", "ln", "exp"], random)),
        16 => format!("pow({x}, {})", pick(&["2", "-1", "1.6"], random)),
        17 | 18 => format!("{}({x}, {y})", pick(&["hypot", "min", "max"], random)),
        19 => format!("{}({x}, {y}, {z})", pick(&["min", "max", "clamp"], random)),
        20 => format!("if({}, missing(), {x})", condition(names, depth - 1, random)),
        _ => format!("if({}, {x}, {y})", condition(names, depth - 1, random)),
    }
}

fn condition(names: &[&str], depth: u32, random: &mut impl Rng) -> String {
    if depth == 0 || random.random() {
        let [x, y] = [(); 2].map(|()| number(names, depth, random));
        return format!("{x} {} {y}", pick(&["<", "<=", ">", ">=", "==", "!="], random));
    }
    let [x, y, z] = [(); 3].map(|()| condition(names, depth - 1, random));
    match random.random_range(0..7) {
        0..4 => format!("{x} {} {y}", pick(&["&&", "||"], random)),
        4 => format!("!({x})"),
        5 => format!("if({x}, {y}, {z})"),
        _ => pick(&["true", "false"], random).into(),
    }
}

/// New params for a formula or a model that [`add`] has made. A price keeps its type.
pub fn params(reactor: &ReactorSpec, random: &mut impl Rng) -> Json {
    let (inputs, is_level) = (&NAMES[..reactor.inputs.len()], reactor.name.starts_with(LEVELS));
    let kept = reactor.params["type"].as_str().filter(|_| !is_level || random.random_ratio(9, 10));
    let value_type = kept.unwrap_or_else(|| pick(&["float", "float", "int", "bool"], random));
    let replaced = inputs.iter().filter(|_| random.random_ratio(1, 4)).map(|&name| (name, 3));
    let (mut params, mut names) =
        (json!({"names": inputs, "type": value_type, "if_missing": Json::from_iter(replaced)}), inputs.to_vec());
    if reactor.kind == "model" {
        let state = pick(&[&["s"][..], &["s", "t"], &["t", "u"]], random);
        names.extend(state);
        for &name in state {
            let next = format!("clamp({name} + ({}) * dt, -1e6, 1e6)", number(&names, 1, random));
            (params["state"][name], params["next"][name]) = (random.random_range(0..3).into(), next.into());
        }
        params["every_ms"] = pick(&[200, 1_000, 3_000, 1_000_000], random).into();
    }
    let value = match value_type {
        "bool" => condition(&names, 2, random),
        _ if is_level => number(&names, 3, random),
        _ if reactor.name.ends_with(FAILING) => pick(&PRICES, random).into(),
        _ => pick(&PRICES[..STEADY_PRICES], random).into(),
    };
    let is_rounded = value_type == "int" && (!is_level || random.random_ratio(4, 5));
    params["value"] = if is_rounded { format!("round({value} + 0.0137)") } else { value }.into();
    params
}

fn level(graph: &Graph, number: usize, random: &mut impl Rng) -> Option<ReactorSpec> {
    let numbers = || graph.ids().filter(|&id| ["int", "float", "bool"].contains(&graph.value_type(id).name()));
    // More of them read sources, since only those have a twin by key.
    let (is_near, count) = (random.random::<bool>(), random.random_range(0..NAMES.len()));
    let first = numbers().filter(|&id| !is_near || graph.is_source(id)).choose(random)?;
    let fits = |id: &SignalId| graph.per(*id).is_none_or(|per| Some(per) == graph.per(first));
    let others = numbers().filter(fits).filter(|&id| !is_near || graph.is_source(id)).choose_multiple(random, count);
    Some(ReactorSpec {
        name: format!("{LEVELS}{number}"),
        kind: pick(&["formula", "formula", "model"], random).into(),
        per: graph.per(first).map(String::from),
        inputs: [first].into_iter().chain(others).map(|id| graph.name(id).into()).collect(),
        params: Json::Null,
    })
}

/// Puts it between a price and one of its readers. It also reads another plain price.
fn price(
    graph: &Graph,
    spec: &mut GraphSpec,
    number: usize,
    prices: Prices,
    random: &mut impl Rng,
) -> Option<ReactorSpec> {
    let priced = spec.reactors.iter().enumerate().flat_map(|(nth, reader)| {
        let places = match reader.kind.as_str() {
            "bill" => 0..1,
            "lookup" => 1..reader.inputs.len(),
            _ => 0..0,
        };
        places.filter_map(move |place| Some((nth, place, graph.find(&reader.inputs[place])?)))
    });
    let priced = priced.filter(|&(.., id)| prices == Prices::Any || graph.kind(id) != "formula");
    let priced = Vec::from_iter(priced.filter(|&(.., id)| graph.per(id).is_none_or(|per| per == "meter")));
    let &(reader, place, id) = priced.choose(random)?;
    let is_formula = |id: SignalId| graph.is_source(id) || graph.is_stateless(id);
    let plain = priced.iter().map(|it| it.2).filter(|&it| graph.per(it).is_none() && is_formula(it) && it <= id);
    let inputs = [id, plain.choose(random).unwrap_or(id)].map(|id| graph.name(id).into()).into();
    // The names say what each signal is good for.
    let role = if graph.has_keys() && graph.per(id).is_none() { "plan" } else { "price" };
    let ending = if prices == Prices::Any { FAILING } else { "" };
    let (name, per) = (format!("r/{role}/formula{number}{ending}"), graph.per(id).map(String::from));
    spec.reactors[reader].inputs[place].clone_from(&name);
    let params = json!({"type": if graph.value_type(id).name() == "float" { "float" } else { "int" }});
    Some(ReactorSpec { name, kind: "formula".into(), per, inputs, params })
}

/// Adds up to so many, since some are refused. The graph must have only standard kinds.
pub fn add(spec: &mut GraphSpec, count: usize, prices: Prices, random: &mut impl Rng) {
    for number in 0..count {
        let Ok(graph) = Graph::new(spec, &Kinds::standard()) else { return };
        let mut new = spec.clone();
        let as_price = (number % 2 == 0 && prices != Prices::None)
            .then(|| price(&graph, &mut new, number, prices, random))
            .flatten();
        let reactor = as_price.or_else(|| level(&graph, number, random));
        new.reactors.extend(reactor.map(|it| ReactorSpec { params: params(&it, random), ..it }));
        if Graph::new(&new, graph.kinds()).is_ok() {
            *spec = new;
        }
    }
}
