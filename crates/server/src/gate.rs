//! Something scarce that clients hold for a while: seats at the archive, room for answers, or the line.
//!
//! Those who wait are let in by [`Turns`], first among addresses and then among the connections of one. So a client gains
//! nothing by asking more often, or on more connections. But turns help only if something comes free, and a client can hold
//! on to it. So an address gets no more while it holds more than is left. Enough addresses still get all, and then the gate can
//! only say [who is in the way](Gate::in_the_way).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_api::Code;
use tidewater_chain::Turns;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::asker::Asker;

/// How long one waits before it is told to come back.
const PATIENCE: Duration = Duration::from_secs(3);
/// A connection has one request at a time, but a stream of transfers can set many questions going.
const MOST_WAITING: usize = 16;
/// How often those who have left are looked for.
const ARRIVALS_PER_SWEEP: usize = 256;

#[derive(Clone)]
pub(crate) struct Gate(Arc<Mutex<State>>);

struct State {
    free: usize,
    /// What each gets who has waited.
    portion: usize,
    /// How much is only for addresses that hold nothing.
    kept: usize,
    /// The least that an address held which was refused, since it was last asked who is in the way.
    least_refused: Option<usize>,
    held_by_asker: BTreeMap<Asker, usize>,
    /// By origin, as are the next two.
    held: BTreeMap<usize, usize>,
    /// One item for each of `lines`.
    origins: Turns<usize, usize>,
    lines: BTreeMap<usize, Turns<Waiting>>,
    arrivals: usize,
}

struct Waiting {
    /// What its turn counts for.
    cost: usize,
    bell: oneshot::Sender<Pass>,
}

/// What one asker holds, until this is dropped.
pub(crate) struct Pass {
    gate: Gate,
    asker: Asker,
    amount: usize,
}

/// What a connection holds that is in the way.
pub(crate) struct Holding {
    pub(crate) amount: usize,
    pub(crate) portions_of_address: usize,
}

/// Clients have no stakes, so all count the same.
fn equal_turns<T, K: Copy + Ord + Into<usize>>() -> Turns<T, K> {
    Turns::new(Arc::default())
}

impl Gate {
    pub(crate) fn new(capacity: usize, portion: usize) -> Self {
        let (kept, least_refused, held_by_asker, held, lines, arrivals) = Default::default();
        let (free, origins) = (capacity, equal_turns());
        let state =
            State { free, portion, kept, least_refused, held_by_asker, held, origins, lines, arrivals };
        Self(Arc::new(state.into()))
    }

    /// Keeps the last so much for addresses that hold nothing.
    pub(crate) fn keeping(self, kept: usize) -> Self {
        self.0.lock().kept = kept;
        self
    }

    /// From now on a portion is at least so much.
    pub(crate) fn raise_portion(&self, least: usize) {
        let mut state = self.0.lock();
        state.portion = state.portion.max(least);
    }

    /// So much, if the asker may have it now.
    pub(crate) fn try_take(&self, asker: Asker, amount: usize) -> Option<Pass> {
        let mut state = self.0.lock();
        let kept = state.kept;
        state.take(asker, amount, kept).then(|| Pass { gate: self.clone(), asker, amount })
    }

    /// Waits for a portion, but not for long.
    pub(crate) async fn enter(&self) -> Result<Pass, Code> {
        if self.0.lock().waiting(Asker::current()) >= MOST_WAITING {
            return Err(Code::Busy);
        }
        timeout(PATIENCE, self.wait(1)).await.map_err(|_| Code::Busy)
    }

    /// Waits for a portion, with a turn that counts for `cost`.
    pub(crate) async fn wait(&self, cost: usize) -> Pass {
        let (bell, pass) = oneshot::channel();
        self.0.lock().line_up(Asker::current(), Waiting { cost, bell });
        self.admit();
        pass.await.expect("only those who have left are passed over")
    }

