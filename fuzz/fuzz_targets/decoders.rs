//! The core's and the graph's decoders.

#![no_main]

use std::path::Path;
use wavefront_core::fuzz::{decode, samples};

fn seed_the_corpus() {
    let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/decoders");
    for (number, sample) in samples().into_iter().enumerate() {
        std::fs::write(corpus.join(format!("sample-{number}")), sample).expect("`cargo fuzz` makes the folder");
    }
}

libfuzzer_sys::fuzz_target!(init: seed_the_corpus(), |input: &[u8]| {
    decode(input);
});
