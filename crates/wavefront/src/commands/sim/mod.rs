//! `sim`: runs the cluster in the deterministic simulator.

mod repeat;

use crate::App;
use crate::rereadable::Rereadable;
use anstream::{print, println};
use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use repeat::Repeats;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::{ControlFlow, Range};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;
use wavefront_core::Status;
use wavefront_graph::{GraphSpec, Kinds};
use wavefront_sim::{Detail, Report, Scenario, Simulation, Sweep, Violation, Watch};
use wavefront_workload::Traffic;

/// How many nodes' status, kinds of failure, and seeds of each kind are printed.
const STATUSES_SHOWN: usize = 30;
const FAILURES_SHOWN: usize = 30;
const SEEDS_SHOWN: usize = 8;
/// The first seeds of a sweep are also played in a second process.
const SEEDS_REPEATED: usize = 4;

#[derive(Clone, clap::Args)]
pub struct SimArgs {
    /// The seed to run [default: the scenario's seed, or 0]
    #[arg(long)]
    seed: Option<u64>,
    /// Run all seeds from A up to but not including B
    #[arg(long, value_name = "A..B", value_parser = parse_seeds,
          conflicts_with_all = ["seed", "trace", "log", "until", "print_scenario"])]
    seeds: Option<Range<u64>>,
    /// A scenario file [default: each seed generates one, with faults]
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// The size of the cluster, in place of the scenario's
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// A graph file, in place of the scenario's graph [default: this program's own graph, if it has one]
    #[arg(long, value_name = "FILE")]
    graph: Option<PathBuf>,
    /// A traffic file, in place of the scenario's traffic
    #[arg(long, value_name = "FILE")]
    traffic: Option<PathBuf>,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
    /// Write a timeline of everything, which https://ui.perfetto.dev opens
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Print what happens, with its time and node
    #[arg(long, value_name = "DETAIL", num_args = 0..=1, default_missing_value = "events")]
    log: Option<Log>,
    /// Stop at this simulated second and print each node's status
    #[arg(long, value_name = "SECONDS")]
    until: Option<f64>,
    /// After a failure, write the smallest scenario found that fails in the same way
    #[arg(long, value_name = "FILE")]
    shrink: Option<PathBuf>,
    /// Print the scenario that the seed generates, and do not run it
    #[arg(long)]
    print_scenario: bool,
    /// Do not repeat the run in a second process, which checks that your own reactors are deterministic
    #[arg(long)]
    one_process: bool,
    /// Threads for --seeds [default: all cores]
    #[arg(long, value_name = "N", requires = "seeds")]
    jobs: Option<std::num::NonZeroUsize>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Log {
    /// Faults, and the events that nodes log
    Events,
    /// Also clients' requests and their replies
    Clients,
    /// Also packets, timers, disk operations and reactor work
    Packets,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let ends = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    ends.filter(|seeds| !seeds.is_empty()).ok_or_else(|| "write a range that has a seed in it, such as 0..1000".into())
}

