//! What files mean, or why they are refused. `tests/runtime/import.rs` has what a cluster makes of them.

use super::*;
use clap::Parser;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use wavefront_graph::{Merge, SignalId, Update};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: ImportOptions,
}

pub(super) fn signals() -> Vec<SignalInfo> {
    let sources = [
        ("live", "int"),
        ("tx", "int"),
        ("kwh", "float"),
        ("m/A", "int"),
        ("m/B", "int"),
        ("events", "int"),
        ("dial", "int"),
        ("own", "tariff"),
        ("plan", "int"),
        ("spot", "int"),
    ];
    let describe = |(id, (name, value_type)): (u32, (&str, &str))| SignalInfo {
        is_mapping: Some(name == "plan"),
        naming: Default::default(),
        keeps_names: false,
        holds_keys: name == "plan",
        is_price: name == "spot",
        version: 0,
        born_in: 0,
        takes_estimates: name != "events",
        per: matches!(name, "dial" | "plan").then(|| "meter".into()),
        id: SignalId(id),
        name: name.into(),
        value_type: value_type.into(),
        is_source: true,
        merge: Some(match name {
            "tx" => Merge::SumByKey,
            "events" => Merge::Sum,
            _ => Merge::Last,
        }),
    };
    (0..).zip(sources).map(describe).collect()
}

fn options(flags: &str) -> Result<ImportOptions> {
    Ok(Flags::try_parse_from(["import"].into_iter().chain(flags.split_whitespace()))?.options)
}

pub(super) fn sheet<'a>(
    file: &(impl AsRef<[u8]> + ?Sized),
    flags: &str,
    is_played: bool,
    signals: &'a [SignalInfo],
) -> Result<Sheet<'a>> {
    let options = &options(flags)?;
    let input = &Input::new(Content::copy_of(file.as_ref())?, options.encoding)?;
    Reader { input, options, signals, saved_names: &Default::default(), is_played, progress: &mut |_| {} }.read()
}

/// A line for each update, and one for each count of values that are not sent.
pub(super) fn understood(file: &(impl AsRef<[u8]> + ?Sized), flags: &str) -> Result<Vec<String>> {
    let signals = signals();
    let sheet = sheet(file, flags, false, &signals)?;
    let line = |update @ Update { key, at_ms, .. }: &Update| {
        let value = update.written_value();
        let time = at_ms.map(|at_ms| Timestamp::from_millisecond(at_ms as i64).unwrap().strftime(" %F %R").to_string());
        format!("{} {key} {value}{}", sheet.source_of(update), time.unwrap_or_default())
    };
    let counts = [
        (sheet.left_out.gaps, "gaps"),
        (sheet.left_out.superseded, "superseded"),
        (sheet.left_out.unwanted, "unwanted"),
    ];
    let counts = counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}"));
    Ok(sheet.updates()?.map(|update| line(&update.unwrap())).chain(counts).collect())
}

#[track_caller]
pub(super) fn means(file: &str, flags: &str, expected: &[&str]) {
    assert_eq!(understood(file, flags).unwrap_or_else(|error| panic!("{file}: {error:#}")), expected, "{file}");
}

#[track_caller]
pub(super) fn is_refused(file: &str, flags: &str, cause: &str) {
    let said = format!("{:#}", understood(file, flags).expect_err(file));
    assert!(said.contains(cause), "{file}: expected {cause:?}, got {said:?}");
}

pub(super) const UTC: &str = "--time-zone UTC";

#[test]
fn a_time_is_read_in_each_of_its_spellings() {
    for time in [
        "202701060833",
        "20270106083300",
        "20270106T083300Z",
        "1799224380",
        "1799224380000",
        "2027-01-06 09:33 CET",
        "2027-01-06 09:33:00 (cet)",
        "2027-01-06 10:33CEST",
        "2027-01-06 09:33 Europe/Oslo",
        "2027-01-06 09:33 UTC+01:00",
        "06.01.2027 09:33 +01",
        "06.01.2027 08:33 - 06.01.2027 09:33",
        "6 Jan 2027 8:33 am",
        "Jan  6 2027  8:33AM",
        "2027-01-06 08:33 to 2027-01-06 09:33",
    ] {
        means(&format!("source,time,value\nlive,{time},500"), UTC, &["live 0 500 2027-01-06 08:33"]);
    }
    let at = |time| format!("source,time,value\nlive,{time},1");
    means(&at("2026-12-01 24:00"), UTC, &["live 0 1 2026-12-02 00:00"]);
    means(&at("2026-12-31T24:00:00+01:00"), "", &["live 0 1 2026-12-31 23:00"]);
    means(&at("2026-10-25 02:30 CEST"), "", &["live 0 1 2026-10-25 00:30"]);
    means(&at("2026-11-01 01:30 CST"), "--time-zone America/Chicago", &["live 0 1 2026-11-01 07:30"]);
    is_refused(&at("2026-11-01 01:30 CST"), "", "--time-zone whose clocks showed CST");
    is_refused(&at("2026-12-01 24:30"), UTC, "is not a date");
    is_refused(&at("202701060833"), "", "--time-zone");
    is_refused(&at("1999-12-31 12:00"), UTC, "before 2000");
    is_refused("source,at_ms,value\nlive,1799224380,1", "", "looks like seconds");
}

