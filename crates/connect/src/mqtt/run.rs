//! Makes batches of a run of messages. Any may be a repeat, so all go as repeatable, and their sources judge them.

use super::doubts::Doubts;
use crate::aside::Entry;
use crate::catalog::Catalog;
use crate::ingest::Draft;
use crate::message::Message;
use crate::note;
use crate::route::Route;
use crate::row::{Row, Rows, numbered};
use anyhow::anyhow;
use wavefront_graph::{Merge, Sender, Update};

pub struct Run<'a> {
    pub routes: &'a [Route],
    /// The connector's id as a sender.
    pub origin: u64,
    pub messages: Vec<(Message, Rows)>,
}

impl Run<'_> {
    /// A batch doubts all readings before one time. Those among them that are not in doubt need a second.
    pub fn drafts(&self, doubts: &mut Doubts, catalog: &Catalog, now_ms: u64) -> Vec<Draft> {
        let sender = Sender { origin: self.origin, ..Sender::default() };
        let (mut updates, [mut main, mut sure]) = (vec![], [(); 2].map(|()| Draft { sender, ..Draft::default() }));
        for (message, Rows { rows, causes }) in &self.messages {
            let mut causes = causes.clone();
            for row in rows {
                let outcome = self.update(row, catalog);
                doubts.note(row, outcome.is_err(), catalog, now_ms);
                match outcome {
                    Ok(update) => updates.push((update, doubts.cover(row, catalog))),
                    Err(cause) => causes.push(cause),
                }
            }
            main.aside.extend((!causes.is_empty()).then(|| Entry::new(message, causes)));
        }
        let newest_doubted =
            updates.iter().filter_map(|(update, is_doubted)| update.at_ms.filter(|_| *is_doubted)).max();
        main.sender.doubted_before_ms = newest_doubted.map_or(0, |at_ms| at_ms + 1);
        for (update, is_doubted) in updates {
            let is_wronged = !is_doubted && update.at_ms.is_some() && update.at_ms <= newest_doubted;
            if is_wronged { &mut sure } else { &mut main }.updates.push(update);
        }
        main.unusable = main.aside.len() as i64;
        main.note = doubts.is_unsaved.then(|| note::encode(doubts));
        // What a second try would count again goes last.
        Some(sure).filter(|sure| !sure.updates.is_empty()).into_iter().chain([main]).collect()
    }

    fn update(&self, row: &Row, catalog: &Catalog) -> Result<Update, String> {
        match row.update(self.routes, catalog)? {
            // With a revision, an event would be known by it, and an equal one be taken for its repeat.
            (event, Merge::Sum) if self.routes[row.route].at_least_once => Ok(Update { revision: 0, ..event }),
            (_, Merge::Sum) => Err(numbered(
                row.number,
                anyhow!(
                    "{:?} is a `sum` source, which would count a repeat again: use a `total` of a `sum_by_key` source",
                    row.source
                ),
            )),
            (update, _) => Ok(update),
        }
    }
}

#[cfg(test)]
mod tests;
