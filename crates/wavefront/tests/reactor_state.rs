//! Changed code never reads old state as something else, and a state that cannot be read back stops only its reactor.

mod common;

use common::shell::Running;
use common::{Cluster, Http, eventually};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use wavefront::local::ClusterFile;
use wavefront::{App, Custom, Error, Input, Level, Reactor, Result, View, Wave};

/// A state that takes in updates, and shows a number.
trait Memory: Default + Serialize + DeserializeOwned + Send + 'static {
    fn take(&mut self, update: i64);
    fn show(&self) -> i64;
}

#[derive(Default, Serialize, Deserialize)]
#[serde(transparent, bound = "")]
struct Keeps<M: Memory>(M);

impl<M: Memory> Reactor for Keeps<M> {
    type Inputs = Input<i64>;
    type Output = i64;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<i64> {
        input.updates().for_each(|update| self.0.take(update));
        Ok(self.0.show())
    }
}

macro_rules! memory {
    ($name:ident { $($fields:tt)* }, |$it:ident, $update:ident| $take:expr, $show:expr) => {
        #[derive(Default, Serialize, Deserialize)]
        struct $name { $($fields)* }

        impl Memory for $name {
            fn take(&mut self, $update: i64) {
                let $it = self;
                $take
            }

            fn show(&self) -> i64 {
                let $it = self;
                $show
            }
        }
    };
}

memory!(Account { owed: i64, count: i64 }, |it, update| it.owed += update, it.owed);
memory!(Unsigned { owed: u64, count: i64 }, |it, update| it.owed += update as u64, it.owed as i64);
memory!(Swapped { count: i64, owed: i64 }, |it, update| it.owed += update, it.owed);
memory!(Longer { owed: i64, count: i64, note: String }, |it, update| it.owed += update, it.owed);

memory!(Tagged { events: Vec<Event> }, |it, watts| it.events.push(Event::High { watts }), it.events.len() as i64);
memory!(Json { last: Value }, |it, watts| it.last = json!({"w": watts}), it.last["w"].as_i64().unwrap_or(0));
memory!(Chain { next: Option<Box<Chain>> }, |it, links| (0..links).for_each(|_| it.grow()), it.next.is_some().into());
memory!(Picky { level: Even }, |it, update| it.level = Even(update), it.level.0);
memory!(
    Dives {
        #[serde(serialize_with = "dive")]
        depth: i64
    },
    |it, update| it.depth = update,
    it.depth
);
memory!(
    Sinks {
        #[serde(deserialize_with = "sink")]
        depth: i64
    },
    |it, update| it.depth = update,
    it.depth
);

#[derive(Serialize, Deserialize)]
#[serde(tag = "type")]
enum Event {
    High { watts: i64 },
}

impl Chain {
    fn grow(&mut self) {
        self.next = Some(Box::new(Self { next: self.next.take() }));
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(try_from = "i64")]
struct Even(i64);

impl TryFrom<i64> for Even {
    type Error = &'static str;

    fn try_from(int: i64) -> Result<Self, Self::Error> {
        if int % 2 == 0 { Ok(Self(int)) } else { Err("it is odd") }
    }
}

fn recurse(depth: i64) -> i64 {
    if depth == 0 { 0 } else { std::hint::black_box(recurse(depth - 1)) + 1 }
}

fn dive<S: serde::Serializer>(depth: &i64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_i64(recurse(*depth))
}

fn sink<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    i64::deserialize(deserializer).map(recurse)
}

#[derive(Default, Serialize, Deserialize)]
struct Order {
    cents: i64,
}

#[derive(Default, Serialize, Deserialize)]
struct OrderInEuros {
    #[serde(default)]
    euros: f64,
}

impl Custom for Order {
    const NAME: &str = "order";
}

impl Custom for OrderInEuros {
    const NAME: &str = "order";
}

#[derive(Default, Serialize, Deserialize)]
struct Priced {
    amount: i64,
    currency: String,
}

impl Custom for Priced {
    const NAME: &str = "priced";
}

fn price(Order { cents }: Order) -> Result<Priced> {
    if cents < 0 { Err(Error::new("a credit")) } else { Ok(Priced { amount: cents, currency: "EUR".into() }) }
}

#[derive(Default, Serialize, Deserialize)]
struct Ratio {
    of_itself: f64,
}

impl Custom for Ratio {
    const NAME: &str = "ratio";
}

#[derive(Default, Serialize, Deserialize)]
struct Divides;

impl Reactor for Divides {
    type Inputs = Level<f64>;
    type Output = Ratio;
    type Params = ();

    fn react(&mut self, input: View<Self::Inputs>, _: &mut Wave) -> Result<Ratio> {
        Ok(Ratio { of_itself: input.value()? / input.value()? })
    }
}

/// No shape shows the width of its float.
#[derive(Default, Serialize, Deserialize)]
#[serde(tag = "plan")]
enum Plan<F> {
    #[default]
    Free,
    Flat {
        rate: F,
    },
}