#[test]
fn a_date_and_a_time_of_day_are_joined() {
    for (columns, cells) in [
        ("Date,Start Time", "2027-01-06,08:00"),
        ("Date,Start Time,End Time", "2027-01-06,8:00 AM,8:14 AM"),
        ("date,hour", "06.01.2027,8"),
        ("DATE,TIME", "20270106,0800"),
        ("time,day", "08:00-09:00,2027-01-06 00:00:00"),
        ("date,time,Time Zone", "2027-01-06,09:00,CET"),
    ] {
        means(&format!("source,key,{columns},value\ntx,3,{cells},5"), UTC, &["tx 3 5 2027-01-06 08:00"]);
    }
    is_refused("source,date,time,value\nlive,2027-01-06,,5", UTC, "the time of day is empty");
    is_refused("source,hour,value\nlive,8,5", UTC, "hours need a date");
}

#[test]
fn times_may_be_the_ends_of_intervals() {
    let hours = "source,date,hour,value\nlive,2027-01-05,1,1\nlive,2027-01-05,24,2";
    is_refused(hours, UTC, "--interval-end");
    means(hours, "--time-zone UTC --interval-end 1h", &["live 0 1 2027-01-05 00:00", "live 0 2 2027-01-05 23:00"]);
    let ends = "source,Interval End,value\nlive,2026-04-01 00:00,1";
    is_refused(ends, UTC, "--interval-end");
    means(ends, "--time-zone Europe/Oslo --interval-end 1mo", &["live 0 1 2026-02-28 23:00"]);
    is_refused(ends, "--interval-end 1d", "add --time-zone");
}

#[test]
fn meters_are_told_apart_or_refused() {
    let named = "source,meter,time,value\ntx,A,2027-01-05 00:00Z,1\ntx,B,2027-01-05 00:00Z,2";
    is_refused(named, "", "--key 'A=1', or --hash-keys");
    is_refused(named, "--key A=1 --key B=1", "would both be key 1");
    means(named, "--key A=7 --key B=8", &["tx 7 1 2027-01-05 00:00", "tx 8 2 2027-01-05 00:00"]);
    assert_eq!(understood(named, "--hash-keys").unwrap().len(), 2);
    means("meter,value\nA,1\nB,2", "--source m/{}", &["m/A 0 1", "m/B 0 2"]);
    means("meter,value\nA,1\nB,2", "--map A=live --map B=tx --key B=0", &["live 0 1", "tx 0 2"]);
    means("meter,value\n4,1\n5,2", "--source tx", &["tx 4 1", "tx 5 2"]);
    is_refused("source,value\nA,1\nB,2", "--source tx", "would both be key 0");
    is_refused("source,site,value\ntx,north,1", "", "--ignore 'site'");
}

#[test]
fn a_meter_that_another_files_could_replace_needs_a_key() {
    for file in ["time,A\n2027-01-05 00:00Z,1", "source,time,value\nA,2027-01-05 00:00Z,1"] {
        for flags in ["--source live", "--source tx", "--map *=live", "--map A=tx", "--map A=live --map B=live"] {
            is_refused(file, flags, "--key 'A=0'");
            assert!(understood(file, &format!("{flags} --key A=0")).is_ok(), "{flags}");
            assert!(understood(file, &format!("{flags} --hash-keys")).is_ok(), "{flags}");
        }
        means(file, "--map A=live", &["live 0 1 2027-01-05 00:00"]);
        means(file, "--source events", &["events 0 1 2027-01-05 00:00"]);
    }
}

#[test]
fn numbers_that_differ_in_leading_zeros_are_other_meters() {
    let file = "meter,value\n007,1\n7,2\n007,3";
    is_refused(file, "--source tx", "\"007\" and \"7\" would both be key 7");
    is_refused(&file.replace("\n7", "\n8"), "--source tx --key *=1", "would both be key 1");
    means(file, "--source tx --key 007=1007", &["tx 1007 1", "tx 7 2", "tx 1007 3"]);
    means("meter,value\n7.00,1\n7,2\n08,3", "--source tx", &["tx 7 1", "tx 7 2", "tx 8 3"]);
}

