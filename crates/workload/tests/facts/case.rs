//! One order of a seed's facts, as waves.

use std::fmt;
use wavefront_graph::{Edit, Graph, GraphSpec, Update};

/// 08:00 UTC on 15 January 2027. Times are printed in minutes from here.
pub const START_MS: u64 = 1_800_000_000_000;
pub const MINUTE_MS: u64 = 60_000;

#[derive(Clone)]
pub struct Case {
    pub graph: GraphSpec,
    pub waves: Vec<Step>,
    /// How many signals each engine of the cut graph owns.
    pub cut_len: usize,
    /// It has too many waves to work out each from scratch too.
    pub is_long: bool,
}

#[derive(Clone, Default)]
pub struct Step {
    pub time_ms: u64,
    /// How far the clocks are behind wave time.
    pub behind_ms: u64,
    pub follows_outage: bool,
    /// The engines fail over before it.
    pub restores: bool,
    /// The reactor that is put in quarantine before it.
    pub quarantine: Option<String>,
    pub edit: Option<(Edit, Option<u64>)>,
    /// Each with its source's name.
    pub updates: Vec<(String, Update)>,
}

impl Step {
    /// Its updates of the sources that this graph has.
    pub fn numbered(&self, graph: &Graph) -> Vec<Update> {
        let numbered =
            |(source, update): &(String, Update)| Some(Update { source: graph.find(source)?, ..update.clone() });
        self.updates.iter().filter_map(numbered).collect()
    }
}

fn minutes(ms: u64) -> String {
    let since_ms = ms as i64 - START_MS as i64;
    match (since_ms.div_euclid(MINUTE_MS as i64), since_ms.rem_euclid(MINUTE_MS as i64)) {
        _ if ms == 0 => "always".into(),
        (minutes, 0) => format!("{minutes}m"),
        (minutes, ms) => format!("{minutes}m+{ms}"),
    }
}

impl fmt::Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.graph.sources.iter().try_for_each(|source| writeln!(out, "  {}", serde_json::json!(source)))?;
        for reactor in &self.graph.reactors {
            writeln!(out, "  {} = {}({}) {}", reactor.name, reactor.kind, reactor.inputs.join(", "), reactor.params)?;
        }
        for (number, wave) in (1..).zip(&self.waves) {
            let clock = format!(", clocks {}", minutes(wave.time_ms - wave.behind_ms));
            let notes = [
                (wave.behind_ms > 0, &*clock),
                (wave.follows_outage, ", after an outage"),
                (wave.restores, ", restored"),
            ];
            let notes: String = notes.iter().filter(|note| note.0).map(|note| note.1).collect();
            writeln!(out, "  wave {number} at {}{notes}", minutes(wave.time_ms))?;
            wave.quarantine.iter().try_for_each(|name| writeln!(out, "    quarantine {name}"))?;
            if let Some((edit, from_ms)) = &wave.edit {
                writeln!(out, "    edit from {}: {}", from_ms.map_or("now".into(), minutes), serde_json::json!(edit))?;
            }
            for (source, update) in &wave.updates {
                let times = [(" at ", update.at_ms), (" until ", update.until_ms)];
                let times: String =
                    times.iter().filter_map(|(word, ms)| Some(format!("{word}{}", minutes((*ms)?)))).collect();
                writeln!(
                    out,
                    "    {source}[{}] = {}{times} rev {}",
                    update.key,
                    update.written_value(),
                    update.revision
                )?;
            }
        }
        Ok(())
    }
}
