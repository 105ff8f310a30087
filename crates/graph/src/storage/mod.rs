//! How state and readings are held and turned into bytes.

pub(crate) mod chunk;
pub(crate) mod folded;
pub(crate) mod key_map;
pub(crate) mod layers;
pub(crate) mod paging;
pub(crate) mod ranks;
pub(crate) mod row_list;
pub(crate) mod row_map;
pub(crate) mod state;
pub(crate) mod store;
pub(crate) mod table;
