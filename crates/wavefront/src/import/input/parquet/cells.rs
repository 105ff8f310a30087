//! Spells Arrow's values as a CSV file would.

use super::Stored;
use anyhow::{Result, bail};
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Decimal256Type, DecimalType, Float32Type, Float64Type};
use arrow_array::{Array, ArrayAccessor, downcast_integer_array, downcast_temporal_array};
use arrow_schema::{DataType, TimeUnit};
use jiff::Timestamp;
use jiff::civil::Time;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::{Offset, TimeZoneDatabase};
use std::borrow::Cow;
use std::fmt::{Display, LowerExp, Write};

const DAY_NS: i128 = 86_400_000_000_000;

/// Adds a row's value to its cell.
type CellPrinter<'a> = Box<dyn Fn(usize, &mut String) + 'a>;

/// One for each column in it, which it takes from `columns`. A null is an empty cell.
pub fn printers<'a>(array: &'a dyn Array, columns: &mut dyn Iterator<Item = &Stored>) -> Result<Vec<CellPrinter<'a>>> {
    let all = match array.as_struct_opt() {
        Some(parts) => {
            let parts: Result<Vec<_>> = parts.columns().iter().map(|part| printers(part.as_ref(), columns)).collect();
            parts?.into_iter().flatten().collect()
        }
        None => vec![printer(array, columns.next().copied())?],
    };
    let Some(nulls) = array.nulls() else { return Ok(all) };
    let unless_null = all.into_iter().map(|print| -> CellPrinter {
        Box::new(move |row, cell| {
            if nulls.is_valid(row) {
                print(row, cell);
            }
        })
    });
    Ok(unless_null.collect())
}

fn printer(array: &dyn Array, stored: Option<Stored>) -> Result<CellPrinter<'_>> {
    let print_bytes = |bytes, cell: &mut String| cell.push_str(&text_of_bytes(bytes));
    Ok(match array.data_type() {
        DataType::Null => Box::new(|_, _| {}),
        DataType::Boolean => each(array.as_boolean(), show),
        DataType::Utf8 => each(array.as_string::<i32>(), |text, cell| cell.push_str(text)),
        DataType::Binary => each(array.as_binary::<i32>(), print_bytes),
        DataType::FixedSizeBinary(16) if stored == Some(Stored::Uuid) => each(array.as_fixed_size_binary(), print_uuid),
        DataType::FixedSizeBinary(16) if let Some(Stored::WideInt(is_signed)) = stored => {
            each(array.as_fixed_size_binary(), move |bytes, cell| {
                let int = u128::from_le_bytes(bytes.try_into().expect("they are 16"));
                if is_signed { show(int.cast_signed(), cell) } else { show(int, cell) }
            })
        }
        DataType::FixedSizeBinary(_) => each(array.as_fixed_size_binary(), print_bytes),
        DataType::Float32 => floats(array.as_primitive::<Float32Type>(), f32::MANTISSA_DIGITS),
        DataType::Float64 => floats(array.as_primitive::<Float64Type>(), f64::MANTISSA_DIGITS),
        DataType::Decimal128(..) => decimals::<Decimal128Type>(array),
        DataType::Decimal256(..) => decimals::<Decimal256Type>(array),
        time_type if time_type.is_temporal() => downcast_temporal_array!(
            array => each(array, move |count, cell| print_time(count.into(), time_type, cell)),
            other => bail!("a column has the type {other}"),
        ),
        _ => downcast_integer_array!(
            array => each(array, |int, cell| cell.push_str(itoa::Buffer::new().format(int))),
            other => bail!("a column has the type {other}"),
        ),
    })
}

fn each<'a, A: ArrayAccessor + 'a>(array: A, print: impl Fn(A::Item, &mut String) + 'a) -> CellPrinter<'a> {
    Box::new(move |row, cell| print(array.value(row), cell))
}

fn show(value: impl Display, cell: &mut String) {
    let _ = write!(cell, "{value}");
}

/// One that is too large to hold its last digits gets an exponent, since zeros in their place would pass for exact.
fn floats<'a>(
    array: impl ArrayAccessor<Item: Copy + Display + LowerExp + Into<f64>> + 'a,
    bits: u32,
) -> CellPrinter<'a> {
    each(array, move |float, cell| match float.into().abs() > (1_u64 << bits) as f64 {
        true => show(format_args!("{float:e}"), cell),
        false => show(float, cell),
    })
}

fn decimals<T: DecimalType>(array: &dyn Array) -> CellPrinter<'_> {
    let array = array.as_primitive::<T>();
    Box::new(move |row, cell| cell.push_str(&array.value_as_string(row)))
}

pub fn text_of_bytes(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes).map_or_else(|_| format!("0x{}", hex::encode(bytes)).into(), Cow::from)
}

fn print_uuid(bytes: &[u8], cell: &mut String) {
    cell.push_str(&[0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex::encode(&bytes[part])).join("-"));
}

/// `None` for UTC, and for a zone that is unknown.
fn with_offset(ns: i128, zone: &str) -> Option<(Timestamp, Offset)> {
    let zone = Some(zone).filter(|&zone| zone != "UTC")?;
    let zone = DateTimeParser::new().parse_time_zone_with(&TimeZoneDatabase::bundled(), zone).ok()?;
    Timestamp::from_nanosecond(ns).ok().map(|moment| (moment, zone.to_offset(moment)))
}

fn print_time(count: i128, time_type: &DataType, cell: &mut String) {
    let unit_ns = match time_type {
        DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit) => match unit {
            TimeUnit::Second => 1_000_000_000,
            TimeUnit::Millisecond => 1_000_000,
            TimeUnit::Microsecond => 1000,
            TimeUnit::Nanosecond => 1,
        },
        DataType::Date64 => 1_000_000,
        _ => DAY_NS,
    };
    let ns = count * unit_ns;
    match (time_type, Timestamp::from_nanosecond(ns).map(|moment| Offset::UTC.to_datetime(moment))) {
        // An end beside it may borrow its offset.
        (DataType::Timestamp(_, Some(zone)), Ok(time)) => match with_offset(ns, zone) {
            Some((moment, offset)) => show(moment.display_with_offset(offset), cell),
            None => show(format_args!("{time}Z"), cell),
        },
        (DataType::Date32 | DataType::Date64, Ok(time)) if time.time() == Time::MIN => show(time.date(), cell),
        (DataType::Timestamp(_, None) | DataType::Date64, Ok(time)) => show(time, cell),
        (_, Ok(time)) if (0..DAY_NS).contains(&ns) => show(time.time(), cell),
        _ if ns == DAY_NS => cell.push_str("24:00:00"),
        _ => show(format_args!("{count} as {time_type}"), cell),
    }
}
