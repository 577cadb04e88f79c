//! A simulated process: a tokio runtime of its own, whose clock moves only when it is told to.
//!
//! So a process that is not run is frozen, timers and all, and one that is dropped has crashed
//! between two polls. The code inside needs to know of neither.

use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime, RngSeed};
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep_until};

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
