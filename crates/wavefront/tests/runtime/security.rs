//! TLS, tokens and the guards of a node without them, against real processes.

use crate::common::shell::{Running, Shell};
use crate::common::{Cluster, WAVEFRONT, diamond, eventually, run, write_graph};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use ureq::http::Request;
use ureq::tls::{Certificate, TlsConfig};
use ureq::{Agent, BodyReader};
use wavefront::client::{Batch, Client, Credentials, Error, Options};
use wavefront::keys::KeysFolder;
use wavefront::local::Launch;

/// A cluster with TLS.
struct Closed {
    cluster: Cluster,
    keys: KeysFolder,
    /// What this test's clients trust.
    ca: PathBuf,
}

impl Closed {
    fn start(nodes: usize) -> Self {
        Self::of(nodes, &diamond())
    }

    fn of(nodes: usize, graph: &Value) -> Self {
        let cluster = Cluster::launch(WAVEFRONT.into(), nodes, |launch| Launch {
            graph: Some(write_graph(&launch.dir, graph)),
            tls: true,
            ..launch
        });
        let keys = KeysFolder::new(cluster.dir.path().join("keys"));
        Self { ca: keys.ca(), cluster, keys }
    }

    fn first_token(&self, holder: &str) -> String {
        std::fs::read_to_string(self.keys.token_file(holder)).unwrap().trim().into()
    }

