//! The kinds `formula` and `model`.

mod language;
mod models;
mod seams;

use crate::rig::reactor;
use serde_json::{Value as Json, json};

/// Its names are those of its inputs.
fn formula(name: &str, inputs: &[&str], value: &str) -> Json {
    reactor(name, "formula", inputs, json!({"names": inputs, "value": value}))
}

fn with(mut reactor: Json, params: Json) -> Json {
    reactor["params"].as_object_mut().unwrap().extend(params.as_object().unwrap().clone());
    reactor
}

fn float(name: &str, initial: f64) -> Json {
    json!({"name": name, "type": "float", "initial": initial})
}

fn empty(name: &str) -> Json {
    json!({"name": name, "type": "float", "starts_empty": true})
}

fn error(text: &str) -> Json {
    json!({"error": text})
}
