//! Takes messages from a broker, and acknowledges each once it is saved.

use super::copies::{Copies, subscription_id};
use super::doubts::Doubts;
use super::events::Events;
use super::run::Run;
use super::{Connection, OVERHEAD_BYTES, PUBLISHED_IN_FLIGHT_MAX, UNSAVED_MESSAGES_MAX, options, properties};
use crate::Connector;
use crate::folds::Folds;
use crate::ingest::{BATCH_BYTES, Ingest};
use crate::message::Message;
use crate::moment::now_ms;
use crate::note;
use crate::retry::{Lost, reconnecting};
use crate::route::Route;
use crate::row::Rows;
use anyhow::{Context, Result, bail, ensure};
use futures_util::future::ready;
use rumqttc::{
    AckMode, AsyncClient, ConnAck, Event, ManualAck, Packet, PersistedAckMode, PersistedSession, QoS,
    RetainForwardRule, SessionStore, SessionStoreKey, SubscribeFilterInput, SubscribeProperties, SubscribeReasonCode,
};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout_at;

/// Past this the socket is not read, which also holds back large messages, and those of QoS 0.
const UNSAVED_BYTES_MAX: usize = 64 << 20;
const SESSION_NEVER_EXPIRES: u32 = u32::MAX;
/// How long a batch waits for the readings that would confirm a guessed local time.
const GUESS_HOLD: Duration = Duration::from_secs(1);
const FOLLOW_GRAPH_EVERY: Duration = Duration::from_secs(1);

struct Delivery {
    /// None for another subscription's copy of one.
    message: Option<Message>,
    receipt: Receipt,
}

struct Receipt {
    ack: Option<ManualAck>,
    _room: OwnedSemaphorePermit,
}

