//! Which rows of a file are imported, in a few bytes by which they are found again once it has grown.

use super::Sheet;
use super::entry::RowKind;
use super::row::{Order, Row, Turn};
use super::sort::Sorter;
use anyhow::Result;
use serde::{Deserialize, Serialize};

/// Some rows, all of which go into the hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub rows: u64,
    pub newest_ms: u64,
    hash: u64,
}

/// Tells the rows of an extent from the others among which it was found.
#[derive(Clone, Copy)]
enum Cut {
    Nothing,
    All,
    Through { newest_ms: u64, order: Order, last: Turn },
}

impl Cut {
    #[inline]
    fn has(&self, row: &Row) -> bool {
        match self {
            Self::Nothing => false,
            Self::All => true,
            Self::Through { newest_ms, order, last } => row.time_ms <= *newest_ms && order.turn(row) <= *last,
        }
    }
}

/// The rows of one kind that are in one cut and in none of some others.
#[derive(Clone, Copy)]
struct Among<'a> {
    sheet: &'a Sheet<'a>,
    kind: RowKind,
    within: Cut,
    without: &'a [Cut],
    /// Of the first cut.
    extent: Extent,
}

impl Extent {
    #[inline]
    pub fn add(&mut self, row: &Row) {
        *self = self.and(Self { rows: 1, newest_ms: row.time_ms, hash: row.hash });
    }

    #[inline]
    fn and(self, Self { rows, newest_ms, hash }: Self) -> Self {
        let (rows, hash) = (self.rows.wrapping_add(rows), self.hash.wrapping_add(hash));
        Self { rows, newest_ms: self.newest_ms.max(newest_ms), hash }
    }

    /// Of the rows up to its time, its own must be the first as they are sent, or in one of the other orders.
    fn find(self, among: Among, other_orders: &[Order]) -> Result<Option<Cut>> {
        let Among { sheet, kind, within, without, extent } = among;
        match without {
            _ if self == Self::default() => return Ok(Some(Cut::Nothing)),
            [] | [Cut::Nothing] if self == extent => return Ok(Some(Cut::All)),
            _ if self.rows >= extent.rows || sheet.times(kind).first() > Some(self.newest_ms) => return Ok(None),
            _ => {}
        }
        let newest_ms = self.newest_ms;
        let may_be_own = |row: &Row| {
            row.kind == kind && row.time_ms <= newest_ms && within.has(row) && !without.iter().any(|cut| cut.has(row))
        };
        let (mut rows, mut first) = (sheet.rows.cursor()?, Self::default());
        while first.rows <= self.rows {
            let Some(row) = rows.next()? else { return Ok(None) };
            if may_be_own(row) {
                first.add(row);
                if first == self {
                    return Ok(Some(Cut::Through { newest_ms, order: Order::Sending, last: Order::Sending.turn(row) }));
                }
            }
        }
        for &order in other_orders {
            if let Some(last) = self.last_turn(sheet, order, may_be_own)? {
                return Ok(Some(Cut::Through { newest_ms, order, last }));
            }
        }
        Ok(None)
    }

    /// That of its last row, if its rows are the first in this order.
    fn last_turn(self, sheet: &Sheet, order: Order, may_be_own: impl Fn(&Row) -> bool) -> Result<Option<Turn>> {
        let (mut first, mut others) = (Self::default(), Sorter::default());
        sheet.rows.scan(|row| match (order, order.turn(row)) {
            _ if !may_be_own(row) => {}
            (Order::Time, _) if row.time_ms < self.newest_ms => first.add(row),
            (_, [a, b, c, d, e, f, g]) => others.push([a, b, c, d, e, f, g, row.time_ms, row.hash]),
        })?;
        let others = others.finish()?;
        let mut others = others.cursor()?;
        while first.rows < self.rows
            && let Some(&[turn @ .., newest_ms, hash]) = others.next()?
        {
            first = first.and(Self { rows: 1, newest_ms, hash });
            if first == self {
                return Ok(Some(turn));
            }
        }
        Ok(None)
    }
}

