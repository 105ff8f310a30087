//! A sink of the signals in which all results end, with the keys of the timed meters.

use super::PATIENCE;
use crate::bench::{Site, connect};
use crate::runtime::runtime;
use anyhow::{Context, Result};
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::mpsc::{self, Receiver};
use std::time::Instant;
use wavefront_client::Frame;
use wavefront_workload::national::{GROUPS, INVOICE};

/// A keyed signal in a frame or a read.
#[derive(Deserialize)]
pub struct Keyed {
    #[serde(alias = "changed")]
    pub keys: HashMap<u64, serde_json::Value>,
}

impl Keyed {
    pub fn of(frame: &Frame, signal: &str) -> Result<Self> {
        let Some(value) = frame.value(signal) else { return Ok(Self { keys: HashMap::new() }) };
        serde_json::from_str(&value.to_string()).with_context(|| format!("{signal} has no keys, but is {value}"))
    }
}

/// Hands over the frame of every wave, with the time when it came, until `each` says no or has been given an error.
pub fn follow(
    site: &Site,
    signals: Vec<&str>,
    keys: Option<Vec<u64>>,
    mut each: impl FnMut(Result<(Frame, Instant)>) -> bool + Send + 'static,
) -> Result<()> {
    let runtime = runtime()?;
    let client = runtime.block_on(connect(&site.entry, &site.addresses, false))?;
    let client = if let Some(keys) = keys { client.with_keys(keys) } else { client };
    let mut sink = client.sink(signals).every_wave();
    let follow = async move {
        loop {
            let heard = sink.next().await.map(|frame| (frame, Instant::now()));
            if heard.is_err() | !each(heard.map_err(Into::into)) {
                return;
            }
        }
    };
    std::thread::spawn(move || runtime.block_on(follow));
    Ok(())
}

/// It ends when this is dropped.
pub struct Results {
    frames: Receiver<Result<(Frame, Instant)>>,
    /// The latest frame's wave, and when it came.
    latest: (u64, Instant),
    bills: HashMap<u64, serde_json::Value>,
}

impl Results {
    /// Returns once it has its snapshot.
    pub fn start(site: &Site, keys: Vec<u64>) -> Result<Self> {
        let (outbox, frames) = mpsc::channel();
        let signals = ["bill", INVOICE, "all/*"].into_iter().chain(GROUPS.map(|it| it.daily)).collect();
        follow(site, signals, Some(keys), move |heard| outbox.send(heard).is_ok())?;
        let mut results = Self { frames, latest: (0, Instant::now()), bills: HashMap::new() };
        results.advance()?;
        Ok(results)
    }

    fn advance(&mut self) -> Result<()> {
        let late = || format!("the results' sink got no frame for {} s", PATIENCE.as_secs());
        let (frame, at) = self.frames.recv_timeout(PATIENCE).with_context(late)??;
        self.latest = (frame.wave, at);
        self.bills.extend(Keyed::of(&frame, "bill")?.keys);
        Ok(())
    }

    /// Waits for that wave, and tells when it came.
    pub fn arrival(&mut self, wave: u64) -> Result<Instant> {
        while self.latest.0 < wave {
            self.advance()?;
        }
        Ok(self.latest.1)
    }

    pub fn wave(&self) -> u64 {
        self.latest.0
    }

    /// As of that wave.
    pub fn bill(&self, key: u64) -> serde_json::Value {
        self.bills.get(&key).cloned().unwrap_or(0.into())
    }
}
