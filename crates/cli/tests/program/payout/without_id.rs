//! A payout that release 0.2.0 began is as safe as it was under that release.

use std::fs;

use tidewater_chain::testing::account_key;
use tidewater_chain::{AccountKey, Hash, Payment, Reference};

use super::{AMOUNT, Rent};

pub(super) const REFERENCE: Reference = Reference([0xab; 16]);

/// Writes that release's files for a payout, byte for byte.
pub(super) struct Release {
    pub(super) rent: Rent,
    key: AccountKey,
    /// The chain, the sender and the hash of the rows.
    order: Vec<u8>,
    begun: u64,
    expires: u64,
}

impl Release {
    pub(super) fn new(references: &[Option<Reference>]) -> Self {
        Self::with(4096, references)
    }

    pub(super) fn with(window: u64, references: &[Option<Reference>]) -> Self {
        let (rent, receiver) = (Rent::with(window, ""), account_key(101).address());
        let (folder, begun) = (&rent.chain.folder, rent.height());
        let line = |it: &Option<Reference>| {
            format!("{receiver},{AMOUNT},{}\n", it.map(|it| it.to_string()).unwrap_or_default())
        };
        folder.write("rent.csv", String::from_iter(references.iter().map(line)));
        let key = AccountKey::from_seed(&tidewater_node::read_seed(&folder.path("shop.key")).unwrap());
        let rows = references.iter().fold(Hash::ZERO, |before, reference| {
            Hash::of(&[&before.0, &borsh::to_vec(&(receiver, AMOUNT, reference)).unwrap()])
        });
        let order = borsh::to_vec(&(folder.chain_id(), key.address(), rows)).unwrap();
        Self { rent, key, order, begun, expires: begun + window * 3 / 4 }
    }

    /// Makes a journal and its note. It may have signed the first line.
    pub(super) fn begin(&self, journal: &str, has_signed: bool) {
        let folder = &self.rent.chain.folder;
        fs::create_dir(folder.path(journal)).unwrap();
        let mut name =
            Hash::of(&[folder.path(journal).canonicalize().unwrap().as_os_str().as_encoded_bytes()]);
        let whole = Hash::of(&[&self.order, &name.0]);
        name.0[16..].copy_from_slice(&whole.0[16..]);
        let rest = borsh::to_vec(&(Hash(rand::random()), self.begun, self.expires, name)).unwrap();
        let steps = [
            [&4_u16.to_le_bytes()[..], &self.order, &rest].concat(),
            borsh::to_vec(&(0_u64, vec![(0_u32, 1_u8, self.expires)])).unwrap(),
        ];
        (0_u32..).zip(&steps[..=has_signed.into()]).fold(Hash::ZERO, |before, (step, body)| {
            let sum = Hash::of(&[&before.0, &step.to_le_bytes(), body]);
            fs::write(folder.path(&format!("{journal}/{step:06}.step")), [&sum.0[..], body].concat())
                .unwrap();
            sum
        });
        let note = format!("home/.local/state/tidewater/payouts/{name}");
        self.rent.shell(&format!("mkdir -p {note} && cp {journal}/000000.step {note}"));
    }

    /// Makes the payment with the reference in another way.
    fn pay_by_hand(&self, expires: u64) {
        let (sender, receiver) = (self.key.address(), account_key(101).address());
        let payment = Payment { sender, receiver, amount: AMOUNT, reference: REFERENCE, expires };
        let sent = self.key.sign(&self.rent.chain.folder.chain_id(), payment);
        assert!(self.rent.deliver(&format!("{}\n", serde_json::json!(sent))));
    }

