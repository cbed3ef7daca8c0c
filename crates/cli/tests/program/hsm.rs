//! Paying with a key that never leaves SoftHSM, from the program and from the library.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use tidewater_chain::{Address, Chain, Reference, Signature};
use tidewater_client::{AccountSigner, Client};

use crate::common::{Folder, free_ports};

struct Module<'a>(&'a Folder);

impl Module<'_> {
    fn run(&self, line: &str) {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.0.path(".")).env("SOFTHSM2_CONF", self.0.path("softhsm2.conf"));
        let output = command.output().expect("./test installs softhsm2 and opensc");
        assert!(output.status.success(), "{line}: {output:?}");
    }

    fn tool(&self, arguments: &str) {
        self.run(&format!(
            "pkcs11-tool --module /usr/lib/softhsm/libsofthsm2.so --login --pin 1234 --id 01 {arguments}"
        ));
    }

    fn sign_file(&self) {
        self.tool("--sign --mechanism EDDSA --input-file message.bin --output-file signature.bin");
    }
}

impl AccountSigner for Module<'_> {
    type Error = std::io::Error;

    fn address(&self) -> Address {
        self.0.ok("address --public-key treasury.pub").parse().unwrap()
    }

    async fn sign(&self, message: &[u8]) -> Result<Signature, Self::Error> {
        fs::write(self.0.path("message.bin"), message)?;
        self.sign_file();
        Ok(Signature(fs::read(self.0.path("signature.bin"))?.try_into().unwrap()))
    }
}

#[tokio::test]
async fn a_key_in_a_hardware_module_pays() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, module, api) = (folder.devnet(1, port), Module(&folder), format!("127.0.0.1:{port}"));
    fs::create_dir(folder.path("tokens")).unwrap();
    folder.write("softhsm2.conf", format!("directories.tokendir = {}", folder.path("tokens").display()));
    module.run("softhsm2-util --init-token --free --label treasury --pin 1234 --so-pin 5678");
    module.tool("--keypairgen --key-type EC:edwards25519");
    module.tool("--read-object --type pubkey --output-file treasury.pub");
    let (treasury, bob) = (module.address(), folder.ok("address bob.key"));
    folder.ok(&format!("transfer --key alice.key --to {treasury} --amount 5000 --api {api}"));

    let chain = Arc::new(Chain::from_json(folder.read("genesis.json").as_bytes()).unwrap());
    let client = Client::new(chain, vec![api.parse().unwrap()]);
    let expires = client.expiry().await.unwrap();
    let order = format!("--from {treasury} --to {bob} --amount 250 --reference INV-7 --expires {expires}");
    let payment = folder.ok(&format!("sign --unsigned {order} --message message.bin"));
    module.sign_file();
    folder.write("payment.json", payment.replace("\"250\"", "\"251\""));
    folder.fails("attach payment.json --signature signature.bin", &["not the sender's signature"]);
    folder.write("payment.json", payment);
    let transfer = folder.ok("attach payment.json --signature signature.bin");
    module.run("openssl base64 -in signature.bin -out signature.txt");
    assert_eq!(folder.ok("attach payment.json --signature signature.txt"), transfer);
    folder.write("transfer.json", transfer);
    folder.ok(&format!("submit transfer.json --api {api}"));

    let second = client.sign_with(&module, bob.parse().unwrap(), 750, Reference([1; 16])).await.unwrap();
    client.submit(&second).await.unwrap();
    assert_eq!(client.balance(&treasury).await.unwrap().balance, 4000);
}

#[test]
fn a_public_key_in_pem_is_read_as_windows_saves_it() {
    let folder = Folder::new();
    let pem = "-----BEGIN PUBLIC KEY-----\r\nMCowBQYDK2VwAyEAGb9ECWmEzf6FQbrBZ9w7lshQhqowtrbLDFw4rXAxZuE=\r\n-----END PUBLIC KEY-----\r\n";
    let marked = format!("\u{feff}{pem}");
    let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    let [plain, rest @ ..] = [pem.as_bytes(), marked.as_bytes(), &wide].map(|bytes| {
        fs::write(folder.path("key.pem"), bytes).unwrap();
        folder.ok("address --public-key key.pem")
    });
    assert_eq!(rest, [plain.clone(), plain]);
}

#[test]
fn a_key_that_is_elsewhere_consents_to_be_the_issuer() {
    let (folder, port) = (Folder::new(), free_ports(2));
    let (_devnet, tool) = (folder.devnet(1, port), Module(&folder));
    tool.run("openssl genpkey -algorithm ed25519 -out bank.pem");
    tool.run("openssl pkey -in bank.pem -pubout -out bank.pub");
    let (bank, api) = (folder.ok("address --public-key bank.pub"), format!("--api 127.0.0.1:{port}"));
    folder.ok(&format!("consent --unsigned --from {bank} --message message.bin {api}"));
    let consent = format!("consent --from {bank} --signature signature.bin {api}");
    tool.run("openssl pkeyutl -sign -rawin -inkey bank.pem -in bank.pub -out signature.bin");
    folder.fails(&consent, &["not that account's signature"]);
    tool.run("openssl pkeyutl -sign -rawin -inkey bank.pem -in message.bin -out signature.bin");
    folder.write("consent.json", folder.ok(&consent));
    let proposal = folder.ok(&format!("propose --issuer consent.json --max-supply 5000000000 {api}"));

    folder.write("proposal.json", proposal);
    folder.ok(&format!("approve proposal.json --key validator-0/validator.key --out 0.approval --yes {api}"));
    let said = folder.ok(&format!("enact proposal.json 0.approval {api}"));
    assert!(said.contains("Enacted") && !said.contains("keys"), "no key changes, but: {said}");
}
