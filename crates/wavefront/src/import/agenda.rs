//! Which rows a pass sends, and in which round. These are rules and not lists, since the rows may be any number.

use super::Sheet;
use super::entry::RowKind;
use super::progress::{Extent, Round, Unsent};
use super::record::{Owed, Record};
use super::row::{Row, Standing};
use anyhow::Result;

#[derive(Clone)]
pub struct Agenda {
    /// By [`RowKind`].
    pub unsent: [Unsent; 3],
    /// As it is before the first round.
    pub record: Record,
    /// No row up to this line is owed.
    pub waived_through: Option<u64>,
}

/// A group's round, and its number among all groups.
pub type Position = (Round, u64);

impl Agenda {
    #[inline]
    pub fn round(&self, row: &Row) -> Option<Round> {
        let is_owed = || Some(row.line) > self.waived_through && self.record.owes(row);
        self.unsent[row.kind as usize].round(row).or_else(|| is_owed().then_some(Round::Owed))
    }

    /// The row that stands for a group is sent once, as soon as any that has changed its reading is due.
    #[inline]
    pub fn due(&self, group: &[Row]) -> Option<Round> {
        group.iter().filter(|row| row.standing != Standing::Idle).filter_map(|row| self.round(row)).min()
    }

    pub fn has_new(&self, kind: RowKind) -> bool {
        !self.unsent[kind as usize].is_empty()
    }

    /// What is imported then, by [`RowKind`].
    pub fn after(&self, round: Round) -> [Extent; 3] {
        self.unsent.each_ref().map(|unsent| unsent.after(round))
    }

    pub fn may_have_rows(&self, round: Round) -> bool {
        match round {
            Round::Owed => self.record.owed != Owed::default() && self.after(round) != [Extent::default(); 3],
            Round::Begun => self.after(round) != self.after(Round::Owed),
            Round::Gained => self.after(round) != self.after(Round::Begun),
        }
    }

    pub fn due_count(&self, sheet: &Sheet) -> Result<u64> {
        if self.after(Round::Owed) == [Extent::default(); 3] {
            return Ok(sheet.update_count());
        }
        let (mut groups, mut count) = (sheet.groups()?, 0);
        let is_any = [Round::Owed, Round::Begun, Round::Gained].into_iter().any(|round| self.may_have_rows(round));
        while is_any && let Some(group) = groups.next()? {
            count += u64::from(self.due(group).is_some());
        }
        Ok(count)
    }
}

/// The groups that a pass has sent.
#[derive(Clone)]
pub struct Sent {
    pub agenda: Agenda,
    pub through: Option<Position>,
}

impl Sent {
    pub fn has(&self, group: &[Row], number: u64) -> bool {
        self.agenda.due(group).is_some_and(|round| Some((round, number)) <= self.through)
    }
}
