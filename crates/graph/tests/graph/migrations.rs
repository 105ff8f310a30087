//! A migration converts all that holds the old type, or is refused.

use crate::rig::{Rig, graph, reactor, source};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::sync::Arc;
use wavefront_graph::*;

/// In euros if `UNIT` is 1, and in cents if it is 100.
#[derive(Default, Serialize, Deserialize)]
struct Money<const UNIT: i64>(i64);

impl<const UNIT: i64> Custom for Money<UNIT> {
    const NAME: &str = if UNIT == 1 { "euros" } else { "cents" };
}

/// What a later build has under the name of euros.
#[derive(Default, Serialize, Deserialize)]
struct LaterEuros(i64, String);

impl Custom for LaterEuros {
    const NAME: &str = "euros";
}

impl<const UNIT: i64> From<i64> for Money<UNIT> {
    fn from(euros: i64) -> Self {
        Self(euros * UNIT)
    }
}

impl From<i64> for LaterEuros {
    fn from(euros: i64) -> Self {
        Self(euros, "EUR".into())
    }
}

/// Each key's last reading.
#[derive(Default, Serialize, Deserialize)]
#[serde(bound = "")]
struct Dues<M>(std::marker::PhantomData<fn() -> M>);

impl<M: Data + From<i64>> Reactor for Dues<M> {
    type Inputs = Updates<i64>;
    type Output = Keyed<M>;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<M>> {
        Ok(meters.readings().map(|reading| (reading.key, reading.value.into())).collect())
    }
}

/// Each reading at the price of its time.
#[derive(Default, Serialize, Deserialize)]
struct Priced<const UNIT: i64>(History, i64);

impl<const UNIT: i64> Reactor for Priced<UNIT> {
    type Inputs = (Timeline<Money<UNIT>>, Updates<i64>);
    type Output = i64;
    type Params = ();

    fn react(&mut self, (price, meters): View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        self.0.follow(&price, wave);
        for Reading { value, at_ms, .. } in meters.readings() {
            self.1 += value * self.0.at(&price, at_ms.unwrap_or(wave.time_ms())).ok_or_else(Error::missing)??.0;
        }
        Ok(self.1)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Number<const UNIT: i64>;

impl<const UNIT: i64> Reactor for Number<UNIT> {
    type Inputs = Level<Money<UNIT>>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, money: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        Ok(money.value()?.0)
    }
}

/// How many readings the last one's key has had, in a map or a table of series.
#[derive(Default, Serialize, Deserialize)]
struct Curves<const IS_TABLE: bool>(BTreeMap<u64, TimeSeries<i64>>, Table<u64, TimeSeries<i64>>, i64);

impl<const IS_TABLE: bool> Reactor for Curves<IS_TABLE> {
    type Inputs = Updates<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, meters: View<Self::Inputs>, wave: &mut Wave) -> Result<i64> {
        for Reading { key, value, .. } in meters.readings() {
            let add = |curve: &mut TimeSeries<i64>| (curve.insert(wave.time_ms(), value), curve.range(..).count()).1;
            self.2 = if IS_TABLE { self.1.update(key, add) } else { add(self.0.entry(key).or_default()) } as i64;
        }
        Ok(self.2)
    }
}

fn without_a_conversion() -> Kinds {
    (Kinds::standard().with_chunk_bytes(64).kind::<Dues<Money<1>>>("dues").kind::<Dues<Money<100>>>("dues_v2"))
        .kind::<Priced<1>>("priced")
        .kind::<Priced<100>>("priced_v2")
        .kind::<Number<1>>("number")
        .kind::<Number<100>>("number_v2")
        .kind::<Curves<false>>("curves")
        .kind::<Curves<true>>("curves_v2")
        .migration::<Dues<Money<1>>, Dues<Money<100>>>(|_| Ok(Dues::default()))
        .migration::<Curves<false>, Dues<Money<1>>>(|_| Ok(Dues::default()))
        .migration::<Priced<1>, Priced<100>>(|old| Ok(Priced(old.0, old.1 * 100)))
        .migration::<Curves<false>, Curves<true>>(|old| Ok(Curves(BTreeMap::new(), old.0.into_iter().collect(), old.2)))
}

