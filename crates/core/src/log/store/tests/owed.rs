//! What a disk that is short of room deletes, and what it still takes.

use super::*;
use crate::protocol::message::DiskReport;
use std::cmp::Ordering;

const RESERVE: u64 = 16 << 10;

fn unowed_through(wave: Wave) -> DiskGrant {
    DiskGrant { unowed_through: wave, ..DiskGrant::default() }
}

/// Other programs have taken all that was free.
fn full_machine() -> Machine {
    let machine = Machine::with_history();
    Machine { room: Some(machine.bytes()), reserve: RESERVE, ..machine }
}

impl Machine {
    fn has(&mut self, cx: &mut Context, store: &mut Store, wave: Wave) -> bool {
        self.fetch(cx, store, wave) > Some(0)
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write(u64),
    /// The sink commits this many more waves.
    Commit(u64),
    /// The leader sends a heartbeat, which says whether the reserve may be used.
    Send(bool),
    /// Any that was ever sent arrives.
    Deliver(prop::sample::Index),
    /// Other programs leave it so many percent of what it holds.
    Resize(u64),
    Refuse(bool),
    Pass(u64),
    Crash,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        (1..200u64).prop_map(Step::Write),
        (1..800u64).prop_map(Step::Commit),
        any::<bool>().prop_map(Step::Send),
        any::<prop::sample::Index>().prop_map(Step::Deliver),
        (100..130u64).prop_map(Step::Resize),
        any::<bool>().prop_map(Step::Refuse),
        (1..15 * SECOND).prop_map(Step::Pass),
        Just(Step::Crash),
    ];
    prop::collection::vec(step, 1..30)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..crate::types::seeded_cases() })]

    #[test]
    fn no_lack_of_room_takes_what_a_sink_is_owed_and_its_commit_always_makes_room(steps in steps()) {
        let mut machine = Machine { tail_waves: Some(10), reserve: RESERVE, ..Machine::default() };
        machine.run(1, 2000);
        let ((mut cx, mut store), mut sent) = (machine.start(2), vec![]);
        let (mut position, mut last, mut run) = (100, 2000, 2);
        for step in steps {
            match step {
                Step::Write(waves) => (0..waves).for_each(|_| {
                    last += 1;
                    machine.write(&mut cx, &mut store, last);
                }),
                Step::Commit(waves) => position = (position + waves).min(2000),
                Step::Send(may_use_reserve) => {
                    let time = (Term::default(), sent.len() as u64);
                    sent.push((time, DiskGrant { may_use_reserve, ..unowed_through(position) }));
                    store.on_grant(&cx, time, sent[sent.len() - 1].1);
                }
                Step::Deliver(_) if sent.is_empty() => {}
                Step::Deliver(index) => store.on_grant(&cx, index.get(&sent).0, index.get(&sent).1),
                Step::Resize(percent) => machine.room = Some(machine.bytes() * percent / 100),
                Step::Refuse(is_on) => machine.fault = is_on.then_some(DiskFault::NoSpace),
                Step::Pass(ticks) => machine.pass(&mut cx, &mut store, ticks),
                Step::Crash => {
                    run += 1;
                    (cx, store) = machine.start(run);
                    store.promise(store.promised().next(1));
                }
            }
        }
        machine.fault = None;
        let (mut cx, mut store) = machine.start(run + 1);
        for wave in (position + 1..=2000).step_by(17) {
            prop_assert!(machine.has(&mut cx, &mut store, wave), "wave {wave} is gone, and the sink is at {position}");
        }
        machine.grant = Some(unowed_through(Wave::MAX));
        machine.pass(&mut cx, &mut store, 2 * SECOND);
        machine.write(&mut cx, &mut store, last + 1);
        prop_assert!(machine.has(&mut cx, &mut store, last + 1) && !store.is_full());
    }
}

#[test]
fn a_node_that_starts_on_a_full_disk_keeps_its_promise_and_deletes_only_what_a_leader_allows() {
    let mut machine = full_machine();
    let (mut cx, mut store) = machine.start(2);
    store.promise(Term::default().next(1));
    machine.pass(&mut cx, &mut store, 1);
    assert!(store.synced.promised == store.promised());
    for (grant, first_kept) in [(None, 1), (Some(0), 1), (Some(300), 301)] {
        machine.grant = grant.map(unowed_through);
        machine.pass(&mut cx, &mut store, 30 * SECOND);
        assert!(machine.has(&mut cx, &mut store, first_kept));
        assert_eq!(machine.has(&mut cx, &mut store, 1), first_kept == 1);
    }
}

/// It has deleted its oldest waves for lack of room. Gives the last of those too.
fn machine_that_has_shed() -> (Machine, Wave) {
    let mut machine = Machine { grant: Some(unowed_through(Wave::MAX)), ..Machine::with_history() };
    machine.room = Some(machine.bytes() / 5 * 6);
    let (mut cx, mut store) = machine.start(2);
    for wave in 5001.. {
        machine.write(&mut cx, &mut store, wave);
        machine.pass(&mut cx, &mut store, 1);
        if store.budget.dropped_through() > 500 {
            break;
        }
    }
    (machine, store.budget.dropped_through())
}

