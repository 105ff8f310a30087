//! Writers' names, and marks. A *mark* is a writer with one empty batch, which is named after what it stands for.
//!
//! These names must never change.

use futures_util::{StreamExt, TryStreamExt, stream};
use wavefront_client::logic::BATCHES_IN_FLIGHT_MAX;
use wavefront_client::{Batch, Client, Error, Receipt};
use wavefront_core::{Refusal, WRITER_NAME_BYTES_MAX};
use wavefront_node::SHARED_MARK;
use xxhash_rust::xxh3::xxh3_128;

/// The name of a writer that is shared by all who may write this source. If that is too long, one of this holder's own.
pub fn shared(word: &str, source: &str) -> String {
    Some(format!("{SHARED_MARK}{word}/{source}"))
        .filter(|name| name.len() <= WRITER_NAME_BYTES_MAX)
        .unwrap_or_else(|| format!("import/shared-{word}"))
}

/// The name of a writer that only this holder's import of this name uses.
pub fn writer_of(name: &str, part: &str) -> String {
    format!("import/{:032x}/{part}", xxh3_128(name.to_lowercase().as_bytes()))
}

pub fn hash(parts: &impl serde::Serialize) -> String {
    format!("{:032x}", wide_hash(parts))
}

pub fn wide_hash(parts: &impl serde::Serialize) -> u128 {
    xxh3_128(&serde_json::to_vec(parts).expect("text and numbers encode"))
}

/// Whether a batch was refused because another has its `seq`.
pub fn is_reused(error: &Error) -> bool {
    matches!(error, Error::Rejected(cause) if *cause == Refusal::SequenceReused.to_string())
}

/// `None` if another batch has taken this `seq`, or may have.
pub async fn claim(client: &Client, writer: &str, seq: u64, batch: Batch) -> Result<Option<Receipt>, Error> {
    match client.named_writer(writer, seq).write(batch).await {
        Err(error) if error == Error::AlreadySaved || is_reused(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub async fn leave(client: &Client, mark: &str) -> Result<(), Error> {
    claim(client, mark, 1, Batch::new()).await.map(drop)
}

pub async fn is_left(client: &Client, mark: &str) -> Result<bool, Error> {
    Ok(client.next_seq(mark).await? > 1)
}

/// The items whose marks are left, in order.
pub async fn left<T>(client: &Client, items: impl Iterator<Item = (T, String)>) -> Result<Vec<T>, Error> {
    let look = async |(item, mark): (T, String)| Ok(is_left(client, &mark).await?.then_some(item));
    let found = stream::iter(items).map(look).buffered(BATCHES_IN_FLIGHT_MAX);
    found.try_filter_map(async |item| Ok(item)).try_collect().await
}
