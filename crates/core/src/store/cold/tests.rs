//! A cold store with one file.

use super::*;

const SEAT: Seat = (7, 0);

struct Rig {
    cx: Context,
    cold: ColdStore,
    content: Bytes,
}

impl Rig {
    fn new() -> Self {
        let coding = Coding { name: StripeId::default(), id: StripeId::default(), k: 1, len: 5 };
        let content = StripeFragment::cut(SEAT.0, coding, b"pages", &[SEAT.1]).remove(0);
        let (mut cx, mut cold) = (Context::for_tests(), ColdStore::default());
        cold.on_listed(&mut cx, [(StripeFragment::open(&content).unwrap().file_name(), content.len() as u64)].into());
        Self { cx, cold, content }
    }

    /// Gives whether the audit is then over, and whether the file is held and present.
    fn audit(&mut self, read: Result<Bytes, DiskFault>) -> [bool; 3] {
        let Self { cx, cold, .. } = self;
        assert!(cold.begin_audit() && !cold.is_audited());
        cold.scrub(cx);
        cold.on_read(cx, *cold.reads.first_key_value().unwrap().0, vec![read]);
        let listing = cold.listing(cx, SEAT);
        [cold.is_audited(), !listing.held.is_empty(), !listing.present.is_empty()]
    }
}

#[test]
fn rot_counts_as_a_loss_and_a_failure_that_may_pass_does_not() {
    let mut rig = Rig::new();
    assert_eq!(rig.audit(Err(DiskFault::Other)), [false, true, true]);
    assert_eq!(rig.audit(Err(DiskFault::Device)), [true, false, true]);
    assert_eq!(rig.audit(Ok("rot".into())), [true, false, false]);
    assert_eq!(rig.audit(Ok(rig.content.clone())), [true; 3]);
    rig.audit(Err(DiskFault::Device));
    rig.cx.now.mono_us += 2 * GIVEN_UP_US;
    assert_eq!(rig.audit(Err(DiskFault::Device)), [true, false, false]);
}

#[test]
fn a_restore_that_begins_again_gets_the_room_of_the_last_try() {
    let Rig { cx, mut cold, .. } = Rig::new();
    for (cluster, doomed) in [(SEAT.0, 0), (SEAT.0 + 1, 1)] {
        cold.on_founder(cx.me, (cluster, 0));
        assert_eq!(cold.to_delete.len(), doomed);
    }
}