fn kinds() -> Kinds {
    without_a_conversion().type_migration::<Money<1>, Money<100>>(|old| Ok(old.0.into()))
}

fn metered(kinds: &Kinds, kind: &str) -> Arc<Graph> {
    graph(kinds, &[source("meter", "last"), reactor("r", kind, &["meter"], json!({}))]).unwrap().into()
}

fn snapshot(rig: &Rig) -> Json {
    json!(rig.engine.snapshot(rig.id("r"), None).unwrap().as_json())
}

#[test]
fn keys_are_converted_or_the_migration_is_refused() {
    let mut rig = Rig::of(metered(&kinds(), "dues"));
    let saved = BTreeMap::from_iter(rig.reading("meter", 7, 5, None).wave(1).engine.save());
    let new = metered(&without_a_conversion(), "dues_v2");
    let refusal =
        Engine::new(new.clone(), &Vec::from_iter(new.ids()), &mut |id| saved.get(&id).cloned()).err().unwrap();
    assert!(refusal.to_string().contains("no type_migration makes cents"), "{refusal}");
    rig.switch_to(metered(&kinds(), "dues_v2")).reading("meter", 8, 6, None).wave(2);
    assert_eq!(snapshot(&rig), json!({"keys": {"7": 500, "8": 600}}));
}

#[test]
fn a_signal_that_becomes_keyed_is_announced_and_keeps_no_old_value() {
    let (old, new) = (metered(&kinds(), "curves"), metered(&kinds(), "dues"));
    let mut rig = Rig::of(old.clone());
    assert_eq!(rig.write("meter", 5).wave(1).switch_to(new.clone()).wave(2).get("r"), json!({"changed": {}}));
    assert!(new.converts(rig.id("r"), &old, rig.id("r")));
}

#[test]
fn a_changed_type_is_noticed_within_keys() {
    let needed = metered(&kinds(), "dues").code_ids();
    for later in [kinds().kind::<Dues<LaterEuros>>("dues"), kinds().kind::<Dues<i64>>("dues")] {
        assert!(later.check_stored(&needed).unwrap_err().contains("changed the fields of the graph's kind dues"));
        assert!(later.check_stored_values(&needed).is_err());
    }
    assert_eq!(kinds().check_stored(&needed), Ok(()));
}

#[test]
fn series_can_be_moved_into_a_table() {
    let mut rig = Rig::of(metered(&kinds(), "curves"));
    (1..=100).for_each(|ms| _ = (0..5).fold(&mut rig, |rig, key| rig.reading("meter", key, ms, None)).wave(ms));
    rig.switch_to(metered(&kinds(), "curves_v2"));
    (0..5).for_each(|key| assert_eq!(rig.reading("meter", key, 1, None).wave(200 + key).get("r"), 101));
}

fn priced(kind: &str, unit: &str, price: &str) -> Arc<Graph> {
    let prices = ["old", "new"].map(|name| json!({"name": name, "type": unit}));
    let rest = [source("meter", "last"), reactor("r", kind, &[price, "meter"], json!({}))];
    graph(&kinds(), &[prices, rest].concat()).unwrap().into()
}

#[test]
fn a_history_is_converted_with_its_type() {
    let mut rig = Rig::of(priced("priced", "euros", "old"));
    let edit = rig.engine.graph().edit_to(&priced("priced_v2", "cents", "old"));
    rig.write("old", 2).wave(1000).write("old", 3).wave(2000).try_edit(&edit, None, 3000).unwrap().wave(3000);
    assert_eq!(rig.write("meter", 10).wave(4000).get("r"), 3000);
    assert_eq!(rig.reading("meter", 0, 1, Some(1500)).wave(5000).get("r"), 3200);
}

