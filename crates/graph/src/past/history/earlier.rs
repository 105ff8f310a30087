//! A history that begins after its input did.

use super::{DefinitionEnd, History};
use crate::engine::author::ports::reads::OverTime;
use crate::past::formula::{Definition, OldFormula};
use crate::{Data, InputView};

/// What the graph and the states tell a new reader of an input's past.
#[derive(Default)]
pub(crate) struct Earlier {
    /// Its definitions, each with its end, oldest first.
    pub ended: Vec<(u64, Definition)>,
    /// One that ends with the next wave.
    pub undated: Option<Definition>,
    /// It has shown other values, which only the waves could tell.
    pub lacks_waves: bool,
}

impl Earlier {
    /// Whether the reader must learn the time of the next wave.
    pub fn awaits_a_wave(&self) -> bool {
        self.undated.is_some() || self.lacks_waves
    }

    pub fn has_eras(&self) -> bool {
        self.undated.is_some() || !self.ended.is_empty()
    }
}

impl History {
    /// Goes through the definitions as a reader would have that was there all the time.
    #[cold]
    pub(super) fn begin_with<T: Data>(&mut self, earlier: &Earlier, input: &InputView<T, OverTime>, room: usize) {
        let present = input.formula().map(OldFormula::definition);
        let definitions = earlier.ended.iter().map(|(_, it)| it).chain(earlier.undated.as_ref().or(present.as_ref()));
        let starts = [None].into_iter().chain(earlier.ended.iter().map(|&(end_ms, _)| Some(end_ms)));
        // One that is blank lacks nothing.
        self.past();
        for (start_ms, definition) in starts.zip(definitions) {
            self.recall_lacking(definition.leaves(), input);
            match start_ms {
                Some(time_ms) => {
                    self.past().begin_era(Some(definition.clone()), DefinitionEnd { time_ms, old_wave: None }, room)
                }
                None => self.past().eras.present = Some(definition.clone()),
            }
        }
        self.recall_lacking(present.iter().flat_map(Definition::leaves), input);
    }
}
