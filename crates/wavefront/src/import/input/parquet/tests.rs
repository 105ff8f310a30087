//! The types that only Arrow's schema, a writer's habits or a checksum tell apart.

use crate::import::tests::{lengths, understood};
use arrow_array::types::Int8Type;
use arrow_array::*;
use arrow_schema::{DataType, Field, Schema, TimeUnit};
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::arrow::{ARROW_SCHEMA_META_KEY, ArrowWriter, encode_arrow_schema};
use parquet::data_type::{Int96, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
use rand::{Rng, SeedableRng};
use std::collections::HashMap;
use std::sync::Arc;
use wavefront_client::key_of;

const FLAGS: &str = "--source live --time-zone Europe/Oslo";
/// 2027-01-05.
const DAY: i32 = 20_823;
const MIDNIGHT_S: i64 = DAY as i64 * 86_400;

fn column(name: &str, array: impl Array + 'static) -> (&str, ArrayRef) {
    (name, Arc::new(array))
}

fn written(columns: &[(&str, ArrayRef)], options: ArrowWriterOptions) -> Vec<u8> {
    let columns = columns.iter().map(|(name, array)| (name, array.clone(), array.is_nullable()));
    let batch = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
    let mut file = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
    file.write(&batch).unwrap();
    file.into_inner().unwrap()
}

/// As pandas writes it, with Arrow's schema.
fn of_arrow(columns: &[(&str, ArrayRef)]) -> Vec<u8> {
    written(columns, ArrowWriterOptions::new())
}

/// As DuckDB does, without.
fn declared(fields: &str, columns: &[(&str, ArrayRef)]) -> Vec<u8> {
    let schema = SchemaDescriptor::new(parse_message_type(&format!("message file {{ {fields} }}")).unwrap().into());
    written(columns, ArrowWriterOptions::new().with_skip_arrow_metadata(true).with_parquet_schema(schema))
}

#[track_caller]
fn is_refused(file: &[u8], flags: &str, cause: &str) {
    let said = format!("{:#}", understood(file, flags).unwrap_err());
    assert!(said.contains(cause), "{said}");
}

#[test]
fn a_table_gives_what_its_csv_twin_gives() {
    let (date, value) = (column("date", Date32Array::from(vec![DAY])), column("value", Int8Array::from(vec![5])));
    let midnight = column("date", TimestampNanosecondArray::from(vec![MIDNIGHT_S * 1_000_000_000]));
    let zoned = TimestampSecondArray::from(vec![MIDNIGHT_S]).with_timezone("Asia/Tokyo");
    let parts = StructArray::try_from(vec![column("a", Int8Array::from(vec![1])), value.clone()]).unwrap();
    let lists = ListArray::from_iter_primitive::<Int8Type, _, _>([Some([Some(1), Some(2)])]);
    for (columns, twin, flags) in [
        (
            vec![date.clone(), column("end", Time64MicrosecondArray::from(vec![86_400_000_000]))],
            "date,end,value\n2027-01-05,24:00,5",
            "--interval-end 1h",
        ),
        (
            vec![date.clone(), column("time", Time32SecondArray::from(vec![900]))],
            "date,time,value\n2027-01-05,00:15,5",
            "",
        ),
        (vec![midnight, column("hour", UInt8Array::from(vec![8]))], "date,hour,value\n2027-01-05,8,5", ""),
        (vec![column("date", Date64Array::from(vec![MIDNIGHT_S * 1000]))], "date,value\n2027-01-05,5", ""),
        (vec![column("time", zoned)], "time,value\n2027-01-05 09:00:00+09:00,5", ""),
        (vec![column("key", DictionaryArray::<Int8Type>::from_iter(["A"]))], "key,value\nA,5", "--hash-keys"),
        (
            vec![column("key", LargeStringArray::from(vec!["A"])), column("unit", NullArray::new(1))],
            "key,value\nA,5",
            "--hash-keys",
        ),
        (
            vec![column(
                "key",
                Decimal256Array::from_iter_values([70.into()]).with_precision_and_scale(60, 1).unwrap(),
            )],
            "key,value\n7,5",
            "",
        ),
        (
            vec![column("l", lists), column("p", parts)],
            "key,value\n5,5",
            "--ignore l.list.item --ignore p.a --column p.value=key",
        ),
    ] {
        let own = if twin.contains(":00+") || twin.starts_with("key") { "--source live" } else { FLAGS };
        let (file, flags) = (of_arrow(&[columns, vec![value.clone()]].concat()), format!("{own} {flags}"));
        let expected = understood(twin, flags.split("--ignore").next().unwrap()).unwrap();
        assert_eq!(understood(&file, &flags).unwrap(), expected, "{twin}");
    }
}

#[test]
fn a_type_that_no_text_stands_for_is_refused_unless_it_is_left_out() {
    let with = |time| [column("date", Date32Array::from(vec![DAY])), time, column("value", Int32Array::from(vec![5]))];
    let durations = of_arrow(&with(column("time", DurationSecondArray::from(vec![900]))));
    let fields = "required int32 date (DATE); required int64 time (TIME(MICROS,true)); required int32 value;";
    let converted = declared(fields, &with(column("time", Time64MicrosecondArray::from(vec![0]))));
    let seconds = Field::new("time", DataType::Int64, false);
    let seconds =
        seconds.with_metadata(HashMap::from([("ARROW:extension:name".to_owned(), "pandas.period".to_owned())]));
    let seconds = StructArray::from(vec![(Arc::new(seconds), column("", Int64Array::from(vec![MIDNIGHT_S])).1)]);
    is_refused(&of_arrow(&with(column("p", seconds))), "--source live --column p.time=time", "has periods");
    for (file, cause) in [(durations, "has durations"), (converted, "converted to UTC")] {
        is_refused(&file, FLAGS, cause);
        assert_eq!(understood(&file, &format!("{FLAGS} --ignore time")).unwrap(), ["live 0 5 2027-01-04 23:00"]);
    }
}

#[test]
fn a_float_that_lacks_its_last_digits_is_no_int() {
    let file = |float| of_arrow(&[column("value", Float32Array::from(vec![float]))]);
    is_refused(&file(123_456_792.0), "--source live", "may have been rounded");
    assert_eq!(understood(&file(16_000_000.0), "--source live").unwrap(), ["live 0 16000000"]);
    assert_eq!(
        understood(&file(123_456_792.0), "--source kwh").unwrap(),
        understood("value\n1.2345679e+08", "--source kwh").unwrap()
    );
}

#[test]
fn numbers_tell_nothing_of_how_a_column_of_text_is_spelled() {
    let file = of_arrow(&[
        column("time", Int64Array::from(vec![MIDNIGHT_S])),
        column("A kWh", StringArray::from(vec!["1,234"])),
        column("B kWh", Float64Array::from(vec![1.5])),
    ]);
    let flags = "--source tx --key A*=1 --key B*=2 --unit Wh";
    is_refused(&file, flags, "--decimal");
    let read = understood(&file, &format!("{flags} --decimal comma")).unwrap();
    assert_eq!(read, ["tx 1 1234 2027-01-05 00:00", "tx 2 1500 2027-01-05 00:00"]);
}

#[test]
fn a_uuid_has_the_key_of_its_text_or_the_one_that_it_had() {
    let text = "123e4567-e89b-42d3-a456-426614174000";
    let bytes = FixedSizeBinaryArray::try_from_iter(hex::decode(text.replace('-', "")).into_iter()).unwrap();
    let fields = "required fixed_len_byte_array(16) meter (UUID); required int32 value;";
    let file = declared(fields, &[column("meter", bytes), column("value", Int32Array::from(vec![5]))]);
    is_refused(&file, "--source dial --hash-keys", "--hash-keys=names");
    for (how, name) in [("names", text), ("legacy", "0x123e4567e89b42d3a456426614174000")] {
        let read = understood(&file, &format!("--source dial --hash-keys={how}")).unwrap();
        assert_eq!(read, [format!("dial {} 5", key_of(name))]);
    }
}

#[test]
fn a_wide_decimal_gets_no_other_key_unasked() {
    let mut seven = [0_u8; 21];
    seven[20] = 7;
    let meter = column("meter", FixedSizeBinaryArray::try_from_iter([seven].into_iter()).unwrap());
    let fields = "required fixed_len_byte_array(21) meter (DECIMAL(50,0)); required int32 value;";
    let file = declared(fields, &[meter, column("value", Int32Array::from(vec![5]))]);
    is_refused(&file, "--source dial --hash-keys", "--hash-keys=names");
    let legacy = key_of(&format!("0x{}", hex::encode(seven)));
    for (flag, key) in [("", 7), ("--hash-keys=names", 7), ("--hash-keys=legacy", legacy)] {
        assert_eq!(understood(&file, &format!("--source dial {flag}")).unwrap(), [format!("dial {key} 5")]);
    }
}

#[test]
fn a_uuid_needs_no_letters_and_ignored_text_no_utf8() {
    let fields = "required fixed_len_byte_array(16) meter (UUID); required binary town (STRING); required int32 value;";
    let meter = column("meter", FixedSizeBinaryArray::try_from_iter([[0x11_u8; 16]].into_iter()).unwrap());
    let town = column("town", BinaryArray::from_iter_values([b"Troms\xf8"]));
    let file = declared(fields, &[meter, town, column("value", Int32Array::from(vec![5]))]);
    let read = understood(&file, "--source dial --hash-keys=names --ignore town").unwrap();
    assert_eq!(read, [format!("dial {} 5", key_of("11111111-1111-1111-1111-111111111111"))]);
}

#[test]
fn int96_is_utc_only_if_its_writer_is_known_to_store_that() {
    let file = |key: &str, value: String| {
        let schema = parse_message_type("message file { required int96 time; required int32 value; }").unwrap();
        let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
        let mut group = file.next_row_group().unwrap();
        let mut times = group.next_column().unwrap().unwrap();
        let julian_day = 2_440_588 + DAY as u32;
        times.typed::<Int96Type>().write_batch(&[Int96::from(vec![0, 0, julian_day])], None, None).unwrap();
        times.close().unwrap();
        let mut values = group.next_column().unwrap().unwrap();
        values.typed::<parquet::data_type::Int32Type>().write_batch(&[5], None, None).unwrap();
        values.close().unwrap();
        group.close().unwrap();
        file.append_key_value_metadata(KeyValue::new(key.into(), value));
        file.into_inner().unwrap()
    };
    let of_arrow = |zone: Option<&str>| {
        let time = Field::new("time", DataType::Timestamp(TimeUnit::Nanosecond, zone.map(Into::into)), false);
        let schema = Schema::new(vec![time, Field::new("value", DataType::Int32, false)]);
        file(ARROW_SCHEMA_META_KEY, encode_arrow_schema(&schema))
    };
    let of_pandas = |about| file("pandas", format!(r#"{{"columns": [{{"name": "time", "metadata": {about}}}]}}"#));
    for local in [of_arrow(None), of_pandas("null"), file("other", "{}".into())] {
        is_refused(&local, "--source live", "--time-zone");
        assert_eq!(understood(&local, FLAGS).unwrap(), ["live 0 5 2027-01-04 23:00"]);
    }
    let of_spark = file("org.apache.spark.sql.parquet.row.metadata", "{}".into());
    for utc in [of_arrow(Some("Asia/Tokyo")), of_spark, of_pandas(r#"{"timezone": "Europe/Oslo"}"#)] {
        assert_eq!(understood(&utc, "--source live").unwrap(), ["live 0 5 2027-01-05 00:00"]);
    }
}

/// The library writes neither checksums nor empty pages. These files have one column, `value`.
#[test]
fn a_page_is_held_to_its_checksum_and_may_be_empty() {
    let mut checked = hex::decode(CHECKED).unwrap();
    assert_eq!(understood(&checked, "--source live").unwrap(), ["live 0 112"]);
    *checked.iter_mut().find(|byte| **byte == 112).unwrap() ^= 1;
    is_refused(&checked, "--source live", "checksum");
    assert_eq!(understood(&hex::decode(WITH_EMPTY_PAGES).unwrap(), "--source live").unwrap(), ["live 0 1", "live 0 2"]);
}

const CHECKED: &str = "\
    504152311500150815081580fedba7091c15021500150615060000700000001502192c48017315020015022500180576616c7565001602\
    191c191c26001c150219150019180576616c75651500160216361636260800001636160200003e00000050415231";
const WITH_EMPTY_PAGES: &str = "\
    504152311500150815082c15021500150615060000010000001500150015002c150015001506150600001500150015002c150015001506\
    150600001500150015002c150015001506150600001500150815082c15021500150615060000020000001502192c480173150200150225\
    00180576616c7565001604191c191c26001c150219150019180576616c75651500160416ba0116ba012608000016ba0116040000410000\
    0050415231";

#[test]
fn damage_to_arrows_schema_or_to_any_type_causes_no_panic() {
    let file = of_arrow(&[
        column("key", DictionaryArray::<Int8Type>::from_iter(["7"])),
        column("time", TimestampMicrosecondArray::from(vec![MIDNIGHT_S * 1_000_000]).with_timezone("UTC")),
        column("value", Decimal128Array::from(vec![0])),
        column("p", StructArray::try_from(vec![column("a", DurationSecondArray::from(vec![1]))]).unwrap()),
    ]);
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
    let is_refused = |_: &u32| {
        let mut damaged = file.clone();
        damaged[random.random_range(0..file.len())] ^= 1 << random.random_range(0..8);
        understood(&damaged, "--source dial --ignore p.a").is_err()
    };
    assert!((1..3000).contains(&(0..3000).filter(is_refused).count()));
}

#[test]
fn an_index_that_pandas_keeps_in_its_metadata_is_a_column() {
    let file = |name: &str, stop| {
        let index = format!(
            r#"{{"index_columns": [{{"kind": "range", "name": {name}, "start": 9, "stop": {stop}, "step": -2}}]}}"#
        );
        let properties =
            WriterProperties::builder().set_key_value_metadata(Some(vec![KeyValue::new("pandas".into(), index)]));
        let columns = [
            column("at_ms", Int64Array::from(vec![MIDNIGHT_S * 1000; 2])),
            column("value", Int8Array::from(vec![3, 4])),
        ];
        written(&columns, ArrowWriterOptions::new().with_properties(properties.build()))
    };
    let read = understood(&file("\"meter\"", 5), "--source tx").unwrap();
    assert_eq!(
        read,
        understood("meter,time,value\n9,2027-01-05T00:00Z,3\n7,2027-01-05T00:00Z,4", "--source tx").unwrap()
    );
    assert_eq!(understood(&file("null", 5), "--source events").unwrap().len(), 2);
    is_refused(&file("\"meter\"", 3), "--source tx", "does not fit the rows");
    for (name, flags) in [("\"row\"", "--source events --ignore row"), ("\"value\"", "--source events")] {
        assert_eq!(understood(&file(name, 3), flags).unwrap().len(), 2);
    }
    is_refused(&file("\"row\"", 5), "--source dial --hash-keys --ignore value", "is no meter");
}

#[test]
fn every_level_of_an_index_is_read() {
    let file = |name: &str| {
        let range = |name, start| format!(r#"{{"name": {name}, "start": {start}, "stop": {}, "step": 1}}"#, start + 2);
        let index = format!(r#"{{"index_columns": ["value", {}, {}]}}"#, range(name, 7), range("\"at\"", MIDNIGHT_S));
        let properties =
            WriterProperties::builder().set_key_value_metadata(Some(vec![KeyValue::new("pandas".into(), index)]));
        let columns = [column("value", Int8Array::from(vec![3, 4]))];
        written(&columns, ArrowWriterOptions::new().with_properties(properties.build()))
    };
    let read = ["tx 7 3 2027-01-05 00:00", "tx 8 4 2027-01-05 00:00"];
    assert_eq!(understood(&file("\"meter\""), "--source tx").unwrap(), read);
    for (name, column) in [("null", "__index_level_1__"), ("5", "5")] {
        is_refused(&file(name), "--source tx", &format!("--ignore '{column}'"));
        assert_eq!(understood(&file(name), &format!("--source tx --column {column}=key")).unwrap(), read);
    }
}

#[test]
fn joined_files_are_refused() {
    let file = |value| of_arrow(&[column("value", Int64Array::from(vec![value]))]);
    is_refused(&[file(1), file(2)].concat(), FLAGS, "several that were joined");
}

#[test]
fn an_end_without_a_zone_takes_that_of_its_start() {
    for (zone, end) in [("Europe/Oslo", "01:30"), ("America/New_York", "19:30"), ("+05:30", "06:00"), ("UTC", "00:30")]
    {
        let start = column("start", TimestampSecondArray::from(vec![MIDNIGHT_S]).with_timezone(zone));
        let file =
            of_arrow(&[start, column("end", StringArray::from(vec![end])), column("value", Int8Array::from(vec![1]))]);
        assert_eq!(lengths(&file, "--source live"), [30], "{zone}");
        if zone != "UTC" {
            is_refused(&file, "--source live --time-zone UTC", "could be in the zone of their starts");
        }
    }
}

/// Polars 2.2 has written it. Its key is a `UInt128`, its value an `Int128`, and it has a column of durations.
#[test]
fn polars_ints_of_128_bits_are_read_and_leave_the_other_columns_their_types() {
    let file = include_bytes!("polars.parquet");
    is_refused(file, "--source live --ignore wide", "has durations");
    is_refused(file, "--source live --ignore took --ignore value --column wide=value", "1180591620717411303424");
    let rows = understood(file, "--source live --ignore took --ignore wide").unwrap();
    assert_eq!(rows, ["live 7 5", "live 18446744073709551615 -2"]);
}

#[test]
fn damage_to_a_file_of_polars_causes_no_panic() {
    let (file, mut random) = (include_bytes!("polars.parquet"), rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1));
    let is_refused = |_: &u32| {
        let mut damaged = *file;
        damaged[random.random_range(0..file.len())] ^= 1 << random.random_range(0..8);
        understood(&damaged, "--source live --ignore took --ignore wide").is_err()
    };
    assert!((1..3000).contains(&(0..3000).filter(is_refused).count()));
}
