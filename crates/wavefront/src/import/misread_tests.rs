//! Files that could be taken for other readings than they have. Each gives its own, or is refused.

use super::tests::{UTC, is_refused, lengths, means, sheet, signals, understood};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::time::Instant;
use wavefront_client::{SignalInfo, key_of};
use wavefront_graph::SignalId;

#[test]
fn no_row_vanishes_between_stray_quotes() {
    let (mut random, mut refused) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1), 0);
    let layouts: [(&[&str], &[&str], &str); 3] = [
        (&["key", "time", "value"], &["#", "2027-01-05T08:00Z", "5"], "--source dial"),
        (&["source", "key", "value"], &["tx", "#", "5"], ""),
        (&["key", "value"], &["#", "5"], "--source tx"),
    ];
    for _ in 0..500 {
        let &(names, cells, flags) = layouts.choose(&mut random).unwrap();
        let (separator, place) = ([",", ";", "\t"].choose(&mut random).unwrap(), random.random_range(0..=names.len()));
        let line =
            |cells: &[&str], remark| [&cells[..place], &[remark], &cells[place..]].concat().join(separator) + "\n";
        let (mut file, mut is_sound) = (line(names, "remark"), true);
        for key in 0..6 {
            let remarks = ["fine", "\"new,\nmeter; 5\"", "5\" pipe", "\"\"", "\"", "\"new meter"];
            let choices = if random.random_bool(0.5) { 4 } else { 6 };
            let choice = random.random_range(0..choices);
            is_sound &= choice < 4;
            file += &line(cells, remarks[choice]).replace('#', &key.to_string());
        }
        match understood(&file, &format!("{flags} --ignore remark")) {
            Ok(read) => assert_eq!(read.len(), 6, "{file}"),
            Err(error) => {
                assert!(!is_sound, "{file}: {error:#}");
                refused += usize::from(format!("{error:#}").contains("a quote is not closed"));
            }
        }
    }
    assert!(refused > 250, "{refused}");
    is_refused("\"Export\nsource,value\nlive,1", "", "line 1: a quote is not closed");
    is_refused("source,value\nlive,\"1", "", "line 2: a quote is not closed");
}

#[test]
fn a_row_without_a_value_hides_no_stray_quote() {
    for (first, second) in [("", "7"), ("5", ""), ("", "")] {
        let file = format!("key,time,value,note\n1,1799190000,{first},\"\n1,1799193600,{second},\"\n");
        is_refused(&file, "--source dial --ignore note", "a quote is not closed");
    }
}

#[test]
fn what_only_resembles_a_misread_file_is_read() {
    for file in [
        "date,zone,value\n2027-01-05,-05:00,1",
        "start,end,value\n2027-01-05 00:00-05:00,2027-01-06 00:00-05:00,1",
        "source,time,value,note\nM1,2027-01-05T05:00Z,1,\"J Doe\nFlat 1, High St, Leeds\"",
        "Account,12345,Meter,678\nFrom,2027-01-05,Days,31\ntime,value\n2027-01-05T05:00Z,1",
    ] {
        let flags = if file.contains("note") { "--source live --key M1=0 --ignore note" } else { "--source live" };
        means(file, flags, &["live 0 1 2027-01-05 05:00"]);
    }
}

#[test]
fn of_joined_files_none_passes_for_the_titles_of_another() {
    let nem12 = "100,NEM12,202701070900\n200,N,E1,1,E1,N1,S1,Wh,720,\n300,20270105,1,2,A,,,,\n900\n";
    let files = [
        "time,m/A,m/B\n2027-01-01T00:00Z,1,2\n",
        "source,time,value\nlive,2027-01-02T00:00Z,1\nlive,2027-01-03T00:00Z,2\n",
        "time;m/A\n04.01.2027;1\n05.01.2027;2\n",
        "source,date,00:00,12:00\nlive,2027-01-06,1,2\n",
        "Horodate;Valeur\n2027-01-07;1,0\n2027-01-08;2,0\n",
        "2027-01-09\t1\n2027-01-10\t2\n",
        nem12,
    ];
    for (first, second) in files.iter().flat_map(|first| files.map(|second| (*first, second))) {
        match understood(&format!("{first}{second}"), &format!("{UTC} --unit Wh --map N/E1=live")) {
            Ok(read) if first != second => assert_eq!(read.len(), 4, "{first}{second}"),
            _ => {}
        }
    }
    is_refused(&files[..2].concat(), "", "line 2 seems to have readings");
    let (titled, signals) = (format!("Export\nAccount,17\n2027-01-01,2027-01-31,2\n{}", files[1]), signals());
    assert_eq!(sheet(&titled, "", false, &signals).unwrap().left_out.titles, 3);
}

