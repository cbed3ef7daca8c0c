//! How long an event takes, by a count of the steps that the validator's code takes in it.
//!
//! In a build by `tools/metered-lab`, the compiler has put a call to [`__sanitizer_cov_trace_pc`] on every branch of the
//! protocol's crates. So no loop can hide, and unlike a clock the count is the same on every run. In any other build
//! nothing calls it, and events take no time.

use std::cell::Cell;

use super::Micros;

// Off by default. It catches an event that is too slow: a planted scan failed 11 of 16 seeds. It is off because it needs a build
// of its own, in which 500 seeds took 167 s of processor, against 103. Turn it on, with `tools/metered-lab`, after a change to
// a loop on the core thread. See journal/sieges-and-slow-events.md.
pub(super) const IS_BUILT_IN: bool = option_env!("TIDEWATER_METERED").is_some();

/// A few times what a step really takes, as on a busy machine whose queues no longer fit its caches.
const STEPS_PER_MICROSECOND: u64 = 100;

/// An event of up to a millisecond counts as instant. Nearly all are, so most seeds run the same in every build.
const FREE_STEPS: u64 = 1_000 * STEPS_PER_MICROSECOND;

thread_local! {
    static STEPS: Cell<u64> = const { Cell::new(0) };
}

#[expect(unsafe_code, reason = "the compiler's instrumentation calls it by this name")]
#[unsafe(no_mangle)]
extern "C" fn __sanitizer_cov_trace_pc() {
    STEPS.set(STEPS.get() + 1);
}

/// Does `work`, and returns its steps.
pub(super) fn count(work: impl FnOnce()) -> u64 {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}

/// How long an event of so many steps keeps its validator from the next.
pub(super) fn duration(steps: u64) -> Micros {
    steps.saturating_sub(FREE_STEPS) / STEPS_PER_MICROSECOND
}
