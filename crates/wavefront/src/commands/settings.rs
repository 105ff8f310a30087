//! `--set key=value`.

use anyhow::{Context, Result};
use serde_json::{Map, Value};
use wavefront_core::Settings;

pub fn parse(assignments: &[String]) -> Result<Settings> {
    let (mut fields, mut settings) = (Map::new(), Settings::default());
    for assignment in assignments {
        let (key, value) = assignment.split_once('=').with_context(|| format!("--set {assignment} lacks =VALUE"))?;
        fields.insert(key.into(), serde_json::from_str(value).unwrap_or_else(|_| value.into()));
        // Checked one by one, so that the error can name the culprit.
        settings =
            serde_json::from_value(Value::Object(fields.clone())).with_context(|| format!("--set {assignment}"))?;
    }
    for (key, is_zero) in [
        ("runners", settings.runners == 0),
        ("fixed_tick_us", settings.fixed_tick_us == Some(0)),
        ("large_state_bytes", settings.large_state_bytes == 0),
        ("stripe_bytes", settings.stripe_bytes == 0),
        ("segment_bytes", settings.segment_bytes == 0),
        ("reactor_timeout_ms", settings.reactor_timeout_ms == 0),
    ] {
        anyhow::ensure!(!is_zero, "--set {key} must be at least 1");
    }
    Ok(settings)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_are_typed_and_mistakes_are_named() {
        let settings = parse(&["runners=1".into(), "speculate=false".into()]).unwrap();
        assert_eq!(settings, Settings { runners: 1, speculate: false, ..Settings::default() });
        for mistake in ["runner=1", "runners=many", "runners", "runners=0"] {
            assert!(parse(&[mistake.into()]).unwrap_err().to_string().contains("--set runner"), "{mistake}");
        }
    }
}
