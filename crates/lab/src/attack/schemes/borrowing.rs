//! A rollup may borrow the shares of all rollups with longer windows. These declare the shortest
//! window, and send more than the whole fleet can prove. Each is compared with an ordinary rollup.

use super::{Arena, Scheme};

pub(super) enum Borrowing {
    /// One window's work for the whole fleet, at once. It is not late, and so borrows, for longest.
    Flood,
    /// The same work in leaves just too short for the lenders to keep room against them.
    LongJobs,
    /// The same in leaves that outlast the lenders' windows.
    OverlongJobs,
    /// The same load in jobs a tenth as long, so that a batch is always about to need a slot.
    TinyJobs,
    /// A little more than the fleet's capacity, evenly, in a window of one critical path.
    Overload,
}

impl Scheme for Borrowing {
    fn enter(&self, arena: &mut Arena) {
        arena.add_rollup(arena.rollup());
    }

    fn arm(&self, arena: &mut Arena) {
        let (mut flood, work) = (arena.rollup(), arena.scenario.work);
        let shortest = arena.shortest_window();
        flood.window = shortest.mul_f64(0.95);
        flood.backlog_limit = 10_000;
        match self {
            Self::Flood => {}
            Self::LongJobs | Self::OverlongJobs => {
                let all = work.leaf.mul_f64(flood.weight) * flood.largest_tree().leaves().into();
                let each = shortest.mul_f64(if matches!(self, Self::LongJobs) { 0.3 } else { 1.5 });
                flood.huge_leaves = Some(all.div_duration_f64(each).ceil() as u16);
            }
            Self::TinyJobs => (flood.weight, flood.transactions) = (flood.weight * 0.1, 1),
            Self::Overload => {
                let path = work.leaf + u32::from(flood.largest_tree().depth().get()) * work.merge;
                flood.window = flood.window.min(path.mul_f64(flood.weight));
            }
        }
        let each = arena.time_per_batch(&flood);
        (flood.every, flood.burst) = match self {
            Self::Overload => (each.mul_f64(0.9), 1),
            _ => (flood.window, flood.window.div_duration_f64(each).ceil() as u32),
        };
        arena.change_rollup(|rollup| *rollup = flood.clone());
    }
}
