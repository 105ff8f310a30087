//! Tells a writer on a slow link that its message is arriving. It cannot know: a tunnel may have taken all of it.

use axum::body::Body;
use axum::extract::Request;
use http_body_util::BodyExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use wavefront_proto::ARRIVALS_KEY;

const TELL_EVERY: Duration = Duration::from_millis(50);

/// The default is for a stream that has not asked, and is never told.
#[derive(Clone, Default)]
pub struct Arrivals {
    has_part: Arc<AtomicBool>,
    told_at: Option<Instant>,
    pub is_asked_for: bool,
}

pub async fn watch(mut request: Request) -> Request {
    if !request.headers().contains_key(ARRIVALS_KEY) {
        return request;
    }
    let arrivals = Arrivals { is_asked_for: true, ..Arrivals::default() };
    request.extensions_mut().insert(arrivals.clone());
    let note = move |frame| {
        arrivals.has_part.store(true, Relaxed);
        frame
    };
    request.map(|body| Body::new(body.map_frame(note)))
}

impl Arrivals {
    pub fn handle_whole_message(&self) {
        self.has_part.store(false, Relaxed);
    }

    pub fn poll_tell(&mut self) -> bool {
        let is_due = self.has_part.swap(false, Relaxed) && self.told_at.is_none_or(|at| at.elapsed() >= TELL_EVERY);
        self.told_at = is_due.then(Instant::now).or(self.told_at);
        is_due
    }
}
