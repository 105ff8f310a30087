//! What expressions mean, and which are refused.

use super::{error, float, formula, with};
use crate::rig::{Rig, graph};
use serde_json::{Value as Json, json};
use wavefront_graph::Kinds;

fn signals(value: &str, params: Json) -> [Json; 4] {
    let names = ["p", "q", "rating"];
    [float("p", 3.0), float("q", 4.0), float("rating", 0.0), with(formula("f", &names, value), params)]
}

fn value_of(value: &str, value_type: &str) -> Json {
    Rig::new(&signals(value, json!({"type": value_type}))).get("f")
}

fn refusal(value: &str, params: Json) -> String {
    let text = graph(&Kinds::standard(), &signals(value, params)).unwrap_err().to_string();
    text.strip_prefix("reactor \"f\": bad params: ").unwrap_or_else(|| panic!("{text}")).to_owned()
}

#[test]
fn numbers() {
    let cases = [
        ("12 + 0.5 + 25e-2 + 1E+2", 112.75),
        ("p + q * 2", 11.0),
        ("(p + q) * 2", 14.0),
        ("10 - p - q", 3.0),
        ("10 - (p - q)", 11.0),
        ("24 / q / p * 5", 10.0),
        ("-p - -q", 1.0),
        ("0.1 + 0.2 + 0.3", 0.6000000000000001),
        ("hypot(p, q) * 2", 10.0),
        ("pow(p + 1, q - 2) + abs(-p) + sqrt(q)", 21.0),
        ("min(q, 7, p) * max(-1, q, p)", 12.0),
        ("clamp(p, 0, 1) + clamp(-p, 0, 1) + clamp(p, 3, 3)", 4.0),
        ("round(2.5) * 10 + round(-0.5) + round(0.49999999999999994)", 29.0),
        ("exp(1)", 2.7182818284590455),
        ("ln(3)", 1.0986122886681096),
        ("if(rating == 0, 1, p / rating)", 1.0),
        (" \tp\n+\r\nq ", 7.0),
    ];
    for (text, right) in cases {
        assert_eq!(value_of(text, "float"), right, "{text}");
    }
    assert_eq!(value_of("-rating", "float").to_string(), "0.0");
}

#[test]
fn bools() {
    let holding = [
        "true || false && false",
        "!(p > q) && !false",
        "p < q && p <= 3 && q > p && q >= 4 && p == 3 && p != q",
        "p + 1 == q",
        "p > 0 || 1 / rating > 0",
        "!(p < 0 && missing() > 0)",
        "if(p > q, false, true)",
    ];
    for text in holding {
        // An alarm may start on, since every source states its `initial`.
        assert_eq!(value_of(text, "bool"), true, "{text}");
        assert_eq!(value_of(&format!("!({text})"), "bool"), false, "{text}");
    }
}

#[test]
fn an_int_result_is_whole_and_exact() {
    assert_eq!(value_of("p * q", "int").to_string(), "12");
    assert_eq!(value_of("-pow(2, 53)", "int"), -(1_i64 << 53));
    assert_eq!(value_of("pow(2, 53) + 2", "int"), error("f: value: the result is beyond ±2^53"));
    assert_eq!(value_of("p / q", "int"), error("f: value: the result is not whole, but type is \"int\": use round()"));
}

#[test]
fn a_failed_operation_gives_its_column() {
    let cases = [
        ("hypot(p, q) / rating", 13),
        ("1 + sqrt(-p)", 5),
        ("ln(rating)", 1),
        ("2 * pow(-p, 0.5)", 5),
        ("min(1, exp(1000))", 8),
        ("1 / (1e308 * 10)", 12),
        ("1e308 + 1e308 - 1e308", 7),
    ];
    for (text, column) in cases {
        assert_eq!(value_of(text, "float"), error(&format!("f: value, column {column}: no finite result")), "{text}");
    }
    let inverted = error("f: value, column 3: no finite result, since low is above high");
    assert_eq!(value_of("1+clamp(1, q, p)", "float"), inverted);
    assert_eq!(value_of("1 + missing()", "float"), error("f: no value, for lack of a reading"));
}

