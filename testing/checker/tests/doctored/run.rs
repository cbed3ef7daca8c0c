//! The record of a small, faultless run, in a form that is easy to doctor.
//!
//! Blocks come every 400 ms for 16 s. Slot 5 is skipped. Validator 4 lies, validator 3 is restarted at 3 s, a
//! partition heals at 2 s, and validator 0 is watched.

use const_hex::encode as hex;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::forge::{
    Block, FUNDS, Forge, Hash, LIAR, Transfer, VALIDATORS, address, stake, transfer_json, written,
};

pub(crate) const HEIGHTS: u64 = 40;
pub(crate) const END_MS: u64 = 16_100;
pub(crate) const AUDIT_MS: u64 = 17_000;

/// An offered transfer's answer, from validator 0.
pub(crate) enum Reply {
    None,
    Final { proof: Value, index: u32, path: Vec<Hash>, at_ms: u64 },
    Expired,
    Rejected(&'static str),
}

pub(crate) struct Run {
    pub forge: Forge,
    /// By height, from the genesis block.
    pub blocks: Vec<Block>,
    pub newcomers: usize,
    pub has_liar: bool,
    pub followers: usize,
    pub audit_all: bool,
    pub log: Vec<Value>,
    pub load: Vec<(Transfer, Reply)>,
    /// The blocks of the audit, and of the restarted validator, each with its proof.
    pub chain: Vec<(Block, Value)>,
    pub restarted: Vec<(Block, Value)>,
}

pub(crate) fn final_ms(block: &Block) -> u64 {
    block.height * 400
}

impl Run {
    /// `extra` gives the transfers of the last block. Before it, account 0 pays account 1 three units a block.
    pub(crate) fn new(extra: impl FnOnce(&Forge, &[Block]) -> Vec<Transfer>) -> Run {
        Run::ending_in(|forge, blocks, slot| {
            forge.block(&blocks[blocks.len() - 1], slot, extra(forge, blocks))
        })
    }

    /// `last` makes the last block, in the slot that it is given.
    pub(crate) fn ending_in(last: impl FnOnce(&Forge, &[Block], u64) -> Block) -> Run {
        let forge = Forge::new();
        let mut blocks = vec![forge.genesis_block()];
        for height in 1..HEIGHTS {
            let transfers =
                (0..3).map(|n| forge.transfer(0, 1, 1, u128::from(height * 3 + n), 200)).collect();
            blocks.push(forge.block(&blocks[blocks.len() - 1], height + u64::from(height >= 5), transfers));
        }
        blocks.push(last(&forge, &blocks, HEIGHTS + 1));
        let mut run = Run::of(forge, blocks);
        run.faults();
        run.watch_and_load();
        run.reads();
        run.probes();
        run.audit();
        run
    }

    /// With nothing in its log.
    pub(crate) fn of(forge: Forge, blocks: Vec<Block>) -> Run {
        let chain: Vec<_> = blocks[1..].iter().map(|block| (block.clone(), forge.one_round(block))).collect();
        Run {
            forge,
            blocks,
            newcomers: 0,
            has_liar: true,
            followers: 0,
            audit_all: false,
            log: Vec::new(),
            load: Vec::new(),
            restarted: chain[..1].to_vec(),
            chain,
        }
    }

    pub(crate) fn line(&mut self, at_ms: u64, kind: &str, mut fields: Value) {
        (fields["at_us"], fields["type"]) = (json!(at_ms * 1000), json!(kind));
        self.log.push(fields);
    }

    pub(crate) fn certificate_event(&mut self, at_ms: u64, certificate: Value) {
        let event = json!({"type": "certificate", "certificate": certificate});
        self.line(at_ms, "event", json!({"validator": 0, "event": event}));
    }

