//! Holds the series that clients got against the oracle.

use crate::report::{Promise, Violation};
use crate::time::{Micros, seconds};
use std::ops::Range;
use wavefront_core::Wave;
use wavefront_graph::{Gathering, Graph, RowPage, SeriesQuery};
use wavefront_workload::Oracle;

#[derive(Clone, Debug)]
pub(crate) struct Asked {
    pub signal: String,
    pub key: Option<u64>,
    pub times: Range<u64>,
    pub step_ms: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Tabled {
    pub at: Micros,
    pub node: usize,
    pub asked: Asked,
    pub wave: Wave,
    pub pages: Vec<RowPage>,
}

impl Asked {
    /// `None` if an edit has taken away what it asks for.
    pub fn query(&self, graph: &Graph) -> Option<SeriesQuery> {
        SeriesQuery::new(graph, graph.find(&self.signal)?, self.key, self.times.clone(), self.step_ms).ok()
    }
}

impl Tabled {
    /// The oracle has run its wave.
    pub fn check(&self, oracle: &Oracle) -> Result<(), Violation> {
        self.fault(oracle).map_err(|fault| {
            let Self { node, asked, wave, .. } = self;
            let message = format!("the series of wave {wave} from n{node} {fault}, for {asked:?}");
            Violation { promise: Promise::GlitchFree, at_s: seconds(self.at), message }
        })
    }

    fn fault(&self, oracle: &Oracle) -> Result<(), String> {
        let query = self.asked.query(oracle.graph()).ok_or("is of a signal that has none")?;
        let mut pages = self.pages.clone();
        // The driver's part.
        if query.is_scattered {
            let mut gathering = Gathering::new(&query, oracle.graph());
            pages.drain(..).try_for_each(|page| gathering.add(page)).map_err(|error| error.to_string())?;
            pages.extend(std::iter::from_fn(|| gathering.next_page()));
        }
        oracle.check_series(&query, &Vec::from_iter(pages.into_iter().flat_map(|page| page.keys)))
    }
}
