//! Clients' transfers, until each is final, expired or unpayable, and which source is to have each next.
//!
//! What a source says of a transfer has no proof, so it can only hasten the next try. A transfer that the blocks go on lacking
//! is given to the next source. Waits are counted in blocks, so a chain that stands still is sent nothing twice.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use foldhash::HashMap;
use tidewater_chain::{Address, Batch, Block, Height, Payment, Transfer, TransferId};
use tidewater_ledger::{Ledger, Promised};
use tidewater_server::Admission;

/// A source's place in the config.
pub type SourceId = usize;

/// More than a second of full blocks.
pub(crate) const MAX_PENDING: usize = 65_536;
const ROOM_FOR_ORDERS: usize = 16;
/// An honest validator has a transfer final within three blocks.
const PATIENCE_BLOCKS: Height = 4;
/// The wait doubles each time that all sources have had a transfer, up to so many times.
const MAX_DOUBLINGS: usize = 3;
/// Of the transfers that sources have turned away, each block lets twice as many be sent again as it holds, and so many more.
const LEAST_RETRIES: usize = 512;
/// A block with fewer transfers had room for more: under congestion a leader's limit can fall to twice this.
const NEARLY_EMPTY: usize = 16;
const BUSY: Admission = Admission::Busy { retry_after: Duration::from_millis(400) };

struct Pending {
    transfer: Transfer,
    /// Who had it first, and last.
    first: SourceId,
    source: SourceId,
    sends: usize,
    /// The height at which it goes to the next source.
    due: Height,
    /// The last to be sent it of the sources that do not trail, and whether that says that it has not taken it.
    likeliest: SourceId,
    is_turned_away: bool,
}

#[derive(Default, Clone)]
struct Link {
    is_up: bool,
    /// How far its source is known to have come.
    height: Height,
    outgoing: Vec<Transfer>,
}

struct Links(Vec<Link>);

impl Links {
    /// Those that are up, from `first` on and round.
    fn all_up_from(&self, first: SourceId) -> impl Iterator<Item = SourceId> {
        (first..first + self.0.len())
            .map(|source| source % self.0.len())
            .filter(|&source| self.0[source].is_up)
    }

    fn up_from(&self, first: SourceId) -> Option<SourceId> {
        self.all_up_from(first).next()
    }

    /// A source that trails our `height` is most likely cut off.
    fn likeliest_from(&self, first: SourceId, height: Height) -> Option<SourceId> {
        self.all_up_from(first).min_by_key(|&it| self.0[it].height + PATIENCE_BLOCKS <= height)
    }

    /// An extra try, which leaves the turns of [`Self::send`] as they are.
    fn retry(&mut self, pending: &mut Pending, height: Height) {
        if let Some(source) = self.likeliest_from(pending.likeliest + 1, height) {
            self.0[source].outgoing.push(pending.transfer);
            (pending.likeliest, pending.is_turned_away) = (source, false);
        }
    }

    /// With no link up, the transfer stays due.
    ///
    /// A source that trails is passed over only in the first round, for it may be the only honest one.
    fn send(&mut self, pending: &mut Pending, first: SourceId, height: Height) {
        let round = pending.sends / self.0.len();
        let source = if round == 0 { self.likeliest_from(first, height) } else { self.up_from(first) };
        let Some(source) = source else { return pending.due = height };
        self.0[source].outgoing.push(pending.transfer);
        if self.likeliest_from(source, height) == Some(source) {
            (pending.likeliest, pending.is_turned_away) = (source, false);
        }
        let life = pending.transfer.payment.last_height().saturating_sub(height);
        pending.due = height
            + match life < 2 * PATIENCE_BLOCKS {
                true => life.max(PATIENCE_BLOCKS) / 2,
                false => PATIENCE_BLOCKS << round.min(MAX_DOUBLINGS),
            };
        if pending.sends == 0 {
            pending.first = source;
        }
        (pending.source, pending.sends) = (source, pending.sends + 1);
    }
}

pub(crate) struct Outbox {
    /// Ordered, so that a simulator seed replays.
    pending: BTreeMap<TransferId, Pending>,
    /// What each sender's pending transfers add up to.
    promised: HashMap<Address, Promised>,
    links: Links,
    /// New transfers go to the first source from this one on that is up.
    preferred: SourceId,
    /// How many of those that were turned away the next review may send.
    retries: usize,
    /// How many blocks have passed overdue transfers by, since the last that had one of ours or may have been full.
    unpaid_blocks: Height,
}