    /// Adds a request, and returns its line.
    pub(crate) fn ask(&mut self, at_ms: u64, validator: usize, path: &str, body: Value) -> &mut Value {
        let status = if body["code"].is_null() { 200 } else { 422 };
        let purpose = if at_ms >= AUDIT_MS { "audit" } else { "sample" };
        let fields = json!({
            "sent_us": at_ms * 1000, "purpose": purpose, "validator": validator, "path": path, "status": status, "body": body,
        });
        self.line(at_ms, "request", fields);
        self.log.last_mut().unwrap()
    }

    pub(crate) fn probe(&mut self, purpose: &str, transfer: &Transfer, body: Value) {
        let line = self.ask(9_000, 1, "/v1/transfers", body);
        (line["purpose"], line["transfer"]) = (json!(purpose), transfer_json(transfer));
    }

    /// Account 1's balance at `height`, which is right when `error` is 0.
    pub(crate) fn balance(&mut self, at_ms: u64, validator: usize, height: u64, error: u64) {
        let account = written(&address(1));
        let body = json!({"address": account, "balance": (FUNDS + 3 * height + error).to_string(), "height": height});
        self.ask(at_ms, validator, &format!("/v1/accounts/{account}"), body);
    }

    pub(crate) fn evidence(&mut self, voter: usize, kinds: [&str; 2]) {
        let votes = kinds.map(|kind| self.forge.vote(kind, &self.blocks[2], voter));
        self.ask(
            AUDIT_MS,
            0,
            "/v1/evidence",
            json!({"evidence": [{"votes": {"voter": voter, "votes": votes}}]}),
        );
    }

    pub(crate) fn stream(&mut self, heights: &[usize]) {
        let hashes: Vec<String> = heights.iter().map(|height| hex(self.blocks[*height].hash)).collect();
        self.line(
            9_000,
            "stream",
            json!({"validator": 1, "from_height": 2, "heights": heights, "hashes": hashes}),
        );
    }

    fn faults(&mut self) {
        self.line(0, "load", json!({"start_us": 0}));
        self.line(1_000, "fault", json!({"action": "partition"}));
        self.line(2_100, "fault", json!({"action": "heal"}));
        self.line(2_900, "fault", json!({"action": "kill", "validators": [3]}));
        self.line(3_000, "fault", json!({"action": "restart", "validators": [3], "disk": "intact"}));
        self.ask(3_100, 3, "/v1/status", json!({"phase": "catching_up", "height": 0}));
        self.ask(3_300, 3, "/v1/status", json!({"phase": "voting", "height": 8}));
        self.line(END_MS, "drained", json!({}));
    }

    pub(crate) fn watch_and_load(&mut self) {
        self.line(0, "watch", json!({"validator": 0}));
        for (block, proof) in self.chain.clone() {
            let at_ms = final_ms(&block);
            self.certificate_event(at_ms, proof["finality"]["one_round"].clone());
            let event = json!({"type": "final", "header": block.header, "hash": hex(block.hash)});
            self.line(at_ms, "event", json!({"validator": 0, "event": event}));
            for (index, transfer) in block.transfers.iter().enumerate() {
                let (proof, path) = (proof.clone(), block.path(index));
                self.load.push((*transfer, Reply::Final { proof, index: index as u32, path, at_ms }));
            }
        }
        self.load.push((self.forge.transfer(2, 3, 1, 0, 9), Reply::Expired));
    }

    fn reads(&mut self) {
        self.balance(4_100, 0, 10, 0);
        self.balance(4_100, 4, 10, 666);
        self.ask(4_100, 1, "/v1/slots/5", json!({"status": "skipped", "proof": self.chain[4].1}));
        self.stream(&[2, 3, 4]);
    }

    fn probes(&mut self) {
        let mut forged = self.forge.transfer(2, 3, 1, 1, 200);
        forged[100] ^= 1;
        self.probe("forged", &forged, json!({"code": "bad_signature"}));
    }

    fn audit(&mut self) {
        (0..4).for_each(|validator| self.audit_one(validator));
        self.evidence(4, ["notar", "skip"]);
        self.line(AUDIT_MS + 1, "audited", json!({"tip_height": HEIGHTS}));
    }

