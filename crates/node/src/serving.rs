//! The manners that HTTP and gRPC share: how long a client waits, what holds up no other, and how long a message is.

use std::time::Duration;
use wavefront_core::Refusal;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// Matching or printing more signals than this takes long enough to delay other connections.
pub const FEW_SIGNALS_MAX: usize = 5_000;
const MESSAGE_BYTES_MAX: usize = 2048;

pub async fn in_time<T>(answer: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let late = |_| Refusal::Unavailable(format!("the cluster gave no answer in {} s", ANSWER_TIMEOUT.as_secs()));
    tokio::time::timeout(ANSWER_TIMEOUT, answer).await.map_err(late)?
}

/// Does long work on another thread, where it does not hold up this thread's other connections.
pub async fn aside_if<T: Send + 'static>(is_long: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
    if !is_long {
        return work();
    }
    tokio::task::spawn_blocking(work).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// An error's message may quote the request, which may be huge.
pub fn abridged(mut message: String) -> String {
    message.truncate(message.floor_char_boundary(MESSAGE_BYTES_MAX));
    message
}
