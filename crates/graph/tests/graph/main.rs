//! The crate as its users see it.

mod alone;
mod authoring;
mod bills;
mod calendar;
mod cases;
mod changes;
mod contract;
mod edits;
mod exact;
mod files;
mod growth;
mod keyed;
mod meters;
mod migrations;
mod own_prices;
mod parts;
mod prices;
mod readings;
mod rig;
mod sections;
mod shuffled;
mod spans;
mod tables;
mod tenures;
mod upgrades;
mod values;
