//! What validators received during the load, by the kind of message.

use std::collections::BTreeMap;
use std::mem::{Discriminant, discriminant};
use std::ops::Range;

use tidewater_validator::Message;

use super::Nanos;

/// One host's count. Bytes are UDP payload, so the link's own header and tag are among them.
#[derive(Debug, Default)]
pub(super) struct Received {
    during: Range<Nanos>,
    kinds: Vec<Kind>,
}

#[derive(Debug)]
struct Kind {
    variant: Discriminant<Message>,
    name: String,
    bytes: u64,
    datagrams: u64,
}

impl Received {
    pub(super) fn new(during: Range<Nanos>) -> Self {
        Self { during, kinds: Vec::new() }
    }

    pub(super) fn count(&mut self, now: Nanos, message: &Message, bytes: usize) {
        if !self.during.contains(&now) {
            return;
        }
        let (variant, bytes) = (discriminant(message), bytes as u64);
        if let Some(kind) = self.kinds.iter_mut().find(|kind| kind.variant == variant) {
            (kind.bytes, kind.datagrams) = (kind.bytes + bytes, kind.datagrams + 1);
        } else {
            let name = format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            self.kinds.push(Kind { variant, name, bytes, datagrams: 1 });
        }
    }
}

/// The bytes and the datagrams that the mean of these hosts received for each of so many final transfers.
pub(super) fn per_transfer(hosts: &[&Received], transfers: usize) -> [f64; 2] {
    let total = |of: fn(&Kind) -> u64| hosts.iter().flat_map(|host| &host.kinds).map(of).sum::<u64>();
    [total(|it| it.bytes), total(|it| it.datagrams)].map(|sum| sum as f64 / (hosts.len() * transfers) as f64)
}

/// The same by kind, and then in all.
pub(super) fn table(hosts: &[&Received], transfers: usize) -> Vec<String> {
    if transfers == 0 {
        return Vec::new();
    }
    let each = 1.0 / (hosts.len() * transfers) as f64;
    let mut kinds = BTreeMap::<&str, (f64, f64)>::new();
    for kind in hosts.iter().flat_map(|host| &host.kinds) {
        let (bytes, datagrams) = kinds.entry(&kind.name).or_default();
        (*bytes, *datagrams) = (*bytes + kind.bytes as f64 * each, *datagrams + kind.datagrams as f64 * each);
    }
    let mut kinds: Vec<_> = kinds.into_iter().collect();
    kinds.sort_by(|(_, (a, _)), (_, (b, _))| b.total_cmp(a));
    let [bytes, datagrams] = per_transfer(hosts, transfers);
    let mut lines = vec![
        "What the mean validator received during the load, for each transfer made final in it.".to_owned(),
        format!("{:16}{:>10}{:>11}", "message", "bytes", "datagrams"),
    ];
    lines.extend(
        kinds.iter().map(|(name, (bytes, datagrams))| format!("{name:16}{bytes:10.2}{datagrams:11.4}")),
    );
    lines.push(format!(
        "received_bytes_per_transfer {bytes:.1}, received_datagrams_per_transfer {datagrams:.4}\n"
    ));
    lines
}
