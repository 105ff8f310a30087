//! The shape of a type: its fields and variants, in order, down to the widths of its numbers.
//!
//! Data folders hold hashes of these texts, so the text of a type must never change. It rests only on what the type
//! asks of serde, and holds no name of a Rust type and no wording of a library.

use super::probe::{Parts, Request, Subject};
use super::tokens::{Token, TokenFault};
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64;

/// Types that hold each other in many ways have more paths than can be followed.
const PROBES_MAX: usize = 100_000;
/// How far to look into buffered types, which may hold themselves.
const SKETCH_DEPTH_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct TypeShape {
    /// Such as `struct(owed:i64,recent:list(f64))`.
    pub text: String,
    /// Some part takes whatever it finds, or is out of sight. Only an encoding that describes itself is safe for it.
    pub is_open: bool,
    pub is_recursive: bool,
    /// False if the type has only one value.
    pub has_data: bool,
    /// The paths of the parts that serde buffers.
    buffered: Vec<Vec<usize>>,
}

impl TypeShape {
    pub fn of<T: DeserializeOwned>(is_human_readable: bool) -> Self {
        let subject = Subject::of::<T>(is_human_readable);
        let mut tracer = Tracer { subject, shape: Self::default(), path: vec![], within: vec![], probes: 0 };
        tracer.trace();
        tracer.shape
    }

    /// A hash of the [parts](super::parts) that the shape of a client's value lacks, if it may lack any.
    pub fn hash_of_parts<T: DeserializeOwned>(default: &serde_json::Value) -> Option<u64> {
        let (mut names, mut values, mut text) = (BTreeSet::new(), vec![default], String::new());
        while let Some(value) = values.pop() {
            values.extend(value.as_array().into_iter().flatten());
            for (name, value) in value.as_object().into_iter().flatten() {
                names.insert(name.clone());
                values.push(value);
            }
        }
        let (names, subject) = (Vec::from_iter(names), Subject::of::<T>(true).implying_some());
        for path in Self::of::<T>(true).buffered {
            text += &super::parts::text(&|value| subject.offer(&path, value), &names);
        }
        (!text.is_empty()).then(|| xxh3_64(text.as_bytes()))
    }

    pub fn hash(&self) -> u64 {
        xxh3_64(self.text.as_bytes())
    }
}

struct Tracer {
    subject: Subject,
    shape: TypeShape,
    path: Vec<usize>,
    /// The visitors along the path.
    within: Vec<&'static str>,
    probes: usize,
}

impl Tracer {
    fn trace(&mut self) {
        self.probes += 1;
        let found = if self.probes <= PROBES_MAX { self.subject.request(&self.path) } else { None };
        let Some(Request { sort, parts, visitor, .. }) = found else {
            (self.shape.is_open, self.shape.has_data) = (true, true);
            return self.shape.text.push('?');
        };
        if let Some(level) = self.within.iter().position(|outer| *outer == visitor) {
            self.shape.is_recursive = true;
            return self.shape.text.push_str(&format!("^{level}"));
        }
        self.shape.text.push_str(sort);
        self.shape.has_data |= !["unit", "newtype", "tuple", "struct"].contains(&sort);
        let is_flattened = sort == "map" && self.part_is(0, "name");
        if sort == "any" || is_flattened {
            return self.sketch();
        }
        let (len, names) = match parts {
            Parts::Counted(0) => return,
            Parts::Counted(len) => (len, &[][..]),
            Parts::Named(names) => (names.len(), names),
        };
        self.within.push(visitor);
        self.shape.text.push('(');
        for part in 0..len {
            self.shape.text.extend((part > 0).then_some(','));
            self.shape.text.extend(names.get(part).into_iter().flat_map(|name| [name, ":"]));
            self.path.push(part);
            self.trace();
            self.path.pop();
        }
        // An adjacently tagged enum looks like a struct, whose last field is buffered unless the tag came first.
        let is_tagged = sort == "struct" && len == 2 && self.part_is(0, "enum") && self.part_is(1, "any");
        self.shape.text.push(')');
        self.within.pop();
        if is_tagged {
            self.sketch();
        }
    }

