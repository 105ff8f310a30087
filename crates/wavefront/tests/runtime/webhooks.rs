//! `connect webhook`, against a receiver that fails.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, WAVEFRONT, eventually};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::process::Stdio;
use std::sync::{Arc, Mutex};

#[derive(Clone, Debug)]
pub struct Post {
    /// The first line has the name "".
    headers: BTreeMap<String, String>,
    pub body: Value,
    answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Status(u16),
    Page(u16, &'static str),
    HangUp,
    Silence,
}

pub const TAKEN: Answer = Answer::Status(204);

pub struct Receiver {
    pub port: u16,
    posts: Arc<Mutex<Vec<Post>>>,
}

/// Given how many posts it has had before.
type Script = dyn Fn(usize, &Post) -> Answer + Send + Sync;

fn serve(stream: impl Read + Write, posts: &Mutex<Vec<Post>>, script: &Script) -> Option<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let lines = (&mut stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let header =
            |line: String| line.split_once(": ").map_or(("".into(), line.clone()), |(a, b)| (a.into(), b.into()));
        let headers = BTreeMap::<String, String>::from_iter(lines.map(header));
        let mut body = vec![0; headers.get("content-length")?.parse().ok()?];
        stream.read_exact(&mut body).ok()?;
        let (post, mut posts) =
            (Post { headers, body: serde_json::from_slice(&body).ok()?, answer: TAKEN }, posts.lock().ok()?);
        let answer = script(posts.len(), &post);
        posts.push(Post { answer, ..post });
        drop(posts);
        let reply = match answer {
            TAKEN => "HTTP/1.1 204 \r\n\r\n".into(),
            Answer::Status(status) => {
                format!("HTTP/1.1 {status} \r\nlocation: /moved\r\ncontent-length: 4\r\n\r\nsaid")
            }
            Answer::Page(status, page) => format!("HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n{page}", page.len()),
            Answer::HangUp => return None,
            Answer::Silence => continue,
        };
        stream.get_mut().write_all(reply.as_bytes()).and_then(|()| stream.get_mut().flush()).ok()?;
    }
}

impl Receiver {
    pub fn start(
        tls: Option<Arc<ServerConfig>>,
        script: impl Fn(usize, &Post) -> Answer + Send + Sync + 'static,
    ) -> Self {
        let (listener, script) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(script));
        let receiver = Self { port: listener.local_addr().unwrap().port(), posts: Arc::default() };
        let posts = receiver.posts.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (posts, script, tls) = (posts.clone(), script.clone(), tls.clone());
                std::thread::spawn(move || match tls {
                    Some(tls) => serve(StreamOwned::new(ServerConnection::new(tls).unwrap(), stream), &posts, &*script),
                    None => serve(stream, &posts, &*script),
                });
            }
        });
        receiver
    }

    pub fn until(&self, what: &str, is_enough: impl Fn(&[Post]) -> bool) -> Vec<Post> {
        eventually(what, || Some(self.posts.lock().unwrap().clone()).filter(|posts| is_enough(posts)))
    }

    fn until_it_takes(&self, value: i64) -> Vec<Post> {
        self.until("the last message", |posts| posts.iter().any(|it| it.answer == TAKEN && it.body["value"] == value))
    }
}

fn cluster(nodes: usize) -> Cluster {
    let sources = json!([{"name": "tx/é 1"}, {"name": "meter", "per": "meter"}]);
    cluster_of(nodes, sources)
}

fn cluster_of(nodes: usize, sources: Value) -> Cluster {
    let graph = json!({"keys": {"meter": {"expected": 10, "retain_days": 1}}, "sources": sources});
    Cluster::of(WAVEFRONT.into(), nodes, Some(&graph), &[])
}

fn set_up(shell: &Shell, fields: &str) {
    std::fs::write(shell.0.join("hook.toml"), format!("name = 'alarms'\n{fields}\n[out]\nsignals = ['*']")).unwrap();
}

fn connect(shell: &Shell) -> Running {
    let log = std::fs::File::create(shell.0.join("hook.log")).unwrap();
    Running::start(shell.command("connect webhook hook.toml").stdout(Stdio::null()).stderr(log))
}

