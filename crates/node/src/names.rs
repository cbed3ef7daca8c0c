//! Turns the validators' `host:port`s into addresses: all at a start, and again for those that cannot be reached.
//!
//! A name is its owner's to serve, and a liar's server may never answer. The system's resolver then waits ten seconds or more,
//! and cannot be stopped. So each lookup has a thread of its own, which nothing waits for. Only so many run at once, and the
//! other names queue.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tidewater_chain::ValidatorId;
use tidewater_net::canonical;
use tidewater_server::raise_file_limit;

/// How long a start waits for its last lookup. A later answer is taken when it comes.
const START_PATIENCE: Duration = Duration::from_secs(1);
/// Between two lookups, so that a thousand do not overrun the name server.
const LOOKUP_GAP: Duration = Duration::from_millis(1);
/// Of the names that nothing waits for, so many are looked up at a time.
const LOOKUPS_AT_ONCE: usize = 64;
/// So many may be running, if there are eight files for each. One can hold a socket for each of three name servers.
const MOST_LOOKUPS: u64 = 512;
const FILES_PER_LOOKUP: u64 = 8;

pub(crate) struct Names {
    /// Each validator's `host:port`.
    hosts: Vec<String>,
    /// Which family to try first.
    prefers_ipv6: bool,
    resolver: fn(&str) -> Vec<SocketAddr>,
    lookups: BTreeMap<ValidatorId, JoinHandle<Vec<SocketAddr>>>,
    /// The names that wait for their turn.
    deferred: VecDeque<ValidatorId>,
    most_lookups: usize,
    /// Each running lookup holds a clone, also one whose answer is no longer wanted.
    running: Arc<()>,
}

impl Names {
    pub(crate) fn new(hosts: Vec<String>, prefers_ipv6: bool) -> Self {
        let resolver = |host: &str| host.to_socket_addrs().into_iter().flatten().collect();
        let most_lookups = (raise_file_limit() / FILES_PER_LOOKUP).clamp(1, MOST_LOOKUPS) as usize;
        let (lookups, deferred, running) = Default::default();
        Self { hosts, prefers_ipv6, resolver, lookups, deferred, most_lookups, running }
    }

    /// One validator's addresses, however long that takes.
    pub(crate) fn resolve(&self, validator: ValidatorId) -> Vec<SocketAddr> {
        self.choose((self.resolver)(&self.hosts[usize::from(validator)]))
    }

    /// The addresses of all whose names resolve in time. A thousand take over a second, so those that `can_wait` do, unless they are few.
    pub(crate) fn resolve_all(
        &mut self,
        can_wait: impl Fn(ValidatorId) -> bool,
    ) -> BTreeMap<ValidatorId, Vec<SocketAddr>> {
        let (named, numbered): (Vec<_>, _) =
            (0..self.hosts.len() as ValidatorId).partition(|&id| self.is_named(id));
        let (mut later, mut needed): (Vec<_>, Vec<_>) = named.into_iter().partition(|&id| can_wait(id));
        if later.len() <= LOOKUPS_AT_ONCE {
            needed.append(&mut later);
        }
        self.deferred = needed.into();
        self.start_lookups(usize::MAX);
        let began = Instant::now();
        while began.elapsed() < START_PATIENCE
            && !(self.deferred.is_empty() && self.lookups.values().all(JoinHandle::is_finished))
        {
            self.start_lookups(1);
            thread::sleep(LOOKUP_GAP);
        }
        self.deferred.extend(later);
        self.take_answers().into_iter().chain(numbered.into_iter().map(|id| (id, self.resolve(id)))).collect()
    }

    pub(crate) fn look_up_deferred(&mut self) {
        self.start_lookups(LOOKUPS_AT_ONCE);
    }

    /// Takes the `host` of an index that is known, or is the next. Gives its address if that takes no lookup.
    pub(crate) fn set(&mut self, validator: ValidatorId, host: String) -> Vec<SocketAddr> {
        let index = usize::from(validator);
        self.hosts.resize(self.hosts.len().max(index + 1), String::new());
        if self.hosts[index] != host {
            self.hosts[index] = host;
            self.lookups.remove(&validator);
            self.deferred.retain(|&id| id != validator);
            if self.is_named(validator) {
                self.deferred.push_front(validator);
            }
        }
        if self.is_named(validator) { Vec::new() } else { self.resolve(validator) }
    }

    fn is_named(&self, validator: ValidatorId) -> bool {
        self.hosts[usize::from(validator)].parse::<SocketAddr>().is_err()
    }

    /// Queues a name, unless it is being looked up or waits for that.
    pub(crate) fn look_up(&mut self, validator: ValidatorId) {
        if self.is_named(validator)
            && !self.lookups.contains_key(&validator)
            && !self.deferred.contains(&validator)
        {
            self.deferred.push_back(validator);
        }
    }

