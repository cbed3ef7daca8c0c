//! A payout that release 0.2.0 began can be finished, and counts no payment that may be another's.

use std::fs;

use tidewater_chain::testing::account_key;
use tidewater_chain::{AccountKey, Hash, Payment, Reference};

use super::{AMOUNT, Rent};
use crate::common::eventually;

pub(super) const REFERENCE: Reference = Reference([0xab; 16]);

/// Writes that release's files for a payout, byte for byte.
pub(super) struct Release {
    pub(super) rent: Rent,
    key: AccountKey,
    /// The chain, the sender and the hash of the rows.
    pub(super) order: Vec<u8>,
    begun: u64,
    pub(super) expires: u64,
}

impl Release {
    fn new(references: &[Option<Reference>]) -> Self {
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

    /// Makes a journal and its note, and gives the option that names it. It may have signed the first line.
    pub(super) fn begin(&self, journal: &str, has_signed: bool) -> String {
        let (folder, salt) = (&self.rent.chain.folder, Hash(rand::random()));
        fs::create_dir(folder.path(journal)).unwrap();
        let mut name =
            Hash::of(&[folder.path(journal).canonicalize().unwrap().as_os_str().as_encoded_bytes()]);
        let whole = Hash::of(&[&self.order, &name.0]);
        name.0[16..].copy_from_slice(&whole.0[16..]);
        let rest = borsh::to_vec(&(salt, self.begun, self.expires, name)).unwrap();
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
        format!("--id {}-{}-{}", self.begun, self.expires, &salt.to_string()[..32])
    }

    /// Makes the payment with the reference in another way. With the first period's expiry, that release would have made the same.
    pub(super) fn pay_by_hand(&self, expires: u64) {
        self.pay_plainly(REFERENCE, expires);
    }

    fn pay_plainly(&self, reference: Reference, expires: u64) {
        let (sender, receiver) = (self.key.address(), account_key(101).address());
        let payment = Payment { sender, receiver, amount: AMOUNT, reference, expires };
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
    fn expect(&self, journal: &str, status: i32, words: &str, paid: u64) {
        let (ended, said) = self.run(journal);
        assert_eq!((ended, said.contains(words), self.rent.paid()), (status, true, paid), "{said}");
    }
}

#[test]
fn a_payout_that_release_0_2_0_began_is_finished_with_the_id_that_its_old_command_prints() {
    let old = Release::new(&[Some(REFERENCE), None]);
    let id = old.begin("j", true);
    old.rent.shell("mkdir backup && cp j/000000.step backup");
    old.pay_by_hand(old.expires);
    old.rent.pay("j", 3, "another payout");
    old.expect("j", 3, &id, 1);
    old.expect(&format!("j {id}"), 3, "--claim-unmarked", 1);
    old.expect(&format!("j {id} --claim-unmarked"), 0, "", 2);
    for words in ["--claim-unmarked", "2 undecided and 0 unpaid"] {
        old.expect(&format!("backup {id}"), 3, words, 2);
    }
    old.expect(&format!("backup {id} --restored yes"), 0, "", 2);
}

#[test]
fn a_plain_transfer_with_the_reference_of_the_journals_salt_counts_with_no_question() {
    let old = Release::new(&[None, None]);
    let id = old.begin("j", true);
    old.rent.shell("mkdir backup && cp j/000000.step backup");
    let step = fs::read(old.rent.chain.folder.path("j/000000.step")).unwrap();
    let hash = Hash::of(&[&step[32 + 2 + old.order.len()..][..32], &0_u64.to_le_bytes()]);
    old.pay_plainly(Reference(*hash.0.first_chunk().unwrap()), old.expires);
    for journal in ["j", "backup"] {
        old.expect(&format!("{journal} {id}"), 0, "", 2);
    }
}

#[test]
fn a_line_that_was_paid_by_hand_is_not_paid_again() {
    let old = Release::new(&[Some(REFERENCE), None]);
    let id = old.begin("j", false);
    old.pay_by_hand(old.expires - 1);
    for words in ["paid in another way", "2 undecided and 0 unpaid"] {
        old.expect(&format!("j {id}"), 3, words, 1);
    }
    old.expect(&format!("j {id} --restored yes"), 0, "dated 20", 2);
}

#[test]
fn an_equal_payment_that_the_journal_cannot_have_made_is_passed_over_under_restored_no() {
    let old = Release::new(&[Some(REFERENCE)]);
    let id = old.begin("j", false);
    old.pay_by_hand(old.expires - 1);
    old.expect(&format!("j {id}"), 3, "--restored no", 1);
    for _ in 0..2 {
        old.expect(&format!("j {id} --restored no"), 0, "", 2);
    }
}

#[test]
fn a_journal_that_another_of_its_name_has_replaced_pays_nothing() {
    let old = Release::new(&[None]);
    let id = old.begin("j", false);
    old.rent.shell("mv j backup");
    old.expect(&format!("j {}", old.begin("j", false)), 0, "", 1);
    old.expect(&format!("backup {id}"), 3, "another journal has begun", 1);
    old.rent.shell("rm -r j && mv backup j");
    for options in ["", "--restored yes", "--dry-run"] {
        old.expect(&format!("j {id} {options}"), 3, "another journal has begun", 1);
    }
    old.expect(&format!("j {id} --restored no"), 0, "", 2);
}

#[test]
fn a_journal_that_a_payout_with_an_id_has_replaced_pays_nothing() {
    let old = Release::new(&[None]);
    let id = old.begin("j", false);
    old.rent.shell("mv j backup");
    old.rent.pay("j", 0, "");
    old.rent.shell("rm -r j && mv backup j");
    old.expect(&format!("j {id}"), 3, "another journal has begun", 1);
}

#[test]
fn last_months_journal_of_release_0_2_0_does_not_pass_for_this_months() {
    let old = Release::new(&[None]);
    old.expect(&format!("j {}", old.begin("j", false)), 0, "", 1);
    old.rent.shell("mkdir backup start && cp j/000000.step start && cp -a j home backup && rm -r j");
    let id = old.begin("j", false);
    old.rent.shell("rm -r j home && mv backup/* .");
    for journal in ["j", "j --restored yes", "start", "start --restored yes"] {
        old.expect(journal, 3, "dated 20", 1);
        old.expect(&format!("{journal} {id}"), 3, "with its journal", 1);
    }
}

#[test]
fn two_payouts_of_release_0_2_0_that_have_signed_one_transfer_do_not_both_count_it() {
    let old = Release::with(128, &[Some(REFERENCE), None]);
    let [first, second] = ["a", "b"].map(|journal| format!("{journal} {}", old.begin(journal, true)));
    old.expect(&first, 0, "", 2);
    old.expect(&second, 0, "", 4);
}

#[test]
fn a_transfer_that_either_of_two_payouts_of_release_0_2_0_may_have_sent_is_neither_counted_nor_repeated() {
    let old = Release::new(&[Some(REFERENCE)]);
    old.pay_by_hand(old.expires);
    for (journal, has_signed) in [("whole", true), ("restored", false)] {
        let named = format!("{journal} {}", old.begin(journal, has_signed));
        for options in ["", "--restored no"] {
            old.expect(&format!("{named} {options}"), 3, "pay that line in a new payout", 1);
            assert!(old.rent.chain.folder.read(&format!("{journal}/results.csv")).contains(",undecided,"));
        }
        old.expect(&format!("{named} --claim-unmarked"), 0, "on your word", 1);
    }
}

#[test]
fn a_plain_transfer_of_an_earlier_period_is_not_repeated_under_restored_no() {
    let old = Release::with(256, &[Some(REFERENCE)]);
    old.pay_by_hand(old.expires);
    let id = old.begin("j", false);
    eventually("the first period is over", || old.rent.height() > old.expires);
    old.expect(&format!("j {id} --restored no"), 3, "pay that line in a new payout", 1);
}

#[test]
fn a_lost_journal_is_known_by_its_note_under_each_name_that_it_has_had() {
    let old = Release::new(&[None]);
    let id = old.begin("j", false);
    old.rent.shell("mv j moved");
    old.expect(&format!("moved {id}"), 0, "", 1);
    old.rent.shell("rm -r moved");
    for journal in ["./j/", "j --dry-run", "moved", "moved --restored yes"] {
        old.expect(journal, 3, "lost its steps", 1);
    }
    old.expect("j --restored no", 2, "--id", 1);
    old.expect(&format!("moved {id}"), 0, "", 1);
    old.rent.write_lines(2);
    old.expect("j", 3, "does not fit these lines", 1);
}

#[test]
fn the_word_that_nothing_was_restored_does_not_disown_the_journals_own_transfers() {
    for references in [&[Some(REFERENCE)][..], &[Some(REFERENCE), None]] {
        let (old, lines) = (Release::with(256, references), references.len() as u64);
        let id = old.begin("j", false);
        old.expect(&format!("j {id} --restored no"), 0, "", lines);
        old.rent.shell("rm -r j/receipts && mkdir no yes && cp j/000000.step no && cp j/000000.step yes");
        old.expect(&format!("j {id} --restored no"), 3, "--claim-unmarked", lines);
        for answer in ["no", "yes"] {
            old.expect(&format!("{answer} {id} --restored {answer}"), 0, "", lines);
        }
    }
}

#[test]
fn a_replaced_journal_does_not_send_what_it_had_signed() {
    let old = Release::new(&[None]);
    let id = old.begin("j", true);
    old.rent.shell("mv j backup");
    old.expect(&format!("j {}", old.begin("j", false)), 0, "", 1);
    old.rent.shell("rm -r j && mv backup j");
    for options in ["", "--restored yes", "--dry-run"] {
        old.expect(&format!("j {id} {options}"), 3, "another journal has begun", 1);
    }
}

#[test]
fn claiming_unmarked_transfers_counts_no_payment_that_the_journal_cannot_have_made() {
    let old = Release::new(&[Some(REFERENCE)]);
    let named = format!("j {} --claim-unmarked", old.begin("j", false));
    old.pay_by_hand(old.expires - 1);
    old.expect(&named, 3, "--restored no", 1);
    old.expect(&format!("{named} --restored no"), 0, "", 2);
}

#[test]
fn a_line_that_was_paid_by_hand_while_its_own_transfer_expired_is_not_paid_again() {
    let old = Release::with(256, &[Some(REFERENCE)]);
    old.pay_by_hand(old.expires - 1);
    let id = old.begin("j", true);
    eventually("the first period is over", || old.rent.height() > old.expires);
    old.expect(&format!("j {id} --restored yes"), 0, "did not sign", 1);
}

#[test]
fn a_line_that_was_paid_by_hand_while_its_own_transfer_lives_is_not_sent_again() {
    let old = Release::new(&[Some(REFERENCE)]);
    let id = old.begin("j", true);
    old.pay_by_hand(old.expires - 1);
    for flag in ["", "--claim-unmarked"] {
        old.expect(&format!("j {id} {flag}"), 3, "paid in another way", 1);
    }
    old.expect(&format!("j {id} --restored yes"), 0, "may have been paid twice", 1);
}

#[test]
fn a_journal_signs_nothing_while_its_note_cannot_be_replaced() {
    let old = Release::new(&[Some(REFERENCE)]);
    let run = format!("j {} --restored no", old.begin("j", false));
    let in_note = |command| old.rent.shell(&format!("cd home/.local/state/tidewater/payouts/* && {command}"));
    in_note("rm 000000.step && mkdir 000000.step");
    old.expect(&run, 3, "cannot write", 0);
    in_note("rmdir 000000.step");
    old.expect(&run, 0, "", 1);
}
