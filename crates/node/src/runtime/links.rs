//! How the links stand, for the API and for the log.

use std::collections::HashMap;
use std::time::Duration;

use tidewater_api::{Cause, LinkVersion, Links, Unreachable};
use tidewater_chain::{Committee, Stake, ValidatorId};
use tidewater_net::{self as net, Survey};
use tidewater_validator::Time;

const REPEAT_INTERVAL: Duration = Duration::from_secs(60);
/// Liars can make up any number of chains and versions, so the rest of each cause go under the first.
const DETAILS_PER_CAUSE: usize = 4;

pub(super) fn describe(survey: Survey, committee: &Committee) -> Links {
    let stake = |id: ValidatorId| committee.stake(id);
    let mut troubles = survey.troubles;
    troubles.sort_by_key(|trouble| std::cmp::Reverse(stake(trouble.peer)));
    let mut groups: Vec<(net::Cause, Unreachable)> = Vec::new();
    for net::Trouble { peer, address, cause: found } in troubles {
        let cause = cause(found);
        let alike = || (0..groups.len()).filter(|&place| groups[place].1.cause == cause);
        let place = alike().find(|&place| groups[place].0 == found);
        match place.or_else(|| alike().next().filter(|_| alike().count() == DETAILS_PER_CAUSE)) {
            Some(place) => groups[place].1.validators.push(peer),
            None => {
                let (detail, address) = (found.to_string(), address.map(|it| it.to_string()));
                groups.push((found, Unreachable { cause, detail, validators: vec![peer], address }));
            }
        }
    }
    let version = |(version, peers): (u16, Vec<ValidatorId>)| LinkVersion {
        version,
        validators: peers.len() as u16,
        stake: peers.into_iter().map(stake).sum::<Stake>(),
    };
    Links {
        oldest_version: survey.spoken.oldest,
        newest_version: survey.spoken.newest,
        versions: survey.versions.into_iter().map(version).collect(),
        addresses: survey.own_addresses.iter().map(ToString::to_string).collect(),
        unreachable: groups.into_iter().map(|(_, group)| group).collect(),
        small_mtu: survey.small_mtu,
        too_small_mtu: survey.too_small_mtu,
    }
}

fn cause(cause: net::Cause) -> Cause {
    match cause {
        net::Cause::NoAddress => Cause::NoAddress,
        net::Cause::NoRoute => Cause::NoRoute,
        net::Cause::NoAnswer => Cause::NoAnswer,
        net::Cause::WrongGenesis(_) => Cause::WrongGenesis,
        net::Cause::WrongKey => Cause::WrongKey,
        net::Cause::WrongVersion(_) => Cause::WrongVersion,
        net::Cause::Rival => Cause::Rival,
    }
}

/// Logs each cause for which peers cannot be reached, once a minute. A peer that is merely down is no news.
#[derive(Default)]
pub(super) struct Complaints {
    due: HashMap<Cause, Time>,
    mtu_due: Time,
}

impl Complaints {
    pub(super) fn check(&mut self, now: Time, links: Links, roster: &Committee) {
        if !links.too_small_mtu.is_empty() && now >= self.mtu_due {
            self.mtu_due = now + REPEAT_INTERVAL;
            let peers = links.too_small_mtu.len();
            tracing::warn!(peers, "long datagrams vanish on the way to some peers; check the path's MTU");
        }
        for Unreachable { cause, detail, validators, address } in links.unreachable {
            if cause != Cause::NoAnswer && self.due.get(&cause).is_none_or(|due| now >= *due) {
                self.due.insert(cause, now + REPEAT_INTERVAL);
                let name = roster.entry(validators[0]).map(|entry| &entry.name);
                tracing::warn!(
                    name,
                    address,
                    others = validators.len() - 1,
                    "cannot reach a validator: {detail}"
                );
            }
        }
    }
}
