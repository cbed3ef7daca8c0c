//! The machines of a run, and which validators and clients each one gets.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tidewater_chain::ValidatorId;

use super::Role;
use crate::profile::{Profile, Region};
use crate::scenario::Scenario;
use crate::{seed, stake};

/// How many validators a client knows in its own region, and in each other one.
const KNOWN_NEAR: usize = 4;
const KNOWN_FAR: usize = 2;

/// Where a run on this machine looks for ports, and how many it claims at a time.
const PORTS: Range<u16> = 20_480..32_768;
const PORT_BLOCK: u16 = 64;

/// A machine.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Host {
    /// Its name or IPv4 address, as the others reach it.
    pub address: String,
    /// Where it is. `None` is the one machine that plays all regions.
    pub region: Option<Region>,
    /// Whether it runs validators.
    pub validators: bool,
    /// Whether it offers load.
    pub load: bool,
    /// The group that it is kept for, in a scenario that has one of this name.
    pub group: Option<String>,
}

impl Host {
    /// This machine, playing every part.
    pub fn local() -> Self {
        Self {
            address: Ipv4Addr::LOCALHOST.to_string(),
            region: None,
            validators: true,
            load: true,
            group: None,
        }
    }

    /// Reads lines of `ADDRESS REGION [validators [GROUP]|load|both]`.
    pub fn parse_list(text: &str, profile: &Profile) -> Result<Vec<Self>> {
        let mut hosts: Vec<Self> = Vec::new();
        for line in text.lines() {
            let words: Vec<_> = line.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
            let (address, region, validators, load, group) = match words[..] {
                [] => continue,
                [address, region] | [address, region, "both"] => (address, region, true, true, None),
                [address, region, "validators"] => (address, region, true, false, None),
                [address, region, "validators", group] => {
                    (address, region, true, false, Some(group.to_owned()))
                }
                [address, region, "load"] => (address, region, false, true, None),
                _ => bail!("expected `ADDRESS REGION [validators [GROUP]|load|both]`, not {line:?}"),
            };
            ensure!(
                !address.contains([':', '/']),
                "{address} must be a name or an IPv4 address, with no port"
            );
            ensure!(hosts.iter().all(|host| host.address != address), "{address} is listed twice");
            let region = Some(profile.region(region)?);
            hosts.push(Self { address: address.to_owned(), region, validators, load, group });
        }
        Ok(hosts)
    }
}

/// The `turn`-th of the hosts of `region` that are `able`, round and round.
fn deal(hosts: &[Host], region: Region, turn: usize, able: impl Fn(&Host) -> bool) -> Option<usize> {
    let fits = |place: &usize| able(&hosts[*place]) && hosts[*place].region.is_none_or(|at| at == region);
    let fitting: Vec<_> = (0..hosts.len()).filter(fits).collect();
    turn.checked_rem(fitting.len()).map(|place| fitting[place])
}

/// Each validator's host. Dealing in turn gives every host large and small validators.
pub(super) fn place(profile: &Profile, hosts: &[Host], roles: &[Role]) -> Result<Vec<usize>> {
    let groups: BTreeSet<_> = roles.iter().filter_map(|role| role.group.as_ref()).collect();
    let kept_for = |host: &Host| groups.get(host.group.as_ref()?).copied();
    let mut turns = BTreeMap::new();
    let place = |Role { region, group, .. }: &Role| {
        let mut own = hosts.iter().filter(|host| host.region == Some(*region)).filter_map(kept_for);
        let pool = own.find(|name| Some(*name) == group.as_ref());
        let turn = *turns.entry((*region, pool)).and_modify(|turn| *turn += 1).or_insert(0);
        deal(hosts, *region, turn, |host| host.validators && kept_for(host) == pool)
            .with_context(|| format!("no host runs validators in {}; list one", profile.regions[*region]))
    };
    roles.iter().map(place).collect()
}

/// A merchant: one long-lived sender of transfers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Merchant {
    /// Where it is.
    pub region: Region,
    /// Its share of the load.
    pub share: f64,
    /// The host that it runs on.
    pub host: usize,
    /// The validators that it knows, nearest first. It does not know which of them lie.
    pub validators: Vec<ValidatorId>,
}

/// Spreads `count` merchants over the regions that have validators.
pub(super) fn merchants(
    scenario: &Scenario,
    hosts: &[Host],
    roles: &[Role],
    count: u64,
) -> Result<Vec<Merchant>> {
    let profile = &scenario.profile;
    let members =
        |region| (0..).zip(roles).filter(|(_, role)| role.region == region).map(|(id, _)| id).collect();
    let members: Vec<Vec<ValidatorId>> = (0..profile.regions.len()).map(members).collect();
    let regions: Vec<_> = (0..members.len()).filter(|region| !members[*region].is_empty()).collect();
    let shares: Vec<_> = regions.iter().map(|region| profile.share_percent[*region]).collect();
    let counts = stake::apportion(count.max(regions.len() as u64), &shares);
    let (mut merchants, mut rng) = (Vec::new(), seed::rng(scenario.seed, "merchants", 0));
    for (&region, count) in regions.iter().zip(counts) {
        let mut by_distance = regions.clone();
        by_distance.sort_by_key(|other| (*other != region, profile.one_way_ms(region, *other) as u64));
        for turn in 0..count as usize {
            let home = members[region][turn % members[region].len()];
            let mut validators = vec![home];
            for &other in by_distance.iter().filter(|_| scenario.failover) {
                let mut known: Vec<_> = members[other].iter().copied().filter(|id| *id != home).collect();
                known.shuffle(&mut rng);
                validators.extend(known.iter().take(if other == region {
                    KNOWN_NEAR - 1
                } else {
                    KNOWN_FAR
                }));
            }
            let host = deal(hosts, region, turn, |host| host.load)
                .with_context(|| format!("no host offers load in {}; list one", profile.regions[region]))?;
            let share = profile.share_percent[region] / shares.iter().sum::<f64>() / count as f64;
            merchants.push(Merchant { region, share, host, validators });
        }
    }
    Ok(merchants)
}

/// Loopback ports that are free for both UDP and TCP, and that no other run will take while this value lives.
pub struct FreePorts {
    /// The ports.
    pub ports: Vec<u16>,
    _claims: Vec<TcpListener>,
}

impl FreePorts {
    /// Searches in blocks, whose first port is held as a claim. The search is below the ports that the kernel hands
    /// to outgoing connections, so a restarted validator finds its own still free.
    pub fn claim(count: usize) -> Result<Self> {
        let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let free =
            |port: &u16| listen(*port).is_ok() && UdpSocket::bind((Ipv4Addr::LOCALHOST, *port)).is_ok();
        let (mut ports, mut claims) = (Vec::new(), Vec::new());
        for first in PORTS.step_by(PORT_BLOCK.into()) {
            let Ok(claim) = listen(first) else { continue };
            claims.push(claim);
            ports.extend((first + 1..first + PORT_BLOCK).filter(free).take(count - ports.len()));
            if ports.len() == count {
                return Ok(Self { ports, _claims: claims });
            }
        }
        bail!(
            "there are not {count} free ports from {} to {}; stop some other runs",
            PORTS.start,
            PORTS.end - 1
        )
    }

    /// What [`Self::claim`] finds on an idle machine. A genesis that names these follows from the seed alone.
    pub fn usual(count: usize) -> Vec<u16> {
        PORTS.filter(|port| !port.is_multiple_of(PORT_BLOCK)).take(count).collect()
    }
}
