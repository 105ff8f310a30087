//! Sums against wider arithmetic.

use crate::rig::{Rig, graph, reactor};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::json;
use wavefront_graph::{ExactSum, FloatSum, IntSum, Kinds, Value};

fn float_sum(terms: &[f64]) -> FloatSum {
    let mut sum = FloatSum::default();
    terms.iter().for_each(|&term| sum.add(term));
    postcard::from_bytes(&postcard::to_stdvec(&sum).unwrap()).unwrap()
}

#[test]
fn two_floats_round_as_the_hardware_does() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..50_000 {
        let exponent: u64 = random.random_range(0..2100);
        let mut draw = || {
            let exponent = exponent.saturating_sub(random.random_range(0..60)).min(2046);
            let fraction = random.random::<u64>() >> 12 & u64::MAX << random.random_range(0..53);
            f64::from_bits(u64::from(random.random::<bool>()) << 63 | exponent << 52 | fraction)
        };
        let (a, b) = (draw(), draw());
        assert_eq!(float_sum(&[a, b]).get().ok(), Some(a + b).filter(|sum| sum.is_finite()), "{a:e} + {b:e}");
    }
}

#[test]
fn a_float_sum_ignores_order_and_forgets_what_is_removed() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(2);
    let mut terms: Vec<_> =
        (0..2000).map(|_| f64::from_bits(random.random())).filter(|term| term.is_finite()).collect();
    let mut sum = float_sum(&terms);
    sum.add(0.1);
    terms.shuffle(&mut random);
    sum.remove_sum(&float_sum(&terms[..1000]));
    terms[1000..].iter().for_each(|&term| sum.remove(term));
    assert_eq!(sum.get(), Ok(0.1));
}

#[test]
fn a_scaled_int_sum_equals_its_products() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(3);
    for _ in 0..5000 {
        let mut draw = || [i64::MIN, i64::MAX, -1, random.random(), random.random()][random.random_range(0..5)];
        let (factor, mut terms, mut products) = (draw(), IntSum::default(), IntSum::default());
        for term in (0..20).map(|_| draw()) {
            terms.add(term);
            products.add_product(term, factor);
        }
        let mut scaled = IntSum::from(7);
        scaled.add_scaled(&terms, factor);
        scaled.remove_sum(&products);
        assert_eq!(scaled.get(), Ok(7));
    }
}

#[test]
fn float_signals_do_not_drift() {
    let mut rig = Rig::new(&[
        json!({"name": "kw", "type": "float", "merge": "sum_by_key"}),
        json!({"name": "kwh", "type": "float", "merge": "sum", "initial": 1}),
        json!({"name": "whole", "initial": 2}),
        reactor("load", "sum", &["kw", "whole"], json!({})),
        reactor("half", "linear", &["whole"], json!({"weights": [0.25]})),
        reactor("energy", "total", &["kwh"], json!({})),
        reactor("recent", "window", &["kw"], json!({"ms": 2})),
    ]);
    for wave in 0..1000 {
        rig.reading("kw", 9, 1e17 / (wave + 1) as f64, None).write("kw", 0.1).write("kwh", 0.1).wave(wave);
    }
    rig.reading("kw", 9, 0, None).wave(1005);
    let values = ["kw", "load", "half", "kwh", "energy", "recent"].map(|name| rig.get(name));
    assert_eq!(values, [0.1, 2.1, 0.5, 101.0, 100.0, 0.0]);
    assert!(rig.write("kwh", f64::MAX).write("kwh", f64::MAX).wave(1006).error("energy").contains("overflow"));
}

#[test]
fn nan_and_infinity_are_refused() {
    let graph = graph(&Kinds::standard(), &[json!({"name": "kw", "type": "float"})]).unwrap();
    for float in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY] {
        let message = graph.admit(graph.source("kw").unwrap(), Value::Float(float)).unwrap_err().to_string();
        assert!(message.contains("\"kw\"") && message.contains("NaN and infinity"), "{message}");
    }
}
