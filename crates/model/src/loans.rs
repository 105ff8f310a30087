//! The hand-over of one writer between the leader and the shards, beside changes of the leader.
//!
//! Gateways are left out: a copy of any batch may reach any lane at any time. So may any report that a runner has made.

use clap::{Parser, ValueEnum};
use stateright::{Model, Property};

pub const ONCE: &str = "a writer's batches count once each, and in order";

/// The lending of a writer to ingest shards
#[derive(Parser, Clone, Debug)]
pub struct Loans {
    /// Entries of the log
    #[arg(long, default_value_t = 7)]
    entries: usize,
    #[arg(long, default_value_t = 2)]
    batches: u8,
    #[arg(long, default_value_t = 1)]
    shards: u8,
    /// Leaders after the first
    #[arg(long, default_value_t = 1)]
    elections: u8,
    /// A rule to drop
    #[arg(long)]
    without: Option<LoanRule>,
}

/// A rule that can be dropped.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum LoanRule {
    /// A loan carries the writer's row
    Row,
    /// The leader takes no batch of a writer that it has lent
    LeaderRefrains,
    /// A shard takes no batch of a writer that it was not lent
    ShardRefrains,
    /// A shard takes no batch from a recall on
    Freeze,
    /// A row counts only if it was reported for the open recall
    OpenRecall,
    /// And only if it was reported in the present term
    Term,
}

/// A row is the number of the writer's last batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LoanEntry {
    Batch(u8),
    Blob { shard: u8, seq: u8 },
    Lend { shard: u8, row: u8 },
    Recall,
    Return { row: u8 },
}

/// A runner's word on the row, once it has run the recall at that place in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LoanReport {
    term: u8,
    place: usize,
    row: u8,
}

/// Any prefix of the log may be saved, so each must keep the claim.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LoanState {
    term: u8,
    log: Vec<LoanEntry>,
    reports: Vec<LoanReport>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LoanStep {
    AskLeader { seq: u8 },
    AskShard { shard: u8, seq: u8 },
    Lend { shard: u8 },
    Recall,
    Return(LoanReport),
    Elect { kept: usize },
}

/// What the leader and the deduplicators make of a log.
#[derive(Default)]
struct Tables {
    leader: u8,
    shards: [u8; 4],
    borrower: Option<u8>,
    /// The place of the open recall.
    recalled: Option<usize>,
    counted: Vec<u8>,
}

impl Loans {
    fn has(&self, rule: LoanRule) -> bool {
        self.without != Some(rule)
    }

    fn tables(&self, log: &[LoanEntry]) -> Tables {
        let mut it = Tables::default();
        for (place, &entry) in log.iter().enumerate() {
            match entry {
                LoanEntry::Batch(seq) => (it.leader, ()) = (seq, it.counted.push(seq)),
                LoanEntry::Blob { shard, seq } => {
                    let is_owner = (it.borrower == Some(shard) || !self.has(LoanRule::ShardRefrains))
                        && (it.recalled.is_none() || !self.has(LoanRule::Freeze));
                    let row = &mut it.shards[usize::from(shard)];
                    if is_owner && seq == *row + 1 {
                        (*row, ()) = (seq, it.counted.push(seq));
                    }
                }
                LoanEntry::Lend { shard, row } => {
                    (it.leader, it.shards[usize::from(shard)], it.borrower) = (0, row, Some(shard))
                }
                LoanEntry::Recall => _ = it.recalled.get_or_insert(place),
                LoanEntry::Return { row } => it = Tables { leader: row, counted: it.counted, ..Tables::default() },
            }
        }
        it
    }
}

impl Model for Loans {
    type State = LoanState;
    type Action = LoanStep;

    fn init_states(&self) -> Vec<LoanState> {
        vec![LoanState::default()]
    }

    fn actions(&self, state: &LoanState, steps: &mut Vec<LoanStep>) {
        if state.log.len() < self.entries {
            for seq in 1..=self.batches {
                steps.push(LoanStep::AskLeader { seq });
                steps.extend((0..self.shards).map(|shard| LoanStep::AskShard { shard, seq }));
            }
            steps.extend((0..self.shards).map(|shard| LoanStep::Lend { shard }));
            steps.push(LoanStep::Recall);
            steps.extend(state.reports.iter().copied().map(LoanStep::Return));
        }
        if state.term < self.elections {
            steps.extend((0..=state.log.len()).map(|kept| LoanStep::Elect { kept }));
        }
    }

    fn next_state(&self, before: &LoanState, step: LoanStep) -> Option<LoanState> {
        let (mut state, only_if) = (before.clone(), |is_possible: bool| is_possible.then_some(()));
        let tables = self.tables(&state.log);
        match step {
            LoanStep::AskLeader { seq } => {
                only_if(
                    (tables.borrower.is_none() || !self.has(LoanRule::LeaderRefrains)) && seq == tables.leader + 1,
                )?;
                state.log.push(LoanEntry::Batch(seq));
            }
            LoanStep::AskShard { shard, seq } => {
                state.log.push(LoanEntry::Blob { shard, seq });
                // A blob that changes nothing would only lengthen the search.
                only_if(self.tables(&state.log).counted != tables.counted)?;
            }
            LoanStep::Lend { shard } => {
                only_if(tables.borrower.is_none())?;
                state.log.push(LoanEntry::Lend { shard, row: if self.has(LoanRule::Row) { tables.leader } else { 0 } });
            }
            LoanStep::Recall => {
                let row = tables.shards[usize::from(tables.borrower?)];
                state.reports.push(LoanReport { term: state.term, place: state.log.len(), row });
                state.log.push(LoanEntry::Recall);
            }
            LoanStep::Return(LoanReport { term, place, row }) => {
                only_if(place >= tables.recalled? || !self.has(LoanRule::OpenRecall))?;
                only_if(term == state.term || !self.has(LoanRule::Term))?;
                state.log.push(LoanEntry::Return { row });
            }
            LoanStep::Elect { kept } => {
                state.log.truncate(kept);
                state.term += 1;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONCE, |model: &Self, it: &LoanState| {
                model.tables(&it.log).counted.into_iter().zip(1..).all(|(seq, next)| seq == next)
            }),
            Property::sometimes("a later leader takes a writer back from a shard", |_, it: &LoanState| {
                it.term > 0
                    && it.reports.iter().any(|report| report.term == 0)
                    && matches!(it.log[..], [.., LoanEntry::Return { row: 1 }, LoanEntry::Batch(2)])
            }),
        ]
    }
}
