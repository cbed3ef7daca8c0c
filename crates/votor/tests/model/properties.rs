//! What must hold in every state.

use foldhash::{HashMap, HashSet};
use tidewater_chain::{BlockId, Claim, Window};
use tidewater_votor::{Output, Votor};

use crate::steps::{Steps, show_certificates, show_votes};
use crate::world::{Bits, State, World, members};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Violation {
    /// Theorem 1: two final blocks are not on one chain.
    Fork,
    /// Lemmas 21, 26, 31 and 32: a certificate lets the chain move on without a final block.
    Bypass,
    /// Lemmas 20 and 22: an honest validator cast two votes that are evidence against it.
    ConflictingVotes,
    /// The liar is silent, all else is delivered and every timeout has fired, yet a slot has no certificate.
    Stuck,
}

pub(crate) struct Judge<'a> {
    world: &'a World,
    sound_logs: HashSet<Bits>,
    safety: HashMap<Bits, Option<Violation>>,
    complete: HashMap<Bits, bool>,
}

impl<'a> Judge<'a> {
    pub(crate) fn new(world: &'a World) -> Self {
        Self {
            world,
            sound_logs: HashSet::default(),
            safety: HashMap::default(),
            complete: HashMap::default(),
        }
    }

    pub(crate) fn judge(
        &mut self,
        steps: &mut Steps,
        state: &State,
        certificates: Bits,
    ) -> Option<Violation> {
        let world = self.world;
        if let Some(violation) =
            *self.safety.entry(certificates).or_insert_with(|| unsafety(world, certificates))
        {
            return Some(violation);
        }
        for &log in state {
            let conflicts = |a| world.votes_in(log).any(|b| b.conflicts_with(&a));
            if !self.sound_logs.contains(&log) && world.votes_in(log).any(conflicts) {
                return Some(Violation::ConflictingVotes);
            }
            self.sound_logs.insert(log);
        }
        let unaided = steps.certificates(state, false);
        let is_done = *self.complete.entry(unaided).or_insert_with(|| {
            let mut observer = world.start(world.liar(), 0);
            show_certificates(world, &mut observer, unaided);
            has_moved_on(world, &observer)
        });
        let mut nodes = 0..world.honest.len();
        (!is_done && !nodes.any(|node| votes_unaided(world, state, node))).then_some(Violation::Stuck)
    }
}

/// The blocks that a pool calls final, when it is shown any two of `certificates`.
pub(crate) fn final_blocks(world: &World, certificates: Bits) -> Vec<BlockId> {
    let mut blocks = Vec::new();
    for pair in
        members(certificates).flat_map(|a| members(certificates >> a).map(move |b| 1 << a | 1 << (a + b)))
    {
        let mut observer = world.start(world.liar(), 0);
        show_certificates(world, &mut observer, pair);
        while let Some(output) = observer.poll() {
            if let Output::Finalized(finality) = output {
                blocks.extend(finality.block().filter(|block| !blocks.contains(block)));
            }
        }
    }
    blocks
}

pub(crate) fn unsafety(world: &World, certificates: Bits) -> Option<Violation> {
    let finals = final_blocks(world, certificates);
    let strays = |block: BlockId| finals.iter().any(|&f| f.slot <= block.slot && !world.descends(block, f));
    let bypasses = |claim| match claim {
        Claim::FastFinal(block) | Claim::Notar(block) | Claim::NotarFallback(block) => strays(block),
        Claim::Skip(slot) => finals.iter().any(|block| block.slot == slot),
        Claim::Final(_) => false,
    };
    if finals.iter().any(|&block| strays(block)) {
        Some(Violation::Fork)
    } else {
        world.claims_in(certificates).any(bypasses).then_some(Violation::Bypass)
    }
}

fn has_moved_on(world: &World, votor: &Votor) -> bool {
    votor.ready_window() >= Window::of(world.slots.end() + 1)
        && world.slots.clone().all(|s| votor.is_certified(s))
}

/// Whether `node` casts a vote once it has every honest vote, and its timeouts have fired.
fn votes_unaided(world: &World, state: &State, node: usize) -> bool {
    let mut votor = world.start(node, state[node]);
    votor.vote_from(0);
    let casts_on_timeouts = |votor: &mut Votor| {
        let cast = world.drain(votor, true);
        world.slots.clone().for_each(|slot| votor.on_timeout(slot));
        !cast.is_empty() || !world.drain(votor, true).is_empty()
    };
    casts_on_timeouts(&mut votor) || {
        show_votes(world, &mut votor, state);
        casts_on_timeouts(&mut votor)
    }
}
