//! Inputs to start from. They are made from the code and its test vectors, so that they follow every change of format.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewater_api::{Code, FinalBlock, Problem};
use tidewater_chain::testing::{TestChain, TestNumbering};
use tidewater_chain::{Address, Header, Receipt, Transfer};
use tidewater_ledger::Ledger;
use tidewater_node::Config;
use tidewater_rotor::Packer;
use tidewater_snapshot::{Bundle, Image};

pub(crate) const NUMBERING: TestNumbering = TestNumbering { height: 1000, accounts: 1 << 24 };

fn vectors() -> Value {
    serde_json::from_str(include_str!("../../../docs/vectors.json")).expect("it is tested")
}

/// Every object in `value`.
fn objects(value: &Value) -> Vec<Value> {
    match value {
        Value::Array(items) => items.iter().flat_map(objects).collect(),
        Value::Object(fields) => fields.values().flat_map(objects).chain([value.clone()]).collect(),
        _ => Vec::new(),
    }
}

fn receipts() -> Vec<Receipt> {
    objects(&vectors()).into_iter().filter_map(|object| serde_json::from_value(object).ok()).collect()
}

/// Any bytes are a script, so random ones of several lengths will do.
pub(crate) fn scripts() -> Vec<Vec<u8>> {
    (1..=32)
        .map(|seed| ChaCha8Rng::seed_from_u64(seed).random_iter().take(seed as usize * 16).collect())
        .collect()
}

/// Many short scripts, because the first bytes settle what kind of batch it is.
pub(crate) fn batches() -> Vec<Vec<u8>> {
    (0..600).map(|seed| ChaCha8Rng::seed_from_u64(seed).random_iter().take(400).collect()).collect()
}

pub(crate) fn messages() -> Vec<Vec<u8>> {
    let lines = include_str!("../../../crates/validator/tests/messages.txt").lines();
    lines.filter_map(|line| const_hex::decode(line.split_once(' ')?.1).ok()).collect()
}

/// Those that the decoder `accepts`.
pub(crate) fn json(accepts: fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
    let receipt = receipts().remove(0);
    let (proof, id) = (&receipt.block, receipt.transfer.leaf());
    let lines = [
        json!({ "type": "block", "proof": proof }),
        json!({ "type": "final", "id": id, "height": 1, "index": 0, "path": [id] }),
        json!({ "type": "expired", "id": id }),
        json!({ "type": "rejected", "line": 1, "id": id, "code": "busy", "retry_after_ms": 400 }),
        json!({ "type": "heartbeat", "height": 1 }),
        json!({ "status": "final", "id": id, "receipt": receipt }),
        json!({ "proof": proof, "transfers": [receipt.transfer] }),
        json!(Problem::from(Code::Busy)),
    ];
    let texts = objects(&vectors()).into_iter().chain(lines).map(|object| object.to_string().into_bytes());
    texts.filter(|text| text.len() < 4096 && accepts(text)).collect()
}

pub(crate) fn genesis() -> Vec<Vec<u8>> {
    let mut steep = TestChain::new(&[1 << 52, 1]).chain.genesis().clone();
    steep.parameters.relay_cap_percent = Some(100);
    let mut priced = json!(steep);
    (priced["protocol"], priced["settings"]) =
        (json!(2), vectors()["genesis_settings"][0]["settings"].take());
    [vectors()["genesis"].take(), json!(steep), priced].map(|genesis| genesis.to_string().into_bytes()).into()
}

pub(crate) fn texts() -> Vec<Vec<u8>> {
    let (key, secret) = ("1b".repeat(32) + "\nanchors /dev/shm/chain", format!("whsec_{}", "A".repeat(32)));
    ["INV-7", &key[..32], "https://shop:pass%20word@node.example:81/key", "[::1]:8700", &key, &secret]
        .map(Vec::from)
        .into()
}

pub(crate) fn amounts() -> Vec<Vec<u8>> {
    objects(&vectors()["amounts"])
        .into_iter()
        .filter(|case| case["units"].is_string())
        .filter_map(|case| Some(case["text"].as_str()?.into()))
        .collect()
}

pub(crate) fn epochs() -> Vec<Vec<u8>> {
    let files = objects(&vectors()["epoch_files"]).into_iter();
    files.filter_map(|input| const_hex::decode(input["file"].as_str()?).ok()).collect()
}

/// The snapshot of a chain's opening balances.
pub(crate) static IMAGE: LazyLock<Image> = LazyLock::new(|| {
    let test = TestChain::new(&[1]);
    Image::new(Ledger::genesis(&test.chain, test.allocations, 0).expect("they are the chain's").snapshot())
});

