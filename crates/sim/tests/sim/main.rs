//! Tests of whole clusters in simulated time, in one binary so that they link once.

mod apart;
mod balance;
mod clocks;
mod cluster;
mod disks;
mod excuses;
mod failover;
mod juries;
mod keys;
mod lanes;
mod lateness;
mod live_nodes;
mod meters;
mod open;
mod overload;
mod own_reactors;
mod planted_bugs;
mod readings;
mod refills;
mod room;
mod runners;
mod shared_host;
mod status;
mod stripes;
mod upgrades;
mod work;
