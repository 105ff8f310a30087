//! Every folder that a machine ever had, against every anchor that a short story of faults can leave it with.

use super::*;
use crate::types::roster::{Member, Standing};

/// How far a run gets. Each includes the one before.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Reach {
    Waits,
    /// It hears a leader, which has yet to notice it.
    Hears,
    /// It writes and deletes segments, and does not count yet.
    CatchesUp,
    Votes,
    /// It writes and deletes segments again.
    Works,
}

const REACHES: [Reach; 5] = [Reach::Waits, Reach::Hears, Reach::CatchesUp, Reach::Votes, Reach::Works];

/// What happens before a run. The numbers are those of earlier runs.
#[derive(Clone, Copy, Debug)]
enum Fate {
    Killed,
    Rebooted,
    Wiped,
    Replaced,
    OldCopy(usize),
    OldImage(usize),
}

#[derive(Clone, Default)]
struct Story {
    told: Vec<(Fate, Reach)>,
    machine: Machine,
    /// The machine after each run.
    images: Vec<Machine>,
    /// Likewise, [`Self::last_sound`].
    sound_before: Vec<Option<usize>>,
    /// The cluster's.
    roster: Option<Arc<Roster>>,
    wave: Wave,
    /// It has gone back to an image and has not voted since, so it counts against `old_images_max`.
    has_escaped: bool,
    /// The run after which it last had a sound folder, unless its anchors were lost since.
    last_sound: Option<usize>,
}

fn rebooted(machine: &Machine) -> Machine {
    Machine { in_memory: vec![], ..machine.clone() }
}

fn is_believed(machine: &Machine) -> bool {
    let (cx, store) = machine.start(99);
    !store.testimony(&cx).damaged
}

impl Story {
    /// A member that has restarted a few times.
    fn begun() -> Self {
        let story = Self::default().then(Fate::Replaced, Reach::Works).then(Fate::Killed, Reach::Works);
        story.then(Fate::Rebooted, Reach::Votes)
    }

    fn fates(&self) -> impl Iterator<Item = Fate> + use<> {
        let copies = (0..self.images.len()).flat_map(|run| [Fate::OldCopy(run), Fate::OldImage(run)]);
        [Fate::Killed, Fate::Rebooted, Fate::Wiped, Fate::Replaced].into_iter().chain(copies)
    }

    fn then(mut self, fate: Fate, reach: Reach) -> Self {
        self.told.push((fate, reach));
        self.has_escaped = (self.has_escaped || matches!(fate, Fate::OldImage(_))) && reach < Reach::Votes;
        self.machine = match fate {
            Fate::Killed => self.machine,
            Fate::Rebooted => rebooted(&self.machine),
            Fate::Wiped => Machine { segments: [].into(), ..rebooted(&self.machine) },
            Fate::Replaced => Machine { tail_waves: Some(2), ..Machine::default() },
            Fate::OldCopy(run) => Machine { segments: self.images[run].segments.clone(), ..rebooted(&self.machine) },
            Fate::OldImage(run) => rebooted(&self.images[run]),
        };
        let (mut cx, mut store) = self.machine.start(self.told.len() as u64);
        cx.settings.segment_bytes = 1;
        store.anchor_run();
        self.serve(&mut cx, &mut store);
        if let Some(roster) = self.roster.clone().filter(|_| reach >= Reach::Hears) {
            store.adopt(&mut cx, roster, self.wave);
            self.serve(&mut cx, &mut store);
        }
        for (step, standing) in [(Reach::CatchesUp, Standing::Returning), (Reach::Votes, Standing::Voter)] {
            if reach >= step {
                self.list(&mut cx, &mut store, standing);
            }
            if reach >= step && (reach, step) != (Reach::Votes, Reach::Votes) {
                self.work(&mut cx, &mut store);
            }
        }
        // No copy is from its last three seconds.
        cx.now.mono_us += 3_000_000;
        self.serve(&mut cx, &mut store);
        self.last_sound = match fate {
            _ if !store.testimony(&cx).damaged => Some(self.images.len()),
            Fate::Replaced => None,
            Fate::OldImage(run) => self.sound_before[run],
            _ => self.last_sound,
        };
        self.sound_before.push(self.last_sound);
        self.images.push(self.machine.clone());
        self
    }

