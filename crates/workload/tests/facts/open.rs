//! The seeds on which the engine and the oracle still differ. The README lists each kind.

/// Panics as expected only while every seed shows its difference.
fn agree(seeds: &[u64]) {
    assert!(seeds.iter().any(|&seed| super::check(seed, 4).is_ok()), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_quotient_is_exact_while_the_clocks_are_behind() {
    agree(&[129_771, 150_813]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn a_retuned_close_skips_no_period_while_the_clocks_are_behind() {
    agree(&[102_318, 145_205, 152_450, 152_963]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn an_added_close_states_a_quotient_of_expired_events() {
    agree(&[107_682]);
}
