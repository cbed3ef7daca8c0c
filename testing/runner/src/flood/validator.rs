//! A validator that sends every kind of message to all, again and again.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewater_chain::{
    AccountKey, BlockId, Chain, Hash, Header, Payment, Reference, Signer, ValidatorId, Vote,
};
use tidewater_rotor::{BlockReply, BlockRequest, PieceRequest, PieceSet};
use tidewater_validator::{
    Ask, Command, Event, Hello, LoggedVotes, Machine, Message, Note, Phase, Recipients,
    TRANSFERS_PER_MESSAGE, Time, Validator, Welcome,
};

/// The pause between rounds, in which the validator inside does its duties. The send queue drops what it has no room for.
const PAUSE: Duration = Duration::from_micros(200);

/// Wraps a validator. One with an even number forges nothing, so that its victims keep listening. One with an odd number
/// also changes a byte in its messages.
pub(crate) struct Flooder {
    inner: Box<dyn Machine>,
    signer: Arc<dyn Signer>,
    chain_id: Hash,
    /// The honest validators.
    peers: Arc<[ValidatorId]>,
    penniless: AccountKey,
    /// The last message of each kind that it was sent. So pieces and certificates are genuine, and no kind is left out.
    overheard: HashMap<Discriminant<Message>, Message>,
    next_round: Time,
}

impl Flooder {
    pub(crate) fn new(
        inner: Box<dyn Machine>,
        signer: Arc<dyn Signer>,
        chain: &Chain,
        liars: &[ValidatorId],
    ) -> Self {
        Self {
            inner,
            signer,
            chain_id: chain.id(),
            peers: chain.genesis_committee().ids().filter(|id| !liars.contains(id)).collect(),
            penniless: AccountKey::from_seed(&rand::random()),
            overheard: HashMap::new(),
            next_round: Time::MAX,
        }
    }

    /// Messages that have never been sent before, about slots both near and far.
    fn invent(&self, tip: &Header) -> Vec<Message> {
        let rng = &mut rand::rng();
        let reach = 1 << rng.random_range(1..32);
        let slot = (tip.slot + rng.random_range(0..reach)).saturating_sub(reach / 4);
        let (block, sender) = (BlockId { slot, hash: Hash(rng.random()) }, self.penniless.address());
        let votes = [
            Vote::Notar(block),
            Vote::NotarFallback(block),
            Vote::Skip(slot),
            Vote::SkipFallback(slot),
            Vote::Final(slot),
        ];
        let vote = self.signer.sign_vote(votes[rng.random_range(0..votes.len())]);
        let payment =
            |reference| Payment { sender, receiver: sender, amount: 1, reference, expires: tip.height + 100 };
        let transfers = (0..TRANSFERS_PER_MESSAGE)
            .map(|_| self.penniless.sign(&self.chain_id, payment(Reference(rand::random()))));
        let segment = BlockRequest::Segment { block: tip.id(&self.chain_id), segment: 0, chunks: u32::MAX };
        let volume = rng.random_range(0..=tip.height) >> rng.random_range(0..8);
        vec![
            Message::Archive(tidewater_liars::about_gifts(rng, volume)),
            Message::Votes(vec![vote]),
            Message::Ask(Ask { finalized: 0, from: slot, held: Vec::new() }),
            Message::Hello(Box::new(Hello {
                nonce: rng.random(),
                finalized: 0,
                certified: 0,
                log: Some(LoggedVotes::new(0, &[])),
            })),
            Message::Welcome(Box::new(Welcome {
                nonce: rng.random(),
                finalized: slot,
                certified: slot,
                voted: u64::MAX,
                voting: true,
                forgotten: None,
            })),
            Message::Ping(rng.random()),
            Message::Pong { stamp: rng.random(), banned: true, voting: true },
            Message::Forward { number: rng.random(), transfers: transfers.collect() },
            Message::Taken { numbers: vec![rng.random()..=rng.random()], queue_ms: 0 },
            Message::WantPieces(PieceRequest { slot, slice: 0, held: PieceSet::default() }),
            Message::WantBlock(BlockRequest::Header(block)),
            Message::WantBlock(segment),
            Message::WantFinality(rng.random_range(0..=tip.height)),
            Message::Block(BlockReply::Header(Header { slot, ..*tip })),
        ]
    }

    fn round(&self) -> impl Iterator<Item = Message> {
        let validator = self.inner.validator();
        let forges = validator.id() % 2 == 1;
        // Another's votes and words would be forgeries on our link.
        let replays = self
            .overheard
            .values()
            .filter(move |message| forges || !matches!(message, Message::Votes(_) | Message::Witnessed(..)));
        let carried = replays.clone().flat_map(|message| match message {
            Message::Piece(piece) => vec![Message::RepairedPiece(piece.clone())],
            Message::Witnessed(seal, _) | Message::Words(seal, _) => {
                let word = Message::word(&self.chain_id, **seal, &*self.signer);
                vec![Message::Seal(seal.clone()), word, Message::SpeakUp(seal.header.slot)]
            }
            _ => Vec::new(),
        });
        let messages =
            self.invent(validator.ledger().tip()).into_iter().chain(replays.cloned()).chain(carried);
        messages.map(move |message| if forges { garble(message) } else { message })
    }
}

fn garble(message: Message) -> Message {
    let mut bytes = message.encode().to_vec();
    let place = rand::random_range(0..bytes.len());
    bytes[place] = rand::random();
    Message::decode(bytes.into()).unwrap_or(message)
}

impl Machine for Flooder {
    fn handle(&mut self, now: Time, event: Event, out: &mut Vec<Command>) {
        if let Event::Message { from, message } = &event
            && self.peers.contains(from)
        {
            self.overheard.insert(discriminant(message), message.clone());
        }
        let is_due = matches!(event, Event::Tick) && now >= self.next_round;
        self.inner.handle(now, event, out);
        // Its own flood would crowd out the greetings that it needs first.
        if out.iter().any(|command| matches!(command, Command::Note(Note::Phase(Phase::Voting)))) {
            self.next_round = now;
        }
        if is_due {
            self.next_round = now + PAUSE;
            // Runs of eight leave in one system call.
            out.extend(self.round().map(|message| Command::Send {
                to: Recipients::Many(self.peers.clone()),
                priority: message.priority(),
                messages: vec![message; 8],
            }));
        }
    }

    fn deadline(&self) -> Time {
        self.next_round.min(self.inner.deadline())
    }

    fn validator(&self) -> &Validator {
        self.inner.validator()
    }
}
