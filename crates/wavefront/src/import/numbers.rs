//! Numbers as spreadsheets write them. One that can be read in two ways is refused.

use anyhow::{Context, Result, bail, ensure};
use std::borrow::Cow;

/// These part thousands in every language that uses them.
const SPACERS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];
/// From here on a float lacks some whole numbers.
const FLOAT_EXACT_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
const SIGNS: [char; 3] = ['-', '−', '+'];

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Decimal {
    /// 1,234.5
    #[value(alias = ".")]
    Point,
    /// 1.234,5
    #[value(alias = ",")]
    Comma,
}

impl Decimal {
    /// The decimal mark, if this number leaves no doubt about it.
    pub fn shown_by(text: &str) -> Option<Self> {
        let text = text.trim_start_matches(SIGNS);
        let (before, after) = text.rsplit_once(['.', ','])?;
        let is_numeric = |c: char| c.is_ascii_digit() || ".,eE+-".contains(c) || SPACERS.contains(&c);
        let (last, other) =
            if text[before.len()..].starts_with('.') { (Self::Point, Self::Comma) } else { (Self::Comma, Self::Point) };
        if !text.chars().all(is_numeric) || is_first_group(before) && is_group(after) {
            return None;
        }
        Some(if before.contains(last.mark()) { other } else { last })
    }

    fn mark(self) -> char {
        if self == Self::Point { '.' } else { ',' }
    }

    fn thousands(self) -> char {
        if self == Self::Point { ',' } else { '.' }
    }
}

/// How one file writes its numbers.
#[derive(Clone, Copy)]
pub struct Numbers {
    pub decimal: Option<Decimal>,
    /// Programs that use decimal commas separate their cells with something else.
    pub is_comma_separated: bool,
    /// Each number is multiplied by 10 to this power. That moves its point, so nothing is rounded.
    pub shift: i32,
}

impl Numbers {
    pub fn new(decimal: Option<Decimal>, separator: u8) -> Self {
        Self { decimal, is_comma_separated: separator == b',', shift: 0 }
    }

    pub fn float(self, text: &str) -> Result<f64> {
        let decimal = self.decimal_of_fraction(text);
        if let Some(float) = simple(text, decimal).and_then(|(digits, power)| exact_float(digits, power + self.shift)) {
            return Ok(float);
        }
        let plain = plain(text, decimal)?;
        let (digits, exponent) = scientific(&plain)?;
        let float: f64 = format!("{digits}e{}", exponent + self.shift).parse()?;
        ensure!(float.is_finite(), "is not a finite number");
        // Spreadsheets save -0 as 0, which must not make another row of it.
        Ok(float + 0.0)
    }

    #[inline]
    pub fn whole<T: TryFrom<i128>>(self, text: &str) -> Result<T> {
        let decimal = if self.shift > 0 { self.decimal_of_fraction(text) } else { self.decimal };
        let scaled = |(digits, power): (i128, i32)| match power + self.shift {
            0 => Some(digits),
            power => digits.checked_mul(10_i128.checked_pow(power.try_into().ok()?)?),
        };
        let whole = simple(text, decimal).and_then(scaled).map_or_else(|| self.any_whole(text, decimal), Ok)?;
        whole.try_into().ok().context("is out of range")
    }

    fn any_whole(self, text: &str, decimal: Option<Decimal>) -> Result<i128> {
        let plain = plain(text, decimal)?;
        let (digits, exponent) = scientific(&plain)?;
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        ensure!(
            exponent <= fraction.len() as i32 && (exponent <= 0 || plain.parse::<f64>()?.abs() < FLOAT_EXACT_MAX),
            "may have been rounded by a spreadsheet or as a float: \
             format the column as a number without decimals, and save it again"
        );
        let digits: i128 = format!("{whole}{fraction}").parse().ok().context("is out of range")?;
        let power = exponent + self.shift - fraction.len() as i32;
        let factor = 10_i128.checked_pow(power.unsigned_abs()).context("is out of range")?;
        ensure!(
            power >= 0 || digits % factor == 0,
            "is not a whole number{}",
            if self.shift == 0 { "" } else { " in the sources' unit" }
        );
        let whole = if power < 0 { Some(digits / factor) } else { digits.checked_mul(factor) };
        whole.context("is out of range")
    }

    /// The decimal mark of a number that may well have a fraction.
    fn decimal_of_fraction(self, text: &str) -> Option<Decimal> {
        self.decimal.or((self.is_comma_separated && !text.contains(',')).then_some(Decimal::Point))
    }
}

/// The usual spelling, which needs no copy: its digits, and the power of ten of the last.
#[inline]
fn simple(text: &str, decimal: Option<Decimal>) -> Option<(i128, i32)> {
    let unsigned = text.strip_prefix('-').unwrap_or(text).as_bytes();
    if !(1..=20).contains(&unsigned.len()) {
        return None;
    }
    let (mut digits, mut power) = (0_u64, 0);
    for (place, &byte) in unsigned.iter().enumerate() {
        let is_mark = || decimal.is_some_and(|decimal| decimal.mark() == char::from(byte));
        match byte {
            b'0'..=b'9' => digits = digits.checked_mul(10)?.checked_add((byte - b'0').into())?,
            _ if is_mark() && power == 0 && (1..unsigned.len() - 1).contains(&place) => {
                power = place as i32 + 1 - unsigned.len() as i32;
            }
            _ => return None,
        }
    }
    while power < 0 && digits.is_multiple_of(10) {
        (digits, power) = (digits / 10, power + 1);
    }
    Some((if unsigned.len() < text.len() { -i128::from(digits) } else { digits.into() }, power))
}

