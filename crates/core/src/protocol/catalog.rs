//! The stripes that a checkpoint needs, for itself and for the history that it offers.

use super::stripe::{Coding, StripeId, StripeSet, StripeVerdict};
use crate::types::Wave;
use serde::{Deserialize, Serialize};

/// About what a stripe takes in a checkpoint.
const ROW_BYTES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "StoredCatalog", try_from = "StoredCatalog")]
pub struct Catalog {
    /// In order of id.
    pub stripes: Vec<Stripe>,
    /// No later checkpoint takes in a name below this.
    pub horizon: StripeId,
    /// It lists the stripes of the checkpoints from this wave on.
    pub oldest: Wave,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stripe {
    pub coding: Coding,
    /// No checkpoint from this wave on names it.
    pub retired: Option<Wave>,
}

#[derive(Serialize, Deserialize)]
struct StoredCatalog {
    ids: StripeSet,
    /// With the coding's name, unless that is the id.
    rows: Vec<(Option<StripeId>, u16, u32, Option<Wave>)>,
    horizon: StripeId,
    oldest: Wave,
}

impl Catalog {
    pub fn get(&self, id: StripeId) -> Option<&Stripe> {
        self.stripes.binary_search_by_key(&id, |stripe| stripe.coding.id).ok().map(|place| &self.stripes[place])
    }

    pub fn codings(&self) -> impl Iterator<Item = Coding> {
        self.stripes.iter().map(|stripe| stripe.coding)
    }

    /// Only for the catalog of a checkpoint that is saved.
    pub fn verdict(&self, wave: Wave) -> StripeVerdict {
        StripeVerdict { wave, listed: self.codings().map(|coding| coding.name).collect(), horizon: self.horizon }
    }

    pub fn log_bytes(&self) -> usize {
        self.stripes.len() * ROW_BYTES
    }
}

impl From<Catalog> for StoredCatalog {
    fn from(Catalog { stripes, horizon, oldest }: Catalog) -> Self {
        let row = |&Stripe { coding: Coding { name, id, k, len }, retired }: &Stripe| {
            (Some(name).filter(|&name| name != id), k, len, retired)
        };
        let ids = stripes.iter().map(|stripe| stripe.coding.id).collect();
        Self { ids, rows: stripes.iter().map(row).collect(), horizon, oldest }
    }
}

impl TryFrom<StoredCatalog> for Catalog {
    type Error = &'static str;

    fn try_from(StoredCatalog { ids, rows, horizon, oldest }: StoredCatalog) -> Result<Self, Self::Error> {
        let (mut ids, mut stripes) = (ids.iter(), Vec::with_capacity(rows.len()));
        for (name, k, len, retired) in rows {
            let id = ids.next().filter(|_| k > 0).ok_or("a stripe has no id or no code")?;
            stripes.push(Stripe { coding: Coding { name: name.unwrap_or(id), id, k, len }, retired });
        }
        ids.next().map_or(Ok(Self { stripes, horizon, oldest }), |_| Err("a stripe has no row"))
    }
}
