//! Equal payments that are signed at one height are two payments, or one of them fails and says why.

use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, mpsc};

use rustix::process::Signal;
use serde_json::Value;
use tidewater_chain::testing::account_key;
use tidewater_chain::{AccountKey, Address, Domain, Payment, Reference, Signature, Transfer};
use tidewater_client::{AccountSigner, Client, Error};

use crate::chain::Chain;
use crate::common::{eventually, signal};
use crate::payout::{balance, get, proxy};

const TAG: Reference = Reference([7; 16]);

/// A running chain, and a node at which its height stands still.
struct Exchange {
    chain: Chain,
    api: String,
    standing: String,
    customer: Address,
}

impl Exchange {
    fn new() -> Self {
        Self::with("")
    }

    /// Where no nonce keeps equal payments apart.
    fn under_protocol_2() -> Self {
        Self::with("--protocol 2")
    }

    fn with(options: &str) -> Self {
        let mut chain =
            Chain::prepare_with(&[1], 0, &format!("--replay-window 4096 --slot-ms 400 {options}"));
        chain.launch();
        let api = format!("127.0.0.1:{}", chain.port(0));
        let answers = ["/v1/status", "/v1/barrier"].map(|path| (path, get(&api, path)));
        let standing = proxy(&api, move |request| {
            answers.iter().find(|(path, _)| request.contains(path)).map(|(_, body)| (200, body.clone()))
        });
        Self { chain, api, standing, customer: account_key(101).address() }
    }

    fn client(&self) -> Client {
        self.client_at(&self.standing)
    }

    fn client_at(&self, api: &str) -> Client {
        let genesis = self.chain.folder.read("genesis.json");
        let chain = tidewater_chain::Chain::from_json(genesis.as_bytes()).unwrap();
        Client::new(Arc::new(chain), vec![api.parse().unwrap()])
    }

    fn key(&self) -> AccountKey {
        AccountKey::from_seed(&tidewater_node::read_seed(&self.chain.folder.path("shop.key")).unwrap())
    }

    fn paid(&self) -> u64 {
        balance(&self.chain.folder, self.customer, &self.api) / 250
    }

    /// Runs a withdrawal with each of these `options`, all at once, and gives their exit statuses.
    fn withdraw<const N: usize>(&self, options: [&str; N]) -> [i32; N] {
        let Self { chain, standing, customer, .. } = self;
        let order =
            format!("transfer --key shop.key --to {customer} --amount 250 --reference 7 --api {standing}");
        let runs = options.map(|it| chain.folder.spawn(&format!("{order} {it}"), "log"));
        runs.map(|mut run| run.0.wait().unwrap().code().unwrap())
    }
}

/// A signer whose signatures cannot be marked.
struct Module(AccountKey, tidewater_chain::Hash);

impl AccountSigner for Module {
    type Error = Infallible;

    fn address(&self) -> Address {
        self.0.address()
    }

    async fn sign(&self, message: &[u8]) -> Result<Signature, Infallible> {
        let head = Domain::Transfer.message(&self.1, &()).len();
        Ok(self.0.sign(&self.1, borsh::from_slice::<Payment>(&message[head..]).unwrap()).signature)
    }
}

#[test]
fn equal_transfers_of_several_runs_at_one_height_are_each_paid() {
    for exchange in [Exchange::new, Exchange::under_protocol_2].into_iter().map(|new| new()) {
        assert_eq!(exchange.withdraw(["--receipt a.json", "--receipt b.json", "", ""]), [0; 4]);
        assert_eq!(exchange.paid(), 4);
        assert_eq!(exchange.withdraw([""]), [0]);
        assert_eq!(exchange.paid(), 5);
    }
}

#[test]
fn equal_transfers_of_runs_that_share_a_receipt_are_paid_once() {
    let exchange = Exchange::new();
    let mut statuses = exchange.withdraw(["--receipt a.json"; 4]);
    statuses.sort_unstable();
    assert_eq!((statuses, exchange.paid()), ([0, 3, 3, 3], 1));
}

