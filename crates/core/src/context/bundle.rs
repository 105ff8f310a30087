//! The messages of one class for one peer, as bytes. Large payloads follow the rest as they are, so neither end copies them.

use crate::net::{Kind, PacketHead};
use crate::protocol::message::Message;
use crate::types::chain::Era;
use crate::types::{NodeId, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A smaller payload is cheaper to copy than to share.
const ATTACHED_BYTES_MIN: usize = 2048;

#[derive(Default, Serialize, Deserialize)]
pub struct Bundle {
    /// It goes before the rest, which is in its version.
    #[serde(skip)]
    pub origin: Origin,
    pub messages: Vec<Message>,
    /// Messages for the receiver to pass on to these nodes, and messages that the sender passes on from these.
    pub entrusted: Vec<(Vec<NodeId>, Bytes)>,
    pub relayed: Vec<(NodeId, Bytes)>,
}

/// The sender's cluster, as it knew it when it wrote the messages.
///
/// Releases that share no version tell each other so by this, so its form never changes.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Origin {
    pub version: Version,
    /// A hash of the cluster's name.
    pub name: u32,
    /// The roster's cluster number, or 0 from a node that has no roster.
    pub cluster: u64,
    pub era: Era,
}

impl Origin {
    pub fn split(bundle: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(bundle).ok()
    }
}

impl Message {
    /// A relay passes these bytes on as they are, maybe in a bundle of a later version.
    pub fn encode_alone(&self, version: Version) -> Bytes {
        version.encode_onto(self, crate::types::encode(&version)).into()
    }

    pub fn decode_alone(bytes: &[u8]) -> Option<Self> {
        let (&version, body) = bytes.split_first()?;
        Some(Version(version).take(body)?.0)
    }
}

/// Which of the bundle's payloads this is, and its length.
type Attachment = (usize, usize);

impl Bundle {
    pub fn encode(mut self) -> Vec<Bytes> {
        let (mut parts, mut attachments, mut count) = (vec![Bytes::new()], Vec::<Attachment>::new(), 0);
        self.payloads(&mut |payload| {
            if payload.len() >= ATTACHED_BYTES_MIN {
                attachments.push((count, payload.len()));
                parts.push(std::mem::take(payload));
            }
            count += 1;
        });
        parts[0] = self.origin.version.encode_onto(&(&self, attachments), crate::types::encode(&self.origin)).into();
        parts
    }

    pub fn decode(bytes: &Bytes) -> Option<Self> {
        let (origin, body) = Origin::split(bytes)?;
        let ((mut bundle, attachments), mut rest): ((Self, Vec<Attachment>), _) = origin.version.take(body)?;
        bundle.origin = origin;
        let (mut attachments, mut count) = (attachments.into_iter().peekable(), 0);
        bundle.payloads(&mut |payload| {
            if let Some((_, len)) = attachments.next_if(|&(place, len)| place == count && len <= rest.len()) {
                (*payload, rest) = (bytes.slice_ref(&rest[..len]), &rest[len..]);
            }
            count += 1;
        });
        (attachments.peek().is_none() && rest.is_empty()).then_some(bundle)
    }

    fn payloads(&mut self, visit: &mut impl FnMut(&mut Bytes)) {
        self.messages.iter_mut().for_each(|message| message.payloads(visit));
        self.entrusted.iter_mut().for_each(|(_, message)| visit(message));
        self.relayed.iter_mut().for_each(|(_, message)| visit(message));
    }

    fn describe(&self) -> String {
        let inner =
            |verb, bytes: &Bytes| format!("{verb}({})", Message::decode_alone(bytes).map_or("", |it| it.name()));
        let own = self.messages.iter().map(|message| message.name().to_string());
        let entrusted = self.entrusted.iter().map(|(_, bytes)| inner("Relay", bytes));
        let relayed = self.relayed.iter().map(|(_, bytes)| inner("Relayed", bytes));
        own.chain(entrusted).chain(relayed).collect::<Vec<_>>().join(" ")
    }
}

/// What a packet carries, for traces.
pub fn describe_packet(packet: &Bytes) -> String {
    let Some((PacketHead { kind, .. }, body)) = PacketHead::split(packet) else { return "unreadable".into() };
    match kind {
        Kind::Detour { .. } => format!("Detour({})", describe_packet(&body)),
        Kind::Seek(_) => "Seek".into(),
        Kind::Offer { .. } => "Offer".into(),
        Kind::Ping(_) => "Ping".into(),
        Kind::Pong(_) => "Pong".into(),
        Kind::Session { segment: None, .. } => "Ack".into(),
        Kind::Session { .. } if body.is_empty() => "TailProbe".into(),
        Kind::Session { .. } | Kind::Unhurried { .. } | Kind::Lone => {
            Bundle::decode(&body).map_or("Segment".into(), |bundle| bundle.describe())
        }
    }
}
