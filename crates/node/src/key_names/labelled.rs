//! Explanations and lists of readings that were set aside, as JSON with names for their keys.

use serde_json::{Value as Json, json};
use wavefront_core::history::{Explanation, SetAsideReport};
use wavefront_graph::{Graph, Labels, Naming, Value};

pub fn explanation(graph: &Graph, explanation: &Explanation, labels: &mut Labels) -> Json {
    let mut json = json!(explanation);
    label_explanation(graph, &mut json, labels);
    json
}

pub fn set_aside(graph: &Graph, report: &SetAsideReport, labels: &mut Labels) -> Json {
    let mut json = json!(report);
    for signal in items(&mut json, "signals") {
        let naming = naming(graph, &signal["name"]);
        items(signal, "readings").for_each(|reading| label(reading, &naming, labels));
    }
    json
}

fn label_explanation(graph: &Graph, json: &mut Json, labels: &mut Labels) {
    label(json, &naming(graph, &json["signal"].clone()), labels);
    for account in items(json, "signals") {
        let own = naming(graph, &account["name"]);
        label(account, &own, labels);
        items(account, "updates").for_each(|update| label(update, &own, labels));
        items(account, "steady").for_each(|input| label(input, &naming(graph, &input["name"].clone()), labels));
    }
    json.pointer_mut("/alarm/crossed/why").into_iter().for_each(|why| label_explanation(graph, why, labels));
}

/// Takes an object with a key or values of one signal.
fn label(object: &mut Json, naming: &Naming, labels: &mut Labels) {
    for (field, json) in object.as_object_mut().filter(|_| !naming.is_empty()).into_iter().flatten() {
        match (field.as_str(), json.as_u64()) {
            ("key", Some(key)) => *json = json!(labels.key(naming.keys.as_deref(), key)),
            ("before" | "value", _) if json.get("keys").or(json.get("changed")).is_some() => {
                *json = json!(labels.keyed_json(naming, &Value::from_json(json)).as_json());
            }
            ("before" | "value", _) => *json = json!(labels.value(naming, &Value::from_json(json)).as_json()),
            _ => {}
        }
    }
}

fn naming(graph: &Graph, signal: &Json) -> Naming {
    signal.as_str().and_then(|name| graph.find(name)).map(|id| graph.naming(id)).unwrap_or_default()
}

fn items<'a>(object: &'a mut Json, field: &str) -> impl Iterator<Item = &'a mut Json> + use<'a> {
    object.get_mut(field).and_then(Json::as_array_mut).into_iter().flatten()
}
