//! Bad requests and bad set-ups get errors that say what to do.

use std::io::{ErrorKind, Write};
use std::process::{Command, Stdio};

use axum::body::Body;
use serde_json::Value;
use tidewater_api::{Code, TransferStatus};
use tidewater_chain::testing::account_key;
use tidewater_chain::{Address, Payment, Transfer};
use tidewater_node::{Config, Hooks, Node, write_seed};

use crate::harness::Cluster;

#[tokio::test]
async fn every_error_is_a_problem() {
    let cluster = Cluster::running(1).await;
    let long = "x".repeat(5000);
    let requests = [
        ("GET", "/v2", "", Code::NotFound),
        ("GET", "/v1/blocks/0", "", Code::NotFound),
        ("GET", "/v1/blocks/18446744073709551615", "", Code::NotFound),
        ("DELETE", "/v1/status", "", Code::MethodNotAllowed),
        ("GET", "/v1/blocks", "", Code::Malformed),
        ("GET", "/v1/slots/-1", "", Code::Malformed),
        ("GET", "/v1/accounts/%ff", "", Code::Malformed),
        ("POST", "/v1/transfers", "{}", Code::Malformed),
        ("POST", "/v1/transfers?wait_ms=soon", "{}", Code::Malformed),
        ("POST", "/v1/transfers", &long, Code::TooLarge),
    ];
    for (method, path, body, code) in requests {
        assert_eq!(cluster.send(0, method, path, body.to_owned()).await.code(), code, "{method} {path}");
    }
    assert!(cluster.send(0, "DELETE", "/v1/status", ()).await.0.headers().contains_key("allow"));

    let (good, zero) = (cluster.transfer(0, 0, 1).await, cluster.transfer(0, 0, 0).await);
    let free_for_all = Payment { receiver: Address([0; 32]), ..good.payment };
    let transfers = [
        (account_key(0).sign(&cluster.test.chain.id(), free_for_all), Code::UnsafeReceiver),
        (Transfer { signature: zero.signature, ..good }, Code::BadSignature),
        (zero, Code::ZeroAmount),
        (cluster.transfer(0, 0, u64::MAX).await, Code::InsufficientFunds),
        (cluster.test.transfer(0, 1, 1, 0, u64::MAX), Code::TooEarly),
        (cluster.test.transfer(0, 1, 1, 0, 0), Code::Expired),
    ];
    for (transfer, code) in transfers {
        assert_eq!(cluster.submit(0, &transfer).await.code(), code);
    }
}

#[tokio::test]
async fn every_route_refuses_a_query_parameter_that_it_does_not_know() {
    let cluster = Cluster::running(1).await;
    let description: Value = cluster.get(0, "/openapi.json").await.json();
    let hex = "00".repeat(32);
    for (route, operations) in description["paths"].as_object().unwrap() {
        let path = route.replace("{address}", &Address([0; 32]).to_string()).replace("{id}", &hex);
        let path = path.replace("{height}", "1").replace("{slot}", "1").replace("{challenge}", &hex);
        for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            // `height` names a part of one route's path, which does not make it a query parameter.
            let query = if route == "/v1/blocks" { "from=1&height=2" } else { "height=2" };
            let path = format!("{path}?{query}");
            assert_eq!(cluster.open(0, &method, &path, Body::empty()).await.status(), 400, "{path}");
            let reply = cluster.send(0, &method, &path, ()).await;
            assert_eq!(reply.code(), Code::Malformed, "{path}");
            assert!(String::from_utf8_lossy(reply.0.body()).contains("`height`"), "{reply:?}");
        }
    }
    assert_eq!(cluster.get(0, "/v1/blocks/1?from=1").await.code(), Code::Malformed);
    for path in ["/v1/blocks/1?transfers=false", "/v1/blocks/1?%74ransfers=false&", "/v1/status?"] {
        assert_eq!(cluster.get(0, path).await.0.status(), 200, "{path}");
    }
}

#[tokio::test]
async fn a_validator_that_hears_nobody_says_only_that() {
    let mut cluster = Cluster::new(4);
    cluster.start(0);
    for path in
        ["/health", "/v1/slots/1", "/v1/blocks?from=1", "/v1/evidence", "/v1/events", "/v1/validators"]
    {
        assert_eq!(cluster.get(0, path).await.code(), Code::CatchingUp, "{path}");
    }
    for path in ["/", "/metrics", "/openapi.json", "/v1/status", "/v1/genesis", "/v1/validators?min_height=0"]
    {
        assert_eq!(cluster.get(0, path).await.0.status(), 200, "{path}");
    }
}

