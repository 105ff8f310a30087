//! Each folder of the core is a layer, and may name only itself, the layers below it and `past`. Within most, no files
//! import each other in a circle. The `graph` crate has layers too, and no crate has two types of one name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// From the bottom up.
const LAYERS: &[&str] = &[
    "types", "program", "net", "health", "protocol", "context", "store", "log", "dataflow", "ingest", "history",
    "serve", "control", "past", "node", "fuzz", "golden",
];

/// In `types` the roster and its parts name each other, and in `program` a change and its moves.
const WITH_CIRCLES: &[&str] = &["types", "program"];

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
            let from_root = from_root.filter(|rest| !rest.starts_with("past::"));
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

/// The names that lead from the crate's root to a module.
type Module = Vec<String>;

/// All that the paths in a text name, with the groups of a `use` spelled out.
fn paths(text: &str) -> Vec<Module> {
    let is_name = |letter: char| letter.is_alphanumeric() || letter == '_';
    let (mut found, mut groups, mut rest) = (vec![], Vec::<Module>::new(), text);
    while !rest.is_empty() {
        let (path, after) = rest.split_at(rest.find(|letter| !is_name(letter) && letter != ':').unwrap_or(rest.len()));
        let own = path.split("::").filter(|name| !name.is_empty()).map(str::to_owned);
        let whole: Module = groups.last().into_iter().flatten().cloned().chain(own).collect();
        let mut letters = after.chars();
        let next = letters.next();
        if next == Some('{') && path.ends_with("::") {
            groups.push(whole);
        } else if whole.len() > 1 {
            found.push(whole);
        }
        if next == Some('}') {
            groups.pop();
        }
        rest = letters.as_str();
    }
    found
}

/// The files that lie on a circle of imports, or between two. A module may always use those that it is a part of.
fn circles(files: &BTreeMap<Module, String>) -> Vec<String> {
    let imports = |own: &Module, text: &str| -> BTreeSet<Module> {
        let code = text.lines().take_while(|line| !line.ends_with("mod tests {"));
        let code = code.filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n");
        let target = |path: Module| {
            let ups = path.iter().take_while(|name| *name == "super").count();
            let whole =
                if path[0] == "crate" { path[1..].to_vec() } else { [&own[..own.len() - ups], &path[ups..]].concat() };
            (1..=whole.len()).rev().map(|len| whole[..len].to_vec()).find(|module| files.contains_key(module))
        };
        paths(&code).into_iter().filter_map(target).filter(|module| !own.starts_with(module)).collect()
    };
    let mut left: BTreeMap<_, _> = files.iter().map(|(own, text)| (own.clone(), imports(own, text))).collect();
    loop {
        let before = left.clone();
        left.retain(|own, used| {
            used.iter().any(|it| before.contains_key(it)) && before.values().any(|it| it.contains(own))
        });
        if left.len() == before.len() {
            return left.keys().map(|module| module.join("::")).collect();
        }
    }
}

#[test]
fn no_files_of_a_layer_import_each_other() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for layer in LAYERS.iter().filter(|layer| !WITH_CIRCLES.contains(layer)) {
        let read = |path: PathBuf| {
            let file = path.strip_prefix(&root).unwrap().with_extension("");
            let names = file.iter().map(|name| name.to_string_lossy().into_owned()).filter(|name| name != "mod");
            (names.collect(), fs::read_to_string(&path).unwrap())
        };
        let found = circles(&sources(&root.join(layer)).into_iter().map(read).collect());
        assert!(found.is_empty(), "these import each other, so move what they share below them: {found:#?}");
    }
}

