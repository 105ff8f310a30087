//! Plays the national load phase by phase, as fast as the cluster takes it, and checks every key.

mod check;
mod loader;
mod report;
mod results;
mod storm;
mod waits;

use super::parts::{self, Brief, Part};
use super::tally::{Latencies, Marks, Spread};
use super::usage::Usage;
use super::{Site, join};
use crate::courier::Courier;
use crate::operator::Remote;
use anyhow::{Context, Result, ensure};
use check::{NationalReader, Verdict};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use loader::{HistoryOrder, Sources};
pub use loader::{Job, Loaders, SentHistory};
use report::{NationalReport, Phase};
use results::Results;
use serde_json::json;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};
use storm::Weathered;
use waits::Waits;
use wavefront_graph::{Graph, Kinds, Value};
use wavefront_node::ChangeReport;
use wavefront_workload::Traffic;
use wavefront_workload::national::{DAY_MS, INVOICE, Load, National, QUARTER_MS, Reference, SETTLE_MS, Step};

/// A change of all meters may take minutes.
const PATIENCE: Duration = Duration::from_secs(900);
const IDLE: Duration = Duration::from_secs(2);
/// A `close` states one period a wave, and so many months can be waiting to settle.
const UNSETTLED_MONTHS: u64 = 2;

#[derive(clap::Args, Clone)]
#[group(id = "national_options", multiple = true, requires = "national")]
pub struct NationalOptions {
    /// In which order the national load's history comes [default: in-order]
    #[arg(long, value_name = "ORDER")]
    history: Option<HistoryOrder>,
    /// Play only these phases of it, after `setup`
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(Step::ALL.map(Step::name)).try_map(step))]
    phases: Vec<Step>,
    /// Only check a cluster that has had those phases, by pricing all its days anew; give each audit a higher number
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["parts", "traffic"])]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    audit: Option<u16>,
    /// How many threads load it, in each part [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=256))]
    loaders: Option<u32>,
    /// About how many readings each of its batches has; a single one counts as ten [default: 50000]
    #[arg(long, value_name = "READINGS", value_parser = clap::value_parser!(u32).range(1..=900_000))]
    batch: Option<u32>,
    /// How many batches each of those threads has unanswered [default: 8]
    #[arg(long, value_name = "BATCHES", value_parser = clap::value_parser!(u32).range(1..=1000))]
    window: Option<u32>,
}

fn step(name: String) -> Result<Step, &'static str> {
    Step::ALL.into_iter().find(|step| step.name() == name).ok_or("no such phase")
}

pub fn load(file: &Path) -> Result<National> {
    let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    let national: National = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{} is not a national load in JSON", file.display()))?;
    national.check(UNIX_EPOCH.elapsed()?.as_millis() as u64).map_err(anyhow::Error::msg)?;
    Ok(national)
}

/// The traffic is played beside it.
pub fn run(
    nodes: &[Remote],
    national: National,
    traffic: Option<Traffic>,
    wanted: Option<Graph>,
    kinds: &Kinds,
    (mut general, options): (super::Options, NationalOptions),
) -> Result<NationalReport> {
    let listener = general.listen.map(parts::listen).transpose()?;
    let site = &Site::find(nodes, wanted, kinds)?;
    let (load, is_checked) = (&Load::new(national), !general.no_verify);
    let job = Job {
        national,
        order: options.history.unwrap_or_default(),
        parts: general.parts.take().unwrap_or(1) as usize,
        threads: options.loaders.unwrap_or(2) as usize,
        window: options.window.unwrap_or(8) as usize,
        batch: options.batch.unwrap_or(50_000) as usize,
        sources: Sources::of(&site.graph, site.graph_number)?,
    };
    let energy = site.control.block_on(site.client.read(["all/energy"]))?;
    ensure!(
        !is_checked || options.audit.is_some() || energy.value("all/energy") == Some(&Value::Int(0)),
        "this cluster has had readings before, so its outputs cannot be verified: start a fresh one, or add --no-verify"
    );
    let senders = match listener {
        Some(listener) => NationalSenders::Parts(parts::gather(&listener, job.parts, &Brief::National(job))?),
        None => NationalSenders::Here(Box::new(Loaders::new(job, 0, &site.entry, &site.addresses, kinds)?)),
    };
    let timed = (0..load.meters_of(Step::TimedCorrections)).map(|meter| national.key(meter));
    let (results, marks) = (Results::start(site, timed.collect())?, &Marks::default());
    let waits = &Waits::start(site, national, marks, general.timeline)?;
    let reader = NationalReader { site, national, verdict: Verdict::default() };
    let mut run = NationalRun {
        site,
        load,
        job,
        senders,
        results,
        reader,
        marks,
        waits,
        is_checked,
        surcharge: 0,
        played: vec![],
        phases: vec![],
    };
    let is_chosen = |step: &Step| options.phases.is_empty() || *step == Step::Setup || options.phases.contains(step);
    let mut play = || run.play(Step::ALL.into_iter().filter(is_chosen), options.audit);
    let (played, weathered) = match traffic {
        Some(traffic) => {
            storm::during(site, traffic, general, marks, waits, play).map(|(it, storm)| (it, Some(storm)))?
        }
        None => (play(), None),
    };
    for (mark, phase) in run.phases.iter_mut().enumerate() {
        [phase.bill_wait_ms, phase.sum_wait_ms] = waits.since_mark(mark);
    }
    let ended = played.and_then(|()| run.end());
    let NationalRun { mut phases, reader: NationalReader { mut verdict, .. }, .. } = run;
    // A load may have taken hours, so its figures outlive a failure.
    if let Err(error) = ended {
        verdict.require(false, || format!("the run did not finish: {error:#}"));
    }
    if let Some(Weathered { latency_ms, problem }) = weathered {
        phases.iter_mut().zip(latency_ms).for_each(|(phase, latency)| phase.alarm_latency_ms = Some(latency));
        verdict.require(problem.is_none(), || format!("beside the load: {}", problem.unwrap_or_default()));
    }
    let Verdict { compared, wrong, problem } = verdict;
    Ok(NationalReport { load: national, phases, verified: is_checked && problem.is_none(), compared, wrong, problem })
}

