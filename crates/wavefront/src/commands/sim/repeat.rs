//! Plays seeds again in other processes. All copies of a reactor run in one, so they agree on what is fixed for it.

use anyhow::{Context, Result};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::process::{Child, Command, Stdio};
use wavefront_sim::{Promise, Report, Violation};

#[derive(Default)]
pub struct Repeats(BTreeMap<u64, Child>);

impl Repeats {
    /// `flags` describe the simulation.
    pub fn start(seeds: impl Iterator<Item = u64>, flags: &[OsString]) -> Result<Self> {
        let mut repeats = Self::default();
        for seed in seeds {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["sim", "--one-process", "--json", "--seed", &seed.to_string()]).args(flags);
            let child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
            repeats.0.insert(seed, child.context("cannot start a second process: add --one-process")?);
        }
        Ok(repeats)
    }

    /// Waits for the repeat of a run that has passed, if there is one.
    pub fn compare(&mut self, report: &Report) -> Option<Violation> {
        if !report.violations.is_empty() {
            return None;
        }
        let output = self.0.remove(&report.seed)?.wait_with_output().ok();
        let trace = output.as_ref().and_then(|output| trace_hash(&output.stdout));
        let message = match (trace, output) {
            (Some(trace), _) if trace == report.trace_hash => return None,
            (Some(trace), _) => format!(
                "a second process gave the trace {trace} and not {}; a reactor, or this program's graph, depends on \
                 something that differs by process, such as an address, a hash seed or the process id",
                report.trace_hash
            ),
            (None, Some(output)) => format!("a second process gave no trace, and ended with {}", output.status),
            (None, None) => "a second process gave no trace".into(),
        };
        Some(Violation { promise: Promise::Deterministic, at_s: report.simulated_s, message })
    }
}

impl Drop for Repeats {
    fn drop(&mut self) {
        self.0.values_mut().for_each(|child| _ = child.kill().and_then(|()| child.wait()));
    }
}

/// Reactors and the program itself may print too.
fn trace_hash(stdout: &[u8]) -> Option<String> {
    String::from_utf8_lossy(stdout).lines().rev().find_map(|line| {
        let report: serde_json::Value = serde_json::from_str(&line[line.find("{\"seed\"")?..]).ok()?;
        report["trace_hash"].as_str().map(String::from)
    })
}