#[test]
fn every_change_arrives_in_order_though_the_receiver_fails_and_the_connector_and_a_node_are_killed() {
    const WRITES: i64 = 60;
    let faults = [Answer::Status(503), Answer::HangUp, Answer::Status(307), Answer::Status(401), Answer::Status(429)];
    let receiver =
        Receiver::start(None, move |nth, _| if nth % 9 == 4 { faults[nth / 9 % faults.len()] } else { TAKEN });
    let mut cluster = cluster(3);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    set_up(&shell, &format!("url = 'http://127.0.0.1:{}/alarms?from=grid'", receiver.port));
    let mut connector = connect(&shell);
    let first_wave = receiver.until("the snapshot", |posts| posts.len() >= 2)[0].body["wave"].clone();
    let id = cluster.node(0).get("/readyz")["cluster_id"].as_str().unwrap().to_owned();
    let mut right = vec![
        (format!("{id},{first_wave},tx%2F%C3%A9%201,"), json!(0)),
        (format!("{id},{first_wave},meter,"), json!({"keys": {}})),
    ];
    for value in 1..=WRITES {
        let had = receiver.posts.lock().unwrap().len();
        let (source, key, name) =
            if value % 2 == 0 { ("meter", 7, "meter,7") } else { ("tx/é 1", 0, "tx%2F%C3%A9%201,") };
        let (status, receipt) = node.try_write(value as u64, json!([{"source": source, "key": key, "value": value}]));
        assert_eq!(status, 200, "{receipt}");
        right.push((format!("{id},{},{name}", receipt["wave"]), value.into()));
        if value == WRITES / 2 {
            cluster.kill(2);
        }
        if value % 10 == 5 {
            receiver.until("a failure", |posts| {
                posts[had..].iter().any(|it| it.answer != TAKEN || it.body["value"] == value)
            });
            drop(connector);
            connector = connect(&shell);
        }
    }
    let posts = receiver.until_it_takes(WRITES);
    let mut seen = BTreeSet::new();
    let taken = posts.iter().filter(|post| post.answer == TAKEN && seen.insert(&post.headers["idempotency-key"]));
    assert_eq!(
        Vec::from_iter(taken.map(|it| (it.headers["idempotency-key"].clone(), it.body["value"].clone()))),
        right
    );
    assert_eq!(seen.len(), BTreeSet::from_iter(posts.iter().map(|post| post.body.to_string())).len());
    assert!(faults.iter().all(|fault| posts.iter().any(|post| post.answer == *fault)));
    for Post { headers, .. } in &posts {
        assert_eq!([&headers[""], &headers["content-type"]], ["POST /alarms?from=grid HTTP/1.1", "application/json"]);
    }
    assert!(node.get("/v1/status").to_string().contains("webhook/alarms"));
    assert_eq!(shell.ok("connect webhook hook.toml --set-aside"), "");
}

#[test]
fn a_message_that_is_blamed_is_set_aside_and_one_that_meets_silence_comes_again() {
    let receiver = Receiver::start(None, |nth, post| match post.body["value"].as_u64() {
        _ if nth == 0 => Answer::Silence,
        Some(status @ 400..) => Answer::Status(status as u16),
        _ => TAKEN,
    });
    let cluster = cluster(1);
    let shell = Shell::of(&cluster);
    set_up(&shell, &format!("url = 'http://localhost:{}'", receiver.port));
    let _connector = connect(&shell);
    receiver.until("the snapshot", |posts| !posts.is_empty());
    (1..).zip([400, 413, 422, 1]).for_each(|(seq, value)| _ = cluster.node(0).write(seq, "tx/é 1", value));
    let posts = receiver.until_it_takes(1);
    assert_eq!((posts.len(), &posts[0].body), (7, &posts[1].body));
    let listed = shell.ok("connect webhook hook.toml --set-aside");
    let causes = listed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["causes"][0].take());
    let right = ["400 Bad Request", "413 Payload Too Large", "422 Unprocessable Entity"];
    assert_eq!(Vec::from_iter(causes), right.map(|status| format!("it answered {status}: \"said\"")));
}

