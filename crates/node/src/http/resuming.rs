//! The headers by which a sink says where it goes on, and since when it has had nothing to commit.

use super::ApiError;
use axum::http::HeaderMap;
use bytes::Bytes;
use wavefront_core::{Frame, Wave};

#[derive(Debug, PartialEq)]
pub struct Resumption {
    pub after: Option<Wave>,
    pub quiet_after: Option<Wave>,
    /// It takes them only as signs of life, and so commits none.
    pub hides_empty_frames: bool,
}

impl Resumption {
    pub fn of(headers: &HeaderMap) -> Result<Self, ApiError> {
        let text = |name| headers.get(name).map(|header| String::from_utf8_lossy(header.as_bytes()));
        let (id, quiet) = (text("last-event-id").unwrap_or_default(), text("wavefront-quiet-after"));
        let (after, quiet_by_id) = id.split_once('/').unwrap_or((&id, ""));
        let quiet_after = wave("Wavefront-Quiet-After", quiet.as_deref().filter(|&it| it != "start").unwrap_or(""))?;
        Ok(Self {
            after: wave("Last-Event-ID", after)?,
            quiet_after: wave("Last-Event-ID", quiet_by_id)?.or(quiet_after),
            hides_empty_frames: quiet.is_some(),
        })
    }
}

fn wave(header: &str, text: &str) -> Result<Option<Wave>, ApiError> {
    let malformed = |_| ApiError::malformed(format!("{header} must be a wave's number, not {text:?}"));
    (!text.is_empty()).then(|| text.parse().map_err(malformed)).transpose()
}

/// For an `EventSource`. Without data it is no event, but the stream resumes from here and not from a last frame that
/// may be long gone.
pub fn progress(frame: &Frame, quiet_after: Option<Wave>) -> Bytes {
    match quiet_after {
        Some(quiet_after) => format!("id: {}/{quiet_after}\n\n", frame.wave).into(),
        None => format!("id: {}\n\n", frame.wave).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    fn read(name: &'static str, text: &str) -> Option<(Option<Wave>, Option<Wave>, bool)> {
        let it = Resumption::of(&HeaderMap::from_iter([(name.parse().unwrap(), text.parse().unwrap())])).ok()?;
        Some((it.after, it.quiet_after, it.hides_empty_frames))
    }

    #[test]
    fn a_sink_tells_of_its_silence_in_either_header() {
        assert_eq!(read("last-event-id", "9/4"), Some((Some(9), Some(4), false)));
        assert_eq!(read("wavefront-quiet-after", "4"), Some((None, Some(4), true)));
        assert_eq!(read("wavefront-quiet-after", "start"), Some((None, None, true)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn an_id_has_at_most_two_numbers(id in "[0-9/x-]{0,6}") {
            let is_good = !id.contains(['x', '-']) && id.matches('/').count() < 2;
            prop_assert_eq!(read("last-event-id", &id).is_some(), is_good);
        }
    }
}