#[test]
fn a_table_of_one_row_is_no_title() {
    let second = "source,time,value\nlive,2027-01-02T00:00Z,1\n";
    for first in [
        "Horodate;Valeur\n2027-01-07;1,0\n",
        "Zähler,Zeit,Wert\nA17,07.01.2027 08:00,5\n",
        "Von;Bis;Wert\n2027-01-07T08:00Z;2027-01-07T09:00Z;5\n",
    ] {
        is_refused(&format!("{first}{second}"), "", "line 2 seems to have readings");
    }
    for title in [
        "Identifiant;Type;Debut;Fin\n1234;Courbe de charge;01/01/2027;31/01/2027\n",
        "Name,Account,Phone\nAnn,123456,555-123-4567\n",
        "Serial,Firmware\n123456,1.2.3\n",
        "Zaehler,OBIS\n123456,1-1:1.8.0\n",
    ] {
        means(&format!("{title}{second}"), "", &["live 0 1 2027-01-02 00:00"]);
    }
}

#[test]
fn the_offsets_of_the_given_zone_are_no_ranges() {
    let file = "source,time,value\nlive,2026-10-31 03:00-04:00,1\nlive,2026-11-01 04:00-05:00,1";
    assert_eq!(lengths(file, "--time-zone America/New_York"), [0; 2]);
}

#[test]
fn a_table_of_one_undated_row_is_no_title() {
    is_refused("Quelle;Wert\nlive;5\nsource,value\nlive,1\n", "", "line 2 seems to have readings");
    let dated = "Quelle;Von;Bis;Wert\nlive;07.01.2027;08.01.2027;5\nsource,value\nlive,1\n";
    is_refused(dated, "", "line 2 seems to have readings");
}

#[test]
fn a_table_of_one_row_without_a_source_is_no_title() {
    for (first, second) in [
        ("Von;Bis;Wert\n07.01.2027;08.01.2027;5", "value\n1"),
        ("Zähler;Von;Bis;Wert;Einheit\nA17;07.01.2027;08.01.2027;5;Wh", "time,value\n1799190000,1"),
        ("Zähler;Wert\nA17;5", "value\n1"),
    ] {
        let file = format!("{first}\n{second}");
        is_refused(&file, "--source live", "line 2 seems to have readings");
        assert_eq!(
            understood(&file, "--source live --titles 2").unwrap(),
            understood(second, "--source live").unwrap()
        );
    }
    let titles =
        "Name,Ann\nAccount,1234\nPRM;Type;Debut;Fin;Grandeur;Unite;Pas\n1;Courbe;01/01/2027;31/01/2027;Energie;W;30";
    means(&format!("{titles}\ntime,value\n1799190000,1"), "--source live", &["live 0 1 2027-01-05 23:00"]);
}

#[test]
fn ranges_that_are_spelled_like_standard_times_are_refused() {
    let file = |times: &[&str]| {
        times.iter().fold("source,time,value".to_owned(), |all, it| all + "\nlive,2027-01-05T" + it + ",1")
    };
    for flags in ["", "--time-zone Europe/Oslo"] {
        is_refused(&file(&["08:00-09:00", "09:00-10:00", "10:00-11:00"]), flags, "range");
        is_refused(&file(&["04:00-08:00", "00:00-04:00"]), flags, "range");
        assert_eq!(lengths(&file(&["04:00-05:00", "05:00-06:00", "05:00-05:00"]), flags), [0; 3]);
    }
    is_refused(&file(&["08:00-09:00"]), "--time-zone Europe/Oslo", "range");
    for flags in ["", "--time-zone America/New_York"] {
        means(&file(&["04:00-05:00"]), flags, &["live 0 1 2027-01-05 09:00"]);
    }
}

