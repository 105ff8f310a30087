//! Lets one import at a time look for the marks of others and leave its own, so that two which begin together see each other.
//!
//! Its writer has an odd number of batches while an import has the turn. One that was killed shows no more signs of life.

use super::marks::{claim, count, stamp};
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use wavefront_client::{Client, Error};

const TURN: &str = "import/turn";
const SIGNS_OF_LIFE: &str = "import/turn/alive";
const SIGN_EVERY: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Looks are counted, and not time, since nobody can give a sign while the cluster is away.
const SILENT_LOOKS_MAX: u32 = 120;

pub struct Turn<'a> {
    client: &'a Client,
    batches: u64,
    sender: u64,
}

impl<'a> Turn<'a> {
    pub async fn take(client: &'a Client) -> Result<Self, Error> {
        let mut turn = Self { client, batches: 0, sender: RandomState::new().hash_one(()).max(1) };
        let (mut seen, mut silent_looks) = ((0, 0), 0);
        loop {
            turn.batches = count(client, TURN).await?;
            if turn.batches.is_multiple_of(2) {
                if turn.claim_next().await? {
                    return Ok(Self { batches: turn.batches + 1, ..turn });
                }
                continue;
            }
            let now = (turn.batches, count(client, SIGNS_OF_LIFE).await?);
            silent_looks = if std::mem::replace(&mut seen, now) == now { silent_looks + 1 } else { 0 };
            match silent_looks < SILENT_LOOKS_MAX {
                true => sleep(LOOK_EVERY).await,
                false => _ = turn.claim_next().await?,
            }
        }
    }

    pub async fn holding<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let mut work = pin!(work);
        loop {
            match timeout(SIGN_EVERY, &mut work).await {
                Ok(outcome) => return outcome,
                Err(_) => stamp(self.client, SIGNS_OF_LIFE).await?,
            }
        }
    }

    pub async fn is_held(&self) -> Result<bool, Error> {
        Ok(count(self.client, TURN).await? == self.batches)
    }

    /// False if another import has ended it.
    pub async fn end(self) -> Result<bool, Error> {
        self.claim_next().await
    }

    async fn claim_next(&self) -> Result<bool, Error> {
        claim(self.client, TURN, self.batches + 1, self.sender).await
    }
}
