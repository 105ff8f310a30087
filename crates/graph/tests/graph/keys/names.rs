//! Sources of names, and mappings that say what they map to.

use super::rig::{KeyedRig, graph, per};
use crate::rig::{reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use wavefront_graph::{Custom, Graph, Kinds, key_of};

const DAY_MS: u64 = 86_400_000;

fn names(more: Json) -> Json {
    let mut source = json!({"name": "names", "per": "meter", "type": "name"});
    source.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    source
}

fn mapping(space: &str) -> Json {
    json!({"name": "map", "per": "meter", "maps_to": space})
}

#[test]
fn a_key_keeps_its_first_name_within_a_wave_and_beyond_retain_days() {
    let [first, second] = ["M1764FE24BF9FBE", "M0C4580AC29794C"];
    let (mut rig, key, start_ms) = (KeyedRig::new(&[names(json!({}))]), key_of(first), 20_000 * DAY_MS);
    rig.write("names", key, first, None).write("names", key, second, None).wave(start_ms);
    for days in [0, 1000, 2000] {
        rig.write("names", key, second, None).wave(start_ms + 1 + days * DAY_MS);
        assert_eq!(rig.json("names"), json!({key.to_string(): first}));
    }
}

#[test]
fn a_graph_that_misuses_names_is_refused() {
    let wh = || per("meter", source("wh", "last"));
    let reader = |space, kind, inputs: &[&str]| per(space, reactor("reader", kind, inputs, Json::Null));
    for (signals, cause) in [
        (vec![names(json!({"per": null}))], "needs a `per`"),
        (vec![names(json!({"merge": "sum"}))], "takes no merge"),
        (vec![names(json!({"initial": "A"}))], "takes no merge, initial"),
        (vec![names(json!({"maps_to": "group"}))], "it is a mapping"),
        (vec![names(json!({})), names(json!({"name": "more"}))], "one source of names, and \"meter\" has \"names\""),
        (vec![names(json!({})), reader("meter", "count", &["names"])], "no reactor can read"),
        (vec![mapping("nowhere")], "unknown key space \"nowhere\""),
        (vec![mapping("meter"), wh(), reader("group", "group_sum", &["map", "wh"])], "and not to \"group\""),
        (vec![mapping("group"), source("flat", "last"), reader("meter", "lookup", &["map", "flat"])], "not to a list"),
    ] {
        let refusal = graph(&Kinds::standard(), &signals).unwrap_err().to_string();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn names_and_maps_to_are_stored_and_edited_and_wait_for_version_six() {
    let kinds = Kinds::standard();
    let [bare, named] = [json!({"name": "map", "per": "meter"}), mapping("group")]
        .map(|map| graph(&kinds, &[names(json!({})), map]).unwrap());
    for stored in [Graph::decode(&named.encode(), &kinds).unwrap(), Graph::new(&named.to_spec(), &kinds).unwrap()] {
        assert_eq!(stored.digest(), named.digest());
        assert_eq!(stored.maps_to(stored.find("map").unwrap()), Some("group"));
        assert_eq!(stored.name_source("meter"), stored.source("names"));
    }
    let edited = bare.edited(&bare.edit_to(&named)).unwrap();
    assert!(edited.plan.retuned == ["map"] && edited.plan.drops_state.is_empty() && bare.digest() != named.digest());
}

#[test]
fn a_programs_own_type_called_name_stays_its_own() {
    #[derive(Default, Serialize, Deserialize)]
    struct Name(String);

    impl Custom for Name {
        const NAME: &str = "name";
    }

    let (own, signals) = (Kinds::standard().value_type::<Name>(), [names(json!({}))]);
    assert!(!graph(&own, &signals).unwrap().has_names());
    assert!(Graph::decode(&graph(&Kinds::standard(), &signals).unwrap().encode(), &own).is_err());
}
