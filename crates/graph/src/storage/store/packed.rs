//! A stretch of an open day, which takes about two bytes for each reading and can be lengthened in place.

use super::bits::{self, BitWriter};
use super::datum::{Datum, KnownBy};
use super::rises;
use super::stretch::Stretch;
use super::thousandths;
use crate::Value;
use crate::types::append::{append, put_bytes, take};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(super) const DAY_MS: u64 = 86_400_000;
/// A correction unpacks a whole one.
const LEN_MAX: usize = 128;
/// A day of quarter hours grows twice.
const GROWTH_BYTES: usize = 64;

/// Regular numbers of one key and one day.
#[derive(Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(super) struct Packed {
    like: Like,
    pub start_ms: u64,
    /// 0 for one datum.
    step_ms: u32,
    len: u8,
    width: u8,
    /// How many of its data the [logs](super::day_logs) have.
    #[serde(skip)]
    pub logged_len: u8,
    first: i64,
    last: i64,
    #[serde(serialize_with = "put_bytes", deserialize_with = "crate::types::append::take_bytes")]
    rises: Vec<u8>,
}

/// What all its data have in common.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Like {
    tag: u64,
    span_ms: u32,
    number: u8,
    form: PackedForm,
}

/// What its ints stand for. Stored, so variants may only be appended.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum PackedForm {
    Ints,
    FloatBits,
    Thousandths,
}

impl Like {
    /// With the int that stands for the datum. `None` unless it is a number that counts once.
    #[inline]
    pub fn of(datum: &Datum) -> Option<(Self, i64)> {
        let (form, int) = match *datum.value.as_ref().filter(|_| datum.count == 1 && datum.known_by == KnownBy::Span)? {
            Value::Int(int) => (PackedForm::Ints, int),
            Value::Float(float) => {
                let bits = float.to_bits() as i64;
                thousandths::of_bits(bits).map_or((PackedForm::FloatBits, bits), |int| (PackedForm::Thousandths, int))
            }
            _ => return None,
        };
        let (span_ms, number) = (datum.span_ms.try_into().ok()?, datum.number.try_into().ok()?);
        Some((Self { tag: datum.tag, span_ms, number, form }, int))
    }
}

/// Regular data that are yet to be packed.
#[derive(Clone, Copy)]
pub(super) struct Column<'a> {
    pub like: Like,
    pub start_ms: u64,
    pub step_ms: u64,
    pub ints: &'a [i64],
}

impl Column<'_> {
    pub fn last_ms(&self) -> u64 {
        self.start_ms + (self.ints.len() as u64 - 1) * self.step_ms
    }

    /// Takes off its first data, as far as one packed stretch can have them.
    #[inline]
    pub fn split_off_day(&mut self) -> Option<Self> {
        let left_ms = DAY_MS - self.start_ms % DAY_MS;
        let len = match self.ints.len().min(LEN_MAX) {
            len if (len as u64).checked_sub(1)?.saturating_mul(self.step_ms) < left_ms => len,
            _ => left_ms.div_ceil(self.step_ms) as usize,
        };
        let first = Self { ints: self.ints.split_off(..len)?, ..*self };
        self.start_ms = self.start_ms.saturating_add((len as u64).saturating_mul(self.step_ms));
        Some(first)
    }
}

impl Packed {
    /// Of a column that was [split off](Column::split_off_day).
    #[inline]
    pub fn new(Column { like, start_ms, step_ms, ints }: Column) -> Self {
        let (first, last) = (ints[0], ints[0]);
        let mut new = Self { like, start_ms, step_ms: 0, len: 1, width: 1, logged_len: 0, first, last, rises: vec![] };
        if ints.len() > 1 {
            new.step_ms = step_ms as u32;
            new.push(&ints[1..]);
        }
        new
    }

    pub fn len(&self) -> usize {
        self.len.into()
    }

    pub fn day(&self) -> u64 {
        self.start_ms / DAY_MS
    }

    #[inline]
    pub fn last_ms(&self) -> u64 {
        self.start_ms + u64::from(self.len - 1) * u64::from(self.step_ms)
    }

