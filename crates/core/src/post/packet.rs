//! A packet's bytes. Large payloads follow the rest as they are, so neither end copies them.

use crate::Era;
use crate::vault::VaultMessage;
use crate::wire::{Appeal, CellState, Flow, Message, Order, Question, ToHead};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A smaller payload is cheaper to copy than to share.
const ATTACHED_BYTES_MIN: usize = 2048;

#[derive(Serialize, Deserialize)]
pub struct Packet<'a> {
    /// A hash of the cluster's name.
    pub name: u32,
    /// The roster's cluster number, or 0 from a node that has no roster.
    pub cluster: u64,
    /// The era of that roster.
    pub era: Era,
    /// Counts the sender's packets to this receiver.
    pub serial: u64,
    pub sender: &'a str,
    pub messages: Vec<Message>,
}

/// Which of the packet's payloads this is, and its length.
type Attachment = (usize, usize);

impl<'a> Packet<'a> {
    pub fn encode(mut self) -> Vec<Bytes> {
        let (mut parts, mut attachments, mut count) = (vec![Bytes::new()], Vec::<Attachment>::new(), 0);
        payloads(&mut self.messages, &mut |payload| {
            if payload.len() >= ATTACHED_BYTES_MIN {
                attachments.push((count, payload.len()));
                parts.push(std::mem::take(payload));
            }
            count += 1;
        });
        parts[0] = crate::encode(&(self, attachments)).into();
        parts
    }

    pub fn decode(bytes: &'a Bytes) -> Option<Self> {
        let ((mut packet, attachments), mut rest): ((Self, Vec<Attachment>), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let (mut attachments, mut count) = (attachments.into_iter().peekable(), 0);
        payloads(&mut packet.messages, &mut |payload| {
            if let Some((_, len)) = attachments.next_if(|&(place, len)| place == count && len <= rest.len()) {
                (*payload, rest) = (bytes.slice_ref(&rest[..len]), &rest[len..]);
            }
            count += 1;
        });
        (attachments.peek().is_none() && rest.is_empty()).then_some(packet)
    }
}

pub(super) fn payload_bytes(messages: &mut [Message]) -> usize {
    let mut bytes = 0;
    payloads(messages, &mut |payload| bytes += payload.len());
    bytes
}

/// Visits the payloads that grow with the load.
fn payloads(messages: &mut [Message], visit: &mut impl FnMut(&mut Bytes)) {
    for message in messages {
        match message {
            Message::FromLeader(_, Order::Store { piece, .. }) => visit(&mut piece.bytes),
            Message::ToLeader(_, Appeal::Ask { question: Question::Writes { entries, .. }, .. }) => visit(entries),
            Message::ToLeader(_, Appeal::StatePart(part)) => visit(&mut part.bytes),
            Message::Flow(_, Flow::Frames { frames, .. }) => {
                frames.iter_mut().for_each(|frame| visit(&mut frame.bytes))
            }
            Message::ToHead(_, ToHead::Ask { entries, .. }) => visit(entries),
            Message::Vault(VaultMessage::Keep { scrap, .. }) => visit(&mut scrap.bytes),
            Message::Vault(VaultMessage::Fetched { scraps, .. }) => {
                scraps.iter_mut().for_each(|scrap| visit(&mut scrap.bytes))
            }
            Message::FromLeader(_, Order::Seed(crate::wire::Seed { state: CellState::Here(state), .. }))
            | Message::ToLeader(_, Appeal::State { state: CellState::Here(state), .. }) => visit(state),
            Message::Promise(promise) => promise.pieces.iter_mut().for_each(|piece| visit(&mut piece.bytes)),
            Message::Relay(envelope) => payloads(&mut envelope.messages, visit),
            Message::Relayed { messages, .. } => payloads(messages, visit),
            _ => {}
        }
    }
}

/// The names of a packet's messages, for traces.
pub fn describe_packet(bytes: &Bytes) -> String {
    let name = |message: &Message| -> &str {
        match message {
            Message::FromLeader(_, order) => order.into(),
            Message::ToLeader(_, appeal) => appeal.into(),
            other => other.into(),
        }
    };
    let names = |packet: Packet| packet.messages.iter().map(name).collect::<Vec<_>>().join(" ");
    Packet::decode(bytes).map_or_else(|| "unreadable".into(), names)
}
