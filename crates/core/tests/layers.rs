//! Each folder of the core is a layer, and may name only itself and the layers below it.

use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up.
const LAYERS: &[&str] = &[
    "types", "program", "net", "health", "protocol", "context", "store", "log", "dataflow", "ingest", "history",
    "serve", "control", "node", "fuzz",
];

fn sources(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] }).collect()
}

/// The paths in a file that lead upward. So do those that end at the crate's root, whose exports would hide a layer.
fn upward_paths(file: &Path, text: &str) -> Vec<String> {
    let rank = |layer: &str| LAYERS.iter().position(|known| *known == layer);
    let Some(own) = file.iter().next().and_then(|folder| rank(folder.to_str()?)) else {
        return vec!["is in no layer".into()];
    };
    let depth = file.iter().count() - usize::from(file.ends_with("mod.rs"));
    let (mut upward, mut is_nested) = (vec![], false);
    for line in text.lines().filter(|line| !line.trim_start().starts_with("//")) {
        is_nested &= line != "}";
        is_nested |= line.ends_with('{') && line.split(' ').take(2).any(|word| word == "mod");
        let to_root = "super::".repeat(depth + usize::from(is_nested));
        for path in line.split(|letter: char| !letter.is_alphanumeric() && !"_:".contains(letter)) {
            let from_root = path.strip_prefix("crate::").or(path.strip_prefix(&to_root));
            if from_root.is_some_and(|rest| rest.split("::").next().and_then(rank).is_none_or(|layer| layer > own)) {
                upward.push(line.trim().to_owned());
            }
        }
    }
    upward
}

#[test]
fn no_layer_imports_from_one_above_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut found = String::new();
    for path in sources(&root).iter().filter(|path| **path != root.join("lib.rs")) {
        let file = path.strip_prefix(&root).unwrap();
        for line in upward_paths(file, &fs::read_to_string(path).unwrap()) {
            found += &format!("{}: {line}\n", file.display());
        }
    }
    assert!(found.is_empty(), "write each path as crate::<layer>::…, with a layer that is not higher:\n{found}");
}

#[test]
fn every_way_of_reaching_upward_is_found() {
    for (file, text, is_upward) in [
        ("log/index.rs", "use crate::control::Leader;", true),
        ("log/index.rs", "let node = crate::node::Node::new();", true),
        ("log/index.rs", "use crate::Node;", true),
        ("log/index.rs", "use crate::{node::Node};", true),
        ("log/index.rs", "use crate::*;", true),
        ("log/index.rs", "use super::super::node::Node;", true),
        ("log/mod.rs", "use super::node::Node;", true),
        ("log/mod.rs", "mod tests {\n    use super::*;\n}\nuse super::node;", true),
        ("stray.rs", "", true),
        ("log/mod.rs", "mod tests {\n    use super::*;\n}", false),
        ("log/index.rs", "use crate::types::{Micros, Wave};\nuse super::store::Store;", false),
    ] {
        assert_eq!(!upward_paths(Path::new(file), text).is_empty(), is_upward, "{file}: {text}");
    }
}

/// A job hides the type of its task, so the compiler cannot tell that its outcome has nowhere to go.
#[test]
fn the_node_takes_the_outcome_of_every_task() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (branches, mut tasks) = (fs::read_to_string(root.join("node/jobs.rs")).unwrap(), 0);
    for path in sources(&root) {
        for rest in fs::read_to_string(&path).unwrap().split("Task for ").skip(1) {
            let task = rest.split(|letter: char| !letter.is_alphanumeric()).next().unwrap();
            assert!(branches.contains(&format!("take::<{task}>")), "node/jobs.rs has no branch for {task}");
            tasks += 1;
        }
    }
    assert!(tasks > 0);
}
