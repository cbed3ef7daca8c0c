//! Signs anything for a chain of five validators, as only a test that holds every key can.

use blst::min_sig::{AggregateSignature, SecretKey};
use const_hex::encode as hex;
use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

pub(crate) type Hash = [u8; 32];
pub(crate) type Transfer = [u8; 160];

pub(crate) const VALIDATORS: usize = 5;
pub(crate) const FUNDS: u64 = 1_000_000;
pub(crate) const LEAST_BALANCE: u64 = 100;
pub(crate) const LIAR: usize = 4;
const SLOTS_PER_WINDOW: u64 = 4;
const DELAYED_SLOTS: std::ops::RangeInclusive<u64> = 13..=28;
const FUNDED_ACCOUNTS: u8 = 4;

pub(crate) fn hash(parts: &[&[u8]]) -> Hash {
    Sha256::digest(parts.concat()).into()
}

/// The levels below the root, and the root.
fn tree(mut level: Vec<Hash>) -> (Vec<Vec<Hash>>, Hash) {
    let mut levels = Vec::new();
    while level.len() > 1 {
        level.resize(level.len().next_multiple_of(2), [0; 32]);
        let above = level.chunks(2).map(|pair| hash(&[&[1], &pair[0], &pair[1]])).collect();
        levels.push(std::mem::replace(&mut level, above));
    }
    (levels, level.pop().unwrap_or_default())
}

fn vote_key(validator: usize) -> SecretKey {
    SecretKey::key_gen(&[validator as u8; 32], &[]).unwrap()
}

fn sum(message: &[u8], signers: &[usize]) -> String {
    let tag = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    let signatures: Vec<_> = signers.iter().map(|id| vote_key(*id).sign(message, tag, &[])).collect();
    let sum = AggregateSignature::aggregate(&signatures.iter().collect::<Vec<_>>(), false).unwrap();
    hex(sum.to_signature().serialize())
}

/// The sum of these validators' signatures, in JSON and in bytes.
pub(crate) fn aggregate(message: &[u8], signers: &[usize]) -> (Value, Vec<u8>) {
    let (bits, signature) = (signers.iter().fold(0u8, |bits, id| bits | 1 << id), sum(message, signers));
    let bytes = [vec![1, 0, 0, 0, bits], const_hex::decode(&signature).unwrap()].concat();
    (json!({"signers": hex([bits]), "signature": signature}), bytes)
}

