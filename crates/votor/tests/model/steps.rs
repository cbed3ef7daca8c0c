//! The model's steps. It knows no voting rule and no threshold: it asks the real [`Votor`].
//!
//! Votes are never withdrawn, and the network may delay anything. So a validator can be shown any part of what
//! exists, and the only state worth keeping is which votes each has cast. In one step a validator starts from its
//! log, is shown something, and casts one vote.

use foldhash::HashMap;
use tidewater_chain::{Certificate, Claim, Slot, Stake, ValidatorId, Verified, Vote, Window};
use tidewater_votor::Votor;

use crate::world::{Bits, State, World, members, sign};

/// Asks the real code, and remembers its answers.
pub(crate) struct Steps<'a> {
    world: &'a World,
    /// For each claim, the votes that support it.
    support: Vec<Bits>,
    scopes: Vec<Scope>,
    certified: HashMap<(usize, State, bool), bool>,
    with_any_certificates: HashMap<(Stake, Bits, Bits), Bits>,
    with_certificates: HashMap<(Stake, Bits, Bits), Bits>,
    with_any_votes: HashMap<(usize, Slot, State, Bits), Bits>,
}

/// What is shown, and remembered, along with the first round of one slot.
#[derive(Clone, Copy)]
struct Scope {
    slot: Slot,
    first_round: Bits,
    window_votes: Bits,
    /// Those of the window's earlier slots, and the skip certificates that would lead out of it.
    claims: Bits,
}

#[derive(Clone, Copy)]
pub(crate) enum Event {
    Block(usize),
    Timeout(Slot),
    SkipAhead(Window),
}

impl Event {
    pub(crate) fn all(world: &World) -> impl Iterator<Item = Self> {
        let blocks = (0..world.blocks.len()).map(Self::Block);
        blocks.chain(world.slots.clone().map(Self::Timeout)).chain(world.windows().map(Self::SkipAhead))
    }

    pub(crate) fn happen(self, world: &World, votor: &mut Votor) {
        match self {
            Self::Block(k) => votor.on_block(world.blocks[k].0, world.blocks[k].1),
            Self::Timeout(slot) => votor.on_timeout(slot),
            Self::SkipAhead(window) => votor.skip_ahead(window),
        }
    }
}

impl<'a> Steps<'a> {
    pub(crate) fn new(world: &'a World) -> Self {
        let support =
            |claim: &Claim| world.votes_where(|v| v == claim.vote() || Some(v) == claim.fallback_vote());
        let scope = |slot| Scope {
            slot,
            first_round: world
                .votes_where(|v| v.slot() == slot && matches!(v, Vote::Notar(_) | Vote::Skip(_))),
            window_votes: world.votes_where(|v| Window::of(v.slot()) == Window::of(slot)),
            claims: world.claims_where(|c| {
                Window::of(c.slot()) == Window::of(slot) && (c.slot() < slot || matches!(c, Claim::Skip(_)))
            }),
        };
        Self {
            world,
            support: world.claims.iter().map(support).collect(),
            scopes: world.slots.clone().map(scope).collect(),
            certified: HashMap::default(),
            with_any_certificates: HashMap::default(),
            with_certificates: HashMap::default(),
            with_any_votes: HashMap::default(),
        }
    }

    /// The claims for which a pool makes a certificate out of the votes cast, and the liar's if it `helps`.
    pub(crate) fn certificates(&mut self, state: &State, helps: bool) -> Bits {
        let world = self.world;
        let mut exist = 0;
        for (k, claim) in world.claims.iter().enumerate() {
            let support = state.map(|log| log & self.support[k]);
            let is_made = *self.certified.entry((k, support, helps)).or_insert_with(|| {
                let mut observer = world.start(world.liar(), 0);
                show_votes(world, &mut observer, &support);
                if helps {
                    observer.on_vote(world.liar() as ValidatorId, sign(claim.vote()));
                }
                world.drain(&mut observer, true);
                !observer.wants(claim)
            });
            exist |= Bits::from(is_made) << k;
        }
        exist
    }

    /// Every vote that `node` can be brought to cast next, when `certificates` exist.
    pub(crate) fn next_votes(&mut self, state: &State, certificates: Bits, node: usize) -> Bits {
        let (world, log) = (self.world, state[node]);
        let stake = world.honest[node];
        let mut next = *self.with_any_certificates.entry((stake, log, certificates)).or_insert_with(|| {
            selections(world, certificates).into_iter().fold(0, |next, shown| {
                let known = self.with_certificates.entry((stake, log, shown));
                next | *known.or_insert_with(|| after_certificates(world, node, log, shown))
            })
        });
        for scope in &self.scopes {
            let mut view = state.map(|log| log & scope.first_round);
            view[node] = log & scope.window_votes;
            let held = certificates & scope.claims;
            let known = self.with_any_votes.entry((node, scope.slot, view, held));
            next |= *known.or_insert_with(|| after_first_round(world, node, scope, &view, held));
        }
        next & !log
    }
}

