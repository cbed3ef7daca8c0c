//! Transfers become final, and every way of asking agrees.

use std::collections::HashMap;
use std::fs;
use std::mem::take;

use axum::body::Body;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::scalar::{Scalar, clamp_integer};
use futures_util::StreamExt;
use sha2::{Digest, Sha512};
use tidewater_api::{
    Account, Code, FinalBlock, Phase, Rejection, SlotStatus, StreamEvent, TransferStatus, write_line,
};
use tidewater_chain::testing::account_key;
use tidewater_chain::{AccountKey, Domain, Payment, Receipt, Signature, SlotOutcome, Transfer, Window};
use tidewater_node::Hooks;
use tidewater_validator::Note;
use tidewater_votor::SKIP_AHEAD_WINDOWS;

use crate::harness::{Cluster, Reply};

#[track_caller]
fn receipt(cluster: &Cluster, reply: &Reply) -> Receipt {
    let TransferStatus::Final { id, receipt } = reply.json() else { panic!("not final: {reply:?}") };
    receipt.verify(&*cluster.test.chain).unwrap();
    assert_eq!(id, receipt.transfer.id(&cluster.test.chain.id()));
    *receipt
}

/// As the validator has it at once, with no barrier in which to catch up.
async fn balance(cluster: &Cluster, id: usize, transfer: &Transfer) -> u64 {
    let path = format!("/v1/accounts/{}?min_height=0", transfer.payment.receiver);
    cluster.get(id, &path).await.json::<Account>().balance
}

#[tokio::test]
async fn a_transfer_is_paid_once_and_reads_never_trail_its_receipt() {
    let cluster = Cluster::running(4).await;
    for id in 0..4 {
        let transfer = cluster.transfer(id, id as u64, 10).await;
        let first = receipt(&cluster, &cluster.submit(id, &transfer).await);
        let (header, transfer_id) = (first.block.header, transfer.id(&cluster.test.chain.id()));
        assert_eq!(first.transfer, transfer);

        let paths = [
            format!("/v1/transfers/{transfer_id}"),
            format!("/v1/blocks/{}", header.height),
            format!("/v1/slots/{}", header.slot),
            format!("/v1/accounts/{}", transfer.payment.receiver),
        ];
        let (paid, found, block, slot, account) = tokio::join!(
            balance(&cluster, id, &transfer),
            cluster.get(id, &paths[0]),
            cluster.get(id, &paths[1]),
            cluster.get(id, &paths[2]),
            cluster.get(id, &paths[3])
        );
        assert_eq!([paid, account.json::<Account>().balance], [10 * (id as u64 + 1); 2]);
        assert_eq!(receipt(&cluster, &found).block.header, header);
        assert_eq!(block.json::<FinalBlock>().transfers.unwrap()[first.index as usize], transfer);
        assert!(matches!(slot.json(), SlotStatus::Final { proof, .. } if proof.header == header));

        let again = receipt(&cluster, &cluster.submit((id + 1) % 4, &transfer).await);
        assert_eq!((again.block.header, again.index), (header, first.index));
    }
}

