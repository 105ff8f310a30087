//! MQTT 5, with QoS 1 both ways.
//!
//! Each connection has a client of its own. Packet numbers are reused, so an acknowledgement that outlived its
//! connection could settle a message that is not saved.

mod copies;
mod doubts;
mod events;
mod input;
mod output;
mod prompt;
mod properties;
mod retained;
mod run;

pub use input::input;
pub use output::output;

use crate::config::Config;
use anyhow::{Result, bail};
use events::Events;
use rumqttc::{AsyncClient, ConnAck, Event, MqttOptions, Packet, TlsConfiguration, Transport};

/// The broker holds further messages back while this many are not acknowledged.
const UNSAVED_MESSAGES_MAX: u16 = 16_384;
/// Of a message's bookkeeping in memory, or of a packet's header.
const OVERHEAD_BYTES: usize = 256;
/// The library walks tables of this size at each write.
const PUBLISHED_IN_FLIGHT_MAX: u16 = 256;
const KEEP_ALIVE_S: u16 = 15;

struct Connection {
    client: AsyncClient,
    events: Events,
    accepted: ConnAck,
}

fn options(config: &Config, direction: &str) -> Result<MqttOptions> {
    let mut options = MqttOptions::new(format!("wavefront-{}-{direction}", config.name), config.servers()?[0]);
    options.set_keep_alive(KEEP_ALIVE_S).set_max_request_batch(UNSAVED_MESSAGES_MAX.into());
    options.set_outgoing_inflight_upper_limit(PUBLISHED_IN_FLIGHT_MAX);
    let mut network = options.network_options();
    network.set_tcp_nodelay(true);
    options.set_network_options(network);
    if let Some(username) = &config.username {
        options.set_credentials(username, config.password()?.unwrap_or_default());
    }
    if let Some(tls) = &config.tls {
        let tls = TlsConfiguration::Rustls(crate::tls::client_config(tls)?.into());
        options.set_transport(Transport::tls_with_config(tls));
    }
    Ok(options)
}

impl Connection {
    async fn open(options: MqttOptions) -> Result<Self> {
        let (client, mut events) = Events::new(options)?;
        loop {
            if let Event::Incoming(packet) = events.poll().await? {
                let Packet::ConnAck(accepted) = packet else { bail!("the broker began with {packet:?}") };
                // It has done its job, and the library would copy the session for it at each acknowledgement.
                events.library.options.clear_session_store();
                return Ok(Self { client, events, accepted });
            }
        }
    }
}