#[test]
fn the_token_goes_only_to_a_trusted_receiver_and_renewed_files_are_used() {
    let cluster = cluster(1);
    let shell = Shell::of(&cluster);
    let put = |file: &str, text: &str| std::fs::write(shell.0.join(file), text).unwrap();
    let [own, other] =
        ["127.0.0.1", "other.invalid"].map(|host| rcgen::generate_simple_self_signed([host.into()]).unwrap());
    let chain = vec![CertificateDer::from_pem_slice(own.cert.pem().as_bytes()).unwrap()];
    let key = PrivateKeyDer::from_pem_slice(own.signing_key.serialize_pem().as_bytes()).unwrap();
    let tls = ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth().with_single_cert(chain, key);
    let receiver = Receiver::start(Some(tls.unwrap().into()), |_, post| {
        if post.headers["authorization"] == "Bearer new" { TAKEN } else { Answer::Status(401) }
    });
    set_up(&shell, &format!("url = 'https://127.0.0.1:{}/'\nbearer_file = 'token'\ntls.ca = 'ca.pem'", receiver.port));
    put("ca.pem", &other.cert.pem());
    shell.fails("connect webhook hook.toml", "token\": No such file");

    put("token", "old\n");
    let _connector = connect(&shell);
    let log = || std::fs::read_to_string(shell.0.join("hook.log")).unwrap();
    eventually("a refused certificate", || log().contains("invalid peer certificate").then_some(()));
    assert!(receiver.posts.lock().unwrap().is_empty());
    put("ca.pem", &own.cert.pem());
    receiver.until("the old token", |posts| posts.iter().any(|post| post.headers["authorization"] == "Bearer old"));
    put("token", "new\n");
    receiver.until_it_takes(0);
}

#[test]
fn a_message_has_its_keys_name_and_its_header_only_the_number() {
    let (receiver, name) = (Receiver::start(None, |_, _| TAKEN), "Süd \"1\"");
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&crate::names::graph()), &[]);
    let shell = Shell::of(&cluster);
    set_up(&shell, &format!("url = 'http://localhost:{}'", receiver.port));
    let _connector = connect(&shell);
    receiver.until("the snapshot", |posts| !posts.is_empty());
    let updates = json!([{"source": "wh", "key": name, "value": 5}, {"source": "wh", "key": 7, "value": 6}]);
    assert_eq!(cluster.node(0).try_write(1, updates).0, 200);
    let of_key = |post: &&Post| post.body["signal"] == "wh" && post.body["key"].is_u64();
    let posts = receiver.until("both keys", |posts| posts.iter().filter(of_key).count() == 2);
    let [numbered, named] = Vec::from_iter(posts.iter().filter(of_key))[..] else { unreachable!() };
    let key = wavefront::key_of(name);
    assert_eq!((&named.body["key"], &named.body["key_name"]), (&json!(key), &json!(name)));
    assert!(
        named.headers["idempotency-key"].ends_with(&format!(",wh,{key}")) && numbered.body.get("key_name").is_none()
    );
}

#[test]
fn only_a_refusal_of_the_message_itself_drops_it_and_each_drop_is_counted() {
    const REFUSAL: Answer = Answer::Page(422, "no such meter: HTTPS server room");
    let receiver = Receiver::start(None, |nth, post| match post.body["value"].as_u64() {
        _ if nth == 0 => Answer::Page(400, "<title>400 The SSL certificate error</title>"),
        _ if post.body["signal"] == "dropped" && post.body["value"] != 0 => REFUSAL,
        Some(7) if post.headers["authorization"] != "Bearer renewed" => Answer::Status(400),
        Some(8) => Answer::Page(400, "Cannot POST /path-4f1c9a as renewed"),
        _ => TAKEN,
    });
    let cluster = cluster_of(1, json!([{"name": "alarm"}, {"name": "dropped", "merge": "sum"}]));
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    let url = format!("url = 'http://localhost:{}/path-4f1c9a'", receiver.port);
    set_up(&shell, &format!("{url}\nbearer_file = 'token'\nset_aside_counter = 'dropped'"));
    std::fs::write(shell.0.join("token"), "old").unwrap();
    let _connector = connect(&shell);
    let posts = receiver.until_it_takes(0);
    assert_eq!(posts[0].body, posts[1].body);
    std::fs::write(shell.0.join("token"), "renewed").unwrap();
    (1..).zip([7, 8, 9]).for_each(|(seq, value)| _ = node.write(seq, "alarm", value));
    receiver.until_it_takes(7);
    receiver.until("the count", |posts| posts.iter().any(|it| it.answer == REFUSAL));
    node.write(4, "alarm", 10);
    receiver.until_it_takes(10);
    assert_eq!(node.get("/v1/read?signals=dropped")["values"]["dropped"], 1);
    let log = std::fs::read_to_string(shell.0.join("hook.log")).unwrap();
    assert!(log.contains("Cannot POST") && !log.contains("4f1c9a") && !log.contains("renewed"), "{log}");
}