    fn part_is(&self, part: usize, sort: &str) -> bool {
        self.subject.request(&[&self.path[..], &[part]].concat()).is_some_and(|request| request.sort == sort)
    }

    fn sketch(&mut self) {
        self.shape.is_open = true;
        self.shape.buffered.push(self.path.clone());
        sketch(&|value| self.subject.offer(&self.path, value), 0, &mut self.shape.text);
    }
}

pub(super) type Tokens = Vec<Token<'static>>;
pub(super) type TokenOffer<'a> = &'a dyn Fn(&[Token]) -> Result<(), TokenFault>;

pub(super) const SAMPLES: [(char, &[Token]); 10] = [
    ('0', &[Token::None]),
    ('b', &[Token::Bool(false)]),
    ('1', &[Token::Uint(1)]),
    ('-', &[Token::Int(-1)]),
    ('2', &[Token::Uint(1 << 8)]),
    ('4', &[Token::Uint(1 << 16)]),
    ('8', &[Token::Uint(1 << 32)]),
    ('f', &[Token::F64(0.5)]),
    ('t', &[Token::Str("")]),
    ('l', &[Token::Seq, Token::End]),
];

/// Serde buffers the input of a tagged enum or a flattened struct before the type asks for anything. So this offers
/// it values, and notes which it takes and which fields it misses. Gives a value that it takes.
fn sketch(offer: TokenOffer, depth: usize, text: &mut String) -> Option<Tokens> {
    text.push('<');
    let taken: Vec<_> = SAMPLES.into_iter().filter(|(_, sample)| offer(sample).is_ok()).collect();
    text.extend(taken.iter().map(|(letter, _)| letter));
    let mut value = taken.first().map(|(_, sample)| sample.to_vec());
    if let Some(names) = variants(offer) {
        text.push_str(&names.join("|"));
        value = value.or(names.iter().map(|name| vec![Token::Str(name)]).find(|name| offer(name).is_ok()));
    } else if depth < SKETCH_DEPTH_MAX {
        value = value.or(sketch_fields(offer, &[Token::Map], depth, text));
    }
    text.push('>');
    value
}

pub(super) fn variants(offer: TokenOffer) -> Option<&'static [&'static str]> {
    if let Err(TokenFault::UnknownVariant(names)) = offer(&[Token::Str("")]) { Some(names) } else { None }
}

/// `known` is a map that is not closed yet.
fn sketch_fields(offer: TokenOffer, known: &[Token<'static>], depth: usize, text: &mut String) -> Option<Tokens> {
    let whole = [known, &[Token::End]].concat();
    let field = match offer(&whole) {
        Err(TokenFault::MissingField(field)) if !known.contains(&Token::Name(field)) => field,
        answer => return answer.ok().map(|()| whole),
    };
    text.extend([" ", field, ":"]);
    let with = |value: &[Token<'static>]| [known, &[Token::Name(field)], value].concat();
    // A field that comes twice is called a duplicate only if its first value was good.
    let offer_field = |value: &[Token]| match offer(
        &[known, &[Token::Name(field)], value, &[Token::Name(field)], value, &[Token::End]].concat(),
    ) {
        Err(TokenFault::DuplicateField(name)) if name == field => Ok(()),
        answer => answer,
    };
    let Some(tags) = variants(&offer_field).filter(|_| known.len() == 1) else {
        return sketch_fields(offer, &with(&sketch(&offer_field, depth + 1, text)?), depth, text);
    };
    tags.iter().fold(None, |value, tag| {
        text.extend(["|", tag]);
        value.or(sketch_fields(offer, &with(&[Token::Str(tag)]), depth, text))
    })
}
