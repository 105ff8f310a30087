//! Adds the changes that an output sets aside to the `set_aside_counter`.

use crate::Connector;
use crate::retry::{awaiting, patiently};
use anyhow::{Result, ensure};
use tokio::sync::watch;
use wavefront_client::{Batch, Client, Writer};
use wavefront_graph::{Merge, SignalId, Update, Value};

/// How many this process has set aside.
#[derive(Default)]
pub struct Dropped(watch::Sender<i64>);

impl Dropped {
    pub(crate) fn add_one(&self) {
        self.0.send_modify(|count| *count += 1);
    }
}

/// No alarm waits for this: a cluster that is full of a sink's history takes no write until that sink has gone on.
pub async fn count(Connector { config, client, dropped, .. }: &Connector) -> Result<()> {
    let Some(counter) = &config.set_aside_counter else { return Ok(()) };
    let (mut totals, mut counted, mut writer) = (dropped.0.subscribe(), 0, client.writer());
    loop {
        let total = *totals.borrow_and_update();
        if total > counted {
            match add(client, &mut writer, counter, total - counted).await {
                Ok(()) => counted = total,
                Err(error) => {
                    tracing::error!(event = "not_counted", counter, messages = total - counted, "{error:#}");
                    writer = client.writer();
                }
            }
        }
        totals.changed().await?;
    }
}

async fn add(client: &Client, writer: &mut Writer, counter: &str, count: i64) -> Result<()> {
    let (found, _) = patiently(async || client.signals(&[counter]).await).await?;
    ensure!(found.iter().all(|it| it.merge == Some(Merge::Sum)), "it must be an int source with the merge `sum`");
    let batch = Batch::of_names(vec![(counter, Update::new(SignalId(0), 0, Value::Int(count)))]).without_keys();
    awaiting("it to save a count", writer.write(batch)).await?;
    Ok(())
}