    /// Takes a later column that was split off, if that goes on regularly.
    #[inline(always)]
    pub fn lengthen(&mut self, next: Column) -> bool {
        let step_ms = next.start_ms - self.last_ms();
        let is_regular = (self.len == 1 || step_ms == u64::from(self.step_ms))
            && (next.ints.len() == 1 || step_ms == next.step_ms)
            && self.len() + next.ints.len() <= LEN_MAX
            && next.start_ms / DAY_MS == self.day();
        // Other floats may have three decimals by chance.
        let is_rounder =
            (self.like.form, next.like.form, next.ints.len()) == (PackedForm::FloatBits, PackedForm::Thousandths, 1);
        let like = if is_rounder { Like { form: PackedForm::FloatBits, ..next.like } } else { next.like };
        if !is_regular || like != self.like {
            return false;
        }
        self.step_ms = step_ms as u32;
        if is_rounder {
            self.push(&[thousandths::to_bits(next.ints[0])])
        } else {
            self.push(next.ints)
        }
        true
    }

    #[inline(always)]
    fn push(&mut self, more: &[i64]) {
        match *more {
            [only] if rises::put_one(&mut self.rises, self.width, self.last, only) => {
                (self.len, self.last) = (self.len + 1, only)
            }
            _ => self.push_any(more),
        }
    }

    fn push_any(&mut self, more: &[i64]) {
        let width = rises::width_of(self.last, more);
        if width > self.width || self.rises.len() + more.len() * usize::from(self.width) > self.rises.capacity() {
            self.make_room(width.max(self.width), self.len() + more.len());
        }
        rises::put_as(&mut self.rises, self.width, self.last, more);
        (self.len, self.last) = (self.len + more.len() as u8, more[more.len() - 1]);
    }

    /// Once it has proved regular, for some more of its day.
    #[inline(never)]
    fn make_room(&mut self, width: u8, len: usize) {
        let left = (DAY_MS - self.start_ms % DAY_MS).div_ceil(self.step_ms.into()) as usize;
        let [needed, most] =
            [len, if len > 2 { left.min(LEN_MAX) } else { len }].map(|it| (it - 1) * usize::from(width));
        let bytes = needed.next_multiple_of(GROWTH_BYTES).min(most);
        if width == self.width {
            return self.rises.reserve_exact(bytes - self.rises.len());
        }
        let mut rises = Vec::with_capacity(bytes);
        if self.len > 1 {
            rises::put_as(&mut rises, width, self.first, &self.ints()[1..]);
        }
        (self.width, self.rises) = (width, rises);
    }

    /// Comes before it is unpacked.
    pub fn prefetch(&self) {
        (0..self.rises.len()).step_by(64).for_each(|place| prefetch_index::prefetch_index(&self.rises, place));
    }

    fn ints(&self) -> Vec<i64> {
        let mut ints = Vec::with_capacity(self.len());
        ints.push(self.first);
        rises::add_up(self.first, (self.width, &self.rises), &mut ints);
        ints
    }

    pub fn unpack(&self, key: u64) -> Stretch {
        let Like { tag, span_ms, number, form } = self.like;
        let value = Some(if form == PackedForm::Ints { Value::Int(0) } else { Value::Float(0.0) });
        let (time_ms, span_ms, number) = (self.start_ms, span_ms.into(), number.into());
        let like = Datum { key, time_ms, span_ms, tag, count: 1, number, known_by: KnownBy::Span, value };
        let bits = |int| if form == PackedForm::Thousandths { thousandths::to_bits(int) } else { int };
        if self.len == 1 {
            return like.with_bits(time_ms, bits(self.first)).into();
        }
        let mut ints = self.ints();
        ints.iter_mut().for_each(|int| *int = bits(*int));
        Stretch::new(like, self.step_ms.into(), ints)
    }

    /// What lies before and after the datum at this one's place, if it has one.
    pub fn without(&self, datum: &Datum) -> Option<impl Iterator<Item = Self> + use<>> {
        let (elapsed_ms, step_ms) = (datum.time_ms.checked_sub(self.start_ms)?, u64::from(self.step_ms));
        let row = (elapsed_ms / step_ms.max(1)) as usize;
        let is_like = datum.known_by == KnownBy::Span && datum.span_ms == u64::from(self.like.span_ms);
        (is_like && row < self.len() && row as u64 * step_ms == elapsed_ms).then_some(())?;
        let ints = self.ints();
        let parts = [(self.start_ms, &ints[..row]), (datum.time_ms.saturating_add(step_ms), &ints[row + 1..])];
        let pack = |(start_ms, ints): (u64, &[i64])| {
            (!ints.is_empty()).then(|| Self::new(Column { like: self.like, start_ms, step_ms, ints }))
        };
        Some(parts.map(pack).into_iter().flatten())
    }
}

