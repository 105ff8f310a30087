//! Files whose times, units or meters can be read in two ways. Each is refused, and its plain twin is read.

use super::tests::{UTC, is_refused, lengths, means, understood};
use wavefront_client::key_of;

#[test]
fn times_behind_midnight_are_not_dated_a_day_early() {
    let flags = "--source live --time-zone UTC";
    for first in 0..24 {
        let clocks = Vec::from_iter((0..24).map(|hour| format!("{:02}:00", (first + hour) % 24)));
        let wide = format!("date,{}\n2027-01-05{}", clocks.join(","), ",1".repeat(24));
        let rows =
            String::from_iter(clocks.iter().map(|clock| format!("2027-01-05,{clock},1,5\n2027-01-05,{clock},2,6\n")));
        let joined = format!("time,key,value\n{}", rows.replace("-05,", "-05 "));
        for (file, count) in [(wide, 24), (format!("date,time,key,value\n{rows}"), 48), (joined, 48)] {
            match first {
                0 => assert_eq!(understood(&file, flags).unwrap().len(), count),
                _ => is_refused(&file, flags, "go on past midnight"),
            }
        }
    }
    let gas_day =
        |hours: &mut dyn Iterator<Item = u8>| String::from_iter(hours.map(|it| format!("2027-01-05,{},1\n", it % 24)));
    for rows in [gas_day(&mut (6..30).rev()), gas_day(&mut (6..30).filter(|&hour| hour != 9))] {
        is_refused(&format!("date,hour,value\n{rows}"), flags, "go on past midnight");
    }
    let day = String::from_iter((0..24).map(|hour| format!("2027-01-05,{hour:02}:00,1\n")));
    assert_eq!(understood(&format!("date,time,value\n{day}{day}"), flags).unwrap()[24], "24 superseded");
    let newest_first = "date,23:00,22:00,21:00,20:00,19:00\n2027-01-05,1,1,1,1,1";
    assert_eq!(understood(newest_first, flags).unwrap().len(), 5);
}

#[test]
fn a_clock_that_has_lost_its_zeros_is_no_hour() {
    let flags = "--source live --time-zone UTC";
    is_refused("date,time,value\n2027-01-05,15,1\n2027-01-05,115,2", flags, "could be 00:15 or 15:00");
    let read = ["live 0 1 2027-01-05 00:00", "live 0 2 2027-01-05 01:00"];
    means("date,time,value\n2027-01-05,0,1\n2027-01-05,100,2", flags, &read);
}

#[test]
fn an_end_without_its_half_of_the_day_is_not_put_off_to_the_next() {
    let file = |start, end| format!("source,date,start,end,value\nlive,2027-01-05,{start},{end},1");
    is_refused(&file("1:00 PM", "1:30"), UTC, "needs AM or PM");
    is_refused(&file("1:00PM", "1:30"), UTC, "needs AM or PM");
    is_refused(&file("06:00", "06:00"), UTC, "the same moment or a day later");
    for (start, end) in [("1:00 PM", "1:30 PM"), ("11:30 PM", "12:00 AM"), ("1:00 AM", "1:30")] {
        assert_eq!(lengths(&file(start, end), UTC), [30]);
    }
}

#[test]
fn an_interval_over_the_repeated_hour_has_both() {
    let file = "source,date,start,end,value\nlive,2026-10-25,00:00,03:00,1\nlive,2026-03-29,01:00,02:00,1";
    assert_eq!(lengths(file, "--time-zone Europe/Oslo"), [60, 240]);
}

#[test]
fn only_hides_no_header_and_no_row_without_a_meter() {
    let (first, flags) =
        ("meter,time,value (kWh)\n1,1799190000,1\n2,1799190000,2\n", "--source dial --only 1 --unit Wh");
    means(first, flags, &["dial 1 1000 2027-01-05 23:00", "1 unwanted"]);
    for second in
        ["meter,time,value (Wh)\n1,1799193600,700", "Nr,Zeit,Wert\n1,1799193600,7", "meter;time;value\n1;1799193600;7"]
    {
        is_refused(&format!("{first}{second}"), flags, "the header of another file");
    }
    is_refused(&format!("{first}1,1799193600,1\n,1799197200,1"), flags, "the meter is empty");
    let with_gap = "meter,time,tariff,value\n1,1799190000,Day,5\n2,1799190000,Day,\n3,1799190000,Day,n/a";
    means(with_gap, "--source dial --only 1 --ignore tariff", &["dial 1 5 2027-01-05 23:00", "2 unwanted"]);
}

#[test]
fn a_unit_within_a_name_is_not_overlooked() {
    for name in ["Energy(kWh)import", "kWh_used", "Energy/kWh", "[kWh]*"] {
        let (file, flags) = (format!("source,{name}\nlive,2"), format!("--column {name}=value"));
        is_refused(&file, &format!("{flags} --unit Wh"), "may be in kWh");
        means(&file, &format!("{flags} --unit kWh"), &["live 0 2"]);
        means(&file, &format!("{flags} --unit Wh --file-unit kWh"), &["live 0 2000"]);
    }
}

