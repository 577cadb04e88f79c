//! A state machine that lists the numbers proposed to it.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{BoxError, Committed, LogIndex, StateMachine};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// Responds with a number's place in the list. A repeated number keeps its first place.
#[derive(Clone, Default)]
pub(crate) struct Journal {
    pub(crate) numbers: Arc<Mutex<Vec<u64>>>,
    pub(crate) installs: Arc<Mutex<usize>>,
    places: HashMap<u64, usize>,
    /// Bytes added to every snapshot.
    ballast: usize,
}

impl Journal {
    pub(crate) fn with_ballast(ballast: usize) -> Self {
        Self { ballast, ..Self::default() }
    }
}

pub(crate) fn command(number: u64) -> Bytes {
    let mut command = number.to_le_bytes().to_vec();
    command.resize(200, 0xc0);
    command.into()
}

#[async_trait]
impl StateMachine for Journal {
    type Response = usize;

    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<usize>, BoxError> {
        let mut numbers = self.numbers.lock();
        let commands = entries.into_iter().flat_map(|entry| entry.commands);
        let places = commands.map(|command| {
            let number = u64::from_le_bytes(*command.first_chunk().ok_or("not a number")?);
            Ok(*self.places.entry(number).or_insert_with(|| {
                numbers.push(number);
                numbers.len() - 1
            }))
        });
        places.collect()
    }

    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>> {
        let (numbers, ballast) = (self.numbers.lock().clone(), self.ballast);
        async move { Ok([postcard::to_stdvec(&numbers)?, vec![1; ballast]].concat().into()) }
            .boxed()
    }

    async fn install(&mut self, _: LogIndex, state: Bytes) -> Result<(), BoxError> {
        let (numbers, ballast): (Vec<u64>, _) = postcard::take_from_bytes(&state)?;
        assert_eq!(ballast.len(), self.ballast);
        self.places = numbers.iter().copied().zip(0..).collect();
        *self.numbers.lock() = numbers;
        *self.installs.lock() += 1;
        Ok(())
    }
}
