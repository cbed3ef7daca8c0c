//! Whether a new key would take the index of a leaver that still hands over. That one would lose its links, and its shares with them.

use anyhow::{Result, bail};
use futures_util::future::join_all;
use tidewater_chain::{Chain, Entry, Preview};
use tidewater_client::{Endpoint, Timing, within};

pub(super) async fn check(chain: &Chain, preview: &Preview, nodes: &[Endpoint]) -> Result<()> {
    let Some(Entry { name, .. }) = former_holder(chain, preview) else { return Ok(()) };
    let statuses = join_all(nodes.iter().map(|it| within(Timing::of(chain).request, it.status()))).await;
    let latest = chain.latest_epoch().hash;
    let mut validators =
        statuses.iter().flatten().filter(|it| it.membership.is_some() && it.epoch_hash == Some(latest));
    if validators.any(|it| it.handed_over_percent.is_none() && it.lacking.is_none()) {
        return Ok(());
    }
    bail!(
        "all indexes have been used, so a new key would take that of {name:?}, which may still be handing old blocks over. Name a \
         validator with --api whose status shows no hand-over and no lacking shares, or give --force"
    )
}

/// The last holder of some index that the proposal gives to a new key.
fn former_holder<'a>(chain: &'a Chain, Preview { present, coming, .. }: &Preview) -> Option<&'a Entry> {
    let mut given = coming.ids().filter(|&id| !present.contains(id));
    given.find_map(|id| chain.epochs().filter_map(|it| it.committee.entry(id)).last())
}

#[tokio::test]
async fn a_leavers_index_is_not_given_away_unless_a_validator_says_that_it_has_handed_over() {
    use tidewater_chain::testing::{TestChain, entry};
    use tidewater_chain::{Change, MAX_VALIDATORS, Member, Parameter};

    let test = TestChain::new(&[1; MAX_VALIDATORS - 1]);
    test.change(vec![Change::SetStake { member: 0, stake: 0 }, Change::Set(Parameter::Protocol(2))]);
    for (newcomers, is_free) in [(1, true), (2, false)] {
        let admit = |place| Change::Admit(Member { stake: 1, entry: entry(MAX_VALIDATORS as u16 + place) });
        let preview = test.propose((0..newcomers).map(admit).collect()).preview(&test.chain).unwrap();
        assert_eq!(check(&test.chain, &preview, &[]).await.is_ok(), is_free);
    }
}
