//! What clients in other languages depend on.

use tidewater_api::{Code, FinalBlock, FrameError, Problem, StreamEvent};
use tidewater_api::{Inclusion, write_line};
use tidewater_chain::testing::TestChain;
use tidewater_chain::{Claim, Finality, FinalityProof, Header};
use tidewater_chain::{Hash, Signature};

#[test]
fn every_kind_of_line_reads_and_writes_the_same() {
    let (hash, signature) = ("ab".repeat(32), "cd".repeat(64));
    for line in [
        format!(r#"{{"type":"block","proof":{}}}"#, serde_json::to_string(&proof()).unwrap()),
        format!(r#"{{"type":"final","id":"{hash}","height":7,"index":1,"path":["{hash}"]}}"#),
        format!(
            r#"{{"type":"final","id":"{hash}","height":7,"index":0,"path":[],"signature":"{signature}"}}"#
        ),
        format!(r#"{{"type":"expired","id":"{hash}"}}"#),
        format!(r#"{{"type":"rejected","line":3,"id":"{hash}","code":"busy","retry_after_ms":400}}"#),
        r#"{"type":"rejected","line":3,"code":"malformed"}"#.to_owned(),
        r#"{"type":"heartbeat","height":7}"#.to_owned(),
    ] {
        let event: StreamEvent = serde_json::from_str(&line).unwrap();
        assert_eq!(serde_json::to_string(&event).unwrap(), line);
    }
    assert!(serde_json::from_str::<StreamEvent>(r#"{"type":"final","height":7}"#).is_err());
}

#[test]
fn codes_keep_their_names_and_statuses() {
    let codes = "malformed 400, too_large 413, bad_signature 422, expired 422, too_early 422, zero_amount 422, \
        unsafe_receiver 422, insufficient_funds 422, below_least_balance 422, \
        too_many_accounts 422, above_max_supply 422, former_issuer 422, issuer_to_itself 422, \
        sender_frozen 422, receiver_frozen 422, not_guardian 422, frozen_since 422, too_many_frozen 422, \
        busy 429, catching_up 503, not_found 404, method_not_allowed 405, unavailable 503";
    for (name, status) in codes.split(", ").filter_map(|pair| pair.split_once(' ')) {
        let problem = Problem::from(serde_json::from_value::<Code>(name.into()).unwrap());
        assert_eq!(problem.kind, format!("urn:tidewater:problem:{name}"));
        assert_eq!(problem.status.to_string(), status);
    }
    assert_eq!(serde_json::from_value::<Code>("invented_later".into()).unwrap(), Code::Other);
}

#[test]
fn a_frame_is_read_only_when_whole() {
    let transfer = TestChain::new(&[1]).transfer(0, 1, 2, 3, 4);
    for transfers in [None, Some(Vec::new()), Some(vec![transfer; 2])] {
        let (block, mut bytes) = (FinalBlock { proof: proof(), transfers }, Vec::new());
        FinalBlock::write_frame(&block.proof, block.transfers.as_deref(), &mut bytes);
        let length = bytes.len();
        assert!((0..length).all(|cut| matches!(FinalBlock::read_frame(&bytes[..cut]), Ok(None))));
        bytes.push(0);
        assert_eq!(FinalBlock::read_frame(&bytes).unwrap(), Some((block, length)));
    }
    assert!(matches!(FinalBlock::read_frame(&[0xff; 4]), Err(FrameError::TooLong(_))));
    assert!(matches!(FinalBlock::read_frame(&[1, 0, 0, 0, 9]), Err(FrameError::Malformed(_))));
}

fn proof() -> FinalityProof {
    let test = TestChain::new(&[1]);
    let finality = Finality::OneRound(test.certificate(Claim::FastFinal(test.chain.genesis_block()), &[0]));
    FinalityProof { header: Header::GENESIS, descendants: Vec::new(), finality }
}

#[test]
fn a_rejection_writes_the_line_that_the_json_library_would() {
    for (id, code, retry_after_ms) in
        [(Some(Hash([7; 32])), Code::Busy, Some(400)), (None, Code::TooLarge, None)]
    {
        let rejection = tidewater_api::Rejection { line: u64::MAX, id, code, retry_after_ms };
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        rejection.write_line(&mut ours);
        write_line(&StreamEvent::Rejected(rejection), &mut theirs);
        assert_eq!(String::from_utf8(ours), String::from_utf8(theirs));
    }
}

#[test]
fn an_inclusion_writes_the_line_that_the_json_library_would() {
    for (depth, signature) in [(0, None), (1, Some(Signature([0xab; 64]))), (17, None)] {
        let path = (0..depth).map(|level| Hash::of(&[&[level]])).collect();
        let inclusion =
            Inclusion { id: Hash([7; 32]), height: u64::MAX, index: depth.into(), path, signature };
        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        inclusion.write_line(&mut ours);
        write_line(&StreamEvent::Final(inclusion), &mut theirs);
        assert_eq!(String::from_utf8(ours), String::from_utf8(theirs));
    }
}
