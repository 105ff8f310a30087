//! Every command of `wavefront`, with more kinds. `client JOB` runs the Rust client instead.

mod client;
mod reactors;

use std::process::ExitCode;

use reactors::{Chain, ChainV2, Fickle, Fragile, Silent, Slow, Stuck};
use wavefront::App;

fn main() -> anyhow::Result<ExitCode> {
    if let [_, command, job] = std::env::args().collect::<Vec<_>>().as_slice()
        && command == "client"
    {
        return client::run(serde_json::from_str(job)?).map(|()| ExitCode::SUCCESS);
    }
    Ok(App::new()
        .kind::<Chain>("chain")
        .kind::<ChainV2>("chain_v2")
        .kind::<Fickle>("fickle")
        .kind::<Fragile>("fragile")
        .kind::<Silent>("silent")
        .kind::<Slow>("slow")
        .kind::<Stuck>("stuck")
        .migration::<Chain, ChainV2>(|old| Ok(ChainV2 { hash: old.hash }))
        .main())
}
