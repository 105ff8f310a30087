//! What a [shape](super::shape) lacks of a type that serde buffers: optional fields, and what is in lists, maps and variants.
//!
//! Serde takes a field's number in place of its name, and tells the name when the field comes twice. Data folders hold
//! hashes of these texts, so the text of a type must never change.

use super::hearing::complaints;
use super::shape::{SAMPLES, TokenOffer, Tokens, variants};
use super::tokens::{Token, TokenFault};
use std::cell::Cell;

const DEPTH_MAX: usize = 6;
/// What may be offered to a type in one pass. One that holds itself in many ways has more parts than can be tried.
const TOKENS_MAX: usize = 2_000_000;
/// An untagged enum that holds itself is followed this often.
const UNTAGGED_MAX: usize = 2;
/// Serde's longest tuple and array.
const TUPLE_MAX: usize = 16;
const ARRAY_MAX: usize = 32;
/// So many numbers in a row that give no field end a struct.
const GAP_MAX: usize = 4;
/// No type that JSON can hold takes it.
const UNFIT: &[Token] = &[Token::Bytes(&[0xff])];

struct FlattenedParts<'a> {
    /// A flattened field has no number, so these are tried as names.
    names: &'a [String],
    depth_max: usize,
    tokens: Cell<usize>,
    /// Of the complaints about a value that is wrong at this level: the place of the one that counts, and their number.
    followed: Cell<(usize, usize)>,
    /// How many untagged enums it is within.
    within: Cell<usize>,
}

type TokenRun<'a> = Vec<Token<'a>>;

/// All parts down to the deepest level that can be tried whole, so that no large part hides those after it.
pub(super) fn text(offer: TokenOffer, names: &[String]) -> String {
    let pass = |depth_max| {
        let parts = FlattenedParts { names, depth_max, tokens: 0.into(), followed: (0, 1).into(), within: 0.into() };
        let counting = |value: &[Token]| {
            parts.tokens.update(|tokens| tokens + value.len());
            if parts.is_spent() { Err(TokenFault::TooDeep) } else { offer(value) }
        };
        let mut text = String::new();
        parts.look(&counting, 0, &mut text);
        (text, parts.tokens.get())
    };
    // After a pass that took half of the limit, a deeper one is mostly in vain.
    let deeper = |&(depth, (_, tokens)): &(usize, (String, usize))| {
        let next = (depth < DEPTH_MAX && tokens <= TOKENS_MAX / 2).then(|| (depth + 1, pass(depth + 1)));
        next.filter(|&(_, (_, tokens))| tokens <= TOKENS_MAX)
    };
    std::iter::successors(Some((1, pass(1))), deeper).last().map(|(_, (text, _))| text).unwrap_or_default()
}

impl<'a> FlattenedParts<'a> {
    fn is_spent(&self) -> bool {
        self.tokens.get() > TOKENS_MAX
    }

