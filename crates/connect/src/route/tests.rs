use super::*;
use crate::catalog::Catalog;
use crate::row::{Rows, meter_hash};
use wavefront_graph::{Merge, SignalId, Update, Value};

const NOON_MS: u64 = 1_799_236_800_000;

fn route(fields: &str) -> Route {
    toml::from_str(&format!("topic = 'm/{{type}}/#'\nsource = '{{type}}'\n{fields}")).unwrap()
}

/// Each source is named for its type, but for `events`, which is a `sum`.
fn read(fields: &str, source: &str, payload: &str) -> Vec<Result<Update, String>> {
    let [int, float, bool] = ["int", "float", "bool"].map(|name| (name, name, Merge::Last));
    let (catalog, routes) = (
        Catalog::with(&[int, float, bool, ("events", "int", Merge::Sum), ("plan", "int", Merge::Last)], 0),
        [route(fields)],
    );
    let (message, mut outcomes) = (Message { topic: format!("m/{source}"), ..Message::default() }, vec![]);
    routes[0].read(0, &message, &Payload::parse(payload.as_bytes()).unwrap(), &mut Folds::default(), |row| {
        outcomes.push(row.and_then(|row| row.update(&routes, &catalog)).map(|(update, _)| update));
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
    let value = |source, payload| one("", source, payload).map(|update| update.value.unwrap()).ok();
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
    for doubtful in [
        "0",
        "-1",
        "null",
        "\"1970-01-01T00:00:00Z\"",
        "\"2025-10-26T02:30:00\"",
        "\"2027-03-28T02:30:00\"",
        "\"06/01/2027\"",
    ] {
        assert!(time(oslo, doubtful).is_err(), "{doubtful}");
    }
}

#[test]
fn a_bad_reading_spoils_no_other_in_its_list() {
    let fields = "each = 'data.all'\nvalue = 'obis.1.8.0'\nkey = 'id'\ntime = 'at'\nrevision = 'rev'";
    let payload = r#"{"at": 1799236800, "rev": 2, "data": {"all": [{"id": 1}, {"id": "007", "obis": {"1.8.0": 5}}]}}"#;
    let good = Update {
        source: SignalId(0),
        key: 7,
        value: Some(Value::Int(5)),
        at_ms: Some(NOON_MS),
        until_ms: None,
        revision: 2,
        is_replaced: false,
        steps: None,
    };
    assert_eq!(read(fields, "int", payload), [Err("reading 1: it has no \"obis.1.8.0\"".into()), Ok(good)]);
}

#[test]
fn only_the_word_for_it_makes_an_estimate() {
    let rank = |source, quality: &str, revision: u64| {
        let payload = format!(r#"{{"v": 1, "at": {NOON_MS}, "q": {quality}, "r": {revision}}}"#);
        let update = one("value = 'v'\ntime = 'at'\nquality = 'q'\nrevision = 'r'", source, &payload);
        update.map(|update| (update.quality(), update.revision_number()))
    };
    assert_eq!(rank("int", r#""estimated""#, 3), Ok((Quality::Estimated, 3)));
    assert_eq!(rank("events", r#""actual""#, 3), Ok((Quality::Actual, 3)));
    assert!(rank("events", r#""estimated""#, 3).unwrap_err().contains("`sum`"));
    assert!(rank("int", r#""actual""#, 1 << 63).unwrap_err().contains("too high"));
    for other in ["null", "0", "true", r#""E""#] {
        assert!(rank("int", other, 0).unwrap_err().contains(r#""actual" or "estimated""#), "{other}");
    }
}

#[test]
fn names_become_keys_only_on_request() {
    let (fields, payload) = ("value = 'v'\nkey = 'k'\n", r#"{"v": 1, "k": "NMI7"}"#);
    assert!(one(fields, "int", payload).unwrap_err().contains("hash_keys"));
    assert_eq!(
        one(&format!("{fields}hash_keys = true"), "int", payload).unwrap().key,
        wavefront_client::key_of("NMI7")
    );
}

#[test]
fn any_two_of_start_end_and_length_make_an_interval() {
    let span = |fields: &str, to: u64| {
        let payload = format!(r#"{{"v": 1, "from": {NOON_MS}, "to": {to}}}"#);
        one(&format!("value = 'v'\n{fields}"), "int", &payload).map(|update| (update.at_ms, update.until_ms))
    };
    let (both, end_ms) = ("time = 'from'\nuntil = 'to'", NOON_MS + 900_000);
    for fields in [both, "time = 'from'\ninterval_ms = 900000", "until = 'to'\ninterval_ms = 900000"] {
        assert_eq!(span(fields, end_ms), Ok((Some(NOON_MS), Some(end_ms))));
    }
    assert!(span(both, NOON_MS).unwrap_err().contains("no later"));
    assert!(span("time = 'from'\ninterval_ms = 9000000000000", 0).unwrap_err().contains("2200"));
    assert!(span("until = 'to'\ninterval_ms = 9000000000000", end_ms).unwrap_err().contains("2000"));
}

#[test]
fn local_intervals_follow_each_other_through_the_hour_that_comes_twice() {
    let times = ["01:00", "01:30", "02:00", "02:30", "02:00", "02:30", "03:00"].map(|it| format!("2025-10-26 {it}"));
    let payload = Json::from_iter(times.windows(2).map(|pair| serde_json::json!({"v": 1, "t": pair}))).to_string();
    let updates = read("value = 'v'\ntime = 't.0'\nuntil = 't.1'\ntime_zone = 'Europe/Oslo'", "int", &payload);
    let spans = updates.into_iter().map(Result::unwrap).map(|update| [update.at_ms, update.until_ms]);
    assert!(spans.eq((0..6).map(|n| [n, n + 1].map(|n| Some(1_761_433_200_000 + n * 1_800_000)))));
}

#[test]
fn an_interval_may_end_by_the_clock_of_before_the_change() {
    let autumn = ("2025-10-26", 1_761_426_000_000, vec![(0, 1), (1, 2), (2, 3), (3, 4), (3, 4), (4, 5)]);
    for (day, first_ms, hours) in [autumn, ("2025-03-30", 1_743_289_200_000, vec![(1, 2), (2, 3), (4, 5)])] {
        let row =
            |&(from, to)| serde_json::json!({"v": 1, "t": [format!("{day} 0{from}:00"), format!("{day} 0{to}:00")]});
        let payload = Json::from_iter(hours.iter().map(row)).to_string();
        for start in ["time = 't.0'", "interval_ms = 3600000"] {
            let updates =
                read(&format!("value = 'v'\n{start}\nuntil = 't.1'\ntime_zone = 'Europe/Helsinki'"), "int", &payload);
            let spans = Vec::from_iter(updates.into_iter().map(Result::unwrap).map(|it| [it.at_ms, it.until_ms]));
            let hourly = (0..hours.len() as u64).map(|n| [n, n + 1].map(|n| Some(first_ms + n * 3_600_000)));
            assert_eq!(spans, Vec::from_iter(hourly), "{day} with {start}");
        }
    }
}

#[test]
fn null_withdraws_only_a_reading() {
    let payload = r#"{"v": null, "at": 1799236800}"#;
    assert_eq!(one("value = 'v'\ntime = 'at'", "int", payload).unwrap().value, None);
    assert!(one("value = 'v'\ntime = 'at'", "events", payload).is_err() && one("value = 'v'", "int", payload).is_err());
}

#[test]
fn the_hash_stays_the_same_and_has_only_what_shapes_a_reading() {
    let keys = ["each", "value", "key", "time", "until", "revision", "quality"].map(|key| format!("{key} = 'a'"));
    let others = ["", "hash_keys = true", "interval_ms = 1", "time_zone = 'Europe/Oslo'", "time_zone = 'UTC'"];
    let hashes = keys.iter().map(String::as_str).chain(others).map(|fields| route(fields).hash());
    assert_eq!(hashes.collect::<std::collections::BTreeSet<_>>().len(), 12);
    assert_eq!(route("at_least_once = true").hash(), route("").hash());
    assert_eq!(
        (route("time = 't'").hash(), meter_hash("a", 7)),
        (1_602_520_618_707_878_685, 12_833_435_752_675_302_722)
    );
}

#[test]
fn a_fraction_is_never_rounded_to_an_int() {
    let fields = "each = 'all'\nvalue = 'v'";
    let value = |source, number: &str| {
        let payload = format!(r#"{{"\"1.0\\": 0.99999999999999999, "all": [{{"v": {number}}}]}}"#);
        one(fields, source, &payload).map(|update| update.value.unwrap()).ok()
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
        read(fields, "int", payload).into_iter().map(|update| update.map(|update| update.value.unwrap()).ok()).collect()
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

#[test]
fn a_padded_name_gets_a_key_only_if_the_file_says_which() {
    let read = |how| one(&format!("value = 'v'\nkey = 'id'\nhash_keys = {how}"), "int", r#"{"id": " A17 ", "v": 1}"#);
    assert!(read("true").unwrap_err().contains("spaces around"));
    for (how, name) in [("'trimmed'", "A17"), ("'verbatim'", " A17 ")] {
        assert_eq!(read(how).unwrap().key, key_of(name));
    }
}

#[test]
fn so_does_a_number_in_groups_of_three() {
    let read = |how, id| {
        one(&format!("value = 'v'\nkey = 'id'\nhash_keys = {how}"), "int", &format!(r#"{{"id": "{id}", "v": 1}}"#))
    };
    assert!(read("true", "10 234 567").unwrap_err().contains("groups of three"));
    assert_eq!(read("'trimmed'", "10 234 567").unwrap().key, 10_234_567);
    assert_eq!(read("'verbatim'", "10 234 567").unwrap().key, key_of("10 234 567"));
    assert_eq!(read("true", "4711 0815").unwrap().key, key_of("4711 0815"));
}

#[test]
fn a_mappings_value_is_a_key_and_no_quantity() {
    let value =
        |source, text: &str| one("", source, &format!("\"{text}\"")).map(|update| update.value.unwrap().to_string());
    assert_eq!([value("int", "12E3"), value("plan", "012")], ["12000", "12"].map(|it| Ok(it.into())));
    assert!(value("plan", "12E3").unwrap_err().contains("is no number"));
}

#[test]
fn an_interval_for_a_mapping_is_set_aside() {
    let payload = format!(r#"{{"at": {NOON_MS}, "v": 1}}"#);
    assert!(one("value = 'v'\ntime = 'at'", "plan", &payload).is_ok());
    assert!(one("value = 'v'\ntime = 'at'\ninterval_ms = 9", "plan", &payload).unwrap_err().contains("is a mapping"));
}

#[test]
fn a_list_that_skips_or_resends_the_repeated_hour_is_not_misdated() {
    const MIDNIGHT_MS: u64 = 1_792_879_200_000;
    let routes = [route("value = 'v'\ntime = 'at'\ntime_zone = 'Europe/Oslo'")];
    // In half hours since midnight. The clocks go back at the sixth.
    let steady = [1, 2, 3, 4, 5, 6, 7, 8];
    for halves in [&steady[..], &[1, 2, 3, 6, 7, 8], &[1, 2, 3, 4, 5, 4, 5, 6, 7, 8]] {
        let reading = |half: &u64| {
            let at = format!("2026-10-25T{:02}:{:02}:00", half / 2 - u64::from(*half >= 6), half % 2 * 30);
            serde_json::json!({"at": at, "v": 1})
        };
        let payload = Json::from_iter(halves.iter().map(reading)).to_string().into();
        let message =
            Message { topic: "m/int".into(), payload, timestamp_ms: Some(NOON_MS as i64), ..Message::default() };
        let mut folds = Folds::default();
        let (mut rows, unconfirmed) = (Rows::of(&message, &routes, &mut folds).rows, folds.take_unconfirmed());
        rows.iter_mut().for_each(|row| row.take_back(&unconfirmed));
        assert_eq!(rows.len(), halves.len());
        for (row, half) in rows.iter().zip(halves) {
            let (at_ms, may_be_open) = (row.date.unwrap().at_ms, halves != steady && (4..8).contains(half));
            assert!(
                at_ms == Some(MIDNIGHT_MS + half * 1_800_000) || may_be_open && at_ms.is_none(),
                "{half} of {halves:?}"
            );
        }
    }
}

#[test]
fn a_long_field_is_not_read_again_for_each_reading_that_shares_it() {
    let payload = serde_json::json!({"at": vec![NOON_MS; 2000], "all": [{"v": 1}, {"v": 2, "at": NOON_MS}]});
    let read = read("each = 'all'\nvalue = 'v'\ntime = 'at'", "int", &payload.to_string());
    assert!(read[0].as_ref().unwrap_err().contains("over 1024 bytes") && read[1].is_ok(), "{read:?}");
}

#[test]
fn a_message_may_have_as_many_intervals_as_other_readings() {
    for (count, taken) in [(43_690, 43_690), (43_691, 0)] {
        let payload = serde_json::json!({"at": NOON_MS, "all": vec![1; count]}).to_string().into();
        let message = Message { topic: "m/int".into(), payload, ..Message::default() };
        let routes = [route("each = 'all'\ntime = 'at'\ninterval_ms = 1")];
        assert_eq!(Rows::of(&message, &routes, &mut Folds::default()).rows.len(), taken);
    }
}

#[test]
fn a_reading_gets_neither_the_value_nor_the_key_of_its_gateway() {
    let keys = |source, list: &str| {
        let outcomes =
            read("each = 'all'\nvalue = 'v'\nkey = 'id'", source, &format!(r#"{{"id": 99, "v": 900, "all": {list}}}"#));
        Vec::from_iter(outcomes.into_iter().map(|outcome| outcome.ok().map(|update| update.key)))
    };
    assert_eq!(keys("int", r#"[{"id": 1, "v": 4}, {"id": 2}, {"v": 5}]"#), [Some(1), None, None]);
    assert_eq!(keys("int", r#"[{"id": 2}]"#), [None]);
    assert_eq!(keys("int", r#"[{"v": 4}, {"v": 5}]"#), [Some(99); 2]);
    assert_eq!(keys("plan", r#"[{"id": 1}, {"id": 2}]"#), [Some(1), Some(2)]);
}

#[test]
fn uneven_stamps_make_no_intervals_that_overlap() {
    let starts = |source, ends: &[u64]| {
        let list = Json::from_iter(ends.iter().map(|s| serde_json::json!({"v": 1, "to": NOON_MS + 1000 * s})));
        let outcomes = read("value = 'v'\nuntil = 'to'\ninterval_ms = 900000", source, &list.to_string());
        Vec::from_iter(outcomes.into_iter().map(|it| (it.unwrap().at_ms.unwrap() - NOON_MS) / 1000))
    };
    assert_eq!(starts("int", &[902, 1800, 1800, 2701, 3600]), [2, 902, 902, 1801, 2701]);
    assert_eq!(starts("int", &[9002, 900, 9900]), [8102, 0, 9002], "an older one in between");
    assert_eq!(starts("int", &[900, 1350]), [0, 450], "a replacement");
    assert_eq!(starts("events", &[902, 1800]), [2, 900]);
}

#[test]
#[should_panic = "an open bug"]
fn uneven_stamps_make_no_overlap_across_two_connections() {
    let [first, second] = [902_000, 1_800_000].map(|ms| {
        let message = serde_json::json!({"v": 1, "to": NOON_MS + ms}).to_string();
        read("value = 'v'\nuntil = 'to'\ninterval_ms = 900000", "int", &message).remove(0).unwrap()
    });
    assert!(first.until_ms <= second.at_ms, "an open bug");
}

#[test]
fn a_steady_backlog_counts_once_wherever_its_batches_end_and_a_skipped_hour_never() {
    let routes = [route("value = 'v'\ntime = 't'\ntime_zone = 'Europe/Oslo'")];
    let steady = ["01:00", "01:30", "02:00", "02:30", "02:00", "02:30", "03:00"];
    let skipping = ["01:00", "01:30", "02:00", "02:30", "03:00"];
    for (clocks, right) in [(&steady[..], &[0, 1, 2, 3, 4, 5, 6][..]), (&skipping, &[0, 1, 6])] {
        for size in 1..=clocks.len() {
            let (mut folds, mut times) = (Folds::default(), vec![]);
            for batch in clocks.chunks(size) {
                let list = batch.iter().map(|it| serde_json::json!({"v": 1, "t": format!("2025-10-26 {it}")}));
                let payload = Json::from_iter(list).to_string().into();
                let message = Message { topic: "m/int".into(), payload, ..Message::default() };
                let (mut rows, unconfirmed) = (Rows::of(&message, &routes, &mut folds).rows, folds.take_unconfirmed());
                rows.iter_mut().for_each(|row| row.take_back(&unconfirmed));
                times.extend(folds.take_confirmed().iter().chain(&rows).filter_map(|row| row.date?.at_ms));
            }
            times.sort_unstable();
            assert_eq!(Vec::from_iter(times.iter().map(|ms| (ms - 1_761_433_200_000) / 1_800_000)), right, "{size}");
        }
    }
}
