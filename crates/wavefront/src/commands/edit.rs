//! `wavefront edit`.

use super::apply::{Change, print_report};
use anyhow::{Result, ensure};
use serde_json::Value;
use std::path::PathBuf;
use std::process::ExitCode;
use wavefront_graph::{Edit, Merge, ReactorSpec, Retune, Rewire, SourceSpec};

#[derive(clap::Args)]
pub struct EditArgs {
    /// An edit in JSON or TOML, to which the options below add
    file: Option<PathBuf>,
    /// Add a source of type int that holds its latest update; a file can give any other
    #[arg(long, value_name = "NAME")]
    source: Vec<String>,
    /// Add a reactor, or define one anew; its inputs are separated by commas
    #[arg(long, num_args = 3, value_names = ["NAME", "KIND", "INPUTS"])]
    reactor: Vec<String>,
    /// Make the sources and reactors of the two options above one for each key of this space
    #[arg(long, value_name = "SPACE")]
    per: Option<String>,
    /// Remove these signals
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    remove: Vec<String>,
    /// Add an input at the end of a reactor's list
    #[arg(long, num_args = 2, value_names = ["INPUT", "REACTOR"])]
    connect: Vec<String>,
    /// Take an input out of a reactor's list
    #[arg(long, num_args = 2, value_names = ["INPUT", "REACTOR"])]
    disconnect: Vec<String>,
    /// Put a new input in the place of an old one, as for another price or a swapped meter
    #[arg(long, num_args = 3, value_names = ["OLD", "NEW", "REACTOR"])]
    replace: Vec<String>,
    /// Set one of a reactor's params to a value in JSON, or else to that text
    #[arg(long, num_args = 3, value_names = ["REACTOR", "PARAM", "VALUE"], allow_negative_numbers = true)]
    retune: Vec<String>,
    #[command(flatten)]
    change: Change,
}

pub fn run(
    EditArgs { file, source, reactor, per, remove, connect, disconnect, replace, retune, change }: EditArgs,
) -> Result<ExitCode> {
    let mut edit = file.map(|file| Edit::load(&file)).transpose()?.unwrap_or_default();
    let of_ints = |name| SourceSpec { per: per.clone(), ..SourceSpec::new(name, "int", Merge::Last, Value::Null) };
    edit.sources.extend(source.iter().map(of_ints));
    for [name, kind, inputs] in reactor.as_chunks().0.iter().cloned() {
        let inputs = inputs.split_terminator(',').map(String::from).collect();
        edit.reactors.push(ReactorSpec { name, kind, per: per.clone(), inputs, params: Value::Null });
    }
    edit.remove.extend(remove);
    for [input, name] in disconnect.as_chunks().0.iter().cloned() {
        edit.rewire.push(Rewire { name, remove: vec![input], ..Rewire::default() });
    }
    for [input, name] in connect.as_chunks().0.iter().cloned() {
        edit.rewire.push(Rewire { name, add: vec![input], ..Rewire::default() });
    }
    for [old, new, name] in replace.as_chunks().0.iter().cloned() {
        edit.rewire.push(Rewire { name, replace: [(old, new)].into(), ..Rewire::default() });
    }
    for [name, param, value] in retune.as_chunks().0.iter().cloned() {
        let value = serde_json::from_str(&value).unwrap_or(Value::String(value));
        edit.retune.push(Retune { name, params: [(param, value)].into_iter().collect() });
    }
    let from_ms = change.date_ms()?;
    ensure!(
        edit != Edit::default() || from_ms.is_some(),
        "the edit is empty: name a file, or see --help for the options"
    );
    print_report(&change.make(&mut change.courier()?, "edit", &edit, from_ms)?);
    Ok(ExitCode::SUCCESS)
}