#[test]
fn a_restart_tells_its_own_deletions_from_a_loss() {
    let (machine, dropped) = machine_that_has_shed();
    let restart = |mut machine: Machine| {
        let (mut cx, mut store) = machine.start(3);
        store.trim(&mut cx, Marks::default());
        machine.serve(&mut cx, &mut store);
        machine.pass(&mut cx, &mut store, SECOND);
        store.gap(0).is_some_and(|(_, last)| last >= dropped)
    };
    let mut harmed = machine.clone();
    harmed.segments.remove(machine.segments.keys().nth(machine.segments.len() / 2).unwrap());
    let owing = Machine { grant: Some(unowed_through(0)), ..machine.clone() };
    let grown = Machine { room: machine.room.map(|room| room / 2 * 3), ..machine.clone() };
    assert_eq!([machine, harmed, owing, grown].map(restart), [false, true, true, true]);
}

#[test]
fn a_first_commit_ends_all_earlier_grants_in_whatever_order_they_come() {
    let sent = |sent_us| (Term::default(), sent_us);
    for order in [Ordering::Less, Ordering::Equal] {
        let mut machine = full_machine();
        let (mut cx, mut store) = machine.start(2);
        store.on_grant(&cx, sent(5), unowed_through(0));
        store.on_grant(&cx, sent(if order.is_eq() { 5 } else { 4 }), unowed_through(4000));
        machine.pass(&mut cx, &mut store, SECOND / 2);
        assert!(machine.has(&mut cx, &mut store, 1));
    }
}

#[test]
fn a_node_that_is_out_of_touch_acts_on_no_old_grant() {
    let mut machine = Machine { grant: Some(unowed_through(4000)), ..Machine::with_history() };
    let (mut cx, mut store) = machine.start(2);
    machine.pass(&mut cx, &mut store, 1);
    machine.grant = None;
    machine.pass(&mut cx, &mut store, 2 * SECOND);
    machine.room = Some(machine.bytes());
    machine.pass(&mut cx, &mut store, 30 * SECOND);
    assert!(machine.has(&mut cx, &mut store, 1));
}

#[test]
fn blocks_take_the_reserve_only_on_the_leaders_word_and_leave_room_for_an_election() {
    let (mut machine, mut reports) = (full_machine(), Vec::<(bool, DiskReport)>::new());
    let (mut cx, mut store) = machine.start(2);
    for wave in 5001..5400 {
        machine.grant = Some(DiskGrant { may_use_reserve: wave > 5010, ..unowed_through(0) });
        machine.pass(&mut cx, &mut store, 3);
        machine.write(&mut cx, &mut store, wave);
        reports.push((machine.has(&mut cx, &mut store, wave), store.disk_report(&cx)));
    }
    let mut phases =
        Vec::from_iter(reports.iter().map(|(is_taken, disk)| (*is_taken, disk.is_full, disk.is_reserve_low)));
    phases.dedup();
    assert_eq!(phases, [(false, true, false), (true, true, false), (true, true, true), (false, true, true)]);
    store.promise(Term::default().next(1));
    machine.pass(&mut cx, &mut store, 3);
    assert!(store.synced.promised == store.promised() && machine.has(&mut cx, &mut store, 1));
}

#[test]
fn a_sinks_history_goes_only_once_the_setting_is_exceeded() {
    for (percent, share, is_kept) in [(101, Some(0), true), (80, Some(0), false), (80, Some(7), true), (80, None, true)]
    {
        let mut machine = Machine::with_history();
        let state_bytes = share.map(|percent| machine.bytes() * percent / 100);
        machine.grant = Some(DiskGrant { state_bytes, ..unowed_through(0) });
        let (mut cx, mut store) = machine.start(2);
        cx.settings.history_disk_bytes = Some(machine.bytes() * percent / 100);
        machine.pass(&mut cx, &mut store, SECOND);
        assert_eq!([machine.has(&mut cx, &mut store, 1), store.disk_report(&cx).exceeded_through == 0], [is_kept; 2]);
    }
}

#[test]
fn a_refill_does_not_take_the_room_of_what_is_owed() {
    let mut machine = Machine { grant: Some(unowed_through(0)), ..Machine::with_history() };
    let all = machine.bytes();
    machine.room = Some(all / 4 * 5);
    let (mut cx, mut store) = machine.start(2);
    machine.write(&mut cx, &mut store, 5001);
    for tick in 0..30 * SECOND {
        machine.pass(&mut cx, &mut store, 1);
        let old = (1..=50).map(|wave| fragment(50 * (tick % 90) + wave)).collect();
        store.accept_refill(&cx, old, vec![]);
        machine.serve(&mut cx, &mut store);
    }
    assert!(machine.bytes() > all && store.has_room(&cx));
    assert_eq!(store.disk_report(&cx).dropped_through, 0);
}

#[test]
fn a_block_that_comes_again_is_stored_again_only_for_another_ballot() {
    let mut machine = Machine { tail_waves: Some(10), ..Machine::default() };
    let (mut cx, mut store) = machine.start(1);
    let block = Fragment { bytes: vec![7; 1000].into(), ..fragment(1) };
    let later = Fragment { ballot: crate::protocol::block::samples::block(1, 2, 1).origin, ..block.clone() };
    store.promise(later.ballot);
    let copies = [(block.clone(), 1), (block, 2), (later, 3)].map(|(fragment, attempt)| {
        store.accept(fragment, attempt);
        assert_eq!(store.queued_acks.len(), 1);
        machine.serve(&mut cx, &mut store);
        machine.bytes() / 1000
    });
    assert_eq!(copies, [1, 1, 2]);
}