#[test]
fn a_receiver_that_answers_409_to_repeats_gets_the_later_messages() {
    let seen = Mutex::new(BTreeSet::new());
    let receiver = Receiver::start(None, move |_, post| match post.body["value"] == 1 {
        _ if !seen.lock().unwrap().insert(post.headers["idempotency-key"].clone()) => Answer::Status(409),
        true => Answer::HangUp,
        false => TAKEN,
    });
    let cluster = cluster(1);
    let shell = Shell::of(&cluster);
    set_up(&shell, &format!("url = 'http://localhost:{}'", receiver.port));
    let _connector = connect(&shell);
    receiver.until_it_takes(0);
    (1..=2).for_each(|value| _ = cluster.node(0).write(value, "tx/é 1", value as i64));
    receiver.until_it_takes(2);
    assert_eq!(shell.ok("connect webhook hook.toml --set-aside").matches("409 Conflict").count(), 1);
}

#[test]
fn the_position_moves_while_a_backlog_is_delivered() {
    let cluster = cluster(1);
    let (shell, node) = (Shell::of(&cluster), cluster.node(0));
    // The pauses after four failures take over a second, so a commit is due after each.
    let failures = Mutex::new(BTreeMap::new());
    let first = Receiver::start(None, move |_, post| {
        let mut failures = failures.lock().unwrap();
        let count: &mut u32 = failures.entry(post.body["value"].as_i64()).or_default();
        *count += 1;
        let is_held = post.body["value"] == 9 || [1, 6].map(Value::from).contains(&post.body["value"]) && *count <= 4;
        if is_held { Answer::Status(503) } else { TAKEN }
    });
    set_up(&shell, &format!("url = 'http://localhost:{}'", first.port));
    let connector = connect(&shell);
    first.until_it_takes(0);
    (1..=10).for_each(|value| _ = node.write(value, "tx/é 1", value as i64));
    first.until("the ninth", |posts| posts.iter().any(|post| post.body["value"] == 9));
    drop(connector);
    let second = Receiver::start(None, |_, _| TAKEN);
    set_up(&shell, &format!("url = 'http://localhost:{}'", second.port));
    let _connector = connect(&shell);
    assert!(second.until_it_takes(10)[0].body["value"].as_i64() >= Some(6));
}

#[test]
fn a_mapping_has_its_name_and_a_long_key_its_digits() {
    let receiver = Receiver::start(None, |_, _| TAKEN);
    let cluster = Cluster::of(WAVEFRONT.into(), 1, Some(&crate::names::graph()), &[]);
    let shell = Shell::of(&cluster);
    let update = json!([{"source": "feeder_of", "key": 541_400_000_000_000_017_u64, "value": "F-12"}]);
    assert_eq!(cluster.node(0).try_write(1, update).0, 200);
    set_up(&shell, &format!("url = 'http://localhost:{}'", receiver.port));
    let _connector = connect(&shell);
    let is_it = |post: &Post| post.body["signal"] == "feeder_of" && post.body["key"].is_u64();
    let post = receiver.until("the mapping", |posts| posts.iter().any(is_it)).into_iter().find(is_it).unwrap();
    assert_eq!([&post.body["key_text"], &post.body["value"]], ["541400000000000017", "F-12"]);
}