#[tokio::test]
async fn a_saved_transfer_is_not_given_the_receipt_of_an_equal_payment() {
    let exchange = Exchange::new();
    let (client, key, folder) = (exchange.client(), exchange.key(), &exchange.chain.folder);
    let first = client.sign(&key, exchange.customer, 250, TAG).await.unwrap();
    let second = client.sign_prepared(&key, first.payment);
    let receipt = client.submit(&first).await.unwrap();
    let is_duplicate =
        |outcome: &Result<_, _>| matches!(outcome, Err(Error::Duplicate(it)) if it.transfer == first);
    assert!(is_duplicate(&client.submit(&second).await));
    for order in [[first, second], [second, first]] {
        for (sent, outcome) in order.iter().zip(client.submit_batch(&order).await) {
            assert_eq!((outcome.is_ok(), is_duplicate(&outcome)), (*sent == first, *sent == second));
        }
    }

    let submit = |transfer: Transfer, name: &str| {
        folder.write("saved.json", serde_json::json!(transfer));
        folder.run(&format!("submit saved.json --receipt {name} --json --api {}", exchange.api))
    };
    let refused = submit(second, "second.json");
    let said: Value = serde_json::from_slice(&refused.stderr).unwrap();
    assert_eq!((refused.status.code(), said["code"].as_str()), (Some(3), Some("duplicate")));
    assert!(!folder.path("second.json").exists() && !folder.path("second.pending.json").exists());
    assert!(submit(receipt.transfer, "first.json").status.success());
    assert_eq!(exchange.paid(), 1);
}

#[tokio::test]
async fn a_lookup_does_not_finish_a_pending_transfer_with_the_receipt_of_an_equal_payment() {
    let exchange = Exchange::new();
    let (client, key, folder) = (exchange.client(), exchange.key(), &exchange.chain.folder);
    let paid = client.sign(&key, exchange.customer, 250, TAG).await.unwrap();
    client.submit(&paid).await.unwrap();
    let look_up = |pending: Transfer| {
        folder.write("a.pending.json", serde_json::json!(pending));
        let id = pending.id(&folder.chain_id());
        folder.run(&format!("receipt {id} --receipt a.json --json --api {}", exchange.api))
    };
    let refused = look_up(client.sign_prepared(&key, paid.payment));
    assert_eq!((refused.status.code(), folder.path("a.json").exists()), (Some(3), false));
    assert_eq!(serde_json::from_slice::<Value>(&refused.stderr).unwrap()["code"], "duplicate");
    assert!(look_up(paid).status.success());
}

#[test]
fn a_run_that_is_stopped_after_a_duplicate_does_not_pay() {
    let exchange = Exchange::new();
    assert_eq!(exchange.withdraw(["--receipt a.json"]), [0]);
    let (Exchange { chain, customer, .. }, (ask, asked)) = (&exchange, mpsc::channel());
    let (has_sent, go_on) = (AtomicBool::new(false), Arc::new(OnceLock::new()));
    let is_stopped = go_on.clone();
    // It holds up the height for the second signature.
    let slow = proxy(&exchange.standing, move |request| {
        if has_sent.fetch_or(request.starts_with("POST"), SeqCst) && request.contains("/v1/status") {
            let _ = ask.send(());
            is_stopped.wait();
        }
        None
    });
    let order =
        format!("transfer --key shop.key --to {customer} --amount 250 --reference 7 --receipt b.json");
    let mut run = chain.folder.spawn(&format!("{order} --api {slow}"), "b.log");
    eventually("it signs again", || chain.folder.read("b.log").contains("signed again"));
    asked.recv().unwrap();
    signal(run.0.id().into(), Signal::TERM);
    go_on.set(()).unwrap();
    let status = run.0.wait().unwrap().code();
    assert!(matches!(status, Some(1 | 3)), "{status:?}: {}", chain.folder.read("b.log"));
    assert!(status == Some(3) || exchange.paid() == 1);
}

#[tokio::test]
async fn an_audit_does_not_take_an_equal_payment_for_the_transfer() {
    let exchange = Exchange::new();
    let (client, key) = (exchange.client(), exchange.key());
    let mut payment = client.prepare(key.address(), exchange.customer, 250, TAG).await.unwrap();
    let (mut first, height) = (None, || exchange.chain.height(0).unwrap());
    while first.is_none() {
        payment.expires = height() + 5;
        first = client.submit(&client.sign_prepared(&key, payment)).await.ok();
    }
    eventually("it is past its last height", || height() > payment.expires);
    assert!(client.audit(&first.unwrap().transfer).await.is_ok());
    let outcome = client.audit(&client.sign_prepared(&key, payment)).await;
    assert!(matches!(outcome, Err(Error::Duplicate(_))), "{outcome:?}");
}

/// Has each of these clients sign one order with a module, and then submit it. It gives how often that is paid.
async fn pay_from_a_module(exchange: &Exchange, clients: [Client; 2]) -> u64 {
    let (module, mut transfers) = (Module(exchange.key(), exchange.chain.folder.chain_id()), Vec::new());
    for client in &clients {
        transfers.push(client.sign_with(&module, exchange.customer, 250, TAG).await.unwrap());
    }
    for (client, transfer) in clients.iter().zip(&transfers) {
        client.submit(transfer).await.unwrap();
    }
    exchange.paid()
}

