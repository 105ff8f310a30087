//! The form in which an input keeps its own facts in the cluster, as the note of its writer.

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const VERSION: u8 = 1;

pub fn encode(facts: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(facts, vec![VERSION]).expect("a vector has room")
}

pub fn decode<T: DeserializeOwned>(note: &[u8]) -> Result<T> {
    let decoded = note.strip_prefix(&[VERSION]).and_then(|rest| postcard::take_from_bytes(rest).ok());
    let whole = decoded.and_then(|(facts, rest)| rest.is_empty().then_some(facts));
    whole.context("a newer release, or another program, has written under this connector's `name`")
}
