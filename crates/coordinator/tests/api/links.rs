//! A client's links to the coordinators, which a test can silence without closing them.

use std::{collections::BTreeSet, io, sync::Arc};

use async_trait::async_trait;
use coppice_client::{Connection, Dial, Tcp};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::watch,
};

const BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Requests,
    Answers,
}

/// The links that hold their bytes back until they are thawed.
#[derive(Clone, Default)]
pub(crate) struct Links(Arc<watch::Sender<BTreeSet<(String, Way)>>>);

impl Links {
    pub(crate) fn freeze(&self, url: &str, way: Way) {
        let address = url.trim_start_matches("http://");
        self.0.send_modify(|frozen| _ = frozen.insert((address.into(), way)));
    }

    pub(crate) fn thaw(&self) {
        self.0.send_modify(BTreeSet::clear);
    }

    async fn carry(
        self,
        link: (String, Way),
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut buffer, mut frozen) = (vec![0; BUFFER_BYTES], self.0.subscribe());
        loop {
            let count = from.read(&mut buffer).await?;
            frozen.wait_for(|frozen| !frozen.contains(&link)).await.map_err(io::Error::other)?;
            if count == 0 {
                return to.shutdown().await;
            }
            to.write_all(&buffer[..count]).await?;
        }
    }
}

#[async_trait]
impl Dial for Links {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let (answers, node) = tokio::io::split(Tcp.dial(address).await?);
        let (near, far) = tokio::io::duplex(BUFFER_BYTES);
        let (requests, client) = tokio::io::split(far);
        tokio::spawn(self.clone().carry((address.into(), Way::Requests), requests, node));
        tokio::spawn(self.clone().carry((address.into(), Way::Answers), answers, client));
        Ok(Box::new(near))
    }
}