#[tokio::test]
async fn equal_orders_of_one_client_are_each_paid_from_an_outside_signer() {
    let exchange = Exchange::new();
    let client = exchange.client();
    assert_eq!(pay_from_a_module(&exchange, [client.clone(), client]).await, 2);
}

#[tokio::test]
async fn equal_orders_of_two_clients_are_each_paid_from_an_outside_signer() {
    let exchange = Exchange::new();
    let clients = [exchange.client(), exchange.client()];
    assert_eq!(pay_from_a_module(&exchange, clients).await, 2, "two orders have one receipt");
}

#[tokio::test]
async fn under_protocol_2_an_outside_signer_or_a_request_gets_a_random_reference_and_no_chosen_one() {
    let exchange = Exchange::under_protocol_2();
    let (module, customer) = (Module(exchange.key(), exchange.chain.folder.chain_id()), exchange.customer);
    for client in [exchange.client(), exchange.client()] {
        let refusal = client.sign_with(&module, customer, 250, TAG).await.unwrap_err();
        assert!(refusal.to_string().contains("protocol 3"), "{refusal}");
        client.submit(&client.sign_with(&module, customer, 250, None).await.unwrap()).await.unwrap();
    }
    assert_eq!(exchange.paid(), 2);
    let (folder, api) = (&exchange.chain.folder, &exchange.api);
    let ask = format!("request --to {customer} --amount 250 --api {api}");
    folder.fails(&format!("{ask} --reference 7"), &["protocol 3"]);
    // It could take effect once the chain is upgraded.
    let with_nonce = folder.ok(&ask).replace("&reference", "&nonce=7&reference");
    folder.unfinished(
        &format!("transfer --key shop.key --request {with_nonce} --api {api}"),
        &["signed nothing"],
    );
}

#[test]
fn equal_requests_of_one_height_are_each_paid_and_neither_by_the_others_receipt() {
    let exchange = Exchange::new();
    let Exchange { chain: Chain { folder, .. }, api, standing, customer } = &exchange;
    let ask = |_| folder.ok(&format!("request --to {customer} --amount 250 --reference 7 --api {standing}"));
    let requests = [0, 1].map(ask);
    for (sale, request) in requests.iter().enumerate().cycle().take(4) {
        folder.ok(&format!("transfer --key shop.key --request {request} --receipt s{sale}.json --api {api}"));
        folder.ok(&format!("verify s{sale}.json --request {request}"));
    }
    assert_eq!(exchange.paid(), 2);
    folder.fails(&format!("verify s0.json --request {}", requests[1]), &["does NOT pay this request"]);
}

/// A known issue. Two clients sign equal orders at one height, and only the first is sent. The second is then looked up by its id.
#[tokio::test]
#[should_panic(expected = "an order has another's receipt")]
async fn a_lookup_by_id_finds_no_equal_orders_receipt() {
    let exchange = Exchange::new();
    let (clients, key) = ([exchange.client(), exchange.client()], exchange.key());
    let sent = clients[0].sign(&key, exchange.customer, 250, TAG).await.unwrap();
    let unsent = clients[1].sign(&key, exchange.customer, 250, TAG).await.unwrap();
    clients[0].submit(&sent).await.unwrap();
    let found = clients[0].receipt(&unsent.id(&exchange.chain.folder.chain_id()), None).await;
    assert!(found.unwrap().is_none(), "an order has another's receipt");
}

#[test]
fn a_payment_that_is_signed_again_from_its_receipt_is_paid_once() {
    let exchange = Exchange::new();
    let Exchange { chain: Chain { folder, .. }, api, customer, .. } = &exchange;
    let order = format!("--to {customer} --amount 250 --reference 7");
    let send_again = |name: &str, fields: &[&str]| {
        let receipt: Value = serde_json::from_str(&folder.read(name)).unwrap();
        let options = fields.iter().map(|it| format!(" --{it} {}", receipt["transfer"]["payment"][it]));
        folder.write(
            "again.json",
            folder.ok(&format!("sign --key shop.key {order}{}", String::from_iter(options))),
        );
        folder.run(&format!("submit again.json --receipt again-{name} --api {api}")).status.code()
    };
    assert_eq!(exchange.withdraw(["--receipt order.json"]), [0]);
    assert_eq!((send_again("order.json", &["expires"]), exchange.paid()), (Some(3), 1));

    let request = folder.ok(&format!("request {order} --api {api}"));
    folder.ok(&format!("transfer --key shop.key --request {request} --receipt sale.json --api {api}"));
    assert_eq!((send_again("sale.json", &["expires", "nonce"]), exchange.paid()), (Some(0), 2));
    folder.fails(&format!("sign --key shop.key {order} --expires 9 --nonce 134217728"), &["below 2^27"]);
}