    /// Gives a value that the type takes.
    fn look(&self, offer: TokenOffer, depth: usize, text: &mut String) -> Option<TokenRun<'a>> {
        if self.is_spent() {
            return None;
        }
        let taken: Vec<_> = SAMPLES.into_iter().filter(|(_, sample)| offer(sample).is_ok()).collect();
        text.push('<');
        text.extend(taken.iter().map(|(letter, _)| letter));
        let mut value: Option<Tokens> = taken.first().map(|(_, sample)| sample.to_vec());
        let goes_on = taken.len() < SAMPLES.len() && depth < self.depth_max;
        let mut built = None;
        let (place, count) = self.followed.get();
        let heard = complaints(|| offer(UNFIT)).len();
        if heard > count && depth < self.depth_max {
            built = self.untagged(offer, place..place + heard - count, heard, |it| self.look(it, depth, text));
        } else if let Some(names) = variants(offer).filter(|_| goes_on) {
            for name in names {
                text.extend(["|", name]);
                built = built.or(self.within(offer, &[Token::Map, Token::Name(name)], depth, text));
            }
            value = value.or(names.iter().map(|name| vec![Token::Str(name)]).find(|name| offer(name).is_ok()));
        } else if goes_on && matches!(offer(&[Token::Map, Token::End]), Ok(()) | Err(TokenFault::MissingField(_))) {
            built = self.fields(offer, vec![Token::Map], depth, text);
        } else if goes_on {
            built = self.elements(offer, depth, text);
        }
        text.push('>');
        value.or(built)
    }

    /// An untagged enum makes a complaint for each variant that it tries. This looks at those in these places, of so many.
    fn untagged(
        &self,
        offer: TokenOffer,
        places: std::ops::Range<usize>,
        count: usize,
        mut look: impl FnMut(TokenOffer) -> Option<TokenRun<'a>>,
    ) -> Option<TokenRun<'a>> {
        let (outer, within) = (self.followed.get(), self.within.replace(self.within.get() + 1));
        let built = places.filter(|_| within < UNTAGGED_MAX).fold(None, |built, place| {
            self.followed.set((place, count));
            built.or(look(&|value| complaints(|| offer(value)).into_iter().nth(place).map_or(Ok(()), Err)))
        });
        self.followed.set(outer);
        self.within.set(within);
        built
    }

    /// Looks at the last part of a list or map that begins so.
    fn within(&self, offer: TokenOffer, start: &[Token<'a>], depth: usize, text: &mut String) -> Option<TokenRun<'a>> {
        let part = self.look(&|value| offer(&[start, value, &[Token::End]].concat()), depth + 1, text)?;
        Some([start, &part, &[Token::End]].concat())
    }

    fn elements(&self, offer: TokenOffer, depth: usize, text: &mut String) -> Option<TokenRun<'a>> {
        let mut known = vec![Token::Seq];
        for count in 0..=TUPLE_MAX {
            let close = |run: &[Token]| offer(&[&known, run, &[Token::End]].concat());
            match close(&[]) {
                Ok(()) if count == 0 => return self.within(offer, &known, depth, text),
                Ok(()) => return Some([&known[..], &[Token::End]].concat()),
                Err(TokenFault::InvalidLength(_)) => {}
                Err(_) => return None,
            }
            // A tuple is too short either way, but says so at another length if the element was good.
            let offer_next = |value: &[Token]| match close(value) {
                Err(TokenFault::InvalidLength(len)) if len == count + 1 => Ok(()),
                answer => answer,
            };
            let next = self.look(&offer_next, depth + 1, text)?;
            if count == 0
                && let Some((len, array)) = repeated(offer, &next).filter(|&(len, _)| len > TUPLE_MAX)
            {
                text.push_str(&format!("*{len}"));
                return Some(array);
            }
            known.extend(next);
        }
        None
    }

    /// `known` is a map that is not closed yet. It gets the fields that are missed, and then all others are tried.
    fn fields(&self, offer: TokenOffer, known: TokenRun<'a>, depth: usize, text: &mut String) -> Option<TokenRun<'a>> {
        if self.is_spent() {
            return None;
        }
        let close = |run: &[Token]| offer(&[&known, run, &[Token::End]].concat());
        if let Err(TokenFault::MissingField(name)) = close(&[])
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
            if is_tag {
                return tags.iter().fold(None, |whole, tag| {
                    text.extend(["|", tag]);
                    whole.or(self.fields(offer, with(&[Token::Str(tag)]), depth, text))
                });
            }
            if let Some(value) = value {
                return self.fields(offer, with(&value), depth, text);
            }
        }
        if self.followed.get() == (0, 1) {
            // One that is flattened is tried when the struct has all its own fields.
            let dropped = complaints(|| close(&[])).len().saturating_sub(close(&[]).is_err().into());
            self.untagged(offer, 0..dropped, dropped + 1, |it| self.fields(it, known.clone(), depth + 1, text));
        }
        let is_read = |key| match twice(&close, key, SAMPLES[0].1) {
            Ok(Some(_)) => true,
            // It was given before.
            Err(TokenFault::DuplicateField(_)) => false,
            first => {
                let first = words(first.map(drop));
                SAMPLES[1..].iter().any(|(_, sample)| words(twice(&close, key, sample).map(drop)) != first)
            }
        };
        let field = |key, text: &mut String| {
            let value = self.look(&|value| twice(&close, key, value).map(drop), depth + 1, text);
            text.extend(value.and_then(|value| twice(&close, key, &value).ok()?));
        };
        // A struct has no field of such a name or number, and a map takes any key of its sort.
        let keys = variants(&|key| close(&[key, &[Token::None]].concat())).unwrap_or_default();
        text.extend(keys.iter().flat_map(|key| ["|", key]));
        let mut keys =
            [Token::Str("?"), Token::Uint(u8::MAX.into())].into_iter().chain(keys.iter().map(|key| Token::Str(key)));
        if let Some(key) = keys.find(|&key| is_read(key)) {
            field(key, text);
        } else {
            let (mut number, mut end, mut is_numbered) = (0, entries(&known) + GAP_MAX, false);
            while number < end && !self.is_spent() {
                if is_read(Token::Uint(number as u64)) {
                    field(Token::Uint(number as u64), text);
                    is_numbered = true;
                    end = (end + 1).max(number + 1 + GAP_MAX);
                }
                number += 1;
            }
            let names = self.names.iter().map(|name| Token::Str(name));
            names.filter(|&name| !is_numbered && is_read(name)).for_each(|name| field(name, text));
        }
        close(&[]).ok().map(|()| [&known[..], &[Token::End]].concat())
    }
}

/// How many fields a map has that is not closed yet.
fn entries(known: &[Token]) -> usize {
    let mut depth = 0;
    let is_own_name = |token: &&Token| {
        depth += i32::from(matches!(token, Token::Map | Token::Seq)) - i32::from(**token == Token::End);
        depth == 1 && matches!(token, Token::Name(_))
    };
    known.iter().filter(is_own_name).count()
}

/// The list of nothing but this element that the type takes, with its length.
fn repeated<'a>(offer: TokenOffer, element: &[Token<'a>]) -> Option<(usize, TokenRun<'a>)> {
    let lists = (1..=ARRAY_MAX).map(|len| (len, [&[Token::Seq], &element.repeat(len)[..], &[Token::End]].concat()));
    let mut answers = lists.map(|(len, list)| offer(&list).map(|()| (len, list)));
    answers.find(|answer| !matches!(answer, Err(TokenFault::InvalidLength(_))))?.ok()
}

/// Only to compare two answers.
fn words(answer: Result<(), TokenFault>) -> Option<String> {
    answer.err().map(|fault| fault.to_string())
}

/// Whether a field takes the value, with the field's name if that is told.
fn twice(close: TokenOffer, key: Token, value: &[Token]) -> Result<Option<&'static str>, TokenFault> {
    match close(&[&[key], value].concat()) {
        // This one is within the value, or the field was given before.
        Err(fault @ TokenFault::DuplicateField(_)) => Err(fault),
        // The second value is not read, and repeating the first would double the offer at each level.
        once => match close(&[&[key], value, &[key, Token::None]].concat()) {
            Err(TokenFault::DuplicateField(name)) => Ok(Some(name)),
            _ => once.map(|()| None),
        },
    }
}
