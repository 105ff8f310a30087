//! Every command of `wavefront`, with more kinds. `client JOB` runs the Rust client instead.

mod client;
mod reactors;

use std::process::ExitCode;

use reactors::{Book, Chain, ChainV2, Fickle, Fragile, Highest, OddOneOut, Silent, Slow, Stuck};
use wavefront::{App, Kinds};

/// So that tables of a few thousand rows have many chunks, on several levels.
const CHUNK_BYTES: usize = 2048;

fn main() -> anyhow::Result<ExitCode> {
    if let [_, command, job] = std::env::args().collect::<Vec<_>>().as_slice()
        && command == "client"
    {
        return client::run(serde_json::from_str(job)?).map(|()| ExitCode::SUCCESS);
    }
    let kinds = Kinds::standard().with_chunk_bytes(CHUNK_BYTES);
    #[cfg(feature = "next-release")]
    let kinds = kinds.with_next_count().with_rule_sets(wavefront::RuleSet::NEWEST, wavefront::RuleSet::Rehearsed);
    Ok(App::with_kinds(kinds)
        .kind::<Book>("book")
        .kind::<Chain>("chain")
        .kind::<ChainV2>("chain_v2")
        .kind::<Fickle>("fickle")
        .kind::<Fragile>("fragile")
        .kind::<Highest>("highest")
        .kind::<OddOneOut>("odd_one_out")
        .kind::<Silent>("silent")
        .kind::<Slow>("slow")
        .kind::<Stuck>("stuck")
        .migration::<Chain, ChainV2>(|old| Ok(ChainV2 { hash: old.hash }))
        .main())
}
