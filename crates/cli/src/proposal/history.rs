//! Whether validators can work out the root of history, which every change needs from protocol 3 on.

use anyhow::{Result, bail};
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
    let (lacking, whole): (Vec<Status>, _) = statuses.into_iter().flatten().partition(|it| it.lacks_history);
    if lacking.is_empty() {
        return Ok(());
    }
    let gathering = format!(
        "Still gathering the history of blocks: {}. Under protocol 3 a change waits until 20% of the stake has it.",
        list(lacking.iter().map(|it| format!("{:?}", it.name)), "")
    );
    let holders = coming.ids().filter(|&id| whole.iter().any(|it| it.validator == Some(id)));
    let is_enough = coming.reaches(holders.map(|id| coming.stake(id)).sum(), quorum::SOME_HONEST);
    if !is_enough && !is_forced && !chain.latest_epoch().rules.commits_to_history() {
        bail!(
            "if old blocks are lost, the committee could never change after this upgrade. {gathering} Wait for that, \
             or name those who have it with --api. If `tidewater status` says that blocks are lost, run `tidewater restore` first"
        );
    }
    out.waiting(&gathering);
    Ok(())
}