#[test]
fn an_authors_history_learns_the_past_of_a_new_price() {
    let mut rig = Rig::of(priced("priced", "euros", "old"));
    rig.reading("new", 0, 20, Some(5000)).wave(6000).switch_to(priced("priced", "euros", "new")).wave(7000);
    rig.reading("new", 0, 5, Some(1000)).wave(8000);
    assert_eq!(rig.reading("meter", 0, 10, Some(8500)).wave(9000).get("r"), 200);
}

#[test]
fn a_source_behind_a_bills_price_that_changes_its_type_prices_no_earlier_time() {
    let priced_in = |unit, kind| json!({"sources": [{"name": "rate", "type": unit}], "reactors": [reactor("price", kind, &["rate"], json!({}))]});
    let mut spec: GraphSpec = serde_json::from_value(priced_in("euros", "number")).unwrap();
    spec.sources.push(serde_json::from_value(source("meter", "last")).unwrap());
    spec.reactors.push(serde_json::from_value(reactor("bill", "bill", &["price", "meter"], json!({}))).unwrap());
    let edit: Edit = serde_json::from_value(priced_in("cents", "number_v2")).unwrap();
    let graph = || Graph::new(&spec, &kinds()).unwrap();
    let refusal = graph().under(RuleSet::Three).edited(&edit).err().unwrap().to_string();
    assert!(refusal.contains("\"bill\": it keeps the past of \"rate\""), "{refusal}");

    let mut rig = Rig::of(graph());
    assert_eq!(rig.reading("rate", 0, 2, Some(500)).reading("meter", 0, 5, Some(900)).wave(1000).get("bill"), 10);
    assert_eq!(rig.try_edit(&edit, None, 2000).unwrap().wave(2000).get("bill"), 10);
    assert_eq!(rig.reading("meter", 0, 1, Some(2500)).wave(3000).get("bill"), 210);
    assert!(rig.reading("meter", 0, 1, Some(1500)).wave(4000).error("bill").contains("unknown"));
}

#[derive(Default, Serialize, Deserialize)]
#[serde(tag = "sort", bound = "T: Serialize + serde::de::DeserializeOwned")]
enum Tagged<T> {
    #[default]
    Free,
    Flat {
        rate: Option<Vec<T>>,
    },
}

impl<T: Data + Serialize + serde::de::DeserializeOwned> Custom for Tagged<T> {
    const NAME: &str = "tagged";
}

#[test]
fn a_changed_optional_part_of_a_tagged_type_is_noticed() {
    let signals = [json!({"name": "rate", "type": "tagged"})];
    let needed = graph(&Kinds::standard().value_type::<Tagged<i64>>(), &signals).unwrap().code_ids();
    assert!(Kinds::standard().value_type::<Tagged<bool>>().check_stored(&needed).is_err(), "the change goes unnoticed");
}

