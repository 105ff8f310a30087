//! Waiting out a server or a cluster that is away.

use anyhow::{Context, Result};
use std::time::Duration;
use wavefront_client::Error;

const PAUSE: Duration = Duration::from_millis(250);
const LOG_WAIT_EVERY: Duration = Duration::from_secs(10);

/// Marks an error after which a new connection may do better.
#[derive(Debug, thiserror::Error)]
#[error("the connection to the server failed")]
pub struct Lost;

/// Works over one connection after another. Only the first must succeed, so that a wrong address or password shows.
pub async fn reconnecting<C>(
    server: &str,
    mut connect: impl AsyncFnMut() -> Result<C>,
    mut work: impl AsyncFnMut(C) -> Result<()>,
) -> Result<()> {
    let mut connection = connect().await.with_context(|| format!("cannot use the server {server}"))?;
    loop {
        tracing::info!(event = "connected", server);
        let mut outcome = match work(connection).await {
            Err(error) if error.is::<Lost>() => Err(error),
            outcome => return outcome,
        };
        let mut said = String::new();
        connection = loop {
            let cause = match outcome {
                Ok(connection) => break connection,
                Err(error) => format!("{error:#}"),
            };
            if cause != said {
                tracing::warn!(event = "disconnected", server, "{cause}");
                said = cause;
            }
            tokio::time::sleep(PAUSE).await;
            outcome = connect().await;
        };
    }
}

/// Makes a call to the cluster until some node answers it.
pub async fn patiently<T>(mut call: impl AsyncFnMut() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match call().await {
            Err(error @ Error::Unreachable(_)) => tracing::warn!(event = "cluster_unreachable", "{error}"),
            outcome => return outcome,
        }
    }
}

/// Logs for as long as a writer or a sink waits, since those try again in silence.
pub async fn awaiting<T>(what: &str, outcome: impl Future<Output = T>) -> T {
    let mut outcome = std::pin::pin!(outcome);
    loop {
        match tokio::time::timeout(LOG_WAIT_EVERY, &mut outcome).await {
            Ok(outcome) => return outcome,
            Err(_) => tracing::warn!(event = "cluster_unreachable", "the cluster is away or slow: waiting for {what}"),
        }
    }
}
