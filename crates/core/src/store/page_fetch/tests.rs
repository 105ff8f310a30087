use super::*;
use crate::protocol::blob::Key;
use crate::protocol::state::Place;
use crate::protocol::stripe::ColdPlace;

const PAGE_BYTES: u32 = 32 << 10;

fn in_stripes(stripes: u32, pages_each: u32) -> Vec<ChunkEntry> {
    let place = |page: u32| ColdPlace {
        hash: u128::from(page).to_le_bytes(),
        stripe: StripeId { number: (page / pages_each).into(), ..StripeId::default() },
        stripe_len: pages_each * PAGE_BYTES,
        offset: page % pages_each * PAGE_BYTES,
        len: PAGE_BYTES,
    };
    (0..stripes * pages_each).map(|page| ChunkEntry::Cold(place(page))).collect()
}

fn directory_of(entries: &[ChunkEntry]) -> PageDirectory {
    let listing = DirectoryState::Read(entries.to_vec(), FxHashMap::default());
    PageDirectory { listing, ..PageDirectory::new(Home { states: vec![], wave: 0, owner: None }.into()) }
}

/// The round trips and bytes of a job that reads these pages of large stripes on a node without room for them.
fn cost_of<'a>(all: &[ChunkEntry], read: impl Iterator<Item = &'a ChunkEntry>) -> (usize, usize) {
    let (mut directory, mut ahead, mut whole, mut trips) = (directory_of(all), ReadAhead::default(), vec![], 0);
    for entry in read {
        if whole.contains(&entry.container()) {
            continue;
        }
        let (hash, home) = (u128::from_le_bytes(entry.hash().unwrap()), directory.home.clone());
        let (page, room) = (WantedPage { hash, len: entry.len(), home }, ahead.on_miss(0));
        let mut search =
            PageSearch { token: 0, page, room, was_alone: false, is_with_others: false, began_us: 0, fetch: None };
        let stripe = all.iter().filter(|it| it.container() == entry.container()).cloned().collect();
        if !search.begin(stripe, &mut directory).is_alone() {
            whole.push(entry.container());
            ahead.spent += entry.container_len() - entry.len();
        }
        trips += 1;
    }
    (trips, trips * PAGE_BYTES as usize + ahead.spent)
}

#[test]
fn a_job_without_room_on_disk_does_not_pay_a_round_trip_for_each_page() {
    let all = in_stripes(10, 32);
    let (trips, _) = cost_of(&all, all.iter());
    assert!(trips <= all.len() / 8, "{trips}");
}

#[test]
fn scattered_misses_fetch_little_else_and_never_more_than_a_job_holds() {
    let all = in_stripes(20, 256);
    assert_eq!(cost_of(&all, all.iter().take(20)), (20, 20 * PAGE_BYTES as usize));
    let (trips, bytes) = cost_of(&all, all.iter().step_by(10));
    assert!(bytes - trips * PAGE_BYTES as usize <= JOB_BYTES_MAX / 2);
}

#[test]
fn pages_of_small_blobs_come_together_and_apart_from_stripes() {
    let place = |number: u64| Place {
        hash: [number as u8; 16],
        blob: Key::for_state(1, number << 15),
        blob_len: 3000,
        offset: 0,
        len: 3000,
    };
    let all = [in_stripes(3, 1), (1..=40).map(|number| ChunkEntry::Page(place(number))).collect()].concat();
    let directory = directory_of(&all);
    assert_eq!([0, 20].map(|at| directory.small_containers_with(&all[at]).map(<[_]>::len)), [Some(3), Some(40)]);
}
