//! The node's thread: hand in every input that is ready, flush once, carry out the outputs, sleep.

use crate::access::LatestTls;
use crate::clock::{Alarm, Clock};
use crate::disk::{Anchors, Disk, Folder};
use crate::mailbox::{Mailbox, Message};
use crate::metrics::Tap;
use crate::pages::Pages;
use crate::peers::{Identity, Peers};
use crate::readers::Readers;
use crate::requests::Requests;
use crate::stalls::{Phase, Stalls};
use crate::workers::{Turns, Workers, run_turns};
use crate::{Error, Handle, LinkDelay, process};
use mio::{Events, Poll, Token, Waker};
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use wavefront_core::{Config, Event, Input, Job, Level, Micros, Node, Now, Output, ToHub};

/// The mailbox and the alarm. They only end a poll. All other tokens belong to [`Peers`].
const WAKE: Token = Token(usize::MAX);
/// How long the clients' threads get to send the last answers of a node that halts.
const HALT_GRACE: Duration = Duration::from_millis(200);
/// The brief jobs of one turn are expected to take this long at most. Any further ones go to workers.
const BRIEF_US_MAX: Micros = 500;
/// Packets wait this long at most for those that brief jobs will add.
const HOLD_US_MAX: Micros = 300;

/// What a turn fills and empties.
struct Buffers {
    events: Events,
    messages: Vec<Message>,
    inputs: Vec<Input>,
    outputs: Vec<Output>,
}

pub struct Driver {
    node: Node,
    clock: Clock,
    poll: Poll,
    alarm: Alarm,
    mailbox: Arc<Mailbox>,
    handle: Handle,
    peers: Peers,
    disk: Disk,
    pages: Pages,
    workers: Workers<(Job, Pages)>,
    /// These need no watchdog.
    urgent_workers: Workers<(Job, Pages)>,
    background_workers: Workers<(Job, Pages)>,
    /// For this thread, between two turns, and what came of them.
    brief: VecDeque<Job>,
    done: Vec<Input>,
    /// Since when turns have had brief jobs without a write to the sockets.
    held_us: Option<Micros>,
    node_deadline: Micros,
    buffers: Option<Buffers>,
    requests: Requests,
    readers: Arc<Readers>,
    for_readers: Vec<ToHub>,
    tap: Tap,
    stalls: Stalls,
    #[cfg(feature = "mimalloc")]
    hoard: crate::hoard::Hoard,
    halt: Option<Result<(), String>>,
    is_stopping: bool,
}

