//! Keeps the links in step with the committee: who holds each validator index, with what stake, and where.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidewater_chain::{Chain, Committee, Entry, ValidatorId};
use tidewater_net::{Network, Peer};

use crate::Config;
use crate::moved::Moved;
use crate::names::Names;
use crate::sightings::Sightings;

const RESOLVE_INTERVAL: Duration = Duration::from_secs(15);
/// How often a peer that keeps moving can have us write where it is.
const NOTE_INTERVAL: Duration = Duration::from_secs(2);
/// How often the answers of lookups are looked for.
const TICK: Duration = Duration::from_millis(100);

/// The entry that holds a validator index, or held it last.
struct Listing<'a> {
    entry: &'a Entry,
    /// Where our operator says that it is.
    moved: Option<&'a String>,
}

impl<'a> Listing<'a> {
    /// One for each index.
    fn all(chain: &'a Chain, moved: &'a Moved) -> Vec<Self> {
        moved.entries(chain).map(|(entry, moved)| Self { entry, moved }).collect()
    }

    fn host(&self) -> String {
        self.moved.unwrap_or(&self.entry.address).clone()
    }

    fn peer(&self, id: ValidatorId, roster: &Committee, addresses: Vec<SocketAddr>) -> Peer {
        Peer {
            key: self.entry.link_key.0,
            stake: roster.stake(id),
            addresses,
            is_pinned: self.moved.is_some(),
        }
    }
}

/// What the config says, or else every interface on the port of our own entry: of both families, if the machine has IPv6.
pub(crate) fn listen_address(chain: &Chain, me: ValidatorId, config: &Config) -> Result<SocketAddr> {
    if let Some(listen) = config.listen {
        return Ok(listen);
    }
    let address = Listing::all(chain, &Moved::recall(chain, me, config))[usize::from(me)].host();
    let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
    let port =
        port.with_context(|| format!("our address {address:?} has no port; set `listen` in the config"))?;
    let any: IpAddr = match UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)) {
        Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok((any, port).into())
}

pub(crate) struct Peers {
    chain: Arc<Chain>,
    me: ValidatorId,
    own_key: [u8; 32],
    moved: Moved,
    names: Names,
    sightings: Sightings,
}

impl Peers {
    /// Also gives the peers to start with. IPv4 is tried first, unless we `listen` or are listed at an address of IPv6.
    pub(crate) fn resolve(
        (chain, me): (&Arc<Chain>, ValidatorId),
        roster: &Committee,
        (config, listen): (&Config, SocketAddr),
    ) -> (Self, Vec<Peer>) {
        let moved = Moved::recall(chain, me, config);
        let listings = Listing::all(chain, &moved);
        let ours = &listings[usize::from(me)];
        let prefers_ipv6 =
            listen.is_ipv6() && (!listen.ip().is_unspecified() || ours.host().starts_with('['));
        let mut names = Names::new(listings.iter().map(Listing::host).collect(), prefers_ipv6);
        let sightings = Sightings::recall(&config.data_dir);
        let mut found =
            names.resolve_all(|id| sightings.contains(id) && listings[usize::from(id)].moved.is_none());
        let mut peers = Vec::from_iter((0..).zip(&listings).map(|(id, listing)| {
            // What we announce as our own address is fixed at the start, so that name is waited for.
            let awaited = || (listing.moved.is_some() && id == me).then(|| names.resolve(id));
            listing.peer(id, roster, found.remove(&id).or_else(awaited).unwrap_or_default())
        }));
        sightings.add_to(&mut peers);
        let own_key = ours.entry.link_key.0;
        (Self { chain: chain.clone(), me, own_key, moved, names, sightings }, peers)
    }

    /// Runs until the sender of `rosters` is dropped. Each is all the validators that matter from then on.
    pub(crate) fn serve(mut self, network: &Network, rosters: &Receiver<Arc<Committee>>) -> Result<()> {
        let [mut surveyed_at, mut noted_at] = [Instant::now(); 2];
        loop {
            match rosters.recv_timeout(TICK) {
                Ok(roster) => network.set_peers(&self.follow(&roster)?)?,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            self.names.look_up_deferred();
            self.names
                .take_answers()
                .into_iter()
                .for_each(|(peer, addresses)| network.publish(peer, addresses));
            if noted_at.elapsed() >= NOTE_INTERVAL {
                noted_at = Instant::now();
                self.sightings.note(network.survey().answering);
            }
            if surveyed_at.elapsed() >= RESOLVE_INTERVAL {
                surveyed_at = Instant::now();
                network.survey().troubles.into_iter().for_each(|trouble| self.names.look_up(trouble.peer));
            }
        }
    }

    fn follow(&mut self, roster: &Committee) -> Result<Vec<Peer>> {
        self.chain.latest_epoch().committee.load_keys();
        let listings = (0..).zip(Listing::all(&self.chain, &self.moved));
        let peers =
            Vec::from_iter(listings.map(|(id, it)| it.peer(id, roster, self.names.set(id, it.host()))));
        ensure!(
            peers[usize::from(self.me)].key == self.own_key,
            "this key left the committee long ago, and other keys have its index now; switch the validator off"
        );
        Ok(peers)
    }
}
