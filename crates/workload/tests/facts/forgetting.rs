//! Seeds that have shown a wrong result where something had expired, or had been of another type or form.

fn replay(seeds: &[u64]) {
    seeds.iter().for_each(|&seed| _ = super::sweep(seed..seed + 1, |seed| super::check(seed, 4)));
}

#[test]
fn a_reading_in_place_of_a_withdrawal_is_as_old_as_its_date() {
    replay(&[127_811, 1_125_420, 1_167_061]);
}

#[test]
fn an_edit_can_bring_the_first_price_of_forgotten_amounts() {
    replay(&[152_255, 1_040_768, 1_042_504, 1_052_389]);
}

#[test]
fn a_back_dated_param_leaves_the_others_of_a_price_that_had_another_type() {
    replay(&[1_025_821, 1_082_376, 1_002_584]);
}

#[test]
fn a_total_that_begins_to_divide_leaves_what_its_former_readers_had() {
    replay(&[1_033_371, 1_075_009]);
}

#[test]
fn a_first_price_misses_no_energy_of_forgotten_samples() {
    replay(&[1_115_755]);
}

#[test]
fn a_fresh_sum_shows_no_number_for_a_forgotten_rise() {
    replay(&[1_059_942]);
}

#[test]
fn an_event_before_all_that_are_kept_cannot_be_priced_anew() {
    replay(&[1_121_623]);
}

#[test]
fn an_added_price_by_waves_has_no_past() {
    replay(&[1_069_930]);
}
