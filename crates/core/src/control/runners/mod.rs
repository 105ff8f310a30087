//! Which nodes run each cell, how they start, and when a reactor is stopped.

pub mod arrivals;
mod blame;
pub mod builds;
mod enrolment;
pub mod homes;
mod level;
pub mod live_nodes;
pub mod memory;
mod misfits;
mod moving;
pub mod placement;
pub mod quarantine;
mod recording;
mod register;
mod retirement;
pub mod seeding;
mod steady_costs;
