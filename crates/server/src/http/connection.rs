//! Which lane a connection runs in, and which connection goes when there are too many.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::future::poll_fn;
use std::iter::from_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::lanes::{Lane, Lanes};
use crate::desk::{Caller, Seats};
use crate::metrics::Metrics;

/// A connection belongs to the crowd once it has asked so many times more than it has paused.
const HASTY_REQUESTS: u32 = 8;
const PAUSE: Duration = Duration::from_millis(100);
/// For how long after it last ran a connection with credit has a claim to its place. So a merchant outlasts any crowd while it
/// waits for a receipt, but cannot keep a place for ever with one transfer.
const CLAIM_WITH_CREDIT: Duration = Duration::from_secs(10);
/// Any other's claim lasts as long as it has been open, up to this. So newcomers do not displace those who follow the chain.
const LONGEST_CLAIM_WITHOUT: Duration = Duration::from_secs(5);
/// The latest arrivals keep their places, up to one place in this many, so that they have time to earn credit.
const PLACES_PER_NEWCOMER: usize = 8;
/// An address that holds more than one place in this many is the first to lose one, unless that has a claim by credit.
const PLACES_PER_ADDRESS: usize = 64;
/// When all are taken, one place in this many is freed at once. A look at all for each newcomer could not keep up with a flood.
const PLACES_PER_CLOSED: usize = 128;
/// So many may have been told to close and still hold their sockets.
const MOST_CLOSING: usize = 64;
/// While the desk is short of room, this is how often those who hoard it are looked for.
const HOARDING_CHECK: Duration = Duration::from_millis(100);

pub(super) struct Connection {
    pub(super) caller: Arc<Caller>,
    /// That of its last request's [`Asker`](crate::asker::Asker), or at first of its peer.
    pub(super) origin: AtomicUsize,
    opened: Instant,
    state: Mutex<State>,
    task: AtomicWaker,
}

struct State {
    /// Its lane while it has no credit.
    errand: Lane,
    /// Its requests, less its pauses.
    haste: u32,
    answered: Instant,
    /// When there are too many, the one whose claim ends first is closed.
    claim_ends: Instant,
    is_closed: bool,
}

impl Connection {
    fn new(origin: usize, opened: Instant) -> Self {
        let state =
            State { errand: Lane::Asking, haste: 0, answered: opened, claim_ends: opened, is_closed: false };
        Self {
            caller: Arc::default(),
            origin: origin.into(),
            opened,
            state: state.into(),
            task: AtomicWaker::new(),
        }
    }

    /// Returns the lane in which the request is to begin.
    pub(super) fn on_request(&self, now: Instant) -> Lane {
        let mut state = self.state.lock();
        let pauses = (now - state.answered).div_duration_f32(PAUSE) as u32;
        state.haste = (state.haste.saturating_sub(pauses) + 1).min(2 * HASTY_REQUESTS);
        state.errand = if state.haste > HASTY_REQUESTS { Lane::Crowd } else { Lane::Asking };
        if self.caller.credit().is_left() { Lane::Merchants } else { state.errand }
    }

    /// `stream` is the lane for the rest of an answer that has only begun.
    pub(super) fn on_answer(&self, now: Instant, stream: Option<Lane>) {
        let mut state = self.state.lock();
        (state.answered, state.errand) = (now, stream.unwrap_or(state.errand));
    }

    /// Renews its claim, and says where it belongs. `None` if it has been closed.
    fn lane(&self, now: Instant) -> Option<Lane> {
        let mut state = self.state.lock();
        let (lane, claim) = match self.caller.credit().is_left() {
            true => (Lane::Merchants, CLAIM_WITH_CREDIT),
            false => (state.errand, (now - self.opened).min(LONGEST_CLAIM_WITHOUT)),
        };
        state.claim_ends = now + claim;
        (!state.is_closed).then_some(lane)
    }

    fn close(&self) {
        self.state.lock().is_closed = true;
        self.task.wake();
    }

