//! MQTT 5, with QoS 1 both ways.
//!
//! Each connection has a client of its own. Packet numbers are reused, so an acknowledgement that outlived its
//! connection could settle a message that is not saved.

use crate::Connector;
use crate::change::changes;
use crate::config::{Config, Out};
use crate::feed::{Feed, Start};
use crate::ingest::Ingest;
use crate::message::Message;
use crate::retry::{Lost, reconnecting};
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::ready;
use rumqttc::{
    AckMode, AsyncClient, ConnAck, Event, EventLoop, ManualAck, MqttOptions, Packet, PersistedAckMode,
    PersistedSession, PublishOptions, QoS, RetainForwardRule, SessionStore, SessionStoreKey, SubscribeFilterInput,
    SubscribeReasonCode, TlsConfiguration, Transport,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use wavefront_client::Frame;

/// The broker holds further messages back while this many are not acknowledged.
const UNSAVED_MESSAGES_MAX: u16 = 16_384;
/// Past this the socket is not read, which also holds back large messages, and those of QoS 0.
const UNSAVED_BYTES_MAX: usize = 64 << 20;
/// Of a message's bookkeeping in memory, or of a packet's header.
const OVERHEAD_BYTES: usize = 256;
/// The library walks tables of this size at each write.
const PUBLISHED_IN_FLIGHT_MAX: u16 = 256;
const KEEP_ALIVE_S: u16 = 15;
const SESSION_NEVER_EXPIRES: u32 = u32::MAX;

struct Connection {
    client: AsyncClient,
    events: EventLoop,
    accepted: ConnAck,
}

type Delivery = (Message, (Option<ManualAck>, OwnedSemaphorePermit));

pub async fn input(connector: &Connector) -> Result<()> {
    let config = &connector.config;
    let mut ingest = Ingest::take_over(connector).await?;
    let connect = async || {
        let mut options = options(config, "in")?;
        options.set_clean_start(false).set_session_expiry_interval(Some(SESSION_NEVER_EXPIRES));
        options.set_ack_mode(AckMode::Manual).set_session_store(NothingToResend);
        // The broker would drop a message that is over a stated limit, and tell nobody.
        options.set_receive_maximum(Some(UNSAVED_MESSAGES_MAX)).set_unlimited_incoming_packet_size();
        Connection::open(options).await
    };
    reconnecting(&config.server, connect, async |Connection { client, events, accepted }| {
        if !accepted.session_present {
            tracing::warn!(event = "new_session", "the broker has no session of this name, so it has kept no messages");
        }
        let filters: BTreeSet<_> = config.routes.iter().map(|route| route.filter()).collect();
        let subscription = |filter| {
            SubscribeFilterInput::new(filter, QoS::AtLeastOnce).retain_forward_rule(RetainForwardRule::OnNewSubscribe)
        };
        client.subscribe_many(filters.into_iter().map(subscription)).await?;
        let (inbox, mut unsaved) = mpsc::unbounded_channel();
        // Joined, since a batch that is under way must be settled even if the connection breaks.
        let receiving = async { Ok(receive(&client, events, inbox).await) };
        let saving = async {
            let mut run = vec![];
            while unsaved.recv_many(&mut run, usize::MAX).await > 0 {
                let (messages, receipts): (Vec<_>, Vec<_>) = run.drain(..).unzip();
                let mut saved = 0;
                while saved < messages.len() {
                    saved += ingest.save_some(&messages[saved..]).await?;
                }
                // On a broken connection this does nothing, and the messages come again.
                receipts.into_iter().filter_map(|(ack, _)| ack).for_each(|ack| _ = client.try_manual_ack(ack));
            }
            anyhow::Ok(())
        };
        tokio::try_join!(receiving, saving)?.0
    })
    .await
}

async fn receive(client: &AsyncClient, mut events: EventLoop, inbox: mpsc::UnboundedSender<Delivery>) -> Result<()> {
    let room = Arc::new(Semaphore::new(UNSAVED_BYTES_MAX));
    loop {
        match events.poll().await.context(Lost)? {
            Event::Incoming(Packet::Publish(publish)) => {
                let bytes = (OVERHEAD_BYTES + publish.size()).min(UNSAVED_BYTES_MAX);
                let receipt = (client.prepare_ack(&publish), room.clone().acquire_many_owned(bytes as u32).await?);
                let topic = String::from_utf8_lossy(&publish.topic).into();
                let _ = inbox.send((Message { topic, payload: publish.payload, ..Message::default() }, receipt));
            }
            Event::Incoming(Packet::SubAck(answer)) => {
                let is_granted = |code| code == &SubscribeReasonCode::Success(QoS::AtLeastOnce);
                let codes = &answer.return_codes;
                ensure!(codes.iter().all(is_granted), "the broker does not grant QoS 1 for every topic: {codes:?}");
                tracing::info!(event = "subscribed");
            }
            _ => {}
        }
    }
}

pub async fn output(connector: &Connector, out: &Out) -> Result<()> {
    let connect = async || Connection::open(options(&connector.config, "out")?).await;
    reconnecting(&connector.config.server, connect, async |Connection { client, mut events, accepted }| {
        let bytes_max = accepted.properties.and_then(|limits| limits.max_packet_size).unwrap_or(u32::MAX) as usize;
        let feed = Feed::new(connector, out, Start::Committed);
        let driving = async {
            loop {
                events.poll().await.context(Lost)?;
            }
        };
        tokio::select! {
            biased;
            end = driving => end,
            end = feed.run(async |frames| publish(connector, out, &client, bytes_max, frames).await) => end,
        }
    })
    .await
}

async fn publish(
    connector: &Connector,
    out: &Out,
    client: &AsyncClient,
    bytes_max: usize,
    frames: &[Frame],
) -> Result<()> {
    let (template, mut notices) = (out.topic.as_ref().context("[out] has no topic")?, vec![]);
    for change in changes(frames)? {
        let topic = template.with(&change.name('/').replace('%', "%25").replace('+', "%2B").replace('#', "%23"));
        let payload = change.json();
        if OVERHEAD_BYTES + topic.len() + payload.len() > bytes_max {
            change.set_aside(connector, &topic, format!("the broker takes packets of up to {bytes_max} bytes"))?;
            continue;
        }
        let options = PublishOptions::at_least_once().retain(out.retain.unwrap_or(true));
        notices.push(client.publish_tracked(topic, payload, options).await?);
    }
    for notice in notices {
        notice.wait_completion_async().await.context(Lost)?;
    }
    Ok(())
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
        // What is queued is bounded by the unsaved messages, or by a run of frames.
        let (client, mut events) = AsyncClient::builder(options).unbounded().try_build()?;
        loop {
            if let Event::Incoming(packet) = events.poll().await? {
                let Packet::ConnAck(accepted) = packet else { bail!("the broker began with {packet:?}") };
                // It has done its job, and the library would copy the session for it at each acknowledgement.
                events.options.clear_session_store();
                return Ok(Self { client, events, accepted });
            }
        }
    }
}

