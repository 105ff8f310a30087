//! What is kept of a keyed or a gathering reactor whose past its inputs' facts do not tell.
//!
//! It belongs to the signal, like a source's series: every engine that holds the part keeps the same.

use super::{Amounts, KeyMap, News};
use crate::engine::{Facts, pieces, widen};
use crate::metering::piece::{Arrival, Original, Phase, Piece, Scalar};
use crate::store::{Lost, Series};
use crate::{Change, Data, Error, ExactSum, Graph, IntSum, KeySpace, Number, Reading, SignalId, Table, Value};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const DAY_MS: u64 = 86_400_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    /// What a group or a user's kind has told, by key and by the end of each amount's [times](Piece::wired_times).
    amounts: Table<(u64, u64), Vec<Entry>>,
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
enum Entry {
    /// The usual case: a dated point or lump of ints.
    Sum {
        length_ms: u64,
        int: i64,
    },
    Piece(Box<Piece>),
    Doubt(Box<Piece>),
}

/// Whether it can be added to others of its window.
fn is_summable(piece: &Piece) -> bool {
    let is_whole_lump = matches!(piece.original, Original::Lump(_)) && piece.window() == (piece.at_ms..piece.until_ms);
    is_whole_lump || piece.is_point()
}

impl Entry {
    fn of(piece: Piece, is_doubt: bool) -> Self {
        match piece.original {
            _ if is_doubt => Self::Doubt(piece.into()),
            Original::Even(Scalar::Int(int)) | Original::Lump(Scalar::Int(int))
                if piece == Piece::lump(piece.window(), int.into()) =>
            {
                Self::Sum { length_ms: piece.to_ms - piece.from_ms, int }
            }
            _ => Self::Piece(piece.into()),
        }
    }

    /// With whether it is a doubt.
    fn piece(&self, end_ms: u64) -> (Piece, bool) {
        match self {
            &Self::Sum { length_ms, int } => (Piece::lump(end_ms - length_ms..end_ms, int.into()), false),
            Self::Piece(piece) => ((**piece).clone(), false),
            Self::Doubt(piece) => ((**piece).clone(), true),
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

    /// Adds the key's amounts that touch these times, uncut.
    pub fn pull(&self, key: u64, times: Range<u64>, out: &mut Amounts) -> Lost {
        let ends = (key, times.start.saturating_add(1))..=(key, times.end.saturating_add(self.length_ms_max));
        for ((_, end_ms), entries) in self.amounts.range(ends) {
            for (piece, is_doubt) in entries.iter().map(|entry| entry.piece(end_ms)) {
                if is_doubt { &mut out.doubts } else { &mut out.pieces }.push(piece.of_key(key));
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
        let runs = news.amounts.runs().flat_map(|run| run.pieces());
        news.amounts.doubts.iter().for_each(|doubt| self.add::<i64>(doubt.clone(), true));
        self.keep(runs.chain(news.amounts.pieces.iter().cloned()).chain(changes), graph, id, arrival);
    }

    /// Adds a wave's amounts.
    pub fn keep(&mut self, pieces: impl Iterator<Item = Piece>, graph: &Graph, id: SignalId, arrival: Arrival) {
        for piece in pieces.filter(|it| !it.is_unknown()) {
            if graph.value_type(id) == f64::TYPE {
                self.add::<f64>(piece, false)
            } else {
                self.add::<i64>(piece, false)
            }
        }
        let retain_ms = graph.retain_ms(id).max(graph.gathered_space(id).map(KeySpace::retain_ms));
        let first_day = arrival.clock_ms().saturating_sub(retain_ms.unwrap_or(u64::MAX)) / DAY_MS;
        if first_day > self.first_day {
            self.expire(first_day, graph.gathers(id));
        }
    }

    fn record(&mut self, news: &News, values: &KeyMap<Value>, facts: Facts) {
        let (arrival, name) = (facts.arrival(), facts.graph().name(facts.reactor()));
        // An edit that makes it a price finds values whose past nobody has kept.
        let begins = !self.values.has_undated() && values.keys().any(|key| news.previous(key) != Some(None));
        if begins {
            self.values.note_gap(arrival.time_ms.min(arrival.clock_ms()));
        }
        let all = values.keys().take_while(|_| begins);
        for key in all.chain(news.changed.iter().map(|&(key, _)| key).filter(|_| !begins)) {
            let value = values.get(key).cloned().unwrap_or_else(|| Error::missing().into_value(name));
            self.values.push_undated(key, value.clone(), arrival);
            self.changes.push(Reading { value, key, at_ms: None }.into());
        }
        self.values.expire(u32::MAX, crate::WaveTime::from(arrival.time_ms));
    }

    /// What is taken back leaves no trace.
    fn add<N: Number>(&mut self, piece: Piece, is_doubt: bool) {
        let (times, key) = (piece.wired_times(), piece.key);
        let piece = Piece { key: 0, via: 0, final_ms: 0, phase: Phase::Now, ..piece };
        self.length_ms_max = self.length_ms_max.max(times.end - times.start);
        let mut entries = self.amounts.get((key, times.end)).unwrap_or_default();
        if is_summable(&piece) {
            let mut sum = piece.sum::<N>();
            entries.retain(|entry| {
                let (other, is_other_doubt) = entry.piece(times.end);
                let is_alike =
                    (other.window(), other.arrival, is_other_doubt) == (piece.window(), piece.arrival, is_doubt);
                (is_alike && is_summable(&other)).then(|| other.add_to::<N>(&mut sum)).is_none()
            });
            if sum != N::Sum::default() {
                sum.products(|value, factor, is_taken_back| {
                    let lump = Piece::lump(piece.window(), value);
                    entries.push(Entry::of(Piece { arrival: piece.arrival, factor, is_taken_back, ..lump }, is_doubt));
                });
            }
        } else {
            let opposite = Entry::of(piece.clone().undone(), is_doubt);
            match entries.iter().position(|entry| *entry == opposite) {
                Some(place) => _ = entries.remove(place),
                None => entries.push(Entry::of(piece, is_doubt)),
            }
        }
        match entries.is_empty() {
            true => self.amounts.remove((key, times.end)),
            false => self.amounts.insert((key, times.end), entries),
        };
    }

    /// A group's sums stay, since each may stand for much later amounts too.
    fn expire(&mut self, first_day: u64, keeps_sums: bool) {
        self.first_day = first_day;
        let stays = |piece: Piece| keeps_sums && piece.is_point() && piece.arrival.is_none();
        let is_old = |((_, end_ms), entries): &((u64, u64), Vec<Entry>)| {
            *end_ms <= first_day * DAY_MS && !entries.iter().all(|entry| stays(entry.piece(*end_ms).0))
        };
        for (place @ (_, end_ms), mut entries) in Vec::from_iter(self.amounts.iter().filter(is_old)) {
            entries.retain(|entry| stays(entry.piece(end_ms).0));
            _ = if entries.is_empty() { self.amounts.remove(place) } else { self.amounts.insert(place, entries) };
            widen(&mut self.lost, Some(0..end_ms), &(0..u64::MAX));
        }
    }
}