#[test]
fn a_range_is_never_taken_for_an_offset() {
    let forms: [fn(u32) -> String; 5] = [
        |hour| format!("{hour:02}:00"),
        |hour| format!("{hour}:00"),
        |hour| format!("{hour:02}"),
        |hour| format!("{hour:02}00"),
        |hour| format!("{hour:02}:00:00"),
    ];
    for (columns, date) in [("time", "05.01.2027 "), ("time", "2027-01-05 "), ("date,time", "2027-01-05,")] {
        for (clock, (zone, behind)) in forms.iter().flat_map(|it| [(it, ("UTC", 0)), (it, ("America/New_York", 5))]) {
            for hours in [0..24, 0..12, 8..9, 8..14] {
                let rows = hours.clone().map(|it| format!("live,{date}{}-{},1\n", clock(it), clock((it + 1) % 24)));
                let file = format!("source,{columns},value\n{}", String::from_iter(rows));
                let flags = format!("--time-zone {zone}");
                let at =
                    |hour| format!("live 0 1 2027-01-0{} {:02}:00", 5 + (hour + behind) / 24, (hour + behind) % 24);
                if hours.end > 12 || understood(&file, &flags).is_ok() {
                    assert_eq!(understood(&file, &flags).unwrap(), Vec::from_iter(hours.clone().map(at)), "{file}");
                    assert_eq!(lengths(&file, &flags), vec![60; hours.len()], "{file}");
                } else {
                    is_refused(&file, &flags, "could end in a range or in an offset");
                }
                is_refused(&file, "", "--time-zone");
            }
        }
    }
    let file =
        |times: &[&str]| times.iter().fold("source,time,value".to_owned(), |all, it| all + "\nlive," + it + ",1");
    for (time, flags) in [
        ("2027-01-05 08:00-05:00", ""),
        ("2027-01-05 08:00-05:00", "--time-zone America/New_York"),
        ("2027-01-05T04:00-09:00", UTC),
        ("2027-01-05 04:00:00-09:00", UTC),
        ("2027-01-05 04:00:00-09", ""),
    ] {
        means(&file(&[time]), flags, &["live 0 1 2027-01-05 13:00"]);
    }
    is_refused(&file(&["2027-01-05 22:00-06:00"]), UTC, "range or in an offset");
    is_refused(&file(&["2027-01-05 08:00-05:00", "2027-01-05 09:00-15:00"]), UTC, "line 2");
    is_refused(&file(&["2027-01-05 08:00:00-04:56"]), UTC, "line 2");
    let night = "source,date,time,value\nlive,2027-01-05,22:00-06:00,1";
    is_refused(night, UTC, "range or in an offset");
    assert_eq!(lengths(&night.replace("0-0", "0 - 0"), UTC), [480]);
    assert_eq!(lengths(&format!("{night}\nlive,2027-01-06,06:00-22:00,1"), UTC), [480, 960]);
    is_refused(&file(&["20270105-0800"]), UTC, "is not a date");
    is_refused(&file(&["2027-01-05 08:00 - 09:00"]), "--time-zone UTC --interval-end 1h", "leave out --interval-end");
}

#[test]
fn a_meter_has_one_key_in_every_layout_or_the_one_that_it_had() {
    let (rows, columns) = ("time,meter,value\n1799190000,1001,5\n1799190000,A,6", "time,1001,A\n1799190000,5,6");
    let with = |key| [format!("dial {key} 5 2027-01-05 23:00"), format!("dial {} 6 2027-01-05 23:00", key_of("A"))];
    let read = |file: &str, flags: &str| {
        let mut read = understood(file, flags).unwrap();
        read.sort_by_key(|line| line.contains(" 6 "));
        read
    };
    for flag in ["--hash-keys", "--hash-keys=names", "--hash-keys=legacy"] {
        assert_eq!(read(rows, &format!("--source dial {flag}")), with(1001));
    }
    for (file, flags) in [(columns, "--source dial"), (rows, "--map *=dial")] {
        is_refused(file, &format!("{flags} --hash-keys"), "--hash-keys=names");
        assert_eq!(read(file, &format!("{flags} --hash-keys=names")), with(1001));
        assert_eq!(read(file, &format!("{flags} --hash-keys=legacy")), with(key_of("1001")));
    }
}

#[test]
fn the_row_numbers_of_pandas_are_no_meter() {
    let file = "__index_level_0__,time,m/A\n17,1799190000,5";
    is_refused(file, "--source dial --hash-keys", "--ignore '__index_level_0__'");
    is_refused(&file.replace("__index_level_0__", "Unnamed: 0"), "--source dial --hash-keys", "--ignore");
    means(file, "--ignore __index_level_0__", &["m/A 0 5 2027-01-05 23:00"]);
}

#[test]
fn a_mapping_takes_no_intervals() {
    let file = "source,key,from,to,value\nplan,7,2027-01-01,2028-01-01,2";
    is_refused(file, UTC, "--no-spans");
    assert_eq!(lengths(file, "--time-zone UTC --no-spans"), [0]);
}

