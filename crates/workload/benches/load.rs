//! Times a large graph's way from its file to a node: `cargo bench -p wavefront-workload --bench load -- FILE`.
//!
//! `wavefront generate` writes such files. Memory is read from Linux's `/proc`.

use std::sync::Arc;
use std::time::Instant;
use wavefront_graph::{Engine, FoldedGraph, Graph, Kinds, SignalId};

/// What one of 1,000 nodes runs of Halvard times 100.
const CELL_REACTORS: u32 = 1200;

fn main() {
    let Some(file) = std::env::args().skip(1).find(|argument| !argument.starts_with('-')) else { return };
    let kinds = Kinds::standard();
    // A process of its own, whose memory the file has not touched, is what a node is.
    if file.ends_with(".folded") {
        let bytes = std::fs::read(file).unwrap();
        let graph =
            Arc::new(step("open", || postcard::from_bytes::<FoldedGraph>(&bytes).unwrap().open(&kinds).unwrap()));
        let first = graph.source_count() as u32;
        let cell: Vec<_> = (first..graph.len() as u32).take(CELL_REACTORS as usize).map(SignalId).collect();
        step("select", || graph.select(&["*1"]).unwrap());
        let unsaved = |id: SignalId| !graph.is_source(id) && graph.inputs(id).iter().all(|input| input.0 < first);
        let leaves: Vec<_> = cell.into_iter().filter(|&id| unsaved(id)).collect();
        let _engine = step("build one cell", || Engine::new(graph.clone(), &leaves, &mut |_| None).unwrap());
        let name = graph.name(SignalId(first / 2));
        step("find a first name", || graph.find(name).unwrap());
        return;
    }
    let graph = step("load", || Graph::load(file.as_ref(), &kinds).unwrap());
    let (bytes, folded) = (step("fold", || postcard::to_stdvec(&graph.fold()).unwrap()), format!("{file}.folded"));
    println!("{graph:?} in {} kB", bytes.len() / 1000);
    std::fs::write(&folded, bytes).unwrap();
    std::process::Command::new(std::env::current_exe().unwrap()).arg(&folded).status().unwrap();
    std::fs::remove_file(folded).unwrap();
}

fn step<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let (start, before_kb) = (Instant::now(), memory_kb("VmRSS:"));
    let result = work();
    let (grown_mb, peak_mb) = ((memory_kb("VmRSS:") - before_kb) / 1000, memory_kb("VmHWM:") / 1000);
    println!("{name}: {:.1?}, {grown_mb:+} MB, peak {peak_mb} MB", start.elapsed());
    result
}

fn memory_kb(field: &str) -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_whitespace().skip_while(|&word| word != field).nth(1).unwrap().parse().unwrap()
}
