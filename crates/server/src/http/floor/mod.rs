//! Which connection has the API's thread next, and which one goes when there are too many.
//!
//! Were each connection a task of the runtime, all that are ready would run once before any ran again. Thousands of
//! busy ones would make that round last seconds, and the desk, which takes one final block a round, would fall behind
//! the chain. So they all run within one task, which gives way to the desk every few milliseconds.
//!
//! There are four lanes, which get equal time: one for connections that have [credit](crate::desk::Credit), and one for
//! each [`Errand`] of the rest. So a crowd holds up neither merchants nor those who have come for something else.

mod lane;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Notify, mpsc};
use tokio::task::{unconstrained, yield_now};

use self::lane::{Lane, Used};
use crate::desk::{Caller, Seats};
use crate::metrics::Metrics;

/// For how long one lane is served before the next lane, or the desk, has the thread.
const SLICE: Duration = Duration::from_millis(1);
/// For how long after a turn a connection with credit has a claim to its seat. So a merchant outlasts any crowd while it
/// waits for a receipt, but cannot keep a seat for ever with one transfer.
const CLAIM_WITH_CREDIT: Duration = Duration::from_secs(10);
/// Any other's claim lasts as long as it has been open, up to this. So newcomers do not unseat those who follow the chain.
const LONGEST_CLAIM_WITHOUT: Duration = Duration::from_secs(5);
/// The latest arrivals keep their seats, up to one seat in this many, so that they have time to earn credit.
const SEATS_PER_NEWCOMER: usize = 8;
/// While the desk is short of room, this is how often those who hoard it are looked for.
const HOARDING_CHECK: Duration = Duration::from_millis(100);

/// What a connection's latest request is for. That names its lane, unless it has credit.
#[derive(Clone, Copy, Default)]
pub(super) enum Errand {
    /// A stream of blocks or events.
    Following = 1,
    /// A stream of transfers.
    Submitting,
    /// One answer.
    #[default]
    Asking,
}

const WITH_CREDIT: usize = 0;
const LANES: usize = Errand::Asking as usize + 1;

type Id = u64;

pub(super) struct Connection {
    pub(super) caller: Arc<Caller>,
    pub(super) errand: Arc<Mutex<Errand>>,
    /// All that is done for it. Dropping this closes it.
    pub(super) work: BoxFuture<'static, ()>,
}

struct Seated {
    connection: Connection,
    waker: Waker,
    /// For each lane.
    used: [Used; LANES],
    opened: Instant,
    /// When there are too many, the one whose claim to its seat ends first is closed.
    claim_ends: Instant,
}

pub(super) struct Floor {
    seats: usize,
    seated: HashMap<Id, Seated>,
    next_id: Id,
    lanes: [Lane; LANES],
    by_claim: BTreeSet<(Instant, Id)>,
    woken: Arc<Woken>,
    desk_seats: Seats,
    next_hoarding_check: Instant,
    metrics: Arc<Metrics>,
}

/// The connections that have asked for a turn, and are yet to be put in a lane.
#[derive(Default)]
struct Woken {
    ids: Mutex<Vec<Id>>,
    any: Notify,
}

struct Bell {
    id: Id,
    woken: Arc<Woken>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.woken.ids.lock().push(self.id);
        self.woken.any.notify_one();
    }
}

impl Floor {
    pub(super) fn new(seats: usize, desk_seats: Seats, metrics: Arc<Metrics>) -> Self {
        let (seated, lanes, by_claim, woken) = Default::default();
        Self {
            seats,
            seated,
            next_id: 0,
            lanes,
            by_claim,
            woken,
            desk_seats,
            next_hoarding_check: Instant::now(),
            metrics,
        }
    }

