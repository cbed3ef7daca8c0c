//! What operators do to change a committee, and what they then look for.

use serde_json::Value;

use crate::chain::Chain;
use crate::common::eventually;

/// The activation delay is then 48 blocks.
pub(super) const SHORT_DELAY: &str = "--replay-window 12";

impl Chain {
    pub(super) fn founded(stakes: &[u64], more: u16, options: &str) -> Self {
        let mut chain = Self::prepare_with(stakes, more, &format!("{SHORT_DELAY} {options}"));
        chain.launch();
        chain
    }

    /// The same with validators whose syncs take no time.
    pub(super) fn founded_in_memory(stakes: &[u64], options: &str) -> Self {
        let mut chain = Self::prepare_with(stakes, 0, &format!("{SHORT_DELAY} {options}"));
        let home = chain.folder.memory("v#");
        chain.each(chain.all(), &format!("mv v# {0} && ln -s {0} v#", home.display()));
        chain.launch();
        chain
    }

    /// The same with validators that keep few blocks whole.
    pub(super) fn founded_forgetful(stakes: &[u64], more: u16) -> Self {
        let mut chain = Self::prepare_with(stakes, more, SHORT_DELAY);
        chain.all().for_each(|id| chain.keep_few_blocks(id));
        chain.launch();
        chain
    }

    pub(super) fn keep_few_blocks(&self, id: u16) {
        self.each(id..id + 1, "sed -i 's/^retain_blocks.*/retain_blocks = 24/' v#/validator.toml");
        self.set(id, "max_log_gb = 0");
    }

    /// The option that names all who are running.
    pub(super) fn api(&self) -> String {
        let urls = self.running.keys().map(|&id| format!("127.0.0.1:{}", self.port(id)));
        format!("--api {}", Vec::from_iter(urls).join(","))
    }

    /// Sets up a key that is not in the genesis, with validator 0 for its source.
    pub(super) fn enroll(&self, id: u16, name: &str) {
        self.make_entry(id, name);
        self.each(id..id + 1, "cp genesis.json accounts.bin v#");
        self.set(id, &format!("sources = ['127.0.0.1:{}']", self.port(0)));
    }

    /// Writes `proposal.json`, and a folder `approvals` with those of the `approvers`.
    pub(crate) fn propose(&self, changes: &str, approvers: impl IntoIterator<Item = u16>) {
        self.folder.write("proposal.json", self.folder.ok(&format!("propose {changes} {}", self.api())));
        self.each(0..1, "rm -rf approvals && mkdir approvals");
        approvers.into_iter().for_each(|id| self.approve(id));
    }

    pub(super) fn approve(&self, id: u16) {
        let options = format!("--key v{id}/validator.key --out approvals/{id}.json --yes {}", self.api());
        self.folder.ok(&format!("approve proposal.json {options}"));
    }

    pub(crate) fn enactment(&self) -> String {
        format!("enact proposal.json approvals {}", self.api())
    }

    /// Gives the boundary block's height.
    pub(super) fn enact(&self) -> u64 {
        self.folder.json(&self.enactment())["boundary_height"].as_u64().unwrap()
    }

    /// Waits until each votes in `epoch`, and has made blocks final there.
    #[track_caller]
    pub(super) fn votes_in(&self, epoch: u64, ids: impl IntoIterator<Item = u16>) {
        let ids = Vec::from_iter(ids);
        let votes = |status: Value| status["epoch"] == epoch && status["healthy"] == true;
        eventually("all vote in the epoch", || ids.iter().all(|&id| votes(self.status(id))));
        let goal = ids.iter().filter_map(|&id| self.height(id)).max().unwrap() + 8;
        eventually("new blocks", || ids.iter().all(|&id| self.height(id) >= Some(goal)));
    }

    /// Pays through `id`, and keeps the receipt. In so short a replay window a transfer may expire on a busy machine.
    pub(super) fn pay(&self, id: u16, receipt: &str) {
        let (shop, port) = (self.folder.ok("address shop.key"), self.port(id));
        let transfer = format!(
            "transfer --key shop.key --to {shop} --amount 1 --receipt {receipt} --api 127.0.0.1:{port}"
        );
        eventually("a receipt", || self.folder.run(&transfer).status.success());
    }

    /// Checks each receipt offline, with the epochs that the running validators give.
    pub(super) fn verifies(&self, receipts: &[&str]) {
        self.folder.ok(&format!("epochs --out epochs.copy {}", self.api()));
        receipts.iter().for_each(|it| drop(self.folder.ok(&format!("verify {it} --epochs epochs.copy"))));
    }

    /// The same for the receipt of a retired committee, which passes only once it is renewed.
    pub(super) fn renews(&self, receipt: &str) {
        self.folder.ok(&format!("epochs --out epochs.copy {}", self.api()));
        let verdict = self.folder.run(&format!("verify {receipt} --epochs epochs.copy"));
        assert_eq!(verdict.status.code(), Some(5), "{verdict:?}");
        self.folder.ok(&format!("renew {receipt} --epochs epochs.copy {}", self.api()));
        self.verifies(&[receipt]);
    }

    /// The rows of `tidewater validators`, as `id` gives them.
    pub(super) fn members(&self, id: u16) -> Vec<Value> {
        let mut table = Value::Null;
        eventually("a read barrier passes", || {
            let said = self.folder.run(&format!("--json validators --api 127.0.0.1:{}", self.port(id)));
            table = serde_json::from_slice(&said.stdout).unwrap();
            assert_eq!(table["up_to_date"], said.status.success());
            said.status.success()
        });
        table["members"].as_array().unwrap().clone()
    }

    #[track_caller]
    pub(super) fn convicts_nobody(&self, ids: impl IntoIterator<Item = u16>) {
        for id in ids {
            eventually("an empty list of evidence", || self.get(id, "/v1/evidence") == r#"{"evidence":[]}"#);
        }
    }
}
