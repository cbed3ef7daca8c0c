//! Writes a chain that has aged into this folder, to time a returning client: `genesis.json`, `epochs.bin`, and a `receipt.json` of
//! its last epoch. The arguments are the numbers of validators and of changes, each of which gives one member new keys.

use std::error::Error;
use std::fs;

use tidewater_chain::testing::{TestChain, entry};
use tidewater_chain::{Change, FinalityProof, Header, Receipt, ValidatorId};

fn main() -> Result<(), Box<dyn Error>> {
    let number = |place, usual| std::env::args().nth(place).map_or(Ok(usual), |it| it.parse::<ValidatorId>());
    let (validators, changes) = (number(1, 1200)?, number(2, 122)?);
    let test = TestChain::with_protocol(&vec![1; validators.into()], 2);
    for change in 0..changes {
        let member = (change % validators).into();
        test.change(vec![Change::ReplaceKeys { member, entry: entry(validators + change) }]);
    }
    let (chain, epoch) = (&test.chain, test.chain.latest_epoch());
    let (slot, height) = (epoch.first_slot(), epoch.first_height + 1);
    let transfer = test.transfer(0, 1, 250, 7, height);
    let header = Header { slot, height, slices: 1, transfers: 1, root: transfer.leaf(), ..Header::GENESIS };
    let block =
        FinalityProof { header, descendants: Vec::new(), finality: test.finality(header.id(&chain.id())) };
    fs::write("genesis.json", serde_json::to_vec(chain.genesis())?)?;
    fs::write("epochs.bin", chain.epochs_file())?;
    fs::write("receipt.json", serde_json::to_vec(&Receipt { transfer, index: 0, path: Vec::new(), block })?)?;
    println!("chain {}\nepoch {}", chain.id(), epoch.hash);
    Ok(())
}
