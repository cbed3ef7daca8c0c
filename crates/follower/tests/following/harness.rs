//! A follower in this process, and the truth to hold it against.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_api::{Position, Status};
use tidewater_chain::testing::{BALANCE, TestChain, account_key};
use tidewater_chain::{Address, Height, Transfer};
use tidewater_client::{Client, Endpoint};
use tidewater_follower::{Config, Follower};

use crate::fake::{Conduct, World};

pub(crate) struct Stage {
    pub(crate) world: Arc<World>,
    pub(crate) follower: Option<Follower>,
    pub(crate) retain_blocks: Option<Height>,
    pub(crate) from_snapshot: bool,
    pub(crate) trusted_hash: Option<tidewater_chain::Hash>,
    dir: TempDir,
}

/// The account whose statement the tests read.
pub(crate) fn shop() -> Address {
    account_key(1).address()
}

pub(crate) async fn eventually<T>(what: &str, mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(Instant::now() < deadline, "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Stage {
    pub(crate) fn new(blocks: Height) -> Self {
        Self::on(TestChain::new(&[1; 5]), blocks)
    }

    pub(crate) fn on(test: TestChain, blocks: Height) -> Self {
        let stage = Self {
            world: World::new(test),
            follower: None,
            retain_blocks: None,
            from_snapshot: false,
            trusted_hash: None,
            dir: tempfile::tempdir().unwrap(),
        };
        let accounts = stage
            .world
            .test
            .allocations
            .iter()
            .flat_map(|it| [&it.address.0[..], &it.balance.to_le_bytes()].concat());
        std::fs::write(stage.path("accounts.bin"), accounts.collect::<Vec<_>>()).unwrap();
        stage.grow(blocks);
        stage
    }

    pub(crate) fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Adds blocks. In turn the shop pays, is paid and pays itself; has no part; only pays; and is only paid.
    pub(crate) fn grow(&self, blocks: Height) {
        for _ in 0..blocks {
            let height = self.world.height() + 1;
            let pairs: &[_] = match height % 4 {
                1 => &[(2, 3), (0, 1), (4, 5), (1, 2), (1, 1)],
                2 => &[(2, 3)],
                3 => &[(4, 5), (1, 2)],
                _ => &[(0, 1)],
            };
            let pay = |&(from, to)| {
                self.world.test.transfer(from, to, 1 + from + height, height.into(), height + 9)
            };
            self.world.add(pairs.iter().map(pay).collect());
        }
    }

    /// Starts the follower, or starts it again.
    pub(crate) async fn follow(&mut self, conducts: &[Conduct]) {
        self.stop();
        self.follower = Some(Follower::start(self.config(conducts).await).unwrap());
    }

    /// Starts another follower, whose only source is this one.
    pub(crate) async fn followed(&self) -> Self {
        let mut next = Self::new(0);
        let config = Config { sources: vec![self.endpoint()], ..next.config(&[]).await };
        next.follower = Some(Follower::start(config).unwrap());
        next
    }

    /// For a follower of new sources.
    pub(crate) async fn config(&self, conducts: &[Conduct]) -> Config {
        let mut sources = Vec::new();
        for &conduct in conducts {
            sources.push(self.world.serve(conduct).await);
        }
        let (chain, api) = (self.world.test.chain.at_genesis().into(), ([127, 0, 0, 1], 0).into());
        Config {
            chain,
            accounts: self.path("accounts.bin"),
            data_dir: self.path("data"),
            retain_blocks: self.retain_blocks,
            from_snapshot: self.from_snapshot,
            trusted_hash: self.trusted_hash,
            api,
            sources,
        }
    }

    pub(crate) fn stop(&mut self) {
        self.follower.take().map_or(Ok(()), Follower::stop).unwrap();
    }

    pub(crate) fn endpoint(&self) -> Endpoint {
        self.follower.as_ref().unwrap().api_address().to_string().parse().unwrap()
    }

    pub(crate) fn client(&self) -> Client {
        Client::new(self.world.test.chain.at_genesis().into(), vec![self.endpoint()])
    }

    pub(crate) async fn status_when(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let endpoint = self.endpoint();
        eventually(what, async || endpoint.status().await.ok().filter(&holds)).await
    }

    pub(crate) async fn caught_up(&self) -> Status {
        self.status_when("it catches up", |it| it.serving && it.height == self.world.height()).await
    }

    /// The shop's transfers, by the chain itself.
    pub(crate) fn truth(&self) -> Vec<Transfer> {
        let all = self
            .world
            .blocks
            .borrow()
            .iter()
            .flat_map(|it| it.transfers.clone().unwrap())
            .collect::<Vec<_>>();
        all.into_iter().filter(|it| [it.payment.sender, it.payment.receiver].contains(&shop())).collect()
    }

    /// Waits until the follower has the chain, and checks every block, a balance and a statement.
    pub(crate) async fn assert_true(&self) {
        self.caught_up().await;
        let client = self.client();
        for height in 1..=self.world.height() {
            let proven = eventually("a block is served", async || client.block(height).await.ok()?).await;
            assert_eq!(proven.block().header(), &self.world.block(height).unwrap().proof.header);
        }
        let (mut listed, mut from, mut more) = (Vec::new(), Position::default(), true);
        while more {
            let page =
                eventually("a page is served", async || client.statement(&shop(), from).await.ok()).await;
            listed.extend(page.transfers.iter().map(|receipt| receipt.transfer));
            (from, more) = (page.next, page.more);
        }
        assert_eq!(listed, self.truth());
        let share = |address, amount| if address == shop() { amount } else { 0 };
        let payments = listed.iter().map(|it| it.payment);
        let balance = payments
            .fold(BALANCE, |sum, it| sum + share(it.receiver, it.amount) - share(it.sender, it.amount));
        assert_eq!(client.balance(&shop()).await.unwrap().balance, balance);
    }
}
