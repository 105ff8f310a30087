use super::*;
use wavefront_client::SignalInfo;
use wavefront_graph::{Kinds, SignalId};

const NOON_MS: u64 = 1_799_236_800_000;

fn route(fields: &str) -> Route {
    toml::from_str(&format!("topic = 'm/{{type}}/#'\nsource = '{{type}}'\n{fields}")).unwrap()
}

/// Each source is named for its type, but for `events`, which is a `sum`.
fn read(fields: &str, source: &str, payload: &str) -> Vec<Result<Update, String>> {
    let signals = ["int", "float", "bool", "events"].map(|name| SignalInfo {
        id: SignalId(0),
        name: name.into(),
        value_type: name.replace("events", "int"),
        is_source: true,
        merge: Some(if name == "events" { Merge::Sum } else { Merge::Last }),
    });
    let catalog = Catalog::of(signals.into(), 0, Kinds::standard());
    let (message, mut outcomes) = (Message { topic: format!("m/{source}"), ..Message::default() }, vec![]);
    route(fields).read(&message, &Body::parse(payload.as_bytes()).unwrap(), &catalog, |outcome| {
        outcomes.push(outcome.map_err(|cause| format!("{cause:#}")));
    });
    outcomes
}

#[track_caller]
fn one(fields: &str, source: &str, payload: &str) -> Result<Update, String> {
    let [outcome] = read(fields, source, payload).try_into().unwrap();
    outcome
}

#[test]
fn topics_match_by_level() {
    let takes = |filter: &str, topic| Route { topic: filter.into(), ..route("") }.takes(topic);
    assert!(takes("a/{b}/+", "a/1/2") && takes("a/#", "a") && takes("a/#", "a/1/2") && takes("#", "a"));
    assert!(!takes("a/{b}", "a") && !takes("a/{b}", "a/1/2") && !takes("a/#", "ab") && !takes("a", "b"));
}

#[test]
fn a_value_is_taken_only_if_it_is_exact() {
    let value = |source, payload| one("", source, payload).map(|update| update.written_value()).ok();
    for payload in ["12", "12.0", "\"12\"", "1.2e1"] {
        assert_eq!((value("int", payload), value("float", payload)), (Some(Value::Int(12)), Some(Value::Float(12.0))));
    }
    assert_eq!(value("int", "9007199254740993"), Some(Value::Int(9_007_199_254_740_993)));
    assert_eq!((value("bool", "1"), value("bool", "\"false\"")), (Some(Value::Bool(true)), Some(Value::Bool(false))));
    for payload in
        ["12.5", "9007199254740993.0", "9223372036854775808", "null", "true", "\"1,2\"", "{\"error\": \"a\"}"]
    {
        assert_eq!(value("int", payload), None, "{payload}");
    }
    assert_eq!((value("bool", "2"), value("float", "\"NaN\"")), (None, None));
}

#[test]
fn a_time_is_taken_only_if_it_is_one_moment() {
    let time = |zone, time: &str| one(&format!("value = '0'\ntime = '1'\n{zone}"), "int", &format!("[[1, {time}]]"));
    let oslo = "time_zone = 'Europe/Oslo'";
    let unix = ["1799236800", "1799236800.0", "\"1799236800000\"", "1799236800000999", "1799236800000999999"];
    let spelled = ["\"2027-01-06T12:00:00Z\"", "\"2027-01-06T14:00:00+02:00\"", "\"2027-01-06 13:00:00\""];
    for noon in unix.into_iter().chain(spelled) {
        assert_eq!(time(oslo, noon).unwrap().at_ms, Some(NOON_MS), "{noon}");
    }
    assert_eq!(time("", "1799236800.123").unwrap().at_ms, Some(NOON_MS + 123));
    assert!(time("", "\"2027-01-06T13:00:00\"").unwrap_err().contains("`time_zone`"));
    for doubtful in ["0", "-1", "null", "\"1970-01-01T00:00:00Z\"", "\"2027-10-31T02:30:00\"", "\"06/01/2027\""] {
        assert!(time(oslo, doubtful).is_err(), "{doubtful}");
    }
}

