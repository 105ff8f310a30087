//! Rule set four dropped a bill's old ledger, which alone had the amounts of the meters that an earlier release removed.
//! So a late price for such a time is right only if the amounts that are left make up the whole bill.

use super::old_amounts::{ROUNDING, unspread};
use crate::metering::piece::Piece;
use crate::metering::prices::{Account, Price, Pull, UnitCost, Version, parts};
use crate::{ExactSum, Number, RuleSet};

/// Call it once the account has taken a wave's amounts.
pub(crate) fn audit<N: Number>(account: &mut Account<N>, price: Price, pull: Pull) {
    let graph = price.facts.graph();
    let was_dropped = graph.rule_set() >= RuleSet::Five && graph.lineage.upgraded_to.is_none();
    let Some(edited_ms) = graph.upgrade().and_then(|it| it.edited_ms).filter(|_| was_dropped) else { return };
    let differs = |(_, [old, new]): &(Piece, [UnitCost; 2])| old != new;
    let first = price.shifted().iter().find_map(|times| {
        let early = Piece::span(0, edited_ms, 0).clip(times.start.time_ms..times.end.time_ms)?;
        parts(&early, price, [Version::Edited, Version::Present]).find(differs)
    });
    let Some((first, _)) = first.filter(|_| price.can_shift()) else { return };
    // Rises were priced at their ends until the upgrade.
    let upgraded_ms = graph.upgrade().map_or(0, |it| it.at_ms);
    if ![0, upgraded_ms].into_iter().any(|until_ms| adds_up::<N>(&account.owed, price, pull, until_ms)) {
        account.make_unknown(first.from_ms);
    }
}

fn adds_up<N: Number>(owed: &N::Sum, price: Price, pull: Pull, unspread_until_ms: u64) -> bool {
    let (mut rest, size) = (owed.clone(), |sum: &N::Sum| sum.get().map_or(f64::MAX, |it| it.to_float().abs()));
    pull(0..u64::MAX, &mut |piece| {
        let version = if piece.arrival == Some(price.arrival) { Version::Present } else { Version::Edited };
        let mut take = |piece: Piece| {
            for (part, [cost]) in parts(&piece, price, [version]) {
                if let UnitCost::Known(cost) = cost {
                    part.times(cost).undone().add_to::<N>(&mut rest);
                }
            }
        };
        if piece.until_ms <= unspread_until_ms { unspread::<N>(piece, take) } else { take(piece) }
    });
    rest == N::Sum::default() || (!N::IS_EXACT && size(&rest) <= ROUNDING * size(owed))
}