impl Outbox {
    pub(crate) fn new(sources: usize) -> Self {
        let links = Links(vec![Link::default(); sources]);
        Self {
            pending: BTreeMap::new(),
            promised: HashMap::default(),
            links,
            preferred: 0,
            retries: 0,
            unpaid_blocks: 0,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.pending.len()
    }

    pub(crate) fn holds(&self, id: &TransferId) -> bool {
        self.pending.contains_key(id)
    }

    /// A flood leaves a little room for the guardian's orders.
    fn has_room_for(&self, payment: &Payment) -> bool {
        self.len() < MAX_PENDING + if payment.amount == 0 { ROOM_FOR_ORDERS } else { 0 }
    }

    /// Judges as a validator would, so that the sources are sent nothing worthless in our name.
    pub(crate) fn admit(&mut self, ledger: &Ledger, batch: &Batch) -> Vec<Admission> {
        let height = ledger.tip().height;
        let admit = |(id, &transfer): (&TransferId, &Transfer)| {
            let payment = &transfer.payment;
            if let Some(verdict) = Admission::regardless_of_funds(ledger, id, payment) {
                verdict
            } else if self.holds(id) {
                Admission::Pending
            } else if let Err(rejection) = ledger.check_funds(payment, self.promised_by(&payment.sender)) {
                rejection.into()
            } else if !self.has_room_for(payment) || self.links.up_from(0).is_none() {
                BUSY
            } else {
                let mut pending = Pending {
                    transfer,
                    first: self.preferred,
                    source: self.preferred,
                    sends: 0,
                    due: height,
                    likeliest: self.preferred,
                    is_turned_away: false,
                };
                self.links.send(&mut pending, self.preferred, height);
                self.pending.insert(*id, pending);
                let (count, sum) = self.promised.entry(payment.sender).or_default();
                (*count, *sum) = (*count + 1, *sum + u128::from(payment.amount));
                Admission::Pending
            }
        };
        batch.iter().map(admit).collect()
    }

    pub(crate) fn on_height(&mut self, source: SourceId, height: Height) {
        self.links.0[source].height = height;
    }

    /// What a source had may be lost with its link, and goes to the next at once.
    pub(crate) fn on_link(&mut self, source: SourceId, is_up: bool, height: Height) {
        self.links.0[source].is_up = is_up;
        if !is_up {
            if self.preferred == source {
                self.preferred = self.links.up_from(source).unwrap_or(source);
            }
            let lost = self.pending.values_mut().filter(|pending| pending.source == source);
            lost.for_each(|pending| self.links.send(pending, source, height));
        }
    }

    pub(crate) fn on_turned_away(&mut self, source: SourceId, ids: &[TransferId]) {
        for id in ids {
            self.pending.entry(*id).and_modify(|it| it.is_turned_away |= it.likeliest == source);
        }
    }

    /// Sends as many of those that were turned away as blocks have room for, those that expire soonest first.
    fn hasten_retries(&mut self, height: Height) {
        let mut waiting = Vec::from_iter(self.pending.values_mut().filter(|it| it.is_turned_away));
        waiting.sort_by_key(|it| it.transfer.payment.last_height());
        waiting.into_iter().take(mem::take(&mut self.retries)).for_each(|it| self.links.retry(it, height));
    }

    pub(crate) fn on_final(&mut self, block: &Block) {
        self.retries += LEAST_RETRIES + 2 * block.body().ids().len();
        let before = self.len();
        if before > 0 {
            block.body().ids().iter().for_each(|id| self.remove(id));
        }
        // An overloaded chain is no fault of a source's.
        if self.len() < before || block.body().ids().len() >= NEARLY_EMPTY {
            self.unpaid_blocks = 0;
        }
    }

    /// Comes after a review. While a transfer is overdue, it says how often all sources have had their turns with none of ours paid.
    pub(crate) fn count_unpaid_rounds(&mut self) -> u64 {
        if !self.pending.values().any(|it| it.sends > 1) {
            return 0;
        }
        self.unpaid_blocks += 1;
        self.unpaid_blocks / (PATIENCE_BLOCKS * (self.links.0.len() as Height + 1))
    }

    /// Passes overdue transfers to the next source. Returns those that can no longer be paid.
    pub(crate) fn review(&mut self, ledger: &Ledger) -> Vec<(TransferId, Admission)> {
        let (height, in_use) =
            (ledger.tip().height, self.links.likeliest_from(self.preferred, ledger.tip().height));
        let (mut expired, mut unpayable) = (Vec::new(), Vec::new());
        for (id, pending) in &mut self.pending {
            let payment = pending.transfer.payment;
            if payment.last_height() <= height {
                expired.push(*id);
                if Some(pending.first) == in_use {
                    self.preferred = (pending.first + 1) % self.links.0.len();
                }
            } else if pending.due <= height {
                // The least balance may allow a transfer only before its sender's others, or only after them.
                let (count, sum) = self.promised[&payment.sender];
                let others = (count - 1, sum - u128::from(payment.amount));
                match ledger.check_funds(&payment, others).or_else(|_| ledger.check_funds(&payment, (0, 0))) {
                    Err(rejection) => unpayable.push((*id, Admission::from(rejection))),
                    Ok(()) => {
                        let next = (pending.source + 1) % self.links.0.len();
                        if Some(pending.source) == in_use {
                            self.preferred = next;
                        }
                        self.links.send(pending, next, height);
                    }
                }
            }
        }
        expired.iter().chain(unpayable.iter().map(|(id, _)| id)).for_each(|id| self.remove(id));
        self.hasten_retries(height);
        unpayable
    }

    /// What each source is to be sent now.
    pub(crate) fn take_outgoing(&mut self) -> impl Iterator<Item = (SourceId, Vec<Transfer>)> {
        let links = self.links.0.iter_mut().enumerate().filter(|(_, link)| !link.outgoing.is_empty());
        links.map(|(source, link)| (source, mem::take(&mut link.outgoing)))
    }

    fn promised_by(&self, sender: &Address) -> Promised {
        self.promised.get(sender).copied().unwrap_or_default()
    }

    fn remove(&mut self, id: &TransferId) {
        let Some(Pending { transfer: Transfer { payment, .. }, .. }) = self.pending.remove(id) else {
            return;
        };
        match self.promised_by(&payment.sender) {
            (1, _) => self.promised.remove(&payment.sender),
            (count, sum) => {
                self.promised.insert(payment.sender, (count - 1, sum - u128::from(payment.amount)))
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use tidewater_chain::Body;
    use tidewater_chain::testing::TestChain;

    use super::*;

    struct Rig {
        test: TestChain,
        ledger: Ledger,
        outbox: Outbox,
    }

    impl Rig {
        fn new(sources: usize) -> Self {
            let test = TestChain::new(&[1]);
            let ledger = Ledger::genesis(&test.chain, test.allocations.clone(), 0).unwrap();
            let mut outbox = Outbox::new(sources);
            (0..sources).for_each(|source| outbox.on_link(source, true, 0));
            Self { test, ledger, outbox }
        }

        fn submit(&mut self, reference: u128) -> Admission {
            self.submit_until(reference, 200)
        }

        fn submit_until(&mut self, reference: u128, expires: Height) -> Admission {
            let batch =
                Batch::new(&self.test.chain.id(), vec![self.test.transfer(0, 1, 1, reference, expires)]);
            self.outbox.admit(&self.ledger, &batch)[0]
        }

        fn sent_to(&mut self) -> Vec<SourceId> {
            self.outbox.take_outgoing().map(|(source, _)| source).collect()
        }

        /// Lets empty blocks become final, and says at which heights whom something was sent.
        fn wait(&mut self, blocks: Height) -> Vec<(Height, SourceId)> {
            let mut sends = Vec::new();
            for _ in 0..blocks {
                let tip = *self.ledger.tip();
                let block = Block::seal(&self.test.chain.id(), tip.slot + 1, &tip, 1, Body::default());
                self.ledger.finalize(&block).unwrap();
                assert!(self.outbox.review(&self.ledger).is_empty());
                sends.extend(self.sent_to().into_iter().map(|source| (tip.height + 1, source)));
            }
            sends
        }
    }

    #[test]
    fn sources_that_trail_are_not_the_first_to_get_a_transfer() {
        let mut rig = Rig::new(4);
        rig.wait(10);
        rig.outbox.on_height(3, 9);
        rig.submit(0);
        assert_eq!(rig.sent_to(), [3]);
        assert!(rig.wait(30).iter().any(|&(_, source)| source == 0));
    }

    #[test]
    fn a_short_lived_transfer_goes_to_a_second_source_and_its_expiry_counts_against_the_first() {
        let mut rig = Rig::new(3);
        rig.submit_until(0, 4);
        assert_eq!((rig.sent_to(), rig.wait(4)), (vec![0], vec![(2, 1)]));
        rig.submit_until(1, 6);
        assert_eq!((rig.sent_to(), rig.wait(2)), (vec![1], vec![]));
        rig.submit(2);
        assert_eq!(rig.sent_to(), [2]);
    }

    #[test]
    fn an_overdue_transfer_goes_round_ever_more_slowly_until_it_expires() {
        let mut rig = Rig::new(2);
        assert_eq!(
            (rig.submit(0), rig.submit(0), rig.sent_to()),
            (Admission::Pending, Admission::Pending, vec![0])
        );
        assert_eq!(rig.wait(60), [(4, 1), (8, 0), (16, 1), (24, 0), (40, 1), (56, 0)]);
        assert_eq!(rig.wait(200).len(), 4);
        assert!(rig.outbox.pending.is_empty() && rig.outbox.promised.is_empty());
    }

    #[test]
    fn only_nearly_empty_blocks_that_pass_an_overdue_transfer_by_count_against_the_sources() {
        let mut rig = Rig::new(1);
        let rounds_after = |rig: &mut Rig, size: u128| {
            let (id, tip) = (rig.test.chain.id(), *rig.ledger.tip());
            let others = Vec::from_iter((1..=size).map(|it| rig.test.transfer(0, 1, 1, it, 200)));
            let block = Block::seal(&id, tip.slot + 1, &tip, 1, Body::from(&Batch::new(&id, others)));
            let rounds = (0..16).map(|_| {
                rig.outbox.on_final(&block);
                rig.outbox.count_unpaid_rounds()
            });
            rounds.max()
        };
        rig.submit(0);
        assert_eq!(rounds_after(&mut rig, 1), Some(0));
        rig.wait(4);
        // A congested leader's block can be full with 32.
        assert_eq!([32, 1].map(|size| rounds_after(&mut rig, size)), [Some(0), Some(2)]);
    }

    #[test]
    fn a_source_that_lets_a_transfer_wait_gets_no_new_ones() {
        let mut rig = Rig::new(3);
        rig.submit(0);
        rig.sent_to();
        rig.wait(4);
        rig.submit(1);
        assert_eq!(rig.sent_to(), [1]);
    }

    #[test]
    fn a_broken_link_costs_no_wait_and_with_none_it_is_busy() {
        let mut rig = Rig::new(2);
        rig.submit(0);
        rig.sent_to();
        rig.outbox.on_link(0, false, 0);
        assert_eq!(rig.sent_to(), [1]);
        rig.outbox.on_link(1, false, 0);
        assert_eq!((rig.submit(1), rig.wait(1)), (BUSY, vec![]));
        rig.outbox.on_link(0, true, 1);
        assert_eq!(rig.wait(1), [(2, 0)]);
    }

    /// How many expire of a burst that fills 120 blocks and lives for 150. Each source has `room` for so many, and calls the rest busy.
    /// All but the first few, which are `well`, are cut off.
    fn expired_of_a_burst(room: usize, well: usize) -> usize {
        const BLOCK: usize = 5;
        let (mut rig, mut queues) = (Rig::new(4), vec![Vec::new(); 4]);
        let (id, mut unpaid) = (rig.test.chain.id(), 120 * BLOCK);
        (0..unpaid).for_each(|it| assert_eq!(rig.submit_until(it as u128, 150), Admission::Pending));
        for slot in 1..=150 {
            for (source, mut sent) in Vec::from_iter(rig.outbox.take_outgoing().filter(|it| it.0 < well)) {
                sent.retain(|it| !queues.iter().any(|queue| queue.contains(it)));
                queues[source].extend(sent);
                let busy = Vec::from_iter(queues[source].iter().skip(room).map(|it: &Transfer| it.id(&id)));
                rig.outbox.on_turned_away(source, &busy);
                queues[source].truncate(room);
            }
            let taken = std::iter::from_fn(|| queues.iter_mut().find_map(Vec::pop)).take(BLOCK);
            let batch = Batch::new(&id, taken.collect());
            let block = Block::seal(&id, slot, rig.ledger.tip(), 1, (&batch).into());
            unpaid -= block.body().ids().len();
            rig.ledger.finalize(&block).unwrap();
            rig.outbox.on_final(&block);
            (0..well).for_each(|source| rig.outbox.on_height(source, slot));
            assert!(rig.outbox.review(&rig.ledger).is_empty());
        }
        unpaid
    }

    #[test]
    fn a_burst_that_the_chain_has_room_for_is_paid_though_sources_are_busy() {
        assert_eq!(expired_of_a_burst(usize::MAX, 4), 0);
        assert_eq!(
            [4, 2].map(|well| expired_of_a_burst(30, well)),
            [0; 2],
            "transfers expire beside empty blocks"
        );
    }
}
