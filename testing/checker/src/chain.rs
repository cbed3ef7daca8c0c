//! The audited chain, replayed block by block in the checker's own ledger.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use rayon::prelude::*;

use crate::format::{
    Address, Epochs, Hash, Header, Transfer, epoch_of, first_forgery, merkle_root, register_root,
};
use crate::ledger::Ledger;
use crate::record::{Answer, BlockEntry, Entries, Position, Record};
use crate::report::{Findings, Rule};
use crate::witness::{Source, Witness};

pub(crate) const CHAIN_FILE: &str = "chain.blocks.zst";

/// Half an id tells 15 million transfers apart, in half the memory.
type ShortId = [u8; 16];

fn shorten(id: &Hash) -> ShortId {
    std::array::from_fn(|i| id[i])
}

/// Where a transfer is in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    pub height: u32,
    pub index: u32,
}

impl std::fmt::Display for Place {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "place {} of height {}", self.index, self.height)
    }
}

struct Included {
    id: ShortId,
    place: Place,
    sent: AtomicBool,
}

pub(crate) struct Chain {
    /// By height, from the genesis block.
    pub headers: Vec<Header>,
    /// Whether it reaches the height at which the audit says that it ended.
    pub complete: bool,
    /// The sum of all balances, by height.
    pub supplies: Vec<u64>,
    pub fees_paid: u64,
    /// The true balances for the heights and accounts that the log asks about.
    balances: BTreeMap<(u64, Address), u64>,
    /// Where the transfers are of each account whose statement the log asks for.
    statements: BTreeMap<Address, Vec<Position>>,
    /// Sorted by id.
    transfers: Vec<Included>,
}

impl Chain {
    pub(crate) fn replay(record: &Record, witness: &Witness, findings: &Findings) -> Result<Chain> {
        let mut ledger = Ledger::open(&record.dir.join("accounts.bin"), &record.epochs)?;
        let asked = record.log.requests().flat_map(|request| match &request.answer {
            Answer::Balance(answer) => vec![((answer.height, answer.address.0), 0)],
            Answer::BalanceProof(asked, proof) => {
                proof.listed().chain([*asked]).map(|address| ((proof.header().height, address), 0)).collect()
            }
            _ => Vec::new(),
        });
        let listed = record.log.requests().filter_map(|request| match &request.answer {
            Answer::Statement(page) => Some((page.address, Vec::new())),
            _ => None,
        });
        let mut chain = Chain {
            headers: vec![Header::GENESIS],
            complete: false,
            supplies: Vec::new(),
            fees_paid: 0,
            balances: asked.collect(),
            statements: listed.collect(),
            transfers: Vec::new(),
        };
        chain.note_balances(&ledger);
        let mut read = || -> Result<()> {
            let mut entries = Entries::open(&record.dir.join(CHAIN_FILE))?;
            while let Some(block) = entries.next_block()? {
                anyhow::ensure!(block.height == chain.tip() + 1, "height {} comes next", block.height);
                let header = check_block(&block, record, witness, findings);
                let header = header.ok_or_else(|| anyhow::anyhow!("the next block is not proven"))?;
                chain.extend(header, &block.transfers, &mut ledger, &record.epochs, findings);
            }
            Ok(())
        };
        if let Err(why) = read() {
            findings.violate(
                Rule::WholeRecord,
                format!("{CHAIN_FILE} is unusable after height {}: {why}", chain.tip()),
            );
        }
        chain.complete = record.log.audited_tip == Some(chain.tip());
        chain.transfers.par_sort_unstable_by_key(|included| (included.id, included.place));
        for pair in chain.transfers.windows(2).filter(|pair| pair[0].id == pair[1].id) {
            pair[1].sent.store(true, Relaxed);
            findings.violate(
                Rule::MoneyAddsUp,
                format!("one transfer is at {} and at {}", pair[0].place, pair[1].place),
            );
        }
        Ok(chain)
    }

