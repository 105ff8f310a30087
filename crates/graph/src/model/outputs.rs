//! What is remembered of a signal's outputs beside its value: enough to compare two copies, and to tell when it last
//! changed without going through the log.

use crate::{Data, Graph, SignalId, Value, WaveTime};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outputs {
    /// A running hash of a reactor's outputs and their waves.
    pub hash: u32,
    /// The last wave in which the value changed, or 0. Format 1 did not save it.
    pub last_change: u64,
    /// Of an alarm that is on, or whose delay is running.
    pub rise: Option<Box<Rise>>,
    /// If the graph keeps earlier definitions of it: the numbers of the edits that ended those, with their first waves' times.
    pub redefined: Option<Box<[(u64, u64)]>>,
}

/// How a reactor whose value is a bool came to be true. An error in between does not end it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rise {
    /// The wave and time at which its delay began, or else at which it rose.
    pub began: (u64, u64),
    /// If it has only one input, and that is a number or a bool.
    pub crossing: Option<Crossing>,
    pub rose: Option<(u64, u64)>,
}

/// How things were when a rise began. The alarm may have been rewired or retuned since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    pub input: String,
    pub value: Value,
    /// As JSON, unless they are long.
    pub params: Option<String>,
}

const PARAMS_BYTES_MAX: usize = 1024;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Alarm {
    None,
    /// It reads one value.
    OnALevel,
    Other,
}

impl Alarm {
    pub fn of(graph: &Graph, reactor: SignalId) -> Self {
        match (graph.inputs(reactor).len(), graph.ported(reactor).next()) {
            _ if graph.value_type(reactor) != bool::TYPE => Self::None,
            (1, Some((_, port))) if port.reads_value => Self::OnALevel,
            _ => Self::Other,
        }
    }
}

/// How a run has left an alarm.
pub(crate) struct AlarmRun<'a> {
    pub graph: &'a Graph,
    pub id: SignalId,
    pub wave: u64,
    pub time: WaveTime,
    /// What it reads, if it is [on a level](Alarm::OnALevel).
    pub level: Option<&'a Value>,
    pub value: &'a Value,
    /// Before the run, and after it.
    pub wakes_ms: [Option<u64>; 2],
}

impl Outputs {
    #[inline]
    pub(crate) fn note(&mut self, wave: u64, value: &Value) {
        const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
        let mixed = (u64::from(self.hash) ^ wave.rotate_left(32)).wrapping_mul(ODD) ^ value.stable_hash();
        (self.hash, self.last_change) = (((mixed ^ mixed >> 32).wrapping_mul(ODD) >> 32) as u32, wave);
    }

    /// For an alarm whose value or wake-up has just changed.
    #[inline(never)]
    pub(crate) fn note_rise(&mut self, run: AlarmRun) {
        self.rise = Rise::after(self.rise.take(), self.last_change == run.wave, run);
    }
}

impl Rise {
    /// What the run makes of the one before it.
    pub(crate) fn after(old: Option<Box<Self>>, has_changed: bool, run: AlarmRun) -> Option<Box<Self>> {
        let AlarmRun { graph, id, wave, time, level, value, wakes_ms } = run;
        let ([old_wake_ms, wake_ms], now) = (wakes_ms, (wave, time.time_ms));
        let input = level.filter(|value| !matches!(value, Value::Json(_) | Value::Error(_)));
        let cross = |value: &Value| Crossing {
            input: graph.name(graph.inputs(id)[0]).into(),
            value: value.clone(),
            params: Some(graph.params(id)).filter(|params| params.len() <= PARAMS_BYTES_MAX).map(String::from),
        };
        let begin = || Box::new(Rise { began: now, crossing: input.map(cross), rose: None });
        let is_delaying = level.is_some() && wake_ms.is_some();
        match value {
            Value::Bool(false) => is_delaying.then(begin),
            _ if old.as_ref().is_some_and(|rise| rise.rose.is_some()) => old,
            // One that was on before anything was noted only moves its wake-up.
            Value::Bool(true) if has_changed => {
                let was_woken = old_wake_ms.is_some_and(|wake_ms| time.is_due(wake_ms));
                let mut rise = old.filter(|_| was_woken).unwrap_or_else(begin);
                rise.rose = Some(now);
                Some(rise)
            }
            _ => None,
        }
    }
}