impl<F: Serialize + DeserializeOwned + 'static> Custom for Plan<F> {
    const NAME: &str = "plan";
}

#[derive(Default, Serialize, Deserialize)]
struct Charges<F>(#[serde(skip)] std::marker::PhantomData<F>);

impl<F: Default + Serialize + DeserializeOwned + Into<f64> + Send + 'static> Reactor for Charges<F> {
    type Inputs = (Level<Plan<F>>, Level<f64>);
    type Output = f64;
    type Params = ();

    fn react(&mut self, (plan, used): View<Self::Inputs>, _: &mut Wave) -> Result<f64> {
        Ok(if let Plan::Flat { rate } = plan.value()? { rate.into() * used.value()? } else { 0.0 })
    }
}

/// Each next build of the program, and what it must be refused for.
const BUILDS: [(&str, &str); 4] =
    [("unsigned", "kind account"), ("swapped", "kind account"), ("longer", "kind account"), ("euros", "type order")];

/// Which build a node is, a file beside its data folder says.
fn program() -> App {
    let dir = PathBuf::from(std::env::args().skip_while(|argument| argument != "--dir").nth(1).unwrap());
    let build = std::env::var("BUILD").or(std::fs::read_to_string(dir.with_extension("build"))).unwrap_or_default();
    let app = (App::new().kind::<Keeps<Tagged>>("tagged").kind::<Keeps<Json>>("json").kind::<Keeps<Chain>>("chain"))
        .kind::<Keeps<Picky>>("picky")
        .kind::<Keeps<Dives>>("dives")
        .kind::<Keeps<Sinks>>("sinks")
        .kind::<Divides>("divides");
    let app = if build == "euros" { app.value_type::<OrderInEuros>() } else { app.type_migration(price) };
    let app = if build == "narrow" { app.kind::<Charges<f32>>("charges") } else { app.kind::<Charges<f64>>("charges") };
    match &*build {
        "unsigned" => app.kind::<Keeps<Unsigned>>("account"),
        "swapped" => app.kind::<Keeps<Swapped>>("account"),
        "longer" => app.kind::<Keeps<Longer>>("account"),
        _ => app.kind::<Keeps<Account>>("account"),
    }
}

/// A reactor `out/<kind>` of each kind, which reads `in/<kind>`.
fn cluster_of(kinds: &[&str]) -> Cluster {
    let sources = kinds.iter().map(|kind| json!({"name": format!("in/{kind}")}));
    let sources: Value = sources.chain([json!({"name": "order", "type": "order"})]).collect();
    let reactor = |kind| json!({"name": format!("out/{kind}"), "kind": kind, "inputs": [format!("in/{kind}")]});
    let graph = json!({"sources": sources, "reactors": kinds.iter().map(reactor).collect::<Value>()});
    Cluster::of(std::env::current_exe().unwrap(), 3, Some(&graph), &[])
}

fn restart_as(cluster: &mut Cluster, index: usize, build: &str) {
    std::fs::write(cluster.nodes()[index].dir.with_extension("build"), build).unwrap();
    cluster.restart(index).unwrap();
}

fn restart_all_as(cluster: &mut Cluster, build: &str) {
    (0..3).for_each(|index| cluster.kill(index));
    (0..3).for_each(|index| restart_as(cluster, index, build));
}

/// It also makes the cluster take a checkpoint.
fn back_up(cluster: &Cluster) -> PathBuf {
    let file = cluster.dir.path().join("backup.wfa");
    std::fs::write(&file, cluster.node(0).download("/v1/backup")).unwrap();
    file
}

fn restore(backup: &Path, dir: &Path, build: &str) -> Command {
    let mut up = Command::new(std::env::current_exe().unwrap());
    up.args(["up", "--nodes", "1", "--dir"]).arg(dir).arg("--restore").arg(backup);
    up.env("BUILD", build).stdout(Stdio::null());
    up
}

fn assert_halts(cluster: &mut Cluster, name: &str) {
    let ended = eventually("a node to halt", || cluster.reap().pop());
    assert!(ended.contains(&format!("changed the fields of the graph's {name}")), "{ended}");
}

fn changed_code_is_refused_by_name() {
    let mut cluster = cluster_of(&["account"]);
    cluster.node(0).write(1, "in/account", 900);
    cluster.node(0).write(2, "order", json!({"cents": 5}));
    let (backup, values) = (back_up(&cluster), cluster.node(0).values("*"));
    for (build, name) in BUILDS {
        restart_as(&mut cluster, 2, build);
        assert_halts(&mut cluster, name);
        assert_eq!(cluster.node(0).values("*"), values);

        let refused = restore(&backup, tempfile::tempdir().unwrap().path(), build).output().unwrap();
        let (error, named) = (String::from_utf8_lossy(&refused.stderr), name.replace("kind ", "out/"));
        assert!(!refused.status.success() && error.contains(&named) && error.contains("migration"), "{error}");
    }
    for (build, name) in [BUILDS[0], BUILDS[3]] {
        restart_all_as(&mut cluster, build);
        assert_halts(&mut cluster, name);
    }
    restart_all_as(&mut cluster, "first");
    assert_eq!(cluster.node(2).values("*"), values);
}