/// Whether a program with the second type is refused the graph of one with the first. Both are named `T`.
macro_rules! is_noticed {
    ({$($old:item)*} {$($new:item)*}) => {{
        let signals = [json!({"name": "rate", "type": "t"})];
        let needed = graph(&is_noticed!($($old)*), &signals).unwrap().code_ids();
        assert_eq!(is_noticed!($($old)*).check_stored(&needed), Ok(()));
        is_noticed!($($new)*).check_stored(&needed).is_err()
    }};
    ($($item:item)*) => {{
        $(#[derive(Default, Serialize, Deserialize)] #[allow(clippy::large_enum_variant)] $item)*
        impl Custom for T {
            const NAME: &str = "t";
        }
        Kinds::standard().value_type::<T>()
    }};
}

#[test]
#[rustfmt::skip]
fn so_are_names_contents_and_flattened_fields() {
    use std::collections::BTreeMap as Map;
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { x: i64, kw: Option<i64> } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { x: i64, watts: Option<i64> } }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B(Map<String, (u8, i64)>) }}
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B(Map<String, (u8, bool)>) }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { rows: Vec<U> } } struct U { x: u8, #[serde(default)] y: i64 }}
        {#[serde(tag = "t")] enum T { #[default] A, B { rows: Vec<U> } } struct U { x: u8, #[serde(default)] y: f64 }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { u: U, next: Vec<T> } } enum U { #[default] V, W(i64) }}
        {#[serde(tag = "t")] enum T { #[default] A, B { u: U, next: Vec<T> } } enum U { #[default] V, W(bool) }}
    ));
    assert!(is_noticed!(
        {struct T { x: i64, #[serde(flatten)] u: U } struct U { y: Option<i64> }}
        {struct T { x: i64, #[serde(flatten)] u: U } struct U { y: Option<bool> }}
    ));
}

#[test]
#[rustfmt::skip]
fn a_renamed_field_of_an_untagged_type_is_noticed() {
    assert!(is_noticed!(
        {#[serde(untagged)] enum T { #[default] A, B { kw: i64 } }}
        {#[serde(untagged)] enum T { #[default] A, B { watts: i64 } }}
    ), "the change goes unnoticed");
    assert!(is_noticed!(
        {#[serde(untagged)] enum T { #[default] A, B { x: i64, kw: Option<i64> }, C { x: i64 } }}
        {#[serde(untagged)] enum T { #[default] A, B { x: i64, watts: Option<i64> }, C { x: i64 } }}
    ));
    assert!(is_noticed!(
        {struct T { all: Vec<U> } #[serde(untagged)] enum U { #[default] A, B(i64), C { x: u8 }, D { y: V, z: u8 } } struct V { v: u8 }}
        {struct T { all: Vec<U> } #[serde(untagged)] enum U { #[default] A, B(i64), C { x: u8 }, D { y: V, z: f64 } } struct V { v: u8 }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { u: U } } #[serde(untagged)] enum U { #[default] V, W { x: u8, kw: i64 } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { u: U } } #[serde(untagged)] enum U { #[default] V, W { x: u8, watts: i64 } }}
    ));
    assert!(is_noticed!(
        {#[serde(untagged)] enum T { #[default] A, B { u: U }, C(Vec<T>) } #[serde(untagged)] enum U { #[default] V, W { x: u8, kw: i64 } }}
        {#[serde(untagged)] enum T { #[default] A, B { u: U }, C(Vec<T>) } #[serde(untagged)] enum U { #[default] V, W { x: u8, watts: i64 } }}
    ));
    assert!(is_noticed!(
        {struct T { x: i64, #[serde(flatten)] u: U } #[serde(untagged)] enum U { V { y: u8, kw: i64 }, #[default] W }}
        {struct T { x: i64, #[serde(flatten)] u: U } #[serde(untagged)] enum U { V { y: u8, watts: i64 }, #[default] W }}
    ));
}

#[test]
#[rustfmt::skip]
fn the_names_of_untagged_variants_may_change() {
    assert!(!is_noticed!(
        {#[serde(untagged)] enum T { #[default] A, B { kw: Box<T> }, C(Vec<T>), D(std::collections::BTreeMap<String, T>), E(i64) }}
        {#[serde(untagged)] enum T { #[default] V, W { kw: Box<T> }, X(Vec<T>), Y(std::collections::BTreeMap<String, T>), Z(i64) }}
    ));
}

#[test]
#[rustfmt::skip]
fn a_type_that_holds_itself_in_many_ways_is_checked_with_bounded_work() {
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, Add { a: Box<T>, b: Box<T> }, Mul { a: Box<T>, b: Box<T> }, Z { kw: Option<i64> } }}
        {#[serde(tag = "t")] enum T { #[default] A, Add { a: Box<T>, b: Box<T> }, Mul { a: Box<T>, b: Box<T> }, Z { watts: Option<i64> } }}
    ));
}

#[test]
#[rustfmt::skip]
fn maps_by_numbers_and_variants_hide_no_change() {
    use std::collections::BTreeMap;
    #[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
    enum Day { Weekday, Weekend }
    assert!(is_noticed!(
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B { all: BTreeMap<u32, i64> }, C { kw: Option<i64> } }}
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B { all: BTreeMap<u32, i64> }, C { watts: Option<i64> } }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { all: BTreeMap<Day, U> } } struct U { kw: i64 }}
        {#[serde(tag = "t")] enum T { #[default] A, B { all: BTreeMap<Day, U> } } struct U { watts: i64 }}
    ));
}

#[test]
#[rustfmt::skip]
fn the_days_of_a_week_hide_no_change() {
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { terms: W } } struct W { a: D, b: D, c: D, d: D, e: D, f: D, g: D }
            struct D { peak: H, off_peak: H } struct H { cents: i64, kw: Option<i64> }}
        {#[serde(tag = "t")] enum T { #[default] A, B { terms: W } } struct W { a: D, b: D, c: D, d: D, e: D, f: D, g: D }
            struct D { peak: H, off_peak: H } struct H { cents: i64, watts: Option<i64> }}
    ));
}

#[test]
#[rustfmt::skip]
fn the_elements_of_a_long_array_are_checked() {
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { hours: [H; 24] } } struct H { cents: i64, kw: Option<i64> }}
        {#[serde(tag = "t")] enum T { #[default] A, B { hours: [H; 24] } } struct H { cents: i64, watts: Option<i64> }}
    ));
}

#[test]
#[rustfmt::skip]
fn so_is_its_length() {
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { hours: [i64; 24] } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { hours: [i64; 20] } }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { hours: [i64; 16] } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { hours: [i64; 17] } }}
    ));
}

