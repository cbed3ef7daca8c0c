//! Reads a page of epoch changes as far as this build can. A later release may have kinds of change that it lacks.

use serde::Deserialize;
use serde_json::value::RawValue;
use tidewater_api::EpochsPage;

use crate::Fault;

#[derive(Deserialize)]
pub(crate) struct UnreadPage {
    proofs: Vec<Box<RawValue>>,
    more: bool,
}

impl UnreadPage {
    /// The page ends before a change that cannot be read, so that the earlier ones still count.
    pub(crate) fn read(self) -> Result<EpochsPage, Fault> {
        let proofs = Vec::from_iter(self.proofs.iter().map_while(|it| serde_json::from_str(it.get()).ok()));
        let is_cut = proofs.len() < self.proofs.len();
        if is_cut && proofs.is_empty() {
            return Err(Fault::UnknownChange);
        }
        Ok(EpochsPage { proofs, more: self.more || is_cut })
    }
}

#[test]
fn a_change_of_an_unknown_kind_says_to_upgrade_and_hides_no_earlier_one() {
    use tidewater_chain::{Change, Parameter};

    let test = tidewater_chain::testing::TestChain::new(&[1]);
    test.change(vec![Change::Set(Parameter::Protocol(2))]);
    test.change(vec![Change::SetStake { member: 0, stake: 2 }]);
    let page = |from| {
        let json = serde_json::to_string(&EpochsPage::of(&test.chain, from)).unwrap();
        let page: UnreadPage = serde_json::from_str(&json.replace("set_stake", "lend_stake")).unwrap();
        page.read().map(|it| (it.proofs.len(), it.more))
    };
    assert_eq!([1, 2, 3].map(page), [Ok((1, true)), Err(Fault::UnknownChange), Ok((0, false))]);
}
