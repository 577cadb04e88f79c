//! A genesis file for people. Founders must agree to every value.

use coppice_market::Params;
use coppice_protocol::GenesisFile;

const MEANINGS: [(&str, &str); 31] = [
    ("old_disks", "with more old disks than this at once, acknowledged writes may be lost"),
    ("faucet", "anybody's balance is topped up to this, so the money is worthless"),
    ("chain_id", "the Ethereum chain of the bridge, whose address is below"),
    ("token", "the ERC-20 that is the network's money"),
    ("unit", "so many of the token's smallest units are one of the ledger's"),
    ("policy", "when a job goes to more than one prover: race, timeout or duplicate"),
    ("price", "the least reward for one second of work"),
    ("price_ceiling", "under load that rises to at most this multiple of it, in millionths"),
    ("minimum_stake", "what a prover needs to start, and the least full slash for a forgery"),
    ("registration_fee", "burnt when a rollup takes a name"),
    ("order_fee", "burnt by each transfer, and by other orders once the free ones are used"),
    ("storage_price", "burnt for each MiB of a batch's data and proofs"),
    ("check_price", "burnt for each million hashes that a batch adds to its checks"),
    ("max_batch_bytes", "the largest batch"),
    ("max_proof_bytes", "the largest proof of one job"),
    ("max_backlog_limit", "the most open batches that a rollup may ask for"),
    ("max_slots", "the most jobs that one prover may hold at once"),
    ("max_span_height", "a lease covers a row of at most 2^this jobs, and their merges"),
    ("speedup", "for drills; leave it at 1"),
    ("reading_interval", "ms between each coordinator's readings of its clock"),
    ("heartbeat_interval", "ms between a prover's reports on its leases"),
    ("lease_clock_step", "ms that the lease clock moves in one step, at most"),
    ("offer_lifetime", "ms that an offer waits for its claim, at least"),
    ("lease_allowance", "ms that a lease is allowed for the network, besides proving"),
    ("make_good", "ms after a lease's expiry for which a valid proof saves its bond, at least"),
    ("slash_delay", "ms from the last moment for a lease's proof to its slash, at least"),
    ("verdict_lifetime", "ms for which a verdict may vouch for stored bytes"),
    ("unbonding_delay", "ms for which unbonded stake can still be slashed"),
    ("hashes_per_second", "the hashes in a second of work; `genesis new --burn` measures it"),
    ("max_padding_bytes", "the size to which a rollup may have its proofs padded"),
    ("max_check_hashes", "the hashes that a rollup may add to each check"),
];

/// The file's text, with the meaning of each number beside it. Comments do not change the id.
pub(super) fn annotated(genesis: &GenesisFile) -> String {
    // A string may span lines, and a comment within it would change the value.
    let text = genesis.to_toml();
    if text.contains("\"\"\"") || text.contains("'''") {
        return text;
    }
    let annotate = |line: &str| {
        let key = line.split(" = ").next();
        match MEANINGS.iter().find(|(name, _)| Some(*name) == key) {
            Some((_, meaning)) => format!("{line:29} # {meaning}\n"),
            None => format!("{}{line}\n", key.map(scheduler_comment).unwrap_or_default()),
        }
    };
    text.lines().map(annotate).collect()
}

/// The lines that go above a number of the scheduler: its doc comment, and its unit.
fn scheduler_comment(key: &str) -> String {
    let Some(&[_, kind, doc]) = Params::DOCS.iter().find(|[name, ..]| *name == key) else {
        return String::new();
    };
    let unit = match kind {
        "Ratio" => " (millionths)",
        "Span" => " (ms)",
        _ => "",
    };
    format!("#{doc}{unit}\n")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::options::parse_card;

    fn named(name: &str) -> GenesisFile {
        let founder = parse_card(&format!("0x{},oak:1,oak:2", "ab".repeat(20))).unwrap();
        GenesisFile::new(name, vec![founder])
    }

    #[test]
    fn every_rule_is_explained() {
        let text = annotated(&named("trial"));
        let rules = text.lines().skip_while(|line| *line != "[rules]");
        for (above, line) in rules.clone().zip(rules.skip(1)) {
            let is_value = line.contains(" = ") && !line.starts_with('#');
            assert!(!is_value || line.contains(" # ") || above.starts_with("# "), "{line}");
        }
    }

    #[test]
    fn the_id_stays_the_same_whatever_the_name() {
        for genesis in ["trial", "two\nprice = 1\nlines"].map(named) {
            assert_eq!(GenesisFile::from_toml(&annotated(&genesis)).unwrap().id(), genesis.id());
        }
    }
}