#[test]
fn an_empty_key_or_time_among_filled_ones_is_refused() {
    is_refused("source,key,value\nlive,1,5\nlive,,6", "", "line 3: the key is empty");
    is_refused("source,key,value\ntx,,5\nlive,1,6", "", "line 2: the key is empty");
    is_refused("source,time,value\nlive,2027-01-05 00:00Z,5\nlive,,6", "", "line 3: the time is empty");
    means("source,key,value\ntx,1,5\nlive,,6", "", &["tx 1 5", "live 0 6"]);
}

#[test]
fn units_and_qualities_are_used_or_refused() {
    let file = "source,value,unit,quality\nlive,500,Wh,ok\nlive,1.25,kWh,Substituted\nlive,9999,kWh,invalid";
    is_refused(file, "", "--unit Wh");
    means(file, "--unit Wh", &["live 0 500", "live 0 1250", "1 gaps"]);
    means(&file.replace("live", "kwh"), "--unit kWh", &["kwh 0 0.5", "kwh 0 1.25", "1 gaps"]);
    is_refused(file, "--unit kWh", "is not a whole number in the sources' unit");
    is_refused(file, "--unit W", "cannot be converted");
    is_refused(&file.replace(",Wh", ",mwh"), "--unit Wh", "cannot be converted");
    is_refused(&file.replace(",Wh", ","), "--unit Wh", "the unit is empty");
    is_refused(&file.replace("ok", "Q7"), "--unit Wh", "--quality 'Q7=actual'");
    means(&file.replace("ok", "Q7"), "--unit Wh --quality q7=gap", &["live 0 1250", "2 gaps"]);
    means("source,Value (kWh)\nlive,0.007", "--unit Wh", &["live 0 7"]);
    is_refused("source,Value (kWh)\nlive,7", "", "--unit kWh");
}

#[test]
fn the_hour_that_comes_twice_is_settled_by_the_order_of_the_rows() {
    let london = "--source live --time-zone Europe/London";
    let night = |clocks: &[&str]| {
        (1..)
            .zip(clocks)
            .fold("time,value\n".to_owned(), |file, (value, clock)| file + &format!("2026-10-25 {clock},{value}\n"))
    };
    let four = [
        "live 0 1 2026-10-24 23:00",
        "live 0 2 2026-10-25 00:00",
        "live 0 3 2026-10-25 01:00",
        "live 0 4 2026-10-25 02:00",
    ];
    means(&night(&["00:00", "01:00", "01:00", "02:00"]), london, &four);
    means(&night(&["01:00", "02:00", "02:00", "03:00"]), &format!("{london} --interval-end 1h"), &four);
    is_refused(&night(&["00:00", "01:00", "02:00"]), london, "line 3: this time came twice");
    is_refused(&night(&["01:00", "01:00", "01:30", "01:30"]), london, "came twice");
}

#[test]
fn a_series_in_local_time_comes_back_as_it_was_around_every_change_of_the_clocks() {
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..300 {
        let name = ["Europe/Oslo", "America/New_York", "Australia/Sydney"].choose(&mut random).unwrap();
        let zone: TimeZone = jiff::tz::TimeZoneDatabase::bundled().get(name).unwrap();
        let after = Timestamp::from_second(random.random_range(1_000_000_000..1_900_000_000)).unwrap();
        let first = zone.following(after).next().unwrap().timestamp() - SignedDuration::from_hours(4);
        let minutes = *[5, 15, 30, 60].choose(&mut random).unwrap();
        let start = |step: i64| first + SignedDuration::from_mins(step * minutes);
        let (is_end, is_by_old_clock) = (random.random_bool(0.5), random.random_bool(0.5));
        let row = |step: i64, key: u8| {
            let moment = start(step + i64::from(is_end));
            let offset = zone.to_offset(if is_by_old_clock { start(step) } else { moment });
            format!("tx,{key},{},{step}\n", offset.to_datetime(moment))
        };
        let steps = 0..8 * 60 / minutes;
        let mut rows: Vec<_> = steps.clone().flat_map(|step| [row(step, 1), row(step, 2)]).collect();
        if random.random_bool(0.5) {
            rows.reverse();
        }
        let end = if is_end { format!("--interval-end {minutes}m") } else { String::new() };
        let file = format!("source,key,time,value\n{}", rows.concat());
        let read = understood(&file, &format!("--time-zone {name} {end} --only 1")).unwrap();
        let expected = steps.map(|step| format!("tx 1 {step} {}", start(step).strftime("%F %R")));
        assert_eq!(read[..read.len() - 1], expected.collect::<Vec<_>>(), "{file}");
    }
}