    fn list(&mut self, cx: &mut Context, store: &mut Store, standing: Standing) {
        let count = self.roster.as_ref().map_or(0, |roster| roster.version.1 + 1);
        let roster = Arc::new(Roster {
            cluster: 1,
            version: (Term::default().next(1), count),
            chain: Default::default(),
            positions_since: 0,
            members: vec![Member {
                standing,
                ..Member::newcomer(cx.profile.clone(), cx.release.clone(), cx.incarnation, 0, 0)
            }],
            evicted: vec![],
            drained: vec![],
            is_before_drain_lists: false,
        });
        store.adopt(cx, self.roster.insert(roster).clone(), self.wave);
        self.serve(cx, store);
    }

    fn work(&mut self, cx: &mut Context, store: &mut Store) {
        for _ in 0..4 {
            self.wave += 1;
            self.machine.write(cx, store, self.wave);
            store.trim(cx, Marks { kept: store.checkpoint(), ..Marks::default() });
            self.serve(cx, store);
        }
    }

    /// No reboot harms an intact folder, however its anchor lags.
    fn serve(&mut self, cx: &mut Context, store: &mut Store) {
        self.machine.serve(cx, store);
        assert_eq!(is_believed(&rebooted(&self.machine)), !store.testimony(cx).damaged, "{:?}", self.told);
    }

    fn check_copies(&self) {
        let (newest, records) = self.machine.segments.last_key_value().unwrap();
        // Nothing rests on the runs since, so this folder is as good as the present one.
        let sound = self.last_sound.and_then(|run| self.images[run].segments.last_key_value());
        for machine in [self.machine.clone(), rebooted(&self.machine)] {
            let is_sound = is_believed(&machine);
            for (run, Machine { segments, .. }) in self.images.iter().enumerate() {
                let mut merged = machine.clone();
                merged.segments.extend(segments.clone());
                // Two runs on one image may write the same. Then nothing of this one is missing.
                let has = |(id, records): (_, &Vec<u8>)| segments.get(id).is_some_and(|it| it.starts_with(records));
                let is_whole = has((newest, records)) || sound.is_some_and(has);
                let copy = Machine { segments: segments.clone(), ..machine.clone() };
                assert!(self.last_sound != Some(run) || is_believed(&copy), "run {run}'s after {:?}", self.told);
                assert!(is_whole || !is_believed(&copy), "run {run}'s folder after {:?}", self.told);
                let is_harmless = is_sound && merged.segments.last_key_value() == Some((newest, records));
                let is_excused = is_whole || is_harmless || self.has_escaped;
                assert!(is_excused || !is_believed(&merged), "run {run}'s files over {:?}", self.told);
            }
        }
    }

    fn check_sequels(&self, runs: usize) {
        let reaches = if runs > 1 { &REACHES } else { &REACHES[..2] };
        for (fate, reach) in self.fates().flat_map(|fate| reaches.iter().map(move |&reach| (fate, reach))) {
            let story = self.clone().then(fate, reach);
            story.check_copies();
            if runs > 1 {
                story.check_sequels(runs - 1);
            }
        }
    }
}

#[test]
fn no_folder_is_believed_that_lacks_something_from_any_life_of_its_machine() {
    Story::begun().check_sequels(2);
}

#[test]
fn a_folder_that_has_been_on_another_machine_is_believed_on_its_return() {
    let home = Story::begun();
    let mut away = home.clone();
    (away.machine.in_memory, away.machine.on_disk) = Default::default();
    let Story { machine: Machine { segments, .. }, .. } = away.then(Fate::Rebooted, Reach::Works);
    assert!(segments.keys().next() > home.machine.segments.keys().last());
    assert!(is_believed(&Machine { segments, ..home.machine }));
}

