//! What a fleet and its hosts say to each other, over the socket that is a host's standard input.

use std::marker::PhantomData;
use std::os::unix::net::UnixStream;

use anyhow::Result;
use coppice_market::{Amount, Rules};
use coppice_proof::StandInConfig;
use coppice_protocol::{GenesisFile, NetworkId};
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::cast::{Prover, Seed};
use crate::history::Timeline;
use crate::live::network::Conditions;
use crate::live::{Backends, Stage};
use crate::scenario::ProvingCosts;

const MOST_FRAME_BYTES: usize = 256 << 20;

/// What the fleet tells a host. A host answers with lists of observations, of which the first is
/// empty and says that it is ready.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Cue {
    /// Comes first.
    Enlist(Box<Troupe>),
    /// Comes second.
    Begin(Timeline),
    /// For each of the host's provers, whether it reaches each endpoint.
    Reach(Vec<Vec<bool>>),
    /// Comes last.
    Stop,
}

/// One host's provers, and what they need to know of the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Troupe {
    pub(super) provers: Vec<Prover>,
    pub(super) seed: Seed,
    pub(super) costs: ProvingCosts,
    pub(super) burn: bool,
    /// Whether any leaf can be poisoned. If not, no input needs to be searched.
    pub(super) has_poison: bool,
    pub(super) conditions: Option<Conditions>,
    pub(super) network: NetworkId,
    pub(super) urls: Vec<String>,
    pub(super) endpoints: Vec<String>,
    pub(super) rules: Rules,
    pub(super) stand_in: StandInConfig,
    pub(super) backends: Backends,
}

impl Troupe {
    pub(super) fn empty(stage: &Stage, genesis: &GenesisFile) -> Self {
        Self {
            provers: Vec::new(),
            seed: stage.cast.seed,
            costs: stage.scenario.work,
            burn: stage.pace.burn,
            has_poison: stage.scenario.has_poison(),
            conditions: stage.network(),
            network: genesis.id(),
            urls: genesis.urls(),
            endpoints: stage.endpoints(genesis),
            rules: genesis.rules.clone(),
            stand_in: genesis.stand_in,
            backends: stage.backends.clone(),
        }
    }

    pub(super) fn stake_of(&self, prover: &Prover) -> Amount {
        Amount(prover.stake(self.rules.minimum_stake.0))
    }
}

#[derive(Debug)]
pub(super) struct Sender<T>(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>, PhantomData<T>);

#[derive(Debug)]
pub(super) struct Receiver<T>(FramedRead<OwnedReadHalf, LengthDelimitedCodec>, PhantomData<T>);

pub(super) fn open<Out, In>(socket: UnixStream) -> Result<(Sender<Out>, Receiver<In>)> {
    socket.set_nonblocking(true)?;
    let (read, write) = tokio::net::UnixStream::from_std(socket)?.into_split();
    let codec = LengthDelimitedCodec::builder().max_frame_length(MOST_FRAME_BYTES).new_codec();
    let sender = Sender(FramedWrite::new(write, codec.clone()), PhantomData);
    Ok((sender, Receiver(FramedRead::new(read, codec), PhantomData)))
}

impl<T: Serialize> Sender<T> {
    pub(super) async fn send(&mut self, message: &T) -> Result<()> {
        Ok(self.0.send(postcard::to_stdvec(message)?.as_slice()).await?)
    }
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message, or nothing once the other end has closed.
    pub(super) async fn next(&mut self) -> Result<Option<T>> {
        let Some(frame) = self.0.next().await else { return Ok(None) };
        Ok(Some(postcard::from_bytes(&frame?)?))
    }
}