#[test]
fn a_missing_value_is_a_gap() {
    let file =
        "source,time,value\nlive,2027-01-05,Null\nlive,2027-01-06,unavailable\nlive,2027-01-07,\nlive,2027-01-08,4";
    means(file, UTC, &["live 0 4 2027-01-08 00:00", "3 gaps"]);
    is_refused("source,time,value\nlive,2027-01-05", UTC, "has no value");
}

#[test]
fn flags_name_the_source_and_the_columns() {
    let file = "Identifiant PRM;Date de debut;Date;Unite\n12345678901234;05/01/2027;06/01/2027;W\n\
                Horodate;Valeur\n2027-01-05T00:30:00+01:00;812";
    let flags = "--source live --column Horodate=time --column Valeur=value --interval-end 30m";
    means(file, flags, &["live 0 812 2027-01-04 23:00"]);
    means(&format!("{file}\n{file}"), flags, &["live 0 812 2027-01-04 23:00", "1 superseded"]);
    is_refused("Compteur 1\nHorodate;Valeur\n2027-01-05T00:30:00+01:00;812", "", "--column Horodate=time");
    is_refused("time,value\n2027-01-05 00:00Z,1", "", "--source");
}

#[test]
fn each_meter_or_each_time_of_day_may_have_a_column() {
    let wide = "Date:,today\ntime,A,B\n2027-01-06 00:00Z,3,\n2027-01-05 00:00Z,1,2";
    let read = ["m/A 0 1 2027-01-05 00:00", "m/B 0 2 2027-01-05 00:00", "m/A 0 3 2027-01-06 00:00", "1 gaps"];
    means(wide, "--source m/{}", &read);
    means(&wide.replace("A,B", "m/A,m/B"), "", &read);
    means(wide, "--source tx --key B=9 --only B", &["tx 9 2 2027-01-05 00:00", "1 gaps", "2 unwanted"]);
    is_refused(wide, "", "no source \"A\"");
    is_refused(wide, "--source tx", "\"A\" and \"B\" would both be key 0");
    is_refused(wide, "--source tx --only C", "matches no meter");
    let days = "source,date,00:00,12:00\nlive,2027-01-05,1,2";
    means(days, UTC, &["live 0 1 2027-01-05 00:00", "live 0 2 2027-01-05 12:00"]);
    is_refused(&days.replace("00:00", "24:00"), UTC, "--interval-end");
}

#[test]
fn joined_files_with_other_columns_are_refused() {
    is_refused("source,value\ntx,1\nsource,key,value\ntx,1,2", "", "line 3");
    is_refused("time,m/A\n2027-01-05,1\ntime,m/B,m/A\n2027-01-06,2,3", UTC, "line 3");
    is_refused("source,time,to,value\nlive,2027-01-05,m/B,1", UTC, "the column \"to\"");
}

#[test]
fn of_rows_with_one_identity_the_best_stands_but_events_all_count() {
    let file = "source,time,value,quality\nlive,2027-01-05,1,\nlive,2027-01-05,2,actual\nlive,2027-01-05,3,estimate";
    means(file, UTC, &["live 0 2 2027-01-05 00:00", "2 superseded"]);
    means(
        "source,time,value,revision\nlive,2027-01-05,1,2\nlive,2027-01-05,2,1",
        UTC,
        &["live 0 1 2027-01-05 00:00", "1 superseded"],
    );
    means("source,time,value\nevents,2027-01-05,1\nevents,2027-01-05,1", UTC, &["events 0 1 2027-01-05 00:00"; 2]);
}

/// Intervals of eight hours keep it short. The first day stands twice, and its later update comes first.
const NEM12: &str = "100,NEM12,202701070900,MDP,RETAILER\n\
    200,NMI1,E1B1,1,E1,N1,S1,kWh,480,\n\
    300,20270105,.5,1.25,2,A,,,20270107080000,\n\
    300,20270106,3,0,4,V,,,20270107080000,\n400,1,1,A,,\n400,2,2,N,,\n400,3,3,S14,0,meter fault\n500,O,S01,20270107,\n\
    300,20270105,9,9,9,E52,,,20270106080000,\n\
    200,NMI1,E1B1,2,B1,N1,S1,WH,1440,\n300,20270105,\n7,A,,,,\n900\n";

