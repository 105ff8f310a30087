//! Names for keys. A name's key is its hash, and its key space keeps the first name that each key was given.
//!
//! Nodes, clients and the simulator share all that needs no I/O: what a name is (`key`, `spelling`), how names are
//! saved (`claim`), remembered (`cache`) and printed (`labels`).

mod cache;
mod claim;
mod key;
mod labels;
mod spelling;

pub use cache::NameCache;
pub use claim::{Claim, NameTaken};
pub use key::{AnyKey, KeyName, key_of};
pub use labels::{Labels, Naming};
pub use spelling::{plain_spelling, stands_for_no_key};
