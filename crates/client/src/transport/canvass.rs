//! One question, put to several coordinators because any one of them may lie.

use std::{iter, sync::Arc, time::Duration};

use coppice_protocol::ApiError;
use futures::{StreamExt, stream::FuturesUnordered};

use super::{Index, Stub, Transport, waits};

const PATIENCE: Duration = Duration::from_secs(2);
/// How long a coordinator has to second an answer before another is asked as well.
const STAGGER: Duration = Duration::from_millis(200);

impl Transport {
    /// The first answer that two coordinators give, of whom the one at `teller` has `told` one. If
    /// no two soon agree, it gives every answer that it has had.
    pub(crate) async fn seconded<Answer: PartialEq, Attempt>(
        &self,
        (teller, told): (Index, Answer),
        attempt: impl Fn(Stub) -> Attempt,
    ) -> Vec<Answer>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        let others = self.after(teller).into_iter().filter(|&other| other != teller);
        let limit = waits::attempt_limit(0, Duration::ZERO).min(self.patience);
        let mut unasked = others.map(|index| self.limit(index, limit, attempt(self.stub(index))));
        let (mut asked, mut answers) = (FuturesUnordered::new(), vec![told]);
        loop {
            asked.extend(unasked.next());
            match waits::within(STAGGER, asked.next()).await {
                Some(None) => return answers,
                Some(Some(Ok(answer))) if answers.contains(&answer) => return vec![answer],
                Some(Some(Ok(answer))) => answers.push(answer),
                Some(Some(Err(_))) | None => {}
            }
        }
    }

    /// The answers of `count` coordinators, or of all if there are fewer. Each is tried only once.
    pub(crate) async fn canvass<Answer, Attempt>(
        self: &Arc<Self>,
        count: usize,
        attempt: impl Fn(Stub) -> Attempt,
    ) -> Option<Vec<Answer>>
    where
        Attempt: Future<Output = Result<Answer, ApiError>>,
    {
        let first = self.preferred();
        let others = self.after(first).into_iter().take_while(|&other| other != first);
        let round: Vec<_> = iter::once(first).chain(others).collect();
        let (wanted, limit) = (count.min(round.len()), waits::attempt_limit(0, Duration::ZERO));
        let mut unasked =
            round.into_iter().map(|index| self.limit(index, limit, attempt(self.stub(index))));
        let mut asked: FuturesUnordered<_> = unasked.by_ref().take(wanted).collect();

        // Each try costs a connection, so a slow one is left running, and the next waits longer.
        let mut patience = PATIENCE.max(self.state.lock().latency.slow_answer() * 2);
        let mut answers = Vec::new();
        while answers.len() < wanted && !asked.is_empty() {
            match waits::within(patience, asked.next()).await.flatten() {
                Some(Ok(answer)) => answers.push(answer),
                Some(Err(_)) => asked.extend(unasked.next()),
                None => {
                    asked.extend(unasked.next());
                    patience *= 2;
                }
            }
        }
        // Staying where it is, the client still hangs up on the others.
        self.prefer(first, first);
        (answers.len() == wanted).then_some(answers)
    }
}