    /// Runs the connections that arrive, until it is dropped.
    pub(super) async fn serve(mut self, mut arrivals: mpsc::Receiver<Connection>) {
        // The runtime's own limit on a task's work would be shared by all connections.
        unconstrained(async {
            loop {
                if self.lanes.iter().all(Lane::is_empty) {
                    tokio::select! {
                        Some(connection) = arrivals.recv() => self.seat(connection),
                        () = self.woken.any.notified() => {}
                    }
                }
                while let Ok(connection) = arrivals.try_recv() {
                    self.seat(connection);
                }
                self.round();
                self.close_hoarders(Instant::now());
                yield_now().await;
            }
        })
        .await
    }

    /// A newcomer always gets a seat, for those who hold them all may be doing nothing with them.
    fn seat(&mut self, connection: Connection) {
        let newcomers_from = self.next_id.saturating_sub((self.seats / SEATS_PER_NEWCOMER) as Id);
        if self.seated.len() >= self.seats
            && let Some(&(_, weakest)) = self.by_claim.iter().find(|(_, id)| *id < newcomers_from)
        {
            self.close(weakest);
            self.metrics.count_drops("connections", 1);
        }
        let (id, opened) = (self.next_id, Instant::now());
        self.next_id += 1;
        let waker = Waker::from(Arc::new(Bell { id, woken: self.woken.clone() }));
        waker.wake_by_ref();
        self.by_claim.insert((opened, id));
        self.seated
            .insert(id, Seated { connection, waker, used: Default::default(), opened, claim_ends: opened });
        self.metrics.connections.inc();
    }

    /// A client may read as slowly as it likes, until others need the room that its answers take.
    fn close_hoarders(&mut self, now: Instant) {
        if now < self.next_hoarding_check || !self.desk_seats.are_short() {
            return;
        }
        self.next_hoarding_check = now + HOARDING_CHECK;
        let hoarders = self.seated.iter().filter(|(_, seated)| seated.connection.caller.is_hoarding(now));
        let hoarders = Vec::from_iter(hoarders.map(|(&id, _)| id));
        self.metrics.count_drops("connections", hoarders.len());
        hoarders.into_iter().for_each(|id| self.close(id));
    }

    fn close(&mut self, id: Id) {
        let Some(seated) = self.seated.remove(&id) else { return };
        self.by_claim.remove(&(seated.claim_ends, id));
        self.lanes.iter_mut().zip(seated.used).for_each(|(lane, used)| lane.leave(id, used));
        self.metrics.connections.dec();
    }

    fn round(&mut self) {
        for lane in 0..LANES {
            let mut spent = Duration::ZERO;
            self.line_up();
            while spent < SLICE
                && let Some(id) = self.lanes[lane].next()
            {
                spent += self.turn(lane, id);
                self.line_up();
            }
        }
    }

    /// Earning credit wakes a connection too, so one that is far back without it moves over at once.
    fn line_up(&mut self) {
        let woken = mem::take(&mut *self.woken.ids.lock());
        for id in woken {
            let Some(Seated { connection, waker, used, .. }) = self.seated.get_mut(&id) else { continue };
            let has_credit = connection.caller.credit().is_left(waker);
            let lane = if has_credit { WITH_CREDIT } else { *connection.errand.lock() as usize };
            (0..LANES)
                .filter(|&other| other != lane)
                .for_each(|other| self.lanes[other].leave(id, used[other]));
            self.lanes[lane].enter(id, &mut used[lane]);
        }
    }

    /// Returns how long it took.
    fn turn(&mut self, lane: usize, id: Id) -> Duration {
        let seated = self.seated.get_mut(&id).expect("a closed connection has left the lanes");
        let Seated { connection: Connection { caller, work, .. }, waker, used, opened, claim_ends } = seated;
        let (began, worked) = (Instant::now(), processor_time());
        let is_over = work.as_mut().poll(&mut Context::from_waker(waker)).is_ready();
        let time = began.elapsed();
        // Among thousands, a millisecond in which the thread had no core would put it back by seconds.
        self.lanes[lane].charge(&mut used[lane], processor_time().saturating_sub(worked));
        caller.credit().spend(time);
        self.by_claim.remove(&(*claim_ends, id));
        *claim_ends = began
            + match caller.credit().is_left(waker) {
                true => CLAIM_WITH_CREDIT,
                false => (began - *opened).min(LONGEST_CLAIM_WITHOUT),
            };
        self.by_claim.insert((*claim_ends, id));
        if is_over {
            self.close(id);
        }
        time
    }
}