    fn keys_command(&self, arguments: &str) -> String {
        let mut command = Command::new(WAVEFRONT);
        let output =
            command.current_dir(self.cluster.dir.path()).arg("keys").args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    /// Returns once every node takes the new token.
    fn token(&self, holder_and_roles: &str) -> String {
        let token = self.keys_command(&format!("token keys {holder_and_roles}"));
        self.on_every_node(&token, 200);
        token
    }

    fn on_every_node(&self, token: &str, status: u16) {
        for node in 0..self.cluster.nodes().len() {
            eventually("the keys to change", || {
                self.open(node, token, "GET /v1/status", "").filter(|it| it.0 == status)
            });
        }
    }

    fn open(&self, node: usize, token: &str, request: &str, body: &str) -> Option<(u16, BodyReader<'static>)> {
        let root = Certificate::from_pem(&std::fs::read(&self.ca).unwrap()).unwrap();
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = Agent::from(config.tls_config(TlsConfig::builder().root_certs([root].into()).build()).build());
        let (method, path) = request.split_once(' ').unwrap();
        let mut head =
            Request::builder().method(method).uri(format!("https://{}{path}", self.cluster.nodes()[node].http));
        if !token.is_empty() {
            head = head.header("authorization", format!("Bearer {token}"));
        }
        let (head, body) = agent.run(head.body(body).unwrap()).ok()?.into_parts();
        Some((head.status.as_u16(), body.into_reader()))
    }

    fn call(&self, token: &str, request: &str, body: &str) -> (u16, Value) {
        let is_settled = |answer: &(u16, _)| answer.0 < 500 && answer.0 != 429;
        let (status, body) = eventually(request, || self.open(0, token, request, body).filter(is_settled));
        (status, serde_json::from_reader(body).unwrap())
    }

    fn write(&self, token: &str, writer: &str, seq: u64, source: &str, value: i64) -> u16 {
        let body = json!({"writer": writer, "seq": seq, "updates": [{"source": source, "value": value}]});
        self.call(token, "POST /v1/write", &body.to_string()).0
    }

    fn total(&self) -> Value {
        self.call(&self.first_token("admin"), "GET /v1/read?signals=total", "").1["values"]["total"].take()
    }

    async fn client(&self, token: Option<&str>) -> Result<Client, Error> {
        let credentials = token.map(|token| Credentials::new(&self.ca, token).unwrap());
        let options = Options { credentials, call_timeout: crate::common::PATIENCE, ..Options::default() };
        Client::connect_with([&self.cluster.nodes()[0].http], options).await
    }

    /// Its value for the first node.
    fn flag(&self, flag: &str) -> &str {
        let words = &self.cluster.nodes()[0].command;
        &words[words.iter().position(|word| word == flag).unwrap() + 1]
    }

    /// Starts a node that tries to join. Returns it with its log.
    fn joiner(&self, name: &str, keys: Option<&Path>) -> (Running, PathBuf) {
        let [listen, http] = crate::common::free_addresses();
        let (dir, log) = (self.cluster.dir.path().join(name), self.cluster.dir.path().join(format!("{name}.log")));
        let mut command = Command::new(WAVEFRONT);
        command.args(["node", "--name", name, "--cluster", self.flag("--cluster"), "--join", self.flag("--listen")]);
        command.args(["--listen", &listen, "--http", &http]).arg("--dir").arg(dir);
        command.args(keys.iter().flat_map(|keys| ["--tls".as_ref(), keys.as_os_str()]));
        (Running::start(command.stderr(std::fs::File::create(&log).unwrap())), log)
    }

    fn members(&self) -> Vec<String> {
        let (_, status) = self.call(&self.first_token("admin"), "GET /v1/status", "");
        let voters = status["nodes"].as_array().unwrap().iter().filter(|node| node["replica"] == true);
        voters.map(|node| node["name"].as_str().unwrap().into()).collect()
    }
}

fn wait_for_line(log: &Path, words: &str) {
    eventually(words, || std::fs::read_to_string(log).unwrap().contains(words).then_some(()));
}

/// The whole answer to a request without TLS.
fn plain(address: &str, request: &str, headers: &str, body: &str) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    let head = format!("{request} HTTP/1.1\r\n{headers}\r\nConnection: close\r\nContent-Length: {}", body.len());
    stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

#[test]
fn an_address_beyond_loopback_is_refused_without_protection() {
    let dir = tempfile::tempdir().unwrap();
    let shell = Shell(dir.path().into());
    shell.fails("node --http 0.0.0.0:7400", "--trusted-network");
    shell.fails("node --listen 0.0.0.0:7401 --advertise localhost:7401", "--tls");
    shell.fails("node --tls nowhere", "cannot read nowhere/ca.pem");
}

#[test]
fn a_web_page_from_elsewhere_gets_nothing_from_a_loopback_node() {
    let cluster = Cluster::start(1);
    let http = cluster.node(0).0;
    let batch = json!({"writer": "page", "seq": 1, "updates": [{"source": "in/a", "value": 1}]}).to_string();
    let rebound = http.replace("127.0.0.1", "evil.example");
    for headers in [
        format!("Host: {http}\r\nOrigin: http://evil.example\r\nContent-Type: text/plain"),
        format!("Host: {http}\r\nOrigin: http://127.0.0.1:1"),
        format!("Host: {http}\r\nOrigin: null"),
        format!("Host: {http}\r\nSec-Fetch-Site: cross-site"),
        format!("Host: {rebound}\r\nOrigin: http://{rebound}"),
        format!("Host: {rebound}"),
    ] {
        for (request, body) in [("POST /v1/write", &*batch), ("GET /v1/read?signals=*", "")] {
            assert!(plain(&http, request, &headers, body).starts_with("HTTP/1.1 403"), "{request}\n{headers}");
        }
    }
    assert_eq!(cluster.node(0).values("total")["total"], 0);
    let own = http.replace("127.0.0.1", "localhost");
    let headers = format!("Host: {own}\r\nOrigin: http://{own}\r\nSec-Fetch-Site: same-origin");
    assert!(plain(&http, "POST /v1/write", &headers, &batch).starts_with("HTTP/1.1 200"));
}

#[test]
fn over_http_each_route_needs_its_role() {
    let closed = Closed::start(1);
    let [writer, reader] = ["writer", "reader"].map(|holder| closed.first_token(holder));
    let narrow = closed.token("narrow --write in/a --read in/*");
    let (neither, all) = ([&writer, &narrow], [&writer, &reader, &narrow]);
    for (request, forbidden) in [
        ("GET /v1/status", &[][..]),
        ("GET /metrics", &[]),
        ("POST /v1/write", &[&reader]),
        ("GET /v1/read?signals=in/a", &[&writer]),
        ("GET /v1/read?signals=in/a,total", &neither),
        ("GET /v1/read?signals=*", &neither),
        ("GET /v1/read?signals=nothing", &neither),
        ("GET /v1/series?signal=in/a&from_ms=0&to_ms=1", &[&writer]),
        ("GET /v1/gaps?signal=total&from_ms=0&to_ms=1", &neither),
        ("GET /v1/series?signal=total&from_ms=0&to_ms=1", &neither),
        ("GET /v1/series?signal=nothing&from_ms=0&to_ms=1", &neither),
        ("GET /v1/subscribe?signals=in*", &neither),
        ("POST /v1/sinks/s/commit", &[&writer]),
        ("DELETE /v1/sinks/s", &[&writer]),
        ("GET /v1/graph", &neither),
        ("GET /v1/graph/log", &neither),
        ("GET /v1/explain?signal=in/a", &neither),
        ("GET /v1/pulse", &neither),
        ("GET /v1/alarms", &neither),
        ("GET /v1/signals", &neither),
        ("GET /v1/signal", &neither),
        ("POST /v1/graph", &all),
        ("GET /v1/export", &all),
        ("GET /v1/backup", &all),
        ("POST /v1/drain", &all),
        ("POST /v1/recover", &all),
    ] {
        for stranger in ["", "wf_guess"] {
            assert_eq!(closed.call(stranger, request, "").1["error"], "unauthenticated", "{request}");
        }
        for token in all {
            let (status, _) = closed.open(0, token, request, "").unwrap();
            assert!(status != 401 && (status == 403) == forbidden.contains(&token), "{request}: {status}");
        }
    }
    let http = &closed.cluster.nodes()[0].http;
    let answer = plain(http, "GET /v1/status", &format!("Host: {http}\r\nAuthorization: Bearer {reader}"), "");
    assert!(answer.starts_with("HTTP/1.1 401") && answer.contains("only TLS"), "{answer}");

    assert_eq!(closed.write(&narrow, "gw", 1, "in/b", 1000), 403);
    // Whatever it calls itself, one holder neither takes nor blocks the numbers of another's writer.
    assert_eq!(closed.write(&narrow, "gw", 1, "in/a", 1), 200);
    assert_eq!(closed.write(&narrow, "writer:gw", 1, "in/a", 2), 200);
    assert_eq!(closed.write(&writer, "gw", 1, "in/a", 4), 200);
    assert_eq!(closed.write(&closed.token("writer --write *"), "gw", 1, "in/a", 4), 200);
    assert_eq!(closed.total(), 7);
}

#[test]
fn patterns_are_limited_on_every_route_for_every_token() {
    let closed = Closed::start(1);
    let (admin, narrow) = (closed.first_token("admin"), closed.token("narrow --write in/a --read in/*"));
    let patterns = vec!["in/*"; 4097];
    let assert_limited = |(status, body): (u16, Value)| {
        assert!(status == 400 && body["message"].as_str().unwrap().contains("4096 patterns"), "{status}: {body}")
    };
    for token in [&admin, &narrow] {
        for route in ["set-aside", "read", "subscribe"] {
            assert_limited(closed.call(token, &format!("GET /v1/{route}?signals={}", patterns.join(",")), ""));
        }
        assert_eq!(closed.call(token, &format!("GET /v1/set-aside?signals={}", patterns[1..].join(",")), "").0, 200);
        run(async {
            let client = closed.client(Some(token)).await.unwrap();
            let refusals = [
                client.set_aside(&patterns).await.err(),
                client.read(patterns.clone()).await.err(),
                client.sink(patterns.clone()).next().await.err(),
            ];
            for refusal in refusals {
                assert!(matches!(&refusal, Some(Error::Invalid(it)) if it.contains("4096 patterns")), "{refusal:?}");
            }
        });
    }
    assert_limited(closed.call(&admin, "POST /v1/graph", &json!({"edit": {}, "drop_state": patterns}).to_string()));
}

#[test]
fn connections_that_show_no_token_or_certificate_are_closed() {
    let closed = Closed::start(1);
    let node = &closed.cluster.nodes()[0];
    let mut sink = closed.open(0, &closed.first_token("reader"), "GET /v1/subscribe?signals=total", "").unwrap().1;
    let (mut silent, mut half) =
        (TcpStream::connect(closed.flag("--listen")).unwrap(), TcpStream::connect(&node.http).unwrap());
    half.write_all(&[22, 3, 1]).unwrap();
    for stream in [&mut silent, &mut half] {
        stream.set_read_timeout(Some(crate::common::PATIENCE)).unwrap();
        assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap(), 0);
    }
    assert_eq!(closed.write(&closed.first_token("writer"), "gw", 1, "in/a", 777), 200);
    assert!(hears_777(&mut sink));
}

