//! Keeps room on the disks for the checkpoint that frees them.
//!
//! Nothing after the floor can be deleted, and only a *whole* checkpoint, which writes all state again, is sure to raise
//! it. So any other checkpoint, and a change of the graph, may write only what leaves room for a whole one. So may
//! the log. And nothing at all may take the room of a named sink's history, or the last of a disk.

/// A state of less than this part of a disk cannot take much room between two reports.
pub(super) const SMALL_PART: usize = 16;
/// A writer need not ask for its share of this part of an allowance.
const UNASKED_PART: usize = 32;
/// These parts of a disk stay empty for waves without writes, and for elections. Writes stop at the first. Checkpoints
/// stop at the second if a sink's history is at stake, and else at the third.
pub(super) const LAST_PARTS: [usize; 3] = [16, 32, 64];

/// What the disks have, counted in bytes of state.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// So many of those take one byte of a disk.
    pub k: usize,
    /// The last size that is known, and what it may have gained since.
    pub state: usize,
    pub(super) growth: usize,
    /// What the state takes of this room with all members there. While some are away or failing, each of the rest gets more.
    pub(super) usual: usize,
    /// What a checkpoint takes in the log itself.
    pub(super) top: usize,
    pub(super) usable: usize,
    /// What is empty, or holds only history. And that without what named sinks are owed, if any is.
    pub free: usize,
    pub spare: Option<usize>,
    /// No old state is written again before members return.
    pub(super) is_put_off: bool,
}

impl Space {
    pub(super) const AMPLE: Self = Self {
        k: 1,
        state: 0,
        growth: 0,
        usual: 0,
        top: 0,
        usable: usize::MAX,
        free: usize::MAX,
        spare: None,
        is_put_off: false,
    };

    /// As it would be once no named sink is behind.
    pub fn without_sinks(self) -> Self {
        Self { spare: None, ..self }
    }

    /// What no checkpoint may exceed.
    pub fn for_checkpoint(self) -> usize {
        let spare = self.spare.map_or(usize::MAX, |spare| spare.saturating_sub(self.usable / LAST_PARTS[1]));
        spare.min(self.free.saturating_sub(self.usable / LAST_PARTS[2])).saturating_sub(self.top)
    }

    /// Whether so many checkpoints fit into the log beside what named sinks are owed. Each may be saved again by the next leader.
    pub fn fits_tops(self, count: usize) -> bool {
        self.spare.is_none_or(|spare| spare >= (count + 1) * self.top + self.usable / LAST_PARTS[0])
    }

    /// Whether not even one has room there.
    pub fn overruns_sinks(self) -> bool {
        self.spare.is_some_and(|spare| spare < self.top)
    }

    /// Whether a checkpoint fits that asks for so much.
    pub fn fits(self, bytes: usize) -> bool {
        Allowance::new(self.for_checkpoint()).covers(bytes)
    }

    /// Whether a whole one may be taken now.
    pub fn fits_whole(self) -> bool {
        !self.is_put_off && self.state <= self.for_checkpoint()
    }

    /// Whether room is kept for a whole checkpoint. That is so for as long as one fits.
    pub fn keeps_room(self) -> bool {
        self.without_sinks().fits_whole()
    }

    /// Whether a whole checkpoint fits only once more members take their shares.
    pub fn awaits_members(self) -> bool {
        self.is_put_off || (!self.keeps_room() && self.usual < self.state)
    }

    /// What writes may add to the log, beside a checkpoint that has been allowed so much and may be a whole one.
    pub fn for_log(self, drawn: usize, is_whole: bool) -> usize {
        let (state, last) = (self.state + self.growth, self.usable / LAST_PARTS[0] + self.top);
        let (whole, beside_next) = match self.awaits_members() {
            true => ((self.usual / 4 * 5).max(last), usize::MAX),
            // The state that it writes must fit twice too, or that checkpoint would be the last.
            false => (state + last, self.usable.saturating_sub(2 * state + last)),
        };
        let kept = if is_whole { whole.max(drawn + last) } else { whole + drawn };
        let beside_sinks = self.spare.map_or(usize::MAX, |spare| spare.saturating_sub(drawn + last));
        self.free.saturating_sub(kept).min(beside_next).min(beside_sinks)
    }