#[test]
fn nem12_is_read_with_its_qualities_and_revisions() {
    let flags = "--map NMI1/E1=live --map */B1=tx --key NMI1/B1=0 --unit Wh";
    let read = [
        "live 0 500 2027-01-04 14:00",
        "tx 0 7 2027-01-04 14:00",
        "live 0 1250 2027-01-04 22:00",
        "live 0 2000 2027-01-05 06:00",
        "live 0 3000 2027-01-05 14:00",
        "live 0 4000 2027-01-06 06:00",
        "1 gaps",
        "3 superseded",
    ];
    means(NEM12, flags, &read);
    means(&NEM12.replace(',', ";").replace('.', ","), flags, &read);
    means(&NEM12.replace(',', "\t").replace(".5", "0.500"), flags, &read);
    means(NEM12.split_once('\n').unwrap().1, &format!("{flags} --created 202701070900"), &read);
    means(
        NEM12,
        "--source tx --only */B1 --key NMI1/B1=0 --unit Wh --time-zone Australia/Perth",
        &["tx 0 7 2027-01-04 16:00", "9 unwanted"],
    );
    is_refused(NEM12, "--unit Wh", "no source \"NMI1/E1\"");
    is_refused(NEM12, "--source tx --unit Wh", "would both be key 0");
    is_refused(NEM12, "--source tx --hash-keys", "--unit kWh");
    is_refused(NEM12, &format!("{flags} --time-zone Australia/Sydney"), "no summer time");
    for (whole, broken, cause) in [
        ("\n900\n", "", "cut off"),
        ("NEM12", "NEM13", "only NEM12"),
        (".5,1.25", ".5", "line 3: the day has 2 values"),
        ("400,2,2,N,,\n", "", "do not give every interval's quality"),
        ("400,3,3", "400,3,4", "line 7 names intervals"),
        ("20270106080000", "2.02701E+13", "a spreadsheet may have changed it"),
        (
            "B1,N1,S1,WH,1440,\n300,20270105,\n7,A,,,",
            "E1,N1,S1,WH,1440,\n300,20270105,7,A,,,20270107080000",
            "intervals of different lengths",
        ),
    ] {
        is_refused(&NEM12.replace(whole, broken), flags, cause);
    }
}

#[test]
fn days_that_end_with_24_00_need_the_length_of_their_intervals_in_every_layout() {
    for (header, row) in [
        ("date,time", "2027-01-05,HH:00"),
        ("date,time", "2027-01-05,HH00"),
        ("time", "2027-01-05 HH:00"),
        ("time", "2027-01-05THH:00:00+00:00"),
        ("time", "20270105HH00"),
    ] {
        let file = |hours: &[&str]| {
            let rows = hours.iter().map(|hour| format!("\nlive,{},1", row.replace("HH", hour)));
            format!("source,{header},value{}", rows.collect::<String>())
        };
        is_refused(&file(&["01", "24"]), UTC, "--interval-end");
        let read = ["live 0 1 2027-01-05 00:00", "live 0 1 2027-01-05 23:00"];
        means(&file(&["01", "24"]), "--time-zone UTC --interval-end 1h", &read);
        means(&file(&["00", "24"]), UTC, &["live 0 1 2027-01-05 00:00", "live 0 1 2027-01-06 00:00"]);
    }
    let ranges =
        "source,time,value\nlive,05.01.2027 22:00 - 05.01.2027 23:00,1\nlive,05.01.2027 23:00 - 05.01.2027 24:00,2";
    means(ranges, UTC, &["live 0 1 2027-01-05 22:00", "live 0 2 2027-01-05 23:00"]);
}

/// One day's file with these hours and values, in each layout.
fn layouts(date: &str, hours: &[(i64, String)]) -> [String; 3] {
    let long = |header: &str, minutes: &str| {
        let rows = hours.iter().map(|(hour, value)| format!("\nlive,{date},{hour}{minutes},{value}"));
        format!("source,date,{header},value{}", rows.collect::<String>())
    };
    let (names, cells): (String, String) =
        hours.iter().map(|(hour, value)| (format!(",{hour:02}:00"), format!(",{value}"))).unzip();
    [long("hour", ""), long("time", ":00"), format!("source,date{names}\nlive,{date}{cells}")]
}