fn hears_777(events: impl Read) -> bool {
    BufReader::new(events).lines().map_while(Result::ok).any(|line| line.contains(r#""total":777"#))
}

#[test]
fn over_grpc_each_call_needs_its_role() {
    let closed = Closed::start(1);
    let narrow = closed.token("narrow --write in/a --read total");
    run(async {
        for token in [None, Some("wf_guess")] {
            assert!(matches!(closed.client(token).await.err(), Some(Error::Denied(_))));
        }
        let narrow = closed.client(Some(&narrow)).await.unwrap();
        let writer = closed.client(Some(&closed.first_token("writer"))).await.unwrap();
        let reader = closed.client(Some(&closed.first_token("reader"))).await.unwrap();
        let (a, b) = (writer.source::<i64>("in/a").await.unwrap(), writer.source::<i64>("in/b").await.unwrap());

        assert_eq!(narrow.sources::<i64>("*").await.unwrap().len(), 1);
        let (hidden, missing) = (narrow.source::<i64>("in/b").await.err(), narrow.source::<i64>("in/c").await.err());
        assert!(matches!(hidden, Some(Error::Denied(_))) && hidden == missing);
        let refusal = narrow.writer().write(Batch::new().with(&a, 100).with(&b, 100)).await.unwrap_err();
        assert!(refusal.to_string().contains("may write only"), "{refusal}");
        let refusal = reader.writer().write(Batch::new().with(&a, 100)).await.unwrap_err();
        assert!(refusal.to_string().contains("lacks the write role"), "{refusal}");
        let first = narrow.named_writer("gw", 1).write(Batch::new().with(&a, 1)).await.unwrap();
        writer.named_writer("gw", 1).write(Batch::new().with(&a, 2)).await.unwrap();

        assert_eq!(narrow.read(["total"]).await.unwrap().get::<i64>("total").unwrap().unwrap(), 3);
        for (client, signals) in [(&writer, "total"), (&narrow, "zero"), (&narrow, "*")] {
            assert!(matches!(client.read([signals]).await.err(), Some(Error::Denied(_))));
            assert!(matches!(client.sink([signals]).next().await.err(), Some(Error::Denied(_))));
            assert!(matches!(client.read_in_parts([signals]).await.err(), Some(Error::Denied(_))));
            assert!(matches!(client.series(signals, 0..1).read().await.err(), Some(Error::Denied(_))));
        }
        assert!(matches!(narrow.graph(&wavefront::Kinds::standard()).await.err(), Some(Error::Denied(_))));

        narrow.sink(["total"]).named("billing").commit(first.wave).await.unwrap();
        reader.drop_sink("billing").await.unwrap();
        assert!(reader.sink(["total"]).named("billing").next().await.unwrap().snapshot);
        assert!(!narrow.sink(["total"]).named("billing").next().await.unwrap().snapshot);
    });
}

#[test]
fn a_revoked_token_loses_its_open_streams_and_others_keep_theirs() {
    let closed = Closed::start(3);
    let (old, new) = (closed.token("gw --write * --read *"), closed.token("gw --write * --read *"));
    let subscribe = |token| closed.open(1, token, "GET /v1/subscribe?signals=total", "").unwrap().1;
    let (ended, kept) = (subscribe(&old), subscribe(&new));
    run(async {
        let client = closed.client(Some(&old)).await.unwrap();
        let (a, mut writer, mut sink) = (client.source("in/a").await.unwrap(), client.writer(), client.sink(["total"]));
        writer.write(Batch::new().with(&a, 1)).await.unwrap();
        sink.next().await.unwrap();

        std::fs::write(closed.keys.node().join("node.pem"), "a bad certificate holds up no revocation").unwrap();
        closed.keys_command("revoke keys gw --keep-newest");
        closed.on_every_node(&old, 401);
        assert_eq!(closed.write(&new, "gw", 1, "in/a", 776), 200);
        assert!(writer.write(Batch::new().with(&a, 1)).await.unwrap_err().to_string().contains("revoked"));
        assert!(matches!(sink.next().await.err(), Some(Error::Denied(_))));
    });
    assert!(!hears_777(ended) && hears_777(kept));
}

#[test]
fn only_a_node_with_the_clusters_certificate_joins() {
    let closed = Closed::start(3);
    // This one even trusts the cluster, so it is the cluster that has to refuse.
    let foreign = KeysFolder::new(closed.cluster.dir.path().join("foreign"));
    foreign.create(&[], 1).unwrap();
    trust(&foreign, &[&foreign, &closed.keys]);
    let (_foreign, foreign_log) = closed.joiner("foreign-node", Some(&foreign.node()));
    let (_bare, bare_log) = closed.joiner("bare-node", None);
    wait_for_line(&foreign_log, "UnknownCA");
    wait_for_line(&bare_log, "only one side --tls");

    let _member = closed.joiner("member", Some(&closed.keys.node()));
    eventually("the member's vote", || closed.members().contains(&"member".into()).then_some(()));
    let (_, status) = closed.call(&closed.first_token("reader"), "GET /v1/status", "");
    assert_eq!(status["nodes"].as_array().unwrap().len(), 4);
}

fn trust(keys: &KeysFolder, authorities: &[&KeysFolder]) {
    let pem: String = authorities.iter().map(|keys| std::fs::read_to_string(keys.ca()).unwrap()).collect();
    std::fs::write(keys.node().join("ca.pem"), pem).unwrap();
}

#[test]
fn the_authority_is_replaced_without_a_restart_and_a_node_left_behind_is_cut_off() {
    let mut closed = Closed::start(3);
    let (dir, admin) = (closed.cluster.dir.path().to_owned(), closed.first_token("admin"));
    let stale = dir.join("stale-keys");
    std::fs::create_dir(&stale).unwrap();
    closed.keys_command("new next --hosts localhost");
    let next = KeysFolder::new(dir.join("next"));

    trust(&closed.keys, &[&closed.keys, &next]);
    for file in ["ca.pem", "node.pem", "tokens.json"] {
        std::fs::copy(closed.keys.node().join(file), stale.join(file)).unwrap();
    }
    let _stale = closed.joiner("stale", Some(&stale));
    eventually("the fourth vote", || (closed.members().len() == 4).then_some(()));
    assert_eq!(closed.write(&admin, "gw", 1, "in/a", 1), 200);

    std::fs::copy(next.node().join("node.pem"), closed.keys.node().join("node.pem")).unwrap();
    closed.ca = next.ca();
    closed.on_every_node(&admin, 200);
    assert_eq!(closed.write(&admin, "gw", 2, "in/a", 2), 200);

    trust(&closed.keys, &[&next]);
    eventually("the stale node to be down", || {
        let (_, status) = closed.call(&admin, "GET /v1/status", "");
        let is_as_due = |node: &Value| node["up"] == (node["name"] != "stale");
        (status["ready"] == true && status["nodes"].as_array()?.iter().all(is_as_due)).then_some(())
    });
    assert_eq!(closed.write(&admin, "gw", 3, "in/a", 4), 200);
    assert_eq!(closed.total(), 7);
    assert!(closed.cluster.reap().is_empty());
}

#[test]
fn the_commands_work_over_tls() {
    let closed = Closed::start(3);
    let shell = Shell::of(&closed.cluster);
    let streams = json!([{"sources": "in/*", "values": [0, 9], "batch": 5, "phases": [{"seconds": 1, "rate": 500}]}]);
    let traffic = json!({"seed": 1, "sinks": ["*"], "streams": streams});
    std::fs::write(shell.0.join("traffic.json"), traffic.to_string()).unwrap();
    assert!(shell.ok("bench --traffic traffic.json --json").contains(r#""verified":true"#));
    shell.ok("bench --traffic traffic.json --http --no-verify");
    shell.ok("write open true --token-file keys/writer.token");
    assert!(shell.ok("read open --token-file keys/reader.token").contains("true"));
    shell.fails("read open --token-file keys/writer.token", "lacks the read role");
    shell.fails("drain n2 --token-file keys/reader.token", "lacks the admin role");
    std::fs::write(shell.0.join("anna.token"), closed.token("anna --admin")).unwrap();
    shell.ok("edit --source spare --token-file anna.token");
    assert!(shell.ok("graph log --token-file keys/reader.token").contains("  by anna\n"));

    let status = |token: &str, ca: Option<&Path>| {
        let mut command = Command::new(WAVEFRONT);
        command.args(["status", "--http", &closed.cluster.nodes()[1].http]).env("WAVEFRONT_TOKEN", token);
        command.envs(ca.map(|ca| ("WAVEFRONT_CA", ca))).output().unwrap()
    };
    assert!(status(&closed.first_token("reader"), Some(&closed.ca)).status.success());
    assert!(String::from_utf8_lossy(&status("wf_guess", Some(&closed.ca)).stderr).contains("unknown or revoked"));
    assert!(String::from_utf8_lossy(&status("wf_guess", None).stderr).contains("only TLS"));
    shell.ok("drain n2");
}

#[test]
fn one_holder_leaves_named_sinks_for_the_others() {
    let closed = Closed::start(1);
    let (kiosk, billing) = (closed.token("kiosk --read total"), closed.token("billing --read total"));
    run(async {
        let client = closed.client(Some(&kiosk)).await.unwrap();
        let mut taken = 0;
        for first in (0..10_000).step_by(100) {
            let commits =
                (first..first + 100).map(|number| client.sink(["total"]).named(&format!("{number}")).commit(1));
            taken += futures_util::future::join_all(commits).await.iter().flatten().count();
        }
        assert_eq!(taken, 8750);
    });
    assert_eq!(closed.call(&billing, "POST /v1/sinks/daily/commit", r#"{"wave": 1}"#).0, 200);
    assert_eq!(closed.call(&kiosk, "POST /v1/sinks/0/commit", r#"{"wave": 1}"#).0, 200);
}

#[test]
fn the_status_and_the_metrics_name_no_sink_of_another_holder() {
    let closed = Closed::start(1);
    let (kiosk, billing) = (closed.token("kiosk --read in/a"), closed.token("billing --read total"));
    for token in [&kiosk, &billing] {
        assert_eq!(closed.call(token, "POST /v1/sinks/daily/commit", r#"{"wave": 1}"#).0, 200);
    }
    for request in ["GET /v1/status", "GET /metrics"] {
        let named = |token: &str| {
            let text = std::io::read_to_string(closed.open(0, token, request, "").unwrap().1).unwrap();
            ["kiosk:daily", "billing:daily"].map(|sink| text.contains(sink))
        };
        assert_eq!([named(&kiosk), named(&closed.first_token("reader"))], [[true, false], [true, true]], "{request}");
    }
}

#[test]
fn a_formula_tells_a_narrow_token_only_of_its_own_error() {
    let closed = Closed::start(1);
    let (admin, narrow) = (closed.first_token("admin"), closed.token("room --read open/*"));
    let formula = |name, input| json!({"name": name, "kind": "formula", "inputs": [input], "params": {"names": ["x"], "value": "1 / x"}});
    let reactors = [formula("hidden", "zero"), formula("open/own", "zero"), formula("open/passed", "hidden")];
    let edit = json!({"sources": [{"name": "zero"}], "reactors": reactors});
    std::fs::write(closed.cluster.dir.path().join("edit.json"), edit.to_string()).unwrap();
    Shell::of(&closed.cluster).ok("edit edit.json");
    let error = |token, signal: &str| {
        closed.call(token, &format!("GET /v1/read?signals={signal}"), "").1["values"][signal]["error"].take()
    };
    assert_eq!(error(&narrow, "open/own"), "open/own: value, column 3: no finite result");
    assert_eq!(error(&narrow, "open/passed"), "open/passed: the cause lies in a signal that this token may not read");
    assert_eq!(error(&admin, "open/passed"), "hidden: value, column 3: no finite result");
}

#[test]
fn names_are_for_tokens_that_may_use_their_keys() {
    use crate::names::RIVALS;
    let closed = Closed::of(1, &crate::names::graph());
    let [mapper, meters, feeders, stranger] = [
        "mapper --write feeder_of",
        "meters --write wh",
        "feeders --read feeder/used",
        "stranger --write plain --read plain",
    ]
    .map(|roles| closed.token(roles));
    let save = |token: &str, space: &str, name: &str| {
        closed.call(token, "POST /v1/names", &json!({"space": space, "names": [name]}).to_string())
    };
    let read = |token: &str, space: &str| closed.call(token, &format!("GET /v1/names?space={space}&keys=7"), "").0;
    for (token, saves, reads) in [
        (&mapper, [200, 200, 403], [403; 3]),
        (&meters, [200, 403, 403], [403; 3]),
        (&feeders, [403; 3], [403, 200, 403]),
        (&stranger, [403; 3], [403; 3]),
    ] {
        let spaces = ["meter", "feeder", "nothing"];
        assert_eq!((spaces.map(|it| save(token, it, RIVALS[0]).0), spaces.map(|it| read(token, it))), (saves, reads));
    }
    let (status, refusal) = save(&meters, "meter", RIVALS[1]);
    assert!(status == 409 && !refusal.to_string().contains(RIVALS[0]), "{refusal}");

    let write = |token: &str, update: Value| {
        closed.call(token, "POST /v1/write", &json!({"writer": "w", "seq": 1, "updates": [update]}).to_string()).0
    };
    assert_eq!(write(&stranger, json!({"source": "wh", "key": "stranger", "value": 1})), 403);
    assert_eq!(
        write(&mapper, json!({"source": "feeder_of", "key": "A", "value": "F-12", "at_ms": 1_767_225_600_000_u64})),
        200
    );
    run(async {
        let client = closed.client(Some(&meters)).await.unwrap();
        let (wh, mut batch) = (client.source::<i64>("wh").await.unwrap(), Batch::new());
        let key = batch.key(&wh, "A");
        batch.push(&wh, key, 5);
        client.writer().write(batch).await.unwrap();
        let client = closed.client(Some(&feeders)).await.unwrap();
        let frame = client.with_names(&client.read(["feeder/used"]).await.unwrap()).await.unwrap();
        assert_eq!(frame.value("feeder/used").unwrap().to_string(), r#"{"keys":{"F-12":5}}"#);
        assert!(matches!(client.names("meter", &[key]).await, Err(Error::Denied(_))));
    });
    let values =
        |token: &str, query: &str| closed.call(token, &format!("GET /v1/read?signals={query}"), "").1["values"].take();
    assert_eq!(values(&feeders, "feeder/used&keys=F-12"), json!({"feeder/used": {"keys": {"F-12": 5}}}));
    assert!(!values(&closed.first_token("admin"), "meter/name").to_string().contains("stranger"));
}

#[test]
fn a_levels_series_names_no_signal_beyond_a_narrow_token() {
    let closed = Closed::start(1);
    let (admin, narrow) = (closed.first_token("admin"), closed.token("room --read open/*"));
    let sum = |name, input| json!({"name": name, "kind": "max", "inputs": [input]});
    let sources = json!([{"name": "hidden", "merge": "sum_by_key"}, {"name": "secret", "merge": "sum"}]);
    let edit = json!({"sources": sources, "reactors": [sum("open/load", "hidden"), sum("open/none", "secret")]});
    std::fs::write(closed.cluster.dir.path().join("edit.json"), edit.to_string()).unwrap();
    let shell = Shell::of(&closed.cluster);
    shell.ok("edit edit.json");
    shell.ok("write hidden 5");
    let told = |token, signal| {
        closed.call(token, &format!("GET /v1/series?signal={signal}&from_ms=5&to_ms=6&step_ms=1"), "").1.to_string()
    };
    for (signal, name) in [("open/load", "hidden"), ("open/none", "secret")] {
        assert!(told(&admin, signal).contains(name), "{signal}");
        let censored = told(&narrow, signal);
        assert!(!censored.contains(name) && censored.contains("this token may not read"), "{censored}");
    }
}
