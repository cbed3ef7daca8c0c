//! A test of the model's own reduction. Validators that never restart get single messages in a random order, and
//! every vote that they cast must be a step that the model would have explored.

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_chain::ValidatorId;
use tidewater_votor::Votor;

use crate::steps::{Event, Steps, show_certificates};
use crate::world::{Bits, State, World, members, sign};

const EVENTS_PER_WALK: usize = 600;

/// Returns every vote that any walk cast.
pub(crate) fn walk(world: &World, seeds: u64) -> Bits {
    let mut steps = Steps::new(world);
    (0..seeds)
        .fold(0, |cast, seed| walk_once(world, &mut steps, seed).iter().fold(cast, |all, log| all | log))
}

fn walk_once(world: &World, steps: &mut Steps, seed: u64) -> State {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut votors: Vec<_> = (0..world.honest.len()).map(|node| world.start(node, 0)).collect();
    votors.iter_mut().for_each(|votor| votor.vote_from(0));
    let (mut state, mut certificates) = (State::default(), 0);
    for _ in 0..EVENTS_PER_WALK {
        let node = rng.random_range(0..votors.len());
        deliver_something(world, rng, &state, certificates, &mut votors[node]);
        for vote in world.drain(&mut votors[node], true) {
            let allowed = steps.next_votes(&state, certificates, node);
            assert!(vote & allowed != 0, "seed {seed}: the model misses {:?}", world.votes_in(vote).next());
            state[node] |= vote;
            certificates = steps.certificates(&state, true);
        }
    }
    state
}

fn deliver_something(
    world: &World,
    rng: &mut ChaCha8Rng,
    state: &State,
    certificates: Bits,
    votor: &mut Votor,
) {
    match rng.random_range(0..10) {
        0..3 => {
            // Timeouts are rare, or few walks would see a block notarized.
            let event = Event::all(world).choose(rng).expect("there are events");
            if matches!(event, Event::Block(_)) || rng.random_ratio(1, 6) {
                event.happen(world, votor);
            }
        }
        3 => show_certificates(world, votor, members(certificates).choose(rng).map_or(0, |k| 1 << k)),
        _ => {
            let voter = rng.random_range(0..=world.liar());
            let votes = if voter == world.liar() { world.votes_where(|_| true) } else { state[voter] };
            if let Some(vote) = world.votes_in(votes).choose(rng) {
                votor.on_vote(voter as ValidatorId, sign(vote));
            }
        }
    }
}
