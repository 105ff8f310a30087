//! What Parquet files mean, and how lines are numbered in text of any length.

use super::*;
use crate::import::tests::understood;
use ::parquet::column::writer::ColumnWriter;
use ::parquet::file::writer::SerializedFileWriter;
use ::parquet::schema::parser::parse_message_type;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// Each column is its declaration and its values. An empty one is null.
fn parquet(columns: &[(&str, &[&str])]) -> Vec<u8> {
    fn parsed<T: std::str::FromStr>(values: &[&str]) -> Vec<T> {
        values.iter().filter(|text| !text.is_empty()).filter_map(|text| text.parse().ok()).collect()
    }
    let fields = String::from_iter(columns.iter().map(|(field, _)| format!("optional {field};")));
    let schema = parse_message_type(&format!("message file {{ {fields} }}")).unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for (_, values) in columns {
        let levels = Vec::from_iter(values.iter().map(|value| i16::from(!value.is_empty())));
        let (mut column, levels) = (group.next_column().unwrap().unwrap(), Some(&levels[..]));
        let texts = Vec::from_iter(parsed::<String>(values).into_iter().map(|text| text.into_bytes().into()));
        let wide = Vec::from_iter(parsed::<i128>(values).into_iter().map(|int| int.to_be_bytes().to_vec().into()));
        match column.untyped() {
            ColumnWriter::Int32ColumnWriter(it) => it.write_batch(&parsed(values), levels, None),
            ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&parsed(values), levels, None),
            ColumnWriter::FloatColumnWriter(it) => it.write_batch(&parsed(values), levels, None),
            ColumnWriter::DoubleColumnWriter(it) => it.write_batch(&parsed(values), levels, None),
            ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&texts, levels, None),
            ColumnWriter::FixedLenByteArrayColumnWriter(it) => it.write_batch(&wide, levels, None),
            _ => unimplemented!(),
        }
        .unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    file.into_inner().unwrap()
}

const KEY: (&str, &[&str]) = ("int64 meter (INTEGER(64,false))", &["-1", "7"]);
const TIME: (&str, &[&str]) = ("int64 time (TIMESTAMP(MICROS,true))", &["1799190000000000"; 2]);
const VALUE: (&str, &[&str]) = ("int32 value", &["-1234", ""]);

#[test]
fn a_parquet_column_of_any_type_means_what_its_text_would() {
    let (oslo, unit) = ("--time-zone Europe/Oslo", "--unit Wh");
    let local = ("int64 time (TIMESTAMP(NANOS,false))", &["1799193600000000000"; 2][..]);
    for (columns, flags) in [
        ([KEY, TIME, VALUE], ""),
        ([("binary key (STRING)", &["18446744073709551615", "7"]), TIME, VALUE], ""),
        ([KEY, local, VALUE], oslo),
        ([KEY, ("int32 date (DATE)", &["20824"; 2]), VALUE], oslo),
        ([KEY, ("int64 time", &["1799190000"; 2]), VALUE], ""),
        ([KEY, TIME, ("double value", &["-1234", "NaN"])], ""),
        ([KEY, TIME, ("float value_kwh", &["-1.234", ""])], unit),
        ([KEY, TIME, ("int32 value_MWh (DECIMAL(9,7))", &["-12340", ""])], unit),
        ([KEY, TIME, ("fixed_len_byte_array(16) value (DECIMAL(38,3))", &["-1234000", ""])], ""),
    ] {
        let read = understood(&parquet(&columns), &format!("--source dial {flags}")).unwrap();
        assert_eq!(read, ["dial 18446744073709551615 -1234 2027-01-05 23:00", "1 gaps"], "{columns:?}");
    }
    for (columns, flags, cause) in [
        ([KEY, local, VALUE], "", "--time-zone"),
        ([("double meter", &["1", "2"]), TIME, VALUE], "", "round long keys"),
        ([KEY, TIME, ("double value", &["1", "1.234"])], "", "line 2: the value \"1.234\" is not a whole number"),
        ([KEY, TIME, ("double value", &["1", "1.234"])], "--decimal comma", "--decimal has no effect"),
        ([KEY, ("int64 remark", &["", "1"]), ("int32 value", &["1", "2"])], "", "--ignore 'remark'"),
    ] {
        let said = format!("{:#}", understood(&parquet(&columns), &format!("--source dial {flags}")).unwrap_err());
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_damaged_parquet_file_causes_no_panic_and_one_that_is_cut_off_is_refused() {
    let (file, mut random) = (parquet(&[KEY, TIME, VALUE]), rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1));
    for length in 4..file.len() {
        assert!(format!("{:#}", understood(&file[..length], "--source dial").unwrap_err()).contains("cut off"));
    }
    for _ in 0..1000 {
        let mut damaged = file.clone();
        damaged[random.random_range(0..file.len())] = random.random();
        let _ = understood(&damaged, "--source dial");
    }
}

#[test]
fn rows_and_their_lines_are_the_same_wherever_a_piece_ends() {
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
    for padding in 0..40 {
        let long = "x".repeat(PIECE_BYTES as usize - padding);
        let (mut text, mut expected, mut line) = (format!("{long}\n"), vec![(1, vec![long])], 2);
        for _ in 0..20 {
            let rows = [("ø,1", "ø|1", 1), ("\"a\r\nb\",\"\"\"\"", "a\r\nb|\"", 2), (" ,", "", 1), ("z", "z", 1)];
            let &(row, cells, lines) = rows.choose(&mut random).unwrap();
            let &(end, blank) = [("\n", 0), ("\r\n", 0), ("\r", 0), ("\r\n\r\n", 1)].choose(&mut random).unwrap();
            expected.extend((!cells.is_empty()).then(|| (line, cells.split('|').map(String::from).collect())));
            text.extend([row, end]);
            line += lines + blank;
        }
        let mut input = Input::new(Content::copy_of(text.as_bytes()).unwrap(), encoding_rs::UTF_8).unwrap();
        let own = |row: InputRow| (row.line, Vec::from_iter(row.cells().map(String::from)));
        assert!(input.read(b',', &mut |_| {}, |rows| Vec::from_iter(rows.map(own))).unwrap() == expected);
        let count = expected.iter().filter(|(_, cells)| *cells == ["z"]).count();
        assert_eq!(input.text().unwrap().count_lines("z").unwrap(), count);
    }
}

#[test]
fn values_of_a_programs_own_type_and_late_rows_that_settle_a_spelling_are_kept_through_the_sort() {
    let rows =
        (1..=28).map(|day| format!("own;{day}/01/2027;[{day}]\nkwh;{day}/01/2027;1,{}\n", 250 / (1 + day / 28 * 9)));
    let file = format!("source;time;value\n{}own;1/1/2027;[0]", String::from_iter(rows));
    let expected = (1..=28).flat_map(|day| {
        [format!("own 0 [{}]", if day == 1 { 0 } else { day }), "kwh 0 1.25".into()]
            .map(|it| format!("{it} 2027-01-{day:02} 00:00"))
    });
    assert_eq!(understood(&file, "--time-zone UTC").unwrap(), Vec::from_iter(expected.chain(["1 superseded".into()])));
}
