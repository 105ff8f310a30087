//! `ReadSeries`.

use super::status;
use crate::Handle;
use crate::series::{self, Asked, Series};
use crate::serving::aside_if;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use tonic::Status;
use wavefront_core::Refusal;
use wavefront_graph::RowPage;
use wavefront_proto::{KeyRows, SeriesPage};

pub async fn read(handle: &Handle, asked: Asked) -> Result<BoxStream<'static, Result<SeriesPage, Status>>, Refusal> {
    let Series { wave, is_by_key, mut pages } = series::read(handle, asked).await?;
    let first = pages.try_next().await?.unwrap_or_default();
    let pack = move |page: RowPage| {
        aside_if(series::is_long(&page), move || {
            let keys = page.keys.iter().map(|(key, rows)| KeyRows::pack(*key, rows)).collect();
            Ok(SeriesPage { wave, is_by_key, keys, forgotten_until_ms: page.forgotten_until_ms })
        })
    };
    Ok(stream::iter([Ok(first)]).chain(pages).and_then(pack).map_err(status).boxed())
}