    /// What checkpoints and the log may take before a whole checkpoint is due. The disks keep a margin too, for a state
    /// that grows and for a checkpoint that is given up.
    pub fn slack(self) -> usize {
        let for_log = self.without_sinks().for_log(0, false);
        if self.awaits_members() {
            return for_log;
        } else if !self.keeps_room() {
            return usize::MAX;
        }
        let spare = self.usable.saturating_sub(2 * self.state);
        // A quarter of the state between whole checkpoints is the rate of renewal on any crowded disk.
        let margin = (spare - (spare / 2).min(self.state / 4)).min(self.state / 4 * 5);
        self.free.saturating_sub(self.state + margin).min(for_log)
    }

    /// Whether it is too little to renew the state bit by bit. That frees nothing before its end.
    pub fn is_tight(self) -> bool {
        self.slack() < self.state
    }

    /// What a change of the graph may write. A small one is possible on any disks.
    pub fn for_change(self) -> usize {
        let whole = if self.is_put_off { self.usual } else { self.state };
        self.free.saturating_sub(whole / 8 * 9).max(self.free / SMALL_PART).min(self.for_checkpoint())
    }

    /// What a checkpoint may write while the disks are full of a named sink's history. A larger one waits for the sink.
    pub fn beside_sink_backlog(self) -> usize {
        self.usable / (2 * SMALL_PART)
    }

    /// Whether a whole checkpoint fits, and would free more than a little.
    pub fn has_garbage(self) -> bool {
        self.state > 0 && self.fits_whole() && self.usable - self.free > self.state / 8 * 9
    }
}

/// What one checkpoint may yet write into blobs, with the change of the graph that it is for.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    bytes: usize,
    left: usize,
    pub drawn: usize,
}

impl Allowance {
    pub fn new(bytes: usize) -> Self {
        // Both the cells and the transfers have a part that they do not ask for.
        Self { bytes, left: bytes - bytes / UNASKED_PART * 2, drawn: 0 }
    }

    /// Every writer asks, so that all of it can be used.
    pub fn exact(bytes: usize) -> Self {
        Self { bytes: 0, left: bytes, drawn: 0 }
    }

    /// What each of so many writers may write without asking.
    pub fn unasked(self, writers: usize) -> usize {
        self.bytes / UNASKED_PART / writers.max(1)
    }

    pub fn covers(self, bytes: usize) -> bool {
        bytes <= self.left
    }

    /// Takes nothing if less is left.
    pub fn draw(&mut self, bytes: usize) -> bool {
        self.left.checked_sub(bytes).map(|left| (self.left, self.drawn) = (left, self.drawn + bytes)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_overruns_a_sink_only_once_writes_are_refused_for_it() {
        let space = |spare| Space { top: 18_886, usable: 249_600, free: 183_864, spare, ..Space::AMPLE };
        assert!(space(Some(9780)).overruns_sinks() && !space(None).overruns_sinks());
        assert!(
            (0..60_000).map(|spare| space(Some(spare))).all(|it| !it.overruns_sinks() || it.for_log(0, false) == 0)
        );
    }

    #[test]
    fn whatever_is_allowed_leaves_room_for_a_whole_checkpoint() {
        let state = 1 << 20;
        for usable in (state / 2 * 5..16 * state).step_by(state / 7) {
            for free in (state / 16 * 19..=usable - state).step_by(state / 11) {
                let space = Space { state, usual: state, usable, free, ..Space::AMPLE };
                let grown = Space { growth: state / 5, ..space };
                let after = Space { state: state + grown.growth, free: free - grown.for_log(0, false), ..space };
                assert!(grown.for_log(0, false) == 0 || after.fits_whole());
                if space.keeps_room() {
                    assert!(free - space.slack() >= state && free - space.for_change() >= state);
                    assert!(Space { free: free - space.for_log(0, false), ..space }.fits_whole());
                }
            }
            for spare in (0..usable - state).step_by(state / 11) {
                let space = Space { state, usual: state, usable, free: usable - state, ..Space::AMPLE };
                let space = Space { spare: Some(spare), ..space };
                let most = space.for_checkpoint().max(space.for_change()).max(space.for_log(0, false));
                assert!(most <= spare.saturating_sub(usable / 32) && (most >= state || !space.fits_whole()));
            }
            assert!(Space { state, usual: state, usable, free: usable - state, ..Space::AMPLE }.slack() >= state / 4);
        }
    }
}