#[test]
fn a_refusal_gives_the_column() {
    let cases = [
        ("hypot(p, q) / ratng", "15: unknown name \"ratng\""),
        ("", "1: expected a number, a name or \"(\", but found the end"),
        ("p +", "4: expected a number, a name or \"(\", but found the end"),
        ("+p", "1: expected a number"),
        ("2 p", "3: expected an operator, but found \"p\""),
        ("2e", "2: expected an operator, but found \"e\""),
        ("(p", "3: expected an operator or \")\""),
        ("p)", "2: expected an operator, but found \")\""),
        ("max(p q)", "7: expected an operator, \",\" or \")\""),
        ("max(p, q,)", "10: expected a number"),
        ("p ^ 2", "3: unexpected '^': a power is pow(x, y)"),
        ("p × 2", "3: unexpected '×'"),
        (".5", "1: unexpected '.': a decimal point"),
        ("p * 1e999", "5: the number is too large"),
        ("p + true", "3: \"+\" needs a number, but gets a bool"),
        ("-(p > q)", "1: \"-\" needs a number"),
        ("!p", "1: \"!\" needs a bool, but gets a number"),
        ("true && p || true", "6: \"&&\" needs a bool"),
        ("p || true", "3: \"||\" needs a bool"),
        ("true == true", "6: \"==\" needs a number"),
        ("1 < p < 3", "7: comparisons do not chain"),
        ("1 + if(p, 1, 2)", "5: \"if\" needs a bool"),
        ("if(true, 1, false)", "1: \"if\" has a number in one branch"),
        ("2 * sin(p)", "5: unknown function \"sin\"; the functions are abs, "),
        ("p(1)", "1: unknown function \"p\""),
        ("sqrt", "1: \"sqrt\" is a function"),
        ("sqrt(p, q)", "1: \"sqrt\" takes 1 argument(s), not 2"),
        ("min(p)", "1: \"min\" takes at least 2 argument(s), not 1"),
        ("p * dt", "5: \"dt\" is known only in a model's next"),
        ("p > q", "3: the result is a bool, so it needs type = \"bool\""),
    ];
    for (text, start) in cases {
        let refusal = refusal(text, json!({}));
        assert!(refusal.starts_with(&format!("value, column {start}")), "{text}: {refusal}");
    }
    assert_eq!(
        refusal("p + q", json!({"type": "bool"})),
        "value, column 3: the result is a number, but type is \"bool\""
    );
    assert_eq!(refusal("p + z", json!({"type": "int"})), "value, column 5: unknown name \"z\"");
}

#[test]
fn bad_params_are_refused() {
    let many = Vec::from_iter((0..65).map(|nth| format!("x{nth}")));
    let cases = [
        (json!({"names": ["p", "q"]}), "names: it has 2 entries for 3 inputs"),
        (json!({"names": []}), "names: it takes 1 to 64 names, not 0"),
        (json!({"names": many}), "names: it takes 1 to 64 names, not 65"),
        (json!({"names": ["p", "q", "p"]}), "names: \"p\" is listed twice"),
        (json!({"names": ["p", "q", "tx/r"]}), "names: \"tx/r\" is no name"),
        (json!({"names": ["p", "q", "2r"]}), "names: \"2r\" is no name"),
        (json!({"names": ["p", "q", "max"]}), "names: \"max\" is a reserved word"),
        (json!({"names": ["p", "q", "dt"]}), "names: \"dt\" is a reserved word"),
        (json!({"if_missing": {"z": 0}}), "if_missing: \"z\" is not among the names"),
        (json!({"type": "text"}), "type: unknown variant"),
        (json!({"state": {"x": 0}}), "state: unknown field"),
    ];
    for (params, start) in cases {
        let refusal = refusal("p", params);
        assert!(refusal.starts_with(start), "{refusal}");
    }
}

#[test]
fn the_largest_expressions_run_and_larger_ones_are_refused() {
    for (open, close) in [("(", ")"), ("abs(", ")"), ("-", ""), ("if(true, ", ", 1)"), ("0+1*max(0,", ")")] {
        let nested = |levels| format!("{}p{}", open.repeat(levels), close.repeat(levels));
        assert_eq!(value_of(&nested(64), "float"), 3.0);
        assert!(refusal(&nested(65), json!({})).ends_with("an expression nests at most 64 levels"));
    }
    let long = format!("{}p ", "p+".repeat(2047));
    assert_eq!(value_of(&long, "float"), 3.0 * 2048.0);
    assert_eq!(refusal(&(long + " "), json!({})), "value, column 4097: an expression has at most 4096 bytes");

    let names = Vec::from_iter((0..64).map(|nth| format!("x{nth}")));
    let mut signals = Vec::from_iter(names.iter().zip(0..).map(|(name, nth)| float(name, nth.into())));
    signals.push(formula("f", &Vec::from_iter(names.iter().map(String::as_str)), &names.join(" + ")));
    assert_eq!(Rig::new(&signals).get("f"), 2016.0);
}
