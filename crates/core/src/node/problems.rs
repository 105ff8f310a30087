//! One verdict on the cluster, so that the status, the probes, the metrics and the page agree.

use crate::types::timeout::PROMISE;
use crate::types::{Health, Memory, NodeStatus, Refusal, Status};

/// Of the nodes or sinks that have one problem.
const NAMED_MAX: usize = 8;

/// Fills in `health` and `problems` from the rest. `is_in_touch` says that only outputs can keep it from being ready.
pub fn judge(mut status: Status, is_in_touch: bool) -> Status {
    let stoppage = status.waiting_for.as_ref().map(|cause| format!("{} waits for {cause}", status.name));
    let refusal = status.refusal_of_writes.as_ref().filter(|_| is_in_touch).and_then(|refusal| match refusal {
        Refusal::OutOfDisk => Some("the disks are full".into()),
        Refusal::OutOfMemory => Some("the cluster is out of memory".into()),
        Refusal::SinkBehind(sink) => Some(format!("the disks are full of history for the named sink {sink}")),
        _ => None,
    });
    let refusal = refusal.map(|cause: String| format!("All writes are refused, as {cause}"));
    let notices = status.notices.iter().cloned();
    status.problems = stoppage.into_iter().chain(refusal).chain(flaws(&status)).chain(notices).collect();
    status.health = match status.ready {
        _ if !is_in_touch => Health::CutOff,
        false => Health::Stalled,
        true if status.problems.is_empty() => Health::Healthy,
        true => Health::Degraded,
    };
    status
}

fn flaws(status: &Status) -> impl Iterator<Item = String> {
    // Without a leader, a node knows nothing of the others.
    let known = || status.nodes.iter().filter(|_| status.leader.is_some());
    let nodes = |text, test: fn(&NodeStatus) -> bool| listed(text, known().filter(|it| test(it)).map(|it| &it.name));
    let seconds = status.time_ahead_ms.unsigned_abs().div_ceil(1000);
    let time = match status.time_ahead_ms {
        0 => None,
        1.. => {
            Some(format!("Wave time is {seconds} s ahead of the clocks, and runs at half speed until they catch up"))
        }
        _ => Some(format!("Most clocks jumped {seconds} s ahead. Wave time follows if they stay so for a minute")),
    };
    let late_s = status.output_age_ms.filter(|&ms| status.ready && ms >= PROMISE.base_us / 1000).map(|ms| ms / 1000);
    let lost = |count| {
        format!(
            "Too little is left of {count} stripes of old readings: bring the lost folders back, or restore a backup"
        )
    };
    [
        Some(status.lost_stripes).filter(|&count| count > 0).map(lost),
        late_s.map(|seconds| format!("Some signals have much to work off, and their outputs are {seconds} s old")),
        nodes("Down", |node| !node.up),
        listed("Evicted, and not yet dismissed", status.evicted.iter().map(|node| &node.name)),
        nodes("Failing disks", |node| node.disk_failing),
        nodes("Out of memory", |node| node.memory == Memory::Exhausted),
        nodes("Low on memory", |node| node.memory == Memory::Low),
        nodes("Catching up", |node| node.up && !node.replica && !node.disk_failing),
        listed("Quarantined", status.quarantined.iter().map(|it| &it.reactor)),
        listed("These nodes' programs compute otherwise than the others", status.differing.iter().map(|it| &it.0)),
        nodes("Wrong clocks", |node| node.clock_wrong),
        time,
        listed(
            "The disks are filling, and these sinks will stop writes or lose their history unless they commit",
            status.sinks_at_risk.iter(),
        ),
        listed("These sinks have lost their history", status.sinks_without_history.iter()),
    ]
    .into_iter()
    .flatten()
}

fn listed<'a>(text: &str, mut names: impl Iterator<Item = &'a String>) -> Option<String> {
    let first: Vec<&str> = names.by_ref().take(NAMED_MAX).map(String::as_str).collect();
    match names.count() {
        _ if first.is_empty() => None,
        0 => Some(format!("{text}: {}", first.join(", "))),
        more => Some(format!("{text}: {} and {more} more", first.join(", "))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_disks_are_a_problem() {
        let health =
            |refusal_of_writes| judge(Status { ready: true, refusal_of_writes, ..Status::default() }, true).health;
        assert_eq!([None, Some(Refusal::OutOfDisk)].map(health), [Health::Healthy, Health::Degraded]);
    }
}