#[tokio::test]
async fn a_lookup_takes_an_expiry_that_holds_a_nonce() {
    let exchange = Exchange::new();
    let (client, chain_id) = (exchange.client(), exchange.chain.folder.chain_id());
    let module = Module(exchange.key(), chain_id);
    let sent = client.sign_with(&module, exchange.customer, 250, TAG).await.unwrap();
    let (id, expires) = (sent.id(&chain_id), sent.payment.expires);
    let height = client.submit(&sent).await.unwrap().block.header.height;
    let ask = |rest: String| get(&exchange.api, &format!("/v1/transfers/{id}{rest}"));
    assert!(ask(format!("?expires={expires}")).contains(r#""status":"final""#));
    let excerpts = |expires| ask(format!("/excerpts?expires={expires}&from={height}"));
    assert_eq!(excerpts(expires), excerpts(sent.payment.last_height()));
    // A node of an earlier release takes only the height.
    let strict =
        proxy(&exchange.api, move |it| it.contains(&expires.to_string()).then(|| (400, String::new())));
    assert!(exchange.client_at(&strict).receipt(&id, Some(expires)).await.unwrap().is_some());
}

#[tokio::test]
async fn a_saved_transfer_with_a_nonce_is_paid_once_or_proven_to_have_expired() {
    let exchange = Exchange::new();
    let (client, folder) = (exchange.client(), &exchange.chain.folder);
    let module = Module(exchange.key(), folder.chain_id());
    let saved = client.sign_with(&module, exchange.customer, 250, TAG).await.unwrap();
    assert!(saved.payment.nonce().is_some());
    folder.write("saved.json", serde_json::json!(saved));
    for name in ["a", "b"] {
        folder.ok(&format!("submit saved.json --receipt {name}.json --api {}", exchange.api));
        folder.ok(&format!("verify {name}.json"));
    }
    let late = Payment { expires: 1, ..saved.payment }.with_nonce(5).unwrap();
    let outcome = client.submit(&client.sign_elsewhere(&module, late).await.unwrap()).await;
    assert!(matches!(outcome, Err(Error::Expired(1))), "{outcome:?}");
    assert_eq!(exchange.paid(), 1);
}

#[tokio::test]
async fn half_a_signature_is_enough_to_tell_a_transfer_from_an_equal_payment() {
    let exchange = Exchange::new();
    let (client, key, folder) = (exchange.client(), exchange.key(), &exchange.chain.folder);
    let (mut halved, mut count) = (None, 0);
    // A window's first block keeps whole signatures.
    while halved.is_none() {
        assert!(count < 200, "no block holds halves");
        let mut batch = Vec::new();
        for reference in count..count + 8 {
            batch.push(client.sign(&key, exchange.customer, 250, Reference([reference; 16])).await.unwrap());
        }
        count += 8;
        let receipts = client.submit_batch(&batch).await.into_iter().map(Result::unwrap);
        halved = batch.into_iter().zip(receipts).find(|(_, receipt)| receipt.transfer.is_half());
    }
    let (sent, receipt) = halved.unwrap();
    let equal = client.sign_prepared(&key, sent.payment);
    assert_eq!(client.submit(&sent).await.unwrap().transfer, receipt.transfer);
    assert!(
        matches!(client.submit(&equal).await, Err(Error::Duplicate(it)) if it.transfer == receipt.transfer)
    );
    let refusal = client.submit(&receipt.transfer).await.unwrap_err();
    assert!(
        matches!(refusal, Error::Invalid(_)) && refusal.to_string().contains("paid already"),
        "{refusal}"
    );
    for (transfer, name, status) in [(sent, "own.json", 0), (equal, "equal.json", 3)] {
        folder.write("saved.json", serde_json::json!(transfer));
        let run = folder.run(&format!("submit saved.json --receipt {name} --api {}", exchange.api));
        assert_eq!(run.status.code(), Some(status));
        folder.write(&format!("found-{name}").replace(".json", ".pending.json"), serde_json::json!(transfer));
        let id = transfer.id(&folder.chain_id());
        let run = folder.run(&format!("receipt {id} --receipt found-{name} --api {}", exchange.api));
        assert_eq!(run.status.code(), Some(status));
    }
    folder.ok("verify own.json");
    assert_eq!(exchange.paid(), u64::from(count));
}
