//! Writers pass between the leader and the ingest shards, on real processes.

use crate::backup::restore;
use crate::common::load::Clients;
use crate::common::{Cluster, WAVEFRONT, diamond, eventually};
use serde_json::{Value, json};

/// The top byte of a receipt's index. The leader's batches have 0.
fn lane(receipt: &Value) -> u64 {
    receipt["index"].as_u64().unwrap() >> 24
}

fn lending(settings: &[&str]) -> Cluster {
    Cluster::of(WAVEFRONT.into(), 3, Some(&diamond()), &[&["spare_shards=2"], settings].concat())
}

#[test]
fn each_batch_counts_once_while_writers_go_back_and_forth_and_the_leader_dies() {
    let mut cluster = lending(&["lane_bytes_per_s=0", "fixed_loan_ms=100"]);
    let (clients, mut seq) = (Clients::start(&cluster), 0);
    for victim in [Some(cluster.leader()), None] {
        let node = cluster.node(victim.map_or_else(|| cluster.leader(), |leader| (leader + 1) % 3));
        let mut lanes = vec![];
        eventually("two returns", || {
            seq += 1;
            let (_, receipt) =
                eventually("a receipt", || Some(node.try_write(seq, json!([]))).filter(|it| it.0 == 200));
            lanes.push(lane(&receipt));
            (lanes.windows(2).filter(|pair| pair[0] > 0 && pair[1] == 0).count() >= 2).then_some(())
        });
        clients.see_writes();
        if let Some(leader) = victim {
            cluster.kill(leader);
            cluster.restart(leader).unwrap();
        }
    }
    clients.finish(&cluster);
}

#[test]
fn a_backup_knows_the_batches_of_a_writer_that_is_lent() {
    let cluster = lending(&["lane_bytes_per_s=0"]);
    let (node, batch, mut seq) = (cluster.node(0), json!([{"source": "in/a", "value": 3}]), 0);
    let answer = eventually("a loan", || {
        seq += 1;
        Some(node.try_write(seq, batch.clone())).filter(|(_, receipt)| lane(receipt) > 0)
    });
    let file = cluster.dir.path().join("backup.wfa");
    std::fs::write(&file, node.download("/v1/backup")).unwrap();
    let new = restore(&file, 1);
    assert_eq!(new.nodes[0].try_write(seq, batch), answer);
    assert_eq!(new.nodes[0].values("total")["total"], 3 * seq);
}
