//! The cases of `docs/lease-vectors.json`, in simulated time.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use serde::Deserialize;
use serde_json::json;
use tidewater_chain::Hash;

use super::*;

const SLOT: Duration = Duration::from_millis(400);
const TIMING: Timing = Timing {
    patience: SLOT.saturating_mul(3),
    request: SLOT.saturating_mul(24),
    submit: SLOT.saturating_mul(300),
};

#[derive(Deserialize)]
struct Table {
    term: f64,
    cases: Vec<Case>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    name: String,
    urls: Vec<Vec<Node>>,
    timeout: Option<f64>,
    paused: Option<[f64; 2]>,
    outcome: String,
    at: [f64; 2],
    epoch: u32,
}

#[derive(Deserialize, Default, Clone)]
#[serde(default, deny_unknown_fields)]
struct Node {
    says: String,
    after: f64,
    epoch: u32,
    epoch_from: f64,
    page_after: Option<f64>,
    rival: bool,
    dead_until: f64,
}

struct Stage<'a> {
    case: &'a Case,
    began: Instant,
    turns: Vec<AtomicUsize>,
    known: AtomicU32,
    has_rival: AtomicBool,
}

impl<'a> Stage<'a> {
    fn new(case: &'a Case) -> Self {
        let turns = case.urls.iter().map(|_| 0.into()).collect();
        Self { case, began: Instant::now(), turns, known: 0.into(), has_rival: false.into() }
    }

    fn now(&self) -> f64 {
        self.began.elapsed().div_duration_f64(SLOT)
    }
}

impl Nodes for Stage<'_> {
    type Connection = Node;

    async fn status(&self, place: usize, _: bool) -> Result<(Status, Node), Fault> {
        let (nodes, now) = (&self.case.urls[place], self.now());
        let node = &nodes[self.turns[place].fetch_add(1, Relaxed) % nodes.len()];
        match node.says.as_str() {
            says if says == "dead" || now < node.dead_until => return Err(Fault::Unreachable(String::new())),
            "no_socket" => return Err(Fault::unreachable(std::io::Error::from_raw_os_error(24))),
            "busy" => return Err(Fault::Refused { code: Code::Busy, retry_after: None }),
            "other_chain" => return Err(Fault::OtherChain(Hash::ZERO)),
            "silent" => std::future::pending().await,
            _ => sleep(SLOT.mul_f64(node.after)).await,
        }
        let status = json!({
            "chain_id": Hash::ZERO, "version": "", "name": "", "phase": "voting", "serving": true, "height": 0, "slot": 0,
            "finalized_slot": 0, "since_final_ms": 0, "heard_stake": 1, "total_stake": 1, "silent": [], "pending": 0,
            "healthy": node.says == "healthy", "epoch": if now < node.epoch_from { 0 } else { node.epoch },
            "epoch_hash": node.rival.then_some(Hash::ZERO),
        });
        Ok((serde_json::from_value(status).unwrap(), node.clone()))
    }

    fn is_news(&self, status: &Status) -> bool {
        status.epoch > self.known.load(Relaxed) || status.epoch_hash.is_some()
    }

    async fn check(&self, node: Node, status: &Status) -> Result<(), Fault> {
        while self.is_news(status) {
            let next = self.known.load(Relaxed) + 1;
            sleep(SLOT.mul_f64(node.page_after.unwrap_or(1e6))).await;
            self.has_rival.fetch_or(node.rival, Relaxed);
            self.changes()?;
            self.known.fetch_max(next, Relaxed);
        }
        Ok(())
    }

    fn changes(&self) -> Result<u32, Fault> {
        if self.has_rival.load(Relaxed) { Err(Fault::Rival(1)) } else { Ok(self.known.load(Relaxed)) }
    }
}

#[tokio::test(start_paused = true)]
async fn a_survey_ends_as_and_when_the_table_of_leases_says() {
    let table: Table = serde_json::from_str(include_str!("../../../../docs/lease-vectors.json")).unwrap();
    for case in &table.cases {
        let stage = Stage::new(case);
        // The client's own dating of a lease is tested in `tests/liars/leases.rs`.
        let mut call = pin!(async {
            loop {
                let began = stage.now();
                match Survey::new(&stage, case.urls.len(), TIMING, &[]).run().await {
                    Ok(_) if stage.now() - began > table.term => {}
                    Ok(_) => break "lease",
                    Err(faults) if faults.contains(&Fault::Rival(1)) => break "rival",
                    Err(_) => break "unanswered",
                }
            }
        });
        let at = |slots| stage.began + SLOT.mul_f64(slots);
        if let Some([from, to]) = case.paused {
            assert!(tokio::time::timeout_at(at(from), &mut call).await.is_err(), "{}", case.name);
            sleep_until(at(to)).await;
        }
        let outcome =
            tokio::time::timeout_at(at(case.timeout.unwrap_or(1e4)), call).await.unwrap_or("undecided");
        assert_eq!((outcome, stage.known.load(Relaxed)), (&*case.outcome, case.epoch), "{}", case.name);
        assert!((case.at[0]..=case.at[1]).contains(&stage.now()), "{}: at {}", case.name, stage.now());
    }
}

#[tokio::test(start_paused = true)]
async fn a_url_that_was_not_asked_for_want_of_a_socket_is_not_given_up() {
    let urls = json!([[{ "says": "healthy" }], [{ "says": "no_socket" }]]);
    let case = json!({ "name": "", "urls": urls, "outcome": "", "at": [0, 0], "epoch": 0 });
    let case: Case = serde_json::from_value(case).unwrap();
    assert!(Survey::new(&Stage::new(&case), 2, TIMING, &[]).run().await.is_err());
}
