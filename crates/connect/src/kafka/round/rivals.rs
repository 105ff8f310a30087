//! Values of one reading and revision from several partitions. Nothing tells which was meant to stand: a correction may
//! well have an earlier timestamp than what it corrects.

use super::Rank;
use crate::aside::Entry;
use crate::ingest::Draft;
use crate::message::{Message, Place};
use crate::route::Route;
use crate::row::Row;
use jiff::Timestamp;
use serde_json::json;
use wavefront_graph::{Update, Value};

type Rival<'a> = (Rank, &'a Row, Update);

/// They count if each partition ends on the same value, and else all are set aside.
pub fn judge(rivals: Vec<Rival>, routes: &[Route], draft: &mut Draft) {
    let mut lasts: Vec<&Rival> = vec![];
    for rival @ (rank, _, update) in &rivals {
        lasts.retain(|(other, _, earlier)| other.partition != rank.partition || !is_same_reading(earlier, update));
        lasts.push(rival);
    }
    let differ = |one: &Update, other: &Update| is_same_reading(one, other) && one.value != other.value;
    let disputed: Vec<_> = lasts.iter().filter(|one| lasts.iter().any(|other| differ(&one.2, &other.2))).collect();
    for rival @ (.., update) in &rivals {
        if disputed.iter().any(|(.., other)| is_same_reading(update, other)) {
            draft.aside.push(entry(rival, routes));
            draft.unusable += 1;
        } else {
            draft.updates.push(update.clone());
        }
    }
}

fn is_same_reading(one: &Update, other: &Update) -> bool {
    (one.source, one.key, one.at_ms) == (other.source, other.key, other.at_ms)
        && one.until_ms.zip(other.until_ms).is_none_or(|(one, other)| one == other)
}

/// Its payload is the reading alone, since a record's list may have thousands of them.
fn entry((rank, row, update): &Rival, routes: &[Route]) -> Entry {
    let &Update { key, at_ms, until_ms, .. } = update;
    let (revision, quality) = (update.revision_number(), update.quality());
    let (source, value) = (&row.source, update.value.as_ref());
    let payload = json!({
        "source": source, "key": key, "value": value.map(Value::as_json), "at_ms": at_ms, "until_ms": until_ms,
        "revision": revision, "quality": quality
    });
    let mut words = vec![source.clone(), value.map_or("null".into(), Value::to_string), format!("--key={key}")];
    for (flag, ms) in [("at", at_ms), ("until", until_ms)] {
        let time = ms.and_then(|ms| Timestamp::from_millisecond(ms as i64).ok());
        words.extend(time.map(|time| format!("--{flag}={time}")));
    }
    words.extend((!quality.is_actual()).then(|| "--estimated".into()));
    let (given, flags) = words.split_at(2);
    let cause = format!(
        "another partition has another value for this reading. If this one is right, run `wavefront write {} {} \
         --revision={}`. To prevent this, give each meter's records one key, or the [[in]] a `revision`",
        shlex::try_join(given.iter().map(String::as_str)).unwrap_or_default(),
        flags.join(" "),
        revision,
    );
    let place = Some(Place { partition: rank.partition as i32, offset: rank.offset as i64 });
    let (topic, payload) = (routes[row.route].topic.clone(), payload.to_string().into());
    Entry::new(&Message { topic, payload, place, ..Message::default() }, vec![cause])
}
