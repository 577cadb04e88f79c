//! What a command costs the market alone, as provers, rollups and open batches grow.
//!
//! One thread plays the log's part, in virtual time. It applies each command, hashes what each entry
//! changed, and copies the market every 5 s as a coordinator does. Only those three are timed.

mod world;

use std::hint::black_box;
use std::time::{Duration, Instant};

use coppice_market::Span;
use coppice_pages::CheckedRead;
use coppice_proof::{Address, BatchId};
use serde::Serialize;

use self::world::{Costs, World, prover_address};

/// A batch takes about 45 s, so by then every level of the trees has work.
const WARM_UP: Span = Span::seconds(60);
/// The measurement spans at least two copies of the market, and this many commands.
const LEAST_TIME: Span = Span::seconds(10);
const LEAST_COMMANDS: u32 = 300_000;
const TIMED_READS: u32 = 600;

/// The size of a market.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    /// Each has one slot.
    pub provers: u64,
    /// Each seals 256 leaves every 30 s, or as often as keeps nine tenths of the fleet busy.
    pub rollups: u64,
    /// How many batches each rollup has waiting at the start.
    pub backlog: u64,
}

impl Size {
    /// The sizes that the documents give figures for.
    pub const USUAL: [Size; 4] = [
        Size { provers: 600, rollups: 3, backlog: 0 },
        Size { provers: 600, rollups: 3, backlog: 1_000 },
        Size { provers: 20_000, rollups: 100, backlog: 0 },
        Size { provers: 100_000, rollups: 1_000, backlog: 0 },
    ];
}

/// What a market of one size cost.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Figures {
    /// That size.
    #[serde(flatten)]
    pub size: Size,
    /// At the end.
    pub open_batches: u64,
    /// The mean time of a command, with its part of the hashing and copying.
    pub command_us: f64,
    /// The longest that one command, the hashing of one entry or one copy took.
    pub longest_stall_ms: f64,
    /// The longest copy.
    pub copy_ms: f64,
    /// For how long the log waits for a read of one prover's report.
    pub report_read_us: f64,
    /// The same for a page of 100 provers.
    pub page_read_us: f64,
    /// The same for a batch's tree.
    pub tree_read_us: f64,
}

/// Builds a market of this `size`, and times it under load.
pub fn run(size: Size) -> Figures {
    let mut world = World::new(size);
    world.play(WARM_UP, 0);
    let Costs { commands, spent, longest_stall, longest_copy, .. } =
        world.play(LEAST_TIME, LEAST_COMMANDS);
    let [report_read_us, page_read_us, tree_read_us] = time_reads(&world).map(microseconds);
    Figures {
        size,
        open_batches: world.market.headroom().open_batches,
        command_us: microseconds(spent / commands),
        longest_stall_ms: microseconds(longest_stall / 1_000),
        copy_ms: microseconds(longest_copy / 1_000),
        report_read_us,
        page_read_us,
        tree_read_us,
    }
}

/// Rounded to a tenth.
fn microseconds(time: Duration) -> f64 {
    (time.as_nanos() as f64 / 100.0).round() / 10.0
}

fn time_reads(World { market, rollups, .. }: &World) -> [Duration; 3] {
    let mean = |read: &dyn Fn(Address, BatchId)| {
        let started = Instant::now();
        for (number, &rollup) in (0..TIMED_READS.into()).zip(rollups.iter().cycle()) {
            let sequence = market.rollup(rollup).expect("it is registered").next_final;
            let _read = CheckedRead::begin();
            read(prover_address(number), BatchId::new(rollup, sequence));
        }
        started.elapsed() / TIMED_READS
    };
    [
        mean(&|prover, _| drop(black_box(market.prover_report(prover)))),
        mean(&|prover, _| drop(black_box(market.provers(prover, 100)))),
        mean(&|_, batch| drop(black_box((market.batch(batch), market.tree(batch))))),
    ]
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    /// The steps of the mean command, and of the dearest. Then the words that the mean command hashes.
    fn steps(provers: u64, rollups: u64, backlog: u64) -> [u64; 3] {
        let mut world = World::new(Size { provers, rollups, backlog });
        world.play(WARM_UP, 0);
        let costs = world.play(LEAST_TIME, 10_000);
        let commands = u64::from(costs.commands);
        [costs.steps / commands, costs.most_steps, costs.words / commands]
    }

    #[test]
    fn a_command_takes_no_more_steps_and_hashes_little_more_in_a_larger_market() {
        let [mean, most, words] = steps(600, 3, 0);
        assert!(mean > 10 && words > 100, "steps and words are counted");
        for size @ (provers, rollups, backlog) in [(10_000, 100, 0), (600, 3, 500), (600, 300, 20)]
        {
            let found = steps(provers, rollups, backlog);
            assert!(
                found[0] <= 2 * mean && found[1] <= 2 * most,
                "{size:?} takes {found:?} steps, and a small market {mean} and {most}"
            );
            // In a small market, the commands of one entry share more pages.
            assert!(found[2] <= 3 * words, "{size:?} hashes {} words, and not {words}", found[2]);
        }
    }
}
