//! Names and inputs, which make up most of a graph. They stay packed until a page of them is asked for, so that a node
//! of a large cluster pays in full only for its own part.

use super::tables::Lists;
use crate::SignalId;
use crate::append::append;
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_LEN: usize = 32;
const NUMBER_BITS: u32 = super::limits::SIGNALS_MAX.ilog2() + 1;
const NUMBER_MASK: u32 = (1 << NUMBER_BITS) - 1;

struct Paged<P> {
    packed: Vec<u8>,
    /// Where in `packed` each page starts, and the page if it has been unpacked.
    pages: Vec<(usize, OnceLock<Box<P>>)>,
    len: usize,
}

impl<P> Paged<P> {
    fn new() -> Self {
        Self { packed: Vec::new(), pages: Vec::new(), len: 0 }
    }

    fn push(&mut self, entry: &impl Serialize) {
        match self.pages.last_mut() {
            Some((_, page)) if !self.len.is_multiple_of(PAGE_LEN) => _ = page.take(),
            _ => self.pages.push((self.packed.len(), OnceLock::new())),
        }
        append(&mut self.packed, entry).expect("text and numbers encode");
        self.len += 1;
    }

    /// The page that holds an entry, packed.
    fn bytes(&self, number: usize) -> &[u8] {
        let end = self.pages.get(number / PAGE_LEN + 1).map_or(self.packed.len(), |next| next.0);
        &self.packed[self.pages[number / PAGE_LEN].0..end]
    }

    #[inline]
    fn page(&self, number: usize, unpack: impl FnOnce(&[u8]) -> P) -> &P {
        self.pages[number / PAGE_LEN].1.get_or_init(|| Box::new(unpack(self.bytes(number))))
    }

    /// Also forgets what was unpacked.
    fn shrink_to_fit(&mut self) {
        self.packed.shrink_to_fit();
        self.pages.iter_mut().for_each(|(_, page)| _ = page.take());
        self.pages.shrink_to_fit();
    }
}

/// Names, numbered in the order added.
pub(crate) struct Names {
    paged: Paged<NamePage>,
    /// A hash table. An entry is a name's number, below a few more bits of its hash.
    buckets: Lists<u32>,
    /// These two are kept only while names are added.
    hashes: Vec<u32>,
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

impl Names {
    pub fn with_capacity(names: usize) -> Self {
        Self { paged: Paged::new(), buckets: Lists::new(), hashes: Vec::with_capacity(names), newest: String::new() }
    }

    /// The name is within the limit on length. It is found only after the next [`index`](Self::index).
    pub fn push(&mut self, name: &str) {
        let before = if self.len().is_multiple_of(PAGE_LEN) { "" } else { &self.newest };
        let shared = name.floor_char_boundary(name.bytes().zip(before.bytes()).take_while(|(a, b)| a == b).count());
        self.paged.push(&PackedName { shared, rest: &name[shared..] });
        self.hashes.push(hash(name));
        name.clone_into(&mut self.newest);
    }

    /// Builds the table in one go, which lets its cache misses overlap. Fails with the first name to be a repeat.
    pub fn index(&mut self) -> Result<(), usize> {
        let count = self.len() / 2 + 1;
        let entries = self.hashes.iter().zip(0..).map(|(&hash, n)| (bucket(hash, count), hash << NUMBER_BITS | n));
        self.buckets = Lists::grouped(count, entries, 0);
        let is_same = |a: u32, b: u32| {
            let [first, second] = [a, b].map(|entry| (entry & NUMBER_MASK) as usize);
            a ^ b <= NUMBER_MASK && self.hashes[first] == self.hashes[second] && self.get(first) == self.get(second)
        };
        let first_repeat = |bucket: &[u32]| {
            let place = (1..bucket.len()).find(|&at| bucket[..at].iter().any(|&other| is_same(other, bucket[at])))?;
            Some((bucket[place] & NUMBER_MASK) as usize)
        };
        (0..count).filter_map(|bucket| first_repeat(self.buckets.get(bucket))).min().map_or(Ok(()), Err)
    }

    #[inline]
    pub fn get(&self, number: usize) -> &str {
        let NamePage { text, starts } = self.paged.page(number, NamePage::unpack);
        &text[starts[number % PAGE_LEN].into()..starts[number % PAGE_LEN + 1].into()]
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<u32> {
        let hash = hash(name);
        let numbers =
            self.buckets.get(bucket(hash, self.buckets.len())).iter().map(|entry| entry ^ hash << NUMBER_BITS);
        numbers.filter(|&number| number <= NUMBER_MASK).find(|&number| self.get(number as usize) == name)
    }

    pub fn len(&self) -> usize {
        self.paged.len
    }

    pub fn packed(&self) -> &[u8] {
        &self.paged.packed
    }

    /// No name may be added afterwards.
    pub fn shrink_to_fit(&mut self) {
        self.paged.shrink_to_fit();
        self.hashes = Vec::new();
    }
}

#[inline]
fn hash(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

#[inline]
fn bucket(hash: u32, buckets: usize) -> usize {
    ((u64::from(hash) * buckets as u64) >> 32) as usize
}

impl NamePage {
    fn unpack(bytes: &[u8]) -> Self {
        const { assert!(PAGE_LEN * super::limits::NAME_BYTES_MAX <= u16::MAX as usize) };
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
pub(crate) struct InputLists {
    paged: Paged<Lists<SignalId>>,
    counts: Vec<u32>,
}

/// Inputs with consecutive ids.
#[derive(Serialize, Deserialize)]
struct Run {
    /// From the end of the run before.
    step: i32,
    len: u32,
}

/// Reads one reactor's inputs, all of them below `bound`. `None` at damage.
pub(super) fn read_inputs(bytes: &mut &[u8], bound: u32, inputs: &mut Vec<SignalId>) -> Option<()> {
    let (runs, mut end): (Vec<Run>, u32);
    ((runs, *bytes), end) = (postcard::take_from_bytes(bytes).ok()?, 0);
    for Run { step, len } in runs {
        let start = end.checked_add_signed(step)?;
        end = start.checked_add(len).filter(|&end| end <= bound && inputs.len() <= super::limits::EDGES_MAX)?;
        inputs.extend((start..end).map(SignalId));
    }
    Some(())
}

impl InputLists {
    pub fn new() -> Self {
        Self { paged: Paged::new(), counts: Vec::new() }
    }

    pub fn push(&mut self, inputs: &[SignalId]) {
        let mut end = 0;
        let pack = |run: &[SignalId]| {
            let (start, len) = (run[0].0, run.len() as u32);
            Run { step: start.wrapping_sub(std::mem::replace(&mut end, start + len)) as i32, len }
        };
        self.paged.push(&inputs.chunk_by(|a, b| a.0 + 1 == b.0).map(pack).collect::<Vec<_>>());
        self.counts.push(inputs.len() as u32);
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

    #[inline]
    pub fn count(&self, number: usize) -> usize {
        self.counts[number] as usize
    }

    pub fn packed(&self) -> &[u8] {
        &self.paged.packed
    }

    pub fn shrink_to_fit(&mut self) {
        self.paged.shrink_to_fit();
        self.counts.shrink_to_fit();
    }
}
