//! Any bytes, given to any decoder, end in a value or a refusal. The tests here and `cargo fuzz` share this.

mod samples;

pub use samples::samples;

use crate::context::bundle::Bundle;
use crate::history::{Archive, format};
use crate::log::store::Stored;
use crate::net::{PacketHead, Transport};
use crate::program::{batch, cell_state, codec};
use crate::protocol::catalog::Catalog;
use crate::protocol::checkpoint::Checkpoint;
use crate::protocol::dedup_table::DedupTable;
use crate::protocol::fragment::{Fragment, Pile};
use crate::protocol::stripe_fragment::StripeFragment;
use crate::store::record::Record;
use crate::types::encode;
use bytes::Bytes;
use serde_json::json;
use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use wavefront_graph::standard::{Formula, FormulaParams, Yield};
use wavefront_graph::{
    Engine, Gathering, Graph, GraphSpec, Harness, KeyDelta, KeyIndex, Kinds, RowPage, SeriesQuery, SignalId, Value,
};

static KINDS: LazyLock<Kinds> = LazyLock::new(Kinds::standard);

#[derive(Clone, Copy, Debug, PartialEq, strum::FromRepr, strum::EnumCount)]
#[repr(u8)]
enum Decoder {
    Packet,
    Segment,
    /// Behind the checksum, which no mutation gets past.
    Record,
    Fragments,
    Batches,
    Checkpoint,
    Graph,
    /// A graph's length as a varint, the graph, and a cell's state.
    State,
    /// Of a source's readings.
    Page,
    /// Of a signal with `per`.
    Keys,
    /// A page of a series.
    Rows,
    /// Fragments of a stripe, behind their checksums.
    Stripe,
    Catalog,
    /// The sections of an archive, behind their checksums.
    Archive,
    /// The text of a formula.
    Expression,
    /// Of one key's readings.
    OpenDays,
}

/// The first byte picks the decoder. Tells whether that accepted the rest.
pub fn decode(input: &[u8]) -> bool {
    let attempt = || {
        let (&first, bytes) = input.split_first()?;
        match Decoder::from_repr(first)? {
            Decoder::Packet => packet(bytes),
            Decoder::Segment => load(bytes.to_vec()),
            Decoder::Record => load(postcard::from_bytes::<Record>(bytes).ok()?.encode(Default::default(), [0; 8])),
            Decoder::Fragments => fragments(bytes),
            Decoder::Batches => batches(bytes),
            Decoder::Checkpoint => checkpoint(bytes),
            Decoder::Graph => graph(bytes),
            Decoder::Page => wavefront_graph::fuzz_page(bytes),
            Decoder::OpenDays => wavefront_graph::fuzz_row(bytes),
            Decoder::Keys => keys(bytes),
            Decoder::Rows => rows(bytes),
            Decoder::Stripe => stripe(bytes),
            Decoder::Catalog => postcard::from_bytes::<Catalog>(bytes).ok().map(|it| drop(encode(&it.verdict(0)))),
            Decoder::Archive => archive(bytes),
            Decoder::Expression => expression(&String::from_utf8_lossy(bytes)),
            Decoder::State => {
                let mut reader = codec::Reader(bytes);
                state(&Arc::new(Graph::decode(reader.bytes()?, &KINDS).ok()?), reader.0)
            }
        }
    };
    attempt().is_some()
}

fn packet(bytes: &[u8]) -> Option<()> {
    let (packet, mut transport) = (Bytes::copy_from_slice(bytes), Transport::new("fuzzed:1".into(), 0));
    transport.receive(packet.clone(), 0).ok()?;
    transport.flush(0, drop);
    // The transport passes on only what comes in turn, which a lone packet seldom does.
    let (_, body) = PacketHead::split(&packet)?;
    if !body.is_empty() {
        let once = Bytes::from(Bundle::decode(&body)?.encode().concat());
        assert_eq!(Bundle::decode(&once).expect("what was encoded decodes").encode().concat(), once);
    }
    Some(())
}

fn load(segment: Vec<u8>) -> Option<()> {
    Stored::default().load(0, segment.into()).ok()
}

fn fragments(bytes: &[u8]) -> Option<()> {
    let mut pile = Pile::default();
    postcard::from_bytes::<Vec<Fragment>>(bytes).ok()?.into_iter().for_each(|fragment| pile.add(fragment));
    pile.rebuild().map(drop)
}

fn stripe(bytes: &[u8]) -> Option<()> {
    let bodies = postcard::from_bytes::<Vec<Bytes>>(bytes).ok()?;
    StripeFragment::join(&bodies.into_iter().map(StripeFragment::of_body).collect::<Option<Vec<_>>>()?).map(drop)
}

fn archive(bytes: &[u8]) -> Option<()> {
    let mut archive = format::start(crate::types::Version::FIRST).to_vec();
    for body in postcard::from_bytes::<Vec<&[u8]>>(bytes).ok()? {
        archive.extend([&(body.len() as u32).to_le_bytes(), &crc32c::crc32c(body).to_le_bytes(), body].concat());
    }
    Archive::open(&archive[..]).ok()?.check().ok()
}