#[tokio::test]
async fn in_a_stall_a_transfer_is_pending() {
    let mut cluster = Cluster::running(2).await;
    cluster.stop(1);
    let transfer = cluster.transfer(0, 0, 1).await;
    let id = transfer.id(&cluster.test.chain.id());
    let (plain, of_any_age) = (format!("/v1/transfers/{id}"), format!("/v1/transfers/{id}?min_height=0"));
    assert_eq!(cluster.get(0, &of_any_age).await.json::<TransferStatus>(), TransferStatus::Unknown { id });
    let body = serde_json::to_vec(&transfer).unwrap();
    let sent_at = std::time::Instant::now();
    let mut reply = cluster.send(0, "POST", "/v1/transfers?wait_ms=0", body.clone()).await;
    // However short the wait, the validator has 500 ms for its verdict. Only a machine that outlasts them may be `busy`.
    if reply.0.status() == 429 && sent_at.elapsed().as_millis() >= 500 {
        reply = cluster.send(0, "POST", "/v1/transfers?wait_ms=10000", body).await;
    }
    assert_eq!(reply.0.status(), 202);
    assert_eq!(cluster.get(0, &of_any_age).await.json::<TransferStatus>(), TransferStatus::Pending { id });
    cluster.wait_for(0, |status| !status.healthy).await;
    assert_eq!(cluster.get(0, "/health").await.0.status(), 503);
    // After six slots, the transfer may be final elsewhere for all that it knows.
    cluster.wait_for(0, |status| status.since_final_ms > 2_500).await;
    assert_eq!(cluster.get(0, &plain).await.code(), Code::CatchingUp);
    assert_eq!(cluster.get(0, &of_any_age).await.json::<TransferStatus>(), TransferStatus::Pending { id });
}

#[tokio::test]
async fn in_a_long_stall_a_look_up_tells_a_held_transfer_from_an_unknown_one() {
    let mut cluster = Cluster::running(2).await;
    cluster.stop(1);
    let (held, unknown) = (cluster.transfer(0, 0, 1).await, cluster.transfer(0, 0, 2).await);
    // A slow machine may say `busy`.
    let body = serde_json::to_vec(&held).unwrap();
    while cluster.send(0, "POST", "/v1/transfers?wait_ms=0", body.clone()).await.0.status() == 429 {}
    cluster.wait_for(0, |status| status.since_final_ms > 2_500).await;
    let [id, other] = [held, unknown].map(|it| it.id(&cluster.test.chain.id()));
    let of_any_age = cluster.get(0, &format!("/v1/transfers/{id}?min_height=0")).await;
    assert_eq!(of_any_age.json::<TransferStatus>(), TransferStatus::Pending { id });
    let look_up = async |id| cluster.get(0, &format!("/v1/transfers/{id}")).await.0.into_body();
    let (held, unknown) = tokio::join!(look_up(id), look_up(other));
    let is_held = |body: &[u8]| serde_json::from_slice::<Value>(body).unwrap()["pending"] == true;
    assert!(is_held(&held) && !is_held(&unknown), "a held transfer looks like one that never came");
}

#[tokio::test]
async fn the_description_defines_all_that_it_refers_to() {
    let mut cluster = Cluster::new(1);
    cluster.start(0);
    let description: Value = cluster.get(0, "/openapi.json").await.json();
    let text = description.to_string();
    let names: Vec<_> =
        text.split("#/components/schemas/").skip(1).filter_map(|rest| rest.split('"').next()).collect();
    assert!(names.contains(&"Receipt"));
    for name in names {
        assert!(description["components"]["schemas"].get(name).is_some(), "{name} is not defined");
    }
    assert!(text.contains(r#""uint64""#) && !text.contains(r#""int64""#) && !text.contains("schemas/u64"));
    let stream = &description["paths"]["/v1/transfers/stream"]["post"]["requestBody"];
    assert!(stream["required"] == false && stream["content"].is_object());
}

#[tokio::test]
async fn the_metrics_count_and_pass_promtool() {
    let cluster = Cluster::running(1).await;
    cluster.submit(0, &cluster.transfer(0, 0, 1).await).await.json::<TransferStatus>();
    let text = cluster.get(0, "/metrics").await.0.into_body();
    for line in ["tidewater_final_transfers_total 1\n", "tidewater_submit_to_final_seconds_count 1\n"] {
        assert!(String::from_utf8_lossy(&text).contains(line), "{line}");
    }
    match Command::new("promtool").args(["check", "metrics"]).stdin(Stdio::piped()).spawn() {
        Err(error) if error.kind() == ErrorKind::NotFound => eprintln!("promtool is not installed"),
        promtool => {
            let mut promtool = promtool.unwrap();
            promtool.stdin.take().unwrap().write_all(&text).unwrap();
            assert!(promtool.wait().unwrap().success());
        }
    }
}

#[test]
fn a_bad_set_up_says_what_to_do() {
    let (mut cluster, other_chain) = (Cluster::new(2), Cluster::new(3));
    cluster.start(0);
    let (running, free) = (&cluster.configs[0], &cluster.configs[1]);
    let stranger = free.key.with_file_name("stranger.key");
    write_seed(&stranger, &[9; 32]).unwrap();
    let cases = [
        (Config { api: cluster.node(0).api_address(), ..free.clone() }, "change `api`"),
        (Config { listen: running.listen, ..free.clone() }, "change `listen`"),
        (Config { moved: [("nobody".into(), "a:1".into())].into(), ..free.clone() }, "correct `moved`"),
        (Config { key: stranger, ..free.clone() }, "use the key that"),
        (Config { genesis: free.accounts.clone(), ..free.clone() }, "not a genesis file"),
        (Config { data_dir: running.data_dir.clone(), ..free.clone() }, "in use"),
        (Config { data_dir: other_chain.configs[0].data_dir.clone(), ..free.clone() }, "chain"),
        (
            Config {
                key: running.key.clone(),
                data_dir: free.data_dir.with_file_name("second"),
                ..free.clone()
            },
            "never run two validators",
        ),
    ];
    for (config, advice) in cases {
        let error = format!("{:#}", Node::start(&config, Hooks::default()).err().unwrap());
        assert!(error.contains(advice), "{error}");
    }
}
