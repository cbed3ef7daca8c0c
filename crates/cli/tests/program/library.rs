//! The client library against real validators.

use std::collections::HashMap;
use std::sync::Arc;

use rustix::process::Signal;
use tidewater_api::{Code, MAX_TRANSFER_JSON_BYTES, StreamEvent};
use tidewater_chain::{AccountKey, Chain, Payment, Reference};
use tidewater_client::{CachingVerifier, Client, Endpoint, Receipts};

use crate::common::{Folder, free_ports, signal};

const TRANSFERS: u128 = 500;

#[tokio::test]
async fn a_stream_gets_receipts_and_the_blocks_resume_at_another_validator() {
    let (folder, port) = (Folder::new(), free_ports(4));
    let (_devnet, ready) = folder.devnet(4, port);
    let chain = Arc::new(Chain::from_json(folder.read("genesis.json").as_bytes()).unwrap());
    let validators: Vec<Endpoint> =
        (port..port + 2).map(|port| format!("127.0.0.1:{port}").parse().unwrap()).collect();
    let client = Client::new(chain.clone(), validators.clone());
    let mut blocks = client.blocks(1);
    assert_eq!(blocks.next().await.unwrap().block().header().height, 1);

    let key = AccountKey::from_seed(&tidewater_node::read_seed(&folder.path("bob.key")).unwrap());
    let alice = folder.ok("address alice.key").parse().unwrap();
    let model = client.sign(&key, alice, 1, Reference([0; 16])).await.unwrap().payment;
    let sign =
        |number: u128| key.sign(&chain.id(), Payment { reference: Reference(number.to_le_bytes()), ..model });
    let transfers: Vec<_> = (0..TRANSFERS).map(sign).collect();
    let mut unanswered: HashMap<_, _> =
        transfers.iter().map(|transfer| (transfer.id(&chain.id()), transfer)).collect();

    let (submitter, mut lines) = validators[1].submit_stream().await.unwrap();
    submitter
        .send_raw(format!("nonsense\n{}\n", "x".repeat(MAX_TRANSFER_JSON_BYTES + 1)).into())
        .await
        .unwrap();
    submitter.send(&transfers).await.unwrap();
    let (mut submitter, mut rejected, mut last_height) = (Some(submitter), Vec::new(), 0);
    let mut receipts = Receipts::new(Arc::new(CachingVerifier::new(chain.clone())));
    while let Some(event) = lines.next().await.unwrap() {
        match event {
            StreamEvent::Block { proof } => receipts.add_block(proof).unwrap(),
            StreamEvent::Final(line) => {
                last_height = last_height.max(line.height);
                receipts
                    .receipt(unanswered.remove(&line.id).unwrap(), line)
                    .unwrap()
                    .verify(&*chain)
                    .unwrap();
                // Only now does the input end, so the stream is full duplex.
                submitter.take();
            }
            StreamEvent::Rejected(rejection) => rejected.push((rejection.line, rejection.code)),
            StreamEvent::Expired { id } => panic!("{id} expired"),
            StreamEvent::Undecided(line) => panic!("{line:?} is undecided"),
            StreamEvent::Heartbeat { .. } => {}
        }
    }
    assert_eq!((unanswered.len(), rejected), (0, vec![(1, Code::Malformed), (2, Code::TooLarge)]));

    signal(ready["pids"][0].as_u64().unwrap(), Signal::KILL);
    let (mut height, mut deposits) = (1, 0);
    while height < last_height + 3 {
        let Ok(proven) = blocks.next().await else { continue };
        height += 1;
        assert_eq!(proven.block().header().height, height);
        deposits +=
            proven.block().body().transfers().iter().filter(|paid| paid.payment.receiver == alice).count();
    }
    assert_eq!(deposits as u128, TRANSFERS);
}
