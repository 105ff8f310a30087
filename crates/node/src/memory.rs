//! Tells the node when memory runs short, in time to refuse writes before the kernel ends the process.

use crate::mailbox::{Mailbox, Message};
use crate::process;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};
use wavefront_core::{Input, Memory};

const GAUGE_EVERY: Duration = Duration::from_millis(250);
/// Each level begins when less than this part of the memory is free, or less than this many bytes if that is smaller.
const RESERVES: [(Memory, u64, u64); 2] = [(Memory::Exhausted, 12, 2 << 30), (Memory::Low, 5, 8 << 30)];

/// One limit on the node's memory, in bytes.
#[derive(Clone, Copy)]
struct Room {
    total: u64,
    free: u64,
}

impl Room {
    /// A level ends only with a quarter more than it began with, so that it does not flap.
    fn level(self, present: Memory) -> Memory {
        let is_under = |&(level, part, bytes_max): &(Memory, u64, u64)| {
            let reserve = (self.total / part).min(bytes_max);
            self.free < reserve + if level <= present { reserve / 4 } else { 0 }
        };
        RESERVES.into_iter().find(is_under).map_or(Memory::Ample, |(level, ..)| level)
    }
}

/// Watches for as long as the node runs. `limit` is one on the process's own resident memory.
pub fn watch(mailbox: &Arc<Mailbox>, limit: Option<u64>) -> io::Result<()> {
    let (mailbox, mut present, mut told_total) = (Arc::downgrade(mailbox), Memory::Ample, None);
    let gauge = move || {
        while let Some(mailbox) = mailbox.upgrade() {
            let own = || Some(Room { total: limit?, free: limit?.saturating_sub(process::resident_bytes()?) });
            let rooms = Vec::from_iter(machine().into_iter().chain(control_groups()).chain(own()));
            if let Some(total) = rooms.iter().map(|room| room.total).min()
                && told_total.replace(total) != Some(total)
            {
                mailbox.send(Message::Input(Input::MemoryLimit(total)));
            }
            let level = rooms.iter().map(|room| room.level(present)).max().unwrap_or_default();
            if std::mem::replace(&mut present, level) != level {
                mailbox.send(Message::Input(Input::Memory(level)));
            }
            drop(mailbox);
            std::thread::sleep(GAUGE_EVERY);
        }
    };
    process::named("memory").spawn(gauge).map(drop)
}

fn machine() -> Option<Room> {
    let kilobytes = fs::read_to_string("/proc/meminfo").ok()?;
    Some(Room { total: field(&kilobytes, "MemTotal:")? << 10, free: field(&kilobytes, "MemAvailable:")? << 10 })
}

/// Those of version 2 that the process is in, and that have a limit. Cached files count as free.
fn control_groups() -> Vec<Room> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let own = groups.lines().find_map(|line| line.strip_prefix("0::/"));
    let room = |group: &Path| {
        let read = |file| fs::read_to_string(Path::new("/sys/fs/cgroup").join(group).join(file)).ok();
        let number = |file| read(file)?.trim().parse::<u64>().ok();
        let (total, used, stat) = (number("memory.max")?, number("memory.current")?, read("memory.stat")?);
        let cached = field(&stat, "active_file")? + field(&stat, "inactive_file")?;
        Some(Room { total, free: (total + cached).saturating_sub(used) })
    };
    own.into_iter().flat_map(|own| Path::new(own).ancestors()).filter_map(room).collect()
}

fn field(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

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
