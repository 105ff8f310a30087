//! What clients and operators ask of the leader, other than writes and changes of the graph.

use crate::context::Context;
use crate::control::Leader;
use crate::protocol::Command;
use crate::protocol::block::LogCommand;
use crate::protocol::dedup_table::SINKS_MAX;
use crate::protocol::message::AsOf;
use crate::types::{Refusal, Wave, is_within_share};

impl Leader {
    /// Gives what `wave` must log. The answer waits until that wave is saved, and with it the present roster.
    pub(in crate::control) fn command(
        &mut self,
        cx: &Context,
        command: Command,
        as_of: AsOf,
        wave: Wave,
    ) -> Result<Option<LogCommand>, Refusal> {
        let (AsOf::Client(sent) | AsOf::Node(sent)) = as_of;
        if !self.fences.pass(&command, sent, wave) {
            return Err(match as_of {
                AsOf::Client(_) => Refusal::Outdated { as_of: wave },
                AsOf::Node(_) => Refusal::Unavailable("another command or an election has overtaken this one".into()),
            });
        }
        let outcome = match command {
            Command::ConfirmGraph { id } if id != self.program.edition() => {
                return Err(Refusal::Outdated { as_of: wave });
            }
            Command::CommitSink { wave, .. } if wave > self.sequencer.last => {
                Err(format!("wave {wave} is yet to come: commit a wave that the sink has received"))
            }
            Command::CommitSink { sink, wave, holder } => {
                self.check_room(&sink, holder).map(|()| Some(LogCommand::CommitSink { sink, wave }))
            }
            Command::DropSink { sink } => Ok(Some(LogCommand::DropSink { sink })),
            Command::Drain { node, id } => {
                self.check_drain(cx, &node)?;
                self.placement.check_drain(cx, (&self.membership.roster, &self.peers), (&node, id))?;
                let leaver = self.membership.drain(&self.peers, (&node, id), wave).map_err(Refusal::Invalid)?;
                self.retention.sink_backlog.on_drain();
                Ok(leaver.and_then(|leaver| self.backfill.on_drained(&self.peers, leaver)))
            }
            Command::ConfirmLeft { node } if self.membership.is_draining(&node) => {
                Err(format!("{node} has yet to leave"))
            }
            Command::Dismiss { node } => self.membership.dismiss(&node, wave).map(|()| None),
            Command::ConfirmGraph { .. } | Command::ConfirmLeft { .. } => Ok(None),
            Command::Vouch { .. } | Command::Recover { .. } => Ok(None),
        };
        outcome.map_err(Refusal::Invalid)
    }

    fn check_room(&self, sink: &str, holder: Option<String>) -> Result<(), String> {
        let sinks = &self.dedup_table.sinks;
        if sinks.contains_key(sink) {
            return Ok(());
        }
        if sinks.len() >= SINKS_MAX {
            return Err(format!("there are {SINKS_MAX} named sinks, which is the limit: drop one"));
        }
        let count =
            |start: String| sinks.range(start.clone()..).take_while(|(name, _)| name.starts_with(&start)).count();
        match holder.map(count) {
            Some(own) if !is_within_share(own + 1, sinks.len() + 1, SINKS_MAX) => {
                Err(format!("this token's holder has {own} named sinks, which is its share of {SINKS_MAX}: drop one"))
            }
            _ => Ok(()),
        }
    }
}
