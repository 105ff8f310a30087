//! The messages and stubs made from `wavefront.proto`, and how updates and frames are packed into them.

mod codec;
mod columns;
mod rows;

use wavefront_graph::{self as graph, IntReadings, SignalId, Update};

tonic::include_proto!("wavefront.v1");

/// Of one message to a node.
pub const REQUEST_BYTES_MAX: usize = 4 << 20;
/// The batches and aliases of one message. Only empty ones are so small that more would fit.
pub const REQUEST_PARTS_MAX: usize = 1 << 18;
pub const WRITERS_PER_STREAM_MAX: u32 = 1 << 18;
pub const BATCH_UPDATES_MAX: usize = 100_000;
/// With those in its series.
pub const BATCH_READINGS_MAX: usize = 1_000_000;
pub const NOTE_BYTES_MAX: usize = 64 << 10;
/// The metadata, or HTTP header, with the id of the cluster that a request is meant for.
pub const CLUSTER_KEY: &str = "wavefront-cluster";
/// In the metadata of `Write`, it asks for responses without answers while a message is arriving.
pub const ARRIVALS_KEY: &str = "wavefront-arrivals";
/// The metadata of a refused call.
pub const ERROR_KEY: &str = "wavefront-error";
pub const OLDEST_KEY: &str = "wavefront-oldest";
pub const TAKEN_KEY: &str = "wavefront-name-bin";

impl std::str::FromStr for Only {
    type Err = String;

    fn from_str(word: &str) -> Result<Self, String> {
        match word {
            "true" => Ok(Self::True),
            "error" => Ok(Self::Error),
            _ => Err("only must be true, error, or both with a comma between".into()),
        }
    }
}

impl From<&graph::Value> for Value {
    fn from(value: &graph::Value) -> Self {
        let kind = match value {
            graph::Value::Int(int) => value::Kind::IntValue(*int),
            graph::Value::Float(float) => value::Kind::FloatValue(*float),
            graph::Value::Bool(flag) => value::Kind::BoolValue(*flag),
            graph::Value::Json(text) => value::Kind::Json(text.to_string()),
            graph::Value::Error(cause) => value::Kind::Error(cause.to_string()),
            keys @ graph::Value::Keys(_) => value::Kind::Json(keys.to_string()),
        };
        Self { kind: Some(kind) }
    }
}

impl From<&Value> for graph::Value {
    fn from(value: &Value) -> Self {
        match &value.kind {
            Some(value::Kind::IntValue(int)) => Self::Int(*int),
            Some(value::Kind::FloatValue(float)) => Self::Float(*float),
            Some(value::Kind::BoolValue(flag)) => Self::Bool(*flag),
            Some(value::Kind::Json(text)) => Self::Json(text.as_str().into()),
            Some(value::Kind::Error(cause)) => Self::Error(cause.as_str().into()),
            None => Self::Error("the value is missing or of an unknown kind".into()),
        }
    }
}

impl From<graph::Merge> for Merge {
    fn from(merge: graph::Merge) -> Self {
        match merge {
            graph::Merge::Last => Self::Last,
            graph::Merge::Sum => Self::Sum,
            graph::Merge::SumByKey => Self::SumByKey,
        }
    }
}

impl From<Merge> for graph::Merge {
    fn from(merge: Merge) -> Self {
        match merge {
            Merge::Last => Self::Last,
            Merge::Sum => Self::Sum,
            Merge::SumByKey => Self::SumByKey,
        }
    }
}

impl From<graph::Cause> for Cause {
    fn from(cause: graph::Cause) -> Self {
        match cause {
            graph::Cause::Forgotten => Self::Forgotten,
            graph::Cause::TooFarAhead => Self::TooFarAhead,
            graph::Cause::Corrected => Self::Corrected,
            graph::Cause::Conflict => Self::Conflict,
            graph::Cause::Doubted => Self::Doubted,
            graph::Cause::Overlap | graph::Cause::OverlapUntil(_) => Self::Overlap,
        }
    }
}

