//! The threads that serve clients. Writers, sinks and reads each have their own, so that none waits behind another's crowd.
//!
//! Each thread has a runtime of its own, so no request wakes a second thread. A connection begins on a writers' thread,
//! and moves with all its tasks when its requests show what it is for.

use crate::process::{lower_priority, named, spawn_vital};
use crate::shares::{Place, Pool};
use parking_lot::Mutex;
use std::cell::Cell;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime;
use tokio::sync::Notify;

/// A node with this many subscriptions gives further ones a low priority. The first few are as urgent as the waves.
const CROWD: u32 = 256;
const NICENESS: i32 = 5;

thread_local! {
    /// The number of the lane that this thread is.
    static OWN_LANE: Cell<usize> = const { Cell::new(0) };
}

/// A connection that is used for several belongs to the last in this order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Use {
    Reads,
    Crowd,
    Sinks,
    Writes,
}

impl Use {
    /// `sinks` counts the node's subscriptions.
    pub fn of(path: &str, sinks: u32) -> Option<Self> {
        match path.rsplit_once('/')? {
            ("/v1", "read" | "series" | "explain" | "alarms" | "signals" | "signal")
            | (_, "Read" | "ReadInParts" | "ReadSeries") => Some(Self::Reads),
            ("/v1", "subscribe") | (_, "Subscribe") => Some(if sinks < CROWD { Self::Sinks } else { Self::Crowd }),
            ("/v1", "write") | (_, "Write") => Some(Self::Writes),
            _ => None,
        }
    }
}

/// One thread. Each connection on it holds a reference.
pub struct Lane {
    number: usize,
    pub runtime: runtime::Handle,
}

pub struct Lanes {
    by_use: Mutex<[Vec<Arc<Lane>>; 4]>,
    threads_max: usize,
    /// The connections of holders other than admins, and those that are used only to read or to subscribe.
    callers: Arc<Pool>,
    readers: Arc<Pool>,
    seats: AtomicUsize,
}

impl Lanes {
    /// Each use gets up to `threads_max`.
    pub fn new(threads_max: usize, connections_max: usize, readers_max: usize) -> Arc<Self> {
        let ((by_use, seats), [callers, readers]) = (Default::default(), [connections_max, readers_max].map(Pool::new));
        Arc::new(Self { by_use, threads_max, callers, readers, seats })
    }

    pub fn connections(&self) -> usize {
        self.seats.load(Relaxed)
    }

    /// The least busy lane for this use. Another starts when all have a connection.
    pub fn pick(&self, purpose: Use) -> io::Result<Arc<Lane>> {
        let mut by_use = self.by_use.lock();
        let (number, first) =
            (1 + by_use.iter().map(Vec::len).sum::<usize>(), by_use[Use::Writes as usize].first().cloned());
        let lanes = &mut by_use[purpose as usize];
        let is_taken = |lane: &Arc<Lane>| Arc::strong_count(lane) > 1 + usize::from(lane.number == 1);
        if lanes.is_empty() || (lanes.len() < self.threads_max && lanes.iter().all(is_taken)) {
            match Lane::start(number, purpose, first.as_deref()) {
                Ok(lane) => lanes.push(lane.into()),
                Err(error) if lanes.is_empty() => return Err(error),
                Err(error) => tracing::warn!(%error, "cannot start another thread for clients"),
            }
        }
        drop(first);
        Ok(lanes.iter().min_by_key(|lane| Arc::strong_count(lane)).expect("there is one now").clone())
    }

    pub fn seat(self: &Arc<Self>) -> io::Result<Seat> {
        let lane = self.pick(Use::Writes)?;
        self.seats.fetch_add(1, Relaxed);
        Ok(Seat(Arc::new(SeatState {
            lanes: self.clone(),
            number: lane.number.into(),
            place: Mutex::new((None, lane)),
            shares: Mutex::default(),
            unseated: Notify::new(),
        })))
    }
}

impl Lane {
    /// A thread inherits its priority and cannot raise it. So the first lane starts the others.
    fn start(number: usize, purpose: Use, first: Option<&Self>) -> io::Result<Self> {
        let name = ["reads", "crowd", "sinks", "clients"][purpose as usize];
        let mut builder = runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().thread_name(format!("{name}-aside")).max_blocking_threads(2).build()?;
        let lane = Self { number, runtime: runtime.handle().clone() };
        let run = move || {
            OWN_LANE.set(number);
            lower_priority(if purpose < Use::Sinks { NICENESS } else { 0 });
            runtime.block_on(std::future::pending())
        };
        let spawn = move || spawn_vital(named(name), run).map(drop);
        match first.filter(|_| OWN_LANE.get() != 1) {
            // Its connections would wait for ever, and the cluster gets over a dead node sooner.
            Some(first) => drop(first.runtime.spawn(async { spawn().unwrap_or_else(|_| std::process::exit(101)) })),
            None => spawn()?,
        }
        Ok(lane)
    }
}