#[test]
fn every_way_of_closing_a_circle_is_found() {
    for (text, is_circle) in [
        ("use crate::control::disks::Room;", true),
        ("use super::super::disks::{Room, Space};", true),
        ("use crate::control::{Leader, disks::{self, Room}};", true),
        ("fn room() { crate::control::disks::room() }", true),
        ("use crate::control::Leader;\nuse super::Members;", false),
        ("// crate::control::disks::Room", false),
        ("mod tests {\n    use crate::control::disks::Room;\n}", false),
    ] {
        let files = [
            ("control", "use disks::Room;"),
            ("control disks", "use super::members::Members;"),
            ("control members", "use peers::Peers;"),
            ("control members peers", text),
        ];
        let files = files.map(|(names, text)| (names.split(' ').map(str::to_owned).collect(), text.to_owned()));
        assert_eq!(!circles(&files.into()).is_empty(), is_circle, "{text}");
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

/// Those of the `graph` crate, from the bottom up. All may name `past`, but only by its seam.
const GRAPH_LAYERS: &[&str] = &["types", "storage", "model", "engine", "standard", "past", "top"];

/// The files of a crate by their paths in it, without tests and comments.
fn code_of(root: &Path) -> BTreeMap<String, String> {
    let read = |path: PathBuf| {
        let text = fs::read_to_string(&path).unwrap();
        let code = text.lines().take_while(|line| !line.ends_with("mod tests {"));
        let code = Vec::from_iter(code.filter(|line| !line.trim_start().starts_with("//")));
        (path.strip_prefix(root).unwrap().to_str().unwrap().to_owned(), code.join("\n"))
    };
    sources(root)
        .into_iter()
        .filter(|path| path.extension().is_some_and(|it| it == "rs"))
        .map(read)
        .filter(|(file, _)| !file.contains("tests"))
        .collect()
}

fn graph_code() -> BTreeMap<String, String> {
    code_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../graph/src"))
}

/// What a file of the `graph` crate names above itself, or of `past` beside the seam. `lib` is the crate's root.
fn forbidden_paths(file: &str, code: &str, lib: &[Module]) -> Vec<String> {
    let rank = |name: &str| GRAPH_LAYERS.iter().position(|layer| *layer == name);
    let own = rank(file.split('/').next().unwrap()).unwrap_or_else(|| panic!("{file} is in no layer"));
    let depth = file.split('/').count() - usize::from(file.ends_with("mod.rs"));
    let is_forbidden = |path: &Module| {
        let ups = path.iter().take_while(|name| *name == "super").count();
        let Some(from_root) = (path[0] == "crate").then(|| &path[1..]).or((ups == depth).then(|| &path[ups..])) else {
            return false;
        };
        // Most files name others by the crate's exports.
        let export = lib.iter().find(|export| rank(&export[0]).is_some() && export.last() == from_root.first());
        match export.map_or(from_root, Vec::as_slice) {
            [past, seam, ..] if past == "past" && seam == "seam" => false,
            [layer, ..] => rank(layer).is_none_or(|layer| layer > own),
            [] => true,
        }
    };
    paths(code).into_iter().filter(is_forbidden).map(|path| format!("{file}: {}", path.join("::"))).collect()
}

#[test]
fn no_layer_of_the_graph_crate_names_one_above_it() {
    let mut files = graph_code();
    let lib = paths(&files.remove("lib.rs").unwrap());
    let found = Vec::from_iter(files.iter().flat_map(|(file, code)| forbidden_paths(file, code, &lib)));
    assert!(found.is_empty(), "move what these need down, or add it to past::seam: {found:#?}");
}

#[test]
fn every_way_of_reaching_upward_in_the_graph_crate_is_found() {
    let lib =
        paths("pub use engine::plain::{Engine, Slot}; pub use past::instance::Instance; pub use types::value::Value;");
    for (code, is_forbidden) in [
        ("use crate::engine::plain::Facts;", true),
        ("use crate::{Slot, Value};", true),
        ("use super::super::engine::Facts;", true),
        ("use crate::past::graph::Traces;", true),
        ("use crate::{Value, past};", true),
        ("use crate::Instance;", true),
        ("use crate::past::seam::{Traces, history};", false),
        ("use crate::{Value, storage::Table};\nuse super::spec::Merge;", false),
    ] {
        assert_eq!(!forbidden_paths("model/edit.rs", code, &lib).is_empty(), is_forbidden, "{code}");
    }
}

/// Those that a file declares outside any function.
fn type_names(code: &str) -> impl Iterator<Item = &str> {
    code.lines().filter_map(|line| {
        let mut words = line.split([' ', '<', '(', ')', ':', ';']);
        words.position(|word| ["struct", "enum", "trait", "type"].contains(&word))?;
        let starts = ["pub", "struct", "enum", "trait", "type"];
        words.next().filter(|name| name.starts_with(char::is_uppercase) && starts.iter().any(|it| line.starts_with(it)))
    })
}

/// A call of a method names no path. So `past` hides those that it adds to live types, and the compiler does the rest.
#[test]
fn only_the_seam_gives_live_code_methods_of_past() {
    let mut files = graph_code();
    files.retain(|file, _| file.starts_with("past/") && !file.starts_with("past/seam/"));
    let (own, mut found) = (BTreeSet::from_iter(files.values().flat_map(|code| type_names(code))), vec![]);
    for (file, code) in &files {
        let mut is_of_live_type = false;
        for line in code.lines() {
            if line.starts_with("impl") {
                is_of_live_type = !line.split(|letter: char| !letter.is_alphanumeric()).any(|word| own.contains(word));
            } else if is_of_live_type && line.starts_with("    pub(crate) fn") {
                found.push(format!("{file}: {}", line.trim()));
            }
        }
    }
    assert!(found.is_empty(), "make these pub(in crate::past), or move them to past::seam: {found:#?}");
}

#[test]
fn no_two_types_of_a_crate_share_a_name() {
    let (mut found, mut count) = (vec![], 0);
    for folder in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap() {
        let root = folder.unwrap().path().join("src");
        let (files, mut homes) = (code_of(&root), BTreeMap::new());
        for (file, name) in files.iter().flat_map(|(file, code)| type_names(code).map(move |name| (file, name))) {
            let first = *homes.entry(name).or_insert(file);
            found.extend((first != file).then(|| format!("{name}: {first} and {file} in {}", root.display())));
        }
        count += homes.len();
    }
    assert!(count > 1000, "only {count} types were seen");
    assert!(found.is_empty(), "give the newer of each a name that says what it is of: {found:#?}");
}