impl From<&SetAsideReading> for graph::Aside {
    fn from(reading @ &SetAsideReading { wave, key, at_ms, .. }: &SetAsideReading) -> Self {
        let cause = match reading.cause() {
            Cause::Forgotten => graph::Cause::Forgotten,
            Cause::TooFarAhead => graph::Cause::TooFarAhead,
            Cause::Corrected => graph::Cause::Corrected,
            Cause::Conflict => graph::Cause::Conflict,
            Cause::Doubted => graph::Cause::Doubted,
            Cause::Overlap => reading.until_ms.map_or(graph::Cause::Overlap, graph::Cause::OverlapUntil),
        };
        Self { wave, key, at_ms, value: (&reading.value.clone().unwrap_or_default()).into(), cause }
    }
}

impl Updates {
    /// Starts a column only when an update needs it.
    #[inline(always)]
    pub fn push(&mut self, update: &Update) {
        let earlier = self.sources.len();
        push_sparse(&mut self.keys, earlier, update.key);
        push_sparse(&mut self.at_ms_plus_one, earlier, update.at_ms.map_or(0, |at_ms| at_ms.saturating_add(1)));
        push_sparse(&mut self.revisions, earlier, update.revision_number());
        push_sparse(&mut self.estimated, earlier, !update.quality().is_actual());
        self.file |= u64::from(!self.estimated.is_empty());
        push_sparse(&mut self.until_ms, earlier, update.until_ms.map_or(0, |until_ms| until_ms.max(1)));
        push_sparse(&mut self.withdrawn, earlier, update.value.is_none());
        push_sparse(&mut self.replaced, earlier, update.is_replaced);
        push_sparse(&mut self.further_counts, earlier, update.count() as u32 - 1);
        push_sparse(&mut self.step_ms, earlier, update.steps.as_ref().map_or(0, |steps| steps.step_ms));
        if let Some(steps) = &update.steps {
            self.further_ints.extend(steps.ints.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])));
        }
        self.sources.push(update.source.0);
        match update.value.as_ref().unwrap_or(&graph::Value::Int(0)) {
            &graph::Value::Int(int) if self.values.is_empty() => self.ints.push(int),
            value => self.push_other(value),
        }
    }

    #[inline]
    pub fn sent_by(&self) -> graph::Sender {
        let on_conflict = match self.on_conflict() {
            OnConflict::SetAside => graph::OnConflict::SetAside,
            OnConflict::AllNew => graph::OnConflict::AllNew,
            OnConflict::SameEvents => graph::OnConflict::SameEvents,
            OnConflict::Continues => graph::OnConflict::Continues,
        };
        graph::Sender { origin: self.origin, doubted_before_ms: self.doubted_before_ms, on_conflict }
    }

    pub fn set_sent_by(&mut self, sender: graph::Sender) {
        (self.origin, self.doubted_before_ms) = (sender.origin, sender.doubted_before_ms);
        self.set_on_conflict(match sender.on_conflict {
            graph::OnConflict::SetAside => OnConflict::SetAside,
            graph::OnConflict::AllNew => OnConflict::AllNew,
            graph::OnConflict::SameEvents => OnConflict::SameEvents,
            graph::OnConflict::Continues => OnConflict::Continues,
        });
    }

    fn push_other(&mut self, value: &graph::Value) {
        self.values.extend(self.ints.drain(..).map(|int| Value::from(&graph::Value::Int(int))));
        self.values.push(value.into());
    }

    /// [`Update::check_dating`] for all, at no cost where all are plain.
    pub fn check_dating(&self) -> Result<(), String> {
        if self.dating_lengths() == [0; 8] {
            return Ok(());
        }
        self.rows(|_| graph::Value::Int(0))?.try_for_each(|update| update.check_dating())
    }

    /// Its updates, with each reading of a series.
    pub fn reading_count(&self) -> usize {
        self.sources.len() + self.further_ints.len()
    }

    pub fn check_revisions(&self) -> Result<(), String> {
        self.revisions.iter().max().map_or(Ok(()), |&highest| graph::check_revision(highest))
    }

    /// As [`Update`] has it. One that fails [the check](Self::check_revisions) stays as it was sent.
    #[inline]
    fn revision(&self, at: usize) -> u64 {
        let number = self.revisions.get(at).copied().unwrap_or(0);
        match self.estimated.get(at) {
            Some(true) => graph::Revision { quality: graph::Quality::Estimated, number }.pack(graph::RuleSet::NEWEST),
            _ => number,
        }
    }

    pub fn check_note(&self) -> Result<(), String> {
        let bytes = self.note.len();
        if bytes > NOTE_BYTES_MAX {
            Err(format!("a note may take {NOTE_BYTES_MAX} bytes, not {bytes}"))
        } else {
            Ok(())
        }
    }

    #[inline]
    fn dating_lengths(&self) -> [usize; 8] {
        [
            self.at_ms_plus_one.len(),
            self.revisions.len(),
            self.estimated.len(),
            self.until_ms.len(),
            self.withdrawn.len(),
            self.replaced.len(),
            self.further_counts.len(),
            self.step_ms.len(),
        ]
    }

    /// Fails if the columns differ in length.
    pub fn unpack(&self) -> Result<impl ExactSizeIterator<Item = Update>, String> {
        self.rows(|at| self.ints.get(at).map_or_else(|| (&self.values[at]).into(), |&int| graph::Value::Int(int)))
    }

    /// A quicker [`unpack`](Self::unpack) for when `values` is empty.
    pub fn unpack_ints(&self) -> Result<impl ExactSizeIterator<Item = Update>, String> {
        self.rows(|at| graph::Value::Int(self.ints[at]))
    }

    /// Its updates as they lie in the columns, with their values in `ints`. `None` unless all are sound readings of ints.
    pub fn int_readings<'a>(&self, ints: &'a mut Vec<i64>) -> Option<Vec<IntReadings<'a>>> {
        let count = self.sources.len();
        let are_ints = self.ints.len() == count && self.withdrawn.is_empty() && self.replaced.is_empty();
        (are_ints && self.at_ms_plus_one.len() == count && self.check_columns().is_ok()).then_some(())?;
        let (further_count, mut further) =
            (|at: usize| self.further_counts.get(at).map_or(0, |&count| count as usize), &self.further_ints[..]);
        ints.clear();
        for (at, &(mut int)) in self.ints.iter().enumerate() {
            ints.push(int);
            ints.extend(further.split_off(..further_count(at))?.iter().map(|&distance| {
                int = int.wrapping_add(distance);
                int
            }));
        }
        let (mut ints, mut all) = (&ints[..], Vec::with_capacity(count));
        for (at, &source) in self.sources.iter().enumerate() {
            let [key, step_ms, until_ms] =
                [&self.keys, &self.step_ms, &self.until_ms].map(|it| it.get(at).copied().unwrap_or(0));
            let revision = self.revision(at);
            let (start_ms, ints) = (self.at_ms_plus_one[at].checked_sub(1)?, ints.split_off(..=further_count(at))?);
            let step_ms = if ints.len() > 1 { step_ms } else { until_ms.saturating_sub(start_ms) };
            let shape = if until_ms > 0 { graph::Shape::Span } else { graph::Shape::Point };
            let run = graph::Run { key, start_ms, step_ms, shape, is_taken_back: false, ints };
            all.push(Some(IntReadings { source: SignalId(source), revision, run }).filter(IntReadings::is_well_dated)?);
        }
        Some(all)
    }

    #[inline]
    fn check_columns(&self) -> Result<(), String> {
        let count = self.sources.len();
        let mut columns =
            [self.keys.len(), self.ints.len(), self.values.len()].into_iter().chain(self.dating_lengths());
        if columns.any(|len| len != 0 && len != count) || self.ints.len() + self.values.len() != count {
            return Err(format!(
                "a batch with {count} sources needs {count} entries in either `ints` or `values`, \
                 and {count} or none in each other column"
            ));
        }
        let is_series = |at: usize| {
            let is_int = self.values.get(at).is_none_or(|value| matches!(value.kind, Some(value::Kind::IntValue(_))));
            is_int && self.withdrawn.get(at) != Some(&true) && self.at_ms_plus_one.get(at) > Some(&0)
        };
        if self.further_counts.iter().map(|&count| count as usize).sum::<usize>() != self.further_ints.len()
            || self.further_counts.iter().enumerate().any(|(at, &count)| count > 0 && !is_series(at))
        {
            return Err("each series must begin with an int and a time, and have its count of `further_ints`".into());
        }
        Ok(())
    }

    #[inline]
    fn rows(&self, value: impl Fn(usize) -> graph::Value) -> Result<impl ExactSizeIterator<Item = Update>, String> {
        self.check_columns()?;
        let mut further = &self.further_ints[..];
        let mut with_steps = move |at: usize, update: Update| {
            let (Some(&count @ 1..), Some(graph::Value::Int(mut int))) =
                (self.further_counts.get(at), update.value.clone())
            else {
                return update;
            };
            let distances = [0].iter().chain(further.split_off(..count as usize).expect("the counts add up"));
            let next = |distance: &i64| {
                int = int.wrapping_add(*distance);
                int
            };
            let step_ms = self.step_ms.get(at).copied().unwrap_or(0);
            update.with_ints(step_ms, 0, distances.map(next).collect()).expect("it has a time")
        };
        let has_series = !self.further_ints.is_empty();
        let single = move |at: usize, source| Update {
            source: SignalId(source),
            key: self.keys.get(at).copied().unwrap_or(0),
            value: (self.withdrawn.get(at) != Some(&true)).then(|| value(at)),
            until_ms: self.until_ms.get(at).copied().filter(|&until_ms| until_ms > 0),
            is_replaced: self.replaced.get(at) == Some(&true),
            at_ms: self.at_ms_plus_one.get(at).and_then(|time| time.checked_sub(1)),
            revision: self.revision(at),
            steps: None,
        };
        Ok(self
            .sources
            .iter()
            .enumerate()
            .map(move |(at, &source)| if has_series { with_steps(at, single(at, source)) } else { single(at, source) }))
    }
}

