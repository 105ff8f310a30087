//! A list that also tells what it was before this wave. It lets the oracle leave alone what a wave has not touched.

/// Which facts a result is worked out from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scope {
    /// Those of this wave.
    All,
    /// Those of the wave before.
    Old,
    /// What has come and gone in between. It serves only where a result is a sum over the facts.
    News,
}

/// As `partition_point`, but quick if the answer is near the end.
#[inline]
pub fn count_early<T>(items: &[T], is_early: impl Fn(&T) -> bool) -> usize {
    let late = items.iter().rev().take(4).position(&is_early);
    late.map_or_else(|| items.partition_point(is_early), |late| items.len() - late)
}

#[derive(Clone)]
pub struct Revised<T> {
    items: Vec<T>,
    /// The old list is so many of `items`, and then `old_tail`.
    same: usize,
    old_tail: Vec<T>,
}

impl<T> Default for Revised<T> {
    fn default() -> Self {
        Self { items: Vec::new(), same: 0, old_tail: Vec::new() }
    }
}

impl<T: Clone + PartialEq> Revised<T> {
    pub fn items(&self) -> &[T] {
        &self.items
    }

    /// How many at its start are as they were.
    pub fn untouched(&self) -> usize {
        self.same
    }

    /// The caller leaves the items before this one alone.
    pub fn edit_from(&mut self, first: usize) -> &mut Vec<T> {
        if first < self.same {
            self.old_tail.splice(..0, self.items[first..self.same].iter().cloned());
            self.same = first;
        }
        &mut self.items
    }

    pub fn push(&mut self, item: T) {
        self.items.push(item);
    }

    pub fn truncate(&mut self, len: usize) {
        self.edit_from(len).truncate(len);
    }

    pub fn end_wave(&mut self) {
        (self.same, self.old_tail) = (self.items.len(), Vec::new());
    }

    /// The old list or the present one, in two runs.
    pub fn runs(&self, scope: Scope) -> [&[T]; 2] {
        if scope == Scope::Old { [&self.items[..self.same], &self.old_tail] } else { [&self.items, &[]] }
    }

    /// Gives each item, and whether it is gone. It may skip a first stretch of which `is_early` holds.
    #[inline]
    pub fn each(&self, scope: Scope, is_early: impl Fn(&T) -> bool, mut each: impl FnMut(&T, bool)) {
        if scope != Scope::News {
            let runs = self.runs(scope).map(|run| &run[count_early(run, &is_early)..]);
            return runs.into_iter().flatten().for_each(|item| each(item, false));
        }
        // An item that is given both as gone and as new does no harm, so equal ones are looked for only nearby.
        let mut old = &self.old_tail[..];
        for item in &self.items[self.same..] {
            match old.iter().take(4).position(|old| old == item) {
                Some(place) => {
                    old[..place].iter().for_each(|gone| each(gone, true));
                    old = &old[place + 1..];
                }
                None => each(item, false),
            }
        }
        old.iter().for_each(|gone| each(gone, true));
    }
}
