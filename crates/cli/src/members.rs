//! Lists the validators, so that operators can see whom to remove.

use std::cmp::Reverse;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use tidewater_api::{MemberStatus, Members, Seen, Validators};
use tidewater_client::{Endpoint, within};

use crate::connection::Api;
use crate::output::{Output, percent, time};

const TIMEOUT: Duration = Duration::from_secs(5);
const HEADINGS: [&str; 10] = [
    "#",
    "NAME",
    "STAKE",
    "SHARE",
    "ADDRESS",
    "VERSION",
    "LAST VOTE",
    "SLOTS MISSED",
    "EVIDENCE",
    "MISSING FROM INTENTS",
];
const MAY_BE_OLD: &str = "NOT known to be up to date: the node is cut off, behind or no member, or the chain stands. This is the last \
                          committee that it knows.\n";
const FOLLOWERS_COLUMNS: usize = 5;
/// One long name or address does not widen every row.
const WIDEST_COLUMN: usize = 48;

/// List the validators, largest first, with what one node has seen of each since it started
///
/// This is one node's word. Ask several before you propose to remove anyone: one that is cut off looks like one that is dead.
/// The exit status is 0 only if the node shows that this committee is still the present one, which it may not in a stall.
#[derive(clap::Args)]
#[command(mut_arg("endpoints", |api| api.help("The node. Of a list, the first that is up to date")))]
#[command(after_help = "Example:\n  tidewater validators --api 127.0.0.1:8700")]
pub(crate) struct ListMembers {
    #[command(flatten)]
    api: Api,
}

impl ListMembers {
    pub(crate) async fn run(self, out: Output) -> Result<ExitCode> {
        let (is_current, (node, members)) = match fetch_current(&self.api.endpoints).await {
            Some(found) => (true, found),
            None => (false, fetch(&self.api.endpoints).await?),
        };
        let is_follower = within(TIMEOUT, node.status()).await.is_ok_and(|it| it.validator.is_none());
        let mut json = serde_json::to_value(&members)?;
        json["up_to_date"] = is_current.into();
        out.show(
            &format!("{}{}", if is_current { "" } else { MAY_BE_OLD }, describe(&members, is_follower)),
            &json,
        )?;
        Ok(if is_current { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// The table of the first node whose committee passes a read barrier.
async fn fetch_current(endpoints: &[Endpoint]) -> Option<(&Endpoint, Members)> {
    for node in endpoints.chunks(1) {
        // A node of 0.2.0 gives its committee without one.
        if within(TIMEOUT, node[0].barrier()).await.is_ok()
            && let Ok(Validators { epoch, .. }) = within(TIMEOUT, node[0].get("/v1/validators")).await
            && let Ok(found) = fetch(node).await
            && found.1.epoch >= epoch
        {
            return Some(found);
        }
    }
    None
}

pub(crate) async fn fetch(endpoints: &[Endpoint]) -> Result<(&Endpoint, Members)> {
    let mut faults = Vec::new();
    for endpoint in endpoints {
        match within(TIMEOUT, endpoint.get("/v1/members")).await {
            Ok(members) => return Ok((endpoint, members)),
            Err(fault) => faults.push(format!("{endpoint} {fault}")),
        }
    }
    bail!("no node gave an answer:\n  {}", faults.join("\n  "))
}

fn describe(Members { epoch, boundary_height, members }: &Members, is_follower: bool) -> String {
    let total = members.iter().map(|it| it.stake).fold(0, u64::saturating_add);
    let mut sorted = Vec::from_iter(members);
    sorted.sort_by_key(|it| Reverse(it.stake));
    let rows = Vec::from_iter(
        [HEADINGS.map(String::from)].into_iter().chain(sorted.iter().map(|it| row(it, total))),
    );
    let widths: [_; HEADINGS.len()] = std::array::from_fn(|column| {
        rows.iter()
            .map(|row| row[column].chars().count())
            .filter(|&it| it <= WIDEST_COLUMN)
            .max()
            .unwrap_or(0)
    });
    let (columns, remark) = match is_follower {
        true => (
            FOLLOWERS_COLUMNS,
            "\nThis is a follower, which sees no links, votes or evidence. Ask validators for those.",
        ),
        false if members.iter().all(|it| it.seen.missing_from.is_empty()) => (HEADINGS.len() - 1, ""),
        false => (HEADINGS.len(), ""),
    };
    let line = |row: &[String; HEADINGS.len()]| {
        let cells = row.iter().zip(widths).take(columns).map(|(cell, width)| format!("{cell:width$}"));
        Vec::from_iter(cells).join("  ").trim_end().to_owned()
    };
    let end = boundary_height.map_or_else(String::new, |height| format!(", which ends at height {height}"));
    format!("Epoch {epoch}{end}.\n{}{remark}", Vec::from_iter(rows.iter().map(line)).join("\n"))
}

/// Strangers choose the names and addresses, so they are escaped for the terminal.
fn row(it: &MemberStatus, total: u64) -> [String; HEADINGS.len()] {
    let Seen { address, link_version, last_vote_ms, slots_led, slots_missed, missing_from } = &it.seen;
    [
        it.id.to_string(),
        format!("{:?}", it.name),
        match it.next_stake.filter(|&next| next != it.stake) {
            Some(next) => format!("{}, then {next}", it.stake),
            None => it.stake.to_string(),
        },
        percent(it.stake, total),
        address.as_ref().unwrap_or(&it.published_address).escape_debug().to_string(),
        link_version.map_or("no link".into(), |version| format!("link {version}")),
        last_vote_ms.map_or("none seen".into(), |ms| format!("{} ago", time(Duration::from_millis(ms)))),
        format!("{slots_missed} of {slots_led}"),
        if it.evidence > 0 { "SIGNED TWICE" } else { "none" }.into(),
        missing_from.join(" ").escape_debug().to_string(),
    ]
}

#[test]
fn a_name_or_an_address_cannot_steer_the_terminal_or_add_a_row() {
    let text = "a\n\u{1b}[2J\u{202e}\u{9b}";
    let member = MemberStatus {
        member: 0,
        id: 0,
        name: text.into(),
        published_address: text.into(),
        stake: u64::MAX,
        next_stake: Some(0),
        evidence: 1,
        seen: Seen::default(),
    };
    let table = describe(&Members { epoch: 1, boundary_height: Some(8), members: vec![member; 2] }, false);
    assert!(table.lines().all(|line| line.chars().all(|letter| matches!(letter, ' '..='~'))), "{table}");
    assert_eq!((table.lines().count(), table.matches("SIGNED TWICE").count()), (4, 2), "{table}");
}

#[tokio::test]
async fn a_node_of_0_2_0_that_passes_no_barrier_is_not_up_to_date() {
    use axum::routing::get;

    for passes in [true, false] {
        let router = axum::Router::new()
            .route("/v1/validators", get(async || r#"{"total_stake":0,"validators":[]}"#))
            .route("/v1/members", get(async || r#"{"epoch":0,"members":[]}"#))
            .route(if passes { "/v1/barrier" } else { "/" }, get(async || r#"{"height":1}"#));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let nodes = [listener.local_addr().unwrap().to_string().parse().unwrap()];
        tokio::spawn(async { axum::serve(listener, router).await });
        assert_eq!(fetch_current(&nodes).await.is_some(), passes);
    }
}
