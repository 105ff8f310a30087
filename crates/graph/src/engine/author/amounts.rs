//! What standard kinds see of their inputs' amounts, and how they pass on their own.

use super::ports::reads::Reads;
use crate::engine::live::{Tallied, Wires};
use crate::engine::plain::Facts;
use crate::storage::store::{Lost, Sample};
use crate::types::piece::{Arrival, Piece};
use crate::{Change, Data, InputView, InputsView, Number, Result, SignalId, Value, Wave};
use std::ops::Range;

impl<'a, T: Data, R: Reads> InputsView<'a, T, R> {
    /// This wave's undated updates of sources and levels, by their wiring, if the list is a `Tally` of ints.
    #[inline]
    pub(crate) fn tallied(&self) -> Tallied {
        self.wires.board.intake.tallied
    }

    /// All else that the wave has changed, cut to the dated wiring.
    #[inline]
    pub(crate) fn pieces(&self) -> &'a [Piece] {
        &self.wires.board.intake.pieces
    }

    /// The same, input by input. One may come several times.
    pub(crate) fn pieces_by_input(&self) -> impl Iterator<Item = (SignalId, &'a [Piece])> + use<'a, T, R> {
        let (intake, mut start) = (&self.wires.board.intake, 0);
        intake.origins.iter().map(move |&(id, end)| (id, &intake.pieces[std::mem::replace(&mut start, end)..end]))
    }

    /// Visits the pieces, and gives the sum of what is tallied.
    #[inline]
    pub(crate) fn take<N: Number>(&self, each: impl FnMut(&'a Piece)) -> N::Sum {
        self.pieces().iter().for_each(each);
        N::sum_of_tally(|| self.tallied().sum).unwrap_or_default()
    }

    /// See [`Facts::pull`].
    pub(crate) fn amounts(&self, times: Range<u64>, each: &mut dyn FnMut(Piece)) -> Lost {
        self.facts().pull(self.facts().reactor(), times, each)
    }

    /// See [`Facts::recall`].
    pub(crate) fn recall(&self, from_ms: u64, each: &mut dyn FnMut(Piece)) -> bool {
        self.facts().recall(self.wires.names.key(), from_ms, each)
    }

    /// This wave's samples that came after their tracks had forgotten their time.
    pub(crate) fn left_out(&self) -> impl Iterator<Item = &'a Change<Value>> + use<'a, T, R> {
        self.wires.board.intake.left_out.iter()
    }

    /// The dials' last readings that do not count. One may come in several waves.
    pub(crate) fn unconfirmed(&self) -> &'a [Sample] {
        &self.wires.board.intake.unconfirmed
    }

    #[inline]
    pub(crate) fn facts(&self) -> Facts<'a> {
        Facts::behind(self.wires).expect("only the present engine runs this kind")
    }

    /// Whether this is the first wave of an edit.
    #[inline]
    pub(crate) fn follows_an_edit(&self) -> bool {
        self.wires.board.is_edit_wave
    }
}

impl<'a, T: Data, R: Reads> InputView<'a, T, R> {
    /// As for a list.
    pub(crate) fn pieces(&self) -> &'a [Piece] {
        &self.board.intake.pieces
    }

    /// `None` under past rules, and for a part of a price.
    #[inline]
    pub(crate) fn facts(&self) -> Option<Facts<'a>> {
        let (board, names) = (self.board, self.names);
        Facts::behind(Wires { board, names, slots: &[], changed: &[], first_edge: 0, has_errors: false })
    }

    pub(crate) fn id(&self) -> Option<SignalId> {
        self.names.key().map(|view| view.id(self.slot)).or_else(|| Some(self.facts()?.id(self.slot)))
    }

    /// Whether it is no running total, so that only its values tell of its growth.
    pub(crate) fn is_level(&self) -> bool {
        self.facts().zip(self.id()).is_none_or(|(facts, id)| !facts.graph().is_total(id))
    }

    /// What [`previous`](Self::previous) would have been by the new definitions, if this wave's edit has moved it.
    pub(crate) fn rebased(&self) -> Option<Result<T>> {
        self.facts().filter(|_| self.names.key().is_none())?.rebased(self.slot).map(T::from_value)
    }
}

impl<P> Wave<'_, P> {
    pub(crate) fn arrival(&self) -> Arrival {
        self.board.has_read_time.set(true);
        Arrival::new(self.moment.number, self.moment.time)
    }

    /// Passes on a part of the reactor's growth, if some reader needs that.
    #[inline]
    pub(crate) fn emit(&self, piece: Piece) {
        if self.is_passing_on() {
            self.board.emitted.borrow_mut().push(piece);
        }
    }

    /// The same for what earlier releases have [misplaced](Facts::misplaced) of it.
    pub(crate) fn emit_misplaced(&self, pieces: impl IntoIterator<Item = Piece>) {
        self.board.misplaced.borrow_mut().extend(pieces);
    }

    /// The same for growth that lies at this wave.
    #[inline]
    pub(crate) fn emit_undated<N: Number>(&self, sum: &N::Sum) {
        if self.is_passing_on() {
            Piece::of_sum::<N>(&Piece::undated(self.arrival(), 0), sum, |piece| self.emit(piece));
        }
    }

    /// See [`InputView::rebased`].
    pub(crate) fn rebase<T: Data>(&self, base: Result<T>) {
        let base = base.and_then(T::into_value).unwrap_or_else(|error| Value::Error(error.to_string().into()));
        self.board.new_base.set(Some(base));
    }
}