#[test]
fn a_day_on_which_the_clocks_change_is_read_rightly_or_refused_however_its_hours_are_named() {
    for (name, date) in [
        ("Europe/Madrid", "2026-03-29"),
        ("Europe/Madrid", "2026-10-25"),
        ("Europe/London", "2026-03-29"),
        ("Europe/London", "2026-10-25"),
        ("America/New_York", "2026-03-08"),
        ("America/New_York", "2026-11-01"),
    ] {
        let zone = jiff::tz::TimeZoneDatabase::bundled().get(name).unwrap();
        let midnight = date.parse::<jiff::civil::Date>().unwrap().to_zoned_datetime(zone.clone()).unwrap().timestamp();
        let start = |step: i64| midnight + SignedDuration::from_hours(step);
        let clock = |step: i64| zone.to_datetime(start(step));
        let steps = || (0..).take_while(|&step| clock(step).date() == clock(0).date());
        let expected: Vec<_> = steps().map(|step| format!("live 0 {step} {}", start(step).strftime("%F %R"))).collect();
        let readings = |file: &str, flags: &str| {
            let read = understood(file, flags).unwrap_or_else(|error| panic!("{file} {flags}: {error:#}"));
            read.into_iter().filter(|line| !line.ends_with("gaps")).collect::<Vec<_>>()
        };
        for (first, end) in [(0, ""), (1, "--interval-end 1h")] {
            let flags = format!("--time-zone {name} {end}");
            let mut by_clock: Vec<_> =
                steps().map(|step| (i64::from(clock(step).hour()) + first, step.to_string())).collect();
            let skipped = (first..24 + first).find(|&hour| by_clock.iter().all(|(other, _)| *other != hour));
            for _ in 0..2 {
                layouts(date, &by_clock).iter().for_each(|file| assert_eq!(readings(file, &flags), expected, "{file}"));
                by_clock.extend(skipped.map(|hour| (hour, String::new())));
                by_clock.sort_by_key(|(hour, _)| *hour);
            }

            let mut counted: Vec<_> = steps().map(|step| (step + first, step.to_string())).collect();
            for file in layouts(date, &counted) {
                let refusal = format!("{:#}", understood(&file, &flags).expect_err(&file));
                assert!(refusal.contains("--hours-from-midnight"), "{file}: {refusal}");
            }
            counted.push((counted.len() as i64 + first, String::new()));
            let flags = format!("{flags} --hours-from-midnight");
            layouts(date, &counted).iter().for_each(|file| assert_eq!(readings(file, &flags), expected, "{file}"));
            counted.last_mut().unwrap().1 = "1".into();
            layouts(date, &counted).iter().for_each(|file| is_refused(file, &flags, "never was"));
        }
    }
}

#[test]
fn a_second_column_for_an_hour_is_only_for_the_day_that_has_it_twice() {
    let day = |cells: &str| format!("source,date,02:00,02:00\nlive,2027-01-05,{cells}");
    means(&day("1,"), UTC, &["live 0 1 2027-01-05 02:00", "1 gaps"]);
    is_refused(&day("1,2"), UTC, "two columns");
    means("source,time,value\nlive,2026-10-25 02:00,", "--time-zone Europe/Oslo", &["1 gaps"]);
}

#[test]
fn a_date_alone_is_the_start_of_its_day_where_the_clocks_change_at_midnight() {
    for (date, flags, start) in [
        ("2026-09-06", "--time-zone America/Santiago", "2026-09-06 04:00"),
        ("2026-09-06", "--time-zone America/Santiago --interval-end 1d", "2026-09-05 04:00"),
        ("2026-09-07", "--time-zone America/Santiago --interval-end 1d", "2026-09-06 04:00"),
        ("20261101", "--time-zone America/Havana", "2026-11-01 04:00"),
    ] {
        means(&format!("source,date,value\nlive,{date},1"), flags, &[&format!("live 0 1 {start}")]);
    }
}

/// The length of each update's interval in minutes, or 0.
pub(super) fn lengths(file: &(impl AsRef<[u8]> + ?Sized), flags: &str) -> Vec<u64> {
    let (signals, shown) = (signals(), String::from_utf8_lossy(file.as_ref()));
    let sheet = sheet(file, flags, false, &signals).unwrap_or_else(|error| panic!("{shown}: {error:#}"));
    sheet
        .updates()
        .unwrap()
        .map(Result::unwrap)
        .map(|it| it.until_ms.map_or(0, |until_ms| (until_ms - it.at_ms.unwrap()) / 60_000))
        .collect()
}

