//! What is kept of a keyed or a gathering reactor whose past its inputs' facts do not tell.
//!
//! It belongs to the signal, like a source's series: every engine that holds the part keeps the same.

use super::{KeyMap, News, Run, Shape};
use crate::engine::metering::batches::Batches;
use crate::engine::plain::{Facts, pieces, widen};
use crate::storage::store::{Lost, Series};
use crate::types::piece::{Original, Phase, Piece, Scalar};
use crate::{
    Change, Data, Error, ExactSum, Graph, IntSum, KeySpace, Number, Reading, RuleSet, SignalId, Table, Value, WaveTime,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

const DAY_MS: u64 = 86_400_000;
/// No amount ends at 0, so the [skew](Ledger::skew_ms) is kept there as a length. Version 4 had no field for it.
const SKEW: (u64, u64) = (0, 0);
/// So many of each key may wait to be stored. Version 5 stores them as soon as any table would.
const RECENT_SUMS: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// What a group or a user's kind has told, by key and [slot].
    amounts: Table<(u64, u64), Vec<LedgerEntry>>,
    length_ms_max: u64,
    /// What lay before this day has expired.
    first_day: u64,
    lost: Option<Range<u64>>,
    /// Of a total that divides.
    numerators: KeyMap<IntSum>,
    /// Of a price that goes by the waves,
    pub(super) values: Series,
    /// with what the open wave has added to those.
    #[serde(skip)]
    pub(super) changes: Vec<Change<Value>>,
    first_day_of_values: u64,
    #[serde(skip)]
    keeps: Keeps,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Keeps {
    amounts: bool,
    numerators: bool,
    values: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum LedgerEntry {
    /// The usual case: a dated point or lump of ints.
    Sum {
        length_ms: u64,
        int: i64,
    },
    Piece {
        piece: Box<Piece>,
        is_doubt: bool,
        count: u64,
    },
}

/// Many keys of a group may have amounts that end together. So a slot is the end of an amount's
/// [times](Piece::wired_times), and then a hash of the amount, or 0 for sums.
fn slot(end_ms: u64, hash: u16) -> u64 {
    end_ms.min(u64::MAX >> u16::BITS) << u16::BITS | u64::from(hash)
}

/// Whether it can be added to others of its window. One that names its meter is priced by itself, which rounds floats.
fn is_summable(piece: &Piece) -> bool {
    let is_whole_lump = matches!(piece.original, Original::Lump(_)) && piece.window() == (piece.at_ms..piece.until_ms);
    piece.via == 0 && (is_whole_lump || piece.is_point())
}

impl LedgerEntry {
    fn of(piece: Piece, is_doubt: bool) -> Self {
        match piece.original {
            Original::Even(Scalar::Int(int)) | Original::Lump(Scalar::Int(int))
                if !is_doubt
                    && piece.to_ms <= crate::limits::AT_MS_MAX
                    && piece == Piece::lump(piece.window(), int.into()) =>
            {
                Self::Sum { length_ms: piece.to_ms - piece.from_ms, int }
            }
            _ => Self::Piece { piece: piece.into(), is_doubt, count: 1 },
        }
    }

    /// With whether it is a doubt, and how many like it there are.
    fn piece(&self, slot: u64) -> (Piece, bool, u64) {
        let end_ms = slot >> u16::BITS;
        match *self {
            Self::Sum { length_ms, int } => (Piece::lump(end_ms - length_ms..end_ms, int.into()), false, 1),
            Self::Piece { ref piece, is_doubt, count } => ((**piece).clone(), is_doubt, count),
        }
    }
}

impl Ledger {
    /// `None` if the graph needs none of this signal.
    pub fn start(kept: Option<Box<Self>>, graph: &Graph, id: SignalId) -> Option<Box<Self>> {
        if graph.is_source(id) {
            return None;
        }
        let amounts = (graph.gathers(id) && graph.is_total(id)) || graph.keeps_series(id);
        let keeps = Keeps { amounts, numerators: graph.divides(id), values: graph.is_price_by_waves(id) };
        (keeps != Keeps::default()).then(|| Box::new(Self { keeps, ..*kept.unwrap_or_default() }))
    }

    pub fn numerator(&self, key: u64) -> IntSum {
        self.numerators.get(key).copied().unwrap_or_default()
    }

    /// The most by which the clocks and wave time were apart in an undated amount of any key.
    pub fn skew_ms(&self) -> u64 {
        if let Some(&[LedgerEntry::Sum { length_ms, .. }]) = self.amounts.get(SKEW).as_deref() { length_ms } else { 0 }
    }

    /// Adds the key's amounts that touch these times, uncut.
    pub fn pull(&self, key: u64, times: Range<u64>, out: &mut Batches) -> Lost {
        self.each_kept(key, times, |piece, is_doubt| {
            if is_doubt { &mut out.doubts } else { &mut out.pieces }.push(piece);
            out.spill();
        })
    }

    /// Visits those of a plain signal, which passes on no doubts.
    pub fn each_plain(&self, times: Range<u64>, each: &mut dyn FnMut(Piece)) -> Lost {
        self.each_kept(0, times, |piece, is_doubt| _ = (!is_doubt).then(|| each(piece)))
    }

    /// Gives each with whether it is a doubt.
    fn each_kept(&self, key: u64, times: Range<u64>, mut each: impl FnMut(Piece, bool)) -> Lost {
        let last = slot(times.end.saturating_add(self.length_ms_max), u16::MAX);
        for ((_, slot), entries) in self.amounts.range((key, slot(times.start.saturating_add(1), 0))..=(key, last)) {
            for (piece, is_doubt, count) in entries.iter().map(|entry| entry.piece(slot)) {
                std::iter::repeat_n(piece.of_key(key), count as usize).for_each(|piece| each(piece, is_doubt));
            }
        }
        Lost { dated: self.lost.clone(), undated: None }
    }

    pub(super) fn follow(&mut self, news: &News, values: &KeyMap<Value>, facts: Facts) {
        let (graph, id, arrival) = (facts.graph(), facts.reactor(), facts.arrival());
        news.amounts.numerators.iter().for_each(|&(key, sum)| _ = self.numerators.insert(key, sum));
        if self.keeps.values && (!news.changed.is_empty() || facts.is_edit_wave()) {
            self.record(news, values, facts);
        }
        if !self.keeps.amounts || !news.has_dated() {
            return;
        }
        let changes = news.changes.iter().flat_map(|change| pieces::of_change(change, arrival));
        news.amounts.doubts.iter().for_each(|doubt| self.add::<i64>(doubt.clone(), true));
        let has_ints = graph.value_type(id) != f64::TYPE;
        // Wave after wave adds to the same few sums of each group.
        let room = if graph.rule_set() >= RuleSet::Six { RECENT_SUMS * values.len() } else { 0 };
        let runs = Vec::from_iter(news.amounts.runs().filter(|&run| !(has_ints && self.add_int(run, room))));
        let runs = runs.into_iter().flat_map(Run::pieces);
        self.keep(
            runs.chain(news.amounts.pieces.iter().cloned()).chain(changes),
            graph,
            id,
            (arrival.wave, facts.time()),
        );
    }

    /// Adds a wave's amounts.
    pub fn keep(
        &mut self,
        pieces: impl Iterator<Item = Piece>,
        graph: &Graph,
        id: SignalId,
        (wave, time): (u64, WaveTime),
    ) {
        for piece in pieces.filter(|it| !it.is_unknown()) {
            let skew_ms = piece.arrival.map_or(0, |it| it.behind_ms.unsigned_abs());
            if skew_ms > 0 && skew_ms > self.skew_ms() && graph.rule_set() >= RuleSet::Five {
                self.amounts.insert(SKEW, vec![LedgerEntry::Sum { length_ms: skew_ms, int: 0 }]);
            }
            if graph.value_type(id) == f64::TYPE {
                self.add::<f64>(piece, false)
            } else {
                self.add::<i64>(piece, false)
            }
        }
        let retain_ms = graph.retain_ms(id).max(graph.gathered_space(id).map(KeySpace::retain_ms));
        let first_day = time.clock_ms().saturating_sub(retain_ms.unwrap_or(u64::MAX)) / DAY_MS;
        // Readers have yet to pull what an edit has stated again, or what the prices that fall due after a gap hold for.
        let is_pulled = (graph.edit_wave() == Some(wave) && graph.rule_set() >= RuleSet::Six)
            || (time.outage_ms > 0 && graph.rule_set() >= RuleSet::Seven);
        if first_day > self.first_day && !is_pulled {
            self.expire(first_day, graph.gathers(id));
        }
    }

    fn record(&mut self, news: &News, values: &KeyMap<Value>, facts: Facts) {
        let (arrival, name) = (facts.arrival(), facts.graph().name(facts.reactor()));
        // An edit that makes it a price finds values whose past nobody has kept.
        let begins = !self.values.has_undated() && values.unordered().any(|(key, _)| news.previous(key) != Some(None));
        if begins {
            self.values.note_gap(arrival.known_from_ms(facts.graph().rule_set()));
        }
        let all = values.keys_if(begins);
        for key in all.chain(news.changed.iter().map(|&(key, _)| key).filter(|_| !begins)) {
            let value = values.get(key).cloned().unwrap_or_else(|| Error::missing().into_value(name));
            self.values.push_undated(key, value.clone(), arrival);
            self.changes.push(Reading { value, key, at_ms: None }.into());
        }
        self.values.expire(u32::MAX, arrival.time_ms);
        let first_day =
            arrival.clock_ms().saturating_sub(facts.graph().retain_ms(facts.reactor()).unwrap_or(u64::MAX)) / DAY_MS;
        if first_day > self.first_day_of_values {
            self.first_day_of_values = first_day;
            self.values.expire_before(first_day * DAY_MS, arrival.time_ms.into());
        }
    }

    /// The usual case of [`add`](Self::add): a group's sum, where it has at most one such. Tells whether it applies.
    fn add_int(&mut self, run: Run, room: usize) -> bool {
        let Run { key, start_ms, shape: Shape::Point, is_taken_back: false, ints: &[more], .. } = run else {
            return false;
        };
        let (place, sum) = ((key, slot(start_ms + 1, 0)), |int| LedgerEntry::Sum { length_ms: 1, int });
        let add = |entries: &mut Vec<LedgerEntry>| match entries[..] {
            [] => {
                entries.push(sum(more));
                true
            }
            [LedgerEntry::Sum { length_ms: 1, int }] => {
                int.checked_add(more).filter(|&int| int != 0).map(|int| entries[0] = sum(int)).is_some()
            }
            _ => false,
        };
        self.length_ms_max = self.length_ms_max.max(1);
        more != 0 && start_ms < crate::limits::AT_MS_MAX && self.amounts.update_with_room(place, room, add)
    }

    /// What is taken back leaves no trace.
    fn add<N: Number>(&mut self, piece: Piece, is_doubt: bool) {
        let (times, key, is_sum) = (piece.wired_times(), piece.key, is_summable(&piece));
        let piece = Piece { key: 0, via: 0, final_ms: 0, phase: Phase::Now, ..piece };
        self.length_ms_max = self.length_ms_max.max(times.end - times.start);
        let unsigned = |piece: &Piece| Piece { is_taken_back: false, ..piece.clone() };
        let hash = || (xxh3_64(&postcard::to_stdvec(&unsigned(&piece)).expect("numbers encode")) as u16).max(1);
        let slot = slot(times.end, if is_sum { 0 } else { hash() });
        let mut entries = self.amounts.get((key, slot)).unwrap_or_default();
        if is_sum {
            let mut sum = piece.sum::<N>();
            entries.retain(|entry| {
                let (other, is_other_doubt, _) = entry.piece(slot);
                let is_alike =
                    (other.window(), other.arrival, is_other_doubt) == (piece.window(), piece.arrival, is_doubt);
                is_alike.then(|| other.add_to::<N>(&mut sum)).is_none()
            });
            if sum != N::Sum::default() {
                sum.products(|value, factor, is_taken_back| {
                    let lump = Piece::lump(piece.window(), value);
                    entries.push(LedgerEntry::of(
                        Piece { arrival: piece.arrival, factor, is_taken_back, ..lump },
                        is_doubt,
                    ));
                });
            }
        } else {
            let signed = |piece: &Piece, count: u64| if piece.is_taken_back { -(count as i64) } else { count as i64 };
            let mut count = signed(&piece, 1);
            entries.retain(|entry| {
                let (other, is_other_doubt, more) = entry.piece(slot);
                let is_alike = (unsigned(&other), is_other_doubt) == (unsigned(&piece), is_doubt);
                is_alike.then(|| count += signed(&other, more)).is_none()
            });
            let piece = Piece { is_taken_back: count < 0, ..piece }.into();
            entries.extend((count != 0).then_some(LedgerEntry::Piece { piece, is_doubt, count: count.unsigned_abs() }));
        }
        match entries.is_empty() {
            true => self.amounts.remove((key, slot)),
            false => self.amounts.insert((key, slot), entries),
        };
    }

    /// A group's dated sums stay, since each may stand for much later amounts too.
    fn expire(&mut self, first_day: u64, keeps_sums: bool) {
        self.first_day = first_day;
        let stays =
            |entry: &LedgerEntry, slot: u64| keeps_sums && slot as u16 == 0 && entry.piece(slot).0.arrival.is_none();
        let is_old = |((_, slot), entries): &((u64, u64), Vec<LedgerEntry>)| {
            (1..=first_day * DAY_MS).contains(&(slot >> u16::BITS)) && !entries.iter().all(|entry| stays(entry, *slot))
        };
        for (place @ (_, slot), mut entries) in Vec::from_iter(self.amounts.iter().filter(is_old)) {
            entries.retain(|entry| stays(entry, slot));
            _ = if entries.is_empty() { self.amounts.remove(place) } else { self.amounts.insert(place, entries) };
            widen(&mut self.lost, Some(0..slot >> u16::BITS), &(0..u64::MAX));
        }
    }
}