#[test]
#[rustfmt::skip]
fn a_renamed_variant_of_a_maps_key_is_noticed() {
    use std::collections::BTreeMap;
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { all: BTreeMap<K, i64> } } #[derive(PartialEq, Eq, PartialOrd, Ord)] enum K { #[default] Power, Gas }}
        {#[serde(tag = "t")] enum T { #[default] A, B { all: BTreeMap<K, i64> } } #[derive(PartialEq, Eq, PartialOrd, Ord)] enum K { #[default] Power, Heat }}
    ));
}

#[test]
#[rustfmt::skip]
fn a_renamed_field_that_takes_any_value_is_noticed() {
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { note: Option<serde_json::Value> } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { remark: Option<serde_json::Value> } }}
    ));
}

#[test]
#[rustfmt::skip]
fn an_optional_field_after_many_others_is_checked() {
    type O = Option<u8>;
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { a: O, b: O, c: O, d: O, e: O, f: O, g: O, h: O, i: O, j: O, k: O, l: O, m: O, n: O, o: u8, p: u8, q: u8, r: u8, s: u8, kw: O } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { a: O, b: O, c: O, d: O, e: O, f: O, g: O, h: O, i: O, j: O, k: O, l: O, m: O, n: O, o: u8, p: u8, q: u8, r: u8, s: u8, watts: O } }}
    ));
}

#[test]
#[rustfmt::skip]
fn an_optional_field_after_many_untagged_ones_is_checked() {
    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum R { Flat { cents: i64 }, Indexed { index: String } }
    assert!(is_noticed!(
        {#[serde(tag = "t")] enum T { #[default] A, B { a: R, b: R, c: R, d: R, e: R, kw: Option<i64> } }}
        {#[serde(tag = "t")] enum T { #[default] A, B { a: R, b: R, c: R, d: R, e: R, watts: Option<i64> } }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t", deny_unknown_fields)] enum T { #[default] A, B { a: R, b: R, c: R, d: R, e: R, f: R, g: R, h: R, i: R, j: R, k: R, l: R, kw: Option<i64> } }}
        {#[serde(tag = "t", deny_unknown_fields)] enum T { #[default] A, B { a: R, b: R, c: R, d: R, e: R, f: R, g: R, h: R, i: R, j: R, k: R, l: R, watts: Option<i64> } }}
    ));
}

#[test]
#[rustfmt::skip]
fn what_is_optional_beside_a_tag_is_checked() {
    assert!(is_noticed!(
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B { limit: Option<L> } } struct L { kw: Option<i64> }}
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B { limit: Option<L> } } struct L { watts: Option<i64> }}
    ));
    assert!(is_noticed!(
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B(Option<i64>) }}
        {#[serde(tag = "t", content = "c")] enum T { #[default] A, B(Option<bool>) }}
    ));
}

