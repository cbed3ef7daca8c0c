//! Our own address, which a validator behind NAT can learn only from its peers.

use std::{collections::HashMap, net::SocketAddr, sync::Arc};

use tidewater_chain::Stake;

use crate::{Config, config::stakes};

/// The addresses that a validator says are its own: two at most, and one of each family if it has both.
pub(crate) type Claims = [Option<SocketAddr>; 2];

/// Liars have less than this part of the stake, so an address with as much behind it has worked for an honest peer.
const BELIEVED_ONE_IN: Stake = 5;

pub(crate) struct Mirror {
    /// Where each peer says that it reaches us.
    reports: Vec<Option<SocketAddr>>,
    stakes: Arc<[Stake]>,
    stake_by_address: HashMap<SocketAddr, Stake>,
    least_stake: Stake,
    /// The addresses with at least that much.
    believed: Vec<SocketAddr>,
    announced: Option<Claims>,
}

impl Mirror {
    pub(crate) fn new(config: &Config) -> Self {
        let us = &config.peers[usize::from(config.me)];
        let announced = us.is_pinned.then(|| [0, 1].map(|place| us.addresses.get(place).copied()));
        Self::among(stakes(&config.peers), announced)
    }

    fn among(stakes: Arc<[Stake]>, announced: Option<Claims>) -> Self {
        Self {
            reports: vec![None; stakes.len()],
            stake_by_address: HashMap::new(),
            least_stake: stakes.iter().sum::<Stake>().div_ceil(BELIEVED_ONE_IN),
            stakes,
            believed: Vec::new(),
            announced,
        }
    }

    /// Counts the same reports by other `stakes`.
    pub(crate) fn reweigh(&mut self, stakes: Arc<[Stake]>) {
        let before = std::mem::replace(self, Self::among(stakes, self.announced));
        (0..).zip(before.reports).for_each(|(peer, address)| self.report(peer, address));
    }

    pub(crate) fn report(&mut self, peer: u16, address: Option<SocketAddr>) {
        let stake = self.stakes[usize::from(peer)];
        let before = std::mem::replace(&mut self.reports[usize::from(peer)], address);
        if let Some(before) = before {
            self.set_stake(before, self.stake(before) - stake);
        }
        if let Some(address) = address {
            self.set_stake(address, self.stake(address) + stake);
        }
    }

    /// What our operator says, or else what most of the stake does.
    pub(crate) fn claims(&self) -> Claims {
        let best = |is_ipv4| {
            let of_family = self.believed.iter().copied().filter(|address| address.is_ipv4() == is_ipv4);
            of_family.max_by_key(|&address| self.stake(address))
        };
        self.announced.unwrap_or_else(|| [best(true), best(false)])
    }

    fn stake(&self, address: SocketAddr) -> Stake {
        self.stake_by_address.get(&address).copied().unwrap_or(0)
    }

    fn set_stake(&mut self, address: SocketAddr, stake: Stake) {
        match stake {
            0 => self.stake_by_address.remove(&address),
            _ => self.stake_by_address.insert(address, stake),
        };
        self.believed.retain(|believed| *believed != address);
        self.believed.extend((stake >= self.least_stake).then_some(address));
    }
}
