//! A simulated process: a tokio runtime of its own, whose clock moves only when it is told to.
//!
//! So a process that is not run is frozen, timers and all, and one that is dropped has crashed
//! between two polls. The code inside needs to know of neither.

use std::cell::Cell;
use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime, RngSeed};
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep_until};

/// The clock stands still while any task can run, so a busy loop would otherwise hang the run.
const MOST_POLLS_PER_TICK: u32 = 1_000_000;

thread_local! {
    static POLLS: Cell<u32> = const { Cell::new(0) };
}

pub(crate) struct Process<Exit> {
    runtime: LocalRuntime,
    main: JoinHandle<Exit>,
    /// The simulated time at which it started, and what its own clock read then.
    start: (Duration, Instant),
    ran_until: Duration,
}

impl<Exit: 'static> Process<Exit> {
    pub(crate) fn start(
        now: Duration,
        seed: u64,
        main: impl Future<Output = Exit> + 'static,
    ) -> Self {
        let mut builder = Builder::new_current_thread();
        builder.enable_time().start_paused(true).rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
        builder.on_before_task_poll(|task| {
            let polls = POLLS.replace(POLLS.get() + 1);
            assert!(polls < MOST_POLLS_PER_TICK, "a busy loop takes in {}", task.spawned_at());
        });
        let runtime = builder
            .build_local(LocalOptions::default())
            .expect("a runtime without I/O needs nothing of the system");
        let start = (now, runtime.block_on(async { Instant::now() }));
        Self { main: runtime.spawn_local(main), runtime, start, ran_until: now }
    }

    /// Runs from `now` for one `tick`, and gives what its main task returned, if it has.
    pub(crate) fn run(&mut self, now: Duration, tick: Duration) -> Option<Exit> {
        let (frozen_for, (started, zero)) = (now - self.ran_until, self.start);
        self.ran_until = now + tick;
        POLLS.set(0);
        self.runtime.block_on(async {
            if !frozen_for.is_zero() {
                advance(frozen_for).await;
            }
            sleep_until(zero + (self.ran_until - started)).await;
        });
        let exit = self.main.is_finished().then(|| (&mut self.main).now_or_never())??;
        Some(exit.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())))
    }
}
