//! What the bus needs to know of each message.

use super::blob::BlobMessage;
use super::carry::StoredCell;
use super::message::{FollowerMessage, LeaderMessage, Message, Question, Saving, Seed, ToPrimary, TransferNews};
use super::repair::RepairMessage;
use super::scan::ScanReply;
use super::state::{CellState, Top};
use super::stream::Flow;
use super::stripe_fragment::StripeMessage;
use crate::types::Class;
use bytes::Bytes;

/// One meter's month need not wait behind bulk.
const LIVE_PAGE_BYTES_MAX: usize = 64 << 10;

impl Message {
    /// Whether it is one of those that a node sends to most members at once, or that answer those.
    pub fn is_among_all(&self) -> bool {
        matches!(self, Self::Blob(_) | Self::Fetch { .. } | Self::Fetched { .. } | Self::Repair(_))
    }

    /// Whether it is a step in saving a batch that goes through a shard.
    pub fn is_awaited_by_writers(&self) -> bool {
        match self {
            Self::Blob(BlobMessage::Keep { blob_fragment, .. }) => !blob_fragment.key.is_of_state(),
            Self::Blob(BlobMessage::Kept(kept)) => !kept.key.is_of_state(),
            _ => false,
        }
    }

    /// Messages that must stay in order have the same class.
    pub fn class(&self) -> Class {
        match self {
            // A wave may be waiting for it.
            Self::Stripe(StripeMessage::Fetched(wanted, _)) if wanted.page.is_some() => Class::Live,
            Self::FromLeader(_, LeaderMessage::Program(_) | LeaderMessage::Seed(_))
            | Self::FromLeader(_, LeaderMessage::NextProgram(..))
            | Self::FromLeader(_, LeaderMessage::Write(_) | LeaderMessage::Transfer(_) | LeaderMessage::Latest(_))
            | Self::ToLeader(_, FollowerMessage::Transfer { news: TransferNews::Made(..), .. })
            | Self::ToLeader(_, FollowerMessage::Saving { saving: Saving::State { .. } | Saving::Root(_), .. })
            | Self::Blob(BlobMessage::Keep { is_bulk: true, .. } | BlobMessage::Fetched { .. })
            | Self::Stripe(StripeMessage::Keep(_) | StripeMessage::Fetched(..))
            | Self::Fetched { .. }
            | Self::Padding(_)
            | Self::Repair(RepairMessage::Burst(..))
            | Self::ToLeader(_, FollowerMessage::Interim(..))
            | Self::Flow(_, Flow::Frames { more: true, .. } | Flow::Part { .. }) => Class::Bulk,
            Self::Scanned(.., ScanReply::Page(page)) if page.bytes.len() > LIVE_PAGE_BYTES_MAX => Class::Bulk,
            Self::FromLeader(
                _,
                LeaderMessage::Store { .. }
                | LeaderMessage::Spread(_)
                | LeaderMessage::Answers { .. }
                | LeaderMessage::Heard(..),
            )
            | Self::ToLeader(
                _,
                FollowerMessage::Ask { .. }
                | FollowerMessage::Listing(_)
                | FollowerMessage::Stock(_)
                | FollowerMessage::CodedStock(..),
            )
            | Self::ToPrimary(..)
            | Self::Blob(BlobMessage::Keep { .. })
            | Self::Scan(..)
            | Self::Scanned(..)
            | Self::Flow(..) => Class::Live,
            _ => Class::Control,
        }
    }

    /// Visits the payloads that grow with the load.
    pub fn payloads(&mut self, visit: &mut impl FnMut(&mut Bytes)) {
        match self {
            Self::FromLeader(_, LeaderMessage::Store { fragment, .. }) => visit(&mut fragment.bytes),
            Self::ToLeader(_, FollowerMessage::Ask { question: Question::Writes { entries, .. }, .. }) => {
                visit(entries)
            }
            Self::FromLeader(_, LeaderMessage::Spread(spread)) => visit(&mut spread.whole.bytes),
            Self::Flow(_, Flow::Frames { frames, .. }) => frames.iter_mut().for_each(|frame| visit(&mut frame.bytes)),
            Self::ToPrimary(_, ToPrimary { entries, .. }) => visit(entries),
            Self::Blob(BlobMessage::Keep { blob_fragment, .. }) => visit(&mut blob_fragment.bytes),
            Self::Blob(BlobMessage::Fetched { blob_fragments, .. }) => {
                blob_fragments.iter_mut().for_each(|blob_fragment| visit(&mut blob_fragment.bytes))
            }
            Self::FromLeader(_, LeaderMessage::Seed(Seed { stored: StoredCell { own: state, .. }, .. }))
            | Self::ToLeader(_, FollowerMessage::Saving { saving: Saving::State { state, .. }, .. }) => {
                if let CellState { top: Top::Head(head), .. } = state {
                    visit(head)
                }
            }
            Self::Stripe(StripeMessage::Keep(bytes)) | Self::Padding(bytes) => visit(bytes),
            Self::Stripe(StripeMessage::Fetched(_, fragments)) => {
                fragments.iter_mut().for_each(|it| visit(&mut it.shard))
            }
            Self::Promise(promise) => promise.fragments.iter_mut().for_each(|fragment| visit(&mut fragment.bytes)),
            _ => {}
        }
    }

    pub fn name(&self) -> &'static str {
        match self {
            Self::FromLeader(_, message) => message.into(),
            Self::ToLeader(_, message) => message.into(),
            other => other.into(),
        }
    }
}