    pub(crate) fn audit_one(&mut self, validator: usize) {
        self.ask(AUDIT_MS, validator, "/v1/status", json!({"phase": "voting", "height": HEIGHTS}));
        self.ask(AUDIT_MS, validator, "/v1/evidence", json!({"evidence": []}));
        self.ask(AUDIT_MS, validator, "/v1/blocks/1?transfers=false", json!({"proof": self.chain[0].1}));
        self.balance(AUDIT_MS, validator, HEIGHTS, 0);
        // The last block pays nothing into account 1.
        self.log.last_mut().unwrap()["body"]["balance"] = json!((FUNDS + 3 * (HEIGHTS - 1)).to_string());
    }

    pub(crate) fn write(&self) -> TempDir {
        let dir = TempDir::new().unwrap();
        let write = |name, bytes: &[u8]| std::fs::write(dir.path().join(name), bytes).unwrap();
        let compress = |name, bytes: Vec<u8>| write(name, &zstd::encode_all(&bytes[..], 1).unwrap());
        let validators: Vec<_> = (0..VALIDATORS)
            .map(|id| json!({"stake": stake(id), "lie": (id == LIAR && self.has_liar).then_some("mix")}))
            .chain(vec![json!({"stake": 0}); self.newcomers])
            .collect();
        let run = json!({"validators": validators, "followers": self.followers, "audit_all": self.audit_all});
        write("run.json", run.to_string().as_bytes());
        write("genesis.json", self.forge.genesis.to_string().as_bytes());
        write("accounts.bin", &self.forge.accounts);
        write(
            "log.ndjson",
            self.log.iter().fold(String::new(), |text, line| text + &line.to_string() + "\n").as_bytes(),
        );
        compress("0.transfers.zst", self.load_bytes());
        compress("chain.blocks.zst", block_bytes(&self.chain, 1));
        compress(
            "restarted.blocks.zst",
            block_bytes(&self.restarted, if self.newcomers > 0 { 5 } else { 3 }),
        );
        dir
    }

    fn load_bytes(&self) -> Vec<u8> {
        let (mut bytes, mut proofs) = (Vec::new(), 0u32..);
        for ((transfer, reply), number) in self.load.iter().zip(0u32..) {
            let start = |tag: u8| [&[tag], &number.to_le_bytes()[..], &[0; 10]].concat();
            bytes.extend([&[0; 18][..], transfer, &start(1)].concat());
            bytes.extend(match reply {
                Reply::None => Vec::new(),
                Reply::Expired => start(4),
                Reply::Rejected(code) => [start(5), list(code.len(), code.as_bytes()), vec![0; 4]].concat(),
                Reply::Final { proof, index, path, at_ms } => {
                    let proof =
                        [&[2], &(at_ms * 1000).to_le_bytes()[..], &[0; 2], &json_bytes(proof)].concat();
                    let numbers = [proofs.next().unwrap(), *index].map(u32::to_le_bytes).concat();
                    [proof, start(3), numbers, list(path.len(), path.as_flattened()), vec![1, 0]].concat()
                }
            });
        }
        bytes
    }
}

fn list(count: usize, items: &[u8]) -> Vec<u8> {
    [&(count as u32).to_le_bytes(), items].concat()
}

fn json_bytes(value: &Value) -> Vec<u8> {
    let text = value.to_string();
    list(text.len(), text.as_bytes())
}

fn block_bytes(blocks: &[(Block, Value)], validator: u16) -> Vec<u8> {
    let entry = |(block, proof): &(Block, Value)| {
        let start =
            [&(AUDIT_MS * 1000).to_le_bytes()[..], &validator.to_le_bytes(), &block.height.to_le_bytes()]
                .concat();
        [start, json_bytes(proof), list(block.transfers.len(), block.transfers.as_flattened())].concat()
    };
    blocks.iter().flat_map(entry).collect()
}
