//! Names and inputs, which make up most of a graph. They stay packed until a page of them is asked for.

use super::tables::Lists;
use crate::SignalId;
use crate::storage::folded::IdRuns;
use crate::types::append::append;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::OnceLock;

const PAGE_LEN: usize = 32;

struct Paged<P> {
    packed: Vec<u8>,
    /// Where in `packed` each page starts, and the page if it has been unpacked.
    pages: Vec<(usize, OnceLock<Box<P>>)>,
    len: usize,
}

impl<P> Paged<P> {
    /// `skip` gives what follows the first entry.
    fn new(packed: Vec<u8>, mut skip: impl FnMut(&[u8]) -> &[u8]) -> Self {
        let (mut rest, mut pages, mut len) = (&packed[..], Vec::new(), 0_usize);
        while !rest.is_empty() {
            pages.extend(len.is_multiple_of(PAGE_LEN).then(|| (packed.len() - rest.len(), OnceLock::new())));
            (rest, len) = (skip(rest), len + 1);
        }
        pages.shrink_to_fit();
        Self { packed, pages, len }
    }

    fn push(&mut self, entry: &impl Serialize) {
        match self.pages.last_mut() {
            Some((_, page)) if !self.len.is_multiple_of(PAGE_LEN) => _ = page.take(),
            _ => self.pages.push((self.packed.len(), OnceLock::new())),
        }
        append(&mut self.packed, entry).expect("text and numbers encode");
        self.len += 1;
    }

    /// The pages that hold these entries, packed.
    fn bytes(&self, numbers: Range<usize>) -> &[u8] {
        let end = self.pages.get(numbers.end.div_ceil(PAGE_LEN)).map_or(self.packed.len(), |next| next.0);
        &self.packed[self.pages[numbers.start / PAGE_LEN].0..end]
    }

    /// The first entry of each page that has been unpacked.
    fn opened(&self) -> impl Iterator<Item = usize> {
        (0..).step_by(PAGE_LEN).zip(&self.pages).filter(|(_, (_, page))| page.get().is_some()).map(|(first, _)| first)
    }

    #[inline]
    fn page(&self, number: usize, unpack: impl FnOnce(&[u8]) -> P) -> &P {
        self.pages[number / PAGE_LEN].1.get_or_init(|| Box::new(unpack(self.bytes(number..number + 1))))
    }
}

/// Names, numbered in the order added.
pub(super) struct Names {
    paged: Paged<NamePage>,
    /// Kept only while names are added.
    newest: String,
}

struct NamePage {
    text: String,
    starts: [u16; PAGE_LEN + 1],
}

#[derive(Serialize, Deserialize)]
struct PackedName<'a> {
    /// How many bytes of the name before this one begin it too. None do at the start of a page.
    shared: usize,
    rest: &'a str,
}

pub(super) struct NameReader<'a> {
    bytes: &'a [u8],
    name: String,
}

impl<'a> NameReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, name: String::new() }
    }

    /// `None` at the end, or at damage.
    #[inline]
    pub fn next(&mut self) -> Option<&str> {
        let packed: PackedName;
        (packed, self.bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        self.name.truncate(self.name.is_char_boundary(packed.shared).then_some(packed.shared)?);
        self.name.push_str(packed.rest);
        Some(&self.name)
    }
}

impl Default for Names {
    fn default() -> Self {
        Self::of_packed(Vec::new())
    }
}

impl Names {
    pub fn of_packed(packed: Vec<u8>) -> Self {
        fn skip(bytes: &[u8]) -> &[u8] {
            postcard::take_from_bytes::<(usize, &[u8])>(bytes).expect("the bytes were packed here").1
        }
        Self { paged: Paged::new(packed, skip), newest: String::new() }
    }

    /// The name is within the limit on length.
    pub fn push(&mut self, name: &str) {
        let before = if self.paged.len.is_multiple_of(PAGE_LEN) { "" } else { &self.newest };
        let shared = name.floor_char_boundary(name.bytes().zip(before.bytes()).take_while(|(a, b)| a == b).count());
        self.paged.push(&PackedName { shared, rest: &name[shared..] });
        name.clone_into(&mut self.newest);
    }

    #[inline]
    pub fn get(&self, number: usize) -> &str {
        let NamePage { text, starts } = self.paged.page(number, NamePage::unpack);
        &text[starts[number % PAGE_LEN].into()..starts[number % PAGE_LEN + 1].into()]
    }

    pub fn opened(&self) -> impl Iterator<Item = usize> {
        self.paged.opened()
    }

    pub fn packed(&self) -> &[u8] {
        &self.paged.packed
    }

    /// The range starts with a page, and ends with one or after the last name.
    pub fn packed_range(&self, numbers: Range<usize>) -> &[u8] {
        self.paged.bytes(numbers)
    }
}

impl NamePage {
    fn unpack(bytes: &[u8]) -> Self {
        const { assert!(PAGE_LEN * crate::types::limits::NAME_BYTES_MAX <= u16::MAX as usize) };
        let (mut reader, mut text, mut starts) = (NameReader::new(bytes), String::new(), [0; PAGE_LEN + 1]);
        for end in &mut starts[1..] {
            text.extend(reader.next());
            *end = text.len() as u16;
        }
        text.shrink_to_fit();
        Self { text, starts }
    }
}

/// Each reactor's inputs.
pub(super) struct InputLists {
    paged: Paged<Lists<SignalId>>,
    counts: Vec<u32>,
}

pub(super) fn put_inputs(bytes: &mut Vec<u8>, inputs: &[SignalId]) {
    append(bytes, &IdRuns::new(inputs)).expect("numbers encode");
}

/// Reads one reactor's inputs, all of them below `bound`. `None` at the end, or at damage.
pub(super) fn read_inputs(bytes: &mut &[u8], bound: u32, inputs: &mut Vec<SignalId>) -> Option<()> {
    IdRuns::take_onto(bytes, inputs, bound)
}

impl InputLists {
    pub fn of_packed(packed: Vec<u8>) -> Self {
        let mut counts = Vec::new();
        let paged = Paged::new(packed, |bytes| {
            let (runs, rest): (IdRuns, _) = postcard::take_from_bytes(bytes).expect("the bytes were packed here");
            counts.push(runs.count() as u32);
            rest
        });
        counts.shrink_to_fit();
        Self { paged, counts }
    }

    #[inline]
    pub fn get(&self, number: usize) -> &[SignalId] {
        let unpack = |mut bytes: &[u8]| {
            let (mut lists, mut inputs) = (Lists::new(), Vec::new());
            while !bytes.is_empty() {
                read_inputs(&mut bytes, u32::MAX, &mut inputs).expect("the bytes were packed here");
                lists.push(inputs.drain(..));
            }
            lists.shrink_to_fit();
            lists
        };
        self.paged.page(number, unpack).get(number % PAGE_LEN)
    }

    pub fn opened(&self) -> impl Iterator<Item = usize> {
        self.paged.opened()
    }

    pub fn packed(&self) -> &[u8] {
        &self.paged.packed
    }

    #[inline]
    pub fn count(&self, number: usize) -> usize {
        self.counts[number] as usize
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.counts.len()
    }
}
