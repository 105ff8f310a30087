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
    /// The cluster's.
    roster: Option<Arc<Roster>>,
    wave: Wave,
    /// It has gone back to an image and has not voted since, so it counts against `old_images_max`.
    has_escaped: bool,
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
            members: vec![Member { standing, ..Member::newcomer(cx.profile.clone(), cx.incarnation, 0, 0) }],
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
        for machine in [self.machine.clone(), rebooted(&self.machine)] {
            let is_sound = is_believed(&machine);
            for (run, Machine { segments, .. }) in self.images.iter().enumerate() {
                let mut merged = machine.clone();
                merged.segments.extend(segments.clone());
                // Two runs on one image may write the same. Then nothing of this one is missing.
                let is_whole = segments.get(newest).is_some_and(|bytes| bytes.starts_with(records));
                let copy = Machine { segments: segments.clone(), ..machine.clone() };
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
fn a_folder_that_follows_an_empty_run_is_in_doubt_until_it_votes_or_its_anchor_is_removed() {
    for fate in [Fate::Replaced, Fate::Wiped] {
        let moved = Story::begun().then(fate, Reach::Waits).then(Fate::OldCopy(2), Reach::Waits);
        let restarted = moved.then(Fate::Killed, Reach::Waits).then(Fate::Rebooted, Reach::Hears);
        assert!(!is_believed(&restarted.machine));
        assert!(is_believed(&Machine { on_disk: vec![], ..rebooted(&restarted.machine) }));
        assert!(is_believed(&restarted.then(Fate::Killed, Reach::Votes).machine));
    }
}
