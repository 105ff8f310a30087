//! Generators on other machines. Each connects to the benchmark, gets its share of the traffic, and sends back receipts.
//!
//! The machines' clocks need not agree: the benchmark reads each part's clock over the connection, to within half of the
//! shortest round trip, and names the start on that clock.

use super::load::{self, Lane, Load, Played, Sending};
use super::national::{Job, Loaders, SentHistory};
use super::receipts::Receipts;
use super::{STALL_MAX, join, micros_since};
use crate::operator::Remote;
use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};
use wavefront_graph::Kinds;
use wavefront_workload::national::Step;
use wavefront_workload::{Schedule, Targets, Traffic};

const GREETING: &[u8; 16] = b"wavefront part 1";
const GREETING_WITHIN: Duration = Duration::from_secs(5);
/// For the benchmark to listen, and for its parts to come.
const MEETING_MAX: Duration = Duration::from_secs(600);
const MEETING_POLL: Duration = Duration::from_millis(50);
const MESSAGE_BYTES_MAX: usize = 256 << 20;
const CLOCK_READINGS: usize = 8;
/// For the start to reach every part.
pub const LEAD: Duration = Duration::from_millis(500);

#[derive(Clone, Serialize, Deserialize)]
pub enum Brief {
    Traffic {
        /// As in a traffic file.
        traffic: String,
        targets: Targets,
        graph_number: u64,
        sending: Sending,
    },
    National(Job),
}

#[derive(Serialize, Deserialize)]
enum ToPart {
    ReadClock,
    Start { clock_us: u64, unix_ms: u64 },
    Load(Step),
    End,
}

#[derive(Serialize, Deserialize)]
enum FromPart {
    Clock { clock_us: u64 },
    Receipts { lane: usize, receipts: Receipts },
    Done(Box<Played>),
    Loading,
    Loaded(SentHistory),
    Failed(String),
}

/// A part that is ready, as the benchmark sees it.
pub struct Part {
    stream: TcpStream,
    address: SocketAddr,
    /// One moment, on this machine's clock and on the part's.
    clock: (Instant, u64),
    pub clock_error: Duration,
}

pub fn listen(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).with_context(|| format!("cannot listen for parts on {address}"))
}

/// Returns once all parts have come and are connected to the cluster.
pub fn gather(listener: &TcpListener, wanted: usize, brief: &Brief) -> Result<Vec<Part>> {
    let give_up_at = Instant::now() + MEETING_MAX;
    eprintln!("waiting for {wanted} parts on {}", listener.local_addr()?);
    listener.set_nonblocking(true)?;
    std::thread::scope(|scope| {
        let mut coming = Vec::new();
        while coming.len() < wanted {
            ensure!(Instant::now() < give_up_at, "only {} of {wanted} parts came", coming.len());
            match listener.accept().map(|(stream, address)| (is_part(&stream), stream, address)) {
                Ok((true, stream, address)) => {
                    let number = coming.len();
                    let welcome = move || Part::welcome(stream, address, number, brief);
                    coming.push(scope.spawn(move || welcome().with_context(|| format!("the part at {address}"))));
                }
                _ => std::thread::sleep(MEETING_POLL),
            }
        }
        coming.into_iter().map(|thread| join(thread.join())).collect()
    })
}

fn is_part(mut stream: &TcpStream) -> bool {
    let mut greeting = [0; GREETING.len()];
    stream.set_read_timeout(Some(GREETING_WITHIN)).and_then(|()| stream.read_exact(&mut greeting)).is_ok()
        && greeting == *GREETING
}

impl Part {
    fn welcome(stream: TcpStream, address: SocketAddr, number: usize, brief: &Brief) -> Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(2 * STALL_MAX))?;
        send(&stream, &(number, brief))?;
        let mut part = Self { stream, address, clock: (Instant::now(), 0), clock_error: Duration::MAX };
        for _ in 0..CLOCK_READINGS {
            let asked_at = Instant::now();
            send(&part.stream, &ToPart::ReadClock)?;
            let FromPart::Clock { clock_us } = part.receive()? else { bail!("it spoke out of turn") };
            let one_way = asked_at.elapsed() / 2;
            if one_way < part.clock_error {
                (part.clock, part.clock_error) = ((asked_at + one_way, clock_us), one_way);
            }
        }
        Ok(part)
    }

    /// Has the part play its share, and passes on the receipts of each of its threads.
    pub fn play(self, start: Instant, unix_ms: u64, lanes: Vec<Sender<Receipts>>) -> Result<Played> {
        let play = || {
            send(&self.stream, &ToPart::Start { clock_us: self.clock.1 + micros_since(self.clock.0, start), unix_ms })?;
            loop {
                match self.receive()? {
                    FromPart::Receipts { lane, receipts } if lane < lanes.len() => _ = lanes[lane].send(receipts),
                    FromPart::Done(played) => return Ok(*played),
                    _ => bail!("it spoke out of turn"),
                }
            }
        };
        play().with_context(|| format!("the part at {}", self.address))
    }

    /// Has the part send its share of one step of the national load.
    pub fn load(&self, step: Step) -> Result<SentHistory> {
        let load = || {
            send(&self.stream, &ToPart::Load(step))?;
            loop {
                match self.receive()? {
                    FromPart::Loading => {}
                    FromPart::Loaded(sent) => return Ok(sent),
                    _ => bail!("it spoke out of turn"),
                }
            }
        };
        load().with_context(|| format!("the part at {}", self.address))
    }

    /// Tells a part that the national load is over.
    pub fn dismiss(self) -> Result<()> {
        send(&self.stream, &ToPart::End)
    }

    fn receive(&self) -> Result<FromPart> {
        match receive(&self.stream)? {
            FromPart::Failed(cause) => bail!(cause),
            message => Ok(message),
        }
    }
}

