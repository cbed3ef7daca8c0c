//! Tells operators of validators that cannot work out the root of history yet, which a change needs from protocol 3 on.

use futures_util::future::join_all;
use tidewater_chain::{Chain, Preview};
use tidewater_client::{Endpoint, Timing, within};

use crate::output::{Output, list};

pub(super) async fn warn(chain: &Chain, preview: &Preview, nodes: &[Endpoint], out: Output) {
    if !preview.rules.commits_to_history() {
        return;
    }
    let statuses = join_all(nodes.iter().map(|it| within(Timing::of(chain).request, it.status()))).await;
    let lacking = Vec::from_iter(statuses.iter().flatten().filter(|it| it.lacks_history));
    if !lacking.is_empty() {
        out.waiting(&format!(
            "Still gathering the history of blocks: {}. Payments and an upgrade do not wait for that, but a change under \
             protocol 3 waits until 20% of the stake has it.",
            list(lacking.iter().map(|it| format!("{:?}", it.name)), "")
        ));
    }
}
