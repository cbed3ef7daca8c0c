//! Stops a validator whose key already runs elsewhere. If it waited, it would take over at the other's next restart.

use std::fmt;

use tidewater_chain::{Committee, ValidatorId, quorum};

/// Why a validator has stopped before its first vote: its peers are linked with another process that has its key.
/// Whatever supervises it must not start it again.
#[derive(Debug)]
pub struct SecondCopy {
    percent: u128,
}

impl SecondCopy {
    /// Fails if those who say that they have `met_copy` include an honest validator.
    pub(super) fn check(met_copy: &[ValidatorId], committee: &Committee) -> Result<(), Self> {
        let stake = met_copy.iter().map(|&peer| committee.stake(peer)).sum();
        if committee.reaches(stake, quorum::SOME_HONEST) {
            return Err(Self { percent: u128::from(stake) * 100 / u128::from(committee.total()) });
        }
        Ok(())
    }
}

impl fmt::Display for SecondCopy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "this validator's key is already running elsewhere: peers with {}% of the stake are linked with another copy. \
             Two copies can vote twice, so this one has stopped without voting, and must not be restarted. On the machine \
             that should not run it, stop and disable the validator, and delete its key. If that machine is \
             not yours, the key has leaked: have it replaced with `tidewater propose --replace`",
            self.percent
        )
    }
}

impl std::error::Error for SecondCopy {}

#[test]
fn only_a_fifth_of_the_stake_can_stop_a_validator_as_a_second_copy() {
    let test = tidewater_chain::testing::TestChain::new(&[800, 100, 99, 1]);
    let stops = |met_copy| SecondCopy::check(met_copy, test.chain.genesis_committee()).is_err();
    assert_eq!([stops(&[1, 2]), stops(&[1, 2, 3])], [false, true]);
}
