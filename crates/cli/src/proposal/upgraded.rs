//! Whether enough of the stake runs a release that knows the coming protocol. An older validator stops at the change, and its
//! approval shows nothing, for another program may have made that.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use tidewater_chain::{Chain, Committee, Entry, Preview, Rules, ValidatorId, quorum};
use tidewater_client::{Endpoint, Timing, within};
use tidewater_net::Versions;

use crate::members;
use crate::output::list;

/// A member that has just restarted votes once 60% has answered it. The rest show its former link until their handshakes end.
const RELINKING: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) async fn check(chain: &Chain, preview: &Preview, nodes: &[Endpoint]) -> Result<()> {
    let deadline = Instant::now() + RELINKING;
    loop {
        match look(chain, preview, nodes).await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(LOOK_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

async fn look(chain: &Chain, preview: &Preview, nodes: &[Endpoint]) -> Result<()> {
    let Preview { present, coming, rules: Rules { protocol, .. }, .. } = preview;
    // Keys that have only ever been members under this protocol were started by a release that knows it.
    let older = chain.epochs().take_while(|epoch| epoch.rules.protocol < *protocol);
    let Some(last_older) = older.last() else { return Ok(()) };
    if preview.may_stop_leavers(chain) {
        let statuses = join_all(nodes.iter().map(|it| within(Timing::of(chain).request, it.status()))).await;
        ensure!(
            statuses.iter().flatten().all(|it| it.handed_over_percent.is_none()),
            "former members are still handing old blocks over, and those that lack protocol {protocol} would stop. Wait until \
             `tidewater status` shows no hand-over, or give --force"
        );
    }
    let (versions, faults) = link_versions(nodes, Versions::first_with(*protocol)).await;
    let may_be_old = |&(id, entry): &(ValidatorId, &Entry)| {
        last_older.committee.validator_with(&entry.vote_key).is_some()
            && versions.get(&id).is_none_or(|&version| version < Versions::first_with(*protocol))
    };
    // After the upgrade, the present committee has no more voters to lose.
    let at_risk = (chain.latest_epoch().number == last_older.number).then_some(&**present);
    at_risk.into_iter().chain([coming]).try_for_each(|committee: &Committee| {
        let (doubtful, upgraded): (Vec<_>, Vec<_>) = committee.entries().partition(may_be_old);
        let name = |(id, entry): (_, &Entry)| match versions.get(&id) {
            Some(version) => format!("{:?} (link {version})", entry.name),
            None => format!("{:?} (no link)", entry.name),
        };
        ensure!(
            committee.reaches(upgraded.iter().map(|it| committee.stake(it.0)).sum(), quorum::ONE_ROUND),
            "over 20% of the stake may run a release that lacks protocol {protocol}, and would stop voting: {}. Have it upgraded and running, \
             and name a validator that hears it with --api, or give --force{faults}",
            list(doubtful.into_iter().map(name), "")
        );
        Ok(())
    })
}

/// The oldest version in which any of the `nodes` speaks with each member, and what is wrong with those that gave no answer,
/// or speak the `needed` one with nobody. A follower has no links, and nobody has one with a member that is down.
async fn link_versions(nodes: &[Endpoint], needed: u16) -> (HashMap<ValidatorId, u16>, String) {
    let (mut versions, mut faults) = (HashMap::new(), String::new());
    for (node, table) in nodes.iter().zip(join_all(nodes.chunks(1).map(members::fetch)).await) {
        let rows = table.map(|(_, it)| it.members).inspect_err(|error| faults += &format!("\n{error}"));
        let links =
            Vec::from_iter(rows.into_iter().flatten().filter_map(|it| Some((it.id, it.seen.link_version?))));
        if links.iter().map(|it| it.1).max().is_some_and(|newest| newest < needed) {
            faults += &format!("\n{node} lacks it too, so all its links look old. Leave it out of --api");
        }
        for (id, version) in links {
            versions.entry(id).and_modify(|oldest| *oldest = version.min(*oldest)).or_insert(version);
        }
    }
    (versions, faults)
}
