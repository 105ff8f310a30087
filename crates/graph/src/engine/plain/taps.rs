//! The dated wiring of an input, in the form in which the engine applies it to amounts.

use crate::storage::store::Sample;
use crate::types::piece::{Piece, Scalar};
use crate::{Data, Feed, Graph, SignalId, Tracking, Wire};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Which of a signal's amounts are meant.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Supply {
    /// A source's updates, or what a reactor passes on.
    Own,
    /// A reactor's new values.
    Values,
    Track(Tracking),
}

/// One listing of an input, for one stretch of time.
#[derive(Clone, PartialEq)]
pub(crate) struct Tap {
    pub supply: Supply,
    pub dated: Range<u64>,
    /// An undated amount goes by its wave's time, which never falls.
    pub undated: Range<u64>,
    pub factor: Option<Scalar>,
    /// A hash of the input's name, if the reader must tell meters apart, or else 0.
    pub via: u64,
}

/// What an edge carries.
#[derive(PartialEq)]
pub(crate) struct Feeding {
    pub taps: Vec<Tap>,
    pub form: TapForm,
    /// The reader has no right value once dated readings move this input.
    pub is_fragile: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TapForm {
    /// This wave's undated ints as a sum, and all else as pieces.
    Tallied,
    Pieces,
    /// For a user's kind, which sees the input's changes as often as it now lists it.
    Amends {
        listed: u32,
    },
    /// Only that the input has news.
    Nothing,
}

impl Tap {
    /// A listing for all times, with no weight.
    pub fn timeless(graph: &Graph, reader: SignalId, input: SignalId, tracking: Option<Tracking>) -> Self {
        let supply = match (tracking, graph.feed(reader, input)) {
            (Some(tracking), _) => Supply::Track(tracking),
            (None, Feed::Values) => Supply::Values,
            (None, _) => Supply::Own,
        };
        let is_told = graph.has_increments(reader) || graph.setup(reader).kind.traits.goes_by_meter;
        let via = if is_told { xxh3_64(graph.name(input).as_bytes()) } else { 0 };
        Self { supply, dated: 0..u64::MAX, undated: 0..u64::MAX, factor: None, via }
    }

    pub fn of(graph: &Graph, reader: SignalId, wire: &Wire) -> Self {
        let (dated, undated, factor) = (wire.from_ms..wire.until_ms, wire.undated.clone(), factor(graph, reader, wire));
        Self { dated, undated, factor, ..Self::timeless(graph, reader, wire.input, wire.tracking) }
    }

    pub fn is_timeless(&self) -> bool {
        self.dated == (0..u64::MAX) && self.undated == self.dated
    }

    /// The part of an amount that it lets through.
    pub fn part(&self, piece: &Piece) -> Option<Piece> {
        let times = if piece.arrival.is_some() { &self.undated } else { &self.dated };
        piece.wired_in(times.clone()).map(|part| self.weighed(part))
    }

    /// The whole update, if both the piece and the tap hold its date.
    pub fn whole(&self, piece: &Piece) -> Option<Piece> {
        if piece.arrival.is_some() {
            return self.part(piece);
        }
        let date_ms = if piece.is_rise { piece.until_ms - 1 } else { piece.at_ms };
        (piece.window().contains(&date_ms) && self.dated.contains(&date_ms) && !piece.is_unknown())
            .then(|| self.weighed(Piece { from_ms: piece.at_ms, to_ms: piece.until_ms, ..piece.clone() }))
    }

    /// Whether it holds at the sample's time.
    pub fn holds(&self, sample: &Sample) -> bool {
        if sample.arrival.is_some() { &self.undated } else { &self.dated }.contains(&sample.time_ms)
    }

    fn weighed(&self, mut piece: Piece) -> Piece {
        piece.via ^= self.via;
        match self.factor {
            Some(factor) => piece.times(factor),
            None => piece,
        }
    }
}

/// Ints are divided later, by a [`Quotient`](crate::engine::metering::quotient::Quotient).
fn factor(graph: &Graph, reader: SignalId, wire: &Wire) -> Option<Scalar> {
    let traits = graph.setup(reader).kind.traits;
    // A `sum` may have the past weights of a `linear` that it has replaced.
    let weight = Scalar::of_value(&wire.weight).filter(|&it| traits.weights.is_some() || it != Scalar::Int(1))?;
    if graph.value_type(reader) != f64::TYPE {
        return Some(weight).filter(|weight| *weight != Scalar::Int(1));
    }
    let params = serde_json::from_str::<serde_json::Value>(&wire.params).unwrap_or_default();
    let divisor = traits.divisor.and_then(|name| params.get(name)?.as_f64());
    Some(Scalar::Float(weight.to_float() / divisor.unwrap_or(1.0)))
}

/// Whether each present input counts once, for all times.
pub(super) fn is_wired_plainly(graph: &Graph, reader: SignalId) -> bool {
    graph.dated().is_timeless(reader) && graph.setup(reader).kind.traits.weights.is_none()
}

/// Those of all a reactor's wires, each with its input. A bill asks in every wave that has a reading of its own millisecond.
pub(super) fn all_taps(graph: &Graph, reader: SignalId) -> Vec<(SignalId, Tap)> {
    let by_wires =
        || Vec::from_iter(graph.dated().wires(reader).iter().map(|it| (it.input, Tap::of(graph, reader, it))));
    if !graph.has_dated_wiring(reader) || !is_wired_plainly(graph, reader) {
        return by_wires();
    }
    let setup = graph.setup(reader);
    let (tracking, seated) =
        (setup.recipe.tracking(), graph.ported(reader).filter(|(_, port)| setup.takes_amounts(port)));
    let mut taps = Vec::from_iter(seated.map(|(input, _)| (input, Tap::timeless(graph, reader, input, tracking))));
    taps.sort_by_key(|&(input, _)| input);
    debug_assert!(taps == by_wires(), "{} has other wires than its inputs", graph.name(reader));
    taps
}

/// The taps of one input among a reactor's wires, which are sorted by input.
pub(crate) fn taps_of(graph: &Graph, reader: SignalId, wires: &[Wire], input: SignalId) -> Vec<Tap> {
    let own = wires[wires.partition_point(|wire| wire.input < input)..].iter().take_while(|wire| wire.input == input);
    own.map(|wire| Tap::of(graph, reader, wire)).collect()
}