fn expression(text: &str) -> Option<()> {
    let params = |value_type| json!({"names": ["p", "q"], "value": text, "type": value_type});
    fn run<T: Yield>(params: FormulaParams<T>) {
        let mut formula = Harness::<Formula<T>>::new(params, 2);
        for (p, time_ms) in [0.0, -2.5, f64::MAX, f64::MIN_POSITIVE].into_iter().zip(1..) {
            let cause = formula.write(0, p).write(1, 3.0).wave_at(time_ms).err().map(|it| it.to_string());
            assert!(cause.is_none_or(|it| it.contains("no finite result") || it.ends_with("lack of a reading")));
        }
    }
    let number = serde_json::from_value(params("float")).map(run::<f64>);
    let outcome = number.or_else(|_| serde_json::from_value(params("bool")).map(run::<bool>));
    outcome.map_err(|refusal| assert!(refusal.to_string().starts_with("value, column "), "{refusal}")).ok()
}

fn batches(bytes: &[u8]) -> Option<()> {
    let runs = batch::entries(bytes).flat_map(|entry| batch::runs(entry.runs));
    let updates = runs.flat_map(|run| batch::updates(run.updates)).count();
    assert!(updates <= bytes.len() && codec::changes(bytes).count() <= bytes.len());
    (updates > 0).then_some(())
}

fn keys(bytes: &[u8]) -> Option<()> {
    let (selected, mut json) = (codec::select(bytes, |_| true, Some(&[1, 7])), vec![]);
    assert!(codec::changes(&selected).count() <= bytes.len());
    let (_, Value::Keys(delta)) = codec::changes(bytes).next()? else { return None };
    let mut next = Some(0);
    while let Some(place) = next {
        let piece;
        (piece, next) = delta.piece(place, 8);
        piece.put_members(&mut json, &mut false);
    }
    KeyIndex::of(&KeyDelta::merged(&[delta.clone(), delta])).select(&[1, 7]).map(drop)
}

fn rows(bytes: &[u8]) -> Option<()> {
    static GRAPH: LazyLock<Graph> = LazyLock::new(|| {
        Graph::new(&GraphSpec::from_json(r#"{"sources": [{"name": "a", "merge": "sum"}]}"#).unwrap(), &KINDS).unwrap()
    });
    let page = postcard::from_bytes::<RowPage>(bytes).ok()?;
    page.keys.iter().flat_map(|(_, rows)| rows).for_each(|row| _ = serde_json::to_vec(&row.as_json()));
    let mut gathering = Gathering::new(&SeriesQuery::new(&GRAPH, SignalId(0), None, 5..5000, Some(70)).ok()?, &GRAPH);
    [page.clone(), page].into_iter().try_for_each(|page| gathering.add(page)).ok()?;
    while gathering.next_page().is_some() {}
    Some(())
}

fn checkpoint(bytes: &[u8]) -> Option<()> {
    let checkpoint = Checkpoint::decode(bytes)?;
    DedupTable::decode(&checkpoint.dedup_table).ok()?;
    checkpoint.changes.entries().ok()?;
    let program = checkpoint.program.unpack(&KINDS).ok()?;
    let mut inline = checkpoint.cells.iter().filter(|cell| !cell.is_stored());
    inline.try_for_each(|cell| state(program.graph(), &cell.open(&Default::default()).ok()?.root))
}

fn graph(bytes: &[u8]) -> Option<()> {
    let once = Graph::decode(bytes, &KINDS).ok()?.encode();
    assert_eq!(Graph::decode(&once, &KINDS).expect("what was encoded decodes").encode(), once);
    Some(())
}

fn state(graph: &Arc<Graph>, bytes: &[u8]) -> Option<()> {
    let states: BTreeMap<_, _> =
        cell_state::open(&bytes::Bytes::copy_from_slice(bytes).into()).ok()?.states.into_iter().collect();
    let all: Vec<SignalId> = states.keys().copied().collect();
    let restore = |owned| Engine::new(graph.clone(), owned, &mut |signal| states.get(&signal).cloned()).ok().map(drop);
    // A cell keeps only the readings of another cell's source whose value it does not read, so it cannot own that.
    restore(&all).or_else(|| restore(&all[all.partition_point(|&signal| graph.is_source(signal))..]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;
    use strum::EnumCount;

    const MUTANTS_PER_DECODER: usize = 20_000;

    fn mutate(input: &mut Vec<u8>, rng: &mut impl Rng) {
        let at = rng.random_range(1..=input.len());
        let end = rng.random_range(at..=input.len().min(at + 8));
        let filling = match rng.random_range(0..6) {
            0 => return input.truncate(at),
            1 => input[at..end].iter().map(|byte| byte ^ 1 << rng.random_range(0..8)).collect(),
            2 => vec![0xff; rng.random_range(1..10)],
            3 => input[at..end].repeat(rng.random_range(0..4)),
            _ => return input.iter_mut().skip(at).take(1).for_each(|byte| *byte = rng.random::<u8>() >> (at % 8)),
        };
        input.splice(at..end, filling);
    }

    #[test]
    fn no_mutation_of_real_bytes_makes_a_decoder_panic() {
        let (samples, mut rng) = (samples(), Xoshiro256PlusPlus::seed_from_u64(1));
        for decoder in (0..Decoder::COUNT as u8).filter_map(Decoder::from_repr) {
            let own: Vec<_> = samples.iter().filter(|sample| sample[0] == decoder as u8).collect();
            assert!(!own.is_empty() && own.iter().all(|sample| decode(sample)), "{decoder:?}");
            for sample in own.iter().cycle().take(MUTANTS_PER_DECODER) {
                let mut mutant = sample.to_vec();
                (0..rng.random_range(1..4)).for_each(|_| mutate(&mut mutant, &mut rng));
                assert!(std::panic::catch_unwind(|| decode(&mutant)).is_ok(), "{decoder:?}: {mutant:?}");
            }
        }
    }
}
