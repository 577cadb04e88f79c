//! One question, put to several coordinators because any one of them may lie.

use std::{iter, sync::Arc, time::Duration};

use coppice_protocol::ApiError;

use super::{Stub, Transport};

const PATIENCE: Duration = Duration::from_secs(2);

impl Transport {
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
        let (wanted, mut answers) = (count.min(round.len()), Vec::new());
        // Each try costs a connection, so giving up early on a slow network would slow it further.
        let patience = PATIENCE.max(self.state.lock().pace.slow_answer() * 2);
        for index in round {
            answers.extend(self.limit(index, patience, attempt(self.stub(index))).await.ok());
            // Staying where it is, the client still hangs up on the others.
            self.prefer(first, first);
            if answers.len() == wanted {
                return Some(answers);
            }
        }
        None
    }
}
