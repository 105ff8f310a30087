//! Real processes, and a plain HTTP client for them.

#![allow(dead_code, reason = "each test file uses a part")]

pub mod load;
pub mod shell;

use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Lines};
use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use tempfile::TempDir;
use ureq::http::Request;
use ureq::{Agent, BodyReader};
use wavefront::local::{Launch, LocalCluster, Ports};

pub const WAVEFRONT: &str = env!("CARGO_BIN_EXE_wavefront");
/// Only ends a test that hangs. No test depends on speed.
pub const PATIENCE: Duration = Duration::from_secs(90);

/// A diamond: `zero` is `total` minus both of its parts, so any other value is a glitch.
pub fn diamond() -> Value {
    json!({
        "sources": [{"name": "in/a", "merge": "sum"}, {"name": "in/b", "merge": "sum_by_key"},
                    {"name": "ratio", "type": "float"}, {"name": "open", "type": "bool"}],
        "reactors": [
            {"name": "total", "kind": "sum", "inputs": ["in/a", "in/b"]},
            {"name": "zero", "kind": "linear", "inputs": ["total", "in/a", "in/b"], "params": {"weights": [1, -1, -1]}}]
    })
}

pub fn write_graph(dir: &Path, graph: &Value) -> PathBuf {
    let path = dir.join("graph.json");
    std::fs::write(&path, graph.to_string()).unwrap();
    path
}

/// A node's addresses for peers and for clients, which nobody else is given while the tests run.
pub fn free_addresses() -> [String; 2] {
    static GIVEN: Mutex<Vec<Ports>> = Mutex::new(vec![]);
    let ports = Ports::draw().next().unwrap();
    let addresses = [ports.peer(), ports.http()];
    GIVEN.lock().unwrap().push(ports);
    addresses
}

pub struct Cluster {
    cluster: LocalCluster,
    pub dir: TempDir,
}

impl Cluster {
    pub fn start(nodes: usize) -> Self {
        Self::of(WAVEFRONT.into(), nodes, Some(&diamond()), &[])
    }

    pub fn of(program: PathBuf, nodes: usize, graph: Option<&Value>, settings: &[&str]) -> Self {
        let settings = settings.iter().map(|setting| setting.to_string()).collect();
        Self::launch(program, nodes, |launch| {
            let graph = graph.map(|graph| write_graph(&launch.dir, graph));
            Launch { graph, settings, ..launch }
        })
    }

    pub fn launch(program: PathBuf, nodes: usize, adjust: impl FnOnce(Launch) -> Launch) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cluster = LocalCluster::start(adjust(Launch::new(program, dir.path(), nodes)));
        Self { cluster: cluster.unwrap(), dir }
    }

    pub fn node(&self, index: usize) -> Http {
        Http(self.nodes()[index].http.clone())
    }
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| std::thread::panicking()) {
            let log = std::fs::read_to_string(self.dir.path().join(format!("logs/{}.log", node.name)));
            eprintln!("--- {}\n{}", node.name, log.unwrap_or_default());
        }
    }
}

pub fn run(test: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { tokio::time::timeout(PATIENCE, test).await.expect("the test hangs") });
}

pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// A node's client address.
pub struct Http(pub String);

impl Http {
    /// Sends the request until an answer settles it, as the manual tells clients to.
    pub fn open(&self, method: &str, path: &str, header: (&str, &str), body: &str) -> (u16, BodyReader<'static>) {
        let config = Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(PATIENCE));
        let agent = Agent::from(config.build());
        eventually(path, || {
            let request = Request::builder().method(method).uri(format!("http://{}{path}", self.0));
            let response = agent.run(request.header(header.0, header.1).body(body).unwrap()).ok()?;
            let status = response.status().as_u16();
            (status < 500 && status != 429).then(|| (status, response.into_body().into_reader()))
        })
    }

    pub fn call(&self, method: &str, path: &str, body: &str) -> (u16, Value) {
        let (status, body) = self.open(method, path, ("content-type", "application/json"), body);
        (status, serde_json::from_reader(BufReader::new(body)).unwrap())
    }

    pub fn get(&self, path: &str) -> Value {
        let (status, body) = self.call("GET", path, "");
        assert_eq!(status, 200, "{path}: {body}");
        body
    }

    /// Starts again if the answer breaks off.
    pub fn download(&self, path: &str) -> Vec<u8> {
        eventually(path, || {
            let ((status, mut body), mut bytes) = (self.open("GET", path, ("accept", "*/*"), ""), vec![]);
            assert_eq!(status, 200);
            std::io::copy(&mut body, &mut bytes).ok().map(|_| bytes)
        })
    }

    pub fn values(&self, signals: &str) -> Value {
        self.get(&format!("/v1/read?signals={signals}"))["values"].take()
    }

    pub fn try_write(&self, seq: u64, updates: Value) -> (u16, Value) {
        self.call("POST", "/v1/write", &json!({"writer": "test", "seq": seq, "updates": updates}).to_string())
    }

    /// Returns the batch's wave.
    pub fn write(&self, seq: u64, source: &str, value: impl Into<Value>) -> u64 {
        let (status, body) = self.try_write(seq, json!([{"source": source, "value": value.into()}]));
        assert_eq!(status, 200, "{body}");
        body["wave"].as_u64().unwrap()
    }

    pub fn subscribe(&self, query: &str) -> Sink {
        self.subscribe_with(query, ("accept", "*/*"))
    }

    pub fn subscribe_with(&self, query: &str, header: (&str, &str)) -> Sink {
        let (status, body) = self.open("GET", &format!("/v1/subscribe?{query}"), header, "");
        assert_eq!(status, 200);
        Sink(BufReader::new(body).lines())
    }
}

pub struct Sink(Lines<BufReader<BodyReader<'static>>>);

impl Sink {
    /// The events of one frame that may come in parts. `None` if the stream breaks off.
    pub fn parts(&mut self) -> Option<Vec<Value>> {
        let (mut parts, mut id) = (Vec::<Value>::new(), None);
        while parts.last().is_none_or(|part| part["more"] == true) {
            assert_eq!(id, None, "only the last part has an id");
            while let line = self.0.next()?.ok()?
                && line.strip_prefix("data: ").map(|data| parts.extend(serde_json::from_str(data).ok())).is_none()
            {
                id = line.strip_prefix("id: ").map(str::to_owned).or(id);
            }
        }
        assert!(parts.iter().all(|part| Some(part["wave"].to_string()) == id));
        Some(parts)
    }

    pub fn frame(&mut self) -> Value {
        let mut field = |name| self.0.find_map(|line| Some(line.unwrap().strip_prefix(name)?.to_owned())).unwrap();
        let id = field("id: ");
        let frame: Value = serde_json::from_str(&field("data: ")).unwrap();
        assert_eq!(frame["wave"].to_string(), id);
        frame
    }
}