#[test]
fn nor_is_one_that_cannot_be_converted() {
    is_refused("source,Gas(therm)\nlive,2", "--column Gas(therm)=value --unit Wh", "may be in therm");
    means("source,Gas(therm)\nlive,2", "--column Gas(therm)=value --unit therm", &["live 0 2"]);
}

#[test]
fn a_flag_that_names_a_column_exactly_means_no_other() {
    means("source,A+,A-\nlive,1,2", "--column A+=value --ignore A-", &["live 0 1"]);
    let flags = "--source dial --key 11-1=5 --ignore 1-11";
    means("time,1-11,11-1\n1799190000,1,2", flags, &["dial 5 2 2027-01-05 23:00"]);
}

#[test]
fn a_unit_is_no_part_of_a_meters_key() {
    let (file, flags) = ("time,north (kWh)\n1799190000,2", "--source dial --unit Wh --hash-keys");
    is_refused(file, flags, "--hash-keys=names");
    for (how, name) in [("names", "north"), ("legacy", "north (kWh)")] {
        means(file, &format!("{flags}={how}"), &[&format!("dial {} 2000 2027-01-05 23:00", key_of(name))]);
    }
}

#[test]
fn nor_are_quotes_behind_a_space() {
    let (file, flags) = ("time, value, meter\n1799190000, 2, \"north\"", "--source dial --hash-keys");
    is_refused(file, flags, "--hash-keys=names");
    means(file, &format!("{flags}=names"), &[&format!("dial {} 2 2027-01-05 23:00", key_of("north"))]);
}

#[test]
fn a_key_that_was_saved_as_a_float_is_not_taken_for_exact() {
    is_refused("source,key,value\ntx,1.2345678901234568e+16,1", "", "may have been rounded");
    means("source,key,value\ntx,1.234567890123456e+15,1", "", &["tx 1234567890123456 1"]);
}

#[test]
fn one_device_does_not_replace_the_values_of_another() {
    let file = |second_serial, padding| {
        let device = |serial, values, [first, second]: [&str; 2]| {
            format!(
                "200,N,E1,1,E1,N1,{serial},Wh,720,\n300,20270105,{values},V,,,,\n400,1,1,{first},,\n400,2,2,{second},,\n"
            )
        };
        let days = device("OLD", "1,0", ["A", padding]) + &device(second_serial, "0,1", [padding, "A"]);
        format!("100,NEM12,202701070900\n{days}900\n")
    };
    let flags = "--source live --key N/E1=0 --unit Wh";
    is_refused(&file("NEW", "A"), flags, "two serial numbers");
    let revised = file("NEW", "A").replace("\n900", "\n300,20270105,3,4,A,,,20270108000000,\n900");
    means(&revised, flags, &["live 0 3 2027-01-04 14:00", "live 0 4 2027-01-05 02:00", "4 superseded"]);
    means(&file("NEW", "N"), flags, &["live 0 1 2027-01-04 14:00", "live 0 1 2027-01-05 02:00", "2 gaps"]);
    means(&file("OLD", "A"), flags, &["live 0 0 2027-01-04 14:00", "live 0 1 2027-01-05 02:00", "2 superseded"]);
}

#[test]
fn an_afternoon_without_its_pm_does_not_replace_the_morning() {
    let flags = "--source live --time-zone UTC";
    for (header, gap) in [("date,time", ','), ("time", ' ')] {
        let file = |clock: fn(u8) -> String| {
            (8..18).fold(format!("{header},value"), |file, hour| file + &format!("\n2027-01-05{gap}{},1", clock(hour)))
        };
        is_refused(&file(|hour| format!("{}:00", (hour - 1) % 12 + 1)), flags, "lack AM and PM");
        let halves = file(|hour| format!("{}:00 {}M", (hour - 1) % 12 + 1, if hour < 12 { 'A' } else { 'P' }));
        assert_eq!(understood(&halves, flags).unwrap().len(), 10);
    }
}

#[test]
fn no_length_makes_a_meters_intervals_overlap() {
    let late =
        (1..9).fold("end,value".to_owned(), |file, nth| file + &format!("\n{},1", 1_799_190_000 + 900 * nth + nth % 3));
    is_refused(&late, "--source live --interval-end 15m", "overlaps");
    assert_eq!(lengths(&late, "--source live --interval-end auto").len(), 8);
    assert_eq!(understood(&late, "--source events --interval-end 15m").unwrap().len(), 8);
    let flags = "--source live --time-zone UTC --interval-end 1mo";
    is_refused("time,value\n2026-08-31,1", flags, "a month's last day");
    assert_eq!(lengths("time,value\n2026-01-31 24:00,1\n2026-02-28 24:00,1", flags), [31 * 1440, 28 * 1440]);
}