    /// Does `work` while it belongs in `lane`. Then it gives the next lane, unless it is over.
    fn poll(&self, lane: Lane, work: &mut BoxFuture<()>, cx: &mut Context) -> Poll<Option<Lane>> {
        self.task.register(cx.waker());
        self.caller.credit().watch(cx.waker());
        let began = Instant::now();
        let mut next = self.lane(began);
        if next == Some(lane) {
            if work.as_mut().poll(cx).is_ready() {
                return Poll::Ready(None);
            }
            let now = Instant::now();
            self.caller.credit().spend(now - began);
            next = self.lane(now);
        }
        if next == Some(lane) { Poll::Pending } else { Poll::Ready(next) }
    }
}

/// All that are open, by their order of arrival.
pub(super) struct Connections {
    places: usize,
    open: Mutex<BTreeMap<u64, Arc<Connection>>>,
    sockets: Arc<Semaphore>,
    metrics: Arc<Metrics>,
}

/// One connection's place, until it is dropped.
pub(super) struct Place {
    pub(super) connection: Arc<Connection>,
    number: u64,
    all: Arc<Connections>,
    _socket: OwnedSemaphorePermit,
}

impl Connections {
    pub(super) fn new(places: usize, metrics: Arc<Metrics>) -> Arc<Self> {
        let sockets = Semaphore::new(places + MOST_CLOSING).into();
        Arc::new(Self { places, open: Mutex::default(), sockets, metrics })
    }

    /// A newcomer always gets a place, for those who hold them all may be doing nothing with them.
    pub(super) async fn admit(self: &Arc<Self>, number: u64, origin: usize, now: Instant) -> Place {
        let _socket = self.sockets.clone().acquire_owned().await.expect("it is never closed");
        let (mut open, connection) = (self.open.lock(), Arc::new(Connection::new(origin, now)));
        if open.len() >= self.places {
            self.make_room(&mut open, number, now);
        }
        open.insert(number, connection.clone());
        self.metrics.connections.set(open.len() as i64);
        Place { connection, number, all: self.clone(), _socket }
    }

    /// Closes the weakest few of those that came well before the newcomer `number`.
    fn make_room(&self, open: &mut BTreeMap<u64, Arc<Connection>>, number: u64, now: Instant) {
        let mut held = HashMap::<usize, usize>::new();
        open.values().for_each(|it| *held.entry(it.origin.load(Relaxed)).or_default() += 1);
        let share = self.places.div_ceil(PLACES_PER_ADDRESS);
        let older = open.range(..number.saturating_sub((self.places / PLACES_PER_NEWCOMER) as u64));
        let mut weakest = Vec::from_iter(older.map(|(&number, it)| (it.state.lock().claim_ends, number, it)));
        weakest.sort_unstable_by_key(|&(claim_ends, number, _)| (claim_ends, number));
        let mut in_excess = BTreeMap::<usize, VecDeque<u64>>::new();
        for &(claim_ends, number, it) in &weakest {
            let origin = it.origin.load(Relaxed);
            if held.get(&origin) > Some(&share) && !(it.caller.credit().is_left() && now < claim_ends) {
                in_excess.entry(origin).or_default().push_back(number);
            }
        }
        let of_largest_holders = from_fn(|| {
            in_excess.retain(|origin, numbers| held[origin] > share && !numbers.is_empty());
            let (&origin, numbers) = in_excess.iter_mut().max_by_key(|(origin, _)| held[*origin])?;
            *held.get_mut(&origin)? -= 1;
            numbers.pop_front()
        });
        let in_turn = of_largest_holders.chain(Vec::from_iter(weakest.iter().map(|&(_, number, _)| number)));
        let closed = in_turn.filter_map(|it| open.remove(&it)).take(self.places.div_ceil(PLACES_PER_CLOSED));
        self.metrics.count_drops("connections", closed.map(|it| it.close()).count());
    }

    /// A client may read as slowly as it likes, until others need the seats that its answers take.
    pub(super) async fn close_hoarders(self: Arc<Self>, seats: Seats) {
        loop {
            tokio::time::sleep(HOARDING_CHECK).await;
            if seats.are_short() {
                let (mut open, now) = (self.open.lock(), Instant::now());
                let hoarders = open.extract_if(.., |_, it| it.caller.is_hoarding(now));
                self.metrics.count_drops("connections", hoarders.map(|(_, it)| it.close()).count());
            }
        }
    }
}