#[tokio::test]
async fn a_stream_answers_every_line_once() {
    let cluster = Cluster::running(4).await;
    let (chain, expires) = (&cluster.test.chain, cluster.transfer(0, 0, 1).await.payment.expires);
    let good: Vec<_> = (0..1000).map(|k| cluster.test.transfer(k % 16, 100, 1, k.into(), expires)).collect();
    let forged = Transfer { signature: good[1].signature, ..good[0] };
    let (expired, unfunded) =
        (cluster.test.transfer(0, 100, 1, 0, 1), cluster.test.transfer(99, 0, 1, 0, expires));
    let lines = Vec::from_iter([forged, expired, unfunded].iter().chain(&good).chain(&good[..10]).copied());
    let sent: HashMap<_, _> = good.iter().map(|transfer| (transfer.id(&chain.id()), transfer)).collect();

    // Starved validators shrink their blocks, and then say `busy` of a new transfer for a slot. Such a line is sent again.
    let stream = async |validator, may_be_busy: bool| {
        let (mut finals, mut others, mut lines) = (HashMap::<_, u32>::new(), Vec::new(), lines.clone());
        let mut body = b"nonsense\n".to_vec();
        while !lines.is_empty() {
            let first_line = if body.is_empty() { 1 } else { 2 };
            lines.iter().for_each(|line| write_line(line, &mut body));
            let reply = cluster.send(validator, "POST", "/v1/transfers/stream", take(&mut body)).await;
            let (mut header, mut again) = (None, Vec::new());
            for event in reply.lines() {
                match event {
                    StreamEvent::Block { proof } => {
                        header = proof.verify(&**chain).map(|_| proof.header).ok()
                    }
                    StreamEvent::Final(at) => {
                        header.unwrap().check_inclusion(sent[&at.id], at.index, &at.path).unwrap();
                        *finals.entry(at.id).or_default() += 1;
                    }
                    StreamEvent::Expired { id } if id == expired.id(&chain.id()) => {
                        others.push((3, Code::Expired))
                    }
                    StreamEvent::Expired { id } => panic!("{id} has not expired"),
                    StreamEvent::Undecided(line) => panic!("{line:?} is undecided"),
                    StreamEvent::Rejected(Rejection { line, code: Code::Busy, retry_after_ms, .. })
                        if may_be_busy =>
                    {
                        assert_eq!(retry_after_ms, Some(chain.slot_time().as_millis() as u64));
                        again.push(lines[line as usize - first_line]);
                    }
                    StreamEvent::Rejected(rejection) => others.push((rejection.line, rejection.code)),
                    StreamEvent::Heartbeat { .. } => {}
                }
            }
            lines = again;
        }
        others.sort();
        assert_eq!(
            others,
            [(1, Code::Malformed), (2, Code::BadSignature), (3, Code::Expired), (4, Code::InsufficientFunds)]
        );
        assert_eq!((finals.len(), finals.values().sum::<u32>()), (1000, 1010));
    };
    // The first two race each other and finality. The last finds everything final already.
    tokio::join!(stream(0, true), stream(1, true));
    stream(0, false).await;
    assert_eq!(balance(&cluster, 0, &good[0]).await, 1000);
}

/// The nonce is the signer's to choose, and each gives another valid signature.
fn sign_with_a_nonce_of_one(seed: &[u8; 32], message: &[u8]) -> Signature {
    let secret = Scalar::from_bytes_mod_order(clamp_integer(Sha512::digest(seed)[..32].try_into().unwrap()));
    let (r, key) = (ED25519_BASEPOINT_COMPRESSED.0, AccountKey::from_seed(seed).address().0);
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&r, &key, message].concat()).into());
    Signature([r, (Scalar::ONE + challenge * secret).to_bytes()].concat().try_into().unwrap())
}

#[tokio::test]
async fn a_payment_signed_twice_gets_the_signature_that_is_in_the_block() {
    let cluster = Cluster::running(1).await;
    let (seed, chain_id) = ([7; 32], cluster.test.chain.id());
    let (key, usual) = (AccountKey::from_seed(&seed), cluster.transfer(0, 0, 5).await.payment);
    let funding = account_key(0).sign(&chain_id, Payment { receiver: key.address(), ..usual });
    receipt(&cluster, &cluster.submit(0, &funding).await);
    let first = key.sign(&chain_id, Payment { sender: key.address(), ..usual });
    let signature = sign_with_a_nonce_of_one(&seed, &Domain::Transfer.message(&chain_id, &first.payment));
    let second = Transfer { signature, ..first };

    receipt(&cluster, &cluster.submit(0, &first).await);
    assert_eq!(receipt(&cluster, &cluster.submit(0, &second).await).transfer, first);
    let reply = cluster.send(0, "POST", "/v1/transfers/stream", serde_json::to_vec(&second).unwrap()).await;
    let names_first =
        |event| matches!(event, StreamEvent::Final(at) if at.signature == Some(first.signature));
    assert!(reply.lines().into_iter().any(names_first));
    assert_eq!(balance(&cluster, 0, &first).await, 5);
}

#[tokio::test]
async fn expired_and_final_never_disagree_at_the_last_height() {
    let cluster = Cluster::running(4).await;
    let height = cluster.wait_for(0, |_| true).await.height;
    let race = (0..8).map(async |ahead| {
        let transfer = cluster.test.transfer(0, 100, 1, 0, height + ahead);
        (transfer, cluster.submit(0, &transfer).await)
    });
    let answers = futures_util::future::join_all(race).await;
    cluster.wait_for(1, |status| status.height > height + 8).await;
    for (transfer, first) in answers {
        let later = cluster.submit(1, &transfer).await;
        match first.0.status().is_success() {
            true => {
                assert_eq!(receipt(&cluster, &first).block.header, receipt(&cluster, &later).block.header)
            }
            false => assert_eq!((first.code(), later.code()), (Code::Expired, Code::Expired)),
        }
    }
}

