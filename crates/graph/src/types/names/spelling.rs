//! Texts that only look like a name of their own. None of them becomes a new name, but one that is saved keeps its key.

use super::{AnyKey, KeyName};
use std::borrow::Cow;
use unicode_normalization::UnicodeNormalization;

/// What databases, spreadsheets and programs write in place of a key that they lack, in lower case.
const NO_KEY: [&str; 14] = [
    "null",
    "(null)",
    "<null>",
    "\\n",
    "nan",
    "n/a",
    "<na>",
    "undefined",
    "#n/a",
    "#nv",
    "#ref!",
    "#value!",
    "#name?",
    "#null!",
];

pub fn stands_for_no_key(text: &str) -> bool {
    NO_KEY.iter().any(|word| word.eq_ignore_ascii_case(text))
}

/// Without a spreadsheet's guards and invisible marks, and with the usual spaces, hyphens and accents.
#[inline]
pub fn plain_spelling(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return unguarded(text).into();
    }
    let usual = |letter: char| match letter {
        '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' => None,
        '\u{2060}' | '\u{2066}'..='\u{2069}' | '\u{feff}' => None,
        '\u{2010}' | '\u{2011}' | '\u{2212}' => Some('-'),
        _ if letter.is_whitespace() && !letter.is_control() => Some(' '),
        _ => Some(letter),
    };
    unguarded(String::from_iter(text.chars().filter_map(usual).nfc()).trim()).to_owned().into()
}

/// Spreadsheets keep a number's digits by `'007` or `="007"`, and a space before a quote makes that part of the cell.
fn unguarded(text: &str) -> &str {
    let quoted = text.strip_prefix('=').unwrap_or(text).strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
    let text = quoted.map(str::trim).filter(|inner| !inner.is_empty() && !inner.contains('"')).unwrap_or(text);
    text.strip_prefix('\'').filter(|rest| rest.starts_with(|first: char| first.is_ascii_digit())).unwrap_or(text)
}

impl KeyName {
    /// Why it cannot become a name, unless it is one already.
    #[doc(hidden)]
    pub fn check_new(&self) -> Result<(), String> {
        match plain_spelling(self.as_str()) {
            plain if stands_for_no_key(&plain) => {
                Err(format!("the name {self:?} is refused, since it stands for a missing key: give the real one"))
            }
            plain if plain != self.as_str() => Err(self.mistakable_for(&plain)),
            _ => Ok(()),
        }
    }

    /// The usual other spellings, in which an earlier release may have saved it.
    #[doc(hidden)]
    pub fn look_alikes(&self) -> impl Iterator<Item = Self> {
        let accents = [self.to_string(), self.as_str().nfd().collect()];
        let texts = accents.into_iter().flat_map(|text| [text.replace(' ', "\u{a0}"), text]);
        texts.filter(|text| text != self.as_str()).filter_map(|text| text.parse().ok().and_then(AnyKey::into_name))
    }

    #[doc(hidden)]
    pub fn mistakable_for(&self, other: &str) -> String {
        let [name, other] = [self.as_str(), other].map(str::escape_default);
        format!(
            "the name \"{name}\" is refused, since it looks like \"{other}\" and would be a second key: write it so"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    fn name(text: &str) -> Option<KeyName> {
        text.parse().ok().and_then(AnyKey::into_name)
    }

    #[test]
    fn ordinary_ids_are_new_names_and_their_look_alikes_are_not() {
        for text in ["Küche 1", "'s-Hertogenbosch", "001234E0", "m²", "NA", "3\" pipe", "=1", "東京　".trim()] {
            assert_eq!(name(text).unwrap().check_new(), Ok(()), "{text}");
        }
        let alike = [("Ku\u{308}che", "Küche"), ("a\u{a0}b", "a b"), ("\u{feff}F\u{2011}1", "F-1"), ("\"A\"", "A")];
        for (text, plain) in alike.into_iter().chain([("'007", "007"), ("=\"007\"", "007"), ("\"NULL\"", "NULL")]) {
            assert!(plain_spelling(text) == plain && name(text).unwrap().check_new().is_err(), "{text}");
        }
    }

    #[test]
    fn a_plain_spelling_is_a_number_a_new_name_or_no_key() {
        let mut rng = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let pieces = ["7", "u", "\u{308}", "ü", " ", "\u{a0}", "\u{200b}", "'", "\"", "=", "\u{2212}", "null"];
        for _ in 0..50_000 {
            let text = String::from_iter((0..rng.random_range(0..7)).map(|_| *pieces.choose(&mut rng).unwrap()));
            let Some(plain) = name(&plain_spelling(&text)) else { continue };
            assert_eq!(plain.check_new().is_err(), stands_for_no_key(plain.as_str()), "{text:?}");
            assert!(plain.look_alikes().all(|other| plain_spelling(other.as_str()) == plain.as_str()), "{text:?}");
        }
    }
}
