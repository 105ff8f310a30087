//! Lets each holder of tokens give the cells only as much as they get through in good time. The rest of its writes
//! wait aside, so one holder's flood neither makes outputs late nor gets the others refused.

use super::desk::Asked;
use crate::context::Context;
use crate::ingest::admission::Gate;
use crate::ingest::holders::Holder;
use crate::types::timeout::MEMORY_US;
use crate::types::window::Capacity;
use crate::types::{Micros, Wave};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;

/// A holder's writes are to be released by all cells in half as much again as the least time, but within this range.
/// Once that takes a second, all writes are refused.
const RELEASE_US: (Micros, Micros) = (350_000, 900_000);
const UNRELEASED_BYTES_MIN: usize = 16 << 10;

#[derive(Default)]
pub struct Turns {
    accounts: FxHashMap<NonZeroU64, Account>,
    /// None of these is empty.
    aside: BTreeMap<NonZeroU64, VecDeque<Asked>>,
    unreleased: VecDeque<Taken>,
    /// Fewer writes would not help a reactor that is given longer.
    is_suspended: bool,
    swept_us: Micros,
}

#[derive(Default)]
struct Account {
    unreleased_bytes: usize,
    cells: Capacity,
    /// What long links and slow reactors take, however little is written.
    least_us: Micros,
    /// Since when the cells have worked on those.
    moved_us: Micros,
}

struct Taken {
    wave: Wave,
    holder: NonZeroU64,
    bytes: usize,
    /// The holder's unreleased bytes, with these, and since when the cells had worked on them.
    load_bytes: usize,
    since_us: Micros,
}

impl Turns {
    /// Gives the question back if it may go into this wave. Each holder's writes keep their order.
    pub fn take(&mut self, cx: &Context, asked: Asked) -> Option<Asked> {
        let Some(holder) = asked.holder else { return Some(asked) };
        if self.aside.contains_key(&holder) || !self.is_due(cx, holder, &asked) {
            self.aside.entry(holder).or_default().push_back(asked);
            return None;
        }
        Some(self.judge(holder, asked))
    }

    pub fn take_from_aside(&mut self, cx: &Context) -> Option<Asked> {
        let holder = self.next(cx)?;
        let queue = self.aside.get_mut(&holder)?;
        let asked = queue.pop_front()?;
        if queue.is_empty() {
            self.aside.remove(&holder);
        }
        Some(self.judge(holder, asked))
    }

    pub fn next(&self, cx: &Context) -> Option<NonZeroU64> {
        self.aside.iter().find(|&(&holder, queue)| self.is_due(cx, holder, &queue[0])).map(|(&holder, _)| holder)
    }

    /// What has waited long is due for a refusal.
    fn is_due(&self, cx: &Context, holder: NonZeroU64, asked: &Asked) -> bool {
        !asked.has_room || self.has_room(holder) || Gate::LEADER.is_queued(cx, cx.since(asked.since_us))
    }

    fn has_room(&self, holder: NonZeroU64) -> bool {
        let is_within = |it: &Account| it.unreleased_bytes <= it.cells.bytes.max(UNRELEASED_BYTES_MIN);
        self.is_suspended || self.accounts.get(&holder).is_none_or(is_within)
    }

    fn judge(&self, holder: NonZeroU64, mut asked: Asked) -> Asked {
        asked.has_room &= self.has_room(holder);
        asked
    }

    /// So much of a question has gone into this wave.
    pub fn charge(&mut self, cx: &Context, wave: Wave, holder: Holder, bytes: usize) {
        let Some(holder) = holder.filter(|_| bytes > 0) else { return };
        let account = self.accounts.entry(holder).or_default();
        if account.unreleased_bytes == 0 {
            account.moved_us = cx.mono_us();
        }
        account.unreleased_bytes += bytes;
        let (load_bytes, since_us) = (account.unreleased_bytes, account.moved_us);
        self.unreleased.push_back(Taken { wave, holder, bytes, load_bytes, since_us });
    }

    pub fn review(&mut self, cx: &Context, released: Wave, is_on_trial: bool) {
        self.is_suspended = is_on_trial;
        while let Some(taken) = self.unreleased.pop_front_if(|taken| taken.wave <= released) {
            let account = self.accounts.entry(taken.holder).or_default();
            (account.unreleased_bytes, account.moved_us) = (account.unreleased_bytes - taken.bytes, cx.mono_us());
            let (took_us, is_at_minimum) = (cx.since(taken.since_us), account.cells.bytes <= UNRELEASED_BYTES_MIN);
            account.least_us = if is_at_minimum { took_us } else { took_us.min(account.least_us) };
            let target_us = (account.least_us * 3 / 2).clamp(RELEASE_US.0, RELEASE_US.1);
            account.cells = Capacity::shown_by(taken.load_bytes, took_us, target_us);
        }
        if cx.since(self.swept_us) > MEMORY_US {
            self.swept_us = cx.mono_us();
            self.accounts.retain(|_, account| account.unreleased_bytes > 0 || cx.since(account.moved_us) < MEMORY_US);
        }
    }
}
