//! Output that other programs read through a pipe.

use anyhow::Result;
use std::io::{self, Write};
use std::process::ExitCode;
use wavefront_client::Frame;

/// A reader such as `head` may leave early, which is no failure.
pub fn finish(printed: io::Result<()>) -> Result<ExitCode> {
    Ok(unless_left(printed.map(|()| ExitCode::SUCCESS), ExitCode::SUCCESS)?)
}

fn unless_left<T>(printed: io::Result<T>, otherwise: T) -> io::Result<T> {
    printed.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(otherwise) } else { Err(error) })
}

/// The standard output of a command that goes on without its reader, since its exit code is a verdict.
pub struct Unheeding;

impl Write for Unheeding {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        unless_left(io::stdout().write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        unless_left(io::stdout().flush(), ())
    }
}

#[derive(clap::Args)]
pub struct FrameFormat {
    /// Print each frame as one line of JSON, in place of lines of wave, name and value
    #[arg(long)]
    json: bool,
}

impl FrameFormat {
    pub fn print(&self, frame: &Frame) -> io::Result<()> {
        let mut out = io::BufWriter::new(io::stdout().lock());
        let Frame { wave, time_ms, .. } = frame;
        if self.json {
            let snapshot = if frame.snapshot { r#""snapshot":true,"# } else { "" };
            write!(out, r#"{{"wave":{wave},"time_ms":{time_ms},{snapshot}"values":"#)?;
            let values = frame.iter().map(|(name, value)| (name, value.as_json()));
            serde::Serializer::collect_map(&mut serde_json::Serializer::new(&mut out), values)?;
            if !frame.removed.is_empty() {
                write!(out, r#","removed":{}"#, serde_json::json!(frame.removed))?;
            }
            writeln!(out, "}}")?;
        } else {
            frame.iter().try_for_each(|(name, value)| writeln!(out, "{wave}\t{name}\t{value}"))?;
            frame.removed.iter().try_for_each(|name| writeln!(out, "{wave}\t{name}\tremoved"))?;
        }
        out.flush()
    }
}
