//! Why a graph, a pattern, a write or a saved state was refused.

use std::fmt::Display;

/// A refusal whose message names the signal at fault and, for a graph from a file, the line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct GraphError {
    message: String,
    signal: Option<String>,
}

impl GraphError {
    pub fn new(message: impl Into<String>) -> Self {
        Self { message: message.into(), signal: None }
    }

    /// The signal whose definition or use is at fault.
    pub fn signal(&self) -> Option<&str> {
        self.signal.as_deref()
    }

    /// Reads `<role> "<name>": <problem>`.
    pub(crate) fn about(role: &str, name: &str, problem: impl Display) -> Self {
        Self { message: format!("{role} {:?}: {problem}", excerpt(name)), signal: Some(name.to_owned()) }
    }

    pub(crate) fn at(self, place: impl Display) -> Self {
        Self { message: format!("{place}: {}", self.message), ..self }
    }
}

/// Shortens a user's text for a message.
pub(crate) fn excerpt(text: &str) -> String {
    const CHARS_MAX: usize = 200;
    match text.char_indices().nth(CHARS_MAX) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}
