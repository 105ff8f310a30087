//! Takes messages from a broker, and acknowledges each once it is saved.

use super::copies::{Copies, subscription_id};
use super::events::Events;
use super::received::ReceivedFile;
use super::repeats::Repeats;
use super::under_way::UnderWay;
use super::{Connection, OVERHEAD_BYTES, PUBLISHED_IN_FLIGHT_MAX, UNSAVED_MESSAGES_MAX, options};
use crate::Connector;
use crate::ingest::Ingest;
use crate::message::Message;
use crate::retry::{Lost, reconnecting};
use crate::route::Route;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::ready;
use rumqttc::{
    AckMode, AsyncClient, ConnAck, Event, ManualAck, Packet, PersistedAckMode, PersistedSession, QoS,
    RetainForwardRule, SessionStore, SessionStoreKey, SubscribeFilterInput, SubscribeProperties, SubscribeReasonCode,
};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// Past this the socket is not read, which also holds back large messages, and those of QoS 0.
const UNSAVED_BYTES_MAX: usize = 64 << 20;
const SESSION_NEVER_EXPIRES: u32 = u32::MAX;
const FOLLOW_GRAPH_EVERY: Duration = Duration::from_secs(1);

struct Delivery {
    /// None for another subscription's copy of one.
    message: Option<Message>,
    receipt: Receipt,
}

struct Receipt {
    is_new: bool,
    packet: Option<u64>,
    ack: Option<ManualAck>,
    _room: OwnedSemaphorePermit,
}

pub async fn input(connector: &Connector) -> Result<()> {
    let config = &connector.config;
    let file = ReceivedFile(config.aside_file().0.with_extension(format!("{}.received", config.name)));
    let mut under_way = UnderWay::new(file.0.with_added_extension("under-way"));
    // Other inputs keep no packets, and need no folder that they may write.
    let keeps_packets = config.routes.iter().any(Route::is_corrected_by_order);
    let settle = |seq| if keeps_packets { under_way.settle(seq, |packets| file.append(packets)) } else { Ok(()) };
    let mut ingest = Ingest::take_over(connector, settle).await?;
    let mut received = file.load()?;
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
            under_way.clear()?;
            received = file.clear()?;
        }
        let subscriptions = subscribe(&client, &config.routes, &accepted).await?;
        let (inbox, unsaved) = mpsc::unbounded_channel();
        let repeats = Repeats::new(&config.routes, &connector.client.cluster_id(), &mut received);
        let copies = Copies::new(&config.routes);
        // Joined, since a batch that is under way must be settled even if the connection breaks.
        let receiving = async { Ok(receive(&client, events, subscriptions, copies, repeats, inbox).await) };
        tokio::try_join!(receiving, save(&client, &mut ingest, &file, &under_way, unsaved))?.0
    })
    .await
}

/// Tells how many answers are due.
async fn subscribe(client: &AsyncClient, routes: &[Route], accepted: &ConnAck) -> Result<usize> {
    let has_ids = accepted.properties.as_ref().is_none_or(|it| it.subscription_identifiers_available != Some(0));
    let mut pairs =
        routes.iter().filter(|route| route.at_least_once).flat_map(|one| routes.iter().map(move |other| (one, other)));
    if !has_ids
        && let Some((one, other)) = pairs.find(|(one, other)| one.filter() != other.filter() && one.overlaps(other))
    {
        bail!(
            "the topics {:?} and {:?} overlap, and this broker does not mark its copies of a message: make them the same, or part them",
            one.topic,
            other.topic
        );
    }
    let filters: BTreeSet<_> = routes.iter().map(Route::filter).collect();
    for filter in &filters {
        let properties = SubscribeProperties { id: has_ids.then(|| subscription_id(filter)), user_properties: vec![] };
        let subscription = SubscribeFilterInput::new(filter.clone(), QoS::AtLeastOnce);
        let subscription = subscription.retain_forward_rule(RetainForwardRule::OnNewSubscribe);
        client.subscribe_many_with_properties([subscription], properties).await?;
    }
    Ok(filters.len())
}

