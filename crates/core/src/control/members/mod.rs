//! Who belongs to the cluster, and how each member is doing.

pub mod crowding;
mod evidence;
mod fitness;
pub mod membership;
pub mod peers;
pub mod zones;
