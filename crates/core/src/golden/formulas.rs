//! A formula's functions give the same bits on every machine and in every release.

use super::pins::{assert_released, digest};
use serde_json::json;
use wavefront_graph::Harness;
use wavefront_graph::standard::Formula;
use xxhash_rust::xxh3::xxh3_64;

const SAMPLES: u64 = 20_000;

/// Of either sign. Most are of an everyday size, and the others of any.
fn sample(nth: u64) -> f64 {
    let bits = xxh3_64(&nth.to_le_bytes());
    let exponent = if nth.is_multiple_of(3) { bits % 2047 } else { 1015 + bits % 16 };
    f64::from_bits(bits & !(0x7ff << 52) | exponent << 52)
}

#[test]
fn functions_keep_their_results() {
    let line = |value: &str| {
        let params = serde_json::from_value(json!({"names": ["x", "y"], "value": value})).unwrap();
        let mut formula = Harness::<Formula>::new(params, 2);
        let results = (0..SAMPLES).flat_map(|nth| {
            let result = formula.write(0, sample(nth)).write(1, sample(SAMPLES + nth)).wave_at(nth + 1);
            result.map_or(u64::MAX, f64::to_bits).to_le_bytes()
        });
        format!("{value}: {}\n", digest(&Vec::from_iter(results)))
    };
    let values =
        ["sqrt(x)", "exp(x)", "ln(x)", "round(x)", "pow(x, y)", "pow(x, round(y))", "hypot(x, y)", "x * y + x"];
    assert_released(include_str!("6/formulas.txt"), &String::from_iter(values.map(line)));
}
