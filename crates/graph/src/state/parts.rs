//! What a [shape](super::shape) lacks of a type that serde buffers: optional fields, and what is in lists, maps and variants.
//!
//! Serde takes a field's number in place of its name, and tells the name when the field comes twice. Data folders hold
//! hashes of these texts, so the text of a type must never change.

use super::shape::{Offer, SAMPLES, Tokens, variants};
use super::tokens::{Fault, Token};
use std::cell::Cell;

const DEPTH_MAX: usize = 6;
/// Types that hold each other in many ways have more parts than can be tried.
const LOOKS_MAX: usize = 2000;
const ELEMENTS_MAX: usize = 16;
/// So many numbers in a row that give no field end a struct.
const GAP_MAX: usize = 4;

pub(super) struct Parts<'a> {
    /// A flattened field has no number, so these are tried as names.
    names: &'a [String],
    looks: Cell<usize>,
}

type Run<'a> = Vec<Token<'a>>;

impl<'a> Parts<'a> {
    pub fn new(names: &'a [String]) -> Self {
        Self { names, looks: Cell::new(0) }
    }

    /// Gives a value that the type takes.
    pub fn look(&self, offer: Offer, depth: usize, text: &mut String) -> Option<Run<'a>> {
        let taken: Vec<_> = SAMPLES.into_iter().filter(|(_, sample)| offer(sample).is_ok()).collect();
        text.push('<');
        text.extend(taken.iter().map(|(letter, _)| letter));
        let mut value: Option<Tokens> = taken.first().map(|(_, sample)| sample.to_vec());
        let goes_on =
            taken.len() < SAMPLES.len() && depth < DEPTH_MAX && self.looks.replace(self.looks.get() + 1) < LOOKS_MAX;
        let mut built = None;
        if let Some(names) = variants(offer).filter(|_| goes_on) {
            for name in names {
                text.extend(["|", name]);
                built = built.or(self.within(offer, &[Token::Map, Token::Name(name)], depth, text));
            }
            value = value.or(names.iter().map(|name| vec![Token::Str(name)]).find(|name| offer(name).is_ok()));
        } else if goes_on && matches!(offer(&[Token::Map, Token::End]), Ok(()) | Err(Fault::MissingField(_))) {
            built = self.fields(offer, vec![Token::Map], depth, text);
        } else if goes_on {
            built = self.elements(offer, depth, text);
        }
        text.push('>');
        value.or(built)
    }

    /// Looks at the last part of a list or map that begins so.
    fn within(&self, offer: Offer, start: &[Token<'a>], depth: usize, text: &mut String) -> Option<Run<'a>> {
        let part = self.look(&|value| offer(&[start, value, &[Token::End]].concat()), depth + 1, text)?;
        Some([start, &part, &[Token::End]].concat())
    }

    fn elements(&self, offer: Offer, depth: usize, text: &mut String) -> Option<Run<'a>> {
        let mut known = vec![Token::Seq];
        for count in 0..ELEMENTS_MAX {
            let close = |run: &[Token]| offer(&[&known, run, &[Token::End]].concat());
            match close(&[]) {
                Ok(()) if count == 0 => return self.within(offer, &known, depth, text),
                Ok(()) => return Some([&known[..], &[Token::End]].concat()),
                Err(Fault::InvalidLength(_)) => {}
                Err(_) => return None,
            }
            // A tuple is too short either way, but says so at another length if the element was good.
            let offer_next = |value: &[Token]| match close(value) {
                Err(Fault::InvalidLength(len)) if len == count + 1 => Ok(()),
                answer => answer,
            };
            let next = self.look(&offer_next, depth + 1, text)?;
            known.extend(next);
        }
        None
    }

    /// `known` is a map that is not closed yet. It gets the fields that are missed, and then all others are tried.
    fn fields(&self, offer: Offer, known: Run<'a>, depth: usize, text: &mut String) -> Option<Run<'a>> {
        let close = |run: &[Token]| offer(&[&known, run, &[Token::End]].concat());
        if let Err(Fault::MissingField(name)) = close(&[])
            && !known.contains(&Token::Name(name))
        {
            text.extend([" ", name]);
            let with = |value: &[Token<'a>]| [&known, &[Token::Name(name)][..], value].concat();
            let offer_field = |value: &[Token]| twice(&close, Token::Name(name), value).map(drop);
            let tags = variants(&offer_field).unwrap_or_default();
            let answers = Vec::from_iter(tags.iter().map(|tag| words(close(&[Token::Name(name), Token::Str(tag)]))));
            let value = self.look(&offer_field, depth + 1, text);
            let is_tag = tags.iter().all(|tag| offer_field(&[Token::Str(tag)]).is_ok())
                && ((known.len() == 1 && !tags.is_empty()) || answers.iter().any(|answer| *answer != answers[0]));
            if is_tag && self.looks.get() < LOOKS_MAX {
                return tags.iter().fold(None, |whole, tag| {
                    text.extend(["|", tag]);
                    whole.or(self.fields(offer, with(&[Token::Str(tag)]), depth, text))
                });
            }
            if let Some(value) = value {
                return self.fields(offer, with(&value), depth, text);
            }
        }
        let answer = |key, sample: &[Token]| words(twice(&close, key, sample).map(drop));
        let is_read = |key| SAMPLES.iter().any(|(_, sample)| answer(key, sample) != answer(key, SAMPLES[0].1));
        let field = |key, text: &mut String| {
            let value = self.look(&|value| twice(&close, key, value).map(drop), depth + 1, text);
            text.extend(value.and_then(|value| twice(&close, key, &value).ok()?));
        };
        if is_read(Token::Str("?")) {
            field(Token::Str("?"), text);
        } else {
            let (mut number, mut end, mut is_numbered) = (0, known.len() + GAP_MAX, false);
            while number < end && self.looks.get() < LOOKS_MAX {
                if is_read(Token::Uint(number as u64)) {
                    field(Token::Uint(number as u64), text);
                    is_numbered = true;
                    end = end.max(number + 1 + GAP_MAX);
                }
                number += 1;
            }
            let names = self.names.iter().map(|name| Token::Str(name));
            names.filter(|&name| !is_numbered && is_read(name)).for_each(|name| field(name, text));
        }
        close(&[]).ok().map(|()| [&known[..], &[Token::End]].concat())
    }
}

/// Only to compare two answers.
fn words(answer: Result<(), Fault>) -> Option<String> {
    answer.err().map(|fault| fault.to_string())
}

/// Whether a field takes the value, with the field's name if that is told.
fn twice(close: Offer, key: Token, value: &[Token]) -> Result<Option<&'static str>, Fault> {
    match close(&[&[key], value].concat()) {
        // This one is within the value, or the field was given before.
        Err(fault @ Fault::DuplicateField(_)) => Err(fault),
        once => match close(&[&[key], value, &[key], value].concat()) {
            Err(Fault::DuplicateField(name)) => Ok(Some(name)),
            _ => once.map(|()| None),
        },
    }
}
