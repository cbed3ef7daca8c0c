//! Who a piece of the API's work is for.
//!
//! An answer waits at several [gates](crate::gate), some of them far below its handler or while its body is streamed. So the
//! asker is not handed down, but is known to all that runs within a [`Asker::scope`].

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::LazyLock;

tokio::task_local! {
    static CURRENT: Cell<Asker>;
}

/// One connection of one client.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Asker {
    /// Stands for an IPv4 address, or an IPv6 /64.
    pub(crate) origin: usize,
    pub(crate) connection: u16,
}

impl Asker {
    pub(crate) fn new(address: IpAddr, connection: u16) -> Self {
        /// So that nobody can choose whose turns to share.
        static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        let origin = match address.to_canonical() {
            IpAddr::V4(address) => SECRET.hash_one(address),
            IpAddr::V6(address) => SECRET.hash_one(&address.octets()[..8]),
        };
        Self { origin: origin as usize, connection }
    }

    /// The node's own work has the default one.
    pub(crate) fn current() -> Self {
        CURRENT.try_with(Cell::get).unwrap_or_default()
    }

    /// Does `work` for this asker.
    pub(crate) fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(Cell::new(self), work)
    }

    /// The rest of the scope is for this asker.
    pub(crate) fn take_over(self) {
        CURRENT.with(|current| current.set(self));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// A node takes so many connections.
    #[test]
    fn every_address_has_turns_of_its_own() {
        let origin = |number: u32| Asker::new(number.to_be_bytes().into(), 0).origin;
        assert!(BTreeSet::from_iter((0..8192).map(origin)).len() == 8192, "two addresses share their turns");
    }
}