#[test]
fn an_interval_keeps_its_length_wherever_the_file_tells_it() {
    for (columns, cells, flags, minutes) in [
        ("time", "2027-01-05 08:00Z", "", 0),
        ("start,end", "2027-01-05T08:00Z,2027-01-05T09:15+01:00", "", 15),
        ("start,end", "2027-01-05T08:00Z,2027-01-05T08:15Z", "--no-spans", 0),
        ("start,end", "2027-01-05T08:00Z,2027-01-05T08:00Z", "", 0),
        ("start,end", "2027-01-05T08:00Z,", "", 0),
        ("start,end", "2027-01-05T08:00+01:00,08:30", "", 30),
        ("start,end", "202701050800,202701050830", UTC, 30),
        ("at_ms,end", "1799224380000,1799224440", "", 1),
        ("from,to", "2027-01-05,2027-01-06", UTC, 1440),
        ("date,start,end", "2027-01-05,23:45,00:00", UTC, 15),
        ("date,start,end", "2027-01-05,23:45,24:00", UTC, 15),
        ("date,start,end", "2027-01-05,11:30 AM,12:29 PM", UTC, 59),
        ("date,start,end,zone", "2027-01-05,23:00,00:00,CET", "", 60),
        ("date,time", "2027-01-05,08:00-08:30", UTC, 30),
        ("time", "05.01.2027 23:00 - 06.01.2027 00:00", UTC, 60),
        ("time", "2027-01-05 08:00Z", "--interval-end 5m", 5),
        ("time", "2027-01-05 08:00Z", "--interval-end 5m --no-spans", 0),
        ("time", "2027-01-05 08:00Z", "--interval-end 0s", 0),
        ("end", "2026-04-01 00:00", "--time-zone Europe/Oslo --interval-end 1mo", 31 * 1440 - 60),
        ("date,time", "2026-10-25,24:00-25:00", "--time-zone Europe/Oslo --hours-from-midnight", 60),
    ] {
        assert_eq!(lengths(&format!("source,{columns},value\nlive,{cells},1"), flags), [minutes], "{cells} {flags}");
    }
    assert_eq!(lengths("source,date,00:00-12:00,12:00-24:00\nlive,2027-01-05,1,2", UTC), [720, 720]);
    let nem12 = "200,N1,E1,1,E1,N1,S1,Wh,720,\n300,20270105,1,2,A,,,20270106080000,\n900";
    assert_eq!(lengths(nem12, "--unit Wh --source tx --hash-keys"), [720, 720]);
    is_refused("source,start,end,value\nlive,2027-01-05 08:00Z,2027-01-04 08:15Z,1", "", "is before the start");
    is_refused("source,start,end,value\nlive,2027-01-05 08:00Z,tomorrow,1", "", "--no-spans");
}

#[test]
fn intervals_neither_overlap_nor_part_when_the_clocks_change() {
    let zone = TimeZone::get("Europe/Oslo").unwrap();
    for (first, minutes) in
        ["2026-03-28T21:00Z", "2026-10-24T21:00Z"].into_iter().flat_map(|it| [(it, 15), (it, 30), (it, 60)])
    {
        let moment = |step: i64| first.parse::<Timestamp>().unwrap() + SignedDuration::from_mins(step * minutes);
        let local = |step: i64, by: i64| zone.to_offset(moment(by)).to_datetime(moment(step));
        for (form, end_form) in [("", "%F %R"), ("", "%R"), ("%:z", "%R"), (" %Z", "%F %R")] {
            for by_old_clock in 0..2 {
                let row = |step: i64| {
                    let (zone, end) =
                        (moment(step).to_zoned_datetime(zone.clone()), local(step + 1, step + 1 - by_old_clock));
                    format!(
                        "live,{}{},{},1\n",
                        local(step, step).strftime("%F %R"),
                        zone.strftime(form),
                        end.strftime(end_form)
                    )
                };
                let file = format!("source,start,end,value\n{}", String::from_iter((0..30).map(row)));
                assert_eq!(lengths(&file, "--time-zone Europe/Oslo"), [minutes as u64; 30], "{file}");
            }
        }
    }
}

#[test]
fn a_reading_is_withdrawn_only_if_the_file_or_a_flag_says_so() {
    let file = |cells: &str| format!("source,time,value,status\n{cells}");
    let withdrawal = ["live 0 null 2027-01-05 00:00"];
    means(&file("live,2027-01-05,5,deleted"), UTC, &withdrawal);
    means(&file("live,2027-01-05,,X"), "--time-zone UTC --quality x=withdrawn", &withdrawal);
    means(&file("live,2027-01-05,null,"), UTC, &["1 gaps"]);
    means(&file("live,2027-01-05,null,"), "--time-zone UTC --withdraw-gaps", &withdrawal);
    means(&file("events,2027-01-05,null,"), "--time-zone UTC --withdraw-gaps", &["1 gaps"]);
    means(&file("live,2027-01-05,5,deleted\nlive,2027-01-05,6,"), UTC, &["live 0 6 2027-01-05 00:00", "1 superseded"]);
    is_refused(&file("events,2027-01-05,5,deleted"), UTC, "can be withdrawn");
    is_refused(&file("live,,5,deleted"), UTC, "can be withdrawn");
}

