use super::*;
use crate::mailbox::testing::Reader;
use std::hint::black_box;
use std::sync::Barrier;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use watchdog::charged_us;
use wavefront_graph::guard::watched;

/// Work that is one reactor call. Its reports are dressed as inputs that a test can make.
struct Call(Box<dyn FnOnce() + Send>);

struct InReactor;

impl Work for Call {
    type Probe = InReactor;

    fn probe(&self) -> InReactor {
        InReactor
    }

    fn run(self) -> Input {
        self.0();
        Input::Appended(Ok(()))
    }
}

impl Probe for InReactor {
    fn stuck(&self, _: Sighting, cause: wavefront_graph::Stoppage) -> Input {
        Input::Appended(Err(wavefront_core::DiskError { fault: wavefront_core::DiskFault::Other, text: cause.into() }))
    }
}

fn call(body: impl FnOnce() + Send + 'static) -> Call {
    call_for(Activity::Run, body)
}

fn call_for(activity: Activity, body: impl FnOnce() + Send + 'static) -> Call {
    let body = || {
        body();
        Ok(())
    };
    Call(Box::new(move || watched(activity, body).unwrap()))
}

/// Watches, `step_us` apart, until a worker is lost. Returns the cause and the number of looks.
fn watch_until_stuck(workers: &mut Workers<Call>, step_us: Micros) -> (String, u64) {
    let mut inputs = vec![];
    for looks in 1..60_000 {
        workers.watch(looks * step_us, &mut inputs).unwrap();
        if let Some(Input::Appended(Err(cause))) = inputs.pop() {
            return (cause.text, looks);
        }
        thread::sleep(Duration::from_millis(1));
    }
    panic!("no worker was reported stuck");
}

#[test]
fn threads_are_started_only_for_jobs_that_overlap() {
    let mut reader = Reader::new();
    let mut workers = Workers::new(reader.mailbox.clone(), 3, NEVER);
    for _ in 0..100 {
        workers.submit(call(|| {}), 0).unwrap();
        reader.next_input();
    }
    assert_eq!(workers.workers.len(), 1);
    let together = Arc::new(Barrier::new(3));
    for together in vec![together; 9] {
        workers.submit(call(move || _ = together.wait()), 0).unwrap();
    }
    assert!((0..9).all(|_| matches!(reader.next_input(), Input::Appended(Ok(())))));
    assert_eq!(workers.workers.len(), 3);
}

#[test]
fn a_crash_costs_one_thread_and_not_the_process() {
    fn recurse(depth: u64) -> u64 {
        if black_box(depth) == u64::MAX { 0 } else { black_box(recurse(depth + 1)) + 1 }
    }
    let mut reader = Reader::new();
    let mut workers = Workers::new(reader.mailbox.clone(), 2, NEVER);
    for _ in 0..2 {
        workers.submit(call(|| _ = black_box(recurse(0))), 0).unwrap();
        assert!(watch_until_stuck(&mut workers, 0).0.contains("overflowed its stack"));
        workers.submit(call(|| std::process::abort()), 0).unwrap();
        assert!(watch_until_stuck(&mut workers, 0).0.contains("abort"));
    }
    workers.submit(call(|| {}), 0).unwrap();
    assert!(matches!(reader.next_input(), Input::Appended(Ok(()))));
}

#[test]
fn time_spent_waiting_for_a_processor_counts_a_quarter() {
    assert_eq!([0, 1, 60, 500].map(|ran_us| charged_us(100, ran_us)), [100, 25, 60, 100]);
}

#[test]
fn a_reactor_that_blocks_is_stopped() {
    let mut workers = Workers::new(Reader::new().mailbox.clone(), 2, 8 * WATCH_EVERY_US);
    workers.submit(call(|| thread::sleep(Duration::MAX)), 0).unwrap();
    assert!(watch_until_stuck(&mut workers, WATCH_EVERY_US).0.contains("more than 800 ms"));
}

#[test]
fn an_endless_reactor_is_stopped_and_a_paused_process_is_not_blamed() {
    static SPINS: AtomicU64 = AtomicU64::new(0);
    let reader = Reader::new();
    let mut workers = Workers::new(reader.mailbox.clone(), 2, 8 * WATCH_EVERY_US);
    workers.submit(call(|| while SPINS.fetch_add(1, SeqCst) < u64::MAX {}), 0).unwrap();
    let an_hour_us = 3_600_000_000;
    let (cause, looks) = watch_until_stuck(&mut workers, an_hour_us);
    assert!(cause.contains("more than 800 ms") && looks > 8, "{cause} after {looks} looks");
    let has_stopped = || {
        let before = SPINS.load(SeqCst);
        thread::sleep(Duration::from_millis(100));
        SPINS.load(SeqCst) == before
    };
    assert!((0..100).any(|_| has_stopped()));
}