/// One connection's place. It runs the connection's tasks.
#[derive(Clone)]
pub struct Seat(Arc<SeatState>);

struct SeatState {
    lanes: Arc<Lanes>,
    place: Mutex<(Option<Use>, Arc<Lane>)>,
    /// That lane's, which each poll compares with its thread's.
    number: AtomicUsize,
    /// Among the callers, and among the readers.
    shares: Mutex<[Option<Place>; 2]>,
    unseated: Notify,
}

fn is_reader(purpose: Option<Use>) -> bool {
    purpose.is_some_and(|purpose| purpose < Use::Writes)
}

impl Drop for SeatState {
    fn drop(&mut self) {
        self.lanes.seats.fetch_sub(1, Relaxed);
    }
}

impl Seat {
    /// Notes a request. Returns false if its holder, or readers like it, have all the connections that they may.
    pub fn note(&self, purpose: Option<Use>, holder: Option<&str>) -> bool {
        let SeatState { lanes, place, number, shares, unseated } = &*self.0;
        let (mut place, [caller, reader]) = (place.lock(), &mut *shares.lock());
        if caller.is_none() && holder.is_some() {
            *caller = lanes.callers.take(holder);
            if caller.is_none() {
                unseated.notify_one();
                return false;
            }
        }
        let Some(new) = purpose.filter(|_| purpose > place.0) else { return true };
        *reader = if is_reader(purpose) { reader.take().or_else(|| lanes.readers.take(holder)) } else { None };
        if is_reader(purpose) && reader.is_none() {
            return false;
        }
        let stays = place.0.is_none() && new == Use::Writes;
        place.0 = purpose;
        if !stays && let Ok(lane) = lanes.pick(new) {
            number.store(lane.number, Relaxed);
            place.1 = lane;
        }
        true
    }

    /// Returns once its holder was found to have too many connections.
    pub async fn unseated(&self) {
        self.0.unseated.notified().await;
    }

    fn is_here(&self) -> bool {
        self.0.number.load(Relaxed) == OWN_LANE.get()
    }

    fn run(self, task: Pin<Box<dyn Future<Output = ()> + Send>>) {
        let (runtime, mut task) = (self.0.place.lock().1.runtime.clone(), Some(task));
        runtime.spawn(std::future::poll_fn(move |context| {
            let is_done = self.is_here() && task.as_mut().is_none_or(|task| task.as_mut().poll(context).is_ready());
            if !is_done && self.is_here() {
                return Poll::Pending;
            }
            task.take().filter(|_| !is_done).into_iter().for_each(|task| self.clone().run(task));
            Poll::Ready(())
        }));
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Seat {
    fn execute(&self, task: F) {
        self.clone().run(Box::pin(task));
    }
}

/// A socket that is watched by the thread that last used it.
pub struct Roaming {
    stream: Option<TcpStream>,
    lane: usize,
}

impl Roaming {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), lane: OWN_LANE.get() }
    }

    fn here(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if std::mem::replace(&mut self.lane, OWN_LANE.get()) != self.lane
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Roaming {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.here()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Roaming {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.here()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.here()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.here()?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_leave_connections_for_writers() {
        let lanes = Lanes::new(1, 9, 1);
        let [first, second] = [(); 2].map(|()| lanes.seat().unwrap());
        assert!(first.note(Use::of("/v1/read", 0), None) && first.note(Use::of("/v1/subscribe", 0), None));
        assert!(!second.note(Use::of("/v1/read", 0), None));
        assert!(second.note(Use::of("/v1/write", 0), None) && second.note(Use::of("/v1/read", 0), None));
        drop(first);
        assert!(lanes.seat().unwrap().note(Use::of("/v1/read", 0), None));
    }

    #[test]
    fn one_holder_leaves_connections_for_the_others() {
        for (path, share) in [("/v1/status", 70), ("/v1/read", 35)] {
            let lanes = Lanes::new(1, 80, 40);
            let connect = |holder| Some(lanes.seat().unwrap()).filter(|it| it.note(Use::of(path, 0), Some(holder)));
            let mut taken = Vec::from_iter((0..80).filter_map(|_| connect("kiosk")));
            assert!(taken.len() == share && connect("billing").is_some(), "{}", taken.len());
            taken.pop();
            assert!(connect("kiosk").is_some());
        }
    }

    #[test]
    fn a_connection_s_tasks_move_with_it() {
        let (seat, (names, heard)) = (Lanes::new(1, 9, 1).seat().unwrap(), std::sync::mpsc::channel());
        seat.clone().run(Box::pin(async move {
            for purpose in [Use::Reads, Use::Sinks, Use::Reads, Use::Writes] {
                seat.note(Some(purpose), None);
                tokio::task::yield_now().await;
                names.send(std::thread::current().name().unwrap().to_owned()).unwrap();
            }
        }));
        assert_eq!(heard.iter().collect::<Vec<_>>(), ["reads", "sinks", "sinks", "clients"]);
    }
}
