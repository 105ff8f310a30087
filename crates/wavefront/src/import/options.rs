//! The flags that say what a file leaves in doubt.

use super::header::Role;
use super::lengths::Length;
use super::numbers::Decimal;
use super::times::DateOrder;
use super::values::Quality;
use clap::ValueEnum;
use encoding_rs::Encoding;
use jiff::tz::{TimeZone, TimeZoneDatabase};
use wavefront_graph::{AnyKey, pattern_matches};

#[derive(clap::Args)]
#[command(next_help_heading = "How to read the file")]
pub struct ImportOptions {
    /// The source of the readings. In it, {} stands for the meter's name in the file, as in 'meter/{}'
    #[arg(long, value_name = "NAME")]
    pub(super) source: Option<String>,
    /// The source of one meter, column or NEM12 channel, such as '*/E1=consumption'
    #[arg(long, value_name = "METER=SOURCE", value_parser = |text: &str| pair(text, |source| Ok(source.to_owned())))]
    pub(super) map: Vec<(String, String)>,
    /// The key of a meter that has a name and no number, such as A=1, or another name for it
    #[arg(long, value_name = "METER=KEY", value_parser = |text: &str| pair(text, |key| key.parse::<AnyKey>()))]
    pub(super) key: Vec<(String, AnyKey)>,
    /// Make the key of such a meter from its name. A file whose keys depend on the release needs =HOW
    #[arg(long, value_name = "HOW", require_equals = true)]
    pub(super) hash_keys: Option<Option<Hashing>>,
    /// What a column holds, such as Horodate=time: source, key, value, time, date, hour, end, zone, at_ms, revision,
    /// unit or quality
    #[arg(long, value_name = "COLUMN=ROLE", value_parser = |text: &str| pair(text, |role| Role::from_str(role, true)))]
    pub(super) column: Vec<(String, Role)>,
    /// A column to leave out. Here and in --column, #3 is the third
    #[arg(long, value_name = "COLUMN")]
    pub(super) ignore: Vec<String>,
    /// Import only the meters, meters' columns or NEM12 channels that match
    #[arg(long, value_name = "METER")]
    pub(super) only: Vec<String>,
    /// The unit that the sources take, such as kWh; needed if the file states its units
    #[arg(long)]
    pub(super) unit: Vec<String>,
    /// The unit of the file's values, where neither their column's name nor a unit column has it
    #[arg(long, value_name = "UNIT", requires = "unit")]
    pub(super) file_unit: Option<String>,
    /// So many lines at the top are titles, whatever they look like
    #[arg(long, value_name = "LINES")]
    pub(super) titles: Option<u64>,
    /// What a word in the quality column means, such as M=actual: actual, estimate, substitute, gap or withdrawn
    #[arg(long, value_name = "WORD=MEANING", value_parser = |text: &str| pair(text, |meaning| Quality::from_str(meaning, true)))]
    pub(super) quality: Vec<(String, Quality)>,
    /// A gap withdraws the reading that its meter has for that time
    #[arg(long)]
    pub(super) withdraw_gaps: bool,
    /// Leave out the ends of intervals, so that each value holds from its start, as a price does
    #[arg(long)]
    pub(super) no_spans: bool,
    /// The file's times are the ends of intervals of this length, such as 30m or 1d. With auto, each begins where the last ended
    #[arg(long, value_name = "LENGTH")]
    pub(super) interval_end: Option<Length>,
    /// Times of day count the hours since midnight, up to 23 or 25 on a day on which the clocks change
    #[arg(long, requires = "time_zone")]
    pub(super) hours_from_midnight: bool,
    /// The zone of times that have no offset, such as Europe/Oslo or UTC
    #[arg(long, value_name = "ZONE", value_parser = |name: &str| TimeZoneDatabase::bundled().get(name))]
    pub time_zone: Option<TimeZone>,
    /// How to read 05/01/2027, if no other date of the file settles it
    #[arg(long, value_name = "ORDER")]
    pub(super) date_order: Option<DateOrder>,
    /// How to read 1.234, if no other number of the file settles it
    #[arg(long, value_name = "MARK")]
    pub(super) decimal: Option<Decimal>,
    /// When a NEM12 file was made, such as 202701070900, if it does not say so itself
    #[arg(long, value_name = "TIME", value_parser = super::nem12::revision)]
    pub(super) created: Option<u64>,
    /// The encoding of a file without a byte-order mark, such as windows-1252
    #[arg(long, default_value = "utf-8", value_parser = |name: &str| Encoding::for_label(name.as_bytes()).ok_or("unknown encoding"))]
    pub encoding: &'static Encoding,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Hashing {
    /// As the connectors do: a number is its own key, and a UUID is hashed as text
    Names,
    /// As 0.4.0 did: a number outside a key column is hashed too, and a Parquet UUID as bytes
    Legacy,
}

impl ImportOptions {
    pub(super) fn is_title(&self, line: u64) -> bool {
        Some(line) <= self.titles
    }

    #[inline]
    pub(super) fn wants(&self, meter: &str) -> bool {
        self.only.is_empty() || self.only.iter().any(|pattern| pattern_matches(pattern, meter))
    }
}

/// What the first pattern that matches stands for.
pub fn matching<'a, T>(pairs: &'a [(String, T)], name: &str) -> Option<&'a T> {
    pairs.iter().find(|(pattern, _)| pattern_matches(pattern, name)).map(|(_, meaning)| meaning)
}

fn pair<T>(text: &str, parse: impl FnOnce(&str) -> Result<T, String>) -> Result<(String, T), String> {
    let (name, meaning) = text.rsplit_once('=').ok_or("it needs two parts, with = between them")?;
    Ok((name.to_owned(), parse(meaning)?))
}