/// How far the rows of one kind are imported.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// The file, as the last run that ended had it.
    done: Extent,
    /// The file, as the last run that began had it. It is finished first, so that late rows move none that were sent.
    aim: Extent,
    /// What has been sent of that. A run that sends in another order, as with `--play`, begins another part.
    sent: Vec<Extent>,
}

/// A run sends its rows in these rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Round {
    /// Those that were sent before, and may not count.
    Owed,
    /// Those that an interrupted run has left.
    Begun,
    Gained,
}

/// The rows of one kind that are not imported yet.
#[derive(Clone)]
pub struct Unsent {
    aim: Cut,
    imported: Vec<Cut>,
    /// What is imported after each [`Round`].
    after: [Extent; 3],
}

impl Unsent {
    pub fn all(sheet: &Sheet, kind: RowKind) -> Self {
        let after = [Extent::default(), Extent::default(), sheet.extent(kind)];
        Self { aim: Cut::Nothing, imported: Vec::new(), after }
    }

    /// `None` if it is imported.
    #[inline]
    pub fn round(&self, row: &Row) -> Option<Round> {
        match self.aim.has(row) {
            true => (!self.imported.iter().any(|cut| cut.has(row))).then_some(Round::Begun),
            false => Some(Round::Gained),
        }
    }

    pub fn after(&self, round: Round) -> Extent {
        self.after[round as usize]
    }

    pub fn is_empty(&self) -> bool {
        self.after(Round::Owed) == self.after(Round::Gained)
    }
}

impl Progress {
    /// `aim` includes the others.
    pub fn new(done: Extent, sent: Extent, aim: Extent) -> Self {
        let mut progress = Self { done, aim, sent: Vec::new() };
        progress.advance(sent);
        progress
    }

    pub fn rows(&self) -> u64 {
        self.imported().rows
    }

    /// `None` if the file does not have the imported rows. Those that were not sent may have been edited.
    pub fn unsent(&self, sheet: &Sheet, kind: RowKind) -> Result<Option<Unsent>> {
        let mut orders = vec![Order::Time, Order::File];
        orders.extend(sheet.has(RowKind::Undated).then_some(Order::Undated));
        let mut among = Among { sheet, kind, within: Cut::All, without: &[], extent: sheet.extent(kind) };
        match self.aim.find(among, &orders)? {
            Some(aim) => (among.within, among.extent) = (aim, self.aim),
            None if self.done == self.aim => return Ok(None),
            None => {}
        }
        let Some(done) = self.done.find(among, &orders)? else { return Ok(None) };
        let mut imported = vec![done];
        orders.extend(sheet.summary.has_keyed.then_some(Order::OtherSending));
        for part in &self.sent {
            let Some(cut) = part.find(Among { without: &imported, ..among }, &orders)? else { return Ok(None) };
            imported.push(cut);
        }
        Ok(Some(Unsent { aim: among.within, imported, after: [self.imported(), among.extent, sheet.extent(kind)] }))
    }

    /// Comes before a run advances it.
    pub fn resume(&mut self, unsent: &Unsent) {
        let is_in_order =
            matches!(unsent.imported[..], [.., Cut::Nothing | Cut::Through { order: Order::Sending, .. }]);
        if !is_in_order && !self.sent.is_empty() {
            self.sent.push(Extent::default());
        }
    }

    pub fn aim_at(&mut self, aim: Extent) {
        self.aim = aim;
        self.advance(Extent::default());
    }

    pub fn advance(&mut self, rows: Extent) {
        match self.sent.last_mut() {
            Some(last) => *last = last.and(rows),
            None => self.sent.push(rows),
        }
        if self.imported() == self.aim {
            (self.done, self.sent) = (self.aim, Vec::new());
        }
    }

    fn imported(&self) -> Extent {
        self.sent.iter().copied().fold(self.done, Extent::and)
    }
}
