//! Whose signed barrier counts after a change of committee.

use std::sync::Arc;

use tidewater_chain::{SignedBarrier, ValidatorKeys};
use tidewater_client::Client;
use tidewater_node::ValidatorKey;

use crate::chain::Chain;
use crate::payout::proxy;

#[tokio::test]
async fn a_key_that_has_left_attests_no_height_of_its_old_epoch() {
    let (chain, liar) = beside_a_leaver(4);
    for (nodes, is_honest) in [(vec![liar], false), ([1, 2].map(|id| api_of(&chain, id)).into(), true)] {
        let client = client_of(&chain, &nodes);
        let (proven, attested) = (client.height().await.unwrap(), client.attested_height().await);
        assert_eq!(attested.map(|it| it >= proven), is_honest.then_some(true), "{attested:?} after {proven}");
    }
}

#[tokio::test]
async fn a_third_of_an_old_committee_attests_no_height_to_a_client_that_has_seen_no_later_one() {
    let (chain, liar) = beside_a_leaver(1);
    assert_eq!(client_of(&chain, &[liar]).attested_height().await, None);
}

fn api_of(chain: &Chain, id: u16) -> String {
    format!("127.0.0.1:{}", chain.port(id))
}

fn client_of(chain: &Chain, nodes: &[String]) -> Client {
    let known = tidewater_chain::Chain::from_json(chain.folder.read("genesis.json").as_bytes()).unwrap();
    Client::new(Arc::new(known), nodes.iter().map(|it| it.parse().unwrap()).collect())
}

/// A founder with this `stake` has left two with 1 each. Its key signs height 1 for every challenge, at the address that is given.
fn beside_a_leaver(stake: u64) -> (Chain, String) {
    let chain = Chain::founded(&[stake, 1, 1], 0, "");
    chain.propose("--remove v0", 0..3);
    chain.enact();
    chain.votes_in(1, [1, 2]);
    let seed = ValidatorKey::read(&chain.folder.path("v0/validator.key")).unwrap().seed;
    let (keys, chain_id) = (ValidatorKeys::from_seed(&seed), chain.folder.chain_id());
    let liar = proxy(&api_of(&chain, 1), move |request| {
        let challenge = request.split_once("/v1/barrier/")?.1[..64].parse().unwrap();
        Some((200, serde_json::json!(SignedBarrier::new(&chain_id, &keys, &challenge, 1)).to_string()))
    });
    (chain, liar)
}
