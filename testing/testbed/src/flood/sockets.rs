//! Attacks that never get as far as a call.

use std::net::Ipv4Addr;

use anyhow::{Result, bail};
use coppice_protocol::tls::Certificate;
use coppice_protocol::{Member, RpcUrl};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink, split};

use super::line::{connect, shake_hands};
use super::{JUNK, Plot};

/// A TLS record that promises 16 kB of handshake.
const HALF_A_HELLO: &[u8] = b"\x16\x03\x01\x40\x00\x01";
/// HTTP/2's preface, and an empty SETTINGS frame.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0anybody?";

pub(super) async fn squat(plot: &Plot, victim: &Member) -> Result<()> {
    let mut socket = connect(&RpcUrl::of(victim).place, Some(Ipv4Addr::new(127, 0, 0, 2))).await?;
    socket.write_all(HALF_A_HELLO).await?;
    plot.blow();
    Ok(socket.read_u8().await.map(drop)?)
}

pub(super) async fn churn(plot: &Plot, victim: &Member) -> Result<()> {
    shake_hands(&RpcUrl::of(victim).place, None).await?;
    plot.blow();
    Ok(())
}

pub(super) async fn pester_peer_port(plot: &Plot, victim: &Member) -> Result<()> {
    if plot.blow().is_multiple_of(2) {
        let mut socket = connect(&victim.peer, None).await?;
        socket.write_all(&[PREFACE, &[JUNK; 64 << 10]].concat()).await?;
        socket.read_to_end(&mut Vec::new()).await?;
    } else {
        let mut stream = shake_hands(&victim.peer, Some(&Certificate::new(&plot.insider))).await?;
        stream.write_all(PREFACE).await?;
        stream.read_u8().await?;
    }
    bail!("the node hung up")
}

pub(super) async fn ping(plot: &Plot, victim: &Member) -> Result<()> {
    let (mut answers, mut stream) = split(shake_hands(&RpcUrl::of(victim).place, None).await?);
    tokio::spawn(async move { copy(&mut answers, &mut sink()).await });
    stream.write_all(PREFACE).await?;
    let pings = PING.repeat(1_000);
    loop {
        stream.write_all(&pings).await?;
        plot.blow();
    }
}