/// If both numbers are floats, one operation rounds them just as parsing does.
fn exact_float(digits: i128, power: i32) -> Option<f64> {
    let factor = 10_u64.checked_pow(power.unsigned_abs())? as f64;
    let digits = (digits.unsigned_abs() < 1 << f64::MANTISSA_DIGITS).then_some(digits as i64 as f64)?;
    Some(if power < 0 { digits / factor } else { digits * factor })
}

/// The digits and the exponent of a plain number.
fn scientific(plain: &str) -> Result<(&str, i32)> {
    ensure!(plain.parse::<f64>().ok().context("is not a number")?.is_finite(), "is not a finite number");
    let (digits, exponent) = plain.split_once(['e', 'E']).unwrap_or((plain, "0"));
    Ok((digits, exponent.parse::<i16>().ok().context("is out of range")?.into()))
}

/// The number as Rust parses it.
fn plain(text: &str, decimal: Option<Decimal>) -> Result<Cow<'_, str>> {
    if text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(text.into());
    }
    let (sign, digits) = match text.strip_prefix(['-', '−']) {
        Some(digits) => ("-", digits),
        None => ("", text.strip_prefix('+').unwrap_or(text)),
    };
    let decimal = match (decimal.or_else(|| Decimal::shown_by(digits)), digits.split_once(['.', ','])) {
        (Some(decimal), _) => decimal,
        (None, Some((before, after))) if is_first_group(before) && is_group(after) => {
            bail!("could have thousands or decimals: say which with --decimal point or --decimal comma")
        }
        (None, _) => Decimal::Point,
    };
    let (whole, fraction) =
        digits.split_once(decimal.mark()).map_or((digits, None), |(whole, rest)| (whole, Some(rest)));
    let groups: Vec<_> = whole.split(|c| c == decimal.thousands() || SPACERS.contains(&c)).collect();
    let is_grouped_well = groups.len() == 1 || is_first_group(groups[0]) && groups[1..].iter().copied().all(is_group);
    ensure!(is_grouped_well, "is not a number, if {:?} is the decimal mark", decimal.mark());
    let point = if fraction.is_some() { "." } else { "" };
    Ok(format!("{sign}{}{point}{}", groups.concat(), fraction.unwrap_or_default()).into())
}

fn is_first_group(text: &str) -> bool {
    (1..=3).contains(&text.len()) && !text.starts_with('0') && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_group(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_digit())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    fn spell(thousandths: i64, thousands: &str, mark: char, decimals: usize) -> String {
        let digits = (thousandths.abs() / 1000).to_string().into_bytes();
        let groups: Vec<_> = digits.rchunks(3).rev().map(|group| str::from_utf8(group).unwrap()).collect();
        let fraction = format!("{mark}{:03}", thousandths.abs() % 1000);
        let sign = if thousandths < 0 { "-" } else { "" };
        format!("{sign}{}{}", groups.join(thousands), if decimals == 0 { "" } else { &fraction[..=decimals] })
    }

    #[test]
    fn a_number_in_any_spelling_is_read_right_or_refused_as_doubtful() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..20_000 {
            let decimal = [Decimal::Point, Decimal::Comma][random.random_range(0..2)];
            let thousands =
                ["", " ", "\u{a0}", "'", &decimal.thousands().to_string()][random.random_range(0..5)].to_owned();
            let decimals = random.random_range(0..=3);
            let bound = 10_i64.pow(random.random_range(1..12));
            let thousandths = random.random_range(-bound..bound) * 10_i64.pow(3 - decimals as u32);
            let (text, meant) = (spell(thousandths, &thousands, decimal.mark(), decimals), thousandths as f64 / 1000.0);

            let told = Numbers::new(Some(decimal), b';');
            assert_eq!(told.float(&text).unwrap(), meant, "{text}");
            assert_eq!(
                told.whole::<i64>(&text).ok(),
                (thousandths % 1000 == 0).then_some(thousandths / 1000),
                "{text}"
            );
            assert_eq!((Numbers { shift: 3, ..told }).whole::<i64>(&text).unwrap(), thousandths, "{text}");
            assert_eq!((Numbers { shift: -3, ..told }).float(&text).unwrap(), thousandths as f64 / 1e6, "{text}");
            assert!(Decimal::shown_by(&text).is_none_or(|shown| shown == decimal), "{text}");
            match (Numbers { decimal: None, ..told }).float(&text) {
                Ok(float) => assert_eq!(float, meant, "{text}"),
                Err(error) => assert!(error.to_string().contains("--decimal"), "{text}: {error}"),
            }
        }
    }
}