#[inline]
fn push_sparse<T: Copy + Default + PartialEq>(column: &mut Vec<T>, earlier: usize, entry: T) {
    if !column.is_empty() {
        column.push(entry);
    } else if entry != T::default() {
        column.resize(earlier, T::default());
        column.push(entry);
    }
}

impl Frame {
    pub fn pack(wave: u64, time_ms: u64, snapshot: bool, values: &[(SignalId, graph::Value)]) -> Self {
        let (int_signals, ints) = (Vec::with_capacity(values.len()), Vec::with_capacity(values.len()));
        let mut frame = Self { wave, time_ms, snapshot, int_signals, ints, ..Self::default() };
        for (signal, value) in values {
            if let graph::Value::Int(int) = value {
                frame.int_signals.push(signal.0);
                frame.ints.push(*int);
            } else {
                frame.other_signals.push(signal.0);
                frame.others.push(value.into());
            }
        }
        frame
    }

    /// Adds the next part of the same frame.
    pub fn append(&mut self, part: Self) {
        self.int_signals.extend(part.int_signals);
        self.ints.extend(part.ints);
        self.other_signals.extend(part.other_signals);
        self.others.extend(part.others);
        self.removed.extend(part.removed);
    }

    /// In rising order of signal. If the parts of a frame were merged into it, each signal has all its keys.
    pub fn unpack(&self) -> Vec<(SignalId, graph::Value)> {
        let ints = self.int_signals.iter().zip(self.ints.iter().map(|&int| graph::Value::Int(int)));
        let others = self.other_signals.iter().zip(self.others.iter().map(graph::Value::from));
        let mut values: Vec<_> = ints.chain(others).map(|(&signal, value)| (SignalId(signal), value)).collect();
        values.sort_by_key(|(signal, _)| *signal);
        if values.windows(2).all(|pair| pair[0].0 != pair[1].0) {
            return values;
        }
        values.chunk_by(|one, next| one.0 == next.0).map(|parts| (parts[0].0, joined(parts))).collect()
    }
}