#[test]
fn a_folder_that_comes_to_a_new_machine_after_an_empty_run_is_in_doubt_until_it_votes_or_its_anchor_is_removed() {
    let moved = Story::begun().then(Fate::Replaced, Reach::Waits).then(Fate::OldCopy(2), Reach::Waits);
    let restarted = moved.then(Fate::Killed, Reach::Waits).then(Fate::Rebooted, Reach::Hears);
    assert!(!is_believed(&restarted.machine));
    assert!(is_believed(&Machine { on_disk: vec![], ..rebooted(&restarted.machine) }));
    assert!(is_believed(&restarted.then(Fate::Killed, Reach::Votes).machine));
}

#[test]
fn a_volume_that_is_mounted_late_counts_as_after_a_reboot() {
    let home = Story::begun();
    let (before, _) = home.machine.start(98);
    let mut volumes = vec![];
    for reach in [Reach::Waits, Reach::Hears, Reach::CatchesUp] {
        let empty = home.clone().then(Fate::Wiped, reach).then(Fate::Killed, reach).then(Fate::Rebooted, reach);
        volumes.push(Machine { segments: home.machine.segments.clone(), ..empty.machine });
        // This volume has the anchor on disk too.
        let in_memory = home.clone().then(Fate::Replaced, reach).machine.in_memory;
        volumes.push(Machine { in_memory, ..home.machine.clone() });
    }
    for machine in volumes {
        let (cx, store) = machine.start(99);
        assert!(
            !store.testimony(&cx).damaged && cx.incarnation == 99 << 32 && !continues(before.incarnation, 99 << 32)
        );
    }
}

#[test]
fn an_image_that_the_anchor_in_memory_has_convicted_stays_convicted() {
    let Story { machine, images, .. } = Story::begun();
    let mut rolled_back = Machine { in_memory: machine.in_memory, ..images[0].clone() };
    let (mut cx, mut store) = rolled_back.start(98);
    store.anchor_run();
    rolled_back.serve(&mut cx, &mut store);
    assert!(!is_believed(&Machine { segments: images[0].segments.clone(), ..rebooted(&rolled_back) }));
}

#[test]
fn an_invitation_outlasts_reboots_but_not_the_loss_of_the_folder() {
    let invitation = crate::types::tie::Invitation { cluster: 1, wave: 0 };
    let mut machine = Machine::default();
    let restart = |machine: &mut Machine, is_invited: bool| {
        *machine = rebooted(machine);
        let (mut cx, mut store) = machine.start(machine.segments.len() as u64 + 1);
        store.anchor_run();
        if is_invited {
            store.accept_invitation(invitation);
        }
        machine.serve(&mut cx, &mut store);
        store.testimony(&cx).invitation
    };
    assert_eq!([true, false, false].map(|it| restart(&mut machine, it)), [Some(invitation); 3]);
    machine.segments.pop_last();
    assert_eq!([false, false].map(|it| restart(&mut machine, it)), [None; 2]);
}

#[test]
fn what_an_earlier_run_failed_to_sync_brings_back_no_old_roster() {
    let mut story = Story::begun();
    story.machine.fault = Some(DiskFault::Device);
    for (run, tries) in [(97, 20), (98, 5)] {
        let (mut cx, mut store) = story.machine.start(run);
        story.list(&mut cx, &mut store, Standing::Voter);
        for _ in 0..tries {
            cx.now.mono_us += 2 * TICK_US;
            story.machine.serve(&mut cx, &mut store);
        }
    }
    let mut machine = rebooted(&story.machine);
    machine.segments.append(&mut machine.unsynced);
    assert_eq!(machine.start(99).1.roster_version(), story.roster.unwrap().version);
}