/// Stored. All but the numbers of a stretch's data, from one of them on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct StretchForm {
    like: Like,
    pub start_ms: u64,
    step_ms: u32,
    len: u8,
    pub from: u8,
}

impl StretchForm {
    fn is_sound(self) -> bool {
        let Self { start_ms, step_ms, len, from, .. } = self;
        (usize::from(from) + 1..=LEN_MAX).contains(&len.into())
            && (len == 1) == (step_ms == 0)
            && u64::from(len - 1) * u64::from(step_ms) < (DAY_MS - start_ms % DAY_MS).min(u64::MAX - start_ms)
    }
}

impl Packed {
    pub fn form_from(&self, from: u8) -> StretchForm {
        StretchForm { like: self.like, start_ms: self.start_ms, step_ms: self.step_ms, len: self.len, from }
    }

    /// At most.
    pub fn logged_bytes(&self) -> usize {
        usize::from(self.logged_len) * usize::from(self.width)
    }

    /// Appends the numbers from this one on. Stored: the first int if it is among them, the least of their rises if there
    /// are any, and if there are several, a width in bits and what each has above the least.
    pub fn log_from(&mut self, from: u8, rises: &mut Vec<i64>, out: &mut Vec<u8>) {
        self.logged_len = self.len;
        (from == 0).then(|| append(out, &self.first).expect("numbers encode"));
        rises.clear();
        let skipped = usize::from(from.saturating_sub(1)) * usize::from(self.width);
        rises::each((self.width, &self.rises[skipped..]), rises);
        let (Some(&least), Some(&most)) = (rises.iter().min(), rises.iter().max()) else { return };
        append(out, &least).expect("numbers encode");
        if rises.len() > 1 {
            let width = bits::width_of(most.abs_diff(least));
            out.push(width as u8);
            let mut writer = BitWriter::after(std::mem::take(out));
            writer.put_all(rises.iter().map(|rise| rise.wrapping_sub(least).cast_unsigned()), width);
            *out = writer.finish();
        }
    }

    /// Of a form that begins with its first datum. `None` unless it is sound.
    pub fn of_logged(form: StretchForm, bytes: &mut &[u8]) -> Option<Self> {
        let (StretchForm { like, start_ms, .. }, first) = (form, take(bytes).ok()?);
        let mut new = Self::new(Column { like, start_ms, step_ms: 0, ints: &[first] });
        form.is_sound().then_some(())?;
        new.take_rises(form, bytes).map(|()| new)
    }

    /// Of a form that goes on where it ends. `None` unless it does.
    pub fn take_logged(&mut self, form: StretchForm, bytes: &mut &[u8]) -> Option<()> {
        let step_ms = if self.len == 1 { form.step_ms } else { self.step_ms };
        (form.is_sound() && form == StretchForm { step_ms, len: form.len, ..self.form_from(self.len) }).then_some(())?;
        self.take_rises(form, bytes)
    }

    fn take_rises(&mut self, form: StretchForm, bytes: &mut &[u8]) -> Option<()> {
        let count = usize::from(form.len - self.len);
        (self.step_ms, self.logged_len) = (form.step_ms, form.len);
        if count > 0 {
            let (least, mut int): (i64, _) = (take(bytes).ok()?, self.last);
            let width = if count > 1 { *bytes.split_off_first().filter(|&&width| width <= 64)? } else { 0 };
            let ints = bits::unpack(bytes, 0, width, count as u64, |above| {
                int = int.wrapping_add(least).wrapping_add_unsigned(above);
                int
            });
            bytes.split_off(..(count * usize::from(width)).div_ceil(8))?;
            self.push(&ints);
        }
        Some(())
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = Self::deserialize(deserializer)?;
        let Self { len, width, ref rises, .. } = packed;
        let is_sound = packed.form_from(0).is_sound()
            && matches!(width, 1 | 2 | 4 | 8)
            && rises.len() == usize::from(len - 1) * usize::from(width);
        is_sound.then_some(packed).ok_or_else(|| D::Error::custom("an open day is malformed"))
    }
}
