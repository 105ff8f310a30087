//! When writes are refused for want of room. What merely is on its way may be large. But once the oldest of it has
//! waited long, it is a queue, which more writes would only lengthen. A wait for a new leader is no such queue.

use crate::context::Context;
use crate::types::Micros;
use crate::types::timeout::{BEHIND, Timeout};
use crate::types::window::Window;

/// A place takes as much as has lately got through it, but within this range.
const BYTES: (usize, usize) = (4 << 20, BYTES_MAX);
pub const BYTES_MAX: usize = 16 << 20;

/// About a thousand updates.
const SMALL_BYTES_MAX: usize = 8 << 10;

/// Each size of batch has its own room wherever writes wait, so that a backlog leaves live updates their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, enum_map::Enum)]
pub enum Size {
    Small,
    Large,
}

pub type BySize<T> = enum_map::EnumMap<Size, T>;

impl Size {
    pub fn of(batch_bytes: usize) -> Self {
        if batch_bytes <= SMALL_BYTES_MAX { Self::Small } else { Self::Large }
    }

    /// Those that travel together go by the first.
    pub fn of_batches(entries: &[u8]) -> Self {
        Self::of(crate::program::batch::entries(entries).next().map_or(0, |entry| entry.whole.len()))
    }
}

/// A node puts the name of a token's holder and a colon before the names of its writers. Admins' writers have none.
pub fn holder_of(writer: &[u8]) -> &[u8] {
    &writer[..writer.iter().position(|&byte| byte == b':').unwrap_or(0)]
}

/// A place where writes wait.
pub struct Gate {
    /// What has waited longer than this is in a queue.
    patience: Timeout,
    /// A queue here may hold the setting `queue_bytes`, divided by this.
    divisor: usize,
    event: &'static str,
}

impl Gate {
    pub const GATEWAY: Self = Self { patience: Timeout::urgent(300_000), divisor: 1, event: "refused_at_gateway" };
    /// A gateway's way to one shard, which may have stopped answering.
    pub const LINE: Self = Self { patience: Timeout::urgent(600_000), divisor: 32, event: "refused_for_shard" };
    /// Each byte that a primary takes is sent some twenty times.
    pub const PRIMARY: Self = Self { patience: Timeout::urgent(300_000), divisor: 4, event: "refused_at_head" };

    pub fn is_queued(&self, cx: &Context, waited_us: Micros) -> bool {
        waited_us.min(cx.since(cx.holds_until_us)) > cx.allow(self.patience)
    }

    /// Whether there is room beside these bytes, of which the oldest have waited that long.
    pub fn admits(&self, cx: &mut Context, bytes: usize, waited_us: Micros) -> bool {
        self.admits_within(cx, bytes, waited_us, BYTES_MAX)
    }

    /// So an overload makes a steady queue, and not one that grows until all is refused and then runs dry.
    pub fn admits_beside(&self, cx: &mut Context, bytes: usize, waited_us: Micros, passed: &Window) -> bool {
        let held_bytes = if cx.is_holding() { passed.bytes_before_gap(cx.allow(BEHIND)) } else { 0 };
        self.admits_within(cx, bytes, waited_us, passed.bytes(cx.mono_us()).max(held_bytes).clamp(BYTES.0, BYTES.1))
    }

    pub fn admits_within(&self, cx: &mut Context, bytes: usize, waited_us: Micros, bytes_max: usize) -> bool {
        let queue_bytes = bytes_max.min(cx.settings.queue_bytes / self.divisor);
        let has_room = bytes <= if self.is_queued(cx, waited_us) { queue_bytes } else { bytes_max };
        if !has_room {
            cx.debug(self.event, String::new());
        }
        has_room
    }
}