pub fn run(args: SimArgs, app: &App) -> Result<ExitCode> {
    let (inputs, _copies) = args.without_pipes()?;
    let scenario = inputs.scenario.as_deref().map(Scenario::load).transpose()?;
    let seed = args.seed.or(scenario.as_ref().and_then(|scenario| scenario.seed)).unwrap_or(0);
    let simulation = inputs.simulation(app, scenario)?;
    if args.print_scenario {
        print!("{}", args.to_toml(Scenario { seed: Some(seed), ..simulation.scenario_for(seed) })?);
        return Ok(ExitCode::SUCCESS);
    }
    let (kinds, standard) = (app.kinds(), Kinds::standard());
    let has_own_code = !kinds.names().eq(standard.names()) || !kinds.type_names().eq(standard.type_names());
    let count = if has_own_code && !args.one_process && args.until.is_none() { SEEDS_REPEATED } else { 0 };
    let repeat = |seeds: &mut dyn Iterator<Item = u64>| Repeats::start(seeds.take(count), &inputs.flags());
    let passed = match args.seeds.clone() {
        Some(seeds) => args.sweep(&simulation, seeds.clone(), repeat(&mut { seeds })?)?,
        None => args.play(&simulation, seed, repeat(&mut std::iter::once(seed))?)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl SimArgs {
    /// A second process must be able to read the files too.
    fn without_pipes(&self) -> Result<(Self, Vec<Rereadable>)> {
        let (mut args, mut copies) = (self.clone(), vec![]);
        for path in [&mut args.scenario, &mut args.graph, &mut args.traffic].into_iter().flatten() {
            if path.exists() && !path.is_file() {
                *path = copies.push_mut(Rereadable::new(path)?).path.clone();
            }
        }
        Ok((args, copies))
    }

    /// Those that describe the simulation.
    fn flags(&self) -> Vec<OsString> {
        let mut words =
            Vec::from_iter(self.nodes.iter().flat_map(|nodes| ["--nodes".into(), nodes.to_string().into()]));
        for (flag, file) in [("--scenario", &self.scenario), ("--graph", &self.graph), ("--traffic", &self.traffic)] {
            words.extend(file.iter().flat_map(|file| [flag.into(), file.into()]));
        }
        words
    }

    fn simulation(&self, app: &App, scenario: Option<Scenario>) -> Result<Simulation> {
        let mut simulation = Simulation::new(app.kinds().clone());
        let names_a_graph = scenario.as_ref().is_some_and(|scenario| scenario.graph.file.is_some());
        let graph = self.graph.as_deref().map(GraphSpec::load).transpose()?;
        if let Some(graph) = graph.or_else(|| app.own_graph().filter(|_| !names_a_graph).cloned()) {
            simulation = simulation.graph(graph);
        }
        if let Some(file) = &self.traffic {
            simulation = simulation.traffic(Traffic::load(file)?);
        }
        if let Some(scenario) = scenario {
            simulation = simulation.scenario(scenario);
        }
        Ok(self.nodes.into_iter().fold(simulation, Simulation::nodes))
    }

    fn play(&self, simulation: &Simulation, seed: u64, mut repeats: Repeats) -> Result<bool> {
        let create = |path: &PathBuf| File::create(path).with_context(|| format!("cannot create {}", path.display()));
        let mut timeline = self.trace.as_ref().map(create).transpose()?.map(BufWriter::new);
        let mut stdout = super::print::Unheeding;
        let detail = self.log.map(|log| match log {
            Log::Events => Detail::Events,
            Log::Clients => Detail::Clients,
            Log::Packets => Detail::Packets,
        });
        let watch = Watch {
            log: detail.map(|detail| (detail, &mut stdout as &mut dyn Write)),
            timeline: timeline.as_mut().map(|file| file as &mut dyn Write),
            until: self.until,
        };
        let started = Instant::now();
        let mut report = simulation.run(seed, watch)?;
        let difference = repeats.compare(&report);
        report.violations.extend(difference.clone());
        let took_s = started.elapsed().as_secs_f64();
        report.statuses.iter().take(STATUSES_SHOWN).for_each(|status| println!("{}", describe_status(status)));
        report.violations.iter().for_each(|violation| println!("violation {violation}"));
        if let Some(violation) = report.violations.first() {
            println!("replay: {}", self.replay_command(seed));
            if difference.is_none() {
                self.write_shrunk(simulation, seed, violation)?;
            }
        }
        println!("{}", if self.json { serde_json::to_string(&report)? } else { describe_run(&report, took_s) });
        Ok(report.violations.is_empty())
    }

    fn sweep(&self, simulation: &Simulation, seeds: Range<u64>, mut repeats: Repeats) -> Result<bool> {
        let threads = self.jobs.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
        let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left {msg}")?;
        let progress = ProgressBar::new(seeds.end - seeds.start).with_style(style);
        let (started, mut failed, mut differences) = (Instant::now(), 0, BTreeMap::new());
        let mut sweep = simulation.sweep(seeds, threads, |report| {
            progress.inc(1);
            differences.extend(repeats.compare(report).map(|difference| (report.seed, difference)));
            if !report.violations.is_empty() {
                failed += 1;
                progress.set_message(format!("({failed} failed, lately seed {})", report.seed));
            }
            ControlFlow::Continue(())
        })?;
        progress.finish_and_clear();
        sweep.failures.extend(differences.clone());
        let took_s = started.elapsed().as_secs_f64();
        if !self.json {
            println!("{:<36} {:>8} {:>12}", "reached", "seeds", "times");
            sweep
                .reached
                .iter()
                .for_each(|(name, reach)| println!("{name:<36} {:>8} {:>12}", reach.seeds, reach.times));
        }
        let failures = sweep.distinct_failures();
        for group in failures.iter().take(FAILURES_SHOWN) {
            let (seed, violation) = group[0];
            let seeds: Vec<String> = group.iter().take(SEEDS_SHOWN).map(|(seed, _)| seed.to_string()).collect();
            let violation: String = violation.to_string().lines().take(1).collect();
            println!("\n{} failed like this, among them {}:\n  {violation}", group.len(), seeds.join(", "));
            println!("  replay: {}", self.replay_command(seed));
        }
        // The shrinker plays in this process alone.
        if let Some(&(seed, violation)) = failures.iter().flatten().find(|(seed, _)| !differences.contains_key(seed)) {
            self.write_shrunk(simulation, seed, violation)?;
        }
        println!("{}", if self.json { serde_json::to_string(&sweep)? } else { describe_sweep(&sweep, took_s) });
        Ok(failures.is_empty())
    }

    fn write_shrunk(&self, simulation: &Simulation, seed: u64, violation: &Violation) -> Result<()> {
        let Some(path) = &self.shrink else { return Ok(()) };
        let shrunk = simulation.shrink(seed, violation)?;
        let comment: String = shrunk.violation.to_string().lines().map(|line| format!("# {line}\n")).collect();
        std::fs::write(path, comment + &self.to_toml(shrunk.scenario.clone())?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        let Scenario { nodes, faults, seconds, .. } = shrunk.scenario;
        println!("shrunk to {nodes} nodes, {} faults and {seconds} s: {}", faults.len(), path.display());
        Ok(())
    }

    /// Names the files that the flags gave, so that the scenario plays the same run without them.
    fn to_toml(&self, mut scenario: Scenario) -> Result<String> {
        for (given, file) in [(&self.graph, &mut scenario.graph.file), (&self.traffic, &mut scenario.traffic.file)] {
            if let Some(given) = given {
                *file = Some(std::path::absolute(given)?);
            }
        }
        Ok(scenario.to_toml()?)
    }

    fn replay_command(&self, seed: u64) -> String {
        let program = std::env::args_os().next().map_or("wavefront".into(), |name| name.to_string_lossy().into_owned());
        let mut words = vec![program, "sim".into(), "--seed".into(), seed.to_string()];
        words.extend(self.flags().iter().map(|word| word.display().to_string()));
        words.push("--log".into());
        shlex::try_join(words.iter().map(String::as_str)).unwrap_or_else(|_| words.join(" "))
    }
}

fn describe_status(status: &Status) -> String {
    let Status { name, saved_wave, checkpoint_wave, history_wave, can_lose, usage, .. } = status;
    let readiness = status.waiting_for.as_ref().map_or("ready".into(), |cause| format!("waits for {cause}"));
    let members = status.nodes.iter().take(STATUSES_SHOWN).map(|node| {
        let marks =
            [(!node.up, " down"), (!node.replica, " no-vote"), (node.keeper, " keeper"), (node.draining, " draining")];
        let marks: String = marks.into_iter().filter_map(|(applies, mark)| applies.then_some(mark)).collect();
        format!("{}{marks} {:?}", node.name, node.cells)
    });
    format!(
        "{name}: {readiness}; leader {}, saved {saved_wave}, checkpoint {checkpoint_wave}, history from {history_wave}, \
         can lose {can_lose}, {usage:?}\n    {}",
        status.leader.as_deref().unwrap_or("unknown"),
        members.collect::<Vec<_>>().join(", ")
    )
}

fn describe_run(report: &Report, took_s: f64) -> String {
    let Report { seed, nodes, simulated_s, events, trace_hash, updates_saved, waves_checked, values_checked, .. } =
        report;
    format!(
        "seed {seed} {}: {nodes} nodes, {simulated_s:.1} s simulated in {took_s:.2} s, {events} events, trace {trace_hash}\n\
         {updates_saved} updates saved, {values_checked} values of {waves_checked} waves checked, \
         longest sink lag {:.0} ms, until {:.3} s",
        if report.violations.is_empty() { "passed" } else { "FAILED" },
        report.sink_lag_ms_max,
        report.sink_lag_until_s
    )
}

fn describe_sweep(sweep: &Sweep, took_s: f64) -> String {
    let Sweep { seeds, simulated_s, events, values_checked, trace_hash, sink_lag_ms_max, .. } = sweep;
    format!(
        "\n2 s enforced for {:.1}% of the time with an intact, connected majority, and {:.1}% of that under faults; \
         an operator acted in {} seeds, {} times\n\
         {} of {seeds} seeds failed: {simulated_s:.0} s simulated in {took_s:.1} s, {events} events, \
         {values_checked} values checked, longest sink lag {sink_lag_ms_max:.0} ms, trace {trace_hash:016x}",
        sweep.enforcement.percent(),
        sweep.enforcement_under_faults.percent(),
        sweep.operator.seeds,
        sweep.operator.times,
        sweep.failures.len()
    )
}