pub async fn input(connector: &Connector) -> Result<()> {
    let config = &connector.config;
    let mut ingest = Ingest::take_over(connector).await?;
    let mut doubts = match ingest.writer.note().await? {
        None if ingest.writer.is_first() => Doubts::none(&config.routes),
        note => note.as_deref().map_or(Ok(Doubts::default()), note::decode)?.carried_to(&config.routes, now_ms()),
    };
    if std::mem::take(&mut doubts.is_unsaved) {
        ingest.writer.save_note(note::encode(&doubts)).await?;
    }
    let expiry_s = config.session_expiry_s.map_or(SESSION_NEVER_EXPIRES, u32::from);
    let connect = async || {
        let mut options = options(config, "in")?;
        options.set_clean_start(false).set_session_expiry_interval(Some(expiry_s));
        options.set_ack_mode(AckMode::Manual).set_session_store(NothingToResend { expiry_s });
        // The broker would drop a message that is over a stated limit, and tell nobody.
        options.set_receive_maximum(Some(UNSAVED_MESSAGES_MAX)).set_unlimited_incoming_packet_size();
        Connection::open(options).await
    };
    reconnecting(&config.server, connect, async |Connection { client, events, accepted }| {
        if !accepted.session_present {
            tracing::warn!(event = "new_session", "the broker has no session of this name, so it has kept no messages");
        }
        let granted_s = accepted.properties.as_ref().and_then(|it| it.session_expiry_interval).unwrap_or(expiry_s);
        ensure!(
            granted_s >= expiry_s,
            "the broker lets the session expire, and so drops all messages, once the connector is away for {granted_s} s: \
             raise its limit, or accept that with `session_expiry_s = {granted_s}`"
        );
        let subscriptions = subscribe(&client, &config.routes, &accepted).await?;
        let (inbox, unsaved) = mpsc::unbounded_channel();
        let copies = Copies::new(&config.routes);
        // Joined, since a batch that is under way must be settled even if the connection breaks.
        let receiving = async { Ok(receive(&client, events, subscriptions, copies, inbox).await) };
        tokio::try_join!(receiving, save(connector, &client, &mut ingest, &mut doubts, unsaved))?.0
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
    inbox: mpsc::UnboundedSender<Delivery>,
) -> Result<()> {
    let room = Arc::new(Semaphore::new(UNSAVED_BYTES_MAX));
    loop {
        match events.poll().await.context(Lost)? {
            Event::Incoming(Packet::Publish(publish)) => {
                let bytes = (OVERHEAD_BYTES + publish.size()).min(UNSAVED_BYTES_MAX);
                let (ack, room) = (client.prepare_ack(&publish), room.clone().acquire_many_owned(bytes as u32).await?);
                let topic = String::from_utf8_lossy(&publish.topic).into();
                let (number, (payload, ids)) = (publish.pkid, properties::part(publish));
                let message = Message { topic, payload, ..Message::default() };
                let (is_new, receipt) = (copies.is_first(&message, number, &ids), Receipt { ack, _room: room });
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
    connector: &Connector,
    client: &AsyncClient,
    ingest: &mut Ingest<'_>,
    doubts: &mut Doubts,
    mut unsaved: mpsc::UnboundedReceiver<Delivery>,
) -> Result<()> {
    let (routes, origin) = (&connector.config.routes, connector.config.origin());
    let (mut folds, mut followed_at) = (Folds::default(), None::<Instant>);
    while let mut next @ Some(_) = unsaved.recv().await {
        // A source that has become a `sum` source takes a batch without a word. Repeats come on a new connection.
        if followed_at.is_none_or(|at| at.elapsed() >= FOLLOW_GRAPH_EVERY) {
            ingest.follow_graph().await?;
            followed_at = Some(Instant::now());
        }
        let (mut run, mut receipts, mut bytes) = (Run { routes, origin, messages: vec![] }, vec![], 0);
        let held_until = (Instant::now() + GUESS_HOLD).into();
        while let Some(Delivery { message, receipt }) = next {
            if let Some(message) = message {
                let rows = Rows::of(&message, routes, &mut folds);
                bytes += rows.bytes();
                run.messages.push((message, rows));
            }
            receipts.push(receipt);
            next = match bytes < BATCH_BYTES {
                true if folds.awaits_later_times() => timeout_at(held_until, unsaved.recv()).await.ok().flatten(),
                true => unsaved.try_recv().ok(),
                false => None,
            };
        }
        let unconfirmed = folds.take_unconfirmed();
        run.messages.iter_mut().flat_map(|(_, read)| &mut read.rows).for_each(|row| row.take_back(&unconfirmed));
        ingest.save_confirmed(&folds.take_confirmed()).await?;
        while !run.messages.is_empty() && !save_run(&run, ingest, doubts).await? {}
        // On a broken connection this does nothing, and the messages come again.
        receipts.into_iter().filter_map(|receipt| receipt.ack).for_each(|ack| _ = client.try_manual_ack(ack));
    }
    Ok(())
}

/// False if the graph has changed before all was saved.
async fn save_run(run: &Run<'_>, ingest: &mut Ingest<'_>, doubts: &mut Doubts) -> Result<bool> {
    for draft in run.drafts(doubts, &ingest.catalog, now_ms()) {
        if !ingest.save(draft).await? {
            return Ok(false);
        }
    }
    doubts.is_unsaved = false;
    Ok(true)
}

/// The library subscribes in a resumed session only if it has stored its own half. For a client that only receives
/// with QoS 1, that half is always empty.
#[derive(Debug)]
struct NothingToResend {
    expiry_s: u32,
}

type Stored<'a, T> = futures_util::future::BoxFuture<'a, Result<T, rumqttc::SessionStoreError>>;

impl SessionStore for NothingToResend {
    fn load<'a>(&'a self, key: &'a SessionStoreKey) -> Stored<'a, Option<PersistedSession>> {
        Box::pin(ready(Ok(Some(PersistedSession {
            format_version: 1,
            client_id: key.client_id().into(),
            clean_start: false,
            session_expiry_interval: Some(self.expiry_s),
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