/// Format 1 has the hash alone, as a varint. The bits above it say what follows, and give the wave.
const HAS_RISE: u128 = 1 << 32;
const WAVE_SHIFT: u32 = 33;
const IS_REDEFINED: u128 = 1 << (WAVE_SHIFT + u64::BITS);

impl Serialize for Outputs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (has_rise, is_redefined) = (self.rise.is_some(), self.redefined.is_some());
        let flag = (HAS_RISE * u128::from(has_rise)) | (IS_REDEFINED * u128::from(is_redefined));
        let mut tuple = serializer.serialize_tuple(1 + usize::from(has_rise) + usize::from(is_redefined))?;
        tuple.serialize_element(&(u128::from(self.hash) | flag | u128::from(self.last_change) << WAVE_SHIFT))?;
        self.rise.iter().try_for_each(|rise| tuple.serialize_element(rise))?;
        self.redefined.iter().try_for_each(|times| tuple.serialize_element(times))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Outputs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, OutputsVisitor)
    }
}

struct OutputsVisitor;

impl<'de> Visitor<'de> for OutputsVisitor {
    type Value = Outputs;

    fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("a signal's outputs")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Outputs, A::Error> {
        let word: u128 = parts.next_element()?.ok_or_else(|| A::Error::invalid_length(0, &self))?;
        let rise = if word & HAS_RISE == 0 { None } else { parts.next_element()? };
        let redefined = if word & IS_REDEFINED == 0 { None } else { parts.next_element()? };
        Ok(Outputs { hash: word as u32, last_change: (word >> WAVE_SHIFT) as u64, rise, redefined })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Engine, GraphSpec, Kinds};
    use std::sync::Arc;

    #[test]
    fn the_hash_of_format_1_is_read_as_it_was() {
        let bytes = postcard::to_stdvec(&(u32::MAX, 7u8)).unwrap();
        assert_eq!(postcard::from_bytes(&bytes), Ok((Outputs { hash: u32::MAX, ..Outputs::default() }, 7u8)));
    }

    /// Each wave is 100 ms after the last, and runs in an engine that was restored from the bytes of the one before.
    fn after(loads: &[Option<i64>]) -> [Outputs; 2] {
        let spec = r#"{"sources": [{"name": "load", "initial": 0}], "reactors": [
            {"name": "twice", "kind": "linear", "inputs": ["load"], "params": {"weights": [2]}},
            {"name": "alarm", "kind": "threshold", "inputs": ["twice"],
             "params": {"on_above": 10, "off_below": 4, "on_delay_ms": 200}}]}"#;
        let graph = Arc::new(Graph::new(&GraphSpec::from_json(spec).unwrap(), &Kinds::standard()).unwrap());
        let all = Vec::from_iter(graph.ids());
        let mut engine = Engine::new(graph.clone(), &all, &mut |_| None).unwrap();
        for (wave, load) in (1..).zip(loads) {
            engine.begin(wave, wave * 100);
            load.iter().for_each(|&load| engine.write(engine.slot(all[0]).unwrap(), 0, Value::Int(load), None, 0));
            engine.run(&mut |_, _| {});
            let saved: Vec<(crate::SignalId, crate::SignalState)> =
                postcard::from_bytes(&postcard::to_stdvec(&engine.save()).unwrap()).unwrap();
            engine = Engine::new(graph.clone(), &all, &mut |id| Some(saved[id.index()].1.clone())).unwrap();
        }
        ["load", "alarm"].map(|name| engine.outputs(graph.find(name).unwrap()).unwrap())
    }

    #[test]
    fn an_alarm_remembers_the_crossing_that_raised_it_until_it_clears() {
        let mut loads = vec![Some(9), Some(1), Some(6), Some(7), None, Some(7), None];
        let [load, alarm] = after(&loads);
        let params = alarm.rise.clone().and_then(|rise| rise.crossing?.params).filter(|it| it.contains("on_above"));
        let crossing = Some(Crossing { input: "twice".into(), value: Value::Int(12), params: Some(params.unwrap()) });
        let rise = Rise { began: (3, 300), crossing, rose: Some((5, 500)) };
        assert_eq!((load.last_change, alarm.last_change, alarm.rise.as_deref()), (4, 5, Some(&rise)));

        loads.extend([Some(i64::MAX), Some(3)]);
        let [_, alarm] = after(&loads);
        assert_eq!((alarm.last_change, alarm.rise.as_deref()), (9, Some(&rise)), "an error does not clear it");

        loads.push(Some(1));
        assert_eq!(after(&loads)[1].rise, None);
    }
}
