//! A message's JSON.

use serde_json::Value as Json;
use std::borrow::Cow;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Payload {
    pub json: Json,
    exact: Option<Json>,
}

impl Payload {
    pub fn parse(payload: &[u8]) -> serde_json::Result<Self> {
        let text = payload.strip_prefix(BYTE_ORDER_MARK).unwrap_or(payload);
        let json = serde_json::from_slice(text)?;
        Ok(Self { json, exact: quote_long_fractions(text).map(|text| serde_json::from_slice(&text)).transpose()? })
    }

    /// The same, but a fraction that a float would round to a whole number is there as text.
    pub fn exact(&self) -> &Json {
        self.exact.as_ref().unwrap_or(&self.json)
    }
}

/// Many devices put their numbers in quotes.
pub fn unquoted(json: &Json) -> Cow<'_, Json> {
    json.as_str().and_then(|text| serde_json::from_str(text).ok()).map_or(Cow::Borrowed(json), Cow::Owned)
}

/// Whether this is a number with a fraction that is lost in a float.
pub fn only_looks_whole(number: &str) -> bool {
    let (digits, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (before, after) = digits.split_once('.').unwrap_or((digits, ""));
    let zeros = before.bytes().chain(after.bytes()).rev().take_while(|&digit| digit == b'0').count();
    let is_zero = !digits.contains(|digit| matches!(digit, '1'..='9'));
    let has_fraction = exponent.parse().is_ok_and(|exponent: f64| exponent + (zeros as f64) < after.len() as f64);
    has_fraction && !is_zero && number.parse().is_ok_and(|real: f64| real.fract() == 0.0)
}

/// None if this valid JSON has no such number.
fn quote_long_fractions(text: &[u8]) -> Option<Vec<u8>> {
    let (mut quoted, mut copied, mut at) = (vec![], 0, 0);
    while let Some(&first) = text.get(at) {
        let start = at;
        at += 1;
        if first == b'"' {
            while text[at] != b'"' {
                at += if text[at] == b'\\' { 2 } else { 1 };
            }
            at += 1;
        } else if matches!(first, b'-' | b'0'..=b'9') {
            at += text[at..]
                .iter()
                .take_while(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-'))
                .count();
            let number = &text[start..at];
            if !number.iter().all(u8::is_ascii_digit) && str::from_utf8(number).is_ok_and(only_looks_whole) {
                quoted.extend([&text[copied..start], b"\"", number, b"\""].concat());
                copied = at;
            }
        }
    }
    (copied > 0).then(|| [&quoted, &text[copied..]].concat())
}
