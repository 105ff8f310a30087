//! Updates that hold a series of readings.

use crate::{Run, Shape, Update, Value};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The ints of an update that stands for several readings, a step apart. The first is its `value`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Steps {
    pub step_ms: u64,
    pub ints: Vec<i64>,
}

impl Update {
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

    /// `None` unless it is a series of ints.
    pub(crate) fn as_run(&self) -> Option<Run<'_>> {
        let (Steps { step_ms, ints }, Some(Value::Int(_))) = (self.steps.as_deref()?, &self.value) else { return None };
        let shape = if self.until_ms.is_some() { Shape::Span } else { Shape::Point };
        Some(Run { key: self.key, start_ms: self.at_ms?, step_ms: *step_ms, shape, is_taken_back: false, ints })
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
