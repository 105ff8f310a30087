//! Tells the node when memory runs short, in time to refuse writes before the kernel ends the process.

use crate::mailbox::{Mailbox, Message};
use crate::process;
use crate::shares::READ_BUDGET;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};
use wavefront_core::{Input, Memory, MemoryUse, plan};

const GAUGE_EVERY: Duration = Duration::from_millis(250);
/// While memory is short. What is freed goes back only at a gauging, and an edit frees one cell after another.
const GAUGE_SHORT_EVERY: Duration = Duration::from_millis(20);
/// The leader hears of the use when it has changed by this part of the limit, and this often in case that was lost.
const TOLD_PART: u64 = 128;
const TELL_EVERY: Duration = Duration::from_secs(2);
/// Each level begins when less than this part of the memory is free, or less than this many bytes if that is smaller.
const RESERVES: [(Memory, u64, u64); 2] = [(Memory::Exhausted, 12, 2 << 30), (Memory::Low, 5, 8 << 30)];

/// One limit on the node's memory, in bytes.
#[derive(Clone, Copy)]
struct Room {
    total: u64,
    free: u64,
}

impl Room {
    fn reserve(self, (_, part, bytes_max): (Memory, u64, u64)) -> u64 {
        (self.total / part).min(bytes_max)
    }

    /// A level ends only with a quarter more than it began with, so that it does not flap.
    fn level(self, present: Memory) -> Memory {
        let is_under = |&start @ (level, ..): &(Memory, u64, u64)| {
            let reserve = self.reserve(start);
            self.free < reserve + if level <= present { reserve / 4 } else { 0 }
        };
        RESERVES.into_iter().find(is_under).map_or(Memory::Ample, |(level, ..)| level)
    }
}

/// Watches for as long as the node runs. `limit` is one on the process's own resident memory.
pub fn watch(mailbox: &Arc<Mailbox>, limit: Option<u64>) -> io::Result<()> {
    let (mailbox, mut present, mut told_total) = (Arc::downgrade(mailbox), Memory::Ample, None);
    let (idle, mut told) = (process::resident_bytes().unwrap_or(0), None::<(MemoryUse, Instant)>);
    mailbox.upgrade().into_iter().for_each(|it| it.send(Message::Input(Input::ReadBudget(READ_BUDGET.clone()))));
    let gauge = move || {
        while let Some(mailbox) = mailbox.upgrade() {
            let in_use = READ_BUDGET.in_use();
            let rooms = rooms(limit);
            // What the allocator keeps for later is no shortage.
            #[cfg(feature = "mimalloc")]
            let rooms =
                if READ_BUDGET.take_shortage() || rooms.iter().any(|room| room.level(Memory::Low) > Memory::Ample) {
                    crate::hoard::give_back();
                    self::rooms(limit)
                } else {
                    rooms
                };
            if let Some(total) = rooms.iter().map(|room| room.total).min() {
                if told_total.replace(total) != Some(total) {
                    mailbox.send(Message::Input(Input::MemoryLimit(total)));
                }
                let taken = process::resident_bytes().unwrap_or(0).saturating_sub(idle);
                let memory_use = memory_use(&rooms, taken, (total / TOLD_PART).max(1));
                READ_BUDGET.gauge(total as usize, memory_use.room.before_exhausted as usize + in_use);
                if told.is_none_or(|(known, when)| known.room != memory_use.room || when.elapsed() > TELL_EVERY) {
                    told = Some((memory_use, Instant::now()));
                    mailbox.send(Message::Input(Input::MemoryUse(memory_use)));
                }
            }
            let level = rooms.iter().map(|room| room.level(present)).max().unwrap_or_default();
            if std::mem::replace(&mut present, level) != level {
                mailbox.send(Message::Input(Input::Memory(level)));
            }
            drop(mailbox);
            std::thread::sleep(if level == Memory::Ample { GAUGE_EVERY } else { GAUGE_SHORT_EVERY });
        }
    };
    process::named("memory").spawn(gauge).map(drop)
}

fn rooms(limit: Option<u64>) -> Vec<Room> {
    let own = || Some(Room { total: limit?, free: limit?.saturating_sub(process::resident_bytes()?) });
    machine().into_iter().chain(control_groups()).chain(own()).collect()
}

/// The room is rounded down to whole steps.
fn memory_use(rooms: &[Room], taken: u64, step: u64) -> MemoryUse {
    let before = |start| rooms.iter().map(|room| room.free.saturating_sub(room.reserve(start))).min().unwrap_or(0);
    let [before_exhausted, before_low] = RESERVES.map(|start| before(start) / step * step);
    MemoryUse { taken, room: plan::MemoryRoom { before_low, before_exhausted } }
}

fn machine() -> Option<Room> {
    let kilobytes = fs::read_to_string("/proc/meminfo").ok()?;
    Some(Room { total: field(&kilobytes, "MemTotal:")? << 10, free: field(&kilobytes, "MemAvailable:")? << 10 })
}

/// Those of version 2 that the process is in, and that have a limit.
fn control_groups() -> Vec<Room> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/"));
    let room =
        |group: &Path| group_room(|file| fs::read_to_string(Path::new("/sys/fs/cgroup").join(group).join(file)).ok());
    own.into_iter().flat_map(|own| Path::new(own).ancestors()).filter_map(room).collect()
}

/// The kernel throttles a group at `memory.high`, and frees cached files, names and inodes on demand.
fn group_room(read: impl Fn(&str) -> Option<String>) -> Option<Room> {
    let number = |file| read(file)?.trim().parse::<u64>().ok();
    let total = ["memory.max", "memory.high"].into_iter().filter_map(number).min()?;
    let (used, stat) = (number("memory.current")?, read("memory.stat")?);
    let cached = ["active_file", "inactive_file", "slab_reclaimable"].into_iter().filter_map(|name| field(&stat, name));
    Some(Room { total, free: (total + cached.sum::<u64>()).saturating_sub(used) })
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_has_room_up_to_its_lower_limit_and_in_what_the_kernel_can_free() {
        let room = |max: &str, high: &str| {
            let stat = "anon 30\ninactive_file 1\nactive_file 2\nslab_reclaimable 7";
            let files = [("memory.max", max), ("memory.high", high), ("memory.current", "40"), ("memory.stat", stat)];
            let read = |file: &str| files.iter().find(|(name, _)| *name == file).map(|(_, text)| format!("{text}\n"));
            group_room(read).map(|room| (room.total, room.free))
        };
        assert_eq!(
            [room("100", "max"), room("100", "50"), room("max", "max")],
            [Some((100, 70)), Some((50, 20)), None]
        );
    }

    #[test]
    fn a_level_begins_in_good_time_and_does_not_flap() {
        let level = |free_mb: u64, present| Room { total: 4096 << 20, free: free_mb << 20 }.level(present);
        assert_eq!(
            [900, 800, 330].map(|free| level(free, Memory::Ample)),
            [Memory::Ample, Memory::Low, Memory::Exhausted]
        );
        assert_eq!(
            [400, 900, 1100].map(|free| level(free, Memory::Exhausted)),
            [Memory::Exhausted, Memory::Low, Memory::Ample]
        );
    }
}
