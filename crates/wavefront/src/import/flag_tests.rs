//! A flag does what it says, or is refused. So does the one that a refusal advises.

use super::tests::{is_refused, lengths, means, understood};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

const NEM12: &str = "200,N,E1,1,E1,N1,S1,kWh,1440,\n300,20270105,1,A,,,20270106080000,\n900";

#[test]
fn a_flag_that_has_no_effect_is_refused() {
    let (undated, moments) = ("value\n1", "at_ms,value\n1799190000000,1");
    for (file, own, flags) in [
        (undated, "", "--time-zone UTC, --date-order dmy, --interval-end 1h, --no-spans, --withdraw-gaps"),
        (undated, "", "--unit Wh, --quality x=gap, --created 20270105, --ignore note, --hash-keys, --key A=1"),
        (moments, "", "--time-zone Europe/Oslo, --date-order dmy"),
        ("meter,value\n1,1", "", "--map 2=tx, --key 2=3"),
        ("value (kWh)\n1", "--unit Wh", "--unit kWh, --file-unit MWh"),
        (NEM12, "--unit Wh --key *=0", "--ignore a, --column a=key, --quality S=gap, --interval-end 1h"),
    ] {
        assert!(understood(file, &format!("--source live {own}")).is_ok(), "{file}");
        for flag in flags.split(", ") {
            let name = flag.split(' ').next().unwrap();
            is_refused(file, &format!("--source live {own} {flag}"), name);
            is_refused(file, &format!("--source live {own} {flag}"), "has no effect");
        }
    }
}

#[test]
fn a_command_takes_an_export_that_lacks_some_of_its_meters_and_words() {
    let flags = "--source tx --key A=1 --key B=2 --hash-keys --quality x=gap --time-zone UTC --unit Wh --unit m3";
    let header = "meter,time,value,unit,quality\n";
    means(&format!("{header}A,2027-01-05T00:00Z,1,Wh,ok"), flags, &["tx 1 1 2027-01-05 00:00"]);
    means(header, flags, &[]);
}

#[test]
fn a_unit_above_the_header_is_not_passed_over() {
    let file = "Wirkenergie;\nkWh;\nsource;value\nlive;2";
    is_refused(file, "--unit Wh", "--file-unit");
    means(file, "--unit Wh --file-unit kWh", &["live 0 2000"]);
    means(file, "--unit kWh", &["live 0 2"]);
}

#[test]
fn a_prefix_that_stands_apart_is_part_of_its_unit() {
    for name in ["Value (K Wh)", "value [k Wh]", "value_k_wh", "Value (kWh)"] {
        means(&format!("source,{name}\nlive,2"), "--unit Wh", &["live 0 2000"]);
    }
    is_refused("source,Value (100 Wh)\nlive,2", "--unit Wh", "cannot be converted");
    for name in ["Meter K Wh", "Meter k (Wh)", "Meter (phase 1 Wh)"] {
        means(&format!("time,{name}\n1799190000,2"), "--source events --unit Wh", &["events 0 2 2027-01-05 23:00"]);
    }
}

#[test]
fn a_source_takes_one_quantity() {
    let rows = "meter,value,unit\nA,1,kWh\nB,2,m³";
    let columns = "time,A (kWh),B (m³)\n1799190000,1,2";
    let channels = NEM12.replace("\n900", "\n") + &NEM12.replace("E1", "Q1").replace("kWh", "kvarh");
    let units = "--unit Wh --unit l --unit varh --hash-keys=names";
    for file in [rows, columns, &channels] {
        is_refused(file, &format!("{units} --source tx"), "a source takes one quantity");
        assert_eq!(understood(file, &format!("{units} --source tx --map B*=dial --map */Q1=dial")).unwrap().len(), 2);
    }
}

#[test]
fn the_intervals_of_a_day_are_no_meters_however_their_columns_are_named() {
    let clock = |number: u32| format!("{:02}:{:02}", number / 2, number % 2 * 30);
    let file = |form: &str| {
        let name = |number| format!(",{}", form.replace('@', &clock(number)).replace('#', &number.to_string()));
        let values = (1..=48).map(|number| format!(",{number}"));
        format!("date{}\n2027-01-05{}", String::from_iter((1..=48).map(name)), String::from_iter(values))
    };
    let (flags, ends) = ("--source dial --time-zone UTC", "--interval-end 30m --key *=7");
    let expected = Vec::from_iter((0..48).map(|it| format!("dial 7 {} 2027-01-05 {}", it + 1, clock(it))));
    for form in ["@", "[@]", "(@)", "Use @", "T@", "#", "HH#", "Period #"] {
        assert_eq!(understood(&file(form), &format!("{flags} {ends}")).unwrap(), expected, "{form}");
        is_refused(&file(form), &format!("{flags} --key *=7"), "--interval-end");
    }
    is_refused(&file("#"), flags, "may be the intervals of a day");
    is_refused(&file("@").replace("date", "time"), flags, "may be the intervals of a day");
    assert_eq!(
        understood(&file("#"), &format!("{flags} --hash-keys=names")).unwrap()[47],
        "dial 48 48 2027-01-05 00:00"
    );
}

fn ends(minutes: &[u64]) -> String {
    minutes
        .iter()
        .fold("source,end,value".to_owned(), |file, it| file + &format!("\nlive,{},1", 1_799_190_000 + 60 * it))
}

#[test]
fn one_length_is_refused_for_intervals_of_several() {
    let mixed = ends(&[60, 120, 180, 210, 240]);
    for length in ["30m", "1h"] {
        is_refused(&mixed, &format!("--interval-end {length}"), "--interval-end auto");
    }
    assert_eq!(lengths(&mixed, "--interval-end auto"), [60, 60, 60, 30, 30]);
    let with_holes = ends(&[30, 60, 90, 150, 210, 240, 270, 300]);
    assert_eq!(lengths(&with_holes, "--interval-end 30m"), [30; 8]);
    for minutes in [&[60][..], &[60, 120, 180, 270, 300, 330], &[30, 60, 90, 150]] {
        is_refused(&ends(minutes), "--interval-end auto", "how long its interval is");
    }
}

#[test]
fn intervals_get_their_own_lengths_in_any_order_and_beside_holes() {
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..200 {
        let (mut minutes, mut expected, mut end) = (Vec::new(), Vec::new(), 0);
        for _ in 0..random.random_range(1..5) {
            let length = *[10, 15, 30, 60].choose(&mut random).unwrap();
            for place in 0..random.random_range(5..20) {
                end += length * if place == 2 { random.random_range(1..9) } else { 1 };
                minutes.push(end);
                expected.push(length);
            }
        }
        minutes.shuffle(&mut random);
        assert_eq!(lengths(&ends(&minutes), "--interval-end auto"), expected, "{minutes:?}");
    }
}