async fn receive(
    client: &AsyncClient,
    mut events: Events,
    mut unanswered: usize,
    mut copies: Copies<'_>,
    mut repeats: Repeats<'_>,
    inbox: mpsc::UnboundedSender<Delivery>,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(UNSAVED_BYTES_MAX));
    loop {
        match events.poll().await.context(Lost)? {
            Event::Incoming(Packet::Publish(publish)) => {
                let bytes = (OVERHEAD_BYTES + publish.size()).min(UNSAVED_BYTES_MAX);
                let (ack, room) = (client.prepare_ack(&publish), room.clone().acquire_many_owned(bytes as u32).await?);
                let topic = String::from_utf8_lossy(&publish.topic).into();
                let mut message = Message { topic, payload: publish.payload, ..Message::default() };
                let ids = publish.properties.map(|it| it.subscription_identifiers).unwrap_or_default();
                let is_new = copies.is_first(&message, publish.pkid, &ids);
                let packet = repeats.mark(&mut message, publish.pkid, publish.dup);
                if publish.retain {
                    repeats.mark_retained(&mut message);
                }
                let receipt = Receipt { is_new, packet, ack, _room: room };
                let _ = inbox.send(Delivery { message: is_new.then_some(message), receipt });
            }
            Event::Incoming(Packet::SubAck(answer)) => {
                let is_granted = |code| code == &SubscribeReasonCode::Success(QoS::AtLeastOnce);
                let codes = &answer.return_codes;
                ensure!(codes.iter().all(is_granted), "the broker does not grant QoS 1 for every topic: {codes:?}");
                unanswered = unanswered.saturating_sub(1);
                if unanswered == 0 {
                    tracing::info!(event = "subscribed");
                }
            }
            _ => {}
        }
    }
}

/// Each batch is acknowledged and makes room at once, so the connection lives through a backlog of any length.
async fn save(
    client: &AsyncClient,
    ingest: &mut Ingest<'_>,
    file: &ReceivedFile,
    under_way: &UnderWay,
    mut unsaved: mpsc::UnboundedReceiver<Delivery>,
) -> Result<()> {
    let (mut arrived, mut messages, mut receipts) = (vec![], VecDeque::new(), VecDeque::new());
    let mut followed_at: Option<Instant> = None;
    while unsaved.recv_many(&mut arrived, usize::MAX).await > 0 {
        for Delivery { message, receipt } in arrived.drain(..) {
            receipts.push_back(receipt);
            messages.extend(message);
        }
        while !receipts.is_empty() {
            // A source that has become a `sum` source takes a batch without a word. Repeats come on a new connection.
            if followed_at.is_none_or(|at| at.elapsed() >= FOLLOW_GRAPH_EVERY) {
                ingest.follow_graph().await?;
                followed_at = Some(Instant::now());
            }
            let announce = |seq, count| {
                let packets = Vec::from_iter(of_first(&receipts, count).filter_map(|receipt| receipt.packet));
                if packets.is_empty() { Ok(()) } else { under_way.announce(seq, &packets) }
            };
            let saved = if messages.is_empty() {
                0
            } else {
                ingest.save_announced(messages.make_contiguous(), announce).await?
            };
            messages.drain(..saved);
            let done = Vec::from_iter(receipts.drain(..of_first(&receipts, saved).count()));
            let packets: Vec<_> = done.iter().filter_map(|receipt| receipt.packet).collect();
            if !packets.is_empty() {
                file.append(&packets)?;
            }
            // On a broken connection this does nothing, and the messages come again.
            done.into_iter().filter_map(|receipt| receipt.ack).for_each(|ack| _ = client.try_manual_ack(ack));
        }
    }
    Ok(())
}

/// The receipts of so many messages, and of the copies among and behind them.
fn of_first(receipts: &VecDeque<Receipt>, messages: usize) -> impl Iterator<Item = &Receipt> {
    let mut new = 0;
    receipts.iter().take_while(move |receipt| {
        new += usize::from(receipt.is_new);
        new <= messages
    })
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