    /// If there is no thread to be had, the peer stays unreachable, and is looked up again for that.
    fn start_lookups(&mut self, most: usize) {
        for _ in 0..most {
            let has_room = Arc::strong_count(&self.running) <= self.most_lookups;
            let Some(validator) = has_room.then(|| self.deferred.pop_front()).flatten() else { return };
            let (host, resolver) = (self.hosts[usize::from(validator)].clone(), self.resolver);
            let running = self.running.clone();
            let lookup = thread::Builder::new().name("lookup".into()).spawn(move || {
                let _running = running;
                resolver(&host)
            });
            self.lookups.extend(lookup.map(|lookup| (validator, lookup)));
            thread::sleep(LOOKUP_GAP);
        }
    }

    /// A lookup that has failed gives none: while the name servers are down, what they last said is the best that we have.
    pub(crate) fn take_answers(&mut self) -> Vec<(ValidatorId, Vec<SocketAddr>)> {
        let finished = Vec::from_iter(self.lookups.extract_if(.., |_, lookup| lookup.is_finished()));
        let answers =
            finished.into_iter().map(|(id, lookup)| (id, self.choose(lookup.join().unwrap_or_default())));
        answers.filter(|(_, addresses)| !addresses.is_empty()).collect()
    }

    /// Every usable address once. The families alternate, the preferred one first.
    fn choose(&self, found: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let (mut seen, mut counts, mut ranked) = (HashSet::new(), [0; 2], Vec::new());
        for address in found.into_iter().map(canonical).filter(|it| is_usable(it) && seen.insert(*it)) {
            let family = usize::from(address.is_ipv6() != self.prefers_ipv6);
            counts[family] += 1;
            ranked.push((counts[family], family, address));
        }
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., address)| address).collect()
    }
}

/// A name is its owner's to choose, and the kernel takes these for mistakes or for groups.
fn is_usable(address: &SocketAddr) -> bool {
    let is_link_local = matches!(address, SocketAddr::V6(it) if it.ip().is_unicast_link_local());
    address.port() != 0 && !address.ip().is_multicast() && !is_link_local
}

#[cfg(test)]
mod tests {
    use parking_lot::RwLock;

    use super::*;

    #[test]
    fn a_large_committee_starts_without_the_names_that_can_wait_and_gets_them_later() {
        let resolver = |_: &str| vec![([192, 0, 2, 1], 1).into()];
        let mut names = Names { resolver, ..Names::new(vec!["peer:1".to_owned(); 200], false) };
        let mut found = names.resolve_all(|id| id > 0);
        assert!(found.keys().chain(names.lookups.keys()).eq(&[0]));
        while found.len() < 200 {
            names.look_up_deferred();
            assert!(!names.lookups.is_empty(), "a name is never looked up");
            found.extend(names.take_answers());
        }
    }

    #[test]
    fn every_address_of_a_name_is_kept_and_the_families_alternate() {
        let [a, b, c, six] =
            ["192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1", "[2001:db8::1]:1"].map(|it| it.parse().unwrap());
        assert_eq!(Names::new(Vec::new(), false).choose(vec![six, a, b, a, c]), [a, six, b, c]);
    }

    #[test]
    fn a_silent_name_server_holds_a_bounded_number_of_threads_and_every_name_is_looked_up_in_the_end() {
        static SILENCE: RwLock<()> = RwLock::new(());
        let resolver = |_: &str| {
            let _waited = SILENCE.read();
            vec![([192, 0, 2, 1], 1).into()]
        };
        let mut names = Names { resolver, ..Names::new(vec!["peer:1".to_owned(); 600], false) };
        let silence = SILENCE.write();
        let mut found = names.resolve_all(|_| false);
        (0..600).for_each(|id| names.look_up(id));
        names.look_up_deferred();
        assert!(names.lookups.len() <= 512, "{} lookups run at once", names.lookups.len());
        drop(silence);
        while found.len() < 600 {
            names.look_up_deferred();
            assert!(!names.lookups.is_empty(), "a name is never looked up");
            found.extend(names.take_answers());
        }
    }

    #[test]
    fn names_that_do_not_resolve_hold_up_neither_a_start_nor_the_others() {
        static SILENCE: RwLock<()> = RwLock::new(());
        let resolver = |host: &str| {
            let _waited = (host == "liar:1").then(|| SILENCE.read());
            vec![([192, 0, 2, 1], 1).into()]
        };
        let hosts = [vec!["liar:1"; 100], vec!["honest:1", "192.0.2.1:1"]].concat();
        let mut names =
            Names { resolver, ..Names::new(hosts.into_iter().map(String::from).collect(), false) };
        let silence = SILENCE.write();
        let mut found = names.resolve_all(|_| false);
        let mut await_answers = |count| {
            while found.len() < count {
                found.extend(names.take_answers());
                thread::sleep(LOOKUP_GAP);
            }
            Vec::from_iter(found.keys().copied())
        };
        assert_eq!(await_answers(2), [100, 101]);
        drop(silence);
        await_answers(102);
    }
}