const CHANNEL: &str = "--source dial --key N/E1=7 --unit Wh";

fn day(count: usize, quality: &str, updated: &str) -> String {
    format!(
        "200,N,E1,1,E1,N1,S1,Wh,{},\n300,20270105,{}{quality},,,{updated},\n900\n",
        1440 / count,
        "1,".repeat(count)
    )
}

#[test]
fn a_nem12_day_needs_a_time_that_ranks_it() {
    is_refused(&day(2, "A", ""), CHANNEL, "--created");
    is_refused(&day(2, "N", ""), &format!("{CHANNEL} --withdraw-gaps"), "--created");
    means(&day(2, "N", ""), CHANNEL, &["2 gaps"]);
    is_refused(&format!("100,NEM12,202701070900\n{0}{0}", day(2, "A", "")), CHANNEL, "line 6");
    let signals = signals();
    let sheet = sheet(&day(2, "A", ""), &format!("{CHANNEL} --created 202701060900"), false, &signals).unwrap();
    assert_eq!(Vec::from_iter(sheet.updates().unwrap().map(|it| it.unwrap().revision)), [1_799_190_000; 2]);
}

#[test]
fn a_nem12_day_may_be_revised_or_withdrawn_in_other_intervals() {
    let joined = day(1, "S", "20270106090000") + &day(2, "A", "20270107090000");
    assert_eq!(lengths(&joined, CHANNEL), [1440, 720, 720]);
    is_refused(&joined.replace("20270107", "20270106"), CHANNEL, "intervals of different lengths");
    is_refused(&joined, &format!("{CHANNEL} --no-spans"), "intervals of different lengths");
    for count in [48, 96, 288] {
        assert_eq!(lengths(&day(count, "N", "20270106090000"), &format!("{CHANNEL} --withdraw-gaps")), [0; 288]);
        let plain = "--source live --key N/E1=0 --unit Wh --withdraw-gaps";
        assert_eq!(lengths(&day(count, "N", "20270106090000"), plain), vec![0; count.max(96)]);
    }
}

#[test]
fn the_gaps_of_an_exchanged_meter_spare_the_readings_of_the_other() {
    let meter = |serial: &str, [first, second]: [&str; 2], updated: &str| {
        format!(
            "200,N,E1,1,E1,N1,{serial},Wh,720,\n300,20270105,1,2,V,,,{updated},\n400,1,1,{first},,\n400,2,2,{second},,\n"
        )
    };
    for updated in ["20270106090000", "20270107090000"] {
        let (old, new) = (meter("OLD", ["A", "N"], "20270106090000"), meter("NEW", ["N", "A"], updated));
        let flags = format!("{CHANNEL} --withdraw-gaps");
        for file in [format!("{old}{new}900\n"), format!("{new}{old}900\n")] {
            assert_eq!(lengths(&file, &flags), [720, 720]);
        }
        assert_eq!(lengths(&format!("{old}900\n{new}900\n"), &flags).len(), 2 + 288);
    }
}

#[test]
fn no_nem12_record_vanishes_in_a_quote_or_as_a_title() {
    let file = day(1, "A", "20270106090000");
    let days = "300,20270103,1,S,0,\",20270106090000,\n300,20270104,1,S,0,\",20270106090000,\n";
    is_refused(&file.replace("900\n", &format!("{days}900\n")), CHANNEL, "line 3: a quote is not closed");
    is_refused(&format!("300,20270104,1,A\n100,NEM12,202701070900\n{file}"), CHANNEL, "line 1: no 200 record");
}

/// A search of all for each would take minutes.
#[test]
fn many_columns_and_many_unknown_meters_take_no_time() {
    super::sort::SPILLS_EARLY.set(false);
    let like = signals().swap_remove(2);
    let source = |id| SignalInfo { id: SignalId(id), name: format!("m{id}"), ..like.clone() };
    let (signals, began) = (Vec::from_iter((0..100_000).map(source)), Instant::now());
    let names = String::from_iter(signals.iter().map(|signal| format!(",{}", signal.name)));
    let wide = format!("time{names}\n1799190000{}", ",5".repeat(signals.len()));
    assert_eq!(sheet(&wide, "", false, &signals).unwrap().update_count(), 100_000);
    assert!(sheet(&format!("source,value{}", "\nM7,1.5".repeat(20_000)), "", false, &signals).is_err());
    assert!(began.elapsed().as_secs() < 30, "{:?}", began.elapsed());
}