/// Adds up its updates, each times `UNIT`, by key and in all.
#[derive(Default, Serialize, Deserialize)]
struct Scaled<const UNIT: i64> {
    by_key: Table<u64, i64>,
}

impl<const UNIT: i64> Reactor for Scaled<UNIT> {
    type Inputs = Updates<i64>;
    type Output = Keyed<i64>;
    type Params = ();
    const VERSION: u32 = UNIT as u32;

    fn react(&mut self, meters: View<Self::Inputs>, _: &mut Wave) -> Result<Keyed<i64>> {
        let add = |Reading { key, value, .. }| (key, self.by_key.update(key, |sum| (*sum += value * UNIT, *sum).1));
        Ok(meters.readings().map(add).collect())
    }
}

#[test]
fn a_kind_takes_over_a_state_of_its_shape_unless_it_is_to_start_afresh_or_the_cluster_is_at_version_5() {
    let kinds = kinds().kind::<Scaled<1>>("scaled").kind::<Scaled<2>>("scaled_v2");
    let to = |kind, afresh: &[&str]| -> Edit {
        serde_json::from_value(json!({"reactors": [reactor("r", kind, &["meter"], json!({}))], "afresh": afresh}))
            .unwrap()
    };
    let mut rig = Rig::of(metered(&kinds, "scaled"));
    rig.reading("meter", 7, 5, None).reading("meter", 8, 1, None).wave(1);
    rig.try_edit(&to("scaled_v2", &[]), None, 2).unwrap().reading("meter", 7, 5, None).wave(2);
    assert_eq!(snapshot(&rig), json!({"keys": {"7": 15, "8": 1}}));
    rig.try_edit(&to("scaled", &[]), None, 3).unwrap().reading("meter", 7, 5, None).wave(3);
    assert_eq!(snapshot(&rig), json!({"keys": {"7": 20, "8": 1}}));

    let drops = |old: &Graph, edit| old.edited(&edit).unwrap().plan.drops_state == ["r"];
    let old = metered(&kinds, "scaled");
    assert!(!drops(&old, to("scaled_v2", &[])) && drops(&old, to("scaled_v2", &["r"])) && drops(&old, to("dues", &[])));
    assert!(drops(&Arc::into_inner(old).unwrap().under(RuleSet::Five), to("scaled_v2", &[])));
}

#[test]
fn no_state_is_copied_against_a_migration() {
    let kinds = kinds().kind::<Scaled<1>>("euros").kind::<Scaled<10>>("dimes").kind::<Scaled<100>>("cents");
    let kinds = kinds
        .migration(|old: Scaled<1>| {
            Ok(Scaled::<10> { by_key: old.by_key.iter().map(|(key, it)| (key, it * 10)).collect() })
        })
        .migration(|old: Scaled<10>| {
            Ok(Scaled::<100> { by_key: old.by_key.iter().map(|(key, it)| (key, it * 10)).collect() })
        });
    let drops = |from, to| {
        let edit = serde_json::from_value(json!({"reactors": [reactor("r", to, &["meter"], json!({}))]})).unwrap();
        metered(&kinds, from).edited(&edit).unwrap().plan.drops_state == ["r"]
    };
    assert!(!drops("euros", "dimes") && drops("dimes", "euros") && drops("cents", "euros") && drops("euros", "cents"));
}