#[test]
fn a_bad_reading_spoils_no_other_in_its_list() {
    let fields = "each = 'data.all'\nvalue = 'obis.1.8.0'\nkey = 'id'\ntime = 'at'\nrevision = 'rev'";
    let payload = r#"{"at": 1799236800, "rev": 2, "data": {"all": [{"id": 1}, {"id": "007", "obis": {"1.8.0": 5}}]}}"#;
    let good = Update { at_ms: Some(NOON_MS), revision: 2, ..Update::new(SignalId(0), 7, Value::Int(5)) };
    assert_eq!(read(fields, "int", payload), [Err("reading 1: it has no \"obis.1.8.0\"".into()), Ok(good)]);
}

#[test]
fn names_become_keys_and_repeats_reach_sums_only_on_request() {
    let (fields, payload) = ("value = 'v'\nkey = 'k'\n", r#"{"v": 1, "k": "NMI7"}"#);
    assert!(one(fields, "int", payload).unwrap_err().contains("hash_keys"));
    assert_eq!(
        one(&format!("{fields}hash_keys = true"), "int", payload).unwrap().key,
        wavefront_client::key_of("NMI7")
    );
    assert!(one("", "events", "1").unwrap_err().contains("`sum` source"));
    assert!(one("at_least_once = true", "events", "1").is_ok());
}

#[test]
fn a_fraction_is_never_rounded_to_an_int() {
    let fields = "each = 'all'\nvalue = 'v'";
    let value = |source, number: &str| {
        let payload = format!(r#"{{"\"1.0\\": 0.99999999999999999, "all": [{{"v": {number}}}]}}"#);
        one(fields, source, &payload).map(|update| update.written_value()).ok()
    };
    for number in
        ["0.99999999999999999", "4503599627370497.5", "-1e-400", "10000000000000000001e-19", "1.00000000000000001"]
    {
        for number in [number.into(), format!("\"{number}\"")] {
            assert_eq!((value("int", &number), value("bool", &number)), (None, None), "{number}");
            assert!(value("float", &number).is_some(), "{number}");
        }
    }
    for number in ["1", "1.0", "1.000000000000000000000", "100e-2", "0.001E+3"] {
        assert_eq!(value("int", number), Some(Value::Int(1)), "{number}");
    }
    assert_eq!(value("int", "-0.0e-5"), Some(Value::Int(0)));
}

#[test]
fn a_list_that_has_the_value_itself_is_one_reading() {
    let values = |fields, payload| -> Vec<_> {
        read(fields, "int", payload)
            .into_iter()
            .map(|update| update.map(|update| update.written_value()).ok())
            .collect()
    };
    assert_eq!(values("time = '0'\nvalue = '1'", "[1799236800, 8]"), [Some(Value::Int(8))]);
    assert_eq!(values("time = '0'\nvalue = '1.w'", r#"[1799236800, {"w": 8}]"#), [Some(Value::Int(8))]);
    assert_eq!(values("value = '1'", "[[0, 8], 9]"), [Some(Value::Int(8)), None]);
    assert_eq!(values("", "[8, 9]"), [Some(Value::Int(8)), Some(Value::Int(9))]);
}

#[test]
fn any_name_becomes_a_key_but_no_misspelt_number() {
    let key = |name| one("value = 'v'\nkey = 'k'\nhash_keys = true", "int", &format!(r#"{{"v": 1, "k": "{name}"}}"#));
    for name in ["0004e301", "00:11:22:33:44:55", "4711-0815", "10.0.0.7", "inf"] {
        assert_eq!(key(name).unwrap().key, wavefront_client::key_of(name));
    }
    for number in ["", " ", " 7", "7.0", "-7", "1.23E+11"] {
        assert!(key(number).is_err(), "{number}");
    }
}

#[test]
fn topics_overlap_if_one_message_can_match_both() {
    let of = |filter: &str| Route { topic: filter.into(), ..route("") };
    for (one, other, overlaps) in
        [("a/{b}", "+/c", true), ("a/#", "a", true), ("a/+", "a", false), ("a/b", "c/#", false)]
    {
        assert_eq!((of(one).overlaps(&of(other)), of(other).overlaps(&of(one))), (overlaps, overlaps));
    }
}