pub(crate) fn bundles() -> Vec<Vec<u8>> {
    IMAGE.bundle(0).iter().map(Bundle::encode).collect()
}

pub(crate) fn frames() -> Vec<Vec<u8>> {
    let frame = |receipt: &Receipt| {
        let mut frame = Vec::new();
        FinalBlock::write_frame(&receipt.block, Some(&[receipt.transfer]), &mut frame);
        frame
    };
    receipts().iter().map(frame).collect()
}

pub(crate) fn configs() -> Vec<Vec<u8>> {
    let full = Config { listen: Some(([0; 16], 8600).into()), workers: Some(2), ..Config::default() };
    let settings = full.render().lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>().join("\n");
    vec![Config::default().render().into_bytes(), settings.into_bytes()]
}

pub(crate) fn watchlists() -> Vec<Vec<u8>> {
    let [one, two] = [1, 2].map(|byte| Address([byte; 32]));
    vec![
        format!("{one}\r\n{two}\r\n").into_bytes(),
        json!([one, two]).to_string().into_bytes(),
        [one.0, two.0].concat(),
    ]
}

/// The files of a new data folder, and some entries of a log.
pub(crate) fn store() -> Vec<Vec<u8>> {
    let folder = tempfile::tempdir().expect("there is room for a folder");
    tidewater_store::init(folder.path(), &TestChain::new(&[1]).chain).expect("the folder is empty");
    let finality = receipts().remove(0).block.finality;
    let entries = [
        borsh::to_vec(&(0u8, Header::GENESIS, 0u32)),
        borsh::to_vec(&(2u8, 1u64, &finality)),
        borsh::to_vec(&(4u8, finality.certificates()[0])),
    ];
    files(folder.path()).into_iter().chain(entries.into_iter().flatten()).collect()
}

pub(crate) fn archive() -> Vec<Vec<u8>> {
    tidewater_archive::fuzz::seeds(&receipts().remove(0).block)
}

pub(crate) fn requests() -> Vec<Vec<u8>> {
    let Receipt { block, transfer, .. } = receipts().remove(0);
    let requests = [
        ("this disk is no copy\n", borsh::to_vec(&())),
        ("which blocks are wanted\n", borsh::to_vec(&(7u64, true))),
        ("take this block\n", borsh::to_vec(&(block, vec![transfer]))),
    ];
    requests.map(|(line, rest)| [line.as_bytes(), &rest.expect("it is in memory")].concat()).into()
}

/// `@` stands for an address.
pub(crate) fn tables() -> Vec<Vec<u8>> {
    let tables = [
        "@,500\n@,7,INV-1\n",
        "# wages, March\r\n@,12.50 EUR,'=1 # Ann\r\n\r\n@,7#two, too\r\n",
        "Payroll;;\nName;Address;Amount;Reference\n\"Bo, \"\"B\"\"\nInc\";@;2500;'007\nCy;@;1;é\n",
        "address\tbalance\tcurrency\n@\t3.00 EUR\tEUR\n",
        "address,amount,reference,outcome\n@,5,123e4567-e89b-12d3-a456-426614174000,unpaid\n",
        "# name,address\nAnn,@ # main\n",
        "@\n@\n",
    ];
    tables.map(|it| it.replace('@', &Address([1; 32]).to_string()).into_bytes()).into()
}

fn files(path: &Path) -> Vec<Vec<u8>> {
    let Ok(entries) = fs::read_dir(path) else { return fs::read(path).into_iter().collect() };
    let mut found: Vec<_> = entries.flatten().flat_map(|entry| files(&entry.path())).collect();
    found.iter_mut().for_each(|file| file.truncate(4096));
    found.sort();
    found
}

/// Runs of a few transfers, with integers of many lengths and accounts in both forms.
pub(crate) fn packed() -> Vec<Vec<u8>> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let run = |count| {
        let mut packer = Packer::new(NUMBERING.height);
        for _ in 0..count {
            let mut transfer = Transfer::from_bytes(&rng.random());
            let [sender, receiver, amount, expires] =
                [(); 4].map(|()| rng.random::<u64>() >> rng.random_range(0..64));
            let payment = &mut transfer.payment;
            [payment.sender, payment.receiver] =
                [sender, receiver].map(|it| TestNumbering::address(it as u32));
            (payment.amount, payment.expires) = (amount, expires);
            packer.push(&transfer, Some(&NUMBERING));
        }
        [packer.finish(), vec![0; 16]].concat()
    };
    (0..6).map(run).collect()
}
