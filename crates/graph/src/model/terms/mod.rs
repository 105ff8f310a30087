//! The params and values of standard kinds that the graph's checks or an engine read too.

mod invoice;
mod params;
mod statements;

pub use invoice::{InvoiceParams, Line};
pub use params::{LinearParams, NO_GROUP, PeriodParams, PickParams};
pub use statements::{Closing, Invoice, Item, Statement};
