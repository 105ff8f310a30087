//! What nodes say to each other and to clients, and what they store: plain data, which sends nothing and keeps no time.

pub mod backfill;
pub mod blob;
pub mod block;
pub mod bookmark;
pub mod carry;
pub mod catalog;
pub mod checkpoint;
pub mod cursor;
pub mod cuts;
pub mod dedup_table;
mod delivery;
pub mod erasure;
pub mod feeds;
pub mod findings;
pub mod fingerprints;
pub mod fragment;
mod frame;
pub mod holdings;
pub mod jury;
pub mod loans;
pub mod message;
pub mod quarantine;
pub mod repair;
mod requests;
pub mod scan;
mod selection;
pub mod sharding;
pub mod state;
pub mod stream;
pub mod stripe;
pub mod stripe_fragment;
pub mod view;
mod writers;

pub use frame::Frame;
pub use requests::*;
pub use selection::*;