/// The library subscribes in a resumed session only if it has stored its own half. For a client that only receives
/// with QoS 1, that half is always empty.
#[derive(Debug)]
struct NothingToResend;

type Stored<'a, T> = futures_util::future::BoxFuture<'a, Result<T, rumqttc::SessionStoreError>>;

impl SessionStore for NothingToResend {
    fn load<'a>(&'a self, key: &'a SessionStoreKey) -> Stored<'a, Option<PersistedSession>> {
        Box::pin(ready(Ok(Some(PersistedSession {
            format_version: 1,
            client_id: key.client_id().into(),
            clean_start: false,
            session_expiry_interval: Some(SESSION_NEVER_EXPIRES),
            outgoing_inflight_upper_limit: Some(PUBLISHED_IN_FLIGHT_MAX),
            ack_mode: PersistedAckMode::Manual,
            last_pkid: 0,
            last_puback: 0,
            replay: vec![],
            incoming_qos2: vec![],
        }))))
    }

    fn save<'a>(&'a self, _: &'a SessionStoreKey, _: &'a PersistedSession) -> Stored<'a, ()> {
        Box::pin(ready(Ok(())))
    }

    fn clear<'a>(&'a self, _: &'a SessionStoreKey) -> Stored<'a, ()> {
        Box::pin(ready(Ok(())))
    }
}
