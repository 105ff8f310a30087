//! Tests of the `wavefront` program on real processes, in one binary so that they link once.

#[path = "../common/mod.rs"]
mod common;

mod any_order;
mod backup;
#[cfg(feature = "bench")]
mod bench;
mod billing_guide;
mod change_log;
mod changes;
mod client;
mod cold;
mod commands;
mod dated_edits;
mod estimates;
mod exchanges;
mod files;
mod formats;
mod formulas;
mod guides;
mod health;
mod history;
mod http;
mod import;
mod import_histories;
mod invoices;
mod key_spaces;
mod keyed_reads;
mod lagging_node;
mod large_state;
mod latches;
mod late_copies;
mod levels;
mod loans;
mod losing_nodes;
mod machines;
mod meters;
mod misfits;
mod names;
mod other_clusters;
mod pages;
mod past;
mod pipes;
mod process;
mod readers;
mod repeats;
mod restarts;
mod security;
mod series;
mod shell;
mod sim;
mod slow_links;
mod small_disks;
mod tables;
mod tutorial;
mod webhooks;
