//! The size limits that a network's founders would choose, knowing what its rollups will send.

use coppice_market::Rules;
use coppice_protocol::GenesisFile;

use super::Scenario;

/// A transaction takes 154 bytes on average, with its length in front. In a batch large enough to
/// need more than the default limit, one spare byte for each is over twenty standard deviations.
const ROOM_PER_TRANSACTION: u64 = 155;

/// The most transactions in a batch that a real network can take.
pub(super) const MOST_TRANSACTIONS: u64 = GenesisFile::MOST_BATCH_BYTES / ROOM_PER_TRANSACTION;

impl Scenario {
    /// The same `rules`, with any limit raised that its batches, proofs or backlogs would exceed.
    pub(crate) fn make_room(&self, mut rules: Rules) -> Rules {
        rules.max_proof_bytes = rules.max_proof_bytes.max(self.work.proof_bytes.into());
        rules.make_good = self.make_good.map_or(rules.make_good, Into::into);
        for group in &self.rollups {
            let batch_bytes = u64::from(group.transactions) * ROOM_PER_TRANSACTION;
            rules.max_batch_bytes = rules.max_batch_bytes.max(batch_bytes);
            rules.max_backlog_limit = rules.max_backlog_limit.max(group.backlog_limit);
        }
        rules
    }
}

#[cfg(test)]
mod tests {
    use coppice_proof::{Sequence, Transactions};

    use super::*;
    use crate::cast::Cast;
    use crate::scenario::tests::{minimal, shipped};

    #[test]
    fn only_a_limit_that_is_too_low_changes() {
        let usual = Rules::default();
        assert_eq!(shipped("real-bytes").make_room(usual.clone()), usual);

        let mut scenario = minimal("");
        scenario.rollups[0].backlog_limit = 20_000;
        let roomy = Rules { max_backlog_limit: 20_000, ..usual.clone() };
        assert_eq!(scenario.make_room(usual), roomy);
    }

    #[test]
    fn there_is_room_for_the_transactions_that_are_really_drawn() {
        let mut scenario = minimal("");
        scenario.rollups[0].transactions = 450_000;
        let drawn = Cast::draw(&scenario).rollups[0].transactions(Sequence(0));
        let size = Transactions::new(drawn).unwrap().bytes().len() as u64;
        assert!(size > Rules::default().max_batch_bytes);
        assert!(size <= scenario.make_room(Rules::default()).max_batch_bytes);
    }

    #[test]
    fn real_processes_play_whatever_a_genesis_file_can_allow_and_no_more() {
        let mut largest = minimal("");
        largest.rollups[0].transactions = 1_731_418;
        largest.work.proof_bytes = 134_184_960;
        largest.require_real_sizes().unwrap();
        let rules = largest.make_room(Rules::default());
        assert!(rules.max_batch_bytes <= GenesisFile::MOST_BATCH_BYTES);
        assert!(rules.max_proof_bytes <= GenesisFile::MOST_PROOF_BYTES);

        let complaint = |grow: fn(&mut Scenario)| {
            let mut scenario = largest.clone();
            grow(&mut scenario);
            scenario.require_real_sizes().unwrap_err().to_string()
        };
        let of_batches = complaint(|it| it.rollups[0].transactions += 1);
        assert!(of_batches.contains("`rollups[0].transactions` must be at most 1731418"));
        let of_proofs = complaint(|it| it.work.proof_bytes += 1);
        assert!(of_proofs.contains("`work.proof_bytes` must be at most 134184960"));
    }
}
