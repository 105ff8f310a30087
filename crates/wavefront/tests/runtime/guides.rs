//! Pages of the manual, followed from top to bottom as they are printed.

use crate::common::shell::Running;
use crate::common::{WAVEFRONT, eventually};
use crate::webhooks::{Receiver, TAKEN};
use serde_json::Value;
use std::path::Path;
use std::process::{Command, Stdio};
use wavefront::local::ClusterFile;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Waves and times differ from run to run.
fn steady(text: &str) -> Vec<&str> {
    let steady = |line| match str::split_once(line, '\t') {
        Some((_wave, values)) => values,
        None if line.starts_with("from ") => "from",
        None => line.split("wave ").next().unwrap(),
    };
    text.lines().map(steady).collect()
}

/// The page's cluster is in `dir`. A block of TOML that begins with a file's name is saved, one of `sh` is left running, and
/// one of JSON is a message that a webhook must get. Gives what the commands printed whose output the page leaves out.
fn follow(page: &str, dir: &str) -> String {
    let (home, receiver) = (tempfile::tempdir().unwrap(), Receiver::start(None, |_, _| TAKEN));
    std::os::unix::fs::symlink(format!("{ROOT}/examples"), home.path().join("examples")).unwrap();
    let text = std::fs::read_to_string(format!("{ROOT}/{page}")).unwrap();
    let text = text.replace(dir, "cluster").replace(":8099/", &format!(":{}/", receiver.port));
    let shell = |line: &str| {
        let path = format!("{}:{}", Path::new(WAVEFRONT).parent().unwrap().display(), std::env::var("PATH").unwrap());
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec {line}")]).env("PATH", path).current_dir(home.path());
        shell
    };
    let (mut running, mut unshown) = (Vec::new(), String::new());
    for (language, block) in text.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n')) {
        match (language, block.strip_prefix("# ").and_then(|rest| rest.lines().next())) {
            ("toml", Some(file)) => std::fs::write(home.path().join(file), block).unwrap(),
            ("sh", _) => {
                running.push(Running::start(shell(block.trim_end_matches(['&', '\n'])).stdout(Stdio::null())));
                eventually("the cluster", || ClusterFile::load(&home.path().join("cluster")).ok());
            }
            ("console", _) => {
                for (command, shown) in block.split("$ ").filter_map(|step| step.split_once('\n')) {
                    let output = shell(command).output().unwrap();
                    assert!(output.status.success(), "{command}: {output:?}");
                    let printed = String::from_utf8(output.stdout).unwrap();
                    match shown {
                        "" => unshown += &printed,
                        _ => assert_eq!(steady(&printed), steady(shown), "{command}"),
                    }
                }
            }
            ("json", _) => {
                let shown: Value = serde_json::from_str(block).unwrap();
                let is_alike = |body: &Value| ["signal", "key", "value"].iter().all(|it| body[it] == shown[it]);
                receiver.until(block, |posts| posts.iter().any(|post| is_alike(&post.body)));
            }
            _ => {}
        }
    }
    unshown
}

#[test]
fn watch_a_grid() {
    let told = follow("docs/watching.md", "/tmp/watch");
    assert!(told.contains("false → true") && told.contains("wrote 640"), "{told}");
}

#[test]
fn formulas() {
    assert_eq!(follow("docs/formulas.md", "/tmp/loading"), "");
}