    /// How much a portion lacks, and the connections of each address that holds over twice as much as another which waits, or
    /// has been refused since the last call.
    ///
    /// Addresses are compared in whole portions, so that those with one answer each are equals.
    pub(crate) fn in_the_way(&self) -> (usize, BTreeMap<Asker, Holding>) {
        let mut state = self.0.lock();
        state.forget_those_who_left();
        let refused = state.least_refused.take();
        let State { held, portion, .. } = &*state;
        let portions = |origin: &usize| held.get(origin).map_or(0, |it| it.div_ceil(*portion));
        let least = state.lines.keys().map(portions).chain(refused.map(|it| it.div_ceil(*portion))).min();
        let holders = state.held_by_asker.iter().filter_map(|(&asker, &amount)| {
            let portions_of_address = portions(&asker.origin);
            (2 * least? < portions_of_address).then_some((asker, Holding { amount, portions_of_address }))
        });
        (portion.saturating_sub(state.free), holders.collect())
    }

    fn admit(&self) {
        loop {
            let Some((asker, amount, bell)) = self.0.lock().next() else { return };
            // If it has left just now the pass is dropped, which takes the lock.
            let _ = bell.send(Pass { gate: self.clone(), asker, amount });
        }
    }
}

impl State {
    fn take(&mut self, asker: Asker, amount: usize, kept: usize) -> bool {
        let held = self.held.get(&asker.origin);
        let may = may_take(held, self.free, amount, kept);
        if may {
            self.free -= amount;
            *self.held.entry(asker.origin).or_default() += amount;
            *self.held_by_asker.entry(asker).or_default() += amount;
        } else {
            self.least_refused = self.least_refused.into_iter().chain([*held.unwrap_or(&0)]).min();
        }
        may
    }

    fn waiting(&mut self, Asker { origin, connection }: Asker) -> usize {
        self.lines.get_mut(&origin).map_or(0, |line| {
            line.pop_stale(|it| it.bell.is_closed());
            line.waiting(connection)
        })
    }

    /// Otherwise they would pile up for as long as nothing is free, and each turn looks at them all.
    fn forget_those_who_left(&mut self) {
        // Only a charge makes `Turns` forget an empty line.
        self.lines.retain(|_, line| {
            line.pop_stale(|it| it.bell.is_closed());
            line.charge(0, 0);
            !line.is_empty()
        });
        self.origins.pop_stale(|origin| !self.lines.contains_key(origin));
        self.origins.charge(0, 0);
    }

    fn line_up(&mut self, Asker { origin, connection }: Asker, waiting: Waiting) {
        self.arrivals += 1;
        if self.arrivals.is_multiple_of(ARRIVALS_PER_SWEEP) {
            self.forget_those_who_left();
        }
        let line = self.lines.entry(origin).or_insert_with(|| {
            self.origins.push(origin, origin);
            equal_turns()
        });
        line.push(connection, waiting);
    }

    /// Takes a portion for the one whose turn it is.
    fn next(&mut self) -> Option<(Asker, usize, oneshot::Sender<Pass>)> {
        while self.free >= self.portion {
            let (origin, _) =
                self.origins.pop(|it| may_take(self.held.get(&it), self.free, self.portion, self.kept))?;
            let mut line = self.lines.remove(&origin)?;
            line.pop_stale(|it| it.bell.is_closed());
            let Some((connection, Waiting { cost, bell })) = line.pop(|_| true) else {
                self.forget_those_who_left();
                continue;
            };
            line.charge(connection, cost);
            if !line.is_empty() {
                self.lines.insert(origin, line);
                self.origins.push(origin, origin);
            }
            self.origins.charge(origin, cost);
            let asker = Asker { origin, connection };
            return self.take(asker, self.portion, self.kept).then_some((asker, self.portion, bell));
        }
        None
    }
}

fn may_take(held: Option<&usize>, free: usize, amount: usize, kept: usize) -> bool {
    amount <= free && held.is_none_or(|&held| held <= free && amount + kept <= free)
}

fn lessen<K: Ord + Copy>(held: &mut BTreeMap<K, usize>, holder: K, amount: usize) {
    let left = held.remove(&holder).map(|held| held - amount).filter(|&left| left > 0);
    held.extend(left.map(|left| (holder, left)));
}