/// Every way to pick from each slot nothing, one certificate, or a notarization with the finalization.
fn selections(world: &World, certificates: Bits) -> Vec<Bits> {
    world.slots.clone().fold(vec![0], |so_far, slot| {
        let here = certificates & world.claims_where(|claim| claim.slot() == slot);
        let finalization = here & world.claims_where(|claim| claim == Claim::Final(slot));
        let notarizations = here & world.claims_where(|claim| matches!(claim, Claim::Notar(_)));
        let pairs = members(notarizations).filter(|_| finalization != 0).map(|k| 1 << k | finalization);
        let choices = members(here).map(|k| 1 << k).chain(pairs).chain([0]);
        choices.flat_map(|choice| so_far.iter().map(move |earlier| earlier | choice)).collect()
    })
}

/// The ways for `node` to start: from its log, or behind a fence with an empty or an old disk.
fn restarts(world: &World, node: usize, log: Bits) -> Vec<Votor> {
    let mut disks = vec![(log, 0)];
    for fence in world.windows().skip(1).map(Window::first) {
        let since = world.votes_where(|vote| vote.slot() >= fence);
        let old = world.votes_where(|vote| matches!(vote, Vote::Notar(_)));
        let fence = if world.unfenced { 0 } else { fence };
        disks.extend([(log & since, fence), (log & (since | old), fence)]);
    }
    disks.dedup();
    let start = |(disk, fence)| {
        let mut votor = world.start(node, disk);
        votor.vote_from(fence);
        votor
    };
    disks.into_iter().map(start).collect()
}

/// What `node` casts when it is `shown` some certificates, and then any block, timeout or call to skip ahead.
fn after_certificates(world: &World, node: usize, log: Bits, shown: Bits) -> Bits {
    let mut next = 0;
    for mut votor in restarts(world, node, log) {
        show_certificates(world, &mut votor, shown);
        next |= first_cast(world, &mut votor);
        for event in Event::all(world) {
            let mut votor = votor.clone();
            event.happen(world, &mut votor);
            next |= first_cast(world, &mut votor);
        }
    }
    next
}

/// What `node` casts when it is shown any of the others' first-round votes, any of the liar's, and any of the
/// certificates that may be `held` in the window.
fn after_first_round(world: &World, node: usize, scope: &Scope, view: &State, held: Bits) -> Bits {
    let others = (0..world.honest.len()).filter(|&other| other != node).map(|other| (other, view[other]));
    let offers: Vec<_> = others.chain([(world.liar(), scope.first_round)]).collect();
    selections(world, held).into_iter().fold(0, |next, shown| {
        let mut votor = world.start(node, view[node]);
        votor.vote_from(0);
        show_certificates(world, &mut votor, shown);
        // With the headers at hand, votes come out in another order than when they must be fetched.
        let mut informed = votor.clone();
        world.blocks.iter().for_each(|&(block, parent)| informed.on_header(block, parent));
        // One that holds a block falls back to it sooner. Before its first vote, getting a block is a step of its own.
        let has_voted = votor.first_vote(scope.slot).is_some();
        let blocks: Vec<_> =
            world.blocks.iter().filter(|(block, _)| has_voted && block.slot == scope.slot).collect();
        let holders = blocks.chunks(1).chain([&blocks[..]]).map(|held| {
            let mut holder = votor.clone();
            held.iter().for_each(|&&(block, parent)| holder.on_block(block, parent));
            holder
        });
        let starts = holders.chain([votor.clone(), informed]);
        starts.fold(next, |next, start| next | after_any_of(world, start, &offers))
    })
}

fn after_any_of(world: &World, mut votor: Votor, offers: &[(usize, Bits)]) -> Bits {
    let mut next = first_cast(world, &mut votor);
    for (index, &(voter, votes)) in offers.iter().enumerate() {
        for vote in world.votes_in(votes) {
            let mut votor = votor.clone();
            votor.on_vote(voter as ValidatorId, sign(vote));
            next |= after_any_of(world, votor, &offers[index + 1..]);
        }
    }
    next
}

/// One vote is one step, so a crash may come between any two.
fn first_cast(world: &World, votor: &mut Votor) -> Bits {
    world.drain(votor, false).first().copied().unwrap_or(0)
}

pub(crate) fn show_certificates(world: &World, votor: &mut Votor, claims: Bits) {
    for claim in world.claims_in(claims) {
        votor.on_verified(Verified::assume(Certificate { claim, votes: None, fallback_votes: None }));
    }
}

pub(crate) fn show_votes(world: &World, votor: &mut Votor, state: &State) {
    for (voter, &log) in (0..).zip(state) {
        world.votes_in(log).for_each(|vote| votor.on_vote(voter, sign(vote)));
    }
}
