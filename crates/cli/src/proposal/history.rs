//! Whether validators can work out the root of history, which every change needs from protocol 3 on.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use tidewater_api::Status;
use tidewater_chain::{Chain, Preview, quorum};
use tidewater_client::{Endpoint, Timing, within};

use crate::output::{Output, list};

/// Refuses an upgrade that may be the last change, unless it `is_forced`. Any other change only waits.
pub(super) async fn check(
    chain: &Chain,
    Preview { coming, rules, .. }: &Preview,
    nodes: &[Endpoint],
    is_forced: bool,
    out: Output,
) -> Result<()> {
    if !rules.commits_to_history() {
        return Ok(());
    }
    let statuses = join_all(nodes.iter().map(|it| within(Timing::of(chain).request, it.status()))).await;
    let statuses = Vec::from_iter(statuses.into_iter().flatten());
    let names = |is_named: fn(&Status) -> bool| {
        let named = Vec::from_iter(statuses.iter().filter(|it| is_named(it)));
        list(named.iter().map(|it| format!("{:?}", it.name)), "")
    };
    let has_history = |&id: &_| statuses.iter().any(|it| it.validator == Some(id) && !it.lacks_history);
    let held = coming.ids().filter(has_history).map(|id| coming.stake(id)).sum();
    // One that has the history may be the only one, if the blocks have been lost since.
    let doubtful = names(|it| it.lacks_history || it.lacking.is_some_and(|it| it.stuck > 0));
    let is_upgrade = !chain.latest_epoch().rules.commits_to_history();
    ensure!(
        is_forced || !is_upgrade || doubtful.is_empty() || coming.reaches(held, quorum::SOME_HONEST),
        "if old blocks are lost, the committee could never change after this upgrade, and these lack some: {doubtful}. Wait \
         until they have them, or name validators with 20% of the stake that have the history with --api. If `tidewater status` \
         says that blocks are lost, run `tidewater restore` first"
    );
    let gathering = names(|it| it.lacks_history);
    if !gathering.is_empty() {
        out.waiting(&format!(
            "Still gathering the history of blocks: {gathering}. Under protocol 3 a change waits until 20% of the stake has it."
        ));
    }
    Ok(())
}
