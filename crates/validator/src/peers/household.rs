//! The validators whose datagrams leave by the same way as ours.
//!
//! What a relay loses is a piece among hundreds, but a slice that a leader loses may cost its window. So a leader's
//! machine is spared the long fan-outs that others can make as well: relaying, and sending certificates to all.

use crate::policy::peers::NEGLIGIBLE_SHARE;
use tidewater_chain::{ValidatorId, ValidatorSet};

/// Those who are spared while one of them leads: all at our address, or failing that we alone, or none if even we are
/// needed. `addresses` are as in the genesis.
pub(super) fn household(
    me: ValidatorId,
    addresses: &[&str],
    share: impl Fn(ValidatorId) -> f64,
) -> ValidatorSet {
    let host = |id: ValidatorId| addresses[usize::from(id)].rsplit_once(':').map(|(host, _)| host);
    let at_ours = (0..addresses.len() as ValidatorId).filter(|&id| host(id) == host(me)).collect();
    let is_negligible = |ids: &ValidatorSet| ids.iter().map(&share).sum::<f64>() < NEGLIGIBLE_SHARE;
    [at_ours, ValidatorSet::from_iter([me])].into_iter().find(is_negligible).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_spared_only_as_far_as_others_hardly_notice() {
        let addresses = ["[::1]:1", "[::2]:1", "[::1]:2", "[::1]:3"];
        let spared = |share: f64| household(2, &addresses, |_| share).iter().collect::<Vec<_>>();
        assert_eq!([spared(0.001), spared(0.01), spared(0.1)], [vec![0, 2, 3], vec![2], vec![]]);
    }
}
