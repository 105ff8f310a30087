//! A frame with its encodings, each made once for all readers that get it.

use crate::serving::{FEW_SIGNALS_MAX, aside_if};
use crate::shares::Place;
use bytes::Bytes;
use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use wavefront_core::{Frame, Snapshot, Wave};

const FEW_BYTES_MAX: usize = 256 << 10;

static ALL_BYTES: AtomicUsize = AtomicUsize::new(0);

pub struct SharedFrame {
    frame: OnceLock<Arc<Frame>>,
    /// What the frame is made from, by the first reader that looks at it.
    snapshot: Option<Box<Snapshot>>,
    pub(crate) weight_bytes: usize,
    /// Of its places in its readers' queues.
    queued_bytes: usize,
    /// In the shares of its readers' holders.
    places: Option<Arc<[Place]>>,
    pub(crate) has_error: OnceLock<bool>,
    pub(crate) json: OnceLock<Bytes>,
    pub(crate) server_sent_event: OnceLock<Bytes>,
    pub(crate) protobuf: OnceLock<Bytes>,
}

impl From<Arc<Frame>> for SharedFrame {
    fn from(frame: Arc<Frame>) -> Self {
        Self::new(frame.weight_bytes(), frame.into(), None)
    }
}

impl From<Snapshot> for SharedFrame {
    fn from(snapshot: Snapshot) -> Self {
        Self::new(snapshot.weight_bytes, OnceLock::new(), Some(snapshot.into()))
    }
}

impl SharedFrame {
    fn new(frame_bytes: usize, frame: OnceLock<Arc<Frame>>, snapshot: Option<Box<Snapshot>>) -> Self {
        let (weight_bytes, [json, server_sent_event, protobuf]) = (size_of::<Self>() + frame_bytes, Default::default());
        ALL_BYTES.fetch_add(weight_bytes, Relaxed);
        Self {
            frame,
            snapshot,
            weight_bytes,
            queued_bytes: 0,
            places: None,
            has_error: OnceLock::new(),
            json,
            server_sent_event,
            protobuf,
        }
    }

    pub(crate) fn held_in(mut self, places: Vec<Place>) -> Self {
        self.places = (!places.is_empty()).then(|| places.into());
        self
    }

    /// Some of its values, which count as it does.
    pub(crate) fn cut_to(&self, frame: Frame) -> Arc<Self> {
        let mut cut = Self::from(Arc::new(frame));
        cut.places = self.places.clone().filter(|_| cut.weight_bytes > crate::shares::LIGHT_BYTES_MAX);
        cut.into()
    }

    pub(crate) fn queued(mut self, bytes: usize) -> Arc<Self> {
        self.queued_bytes += bytes;
        ALL_BYTES.fetch_add(bytes, Relaxed);
        self.into()
    }

    /// Of all that wait for a reader.
    pub(crate) fn all_bytes() -> usize {
        ALL_BYTES.load(Relaxed)
    }

    /// Unlike the field, this does not unpack a snapshot.
    pub(crate) fn wave(&self) -> Wave {
        self.snapshot.as_ref().map_or_else(|| self.deref().wave, |snapshot| snapshot.wave)
    }

    /// Unpacks a snapshot where that holds up no other client.
    pub(crate) async fn unpacked(self: Arc<Self>) -> Arc<Self> {
        let is_long =
            self.frame.get().is_none() && self.snapshot.as_ref().is_some_and(|it| it.values > FEW_SIGNALS_MAX);
        aside_if(is_long, move || {
            self.frame();
            self
        })
        .await
    }

    /// Whether encoding it would hold up other clients.
    pub(crate) fn is_long(&self) -> bool {
        self.values.len() > FEW_SIGNALS_MAX || self.frame().weight_bytes() > FEW_BYTES_MAX
    }

    fn frame(&self) -> &Frame {
        self.frame.get_or_init(|| self.snapshot.as_ref().expect("it has a frame or a snapshot").frame())
    }
}

impl Drop for SharedFrame {
    fn drop(&mut self) {
        ALL_BYTES.fetch_sub(self.weight_bytes + self.queued_bytes, Relaxed);
    }
}

impl Deref for SharedFrame {
    type Target = Frame;

    fn deref(&self) -> &Frame {
        self.frame()
    }
}
