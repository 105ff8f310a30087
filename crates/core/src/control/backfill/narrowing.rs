//! Decides when the history gets a narrower code, so that a drain can end beside members that are away.
//!
//! Codes allow for one member that lacks its fragment. A narrower one takes several times the room, so it is made
//! only for a lasting absence, and only if it fits. Otherwise the drain waits.

use crate::context::Context;
use crate::control::members::peers::Peers;
use crate::types::roster::{Roster, minority};

/// The largest `k` with which the members that are expected can take the history over, if that is below the roster's.
pub fn wanted_k(cx: &Context, roster: &Roster, peers: &Peers) -> Option<usize> {
    let is_drained = roster.members.iter().any(|member| member.draining && peers.is_up(member.id));
    let staying = || roster.members.iter().filter(|member| member.is_staying());
    let expected = || staying().filter(|it| peers.is_expected(cx, it.id)).count();
    is_drained.then(|| expected().saturating_sub(minority(staying().count())).max(1)).filter(|&k| k < roster.k_max())
}

/// The next limit on `k`. One that is in force has taken its room already, so only a lower one must fit.
pub fn next_k(present: Option<usize>, wanted: Option<usize>, fits: impl FnOnce(usize) -> bool) -> Option<usize> {
    let k = wanted?;
    if present.is_some_and(|present| present <= k) || fits(k) { wanted } else { present }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_narrower_code_needs_room() {
        let next = |present, wanted| [true, false].map(|fits| next_k(present, wanted, |_| fits));
        assert_eq!(next(None, Some(2)), [Some(2), None]);
        assert_eq!(next(Some(3), Some(2)), [Some(2), Some(3)]);
        assert_eq!([next(Some(2), Some(2)), next(Some(1), Some(2))], [[Some(2); 2]; 2]);
        assert_eq!(next(Some(2), None), [None; 2]);
    }
}
