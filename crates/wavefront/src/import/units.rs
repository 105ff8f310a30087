//! Converts between units that differ by a prefix, such as Wh and kWh.

use super::excerpt;
use anyhow::{Context, Result, ensure};

const BASES: [&str; 10] = ["wh", "w", "varh", "var", "vah", "va", "v", "a", "hz", "j"];
const VOLUMES: [(&str, i32); 3] = [("l", 0), ("m3", 3), ("m³", 3)];

/// What a unit measures, and its power of ten. Exports spell units in any letter case, so "mwh" could be either.
fn scale(unit: &str) -> Option<(&'static str, i32)> {
    let unit = &unit.replace([' ', '_'], "");
    let lower = unit.to_lowercase();
    if let Some(&(_, power)) = VOLUMES.iter().find(|(name, _)| *name == lower) {
        return Some(("l", power));
    }
    BASES.into_iter().find_map(|base| match lower.strip_suffix(base)? {
        "" => Some((base, 0)),
        "k" => Some((base, 3)),
        "m" if unit.starts_with('M') => Some((base, 6)),
        "m" if *unit != lower => Some((base, -3)),
        "g" => Some((base, 9)),
        _ => None,
    })
}

/// Whether a cell holds a unit alone, such as "kWh" or "[W]".
pub fn is_unit(cell: &str) -> bool {
    if cell.starts_with(|c: char| c.is_ascii_digit()) {
        return false;
    }
    let inner = cell.trim_matches(['(', '[', ']', ')']);
    inner.starts_with(char::is_alphabetic) && scale(inner).is_some()
}

/// Parts a column's name like "Value (kWh)", "value [W]" or "value_kwh" into the rest and the unit.
pub fn split(name: &str) -> (&str, Option<&str>) {
    let inner = name.trim_end_matches([')', ']']);
    let is_bracketed = inner.len() < name.len();
    let (rest, unit) = inner.rsplit_once(['(', '[', '_', ' ']).unwrap_or(("", inner));
    // "Meter A" and "phase_v" are names.
    let is_unit = scale(unit).is_some() && (is_bracketed || unit.len() > 1 && unit.is_ascii() && !unit.ends_with('3'));
    // The unit of "(K Wh)", "value_k_wh" and "(100 Wh)" is not Wh.
    let (before, word) = rest.rsplit_once(['(', '[', '_', ' ']).unwrap_or(("", rest));
    let opens_brackets = is_bracketed && rest[before.len()..].starts_with(['(', '[']);
    let is_factor = word == "k" || opens_brackets && (["K", "M", "G"].contains(&word) || word.parse::<f64>().is_ok());
    let is_beside = !inner[rest.len()..].starts_with(['(', '[']);
    let (rest, unit) = if is_factor && is_beside { (before, &inner[rest.len() - word.len()..]) } else { (rest, unit) };
    if is_unit { (rest.trim_end(), Some(unit)) } else { (name, None) }
}

/// A unit anywhere in a column's name that is none of those `wanted`. In "Energy/kWh" it is the values', but not in "EUR/kWh".
/// So may any word in brackets be, unless the column is a meter's.
pub fn doubted<'a>(name: &'a str, is_meter: bool, wanted: &[String]) -> Option<&'a str> {
    let is_other = |word: &&str| scale(word).is_some() && wanted.iter().all(|it| scale(it) != scale(word));
    let mut words = words(name).filter(|word| word.len() > 1 && !word.ends_with('3'));
    let bracketed = name.strip_suffix([')', ']']).and_then(|rest| Some(rest.rsplit_once(['(', '['])?.1.trim()));
    let is_unknown = |word: &&str| !is_meter && scale(word).is_none() && wanted.iter().all(|it| it != word);
    words.find(is_other).or(bracketed.filter(is_unknown)).filter(|_| !wanted.is_empty())
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric())
}

/// Whether a name or a title has one of these very units.
pub fn mentions(text: &str, units: &[String]) -> bool {
    units.iter().any(|unit| match scale(unit) {
        None => text.contains(unit),
        known => words(text).any(|word| scale(word) == known),
    })
}

/// Of two units for one quantity, only the first would be used.
pub fn check_distinct(wanted: &[String]) -> Result<()> {
    for (place, unit) in wanted.iter().enumerate() {
        let first = &wanted[conversion(unit, wanted)?.quantity];
        ensure!(
            first == &wanted[place],
            "--unit {unit} has no effect, since all such values are converted to {first}: \
             import the sources that take {unit} by themselves, with --only"
        );
    }
    Ok(())
}

#[derive(Clone, Copy)]
pub struct Conversion {
    /// The place of the wanted unit that measures the same.
    pub quantity: usize,
    /// The power of ten that takes a number there.
    pub shift: i32,
}

pub fn conversion(stated: &str, wanted: &[String]) -> Result<Conversion> {
    ensure!(
        !wanted.is_empty(),
        "the values are in {}: say which unit the sources take, such as --unit {stated}",
        excerpt(stated)
    );
    let convert = |wanted: &String| match (scale(stated), scale(wanted)) {
        (Some((base, from)), Some((same, to))) if base == same => Some(from - to),
        _ => (stated == wanted).then_some(0),
    };
    let fitting = |(quantity, wanted)| Some(Conversion { quantity, shift: convert(wanted)? });
    wanted.iter().enumerate().find_map(fitting).with_context(|| {
        format!(
            "the unit {} cannot be converted to {}: if it goes to a source of its own, add it as another --unit",
            excerpt(stated),
            wanted.join(" or ")
        )
    })
}
