//! A restart takes the blocks that the log gives back for checked, so none may get there sooner. A lying leader has all
//! fetch a block with a forged transfer, and two fifths of the stake then restart.
//!
//! Its own vote is enough to have the block fetched, once a standstill has made timeouts grow.

use tidewater_chain::{Batch, Block, Body, Header, Payment, Reference, Transfer, Vote, Window};
use tidewater_rotor::{Basis, CodedSlice, Contents, Packer, Redundancy};
use tidewater_scenario::lie::Lie;
use tidewater_validator::{Command, Event, Message, Priority, Recipients, SealedHeader};

use super::{script, status};
use crate::cluster::Cluster;
use crate::crypto::sign_payment;
use crate::faults::Fault;
use crate::host::Input;
use crate::plan::Plan;
use crate::world::{Happening, World};
use crate::{HostId, MS, SECOND};

/// The liar, two who restart, and one who stays to bear witness.
const STAKES: [u64; 4] = [19, 21, 21, 39];
const RESTARTED: [HostId; 2] = [1, 2];

/// The liar wastes the window before this one too, for timeouts grow only once one has passed.
const STRUCK: Window = Window(3);

fn tell_all(world: &mut World, message: &Message) {
    for host in 1..STAKES.len() {
        let event = Event::Message { from: 0, message: message.clone() };
        world.agenda.add(world.now, Happening::Input(host, None, Input::Event(Box::new(event))));
    }
}

/// The liar's first block, which pays out of an account whose owner has signed for another amount.
fn forge(cluster: &Cluster) -> Block {
    let [sender, receiver] = [0, 1].map(|account| cluster.allocations[account].address);
    let payment = Payment { sender, receiver, amount: 1, reference: Reference([0; 16]), expires: 100 };
    let forged = Transfer { payment: Payment { amount: 1_000, ..payment }, ..sign_payment(payment) };
    let body = Body::from(&Batch::new(&cluster.chain.id(), vec![forged]));
    Block::seal(&cluster.chain.id(), STRUCK.first(), &Header::GENESIS, 1, body)
}

/// Says whether the block was fetched, which takes timeouts that have grown.
fn attack(plan: &Plan, restarted: &[HostId]) -> bool {
    let cluster = Cluster::new(plan);
    let (mut world, block) = (World::new(plan, &cluster, false), forge(&cluster));
    let run_for = |world: &mut World, time| {
        assert_eq!(world.run_until(world.now + time), Ok(()), "seed {}", plan.seed);
    };
    run_for(&mut world, 200 * MS);
    let served = block.clone();
    let serve = move |_, _: &_, event: &Event, out: &mut Vec<Command>| {
        if let Event::Message { from, message: Message::WantBlock(request) } = event {
            let messages = request.answer(&served).into_iter().map(Message::Block).collect();
            out.push(Command::Send { to: Recipients::One(*from), priority: Priority::Urgent, messages });
        }
    };
    let say_little = |_, _: &_, message| match message {
        Message::Hello(_) | Message::Welcome(_) => Some(message),
        _ => Some(Message::Ready),
    };
    script(&mut world, 0, Box::new(say_little), Box::new(serve));

    world.network.weather.censored = Some(|_, it| !matches!(it, Message::Ready));
    run_for(&mut world, 11 * SECOND);
    world.network.weather.censored = None;
    while (1..STAKES.len()).any(|host| status(&world, host).window < STRUCK) {
        run_for(&mut world, MS);
    }

    // A slice now and then keeps them waiting, until the slot is overdue and they fetch what its leader has voted for.
    let (id, signer) = (block.id(), cluster.signer(0));
    let vote = Message::Votes([Vote::Notar(id), Vote::Final(id.slot)].map(|it| signer.sign_vote(it)).into());
    tell_all(&mut world, &vote);
    for index in 0..2 {
        let payload = Contents::payload(Basis::Unknown, 0, Packer::new(0));
        let coded = CodedSlice::encode(id.slot, index, false, payload, Redundancy::MOST, &*signer);
        tell_all(&mut world, &Message::Piece(Box::new(coded.piece(0))));
        run_for(&mut world, 410 * MS);
    }
    let has_fetched = |host: &HostId| world.hosts[*host].validator().unwrap().held_block(id).is_some();
    if !RESTARTED.iter().all(has_fetched) {
        return false;
    }

    for &host in restarted {
        // Its process is killed, which loses no write.
        let synced =
            Input::Synced { entries: world.hosts[host].disk.len(), then: Box::new(Event::Synced(0)) };
        assert_eq!(world.deliver(host, synced).and_then(|()| world.crash(host)), Ok(()));
        // One that resumes mostly votes to skip this window, so the outcome alone does not show what its log holds.
        let logged = world.hosts[host].disk.recover().blocks;
        assert!(logged.iter().all(|it| it.id() != id), "seed {}: {host} has logged it", plan.seed);
        world.agenda.add(world.now, Happening::Fault(Fault::Restart(host, None)));
    }
    run_for(&mut world, 60 * MS);
    tell_all(
        &mut world,
        &Message::word(&cluster.chain.id(), SealedHeader::new(id, *block.header(), &*signer), &*signer),
    );
    tell_all(&mut world, &vote);
    run_for(&mut world, 8 * SECOND);
    assert!(status(&world, 3).finalized_slot > id.slot, "seed {}", plan.seed);
    true
}

fn assert_not_paid(restarted: &[HostId]) {
    let plan = |seed| Plan {
        lie: Some(Lie::WithholdRepair),
        byzantine: vec![0],
        diameter: 10 * MS,
        transfers_per_s: 0,
        heal_at: 20 * SECOND,
        ..Plan::calm(seed, STAKES.to_vec())
    };
    let leads_twice = |plan: &Plan| {
        let chain = Cluster::new(plan).chain;
        [1, 2, 3].map(|window| chain.leader(Window(window).first()) == 0) == [false, true, true]
    };
    let strikes = (0..).map(plan).filter(leads_twice).take(20).filter(|plan| attack(plan, restarted));
    assert!(strikes.count() >= 3);
}

#[test]
fn a_fetched_block_with_a_forged_transfer_gets_no_vote() {
    assert_not_paid(&[]);
}

#[test]
fn nor_does_it_after_a_restart() {
    assert_not_paid(&RESTARTED);
}