#[test]
fn slow_saves_are_never_stopped_and_leave_threads_for_other_work() {
    let mut reader = Reader::new();
    let mut workers = Workers::new(reader.mailbox.clone(), 2, WATCH_EVERY_US);
    let (begun, freed) = (Arc::new(Barrier::new(3)), Arc::new(Barrier::new(3)));
    for (begun, freed) in vec![(begun.clone(), freed.clone()); 2] {
        workers.submit(call_for(Activity::State, move || _ = (begun.wait(), freed.wait())), 0).unwrap();
    }
    begun.wait();
    workers.submit(Call(Box::new(|| {})), 0).unwrap();
    let (mut inputs, an_hour) = (vec![], 36_000);
    (1..an_hour).for_each(|looks| workers.watch(looks * WATCH_EVERY_US, &mut inputs).unwrap());
    assert!(inputs.is_empty() && matches!(reader.next_input(), Input::Appended(Ok(()))));
    freed.wait();
    assert!((0..2).all(|_| matches!(reader.next_input(), Input::Appended(Ok(())))));
}

#[test]
fn a_wait_for_a_page_stops_no_reactor_and_holds_up_no_other_job() {
    let mut reader = Reader::new();
    let (mut workers, mut inputs) = (Workers::new(reader.mailbox.clone(), 2, 3 * WATCH_EVERY_US), vec![]);
    let together = Arc::new(Barrier::new(6));
    for together in vec![together.clone(); 5] {
        workers.submit(call(move || _ = aside(|| waiting(|| together.wait()))), 0).unwrap();
    }
    let mut looks = 1..;
    while looks.start < 100 || workers.workers.len() < 5 {
        workers.watch(looks.next().unwrap() * WATCH_EVERY_US, &mut inputs).unwrap();
        thread::sleep(Duration::from_millis(1));
        assert!(inputs.is_empty() && looks.start < 60_000);
    }
    together.wait();
    assert!((0..5).all(|_| matches!(reader.next_input(), Input::Appended(Ok(())))));
}

#[test]
fn an_endless_reactor_that_reads_pages_is_stopped_without_their_lock() {
    static LOCK: Mutex<()> = Mutex::new(());
    let mut workers = Workers::new(Reader::new().mailbox.clone(), 2, 3 * WATCH_EVERY_US);
    let read = || {
        let _held = LOCK.lock();
        thread::sleep(Duration::from_millis(5));
    };
    workers.submit(call(move || (0..u64::MAX).for_each(|_| aside(read))), 0).unwrap();
    watch_until_stuck(&mut workers, WATCH_EVERY_US);
    assert!(LOCK.try_lock_for(Duration::from_secs(60)).is_some());
}

/// Runs its jobs in place, and ends once `is_over` says so. Gives how many outcomes came back without the mailbox.
struct Script {
    jobs: Vec<Call>,
    done: usize,
    is_over: Box<dyn Fn() -> bool + Send>,
}

impl Turns for Script {
    type Work = Call;
    type End = usize;

    fn turn(&mut self) -> Option<usize> {
        (self.is_over)().then_some(self.done)
    }

    fn next_brief(&mut self) -> Option<Call> {
        self.jobs.pop()
    }

    fn on_done(&mut self, _: Input) {
        self.done += 1;
    }
}

#[test]
fn a_job_in_place_that_waits_for_the_node_does_not_stop_it() {
    let (mut reader, both) = (Reader::new(), Arc::new(Barrier::new(2)));
    let (own, ran) = (both.clone(), Arc::new(AtomicU64::new(0)));
    let brief = |ran: Arc<AtomicU64>| Call(Box::new(move || _ = ran.fetch_add(1, SeqCst)));
    let jobs = vec![brief(ran.clone()), Call(Box::new(move || _ = own.wait())), brief(ran.clone())];
    let is_over = Box::new(move || (both.wait(), true).1);
    let (_, done) = run_turns(Script { jobs, done: 0, is_over }, reader.mailbox.clone()).unwrap();
    assert!(done <= 2);
    (done..3).for_each(|_| drop(reader.next_input()));
    assert_eq!(ran.load(SeqCst), 2);
}