/// Each part is `{"keys":{…}}`, or each is `{"changed":{…}}`.
fn joined(parts: &[(SignalId, graph::Value)]) -> graph::Value {
    fn split(value: &graph::Value) -> Option<(&str, &str)> {
        if let graph::Value::Json(text) = value { text.strip_suffix("}}")?.split_once(":{") } else { None }
    }
    match parts.iter().map(|(_, value)| split(value)).collect::<Option<Vec<_>>>() {
        _ if parts.len() == 1 => parts[0].1.clone(),
        Some(split) => {
            let members = split.iter().map(|&(_, members)| members).filter(|it| !it.is_empty());
            let pieces = [split[0].0, ":{"].into_iter().chain(members.flat_map(|it| [",", it]).skip(1)).chain(["}}"]);
            graph::Value::Json(Vec::from_iter(pieces).concat().into())
        }
        None => graph::Value::Error("the parts of its value do not fit together".into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn values() -> [graph::Value; 5] {
        use graph::Value::*;
        [Int(i64::MIN), Int(7), Float(-0.0), Bool(true), Json("{\"a\":1}".into())]
    }

    #[test]
    fn the_parts_of_a_frame_are_joined_by_merging_their_bytes() {
        let json = |text: &str| graph::Value::Json(text.into());
        let part = |values: &[_]| prost::Message::encode_to_vec(&Frame::pack(1, 1, true, values));
        let (plain, keyed) = ((SignalId(2), json("{}")), |text| (SignalId(1), json(text)));
        let parts =
            [keyed(r#"{"keys":{"1":{"a":{}}}}"#), keyed(r#"{"keys":{}}"#), plain.clone(), keyed(r#"{"keys":{"2":3}}"#)];
        let frame: Frame = prost::Message::decode(&Vec::from_iter(parts.chunks(1).flat_map(part))[..]).unwrap();
        assert_eq!(frame.unpack(), [keyed(r#"{"keys":{"1":{"a":{}},"2":3}}"#), plain]);
    }

    #[test]
    fn every_mix_of_columns_comes_back_as_it_was() {
        let update = |choice: usize| Update {
            source: SignalId(choice as u32),
            value: (choice % 7 != 3).then(|| values()[choice % 5].clone()),
            until_ms: (choice % 4 == 1).then_some(11),
            is_replaced: choice % 11 == 5,
            steps: None,
            key: [0, u64::MAX][choice / 5 % 2],
            at_ms: [None, Some(0), Some(9)][choice / 10 % 3],
            revision: [0, u64::MAX >> 1, u64::MAX][choice % 3],
        };
        for choices in 0..30 * 30 * 30 {
            let updates = [choices % 30, choices / 30 % 30, choices / 900].map(update);
            let mut packed = Updates::default();
            updates.iter().for_each(|update| packed.push(update));
            assert_eq!(packed.unpack().unwrap().collect::<Vec<_>>(), updates);
        }
    }

    #[test]
    fn readings_of_ints_are_read_in_place_if_and_only_if_they_are_sound() {
        let at_ms = 1_800_000_000_000;
        for choice in 0..4 * 4 * 4 * 3 {
            let (time, until, step, further) = (choice % 4, choice / 4 % 4, choice / 16 % 4, choice / 64);
            let packed = Updates {
                sources: vec![3, 4],
                keys: vec![u64::MAX, 0],
                ints: vec![i64::MAX, 7],
                revisions: vec![0, 2],
                estimated: vec![true, false],
                at_ms_plus_one: vec![[at_ms, 0, 5, graph::limits::AT_MS_MAX][time], at_ms],
                until_ms: vec![[0, 1, at_ms + 9, u64::MAX][until], 0],
                step_ms: vec![[0, 1, 900_000, u64::MAX][step], 0],
                further_counts: vec![further as u32, 0],
                further_ints: vec![5; further],
                ..Updates::default()
            };
            let in_place = |all: Vec<IntReadings>| Vec::from_iter(all.iter().map(IntReadings::to_update));
            let unpacked = packed.check_dating().ok().map(|()| Vec::from_iter(packed.unpack().unwrap()));
            let unpacked = unpacked.filter(|updates| updates[0].at_ms.is_some());
            assert_eq!(packed.int_readings(&mut vec![]).map(in_place), unpacked, "{packed:?}");
        }
    }

    #[test]
    fn ragged_columns_are_refused() {
        let good = Updates { sources: vec![1, 2], ints: vec![5, 6], ..Updates::default() };
        assert!(Updates { keys: vec![1], ..good.clone() }.unpack().is_err());
        assert!(Updates { ints: vec![], ..good.clone() }.unpack().is_err());
        assert!(Updates { values: vec![Value::default(); 2], ..good }.unpack().is_err());
    }

    #[test]
    fn a_frame_keeps_its_order() {
        let values: Vec<_> = (0..12).map(|at| (SignalId(at), values()[at as usize % 5].clone())).collect();
        assert_eq!(Frame::pack(1, 2, false, &values).unpack(), values);
    }
}