    /// The exit status, and all that it printed.
    pub(super) fn run(&self, journal: &str) -> (i32, String) {
        let (folder, command) = (&self.rent.chain.folder, Rent::unnamed(journal, &self.rent.api));
        let output = folder.command(&command).env("HOME", folder.path("home")).output().unwrap();
        (output.status.code().unwrap(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
    }

    #[track_caller]
    pub(super) fn expect(&self, journal: &str, status: i32, words: &str, paid: u64) {
        let (ended, said) = self.run(journal);
        assert_eq!((ended, said.contains(words), self.rent.paid()), (status, true, paid), "{said}");
    }
}

#[test]
fn a_payout_that_release_0_2_0_began_is_finished_by_its_old_command() {
    let old = Release::new(&[Some(REFERENCE), None]);
    old.begin("j", true);
    old.rent.shell("mkdir backup && cp j/000000.step backup");
    old.pay_by_hand(old.expires);
    old.rent.pay("j", 3, "another payout");
    old.expect("j", 0, "", 2);
    for words in ["--restored yes", "2 undecided and 0 unpaid"] {
        old.expect("backup", 3, words, 2);
    }
    old.expect("backup --restored yes", 0, "", 2);
}

#[test]
fn a_line_that_was_paid_by_hand_is_not_paid_again() {
    let old = Release::new(&[Some(REFERENCE), None]);
    old.begin("j", false);
    old.pay_by_hand(old.expires - 1);
    old.expect("j", 3, "paid in another way", 1);
    old.expect("j --restored yes", 0, "dated 20", 2);
}

#[test]
fn a_journal_that_another_of_its_name_has_replaced_pays_nothing() {
    let old = Release::new(&[None]);
    old.begin("j", false);
    old.rent.shell("mv j backup");
    old.begin("j", false);
    old.expect("j", 0, "", 1);
    old.expect("backup", 3, "another journal has begun", 1);
    old.rent.shell("rm -r j && mv backup j");
    for journal in ["j", "j --restored yes", "j --dry-run"] {
        old.expect(journal, 3, "another journal has begun", 1);
    }
    old.expect("j --restored no", 0, "", 2);
}

#[test]
fn a_journal_that_a_payout_with_an_id_has_replaced_pays_nothing() {
    let old = Release::new(&[None]);
    old.begin("j", false);
    old.rent.shell("mv j backup");
    old.rent.pay("j", 0, "");
    old.rent.shell("rm -r j && mv backup j");
    old.expect("j", 3, "another journal has begun", 1);
}

#[test]
fn last_months_step_0_counts_no_line_without_a_question_and_a_date() {
    let old = Release::new(&[None]);
    old.begin("j", false);
    old.expect("j", 0, "", 1);
    old.rent.shell("mv j january && mkdir j && cp january/000000.step j");
    old.expect("j", 3, "dated 20", 1);
    old.expect("j --restored yes", 0, "dated 20", 1);
}

#[test]
fn a_line_whose_very_transfer_another_payout_has_made_can_be_paid_once_more() {
    let old = Release::with(256, &[Some(REFERENCE)]);
    old.pay_by_hand(old.expires);
    old.begin("j", false);
    old.expect("j", 3, "--restored no", 1);
    old.expect("j --restored no", 0, "", 2);
    old.expect("j --restored no", 0, "", 2);
}

#[test]
fn a_lost_journal_is_known_by_its_note_under_each_name_that_it_has_had() {
    let old = Release::new(&[None]);
    old.begin("j", false);
    old.rent.shell("mv j moved");
    old.expect("moved", 0, "", 1);
    old.rent.shell("rm -r moved");
    for journal in ["./j/", "j --dry-run", "moved"] {
        old.expect(journal, 3, "lost its steps", 1);
    }
    old.expect("j --restored no", 2, "--id", 1);
    old.expect("moved --restored yes", 0, "dated 20", 1);
    old.rent.write_lines(2);
    old.expect("j", 3, "does not fit these lines", 1);
}

#[test]
fn the_word_that_nothing_was_restored_does_not_disown_the_journals_own_transfers() {
    let old = Release::with(256, &[Some(REFERENCE), None]);
    old.begin("j", false);
    old.expect("j --restored no", 0, "", 2);
    old.rent.shell("rm -r j/receipts && mkdir backup && cp j/000000.step backup");
    old.expect("backup --restored no", 3, "has lost steps", 2);
    old.expect("j --restored no", 3, "--restored yes", 2);
    old.expect("backup --restored yes", 0, "", 2);
}

#[test]
fn a_replaced_journal_does_not_send_what_it_had_signed() {
    let old = Release::new(&[None]);
    old.begin("j", true);
    old.rent.shell("mv j backup");
    old.begin("j", false);
    old.expect("j", 0, "", 1);
    old.rent.shell("rm -r j && mv backup j");
    for journal in ["j", "j --restored yes", "j --dry-run"] {
        old.expect(journal, 3, "another journal has begun", 1);
    }
}