    fn extend(
        &mut self,
        header: Header,
        transfers: &[Transfer],
        ledger: &mut Ledger,
        epochs: &Epochs,
        findings: &Findings,
    ) {
        let (id, height) = (&epochs.chain, self.tip() + 1);
        let parameters = &epochs.at(header.slot).parameters;
        let parent = self.headers[self.headers.len() - 1].id(id);
        if header.parent != parent || header.slot <= parent.slot {
            findings
                .violate(Rule::OneChain, format!("the block at height {height} does not follow {parent}"));
        }
        if parameters.protocol > crate::format::PROTOCOL {
            let why = format!(
                "height {height} is of protocol {}, which this checker cannot replay",
                parameters.protocol
            );
            findings.violate(Rule::MoneyAddsUp, why);
        }
        let announced = header.announces().and_then(|_| epochs.roots.get(&(epoch_of(header.slot) + 1)));
        if announced.is_some_and(|root| !root.is_over(&self.headers[1..], id)) {
            findings.violate(Rule::OneChain, format!("height {height} announces a root of another history"));
        }
        if transfers.len() > parameters.block_transfers as usize {
            findings
                .violate(Rule::MoneyAddsUp, format!("height {height} holds {} transfers", transfers.len()));
        }
        let place = |index: usize| Place { height: height as u32, index: index as u32 };
        let broken = |index, why| {
            findings.violate(Rule::MoneyAddsUp, format!("the transfer at {} {why}", place(index)))
        };
        let expiries = height..=epochs.last_expiry(height);
        let pay = || {
            for (index, transfer) in transfers.iter().enumerate() {
                ledger.apply(transfer, &expiries, parameters).unwrap_or_else(|why| broken(index, why));
            }
            self.fees_paid = self.fees_paid.saturating_add(ledger.end_block(parameters));
        };
        if let ((), Some(index)) = rayon::join(pay, || first_forgery(transfers, id, parameters.protocol)) {
            broken(index, "lacks its sender's signature");
        }
        findings.count(Rule::MoneyAddsUp, transfers.len());
        self.transfers.par_extend(transfers.par_iter().enumerate().map(|(index, transfer)| Included {
            id: shorten(&transfer.id(id)),
            place: place(index),
            sent: AtomicBool::new(false),
        }));
        for (index, transfer) in (0..).zip(transfers) {
            for address in [transfer.sender(), transfer.receiver()] {
                let places = self.statements.get_mut(&address);
                if let Some(places) = places.filter(|places| places.last() != Some(&(height, index))) {
                    places.push((height, index));
                }
            }
        }
        self.headers.push(header);
        self.note_balances(ledger);
    }

    fn note_balances(&mut self, ledger: &Ledger) {
        let height = self.tip();
        self.supplies.push(ledger.supply);
        for ((_, address), balance) in self.balances.range_mut((height, [0; 32])..=(height, [0xff; 32])) {
            *balance = ledger.balance(address);
        }
    }

    pub(crate) fn tip(&self) -> u64 {
        self.headers.len() as u64 - 1
    }

    /// Whether `height` is beyond the chain, and not merely beyond what is left of its file.
    pub(crate) fn never_reached(&self, height: u64) -> bool {
        self.complete && height > self.tip()
    }

    /// The first block at or after `slot`, which is the one that decides it.
    pub(crate) fn deciding(&self, slot: u64) -> Option<&Header> {
        self.headers.get(self.headers.partition_point(|header| header.slot < slot))
    }

    pub(crate) fn balance(&self, height: u64, address: Address) -> Option<u64> {
        self.balances.get(&(height, address)).copied().filter(|_| height <= self.tip())
    }

    /// Every place within `range` where `address` pays or is paid.
    pub(crate) fn statement(
        &self,
        address: &Address,
        range: Range<Position>,
    ) -> impl Iterator<Item = Position> {
        self.statements.get(address).into_iter().flatten().copied().filter(move |place| range.contains(place))
    }

    /// Finds a transfer that some client sent or asked about.
    pub(crate) fn find(&self, id: &Hash) -> Option<Place> {
        let id = shorten(id);
        let first = self.transfers.partition_point(|included| included.id < id);
        let included = self.transfers.get(first).filter(|included| included.id == id)?;
        included.sent.store(true, Relaxed);
        Some(included.place)
    }

    /// The transfers that nobody has looked for.
    pub(crate) fn strangers(&self) -> impl Iterator<Item = Place> {
        self.transfers.iter().filter(|included| !included.sent.load(Relaxed)).map(|included| included.place)
    }
}

/// Checks that a block which was served in full is the one asked for, proven and whole.
pub(crate) fn check_block(
    block: &BlockEntry,
    record: &Record,
    witness: &Witness,
    findings: &Findings,
) -> Option<Header> {
    let BlockEntry { validator, height, at_us, ref transfers, .. } = *block;
    let header = witness.proof_json(&block.proof_json, Source { validator, at_us }).filter(|header| {
        header.height == height
            && header.transfers as usize == transfers.len()
            && header.root.0 == merkle_root(transfers)
            && (header.announces().is_some()
                || header.register.0 == register_root(transfers, &record.epochs.chain))
    });
    if record.is_honest(validator) {
        let what =
            || format!("what validator {validator} served for height {height} is not that final block");
        findings.require(Rule::Rebuildable, header.is_some(), what);
    }
    header
}
