//! Lies about snapshots.

use rand::Rng;
use tidewater_chain::{Hash, Page, Slot, SnapshotCertificate};
use tidewater_scenario::lie::{Lie, Role};
use tidewater_snapshot::{Attestation, Fragment, Message, Request};

use super::plot::{Fate, Plot};

#[derive(Default)]
pub(super) struct Forger {
    /// The first certificate that it sent, whose snapshot the honest have long dropped.
    oldest: Option<Box<SnapshotCertificate>>,
}

impl Forger {
    /// A forgery gets it banned, so it mostly saves that for the pages.
    pub(super) fn on_send(&mut self, plot: &mut Plot, present: Slot, message: Message) -> Fate {
        let (lie, chance) = (plot.lie_as(Role::Peer, present), plot.rng.random_range(0..40));
        let message = match (lie, message) {
            (Some(Lie::WithholdRepair), Message::Attest(_) | Message::Fragment(_)) => return Fate::Drop,
            (Some(Lie::FalseRepair), Message::Fragment(it)) => Message::Fragment(falsify(it)),
            (Some(Lie::FalseSnapshot), Message::Fragment(it)) => match chance {
                0..8 if it.tier == 0 => Message::Fragment(falsify(it)),
                0..2 => Message::Fragment(falsify(it)),
                8..12 => Message::Busy(Request {
                    height: it.height,
                    tier: it.tier,
                    group: it.index / 32,
                    places: 0,
                }),
                12..20 => return Fate::Drop,
                _ => Message::Fragment(it),
            },
            (Some(Lie::FalseSnapshot), Message::Attest(mut it)) => {
                match chance {
                    0 => it.signature = plot.signer.attest(0, &Hash::ZERO),
                    1..30 => {
                        *it = Attestation {
                            digest: Hash::ZERO,
                            signature: plot.signer.attest(0, &Hash::ZERO),
                            ..*it
                        }
                    }
                    _ => {}
                }
                Message::Attest(it)
            }
            (Some(Lie::FalseSnapshot), Message::Certificate(mut it)) => {
                let oldest = self.oldest.get_or_insert_with(|| it.clone());
                match chance {
                    0 => it.manifest.root.0[0] ^= 1,
                    // Signed well, but by too little stake.
                    1..4 => {
                        it.manifest.header.height += plot.chain().snapshot_blocks();
                        it.attested.signers = plot.committee().signers([plot.me]);
                        it.attested.signature = plot
                            .signer
                            .attest(it.manifest.header.slot, &it.manifest.digest(&plot.chain().id()));
                    }
                    _ => it = oldest.clone(),
                }
                Message::Certificate(it)
            }
            (_, message) => message,
        };
        Fate::Send(tidewater_validator::Message::Snapshot(message))
    }
}

/// A page stays one that would restore: money moves between two accounts, or a spent transfer is forgotten.
fn falsify(mut fragment: Fragment) -> Fragment {
    let page = borsh::from_slice(&fragment.bytes).ok().filter(|_| fragment.tier == 0);
    match page {
        Some(Page::Accounts(mut page)) if page.accounts.len() > 1 && page.accounts[0].balance > 1 => {
            page.accounts[0].balance -= 1;
            page.accounts[1].balance += 1;
            fragment.bytes = Page::Accounts(page).encode();
        }
        Some(Page::Spent(height, spent)) => {
            fragment.bytes = Page::Spent(height, spent[1..].to_vec()).encode()
        }
        // To a list of hashes, this adds the zeros that stand for an absent node.
        _ => fragment.bytes.extend(Hash::ZERO.0),
    }
    fragment
}
