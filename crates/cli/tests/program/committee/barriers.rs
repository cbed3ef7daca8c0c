//! Whose signed barrier counts after a change of committee.

use std::sync::Arc;

use tidewater_chain::{SignedBarrier, ValidatorKeys};
use tidewater_client::Client;
use tidewater_node::ValidatorKey;

use crate::chain::Chain;
use crate::payout::proxy;

#[tokio::test]
async fn a_key_that_has_left_attests_no_height_of_its_old_epoch() {
    let chain = Chain::founded(&[1, 1, 1], 0, "");
    chain.propose("--remove v0", 0..3);
    chain.enact();
    chain.votes_in(1, [1, 2]);
    let seed = ValidatorKey::read(&chain.folder.path("v0/validator.key")).unwrap().seed;
    let (keys, chain_id) = (ValidatorKeys::from_seed(&seed), chain.folder.chain_id());
    let honest = format!("127.0.0.1:{}", chain.port(1));
    let liar = proxy(&honest, move |request| {
        let challenge = request.split_once("/v1/barrier/")?.1[..64].parse().unwrap();
        Some((200, serde_json::json!(SignedBarrier::new(&chain_id, &keys, &challenge, 1)).to_string()))
    });
    for (node, is_honest) in [(liar, false), (honest, true)] {
        let known = tidewater_chain::Chain::from_json(chain.folder.read("genesis.json").as_bytes()).unwrap();
        let client = Client::new(Arc::new(known), vec![node.parse().unwrap()]);
        let (proven, attested) = (client.height().await.unwrap(), client.attested_height().await);
        assert_eq!(attested.map(|it| it >= proven), is_honest.then_some(true), "{attested:?} after {proven}");
    }
}