/// For how long this thread has had a core.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::future::{pending, poll_fn};
    use std::task::Poll;

    use super::*;

    /// Gives a connection that does nothing its first turn, `age_s` after it opened. It is open for as long as somebody
    /// else holds the caller.
    fn seat_idle(floor: &mut Floor, transfers: usize, age_s: u64) -> Arc<Caller> {
        let caller = Arc::<Caller>::default();
        (0..transfers).for_each(|_| caller.credit().earn());
        floor.seat(Connection { caller: caller.clone(), errand: Arc::default(), work: Box::pin(pending()) });
        floor.seated.get_mut(&(floor.next_id - 1)).unwrap().opened -= Duration::from_secs(age_s);
        floor.round();
        caller
    }

    fn is_open(caller: &Arc<Caller>) -> bool {
        Arc::strong_count(caller) > 1
    }

    #[test]
    fn newcomers_unseat_each_other_and_neither_a_merchant_nor_a_follower() {
        let mut floor = Floor::new(3, Seats::default(), Arc::default());
        let clients = [(1000, 0), (0, 5), (0, 0), (0, 0), (0, 0)];
        let callers = clients.map(|(transfers, age_s)| seat_idle(&mut floor, transfers, age_s));
        assert_eq!(callers.each_ref().map(is_open), [true, true, false, false, true]);
    }

    #[test]
    fn a_newcomer_outlasts_the_next_even_if_all_others_have_credit() {
        let mut floor = Floor::new(SEATS_PER_NEWCOMER, Seats::default(), Arc::default());
        (0..SEATS_PER_NEWCOMER).for_each(|_| drop(seat_idle(&mut floor, 1000, 0)));
        assert!([(); 2].map(|()| seat_idle(&mut floor, 0, 0)).iter().all(is_open));
    }

    #[test]
    fn a_turn_in_which_the_thread_had_no_core_costs_no_place() {
        let (mut floor, turns) =
            (Floor::new(2, Seats::default(), Arc::default()), Arc::new(Mutex::new(Vec::new())));
        for is_interrupted in [true, false] {
            let turns = turns.clone();
            let work = poll_fn(move |context| {
                turns.lock().push(is_interrupted);
                if turns.lock().len() == 1 {
                    std::thread::sleep(1000 * SLICE);
                }
                let until = processor_time() + SLICE;
                while processor_time() < until {}
                context.waker().wake_by_ref();
                Poll::Pending
            });
            floor.seat(Connection { caller: Arc::default(), errand: Arc::default(), work: Box::pin(work) });
        }
        assert!((0..500).any(|_| {
            floor.round();
            turns.lock()[1..].contains(&true)
        }));
    }

    #[test]
    fn a_round_ends_among_the_ever_busy_and_serves_streams_and_merchants() {
        let (mut floor, turns) =
            (Floor::new(1000, Seats::default(), Arc::default()), Arc::new(Mutex::new(Vec::new())));
        let seat_busy = |name| {
            let (caller, turns) = (Arc::<Caller>::default(), turns.clone());
            let work = poll_fn(move |context| {
                turns.lock().push(name);
                std::thread::sleep(SLICE);
                context.waker().wake_by_ref();
                Poll::Pending
            });
            let errand =
                Arc::new(Mutex::new(if name == 998 { Errand::Following } else { Errand::Submitting }));
            floor.seat(Connection { caller: caller.clone(), errand, work: Box::pin(work) });
            caller
        };
        let callers: Vec<_> = (0..1000).map(seat_busy).collect();
        floor.round();
        callers[999].credit().earn();
        floor.round();
        floor.round();
        assert_eq!(*turns.lock(), [998, 0, 999, 998, 1, 998, 2]);
    }
}