fn a_change_that_no_shape_shows_halts_the_node_that_would_misread() {
    let graph = json!({
        "sources": [{"name": "plan", "type": "plan"}, {"name": "used"}],
        "reactors": [{"name": "cost", "kind": "charges", "inputs": ["plan", "used"]}]
    });
    let mut cluster = Cluster::of(std::env::current_exe().unwrap(), 1, Some(&graph), &[]);
    cluster.node(0).write(1, "plan", json!({"plan": "Flat", "rate": 0.123456789012}));
    back_up(&cluster);
    cluster.node(0).write(2, "used", 1);
    restart_as(&mut cluster, 0, "narrow");
    let ended = eventually("the node to halt", || cluster.reap().pop());
    assert!(ended.contains("type plan, which loses or changes `/rate`"), "{ended}");
    restart_as(&mut cluster, 0, "first");
    cluster.node(0).write(3, "used", 2);
    assert_eq!(cluster.node(0).values("cost")["cost"], 0.246913578024);
}

fn a_type_is_migrated_in_one_wave() {
    let cluster = cluster_of(&[]);
    let (node, graph) = (cluster.node(0), json!({"graph": {"sources": [{"name": "order", "type": "priced"}]}}));
    let apply = || node.call("POST", "/v1/graph", &graph.to_string());
    node.write(1, "order", json!({"cents": -5}));
    let (status, refusal) = apply();
    let message = refusal["message"].as_str().unwrap_or_default();
    assert!(status == 400 && message.contains("\"order\"") && message.contains("a credit"), "{refusal}");

    let before = node.write(2, "order", json!({"cents": 5}));
    back_up(&cluster);
    let mut live = cluster.node(1).subscribe(&format!("signals=order&after={before}"));
    let (status, report) = apply();
    assert_eq!((status, &report["plan"]["migrated"]), (200, &json!(["order"])), "{report}");
    let converted = json!({"order": {"amount": 5, "currency": "EUR"}});
    for frame in [live.frame(), cluster.node(2).subscribe(&format!("signals=order&after={before}")).frame()] {
        assert_eq!((&frame["wave"], &frame["values"]), (&report["wave"], &converted));
    }
    assert_eq!(node.get(&format!("/v1/read?signals=order&wave={before}"))["values"]["order"], json!({"cents": 5}));
    assert_eq!(node.try_write(3, json!([{"source": "order", "value": {"cents": 5}}])).0, 400);
}

fn awkward_states_work_or_fail_alone() {
    let broken = [
        ("chain", 1_000_000, "levels deep"),
        ("picky", 7, "it is odd"),
        ("dives", i64::MAX, "overflowed its stack"),
        ("sinks", i64::MAX, "overflowed its stack"),
    ];
    let mut cluster = cluster_of(&["tagged", "json", "chain", "picky", "dives", "sinks", "divides"]);
    let node = cluster.node(0);
    assert_eq!(node.values("out/divides")["out/divides"]["error"], "out/divides: NaN and infinity are not values");
    node.write(1, "in/tagged", 5);
    node.write(2, "in/json", 6);
    for (seq, (kind, update, cause)) in (3..).zip(broken) {
        let (wave, signal) = (node.write(seq, &format!("in/{kind}"), update), format!("out/{kind}"));
        let past = || node.get(&format!("/v1/read?signals={signal}&wave={wave}"))["values"].take();
        let emitted = past();
        back_up(&cluster);
        let value = node.values(&signal)[&signal].take();
        assert!(value["error"].as_str().is_some_and(|error| error.contains(cause)), "{signal} is {value}");
        assert_eq!(past(), emitted);
    }
    assert_eq!(cluster.reap(), Vec::<String>::new());

    let (backup, mut values) = (back_up(&cluster), node.values("out/*"));
    assert_eq!((&values["out/tagged"], &values["out/json"]), (&json!(1), &json!(6)));
    values["out/tagged"] = json!(2);
    restart_all_as(&mut cluster, "first");
    let dir = tempfile::tempdir().unwrap();
    let _up = Running::start(&mut restore(&backup, dir.path(), "first"));
    let restored = eventually("the restored cluster", || ClusterFile::load(dir.path()).ok());
    for node in [node, Http(restored.nodes[0].http.clone())] {
        node.write(7, "in/tagged", 8);
        assert_eq!(node.values("out/*"), values);
    }
}

fn main() -> ExitCode {
    if matches!(std::env::args().nth(1).as_deref(), Some("node" | "up")) {
        return program().main();
    }
    std::thread::scope(|scope| {
        scope.spawn(changed_code_is_refused_by_name);
        scope.spawn(a_change_that_no_shape_shows_halts_the_node_that_would_misread);
        scope.spawn(a_type_is_migrated_in_one_wave);
        scope.spawn(awkward_states_work_or_fail_alone);
    });
    ExitCode::SUCCESS
}
