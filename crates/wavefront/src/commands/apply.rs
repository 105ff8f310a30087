//! `wavefront apply`.

use super::target::Target;
use crate::App;
use crate::courier::Courier;
use anstream::{print, println};
use anyhow::{Context, Result, anyhow};
use jiff::civil::DateTime;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{Span, Timestamp};
use serde::Serialize;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_graph::GraphSpec;
use wavefront_node::{ChangeReport, Time};

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// The whole graph as it is to be, in JSON or TOML [default: this program's own graph]
    file: Option<PathBuf>,
    #[command(flatten)]
    change: Change,
}

/// What `apply` and `edit` have in common.
#[derive(clap::Args)]
pub struct Change {
    /// Show the plan, and change nothing
    #[arg(long)]
    pub dry_run: bool,
    /// When the change holds from, for totals and prices: 2027-01-01, "2027-01-01 06:00", "25 days ago" or always [default: its wave]
    #[arg(long, value_name = "DATE")]
    from: Option<String>,
    /// The zone of a date that has no offset, such as Europe/Oslo or UTC
    #[arg(long, value_name = "ZONE", requires = "from", value_parser = |name: &str| TimeZoneDatabase::bundled().get(name))]
    time_zone: Option<TimeZone>,
    /// Signals whose state may be lost, in which * stands for any run of characters
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    drop_state: Vec<String>,
    #[command(flatten)]
    target: Target,
}

pub fn run(ApplyArgs { file, change }: ApplyArgs, app: &App) -> Result<ExitCode> {
    // The nodes check the graph, since this program need not have their kinds. With the text they can name a line.
    let graph: Value = match &file {
        Some(file) => GraphSpec::load(file)?.origin.text().into(),
        None => serde_json::to_value(app.own_graph().context("this program has no graph of its own: name a file")?)?,
    };
    let (from_ms, mut courier) = (change.date_ms()?, change.courier()?);
    let planned: ChangeReport = courier.ask("graph", &change.dry_run_of("graph", &graph, from_ms))?;
    print!("{}", planned.plan);
    if change.dry_run {
        print_outcome(&planned);
    } else {
        let edit = planned.edit.context("the node's answer has no edit")?;
        print_outcome(&change.send(&mut courier, ("edit", &edit), from_ms, planned.base)?);
    }
    Ok(ExitCode::SUCCESS)
}

impl Change {
    pub fn courier(&self) -> Result<Courier> {
        Courier::new(&self.target.nodes()?)
    }

    pub fn date_ms(&self) -> Result<Option<u64>> {
        let parse =
            |text| parse_date(text, self.time_zone.as_ref(), Timestamp::now()).context(format!("--from {text:?}"));
        self.from.as_deref().map(parse).transpose()
    }

    /// Makes an `edit` or a `revert`. Plans again if another change came between, unless this one may have taken effect.
    pub fn make(
        &self,
        courier: &mut Courier,
        field: &str,
        change: &impl Serialize,
        from_ms: Option<u64>,
    ) -> Result<ChangeReport> {
        let dry_run = self.dry_run_of(field, change, from_ms);
        let mut planned: ChangeReport = courier.ask("graph", &dry_run)?;
        if self.dry_run {
            return Ok(planned);
        }
        loop {
            let base = planned.base;
            courier.is_in_doubt = false;
            let error = match self.send(courier, (field, change), from_ms, base) {
                Err(error) if !courier.is_in_doubt => error,
                outcome => return outcome,
            };
            planned = courier.ask("graph", &dry_run)?;
            if planned.base == base {
                return Err(error);
            }
        }
    }

    /// The request for the plan of a change.
    fn dry_run_of(&self, field: &str, change: &impl Serialize, from_ms: Option<u64>) -> Value {
        json!({field: change, "from_ms": from_ms, "drop_state": self.drop_state, "dry_run": true})
    }

    /// With `base`, a copy that comes late does nothing.
    fn send(
        &self,
        courier: &mut Courier,
        (field, change): (&str, &impl Serialize),
        from_ms: Option<u64>,
        base: u64,
    ) -> Result<ChangeReport> {
        let request = json!({field: change, "from_ms": from_ms, "base": base, "drop_state": self.drop_state});
        courier.ask("graph", &request).map_err(|error| {
            let text = format!("{error:#}")
                .replace("name them in drop_state", "name them with --drop-state")
                .replace("with `replace`", "with --replace OLD NEW REACTOR");
            courier.with_doubt(text)
        })
    }
}

/// Bills depend on the hour, so no zone is guessed.
fn parse_date(text: &str, zone: Option<&TimeZone>, now: Timestamp) -> Result<u64> {
    const FORMS: &str = "write 2027-01-05, 2027-01-05T13:00+01:00, \"25 days ago\", Unix milliseconds or always";
    let moment = match (text.parse::<Timestamp>(), text.parse::<DateTime>(), text.parse::<Span>()) {
        _ if text == "always" => return Ok(0),
        (Ok(moment), ..) => moment.to_string(),
        (_, Ok(local), _) => {
            let zone = zone.context("a date without an offset needs --time-zone")?;
            let unclear = |_| anyhow!("the clocks skip that time or show it twice: give its offset");
            zone.to_ambiguous_timestamp(local).unambiguous().map_err(unclear)?.to_string()
        }
        (.., Ok(span)) if span.is_negative() => {
            let zone = zone.cloned().unwrap_or(TimeZone::UTC);
            zone.to_timestamp(zone.to_datetime(now).checked_add(span)?)?.to_string()
        }
        _ => text.parse::<u64>().ok().context(FORMS)?.to_string(),
    };
    moment.parse().map(|Time(at_ms)| at_ms).map_err(|cause: String| anyhow!(cause))
}

pub fn print_report(report: &ChangeReport) {
    print!("{}", report.plan);
    print_outcome(report);
}

/// What follows the plan.
fn print_outcome(report: &ChangeReport) {
    report.plan.date_lines().for_each(|line| println!("{line}"));
    report.wave.into_iter().for_each(|wave| println!("in force from wave {wave}"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_as_people_write_it_and_never_guessed() {
        let (oslo, now) =
            (TimeZoneDatabase::bundled().get("Europe/Oslo").unwrap(), "2027-01-25T23:00Z".parse().unwrap());
        for text in ["2027-01-01", "2027-01-01 00:00", "2027-01-01T02:00+03:00", "25 days ago", "1798758000000"] {
            assert_eq!(parse_date(text, Some(&oslo), now).unwrap(), 1_798_758_000_000, "{text}");
        }
        assert_eq!(parse_date("always", None, now).unwrap(), 0);
        assert!(parse_date("2027-01-01", None, now).unwrap_err().to_string().contains("--time-zone"));
        for text in ["2026-10-25 02:30", "1798758000", "01/02/2027", "25 days", "1999-01-01", ""] {
            assert!(parse_date(text, Some(&oslo), now).is_err(), "{text}");
        }
    }
}
