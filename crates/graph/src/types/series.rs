//! Updates that hold a series of readings.

use crate::{Run, Shape, SignalId, Update, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The ints of an update that stands for several readings, a step apart. The first is its `value`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steps {
    pub step_ms: u64,
    pub ints: Vec<i64>,
}

/// An update that is a reading of an int, or a series of them, with no memory of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct IntReadings<'a> {
    pub source: SignalId,
    pub revision: u64,
    /// It has one int at least. A single reading without an interval has a step of 0.
    pub run: Run<'a>,
}

impl IntReadings<'_> {
    pub fn to_update(&self) -> Update {
        let Run { key, start_ms, step_ms, shape, ints, .. } = self.run;
        Update {
            at_ms: Some(start_ms),
            until_ms: (shape != Shape::Point).then(|| start_ms.wrapping_add(step_ms)),
            revision: self.revision,
            steps: (ints.len() > 1).then(|| Arc::new(Steps { step_ms, ints: ints.into() })),
            ..Update::new(self.source, key, Value::Int(ints[0]))
        }
    }
}

impl Update {
    /// `None` unless [`IntReadings::to_update`] would give it back.
    #[inline]
    pub fn as_int_readings(&self) -> Option<IntReadings<'_>> {
        let Self { source, key, value: Some(Value::Int(ref int)), at_ms: Some(start_ms), is_replaced: false, .. } =
            *self
        else {
            return None;
        };
        let span_ms = self.until_ms.map(|until_ms| until_ms.wrapping_sub(start_ms));
        let (step_ms, ints) = match self.steps.as_deref() {
            None => (span_ms.unwrap_or(0), std::slice::from_ref(int)),
            Some(Steps { step_ms, ints }) if ints.len() > 1 && ints[0] == *int => (*step_ms, &ints[..]),
            Some(_) => return None,
        };
        let shape = if span_ms.is_some() { Shape::Span } else { Shape::Point };
        let run = Run { key, start_ms, step_ms, shape, is_taken_back: false, ints };
        span_ms.is_none_or(|span_ms| span_ms == step_ms).then_some(IntReadings { source, revision: self.revision, run })
    }

    /// Readings like this one, a step apart from its `at_ms` on. If it has an `until_ms`, each lasts a step.
    ///
    /// `None` if there are no ints, or it has no `at_ms`.
    #[must_use]
    pub fn with_ints(&self, step_ms: u64, first_step: usize, ints: Vec<i64>) -> Option<Self> {
        let first = self.at_step(step_ms, first_step, Value::Int(*ints.first()?))?;
        Some(Self { steps: (ints.len() > 1).then(|| Arc::new(Steps { step_ms, ints })), ..first })
    }

    /// Likewise for any values, with no reading where there is `None`.
    pub fn with_values(
        &self,
        step_ms: u64,
        values: impl IntoIterator<Item = Option<Value>>,
        mut each: impl FnMut(Self),
    ) {
        let mut ints = Vec::new();
        for (step, value) in values.into_iter().chain([None]).enumerate() {
            if let Some(Value::Int(int)) = value {
                ints.push(int);
                continue;
            }
            let before = self.with_ints(step_ms, step - ints.len(), std::mem::take(&mut ints));
            before.into_iter().chain(value.and_then(|it| self.at_step(step_ms, step, it))).for_each(&mut each);
        }
    }

    fn at_step(&self, step_ms: u64, step: usize, value: Value) -> Option<Self> {
        let at_ms = self.at_ms?.saturating_add(step_ms.saturating_mul(step as u64));
        let until_ms = self.until_ms.map(|_| at_ms.saturating_add(step_ms));
        Some(Self { value: Some(value), at_ms: Some(at_ms), until_ms, steps: None, ..*self })
    }

    /// For how many readings or undated updates it stands.
    #[inline]
    pub fn count(&self) -> usize {
        self.steps.as_ref().map_or(1, |steps| steps.ints.len())
    }

    /// Each of those by itself. A series for a float source has floats.
    pub fn singles(self) -> impl Iterator<Item = Self> {
        (0..self.count()).filter_map(move |step| match (&self.steps, &self.value) {
            (None, _) => Some(self.clone()),
            (Some(it), Some(Value::Float(_))) => self.at_step(it.step_ms, step, Value::Float(it.ints[step] as f64)),
            (Some(it), _) => self.at_step(it.step_ms, step, Value::Int(it.ints[step])),
        })
    }

    pub(crate) fn check_steps(&self) -> Result<(), String> {
        let Some(Steps { step_ms, ints }) = self.steps.as_deref() else { return Ok(()) };
        match self.at_step(*step_ms, ints.len() - 1, Value::Int(0)) {
            _ if *step_ms == 0 => Err("step_ms must be at least 1".into()),
            Some(last) => last.check_dating().map_err(|cause| format!("at the end of its series, {cause}")),
            None => Err("a series needs at_ms, the time of its first value".into()),
        }
    }
}
