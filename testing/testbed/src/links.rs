//! A client's links to the coordinators, which a test can silence, break or tamper with.

use std::{collections::BTreeMap, io, sync::Arc};

use async_trait::async_trait;
use coppice_client::{Connection, Dial, Tcp};
use coppice_protocol::RpcUrl;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, watch},
};

const BUFFER_BYTES: usize = 64 << 10;

/// One direction of a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// From the client.
    Requests,
    /// From the coordinator.
    Answers,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    Frozen,
    Garbles(&'static str),
}

/// A dialer whose links are sound until a test says otherwise.
#[derive(Clone, Default)]
pub struct Links {
    faults: Arc<watch::Sender<BTreeMap<(String, Way), Fault>>>,
    severed: Arc<Notify>,
}

impl Links {
    /// Holds back the bytes that go one `way` on the link to `url`, without closing it.
    pub fn freeze(&self, url: &str, way: Way) {
        self.inflict(url, way, Fault::Frozen);
    }

    /// Makes the coordinator at `url` a liar: `word` comes out changed wherever it says it.
    /// That takes a link without TLS.
    pub fn garble(&self, url: &str, word: &'static str) {
        self.inflict(url, Way::Answers, Fault::Garbles(word));
    }

    /// Mends every link. What was held back arrives.
    pub fn thaw(&self) {
        self.faults.send_modify(BTreeMap::clear);
    }

    /// Breaks every connection. What was held back is lost, and new connections are sound.
    pub fn sever(&self) {
        self.severed.notify_waiters();
        self.thaw();
    }

    fn inflict(&self, url: &str, way: Way, fault: Fault) {
        let link = (url.parse::<RpcUrl>().expect("a sound URL").place, way);
        self.faults.send_modify(|faults| _ = faults.insert(link, fault));
    }

    async fn carry(
        &self,
        link: (String, Way),
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut buffer, mut faults) = (vec![0; BUFFER_BYTES], self.faults.subscribe());
        loop {
            let count = from.read(&mut buffer).await?;
            let thawed = faults.wait_for(|faults| faults.get(&link) != Some(&Fault::Frozen));
            let fault = thawed.await.map_err(io::Error::other)?.get(&link).copied();
            if let Some(Fault::Garbles(word)) = fault {
                garble(&mut buffer[..count], word.as_bytes());
            }
            if count == 0 {
                return to.shutdown().await;
            }
            to.write_all(&buffer[..count]).await?;
        }
    }
}

fn garble(bytes: &mut [u8], word: &[u8]) {
    while let Some(start) = bytes.windows(word.len()).position(|window| window == word) {
        bytes[start] ^= 1;
    }
}

#[async_trait]
impl Dial for Links {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let (answers, node) = tokio::io::split(Tcp.dial(address).await?);
        let (near, far) = tokio::io::duplex(BUFFER_BYTES);
        let (requests, client) = tokio::io::split(far);
        let (links, address) = (self.clone(), address.to_owned());
        tokio::spawn(async move {
            let up = links.carry((address.clone(), Way::Requests), requests, node);
            let down = links.carry((address, Way::Answers), answers, client);
            tokio::select! {
                biased;
                () = links.severed.notified() => {}
                _ = async { tokio::try_join!(up, down) } => {}
            }
        });
        Ok(Box::new(near))
    }
}
