//! Makes the operating system's clocks tell simulated time, on a thread that runs a simulation.
//!
//! Our own code reads only tokio's clock, but libraries do not all: HTTP/2 forgets reset streams
//! and dates its answers by the system's. A run on a busy machine would then take another course.

use std::cell::Cell;
use std::time::Duration;

use libc::{c_int, clockid_t, timespec};

use crate::plot::TIMELINE;

thread_local! {
    static NOW: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Holds this thread's clocks at the simulated time `now`.
pub(crate) fn set(now: Duration) {
    NOW.set(Some(Duration::from_millis(TIMELINE.epoch.0) + now));
}

/// Takes the place of the C library's function, through which Rust reads every clock.
#[expect(unsafe_code, reason = "only the linker can stand between a library and the clock")]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    let Some(now) = NOW.get() else {
        // SAFETY: these are the arguments that the C library would have passed on.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) as c_int };
    };
    // SAFETY: the caller gives a place for one `timespec`.
    unsafe {
        time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos() as _ })
    };
    0
}

#[test]
fn the_standard_clocks_tell_simulated_time() {
    set(Duration::ZERO);
    let (instant, time_of_day) = (std::time::Instant::now(), std::time::SystemTime::now());
    set(Duration::from_secs(90));
    assert_eq!(instant.elapsed(), Duration::from_secs(90));
    assert_eq!(time_of_day.elapsed().ok(), Some(Duration::from_secs(90)));
}
