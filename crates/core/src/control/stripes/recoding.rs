//! Gives stripes another code: a narrower one that lets the cluster shrink, or a wider one once it has doubled.
//!
//! The new coding has a new name. The old one stays needed until a checkpoint that lists the new one is saved.

use super::census::{Presence, Roll};
use crate::protocol::catalog::{Catalog, Stripe};
use crate::protocol::stripe::{Coding, StripeId};
use crate::types::rules::{code_fits, stripe_k};
use std::collections::{BTreeMap, VecDeque};

/// The disks hold both codes until the next checkpoint, for so many bytes of stripes at most.
const BATCH_BYTES: u64 = 256 << 20;
const BATCH_STRIPES: usize = 256;
/// A name that is under way keeps later garbage from being deleted.
const TRIES_MAX: usize = 3;

#[derive(Default)]
pub struct Recoding {
    /// Each with the `k` that it is to get.
    misfits: VecDeque<Coding>,
    /// What those will add to each disk in the end.
    pub growth_bytes: u64,
    /// By the stripe's id, each with how often it was ordered.
    pending: BTreeMap<StripeId, (Coding, usize)>,
}

impl Recoding {
    /// `is_calm` says that the members are to stay as they are.
    pub fn review(&mut self, catalog: &Catalog, roll: &Roll, is_calm: bool) {
        let n = roll.count(|row| row.is_next).min(roll.count(|row| row.sides[1]));
        let k_max = roll.drain_k().unwrap_or(n);
        let k = (1..=stripe_k(n).min(k_max)).rev().find(|&k| roll.reaches(k));
        let may_widen = is_calm && roll.0.iter().all(|row| row.presence == Presence::Up);
        let misfit = |&Stripe { coding, retired }: &Stripe| {
            let (old, k) = (usize::from(coding.k), k?);
            let is_wasteful = may_widen && retired.is_none() && k >= 2 * old;
            (!code_fits(n, old) || old > k_max || is_wasteful).then_some(Coding { k: k as u16, ..coding })
        };
        self.misfits = catalog.stripes.iter().filter_map(misfit).collect();
        let replaced = self.misfits.iter().filter_map(|it| catalog.get(it.id)).map(|old| old.coding.share_bytes());
        self.growth_bytes = self.owed_bytes().saturating_sub(replaced.sum());
    }

    pub fn has_misfits(&self) -> bool {
        !self.misfits.is_empty()
    }

    pub fn pending(&self) -> impl Iterator<Item = Coding> {
        self.pending.values().map(|&(coding, _)| coding)
    }

    /// The bytes that are yet to be written on each member.
    pub fn owed_bytes(&self) -> u64 {
        self.misfits.iter().map(|coding| coding.share_bytes()).sum()
    }

    /// Begins a batch, unless one is under way. `grant` gives a name if the disks have room for the coding.
    pub fn begin(&mut self, mut grant: impl FnMut(Coding) -> Option<StripeId>) {
        let (mut bytes, may_begin) = (0, self.pending.is_empty());
        while let Some(&misfit) = self.misfits.front().filter(|_| may_begin)
            && bytes < BATCH_BYTES
            && self.pending.len() < BATCH_STRIPES
            && let Some(name) = grant(misfit)
        {
            bytes += u64::from(misfit.len);
            self.misfits.pop_front();
            self.pending.insert(misfit.id, (Coding { name, ..misfit }, 0));
        }
    }

    /// Orders those that are neither covered nor under way, for as long as `order` takes them. Returns whether all are covered.
    pub fn advance(&mut self, roll: &Roll, is_under_way: &[StripeId], mut order: impl FnMut(Coding) -> bool) -> bool {
        let mut are_covered = true;
        self.pending.retain(|_, (coding, tries)| {
            if roll.covers(*coding) {
                return true;
            }
            are_covered = false;
            is_under_way.contains(&coding.name) || {
                let may_try = *tries < TRIES_MAX;
                *tries += usize::from(may_try && order(*coding));
                may_try
            }
        });
        are_covered
    }

    /// Puts the codings that are covered into a catalog that is being made.
    pub fn swap(&mut self, stripes: &mut BTreeMap<StripeId, Stripe>, roll: &Roll) -> usize {
        self.pending.retain(|id, _| stripes.contains_key(id));
        let covered = self.pending.extract_if(.., |_, (coding, _)| roll.covers(*coding));
        covered.map(|(id, (coding, _))| _ = stripes.entry(id).and_modify(|stripe| stripe.coding = coding)).count()
    }
}