#[tokio::test]
async fn the_chain_goes_on_without_a_validator_which_then_catches_up_from_nothing() {
    let mut cluster = Cluster::running(4).await;
    cluster.stop(3);
    fs::remove_dir_all(&cluster.configs[3].data_dir).unwrap();
    let transfer = cluster.transfer(0, 0, 7).await;
    let header = receipt(&cluster, &cluster.submit(0, &transfer).await).block.header;
    let tip = cluster.wait_for(0, |status| status.slot > status.height).await;

    cluster.start(3);
    cluster.wait_for(3, |status| status.healthy && status.height >= tip.height).await;
    assert_eq!(receipt(&cluster, &cluster.submit(3, &transfer).await).block.header, header);
    let mut blocks = 0;
    for slot in 1..=tip.slot {
        let (proof, is_final) = match cluster.get(3, &format!("/v1/slots/{slot}")).await.json() {
            SlotStatus::Final { proof, .. } => (proof, true),
            SlotStatus::Skipped { proof, .. } => (proof, false),
            SlotStatus::Undecided { .. } => panic!("slot {slot} is decided"),
        };
        assert_eq!(proof.verify_slot(slot, &*cluster.test.chain).unwrap() != SlotOutcome::Skipped, is_final);
        blocks += u64::from(is_final);
    }
    assert_eq!(blocks, tip.height);
}

#[tokio::test]
async fn all_restart_and_the_block_stream_has_no_gap() {
    let mut cluster = Cluster::running(4).await;
    let before = cluster.transfer(0, 0, 1).await;
    receipt(&cluster, &cluster.submit(0, &before).await);
    (0..4).for_each(|id| cluster.stop(id));
    (0..4).for_each(|id| cluster.start(id));
    cluster.wait_for(2, |status| status.healthy).await;

    let mut stream =
        cluster.open(2, "GET", "/v1/blocks?from=1", Body::empty()).await.into_body().into_data_stream();
    let after = cluster.transfer(2, 1, 2).await;
    let last = receipt(&cluster, &cluster.submit(2, &after).await).block.header.height;
    let mut bytes = Vec::new();
    while memchr::memchr_iter(b'\n', &bytes).count() < last as usize {
        bytes.extend(stream.next().await.unwrap().unwrap());
    }
    let (mut parent, mut transfers) = (cluster.test.chain.genesis_block(), Vec::new());
    for block in serde_json::Deserializer::from_slice(&bytes).into_iter::<FinalBlock>().take(last as usize) {
        let block = block.unwrap();
        assert_eq!(block.proof.header.parent, parent);
        parent = block.proof.verify(&*cluster.test.chain).unwrap();
        transfers.extend(block.transfers.unwrap());
    }
    assert_eq!(transfers, [before, after]);
}

#[tokio::test]
async fn a_skip_certificate_alone_decides_no_slot() {
    let mut cluster = Cluster::running(4).await;
    cluster.stop(3);
    let chain = cluster.test.chain.clone();
    let mut slot = cluster.wait_for(0, |_| true).await.slot;
    // Its windows get their skip certificates well before a final block passes over them.
    let end = (slot..).filter(|&slot| chain.leader(slot) == 3).nth(11).unwrap();
    while slot <= end {
        for ahead in slot..slot + 12 {
            match cluster.get(0, &format!("/v1/slots/{ahead}")).await.json() {
                SlotStatus::Undecided { .. } => {}
                SlotStatus::Final { proof, .. } | SlotStatus::Skipped { proof, .. } => {
                    assert_eq!(proof.verify_slot(ahead, &*chain).err(), None, "slot {ahead}");
                }
            }
        }
        slot = cluster.wait_for(0, |status| status.finalized_slot >= slot).await.finalized_slot + 1;
    }
}

/// The model check shows how many windows are needed, but it does not run the code that sets the fence.
#[tokio::test]
async fn a_validator_without_its_log_sits_out_every_window_that_it_could_have_reached() {
    let mut cluster = Cluster::running(4).await;
    cluster.stop(3);
    fs::remove_dir_all(&cluster.configs[3].data_dir).unwrap();
    let mut known_to_all = u64::MAX;
    for id in 0..3 {
        known_to_all = known_to_all.min(cluster.wait_for(id, |_| true).await.finalized_slot);
    }
    let (sender, mut votes) = tokio::sync::mpsc::unbounded_channel();
    let watch = move |note: &Note| {
        if let Note::Voted(vote) = note {
            let _ = sender.send(*vote);
        }
    };
    cluster.start_with(3, Hooks { notes: Some(Box::new(watch)), ..Hooks::default() });
    cluster.wait_for(3, |status| status.phase == Phase::Voting).await;
    let first = votes.recv().await.unwrap();
    let fence = Window::of(known_to_all).plus(2 * SKIP_AHEAD_WINDOWS + 3);
    assert!(Window::of(first.slot()) >= fence, "{first:?} after {known_to_all}");
}