/// Plays a share of the traffic of the benchmark that listens at `benchmark`, against the cluster of `nodes`.
/// A share of the national load has no figures of its own.
pub fn take_part(benchmark: &str, nodes: &[Remote], kinds: &Kinds) -> Result<Option<Played>> {
    wavefront_node::raise_open_file_limit();
    let give_up_at = Instant::now() + MEETING_MAX;
    let mut stream = loop {
        match TcpStream::connect(benchmark) {
            Err(error) if error.kind() != std::io::ErrorKind::InvalidInput && Instant::now() < give_up_at => {
                std::thread::sleep(MEETING_POLL * 4);
            }
            outcome => break outcome.with_context(|| format!("no benchmark listens at {benchmark}"))?,
        }
    };
    stream.set_nodelay(true)?;
    stream.write_all(GREETING)?;
    let outcome = play_share(&stream, nodes, kinds);
    let last_word = match &outcome {
        Ok(None) => return outcome,
        Ok(Some(played)) => FromPart::Done(Box::new(played.clone())),
        Err(error) => FromPart::Failed(format!("{error:#}")),
    };
    let told = send(&stream, &last_word);
    outcome.and_then(|played| told.map(|()| played))
}

fn play_share(stream: &TcpStream, nodes: &[Remote], kinds: &Kinds) -> Result<Option<Played>> {
    let (entry, addresses): (_, Vec<_>) = (nodes[0].clone(), nodes.iter().map(|node| node.http.clone()).collect());
    match receive(stream)? {
        (number, Brief::National(job)) => {
            load_share(stream, &Loaders::new(job, number, &entry, &addresses, kinds)?).map(|()| None)
        }
        (number, Brief::Traffic { traffic, targets, graph_number, sending }) => {
            let schedule = Schedule::aimed(&serde_json::from_str::<Traffic>(&traffic)?, &targets)?;
            play_traffic(stream, &Arc::new(Load::new(schedule, graph_number, sending, entry, addresses)), number)
                .map(Some)
        }
    }
}

/// Meanwhile it tells the time since `origin`.
fn next_order(stream: &TcpStream, origin: Instant) -> Result<ToPart> {
    loop {
        match receive(stream)? {
            ToPart::ReadClock => send(stream, &FromPart::Clock { clock_us: micros_since(origin, Instant::now()) })?,
            order => return Ok(order),
        }
    }
}

fn load_share(stream: &TcpStream, loaders: &Loaders) -> Result<()> {
    while let ToPart::Load(step) = next_order(stream, Instant::now())? {
        let (outbox, outcome) = mpsc::channel();
        let sent = std::thread::scope(|scope| {
            scope.spawn(move || outbox.send(loaders.play(step, &|_| {})));
            loop {
                match outcome.recv_timeout(STALL_MAX) {
                    Err(RecvTimeoutError::Timeout) => send(stream, &FromPart::Loading)?,
                    sent => return sent?,
                }
            }
        });
        send(stream, &FromPart::Loaded(sent?))?;
    }
    Ok(())
}

fn play_traffic(stream: &TcpStream, load: &Arc<Load>, number: usize) -> Result<Played> {
    let (lanes, origin) = (Lane::on_grpc(load, number)?, Instant::now());
    let ToPart::Start { clock_us, unix_ms } = next_order(stream, origin)? else {
        bail!("the benchmark spoke out of turn")
    };
    load.schedule.start_at(unix_ms);
    let start = origin + Duration::from_micros(clock_us);
    let (outbox, messages) = mpsc::channel();
    let lanes = lanes.into_iter().enumerate().map(move |(lane, thread)| {
        let outbox = outbox.clone();
        (thread, move |receipts| outbox.send(FromPart::Receipts { lane, receipts }).is_ok())
    });
    std::thread::scope(|scope| {
        let playing = scope.spawn(move || load::play(lanes, start));
        let sent = messages.into_iter().try_for_each(|message| send(stream, &message));
        sent.and(join(playing.join()))
    })
}

fn send(mut stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    let body = postcard::to_stdvec(message)?;
    let framed = [&(body.len() as u32).to_le_bytes()[..], &body].concat();
    stream.write_all(&framed).context("the connection between the benchmark and its part broke")
}

fn receive<T: DeserializeOwned>(mut stream: &TcpStream) -> Result<T> {
    let mut read = |len: usize| {
        ensure!(len <= MESSAGE_BYTES_MAX, "the other side is not a Wavefront benchmark");
        let mut bytes = vec![0; len];
        stream.read_exact(&mut bytes).context("the connection between the benchmark and its part broke")?;
        Ok(bytes)
    };
    let len = u32::from_le_bytes(read(4)?[..].try_into()?);
    postcard::from_bytes(&read(len as usize)?).context("the benchmark and its part must be the same program")
}
