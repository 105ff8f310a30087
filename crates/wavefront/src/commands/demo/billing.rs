//! The demo's households: a bill for each, one of which a back-dated change mends.

use super::say;
use anyhow::{Context, Result};
use jiff::Timestamp;
use wavefront_client::{Batch, Client, Series, Source, Writer};
use wavefront_graph::{GraphSpec, Keyed, Reading};

pub const METERS: u64 = 1000;
const FEEDERS: u64 = 20;
const QUARTER_MS: u64 = 15 * 60 * 1000;
const DAYS: u64 = 2;
const QUARTERS: u64 = DAYS * 96;
const FLAT: i64 = 0;
const CHEAP_NIGHTS: i64 = 1;

pub fn add_to(graph: &mut GraphSpec) -> Result<()> {
    let GraphSpec { keys, sources, reactors, .. } = GraphSpec::from_toml(include_str!("billing.toml"))?;
    graph.keys.extend(keys);
    graph.sources.extend(sources);
    graph.reactors.extend(reactors);
    Ok(())
}

pub struct Billing {
    client: Client,
    writer: Writer,
    plan_of: Source<i64>,
    since_ms: u64,
    mended: u64,
}

impl Billing {
    /// Gives each meter a plan, a feeder and the readings of the last days.
    pub async fn open(client: &Client) -> Result<Self> {
        let (dial, plan_of, feeder_of) =
            tokio::try_join!(client.source::<i64>("dial"), client.source("plan_of"), client.source("feeder_of"))?;
        let since_ms = (Timestamp::now().as_millisecond() as u64 / QUARTER_MS - QUARTERS) * QUARTER_MS;
        let (mut writer, mut batch) = (client.named_writer("billing", 1), Batch::new());
        for key in 0..METERS {
            batch.push_reading(&plan_of, Reading { value: FLAT, key, at_ms: Some(since_ms) });
            batch.push_reading(&feeder_of, Reading { value: (key % FEEDERS) as i64, key, at_ms: Some(since_ms) });
            let series = Series { key, at_ms: since_ms, step_ms: QUARTER_MS, ..Series::default() };
            batch.push_series(&dial, series, (0..=QUARTERS).map(|quarter| (quarter * (125 + key % 400)) as i64));
        }
        writer.write(batch).await?;
        Ok(Self { client: client.clone(), writer, plan_of, since_ms, mended: 0 })
    }

    pub async fn mend_a_bill(&mut self) -> Result<()> {
        let key = self.mended % METERS;
        self.mended += 1;
        let (before, mut batch) = (self.pounds(key).await?, Batch::new());
        batch.push_reading(&self.plan_of, Reading { value: CHEAP_NIGHTS, key, at_ms: Some(self.since_ms) });
        self.writer.write(batch).await?;
        let after = self.pounds(key).await?;
        say(format!("\nHousehold {key} asked for cheap nights {DAYS} days ago, and nobody entered it."))?;
        say(format!("One back-dated write has now mended its bill, from £{before:.2} to £{after:.2}."))
    }

    async fn pounds(&self, key: u64) -> Result<f64> {
        let bills =
            self.client.with_keys([key]).read(["bill"]).await?.get::<Keyed<i64>>("bill").context("no bills")??;
        Ok(bills.get(key).context("no bill")?.map_err(anyhow::Error::msg)? as f64 / 1e5)
    }
}
