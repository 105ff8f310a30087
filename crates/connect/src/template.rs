//! Text with `{fields}` in it.

use anyhow::{Result, ensure};
use serde::Deserialize;
use std::fmt;

#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Template {
    /// Plain text and fields' names in turn, beginning with text.
    parts: Vec<String>,
}

impl Template {
    pub fn fields(&self) -> impl Iterator<Item = &str> {
        self.parts.iter().skip(1).step_by(2).map(String::as_str)
    }

    /// Appends the text, and lets `field` append what stands for each field.
    pub fn fill<E>(
        &self,
        out: &mut String,
        mut field: impl FnMut(&str, &mut String) -> Result<(), E>,
    ) -> Result<(), E> {
        for pair in self.parts.chunks(2) {
            out.push_str(&pair[0]);
            pair.get(1).map(|name| field(name, out)).transpose()?;
        }
        Ok(())
    }

    /// The text with the same thing in place of every field.
    pub fn with(&self, filler: &str) -> String {
        self.parts.iter().step_by(2).map(String::as_str).collect::<Vec<_>>().join(filler)
    }
}

impl TryFrom<String> for Template {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let template = Self { parts: text.split(['{', '}']).map(Into::into).collect() };
        ensure!(template.to_string() == text, "each opening brace needs a closing one, as in \"meter/{{id}}\"");
        ensure!(!text.is_empty() && template.fields().all(|field| !field.is_empty()), "a name is missing");
        Ok(template)
    }
}

impl fmt::Display for Template {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = String::new();
        self.fill(&mut text, |name, text| fmt::Write::write_fmt(text, format_args!("{{{name}}}")))?;
        out.write_str(&text)
    }
}