/// A validator's entry, in JSON and in bytes.
pub(crate) fn entry(id: usize) -> (Value, Vec<u8>) {
    let (public, slice, link) = (vote_key(id).sk_to_pk().compress(), address(id as u8), [id as u8; 32]);
    let entry = [&[0; 8][..], &public, &slice, &link].concat();
    let proof = vote_key(id).sign(&entry, b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_", &[]).serialize();
    let json = json!({
        "name": "", "address": "", "vote_key": hex(public), "slice_key": hex(slice), "link_key": hex(link), "proof": hex(proof),
    });
    (json, [&entry[..], &proof].concat())
}

/// Account `n`'s key, which is also validator `n`'s slice key.
fn key(account: u8) -> SigningKey {
    SigningKey::from([account; 32])
}

pub(crate) fn address(account: u8) -> Hash {
    VerificationKeyBytes::from(&key(account)).into()
}

/// An address as the API writes it.
pub(crate) fn written(address: &[u8]) -> String {
    bech32::encode::<bech32::Bech32m>(bech32::Hrp::parse_unchecked("tide"), address).unwrap()
}

pub(crate) fn transfer_json(transfer: &Transfer) -> Value {
    let number = |at: usize| u64::from_le_bytes(transfer[at..at + 8].try_into().unwrap());
    let payment = json!({
        "sender": written(&transfer[..32]), "receiver": written(&transfer[32..64]), "amount": number(64).to_string(),
        "reference": hex(&transfer[72..88]), "expires": number(88),
    });
    json!({"payment": payment, "signature": hex(&transfer[96..])})
}

#[derive(Clone, Default)]
pub(crate) struct Block {
    pub slot: u64,
    pub height: u64,
    pub hash: Hash,
    pub header: Value,
    /// The header's byte form.
    pub bytes: Vec<u8>,
    pub transfers: Vec<Transfer>,
    /// The Merkle tree's levels, from the leaves up, without the root.
    pub levels: Vec<Vec<Hash>>,
}

impl Block {
    pub(crate) fn id(&self) -> Value {
        json!({"slot": self.slot, "hash": hex(self.hash)})
    }

    fn is_of_next_epoch(&self) -> bool {
        self.slot > 10_000_000_000
    }

    pub(crate) fn path(&self, index: usize) -> Vec<Hash> {
        self.levels.iter().enumerate().map(|(level, nodes)| nodes[index >> level ^ 1]).collect()
    }
}

pub(crate) struct Forge {
    pub genesis: Value,
    pub accounts: Vec<u8>,
    pub chain: Hash,
    /// What the votes of the second epoch are signed for.
    pub next_committee: Hash,
}

impl Forge {
    /// A slot that is late behind a lying leader is excused, so the liar must lead none of those that tests delay.
    /// It must lead an earlier one that has a block, for tests to split.
    pub(crate) fn new() -> Forge {
        let mut chains = (0u32..).map(|number| Forge::named(&number.to_string(), 256));
        let fits = |forge: &Forge| {
            DELAYED_SLOTS.into_iter().all(|slot| forge.leader(slot) != LIAR)
                && forge.slot_of(LIAR as u8) < *DELAYED_SLOTS.start()
        };
        chains.find(fits).unwrap()
    }

    pub(crate) fn named(name: &str, replay_window: u64) -> Forge {
        let accounts: Vec<u8> =
            (0..FUNDED_ACCOUNTS).flat_map(|n| [&address(n)[..], &FUNDS.to_le_bytes()].concat()).collect();
        // The name, 400 ms slots, no relay cap, the least balance, the replay window and the start.
        let mut bytes = [
            &(name.len() as u32).to_le_bytes()[..],
            name.as_bytes(),
            &400u32.to_le_bytes(),
            &[0],
            &LEAST_BALANCE.to_le_bytes(),
            &replay_window.to_le_bytes(),
            &0u64.to_le_bytes(),
            &(VALIDATORS as u32).to_le_bytes(),
        ]
        .concat();
        let mut validators = Vec::new();
        for id in 0..VALIDATORS {
            let (entry, entry_bytes) = entry(id);
            bytes.extend([&stake(id).to_le_bytes()[..], &entry_bytes].concat());
            validators.push(json!({"stake": stake(id), "entry": entry}));
        }
        let (count, digest) = (u64::from(FUNDED_ACCOUNTS), hash(&[&accounts]));
        bytes.extend([&count.to_le_bytes()[..], &(count * FUNDS).to_le_bytes(), &digest].concat());
        let genesis = json!({
            "name": name, "parameters": {"slot_ms": 400, "least_balance": LEAST_BALANCE.to_string(),
                                         "replay_window": replay_window, "start_ms": 0},
            "validators": validators,
            "accounts": {"count": count, "supply": (count * FUNDS).to_string(), "hash": hex(digest)},
        });
        Forge {
            genesis,
            accounts,
            next_committee: [0; 32],
            chain: hash(&[b"tidewater/genesis", &[0; 32], &bytes]),
        }
    }

    pub(crate) fn message(&self, kind: &str, value: &[u8]) -> Vec<u8> {
        [b"tidewater/", kind.as_bytes(), &self.chain, value].concat()
    }

    pub(crate) fn transfer(&self, from: u8, to: u8, amount: u64, reference: u128, expires: u64) -> Transfer {
        let numbers = [&amount.to_le_bytes()[..], &reference.to_le_bytes(), &expires.to_le_bytes()].concat();
        let payment = [&address(from)[..], &address(to), &numbers].concat();
        let signature = key(from).sign(&self.message("transfer", &payment)).to_bytes();
        [&payment[..], &signature].concat().try_into().unwrap()
    }

    pub(crate) fn transfer_id(&self, transfer: &Transfer) -> String {
        hex(hash(&[&self.message("transfer", &transfer[..96])]))
    }

    pub(crate) fn genesis_block(&self) -> Block {
        Block { hash: hash(&[&self.message("block", &[0; 151])]), ..Block::default() }
    }

    pub(crate) fn block(&self, parent: &Block, slot: u64, transfers: Vec<Transfer>) -> Block {
        self.block_at([parent.height * 400; 2], parent, slot, transfers)
    }

    /// A reconfiguration block.
    pub(crate) fn announcing(&self, parent: &Block, slot: u64, change: Hash) -> Block {
        let mut block = self.block(parent, slot, Vec::new());
        block.bytes[94..126].copy_from_slice(&change);
        block.header["register"] = json!(hex(change));
        Block { hash: hash(&[&self.message("block", &block.bytes)]), ..block }
    }

    /// With this time and this leader's clock, and no leap proposed.
    pub(crate) fn block_at(
        &self,
        times: [u64; 2],
        parent: &Block,
        slot: u64,
        transfers: Vec<Transfer>,
    ) -> Block {
        let (levels, root) = tree(transfers.iter().map(|transfer| hash(&[&[0], transfer])).collect());
        let fingerprint = |it: &Transfer| hash(&[&self.message("transfer", &it[..96])])[..16].to_vec();
        let mut listed: Vec<_> = transfers.iter().map(fingerprint).collect();
        listed.sort();
        let page = |start: usize| hash(&[&[0], &listed[start..listed.len().min(start + 17)].concat()]);
        let (_, register) = tree((0..listed.len()).step_by(16).map(page).collect());
        let (height, count) = (parent.height + 1, transfers.len() as u32);
        let numbers = [slot, height, parent.slot].map(u64::to_le_bytes);
        let bytes = [
            numbers.as_flattened(),
            &parent.hash,
            &[1, 0],
            &count.to_le_bytes(),
            &root,
            &register,
            times.map(u64::to_le_bytes).as_flattened(),
            &[0; 9],
        ]
        .concat();
        let header = json!({
            "slot": slot, "height": height, "parent": parent.id(), "slices": 1, "transfers": count, "root": hex(root),
            "register": hex(register),
            "time": {"unix_ms": times[0], "leader_ms": times[1], "leap_ms": 0, "leap_support": 0},
        });
        Block {
            slot,
            height,
            hash: hash(&[&self.message("block", &bytes)]),
            header,
            bytes,
            transfers,
            levels,
        }
    }

    /// The vote that a claim of this kind is made of, and the sum of these validators' signatures of it.
    fn sign(&self, kind: &str, block: &Block, voters: &[usize]) -> (Value, String) {
        let slot = block.slot.to_le_bytes();
        let (content, vote) = match kind {
            "skip" => (json!(block.slot), [&[2], &slot[..]].concat()),
            "final" => (json!(block.slot), [&[4], &slot[..]].concat()),
            _ => (block.id(), [&[0], &slot[..], &block.hash].concat()),
        };
        let committee = if block.is_of_next_epoch() { self.next_committee } else { self.chain };
        (json!({kind: content}), sum(&[&b"tidewater/vote"[..], &committee, &vote].concat(), voters))
    }

    /// Proves that `account` holds `balance` after `block`, by a snapshot of one page.
    pub(crate) fn balance_proof(&self, block: &Block, account: u8, balance: u64, signers: &[usize]) -> Value {
        let root = hash(&[&[0, 0, 1, 0, 0, 0], &address(account), &[0; 4], &balance.to_le_bytes(), &[0]]);
        let digest = hash(&[&self.message("snapshot", &[&block.bytes[..], &[1, 0, 0, 0], &root].concat())]);
        let (attested, _) = aggregate(&self.message("attestation", &digest), signers);
        let accounts =
            [json!({"address": written(&address(account)), "number": 0, "balance": balance.to_string()})];
        json!({
            "page": {"accounts": accounts, "next": null}, "index": 0, "path": [],
            "snapshot": {"manifest": {"header": block.header, "pages": 1, "root": hex(root)}, "attested": attested},
        })
    }

    pub(crate) fn vote(&self, kind: &str, block: &Block, voter: usize) -> Value {
        let (vote, signature) = self.sign(kind, block, &[voter]);
        json!({"vote": vote, "signature": signature})
    }

    pub(crate) fn certificate(&self, kind: &str, block: &Block, voters: &[usize]) -> Value {
        let (claim, signature) = self.sign(kind, block, voters);
        let signers = voters.iter().fold(0u8, |bits, id| bits | 1 << id);
        json!({"claim": claim, "votes": {"signers": hex([signers]), "signature": signature}})
    }

    pub(crate) fn leader(&self, slot: u64) -> usize {
        let draw = hash(&[&self.message("leader", &slot.div_ceil(SLOTS_PER_WINDOW).to_le_bytes())]);
        (u128::from_le_bytes(draw[..16].try_into().unwrap()) % 100 / u128::from(stake(0))) as usize
    }

    /// Two conflicting slices of an early slot that `leader` leads, and that slot.
    pub(crate) fn equivocation(&self, leader: u8) -> (u64, Value) {
        let slot = self.slot_of(leader);
        let slices = [1, 2].map(|byte| {
let signed = self.message("slice", &[&slot.to_le_bytes()[..], &[0, 1, 1, 1, 2, 0], &[byte; 32]].concat());
let header = json!({"slot": slot, "index": 0, "last": true, "needed": 1, "spare": 1, "piece_bytes": 2, "root": hex([byte; 32])});
json!({"header": header, "signature": hex(key(leader).sign(&signed).to_bytes())})
});
        (slot, json!({"slices": slices}))
    }

    /// Seals of two blocks with these hashes, by `signer`.
    pub(crate) fn seals(&self, slot: u64, signer: u8, hashes: [u8; 2]) -> Value {
        let seals = hashes.map(|byte| {
            let signed = self.message("seal", &[&slot.to_le_bytes()[..], &[byte; 32]].concat());
            let signature = hex(key(signer).sign(&signed).to_bytes());
            json!({"block": {"slot": slot, "hash": hex([byte; 32])}, "signature": signature})
        });
        json!({"seals": seals})
    }

    pub(crate) fn slot_of(&self, leader: u8) -> u64 {
        let mut slots = (4..).step_by(SLOTS_PER_WINDOW as usize);
        slots.find(|&slot| self.leader(slot) == usize::from(leader)).unwrap()
    }

    pub(crate) fn one_round(&self, block: &Block) -> Value {
        let certificate =
            self.certificate("fast_final", block, &[0, 1, 2, if block.is_of_next_epoch() { 5 } else { 3 }]);
        json!({"header": block.header, "descendants": [], "finality": {"one_round": certificate}})
    }

    pub(crate) fn two_rounds(&self, block: &Block) -> Value {
        let [notarization, finalization] =
            ["notar", "final"].map(|kind| self.certificate(kind, block, &[0, 1, 2]));
        let finality = json!({"two_rounds": {"notarization": notarization, "finalization": finalization}});
        json!({"header": block.header, "descendants": [], "finality": finality})
    }
}

/// Any three of the first four make 60%, and all four 80%. The last is small enough to lie.
pub(crate) fn stake(validator: usize) -> u64 {
    if validator < 4 { 21 } else { 16 }
}