impl Driver {
    pub fn new(
        node: Node,
        config: &Config,
        clock: Clock,
        (folder, anchors): (Folder, Anchors),
        listener: TcpListener,
        tls: Option<LatestTls>,
        link_delay: Option<LinkDelay>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let mailbox = Arc::new(Mailbox::new(Waker::new(poll.registry(), WAKE)?));
        let reactor_timeout_us = config.settings.reactor_timeout_ms.saturating_mul(1_000);
        crate::guard_authors_code(config.settings.reactor_timeout_ms);
        let identity = Identity::new(&config.profile.address, &config.join);
        let readers = Readers::start(mailbox.clone())?;
        crate::memory::watch(&mailbox, config.settings.memory_bytes)?;
        folder.pages.limit_to(config.settings.page_disk_bytes.unwrap_or(u64::MAX));
        Ok(Self {
            pages: Pages::new(config.settings.page_memory_bytes, folder.pages.clone(), mailbox.clone()),
            node,
            #[cfg(feature = "mimalloc")]
            hoard: crate::hoard::Hoard::new(config.settings.huge_pages, clock.mono_us()),
            clock,
            alarm: Alarm::new(poll.registry(), WAKE)?,
            handle: Handle::new(mailbox.clone(), readers.clone()),
            peers: Peers::new(identity, listener, poll.registry(), mailbox.clone(), tls, link_delay)?,
            disk: Disk::new(folder, anchors, mailbox.clone())?,
            workers: Workers::new(mailbox.clone(), process::cores(), reactor_timeout_us),
            urgent_workers: Workers::new(mailbox.clone(), process::cores(), reactor_timeout_us),
            background_workers: Workers::new(mailbox.clone(), process::cores(), reactor_timeout_us).in_background(),
            brief: VecDeque::new(),
            done: vec![],
            held_us: None,
            node_deadline: 0,
            buffers: None,
            requests: Requests::default(),
            readers,
            for_readers: vec![],
            tap: Tap::default(),
            stalls: Stalls::default(),
            halt: None,
            is_stopping: false,
            poll,
            mailbox,
        })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    pub fn mailbox(&self) -> Arc<Mailbox> {
        self.mailbox.clone()
    }

    pub fn run(self) -> Result<(), Error> {
        let mailbox = self.mailbox.clone();
        let (driver, outcome) = run_turns(self, mailbox).map_err(Error::System)?;
        let outcome = outcome.map_err(Error::System)?;
        driver.handle.has_left.send_replace(outcome.is_ok());
        std::thread::sleep(HALT_GRACE);
        outcome.map_err(Error::Halted)
    }

    fn take_turn(&mut self, Buffers { events, messages, inputs, outputs }: &mut Buffers) -> io::Result<()> {
        let watch_at = self.workers.deadline().min(self.background_workers.deadline());
        let is_sequel = !self.done.is_empty() || self.held_us.is_some();
        let deadline = if is_sequel { 0 } else { watch_at.min(self.node_deadline).min(self.peers.deadline()) };
        self.wait(events, deadline)?;
        self.stalls.begin(self.clock, deadline);

        inputs.append(&mut self.done);
        self.mailbox.take(messages);
        let now = self.clock.now();
        // First, so that a connection that comes back is read before it is lent again.
        for message in messages.drain(..) {
            self.on_message(message, now, inputs);
        }
        for event in events.iter().filter(|event| event.token() != WAKE) {
            self.peers.on_event(event, now.mono_us);
        }
        self.peers.receive(now.mono_us, inputs);
        #[cfg(feature = "mimalloc")]
        self.hoard.observe(inputs, now.mono_us);
        self.workers.watch(now.mono_us, inputs)?;
        self.background_workers.watch(now.mono_us, inputs)?;

        if !inputs.is_empty() || self.node_deadline <= now.mono_us {
            // The process may have been stopped since. An input must not seem to have come before it did.
            let now = self.clock.now();
            self.stalls.end(Phase::Reading, now.mono_us);
            inputs.iter().for_each(|input| self.tap.on_input(input, now.mono_us));
            inputs.drain(..).for_each(|input| self.node.handle(now, input));
            let now = self.clock.now();
            self.stalls.end(Phase::Handling, now.mono_us);
            self.node_deadline = self.node.flush(now, outputs);
            self.stalls.end(Phase::Flushing, self.clock.mono_us());
        }
        self.carry_out(outputs, is_sequel)?;
        if let Some(stall) = self.stalls.finish(self.clock.mono_us()) {
            tracing::info!(event = %"node_stalled", "{stall}");
        }
        if self.is_stopping && self.node.term_led().is_none() {
            crate::stop::end();
        }
        Ok(())
    }

    fn wait(&mut self, events: &mut Events, deadline: Micros) -> io::Result<()> {
        let now = self.clock.mono_us();
        let may_sleep = now < deadline && self.mailbox.try_sleep();
        if may_sleep {
            self.alarm.ring_by(deadline, now)?;
        }
        match self.poll.poll(events, (!may_sleep).then_some(Duration::ZERO)) {
            // A process that was stopped and continued. It must see what came meanwhile before it judges any silence.
            Err(error) if error.kind() == ErrorKind::Interrupted => self.wait(events, deadline),
            outcome => outcome,
        }
    }

    fn on_message(&mut self, message: Message, now: Now, inputs: &mut Vec<Input>) {
        match message {
            Message::Input(input) => inputs.push(input),
            Message::Request { id, request, recipient } => {
                if self.requests.open(id, recipient) {
                    inputs.push(Input::Request { id, request });
                }
            }
            Message::Cancel(id) => {
                if self.requests.close(id).is_some() {
                    inputs.push(Input::Cancel(id));
                }
            }
            Message::Stop => {
                self.is_stopping = true;
                inputs.push(Input::Stop);
            }
            Message::Status(asker) => drop(asker.send(self.node.status(now))),
            Message::Written(loan) => self.peers.on_written(*loan, now.mono_us),
            Message::Resolved { peer, addresses } => self.peers.on_resolved(peer, addresses, now.mono_us),
        }
    }

    /// Starts the disk and the workers first, so that they run while this thread writes to sockets. Clients come last.
    fn carry_out(&mut self, outputs: &mut Vec<Output>, is_sequel: bool) -> io::Result<()> {
        let (now, mut brief_us) = (self.clock.mono_us(), 0);
        self.handle.set_cluster(self.node.cluster_id());
        self.handle.has_leader.store(self.node.has_leader(), Relaxed);
        self.handle.set_holding(self.node.is_holding());
        self.peers.follow_roster(self.node.cluster_id(), |node| self.node.is_member(node), now);
        for output in outputs.drain(..) {
            self.tap.on_output(&output, now);
            match output {
                Output::Send { to, address, class, parts } => self.peers.queue(to, address, class, parts),
                Output::Redial(peer) => self.peers.redial(peer, now),
                Output::FeelPulse(peer) => self.done.extend(self.peers.feel_pulse(peer)),
                Output::Disk(operation) => self.disk.submit(operation)?,
                Output::Work(job) if job.is_urgent() => self.urgent_workers.submit((job, self.pages.clone()), now)?,
                Output::Work(job) if job.brief_us().is_some_and(|own_us| brief_us + own_us <= BRIEF_US_MAX) => {
                    brief_us += job.brief_us().unwrap_or(0);
                    self.brief.push_back(job);
                }
                Output::Work(job) if job.is_background() => {
                    self.background_workers.submit((job, self.pages.clone()), now)?
                }
                Output::Work(job) => self.workers.submit((job, self.pages.clone()), now)?,
                Output::Pages { token, pages } => self.pages.on_fetched(token, pages),
                Output::Reply { id, reply } => self.requests.queue(id, reply),
                Output::ToHub(notice) => self.for_readers.push(notice),
                Output::Program(program) => {
                    // The hub has it first, so that no reader brings it a program that it does not know.
                    self.readers.pass_on(&mut self.for_readers);
                    self.handle.set_program(program);
                }
                Output::Event(event) => log(&event),
                Output::Halt(outcome) => self.halt = Some(outcome),
            }
        }
        // What came from outside is passed on at once.
        let may_hold = is_sequel && !self.brief.is_empty() && self.halt.is_none() && !self.is_stopping;
        if !may_hold || now + brief_us > *self.held_us.get_or_insert(now) + HOLD_US_MAX {
            let (writes, took) = self.peers.send(now);
            self.node.note_writes(writes, took.as_micros() as Micros);
            self.held_us = None;
        }
        self.readers.pass_on(&mut self.for_readers);
        self.requests.deliver();
        Ok(())
    }
}

impl Turns for Driver {
    type Work = (Job, Pages);
    type End = io::Result<Result<(), String>>;

    fn turn(&mut self) -> Option<Self::End> {
        let new = || Buffers { events: Events::with_capacity(1024), messages: vec![], inputs: vec![], outputs: vec![] };
        let mut buffers = self.buffers.take().unwrap_or_else(new);
        let outcome = self.take_turn(&mut buffers);
        self.buffers = Some(buffers);
        outcome.map(|()| self.halt.take()).transpose()
    }

    fn next_brief(&mut self) -> Option<Self::Work> {
        Some((self.brief.pop_front()?, self.pages.clone()))
    }

    fn on_done(&mut self, done: Input) {
        self.done.push(done);
    }
}

fn log(Event { name, level, detail }: &Event) {
    match level {
        Level::Debug => tracing::debug!(event = %name, "{detail}"),
        Level::Info => tracing::info!(event = %name, "{detail}"),
        Level::Warn => tracing::warn!(event = %name, "{detail}"),
    }
}
