use super::*;
use crate::types::reflection::tokens::DEPTH_MAX;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::IpAddr;
use std::num::NonZeroU8;

macro_rules! types {
    ($($item:item)*) => {$(#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)] $item)*};
}

types! {
    enum Tree { Wrapped(Box<Tree>), Fork(Box<Tree>, Box<Tree>), Leaf { weight: u8 }, Bare }
    struct Id(NonZeroU8);
    struct Mixed { recent: Vec<(Tree, i64)>, by_id: BTreeMap<u32, Option<Id>>, #[serde(skip)] cache: u8 }
    #[serde(tag = "type")]
    enum Event { High { watts: i64, from: IpAddr }, Nested { inner: Inner }, Quiet }
    struct Inner { count: u16, label: String }
    #[serde(untagged)]
    enum Either { Whole(i64), Text(String), Pair(i8, i8) }
    struct Flat { own: bool, #[serde(flatten)] inner: Inner }
    struct Sparse { #[serde(default, skip_serializing_if = "Vec::is_empty")] first: Vec<u8>, second: Vec<u8> }
}

fn text<T: DeserializeOwned>() -> String {
    TypeShape::of::<T>(false).text
}

fn saved<T: Send + 'static + Serialize + DeserializeOwned>(state: &T) -> Result<Vec<u8>> {
    let mut out = vec![];
    Codec::of::<T>().save(state, &mut out).map(|()| out)
}

fn loaded<T: Send + 'static + Serialize + DeserializeOwned>(saved: &[u8]) -> Result<T> {
    let (form, bytes) = postcard::take_from_bytes(saved)?;
    Codec::of::<T>().load(&form, bytes)
}

#[track_caller]
fn assert_comes_back<T: Send + 'static + Serialize + DeserializeOwned + PartialEq + Debug>(state: T) {
    assert_eq!(loaded(&saved(&state).unwrap()), Ok(state));
}

/// Data folders hold hashes of these texts. If a new serde changes one, mend the tracer and not the test.
#[test]
fn shapes_stay_as_they_were_stored() {
    let tree = "enum(Wrapped:^3,Fork:tuple(^3,^3),Leaf:struct(weight:u8),Bare:unit)";
    assert_eq!(text::<Mixed>(), format!("struct(recent:list(tuple({tree},i64)),by_id:map(u32,option(newtype(u8))))"));
    assert_eq!(text::<Event>(), "any< type:|High watts:<1-248> from:<>|Nested inner:< count:<12> label:<t>>|Quiet>");
    assert_eq!(text::<Flat>(), "map< own:<b> count:<12> label:<t>>");
    assert_eq!(text::<(Either, Json)>(), "tuple(any<1-248t>,?)");
    assert_eq!(text::<(std::time::Duration, [u8; 2])>(), "tuple(struct(secs:u64,nanos:u32),tuple(u8,u8))");
    // Authors' states hold these three.
    assert_eq!(text::<crate::IntSum>(), "struct(low:i128,wraps:i64)");
    assert_eq!(text::<crate::FloatSum>(), "struct(is_negative:bool,skipped:u8,limbs:list(u64),overflows:i64)");
    let per_input = "struct(name_hashes:list(tuple(u8,u8,u8,u8,u8,u8,u8,u8)),states:list(i8))";
    assert_eq!(text::<crate::PerInput<i8>>(), per_input);
}

#[test]
fn the_described_encoding_stays_as_it_was_stored() {
    let stored = saved(&vec![json!({"w": [-1, null]}), json!({"w": 0.5})]).unwrap();
    let (form, tokens) = stored.split_at(5);
    assert_eq!(form, [3, 72, 74, 22, 55]);
    assert_eq!(tokens, [15, 16, 9, 1, 119, 15, 2, 1, 0, 17, 17, 16, 9, 1, 119, 7, 0, 0, 0, 0, 0, 0, 224, 63, 17, 17]);
}

#[test]
fn every_change_of_fields_changes_the_shape() {
    macro_rules! shapes {
        ($($(#[$attribute:meta])* $sort:ident $body:tt)*) => {
            [$({ types! { $(#[$attribute])* $sort It $body } (text::<It>(), stringify!($body)) }),*]
        };
    }
    let mut shapes = shapes! {
        struct { a: i64, b: i64 }
        struct { a: i64, b: u64 }
        struct { a: i64, b: i32 }
        struct { b: i64, a: i64 }
        struct { a: i64, c: i64 }
        struct { a: i64, b: i64, c: bool }
        struct { a: i64, b: Option<i64> }
        struct { a: i64, b: Option<u64> }
        struct { a: crate::standard::TimeOfDay, b: Vec<i64> }
        struct { a: crate::standard::TimeOfDay, b: Vec<u64> }
        struct { a: Json, b: BTreeMap<String, (Tree, f32)> }
        struct { a: Json, b: BTreeMap<String, (Tree, f64)> }
        struct { a: i64, #[serde(flatten)] b: Inner }
        struct { a: u64, #[serde(flatten)] b: Inner }
        enum { A, B(i64) }
        enum { B(i64), A }
        enum { A, B(u64) }
        #[serde(tag = "t")] enum { A, B { x: i64 } }
        #[serde(tag = "t")] enum { A, B { x: u64 } }
        #[serde(tag = "t")] enum { A, B { x: i64, y: String } }
        #[serde(tag = "t")] enum { A, C { x: i64 } }
        #[serde(tag = "u")] enum { A, B { x: i64 } }
        #[serde(tag = "t", content = "c")] enum { A, B { x: i64 } }
        #[serde(tag = "t", content = "c")] enum { A, B { x: u64 } }
    };
    shapes.sort();
    assert!(shapes.windows(2).all(|pair| pair[0].0 != pair[1].0), "{shapes:#?}");
}

#[test]
fn the_names_of_rust_types_are_no_part_of_a_shape() {
    types! { struct Renamed { count: Box<u16>, #[serde(rename = "label")] title: Arc<str>, #[serde(skip)] cache: u8 } }
    assert_eq!(text::<Renamed>(), text::<Inner>());
}

#[test]
fn a_plain_state_takes_five_bytes_more_than_postcard() {
    let state = Mixed { recent: vec![(Tree::Bare, -5)], by_id: [(7, None)].into(), cache: 0 };
    assert_eq!(saved(&state).unwrap()[5..], postcard::to_stdvec(&state).unwrap());
    assert_comes_back(state);
}

#[test]
fn what_postcard_cannot_read_comes_back() {
    let inner = Inner { count: 3, label: "x".into() };
    let high = Event::High { watts: -9, from: [10, 0, 0, 1].into() };
    assert_comes_back(vec![high, Event::Quiet, Event::Nested { inner: inner.clone() }]);
    assert_comes_back([Either::Whole(1), Either::Text("1".into()), Either::Pair(1, -1)]);
    assert_comes_back(Flat { own: true, inner });
    assert_comes_back((Some(Json::Null), Some(None::<u8>), u128::MAX, Tree::Wrapped(Tree::Leaf { weight: 1 }.into())));
    // Postcard reads these without complaint, as other values.
    assert_comes_back((Sparse { first: vec![], second: vec![7] }, Sparse { first: vec![], second: vec![] }));
}

/// Serde counts a skipped variant when it writes a variant's number, but not when it reads one.
#[test]
fn an_enum_that_skips_a_variant_comes_back() {
    types! { enum Mode { #[serde(skip)] _Scratch, Import, Export } }
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&Mode::Import).unwrap()), Ok(Mode::Export));
    assert_comes_back(Mode::Import);
}

#[test]
#[expect(clippy::disallowed_types, reason = "users may have one")]
fn a_hash_map_may_come_back_in_another_order() {
    assert_comes_back((0..100).map(|key| (key, -key)).collect::<std::collections::HashMap<i32, i32>>());
}

#[test]
fn random_json_comes_back() {
    fn draw(random: &mut impl Rng, depth: u32) -> Json {
        match random.random_range(0..if depth == 0 { 6 } else { 8 }) {
            0 => Json::Null,
            1 => random.random::<bool>().into(),
            2 => random.random::<i64>().into(),
            3 => random.random::<u64>().into(),
            4 => random.random::<f64>().into(),
            5 => random.random::<char>().to_string().into(),
            6 => (0..random.random_range(0..4)).map(|_| draw(random, depth - 1)).collect(),
            _ => (0..random.random_range(0..4)).map(|key| (key.to_string(), draw(random, depth - 1))).collect(),
        }
    }
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for _ in 0..300 {
        let state = draw(&mut random, 4);
        let bytes = saved(&state).unwrap();
        assert!(loaded::<Json>(&bytes[..random.random_range(0..bytes.len())]).is_err());
        assert_eq!(loaded(&bytes), Ok(state));
    }
}

#[test]
fn a_state_that_would_come_back_otherwise_is_not_saved() {
    types! {
        #[serde(untagged)] enum Lossy { Float(f64), Int(i64) }
        struct Unnamed { #[serde(skip_serializing_if = "Vec::is_empty")] list: Vec<u8> }
    }
    assert_eq!(saved(&Lossy::Int(i64::MAX)).unwrap_err().to_string(), "it reads back as another value");
    assert_eq!(
        saved(&Unnamed { list: vec![] }).unwrap_err().to_string(),
        "it does not read back: missing field `list`"
    );
}

#[test]
fn a_change_that_no_shape_shows_is_carried_over_or_refused() {
    types! {
        #[serde(tag = "t")] enum Old { A { x: Option<i64>, y: Option<i64> } }
        #[serde(tag = "t")] enum Wider { A { z: Option<i8>, y: Option<u64>, x: Option<i64> } }
        #[serde(tag = "t")] enum Narrower { A { x: Option<i64> } }
    }
    let old = saved(&Old::A { x: Some(1), y: Some(900) }).unwrap();
    assert_eq!(loaded(&old), Ok(Wider::A { z: None, y: Some(900), x: Some(1) }));
    assert!(loaded::<Narrower>(&old).unwrap_err().to_string().contains("no longer has `y`"));
}

#[test]
fn a_deep_state_overflows_no_stack() {
    #[derive(Default, Serialize, Deserialize)]
    struct Chain(Option<Box<Chain>>);
    for (links, fits) in [(DEPTH_MAX / 2 - 1, true), (DEPTH_MAX / 2, false), (3_000_000, false)] {
        let mut chain = (0..links).fold(Chain(None), |next, _| Chain(Some(next.into())));
        match saved(&chain) {
            Ok(bytes) => Codec::of::<Chain>().discard(&mut loaded::<Chain>(&bytes).unwrap()),
            Err(error) => assert!(!fits && error.to_string().contains("levels deep"), "{error}"),
        }
        assert_eq!(saved(&chain).is_ok(), fits);
        Codec::of::<Chain>().discard(&mut chain);
    }
}
