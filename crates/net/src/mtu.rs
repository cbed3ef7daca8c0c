//! Path MTU discovery: which of our datagrams get through to one peer.
//!
//! We send *gauges*, which are only padding, and the peer names the length of each that it gets. Silence proves nothing, for the
//! peer may be down. A length is too long only once shorter gauges have been answered several times, and it has not.
//! Nothing rests on ICMP or on IP fragments, which many networks drop and any stranger can forge.
//!
//! Some platforms take a run of datagrams for segmentation offload, and lose it. So while we send runs, gauges travel as one
//! that is as long as the longest of them.

use std::{mem, time::Duration};

use crate::{MAX_MESSAGE_BYTES, halves::MAX_HALF_BYTES, packet::OVERHEAD_BYTES, timers::among};

/// The lengths of the gauges. The empty one shows that the peer answers at all.
const GAUGES: [usize; 3] = [0, MAX_HALF_BYTES, MAX_MESSAGE_BYTES];
/// The length of the gauges that travel as a run. Each fits wherever a half does, and two exceed 1,500.
pub(crate) const RUN_GAUGE: usize = MAX_HALF_BYTES - 1;
/// The most datagrams that Linux takes in one run.
const MOST_RUN_GAUGES: usize = 64;
/// So many answers to the empty gauge, with none to a longer one between, show that one to be too long.
const MISSES: u8 = 5;
const TRIES_PER_ROUND: u8 = 2 * MISSES;
const TRY_INTERVAL: Duration = Duration::from_millis(500);
/// The time between rounds. In a large committee it grows, so that all links together begin about 13 a second.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
const ROUND_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(75);

#[derive(Default)]
pub(crate) struct PathMtu {
    /// Whether a gauge of full length has ever got through.
    has_fitted: bool,
    whole_misses: u8,
    half_misses: u8,
    /// Whether a long message has been sent since the last gauge.
    is_used: bool,
    /// So many gauges match the longest run that there has been to send since the last round began.
    longest_run: usize,
    /// How many the last run of gauges had.
    gauged_run: usize,
    /// Whether a run of gauges is unanswered, and whether a lone one that followed it has been answered.
    awaits_run: bool,
    loses_runs: bool,
    /// How many this round has had.
    tries: u8,
    tried_at: Option<Duration>,
}

impl PathMtu {
    /// Whether a long message that is about to leave must be split. It must until the path is known, so a start loses none.
    pub(crate) fn needs_halves(&mut self) -> bool {
        self.is_used = true;
        !self.fits()
    }

    /// Whether several `datagrams` that are about to leave, of so many `bytes` in all, may be offloaded as one run.
    pub(crate) fn takes_run(&mut self, datagrams: usize, bytes: usize) -> bool {
        let gauges = datagrams.max(bytes.div_ceil(RUN_GAUGE + OVERHEAD_BYTES)).min(MOST_RUN_GAUGES);
        (self.longest_run, self.is_used) = (self.longest_run.max(gauges), true);
        !self.loses_runs
    }

    /// Whether the longest datagrams vanish.
    pub(crate) fn is_small(&self) -> bool {
        self.whole_misses >= MISSES
    }

    /// Whether their halves do too.
    pub(crate) fn loses_halves(&self) -> bool {
        self.half_misses >= MISSES
    }

    /// The lengths of the gauges to send now. A path that fits gets one a round, and none while it is idle.
    pub(crate) fn poll(&mut self, now: Duration, validators: usize) -> Vec<usize> {
        let interval = match self.tries {
            0 if self.fits() && !self.is_used => return Vec::new(),
            0 => ROUND_INTERVAL.max(ROUND_INTERVAL_PER_VALIDATOR * validators as u32),
            _ => among(validators, TRY_INTERVAL, 2),
        };
        if self.tried_at.is_some_and(|at| now < at + interval) {
            return Vec::new();
        }
        let gauges: &[usize] =
            if self.tries == 0 && !self.is_small() { &[MAX_MESSAGE_BYTES] } else { &GAUGES };
        let run = if self.tries == 0 { mem::take(&mut self.longest_run) } else { 0 };
        if run > 0 {
            // Or a round with only short runs would bring back the offload, and lose the next long ones.
            self.gauged_run = if self.loses_runs { self.gauged_run.max(run) } else { run };
            self.awaits_run = true;
        }
        (self.tries, self.tried_at, self.is_used) = ((self.tries + 1) % TRIES_PER_ROUND, Some(now), false);
        [&vec![RUN_GAUGE; if run > 0 { self.gauged_run } else { 0 }], gauges].concat()
    }

    /// The peer has got a gauge of this length.
    pub(crate) fn on_answer(&mut self, length: usize) {
        (self.awaits_run, self.loses_runs) = match length {
            RUN_GAUGE => (false, false),
            _ => (false, self.loses_runs || self.awaits_run),
        };
        match length {
            RUN_GAUGE => {}
            MAX_MESSAGE_BYTES => (self.has_fitted, self.whole_misses, self.half_misses) = (true, 0, 0),
            MAX_HALF_BYTES => self.half_misses = 0,
            _ => {
                self.whole_misses = self.whole_misses.saturating_add(1);
                self.half_misses = self.half_misses.saturating_add(1);
            }
        }
        if length == MAX_MESSAGE_BYTES || (length == MAX_HALF_BYTES && self.is_small()) || self.loses_halves()
        {
            self.tries = 0;
        }
    }

    /// Our own interface has refused a datagram for its length.
    pub(crate) fn on_refusal(&mut self) {
        self.whole_misses = MISSES;
    }

    fn fits(&self) -> bool {
        self.has_fitted && !self.is_small()
    }
}
