//! Messages hold messages, and decoding recurses. Without a bound, a few kilobytes would overflow the stack.

use serde::de::{Deserialize, Deserializer, Error};
use std::cell::Cell;

/// A relayed message on a detour is three deep.
const DEPTH_MAX: u32 = 32;

thread_local! {
    /// 0 between packets, since serde has no other way to carry it down.
    static DEPTH: Cell<u32> = const { Cell::new(0) };
}

pub fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<T, D::Error> {
    let depth = DEPTH.get();
    if depth == DEPTH_MAX {
        return Err(D::Error::custom("messages are nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(deserializer);
    DEPTH.set(depth);
    inner
}

#[cfg(test)]
mod tests {
    use crate::NodeId;
    use crate::wire::Message;

    #[test]
    fn messages_nested_without_end_are_refused() {
        let empty = crate::encode(&Message::Relayed { from: NodeId(1), serial: None, messages: vec![] });
        let around_one = [&empty[..empty.len() - 1], &[1]].concat();
        let decodes =
            |depth| postcard::from_bytes::<Message>(&[around_one.repeat(depth), empty.clone()].concat()).is_ok();
        assert!(!decodes(1_000_000) && decodes(8));
    }
}
