//! What the post needs to know of each message.

use super::blob::VaultMessage;
use super::message::{Appeal, CellState, Flow, Message, Order, Question, Seed, ToHead};
use crate::types::Class;
use bytes::Bytes;

impl Message {
    /// Messages that must stay in order have the same class.
    pub fn class(&self) -> Class {
        match self {
            Self::FromLeader(_, Order::Program(_) | Order::Refill { .. } | Order::Seed(_))
            | Self::ToLeader(_, Appeal::State { .. })
            | Self::ToHead(_, ToHead::State { .. })
            | Self::Vault(VaultMessage::Keep { is_bulk: true, .. } | VaultMessage::Fetched { .. })
            | Self::Fetched { .. }
            | Self::Flow(_, Flow::Frames { more: true, .. }) => Class::Bulk,
            Self::FromLeader(_, Order::Store { .. } | Order::Spread(_) | Order::Answers { .. })
            | Self::ToLeader(_, Appeal::Ask { .. })
            | Self::ToHead(..)
            | Self::FromHead { .. }
            | Self::Vault(VaultMessage::Keep { .. })
            | Self::Flow(..) => Class::Live,
            _ => Class::Control,
        }
    }

    /// Visits the payloads that grow with the load.
    pub fn payloads(&mut self, visit: &mut impl FnMut(&mut Bytes)) {
        match self {
            Self::FromLeader(_, Order::Store { piece, .. }) => visit(&mut piece.bytes),
            Self::ToLeader(_, Appeal::Ask { question: Question::Writes { entries, .. }, .. }) => visit(entries),
            Self::FromLeader(_, Order::Spread(spread)) => visit(&mut spread.whole.bytes),
            Self::Flow(_, Flow::Frames { frames, .. }) => frames.iter_mut().for_each(|frame| visit(&mut frame.bytes)),
            Self::ToHead(_, ToHead::Ask { entries, .. }) => visit(entries),
            Self::Vault(VaultMessage::Keep { scrap, .. }) => visit(&mut scrap.bytes),
            Self::Vault(VaultMessage::Fetched { scraps, .. }) => {
                scraps.iter_mut().for_each(|scrap| visit(&mut scrap.bytes))
            }
            Self::FromLeader(_, Order::Seed(Seed { state: CellState::Here(state), .. }))
            | Self::ToLeader(_, Appeal::State { state: CellState::Here(state), .. }) => visit(state),
            Self::Promise(promise) => promise.pieces.iter_mut().for_each(|piece| visit(&mut piece.bytes)),
            _ => {}
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::FromLeader(_, order) => order.into(),
            Self::ToLeader(_, appeal) => appeal.into(),
            other => other.into(),
        }
    }
}
