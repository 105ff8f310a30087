use super::*;
use crate::kafka::position::Fingerprint;
use rand::{Rng, SeedableRng};

const NAME: &str = "k/t/0";

fn routes(value: &str) -> [Route; 1] {
    [toml::from_str(&format!("topic = 't'\nsource = 'a'\nvalue = '{value}'")).unwrap()]
}

fn after(offset: i64) -> Positions {
    [(("t".into(), 0), Position { next: offset + 1, last: Last::Record(Fingerprint { offset, hash: u64::MAX }) })]
        .into()
}

fn rank() -> Option<SavedTo> {
    Some(postcard::from_bytes(&postcard::to_stdvec(&[u64::MAX; 7]).unwrap()).unwrap())
}

fn resume(value: &str, shown: i64, note: Option<&[u8]>) -> Result<Progress> {
    Progress::resume("k".into(), &routes(value), [(("t".into(), 0), 3)], [(NAME.into(), shown)].into(), note)
}

/// At offset 10, and within a round up to 20 if there is a rank.
fn note(saved_to: Option<SavedTo>) -> Vec<u8> {
    let mut progress = resume("v", 0, None).unwrap();
    assert_eq!(progress.sign(Draft::default(), &after(9), None).unwrap().offsets, [(NAME.into(), OWN + 10)]);
    progress.advance(&after(9), None);
    progress.sign(Draft::default(), &after(saved_to.map_or(9, |_| 19)), saved_to).unwrap().note.unwrap()
}

#[test]
fn a_round_goes_on_only_with_the_tables_that_began_it() {
    let progress = resume("v", OWN + 10, Some(&note(rank()))).unwrap();
    assert_eq!((progress.starts, progress.ends, progress.saved_to), (after(9), after(19), rank()));
    let refusal = resume("w", OWN + 10, Some(&note(rank()))).err().unwrap().to_string();
    assert!(refusal.contains("`wavefront write k/t/0 20`"), "{refusal}");
    assert!(resume("w", 20, Some(&note(rank()))).unwrap().saved_to.is_none());
    assert_eq!(resume("w", OWN + 10, Some(&note(None))).unwrap().starts, after(9));
}

#[test]
fn an_operators_offset_wins_and_stays_in_the_round_only_within_it() {
    for (shown, next, is_within) in [(0, 3, false), (9, 9, false), (10, 10, true), (19, 19, true), (25, 25, false)] {
        let mut progress = resume("v", shown, Some(&note(rank()))).unwrap();
        assert!(progress.starts.values().eq(&[Position { next, last: Last::Unknown }]));
        assert_eq!((progress.saved_to.is_some(), progress.release(NAME)), (is_within, is_within));
        assert_eq!(progress.starts, progress.ends);
    }
    assert!(!resume("v", OWN + 10, Some(&note(rank()))).unwrap().release(NAME));
}

#[test]
fn an_offset_whose_note_is_missing_or_another_is_refused() {
    assert!(resume("v", OWN + 10, None).is_err() && resume("v", OWN + 11, Some(&note(None))).is_err());
}

#[test]
fn the_most_partitions_fit_a_note() {
    let start = |count| {
        let places = (0..count as i32).map(|number| ("t".repeat(249), number));
        let shown = places.clone().map(|place| (source_name("k", &place), 0)).collect();
        Progress::resume("k".into(), &routes("v"), places.zip(0..), shown, None)
    };
    let mut progress = start(PARTITIONS_MAX).unwrap();
    let [starts, ends] = [OWN - 3, OWN - 2].map(|offset| -> Positions {
        progress.starts.keys().cloned().zip(after(offset).values().copied().cycle()).collect()
    });
    progress.advance(&starts, None);
    assert!(progress.sign(Draft::default(), &ends, rank()).unwrap().note.unwrap().len() < 56 << 10);
    assert!(start(PARTITIONS_MAX + 1).is_err());
}

#[test]
fn no_damaged_note_causes_a_panic() {
    let (mut draws, sound) = (rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(0), note(rank()));
    for _ in 0..5000 {
        let mut note = sound.clone();
        (0..3).for_each(|_| note[draws.random_range(0..sound.len())] = draws.random());
        let _ = resume("v", OWN + 10, Some(&note));
    }
    assert!((0..sound.len()).all(|length| resume("v", OWN + 10, Some(&sound[..length])).is_err()));
}
