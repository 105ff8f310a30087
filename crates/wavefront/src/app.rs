//! A program made of the runtime and its author's reactors.

use crate::commands::Cli;
use anstream::eprintln;
use anyhow::{Context, Result};
use std::path::Path;
use std::process::ExitCode;
use wavefront_graph::{Custom, Data, Graph, GraphSpec, Kinds, Reactor};

/// The whole `wavefront` command line, with this program's own reactor kinds and graph.
#[must_use = "nothing runs until `main` is called"]
pub struct App {
    kinds: Kinds,
    graph: Option<GraphSpec>,
}

impl Default for App {
    fn default() -> Self {
        Self::new()
    }
}

impl App {
    /// A program with the standard kinds.
    pub fn new() -> Self {
        Self::with_kinds(Kinds::standard())
    }

    pub fn with_kinds(kinds: Kinds) -> Self {
        Self { kinds, graph: None }
    }

    /// Lets graphs use `R` as the kind `name`.
    pub fn kind<R: Reactor>(self, name: &str) -> Self {
        Self { kinds: self.kinds.kind::<R>(name), ..self }
    }

    /// Keeps a reactor's state when a change of the graph gives it the kind `New` in place of `Old`.
    pub fn migration<Old: Reactor, New: Reactor>(self, convert: fn(Old) -> crate::Result<New>) -> Self {
        Self { kinds: self.kinds.migration(convert), ..self }
    }

    /// Keeps a signal's value when a change of the graph gives it the type `New` in place of `Old`.
    pub fn type_migration<Old: Custom, New: Custom>(self, convert: fn(Old) -> crate::Result<New>) -> Self {
        Self { kinds: self.kinds.type_migration(convert), ..self }
    }

    /// Adds a type for sources that no kind mentions.
    pub fn value_type<T: Data>(self) -> Self {
        Self { kinds: self.kinds.value_type::<T>(), ..self }
    }

    /// The graph to use where the command line names no file.
    pub fn graph(self, graph: GraphSpec) -> Self {
        Self { graph: Some(graph), ..self }
    }

    /// Runs the command that the process's arguments name.
    pub fn main(self) -> ExitCode {
        Cli::of_process().run(&self).unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        })
    }

    pub fn kinds(&self) -> &Kinds {
        &self.kinds
    }

    pub fn own_graph(&self) -> Option<&GraphSpec> {
        self.graph.as_ref()
    }

    /// The graph in `file`, or else the program's own.
    pub(crate) fn load_graph(&self, file: Option<&Path>) -> Result<Graph> {
        let (kinds, file) = (self.kinds.clone(), file.map(Path::to_owned));
        let own = self.graph.as_ref().filter(|_| file.is_none()).cloned();
        isolated(move || {
            Ok(match file {
                Some(file) => Graph::load(&file, &kinds)?,
                None => Graph::new(&own.context("this program has no graph of its own: add --graph FILE")?, &kinds)?,
            })
        })
    }
}

/// For work that calls authors' code. See [`wavefront_node::guard_authors_code`].
pub(crate) fn isolated<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    wavefront_graph::guard::isolate(work).map_err(|error| anyhow::anyhow!("{error}"))?
}
