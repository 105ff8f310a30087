//! The commands of the billing guide and of the README work, and print what those show.

use crate::common::shell::Shell;
use crate::common::{Cluster, WAVEFRONT};
use serde_json::json;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Keys come in no particular order.
fn sorted(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

/// Gives what the commands printed whose output the page leaves out.
fn follow(page: &str) -> String {
    let graph = wavefront::GraphSpec::load(format!("{ROOT}/examples/billing.toml").as_ref()).unwrap();
    let cluster = Cluster::of(WAVEFRONT.into(), 3, Some(&json!(graph)), &[]);
    let shell = Shell::of(&cluster);
    std::os::unix::fs::symlink(format!("{ROOT}/examples"), shell.0.join("examples")).unwrap();
    let text = std::fs::read_to_string(format!("{ROOT}/{page}")).unwrap();
    let blocks = text.split("```").filter_map(|block| block.strip_prefix("console\n"));
    let mut unshown = String::new();
    for step in blocks.flat_map(|block| block.split("$ wavefront ").skip(1)) {
        let (command, shown) = step.split_once(" --dir /tmp/billing\n").unwrap();
        let printed = shell.ok(command);
        match shown {
            "" => unshown += &printed,
            _ => assert_eq!(sorted(&printed), sorted(shown), "{command}"),
        }
    }
    unshown
}

#[test]
fn the_guide_and_the_readme_mend_a_bill_and_explain_it() {
    for page in ["docs/billing.md", "README.md"] {
        let explained = follow(page);
        assert!(explained.contains("11160000 → 10776000") && explained.contains("plan_of"), "{page}: {explained}");
    }
}
