//! How clients name a moment of the past: by a wave or by a time.

use crate::Handle;
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;
use std::fmt;
use std::str::FromStr;
use wavefront_core::history::{Finding, Inquiry};
use wavefront_core::{Refusal, Wave};

/// Unix time in milliseconds. It is written as that, in RFC 3339, or like `90m ago`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Time(pub u64);

/// A plain number is a wave, unless it is as large as a time. At 1,000 waves a second, that takes 30 years.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum WaveOrTime {
    Wave(Wave),
    Time(Time),
}

impl FromStr for Time {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let ago = || Timestamp::now().checked_add(text.parse().ok().filter(SignedDuration::is_negative)?).ok();
        let dated = || u64::try_from(text.parse().ok().or_else(ago)?.as_millisecond()).ok();
        let time_ms = text.parse().ok().or_else(dated).ok_or_else(|| {
            format!("{text:?} is no time: write 2027-01-05T13:02:11Z, or with an offset, or \"90m ago\", or Unix milliseconds")
        })?;
        wavefront_graph::check_at_ms(time_ms).map(|_| Self(time_ms)).map_err(|error| error.to_string())
    }
}

impl FromStr for WaveOrTime {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse().map(Self::Time).or_else(|no_time| text.parse().map(Self::Wave).map_err(|_| no_time))
    }
}

impl TryFrom<String> for Time {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl TryFrom<String> for WaveOrTime {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for WaveOrTime {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Self::Wave(wave) => wave.fmt(out),
            Self::Time(Time(time_ms)) => Timestamp::from_millisecond(time_ms as i64).map_err(|_| fmt::Error)?.fmt(out),
        }
    }
}

impl WaveOrTime {
    pub(crate) fn either(wave: Option<Wave>, at: Option<Time>) -> Result<Option<Self>, Refusal> {
        match (wave, at) {
            (Some(_), Some(_)) => Err(Refusal::Invalid("give a wave or a time, not both".into())),
            _ => Ok(wave.map(Self::Wave).or(at.map(Self::Time))),
        }
    }
}

/// A time stands for the last wave that is not after it.
pub(crate) async fn wave(handle: &Handle, moment: Option<WaveOrTime>) -> Result<Option<Wave>, Refusal> {
    match moment {
        None => Ok(None),
        Some(WaveOrTime::Wave(wave)) => Ok(Some(wave)),
        Some(WaveOrTime::Time(Time(time_ms))) => match handle.find(Inquiry::WaveAt(time_ms)).await? {
            Finding::Wave(wave) => Ok(Some(wave)),
            _ => unreachable!("the node answers each inquiry in kind"),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_never_guessed() {
        let time = Time(1_799_154_131_204);
        for text in ["1799154131204", "2027-01-05T13:02:11.204Z", "2027-01-05 14:02:11.204+01:00"] {
            assert_eq!(text.parse(), Ok(time), "{text}");
            assert_eq!(text.parse(), Ok(WaveOrTime::Time(time)), "{text}");
        }
        for text in ["1799154131", "2027-01-05T13:02:11", "2027-01-05", "90m", "", "1969-01-01T00:00Z"] {
            assert!(text.parse::<Time>().is_err(), "{text}");
        }
        let Time(earlier_ms) = "90m ago".parse().unwrap();
        assert_eq!((Timestamp::now().as_millisecond() as u64 - earlier_ms) / 60_000, 90);
        for moment in [WaveOrTime::Wave(7), WaveOrTime::Time(time)] {
            assert_eq!(moment.to_string().parse(), Ok(moment));
        }
    }
}
