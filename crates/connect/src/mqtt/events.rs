//! What a connection brings. It counts as broken when no byte comes from one ping to the next.
//!
//! The library would want the ping's answer by then, which on a slow link waits behind a long message.

use super::prompt::PromptStream;
use anyhow::{Result, ensure};
use rumqttc::{AsyncClient, Event, EventLoop, MqttOptions, Outgoing, Packet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub struct Events {
    pub library: EventLoop,
    has_heard: Arc<AtomicBool>,
}

impl Events {
    pub fn new(mut options: MqttOptions) -> Result<(AsyncClient, Self)> {
        let has_heard = Arc::<AtomicBool>::default();
        let hears = has_heard.clone();
        options.set_socket_connector(move |host, network| PromptStream::connect(host, network, hears.clone()));
        // What is queued is bounded by the unsaved messages, or by a run of frames.
        let (client, library) = AsyncClient::builder(options).unbounded().try_build()?;
        Ok((client, Self { library, has_heard }))
    }

    pub async fn poll(&mut self) -> Result<Event> {
        let event = self.library.poll().await?;
        if matches!(event, Event::Outgoing(Outgoing::PingReq)) {
            ensure!(self.has_heard.swap(false, Relaxed), "the broker has sent nothing since the last ping");
            self.library.state.handle_incoming_packet(Packet::PingResp)?;
        }
        Ok(event)
    }
}