impl Pass {
    /// Makes it `amount`, if the asker may have that now. It always may have less. A pass may grow into what is kept,
    /// for it may be its address's only one.
    pub(crate) fn resize(mut self, amount: usize) -> Option<Self> {
        match amount.checked_sub(self.amount) {
            Some(more @ 1..) => self.gate.0.lock().take(self.asker, more, 0).then_some(())?,
            _ => self.give_back(self.amount - amount),
        }
        self.amount = amount;
        Some(self)
    }

    fn give_back(&self, amount: usize) {
        let mut state = self.gate.0.lock();
        state.free += amount;
        lessen(&mut state.held, self.asker.origin, amount);
        lessen(&mut state.held_by_asker, self.asker, amount);
        drop(state);
        self.gate.admit();
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.give_back(self.amount);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::iter::from_fn;

    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::task::yield_now;

    use super::*;

    /// The part that the first of `askers` gets with turns that cost 10, while all keep asking and the others' cost `theirs`.
    async fn part_of_first(askers: Vec<Asker>, theirs: usize) -> f64 {
        let (gate, given) = (&Gate::new(1, 1), &RefCell::new([0; 2]));
        let ask = async |asker: Asker, is_other: bool| {
            while given.borrow().iter().sum::<usize>() < 20_000 {
                let cost = if is_other { theirs } else { 10 };
                let _pass = asker.scope(gate.wait(cost)).await;
                given.borrow_mut()[usize::from(is_other)] += cost;
                yield_now().await;
            }
        };
        join_all(askers.iter().map(|&asker| ask(asker, asker != askers[0]))).await;
        let [ours, theirs] = *given.borrow();
        ours as f64 / (ours + theirs) as f64
    }

    #[tokio::test]
    async fn an_address_gains_nothing_by_more_connections_nor_a_connection_by_another_of_its_address() {
        let crowd = (0..100).map(|connection| Asker { origin: 1, connection });
        let part = part_of_first([Asker::default()].into_iter().chain(crowd.clone()).collect(), 10).await;
        assert!((0.45..0.55).contains(&part), "{part} beside another address");
        let part = part_of_first(crowd.take(10).collect(), 10).await;
        assert!((0.09..0.11).contains(&part), "{part} among ten");
    }

    /// Each turn looks at all that are remembered, and holds the gate's lock.
    #[test]
    fn those_who_have_left_a_full_gate_are_forgotten() {
        let gate = Gate::new(1, 1);
        let _held = gate.try_take(Asker::default(), 1);
        for number in 0..2_000 {
            for asker in [
                Asker { origin: usize::from(number), connection: 0 },
                Asker { origin: 0, connection: number },
            ] {
                assert!(asker.scope(gate.wait(1)).now_or_never().is_none());
            }
        }
        assert!(gate.0.lock().lines.len() <= ARRIVALS_PER_SWEEP, "all are remembered");
    }

    #[test]
    fn those_who_hold_on_to_all_that_they_get_leave_some_to_another() {
        let gate = Gate::new(256, 12);
        let hoard = |origin| Vec::from_iter(from_fn(|| gate.try_take(Asker { origin, connection: 0 }, 4)));
        let held = [1, 2, 3].map(hoard);
        assert!(held[0].len() >= 32 && gate.wait(1).now_or_never().is_some());
        drop(held);
        assert!(gate.try_take(Asker::default(), 12).and_then(|it| it.resize(256)).is_some());
    }

    #[tokio::test]
    async fn a_connection_that_floods_is_turned_away_and_those_who_leave_cost_nothing() {
        let gate = Gate::new(1, 1);
        let held = gate.wait(1).await;
        let mut flood = Vec::from_iter((0..MOST_WAITING).map(|_| Box::pin(gate.wait(1))));
        assert!(flood.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(matches!(gate.enter().now_or_never(), Some(Err(Code::Busy))));
        drop((flood, held));
        assert!(gate.wait(1).now_or_never().is_some());
    }
}