enum NationalSenders {
    Here(Box<Loaders>),
    Parts(Vec<Part>),
}

struct NationalRun<'a> {
    site: &'a Site,
    load: &'a Load,
    job: Job,
    senders: NationalSenders,
    results: Results,
    reader: NationalReader<'a>,
    marks: &'a Marks,
    waits: &'a Waits,
    is_checked: bool,
    /// On every spot price.
    surcharge: i64,
    played: Vec<Step>,
    phases: Vec<Phase>,
}

/// What a phase has done.
#[derive(Default)]
struct Done {
    sent: SentHistory,
    timings: BTreeMap<&'static str, Spread>,
}

impl<'a> NationalRun<'a> {
    fn reference(&self) -> Reference<'a> {
        Reference::with_surcharge(self.load, &self.played, self.surcharge)
    }

    fn play(&mut self, mut steps: impl Iterator<Item = Step>, audit: Option<u16>) -> Result<()> {
        self.phase("idle", |_| {
            std::thread::sleep(IDLE);
            Ok(Done::default())
        })?;
        if let Some(number) = audit {
            self.played.extend(&mut steps);
            self.phase("audit", |run| run.audit(number))?;
        }
        for step in steps {
            self.played.push(step);
            self.phase(step.name(), |run| match step {
                Step::MonthClose => run.close_month(),
                _ if step.is_timed() => run.time(step),
                _ => run.write(step),
            })?;
        }
        let reference = &self.reference();
        self.phase("last_30_days", |run| {
            let [dial, bill] = run.reader.last_30_days(reference, run.load.meters_of(Step::TimedCorrections))?;
            Ok(Done { timings: [("dial_ms", dial.spread()), ("bill_ms", bill.spread())].into(), ..Done::default() })
        })?;
        self.phase("statements", |run| {
            Ok(Done {
                sent: SentHistory { readings: run.reader.month(reference)?, ..SentHistory::default() },
                ..Done::default()
            })
        })?;
        if !self.is_checked {
            self.reader.verdict = Verdict::default();
        }
        Ok(())
    }

    /// It lasts until the sink holds the last wave that the work names.
    fn phase(&mut self, name: &'static str, work: impl FnOnce(&mut Self) -> Result<Done>) -> Result<()> {
        let measure = |site: &Site| Usage::measure(&site.entry, &site.status.nodes, None);
        let (before, start) = (measure(self.site), self.marks.set());
        let Done { sent, timings } = work(self).with_context(|| format!("in the phase {name}"))?;
        let saved_at = Instant::now();
        if sent.last_wave > 0 {
            self.waits.on_receipt(sent.last_wave, saved_at);
        }
        let end =
            self.results.arrival(sent.last_wave).with_context(|| format!("after the phase {name}"))?.max(saved_at);
        let (after, seconds) = (measure(self.site), (end - start).as_secs_f64());
        let (cpu_s, elapsed_s) = after.cpu_s_since(&before);
        let idle_s = self.phases.first().map_or(0.0, |idle| idle.cpu_s / idle.seconds * elapsed_s);
        let each = |cpu_s: f64| if sent.readings > 0 { (cpu_s * 1e9 / sent.readings as f64) as u64 } else { 0 };
        let [bill_wait_ms, sum_wait_ms] = self.waits.since_mark(self.phases.len());
        let phase = Phase {
            name,
            seconds,
            after_receipt_s: (end - saved_at).as_secs_f64(),
            waves: after.saved_wave().saturating_sub(before.saved_wave()),
            readings: sent.readings,
            readings_per_s: (sent.readings as f64 / seconds) as u64,
            cpu_s,
            ns_per_reading: each(cpu_s),
            ns_per_reading_beyond_idle: each(cpu_s - idle_s),
            bench_cores: after.since(&before).bench_cores,
            retries: sent.retries,
            holdings: after.holdings(),
            timings,
            alarm_latency_ms: None,
            bill_wait_ms,
            sum_wait_ms,
        };
        eprintln!("{phase}");
        self.phases.push(phase);
        Ok(())
    }

    fn write(&mut self, step: Step) -> Result<Done> {
        let (Site { control, client, .. }, mut sent, mut spot) = (self.site, SentHistory::default(), None);
        self.load.spot(step, |write| spot = Some((write.values.len() as u64, self.job.sources.update(0, write))));
        if let Some((slots, update)) = spot {
            sent.last_wave = control.block_on(client.writer().write(self.job.sources.batch([update])))?.wave;
            // Half of the plans follow the spot price.
            sent.readings = if step == Step::SpotReissue { slots * self.job.national.meters / 2 } else { 0 };
        }
        let waits = self.waits;
        sent += match &self.senders {
            NationalSenders::Here(loaders) => loaders.play(step, &|wave| waits.on_receipt(wave, Instant::now()))?,
            NationalSenders::Parts(parts) => std::thread::scope(|scope| {
                let threads = Vec::from_iter(parts.iter().map(|part| scope.spawn(move || part.load(step))));
                SentHistory::sum(threads.into_iter().map(|thread| join(thread.join())))
            })?,
        };
        Ok(Done { sent, ..Done::default() })
    }

    /// Totals would stay right without the readings behind them. A bill that is priced anew needs each one.
    fn audit(&mut self, number: u16) -> Result<Done> {
        self.surcharge = number.into();
        let (reference, Site { control, client, .. }, sources) = (self.reference(), self.site, self.job.sources);
        // The reissue has the first revision.
        let prices = reference.spot(u64::from(number) + 1);
        let readings = prices.values.len() as u64 * self.job.national.meters / 2;
        let last_wave = control.block_on(client.writer().write(sources.batch([sources.update(0, prices)])))?.wave;
        Ok(Done { sent: SentHistory { readings, last_wave, ..SentHistory::default() }, ..Done::default() })
    }

    fn close_month(&mut self) -> Result<Done> {
        let edit = json!({"edit": {"retune": [{"name": INVOICE, "params": {"settle_after_ms": 0}}]}});
        let nodes = Vec::from_iter(self.site.addresses.iter().map(|address| self.site.entry.at(address)));
        let report: ChangeReport = Courier::new(&nodes)?.ask("graph", &edit)?;
        let wave = report.wave.map_or_else(|| self.present_wave(), Ok)?;
        let sent = SentHistory {
            readings: self.job.national.meters,
            last_wave: wave + UNSETTLED_MONTHS - 1,
            ..SentHistory::default()
        };
        Ok(Done { sent, ..Done::default() })
    }

    fn present_wave(&self) -> Result<u64> {
        Ok(self.site.control.block_on(self.site.client.read(["all/energy"]))?.wave)
    }

    /// One write at a time. Its meter's bill must be right in the frame of its wave, and it is read back.
    fn time(&mut self, step: Step) -> Result<Done> {
        let (reference, mut writer) = (self.reference(), self.site.client.writer());
        let (mut from_receipt, mut from_sending) = (Latencies::default(), Latencies::default());
        for meter in 0..self.load.meters_of(step) {
            let (key, mut made) = (self.job.national.key(meter), None);
            self.load.writes(step, meter, 0, |it| made = Some((it.field, it.at_ms, self.job.sources.update(key, it))));
            let (field, at_ms, update) = made.context("a timed meter has a write")?;
            let sent_at = Instant::now();
            let wave = self.site.control.block_on(writer.write(self.job.sources.batch([update])))?.wave;
            let saved_at = Instant::now();
            let shown_at = self.results.arrival(wave)?;
            from_receipt.record(super::micros_since(saved_at, shown_at));
            from_sending.record(super::micros_since(sent_at, shown_at));
            let account = reference.account(meter);
            let (found, (_, bill)) = (self.results.bill(key), account.growth(0..u64::MAX));
            self.reader.verdict.require(found == bill, || format!("bill {key} is {found} in wave {wave}, not {bill}"));
            self.reader.readings(&account, key, field, at_ms - DAY_MS..at_ms + QUARTER_MS)?;
        }
        let timings = [("receipt_to_sink_ms", from_receipt.spread()), ("write_to_sink_ms", from_sending.spread())];
        Ok(Done { timings: timings.into(), ..Done::default() })
    }

    fn end(&mut self) -> Result<()> {
        if let NationalSenders::Parts(parts) = &mut self.senders {
            parts.drain(..).try_for_each(Part::dismiss)?;
        }
        if self.is_checked { self.check() } else { Ok(()) }
    }

    fn check(&mut self) -> Result<()> {
        eprintln!("checking every key");
        let reference = self.reference();
        // A `close` states one of its changed periods in each wave.
        self.results.arrival(self.results.wave() + reference.days.len() as u64)?;
        self.reader.everything(&reference, if self.played.contains(&Step::MonthClose) { 0 } else { SETTLE_MS })
    }
}