#[test]
fn a_long_day_or_month_hides_no_missing_row() {
    let (flags, day) = ("--source live --time-zone Europe/Oslo --interval-end auto", 1440);
    let days = (24..29).fold("date,value".to_owned(), |file, day| file + &format!("\n2025-10-{day},1"));
    assert_eq!(lengths(&days, flags), [day, day, day, day + 60, day]);
    let months = (4..8).fold("date,value".to_owned(), |file, month| file + &format!("\n2025-0{month}-01,1"));
    assert_eq!(lengths(&months, flags), [31 * day - 60, 30 * day, 31 * day, 30 * day]);
}

#[test]
fn what_a_clocks_column_says_beside_its_time_is_not_overlooked() {
    let flags = "--source live --time-zone UTC";
    let file = |words| format!("date,{words} 01:00,{words} 02:00\n2027-01-05,1,2");
    is_refused(&file("kWh"), flags, "the values are in");
    means(
        &file("kWh"),
        &format!("{flags} --unit Wh"),
        &["live 0 1000 2027-01-05 01:00", "live 0 2000 2027-01-05 02:00"],
    );
    is_refused(&file("Hour ending"), flags, "--interval-end");
}

#[test]
fn a_rows_key_is_for_each_of_its_columns() {
    means("key,time,dial,live\n7,1799190000,1,2", "", &["live 7 2 2027-01-05 23:00", "dial 7 1 2027-01-05 23:00"]);
}

#[test]
fn a_price_does_not_get_the_key_of_a_meter() {
    let (wide, cause) = ("key,time,dial,spot\n7,1799190000,1,2", "would outrank its own correction");
    is_refused(wide, "", cause);
    is_refused("key,time,source,value\n7,1799190000,tx,1\n7,1799190000,spot,2", "", cause);
    means(wide, "--ignore spot", &["dial 7 1 2027-01-05 23:00"]);
    means(wide, "--ignore dial --ignore key", &["spot 0 2 2027-01-05 23:00"]);
    means(wide, "--ignore dial", &["spot 7 2 2027-01-05 23:00"]);
    for key in ["", "0", "1"] {
        let long = format!("key,time,source,value\n7,1799190000,dial,1\n{key},1799190000,spot,2");
        assert_eq!(understood(&long, "").unwrap().len(), 2);
    }
}

#[test]
fn no_month_or_year_ends_as_its_last_day_begins() {
    let (file, cause) = (|ends: &[&str]| format!("end,value\n{},1", ends.join(",1\n")), "a month's last day");
    let [monthly, yearly] = ["1mo", "1y"].map(|it| format!("--source live {UTC} --interval-end {it}"));
    is_refused(&file(&["2026-02-28"]), &monthly, cause);
    is_refused(&file(&["2024-02-29"]), &monthly, cause);
    is_refused(&file(&["2025-12-31"]), &yearly, cause);
    is_refused(&file(&["2025-02-28", "2026-02-28"]), &yearly, cause);
    assert_eq!(lengths(&file(&["2026-02-28 24:00"]), &monthly), [28 * 1440]);
    assert_eq!(lengths(&file(&["2025-12-31 24:00"]), &yearly), [365 * 1440]);
    assert_eq!(lengths(&file(&["2026-02-28", "2026-03-28"]), &monthly), [31 * 1440, 28 * 1440]);
}

#[test]
fn an_estimate_without_a_time_is_no_actual_reading() {
    let file = "source,value,quality\nlive,1,actual\nlive,2,estimated";
    is_refused(file, "", "an estimate needs a time");
    means(file, "--quality estimated=actual", &["live 0 1", "live 0 2"]);
    means(file, "--quality estimated=gap", &["live 0 1", "1 gaps"]);
}

#[test]
fn no_first_interval_reaches_into_the_file_before_wherever_uneven_stamps_are_parted() {
    let signals = super::tests::signals();
    let intervals = |ends: &[u64]| {
        let file = String::from_iter(ends.iter().map(|end_s| format!("{end_s},1\n")));
        let sheet =
            super::tests::sheet(&format!("end,value\n{file}"), "--source live --interval-end auto", false, &signals);
        Vec::from_iter(sheet.unwrap().updates().unwrap().flatten().map(|it| it.at_ms.unwrap()..it.until_ms.unwrap()))
    };
    let late = [0, 1, 0, 2, 1, 0, 1, 2, 0, 1, 0, 2, 1, 0, 1, 0];
    let ends = Vec::from_iter((0..).zip(late).map(|(nth, late_s)| 1_799_190_000 + 900 * nth + late_s));
    for first in 1..ends.len() - 1 {
        let gap_ms = intervals(&ends[first..])[0].start.checked_sub(1000 * ends[first - 1]);
        assert!(gap_ms.is_some_and(|gap_ms| gap_ms < 15_000), "{first}: {gap_ms:?}");
    }
    assert_eq!(intervals(&[1_799_190_001, 1_799_190_901, 1_799_191_801])[0].start, 1_799_189_101_000);
}
