//! Seeds on which the engine and the oracle once differed.

fn agree(seeds: &[u64]) {
    for &seed in seeds {
        super::sweep(seed..seed + 1, |seed| super::check(seed, 4));
    }
}

#[test]
fn an_undated_amount_is_rounded_by_what_lies_before_it() {
    agree(&[129_771, 1_010_702, 1_022_148, 1_090_426, 1_160_548]);
}

#[test]
fn a_first_divisor_leaves_the_past_as_it_was() {
    agree(&[150_813, 1_033_371, 1_075_009]);
}

#[test]
fn a_retuned_close_goes_on_from_its_first_open_period() {
    agree(&[102_318, 145_205, 152_450, 152_963, 203_707, 1_163_785]);
}

#[test]
fn a_period_that_keeps_its_end_has_its_new_start() {
    agree(&[1_012_606, 1_022_814, 1_042_598, 1_049_629]);
}

#[test]
fn a_total_with_forgotten_amounts_is_not_wired_for_all_times() {
    agree(&[107_682, 1_015_562, 1_081_431, 2_013_691]);
}

#[test]
fn every_engine_has_the_undated_amounts_of_a_total_that_is_wired_for_all_times() {
    agree(&[2_038_529]);
}

#[test]
fn a_price_under_the_highest_key_is_kept_like_any_other() {
    agree(&[2_033_670]);
}

#[test]
fn an_edit_is_right_or_refused_while_the_clocks_are_behind() {
    agree(&[1_001_700, 1_029_161, 1_034_592, 1_036_445, 1_157_362, 1_209_066]);
}

#[test]
fn an_amount_follows_the_price_that_it_took_though_its_own_empty_source_is_removed() {
    agree(&[4_000_520]);
}

#[test]
fn a_reading_ages_by_wave_time_for_a_reader_that_is_added_later() {
    agree(&[3_025_733]);
}

#[test]
fn a_price_whose_wave_was_not_kept_is_not_taken_for_an_earlier_wave_of_its_millisecond() {
    agree(&[8_022_629]);
}