impl Place {
    /// Runs all that is done for the connection, first in `lane` and then wherever it belongs.
    pub(super) fn run(self, lanes: Lanes, lane: Lane, mut work: BoxFuture<'static, ()>) {
        lanes.runtime(lane).clone().spawn(async move {
            if let Some(next) = poll_fn(|cx| self.connection.poll(lane, &mut work, cx)).await {
                self.run(lanes, next, work);
            }
        });
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut open = self.all.open.lock();
        open.remove(&self.number);
        self.all.metrics.connections.set(open.len() as i64);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Connections with so many transfers, that last ran at that age. Says which are open in the end.
    fn survivors(places: usize, clients: &[(usize, u64)]) -> Vec<bool> {
        let all = Connections::new(places, Arc::default());
        let arrive = |(number, &(transfers, age_s))| {
            let place =
                all.admit(number, 0, Instant::now() - Duration::from_secs(age_s)).now_or_never().unwrap();
            (0..transfers).for_each(|_| place.connection.caller.credit().earn());
            place.connection.lane(Instant::now());
            place
        };
        let places = Vec::from_iter((0..).zip(clients).map(arrive));
        places.iter().map(|it| it.connection.lane(Instant::now()).is_some()).collect()
    }

    #[test]
    fn an_address_that_holds_most_places_does_not_displace_the_young_connection_of_another() {
        let (all, now) = (Connections::new(64, Arc::default()), Instant::now());
        let arrive = |number| {
            let place = all.admit(number, (number == 70).into(), now).now_or_never().unwrap();
            place.connection.lane(if number == 70 { now } else { now + PAUSE });
            place
        };
        let places = Vec::from_iter((0..100).map(arrive));
        assert!(places[70].connection.lane(now).is_some());
    }

    /// Address 1 has the strongest claims, and two connections more than its share.
    #[test]
    fn one_look_at_all_connections_makes_room_for_many_and_takes_no_address_below_its_share() {
        let (all, now) = (Connections::new(1024, Arc::default()), Instant::now());
        let arrive = |number: u64| {
            let origin = if number < 18 { 1 } else { number as usize };
            let place = all.admit(number, origin, now).now_or_never().unwrap();
            place.connection.lane(if origin == 1 { now + PAUSE } else { now });
            place
        };
        let closed = |places: &[Place]| {
            Vec::from_iter(
                places.iter().filter(|it| it.connection.state.lock().is_closed).map(|it| it.number),
            )
        };
        let mut places = Vec::from_iter((0..1024).map(arrive));
        for number in 1024..1032 {
            places.push(arrive(number));
            assert_eq!(closed(&places), [0, 1, 18, 19, 20, 21, 22, 23]);
        }
    }

    #[test]
    fn newcomers_displace_each_other_and_neither_a_merchant_nor_a_follower() {
        assert_eq!(
            survivors(3, &[(1000, 0), (0, 5), (0, 0), (0, 0), (0, 0)]),
            [true, true, false, false, true]
        );
    }

    #[test]
    fn a_newcomer_outlasts_the_next_even_if_all_others_have_credit() {
        let clients = [vec![(1000, 0); PLACES_PER_NEWCOMER], vec![(0, 0); 2]].concat();
        assert_eq!(survivors(PLACES_PER_NEWCOMER, &clients)[PLACES_PER_NEWCOMER..], [true, true]);
    }

    #[test]
    fn a_connection_is_in_the_crowd_only_while_it_asks_without_pause_and_has_no_credit() {
        let mut now = Instant::now();
        let connection = Connection::new(0, now);
        let mut ask = |pause| {
            now += pause;
            let lane = connection.on_request(now);
            // Waiting for an answer is no pause.
            now += 10 * PAUSE;
            connection.on_answer(now, None);
            lane
        };
        assert!((0..100).all(|_| ask(PAUSE * 3 / 2) == Lane::Asking));
        assert_eq!((0..100).filter(|_| ask(Duration::ZERO) == Lane::Asking).count(), 7);
        assert_eq!(ask(20 * PAUSE), Lane::Asking);
        connection.caller.credit().earn();
        assert!((0..100).all(|_| ask(Duration::ZERO) == Lane::Merchants));
    }
}