#[test]
fn a_row_without_a_source_says_what_it_lacks() {
    is_refused("source,time,value\n,2027-01-05,5", UTC, "the column \"source\" is empty");
    is_refused("meter,time,value\n,2027-01-05,5", "--time-zone UTC --source m/{}", "the column \"meter\" is empty");
    is_refused("key,time,value\n,2027-01-05,5", UTC, "no column names the source, and the column \"key\"");
    is_refused("time,value\n2027-01-05,5", UTC, "add --source NAME");
    is_refused("time,value\n2027-01-05,5", "--time-zone UTC --source {}", "no column names a meter");
    is_refused("source,time,value\n,UTC,[kWh]\nlive,2027-01-05,5", UTC, "line 2: this row has units");
}

#[test]
fn the_hour_that_comes_twice_may_stand_in_pairs_if_an_end_shows_their_order() {
    let flags = "--source live --time-zone Europe/Brussels";
    let [summer, winter] = [["02:00,02:30,1", "02:30,02:00,2"], ["02:00,02:30,3", "02:30,03:00,4"]];
    let file =
        |rows: [&str; 4]| format!("date,from,to,value{}", rows.map(|row| format!("\n2026-10-25,{row}")).concat());
    let expected = understood(&file([summer[0], summer[1], winter[0], winter[1]]), flags).unwrap();
    for rows in [[summer[0], winter[0], summer[1], winter[1]], [winter[0], summer[0], winter[1], summer[1]]] {
        assert_eq!(understood(&file(rows), flags).unwrap(), expected);
        assert_eq!(lengths(&file(rows), flags), [30; 4]);
        is_refused(&file(rows).replace("02:30,02:00", "02:30,03:00"), flags, "came twice");
    }
}

#[test]
fn a_meters_number_may_have_an_apostrophe_or_too_many_digits() {
    means("meter,value\n'10443720000000001,5", "--source dial", &["dial 10443720000000001 5"]);
    let long = "1008901000000000000001";
    for cell in [long.to_owned(), format!("'{long}")] {
        let file = format!("meter,value\n{cell},5");
        is_refused(&file, "--source dial", &format!("--key '{long}=1', or --hash-keys"));
        means(&file, &format!("--source dial --key {long}=1"), &["dial 1 5"]);
        means(&file, "--source dial --hash-keys", &[&format!("dial {} 5", wavefront_client::key_of(long))]);
    }
}

#[test]
fn columns_that_share_a_name_are_told_apart_by_their_places() {
    let file = "Export,of,four,columns\ntime,time,value,value\n1799190000,1799193600,1,2";
    is_refused(file, "--source live", "'#2'");
    means(file, "--source live --column #2=end --ignore #3", &["live 0 2 2027-01-05 23:00"]);
    means(file, "--source live --ignore #1 --ignore value --column #3=value", &["live 0 1 2027-01-06 00:00"]);
    means("time,#1,2\n1799190000,1,2", "--source live --ignore #1 --key *=0", &["live 0 2 2027-01-05 23:00"]);
}

#[test]
fn an_estimate_is_sent_as_one_where_its_source_knows_of_those() {
    let rows = "source,time,value,revision,quality\nlive,2027-01-05,1,0,actual\nlive,2027-01-05,2,1,estimated\n\
                live,2027-01-06,3,0,estimated\nlive,2027-01-07,4,0,substituted\nevents,2027-01-08,5,0,estimated\nlive,2027-01-09,6,0,E\n\
                live,2027-01-09,6,0,A";
    let day = "200,N,E1,1,E1,N1,S1,Wh,360,\n300,20270105,1,2,3,4,V,,,20270106080000,\n\
               400,1,1,A,,\n400,2,2,E52,,\n400,3,3,S14,,\n400,4,4,F14,,\n900";
    for (file, flags, expected, before) in
        [(rows, UTC, "1 3e 4 5 6", "2 3 4 5 6"), (day, "--map N/E1=live --unit Wh", "1 2e 3 4", "1 2 3 4")]
    {
        let sent = |takes_estimates: bool| {
            let mut signals = signals();
            signals.iter_mut().for_each(|signal| signal.takes_estimates &= takes_estimates);
            let sheet = sheet(file, flags, false, &signals).unwrap();
            let mark = |it: &Update| if it.quality() == wavefront_graph::Quality::Estimated { "e" } else { "" };
            let shown = |update: Update| format!("{}{}", update.written_value(), mark(&update));
            (
                Vec::from_iter(sheet.updates().unwrap().map(|it| shown(it.unwrap()))).join(" "),
                sheet.extent(entry::RowKind::Reading),
            )
        };
        let [now, then] = [true, false].map(sent);
        assert_eq!((&*now.0, &*then.0), (expected, before));
        assert_eq!(now.1, then.1, "an import goes on after the upgrade");
    }
}
