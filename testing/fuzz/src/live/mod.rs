//! A running chain of four validators, one of which does whatever the script says.
//!
//! The others must not panic, fork, loop, blame each other or send an oversized message. When the script is over, the
//! liar falls silent and the chain must go on.

mod cluster;
pub(crate) mod stamps;

use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::testing::TestNumbering;
use tidewater_chain::{
    Batch, Block, BlockId, Body, Hash, Header, Payment, Reference, Signature, Signer, Slot, Transfer,
    Verifier, Vote, Window,
};
use tidewater_rotor::{
    Basis, BlockReply, BlockRequest, CodedSlice, Contents, Packer, PieceRequest, Redundancy,
};
use tidewater_validator::{Ask, Event, Hello, LoggedVotes, Message, SealedHeader, Welcome};

use self::cluster::Cluster;
use self::stamps::{Checker, LIAR, Stamp, TEST};
use crate::script::Script;

const MAX_STEPS: usize = 128;

/// How long the chain may take to finalize another block, once the liar is silent and everyone hears again.
const RECOVERY_S: u64 = 20;

/// Plays the script.
pub fn run(bytes: &[u8]) -> bool {
    let mut liar = Liar { script: Script(bytes), cluster: Cluster::new(), blocks: Vec::new() };
    // Some scripts begin while the validators are starting, and the rest just before the liar's window.
    if liar.script.below(4) > 0 {
        while liar.cluster.slot() + 1 < Window(1).last() {
            liar.tell(u8::MAX, &Message::Ready);
            liar.cluster.run_for(Duration::from_millis(200));
        }
    }
    for _ in 0..MAX_STEPS {
        if !liar.script.is_over() {
            liar.step();
        }
    }
    let Liar { mut cluster, .. } = liar;
    cluster.deaf = None;
    let slot = cluster.slot();
    let goes_on = (0..RECOVERY_S * 2).any(|_| {
        cluster.run_for(Duration::from_millis(500));
        cluster.slot() > slot
    });
    assert!(goes_on, "the chain is stuck after slot {slot}");
    slot >= Window(1).last()
}

struct Liar<'a> {
    script: Script<'a>,
    cluster: Cluster,
    /// The blocks that it has made.
    blocks: Vec<Block>,
}

impl Liar<'_> {
    fn step(&mut self) {
        let messages = match self.script.below(16) {
            0..=2 => return self.cluster.run_for(Duration::from_millis(self.script.byte().into()) * 2),
            3 => return self.cluster.deaf = Some(self.script.below(8) as u16),
            4 => return self.submit(),
            5..=7 => vec![Message::Votes(vec![Stamp(LIAR).sign_vote(self.vote())])],
            8..=10 => self.slice(),
            11..=12 => self.requests(),
            13 => self.answer(),
            14 if self.script.flag() => self.testify(),
            _ => self.script.recent(&self.cluster.overheard, 256).cloned().into_iter().collect(),
        };
        let (to, tampered) = (self.script.byte(), self.script.below(4 * messages.len()));
        for (place, message) in messages.iter().enumerate() {
            let mut bytes = message.encode().to_vec();
            if place == tampered {
                self.script.tamper(&mut bytes);
            }
            Message::decode(bytes.into()).inspect(|message| self.tell(to, message));
        }
        self.cluster.run_for(Duration::ZERO);
    }

    /// Sends to each validator for which one of two bits of `mask` is set.
    fn tell(&mut self, mask: u8, message: &Message) {
        for to in (0..LIAR).filter(|to| (mask >> (2 * to)) & 3 != 0) {
            self.cluster.post(to, Event::Message { from: LIAR, message: message.clone() });
        }
    }

    /// A client hands in transfers. The API would have turned away forged ones.
    fn submit(&mut self) {
        let (to, batch) = (self.script.below(3) as u16, Arc::new(self.batch()));
        if !Checker.check_transfers(batch.transfers()).contains(&false) {
            self.cluster.post(to, Event::Submit { ticket: 0, batch });
        }
    }

    fn slot(&mut self) -> Slot {
        self.script.near(self.cluster.slot())
    }

    fn header(&mut self) -> Header {
        *self.script.recent(&self.cluster.headers, 3).expect("genesis is there")
    }

    fn block_id(&mut self) -> BlockId {
        let real = self.header().id(&TEST.chain.id());
        match self.script.below(8) {
            0 => BlockId { slot: self.slot(), ..real },
            1 => BlockId { hash: Hash([self.script.byte(); 32]), ..real },
            _ => real,
        }
    }

    fn vote(&mut self) -> Vote {
        match self.script.below(6) {
            0 => Vote::Skip(self.slot()),
            1 => Vote::SkipFallback(self.slot()),
            2 => Vote::Final(self.slot()),
            3 => Vote::NotarFallback(self.block_id()),
            _ => Vote::Notar(self.block_id()),
        }
    }

    fn batch(&mut self) -> Batch {
        let (script, height) = (&mut self.script, self.cluster.chain.len() as u64);
        let count = script.below(3);
        let transfer = |_| {
            let [sender, receiver] = [(); 2].map(|()| TEST.allocations[script.below(4)].address);
            let (amount, expires) = (script.near(2), script.near(height + 3));
            let payment = Payment { sender, receiver, amount, reference: Reference([0; 16]), expires };
            Transfer { payment, signature: Signature([u8::from(script.below(16) == 15); 64]) }
        };
        Batch::new(&TEST.chain.id(), (0..count).map(transfer).collect())
    }

    /// Mostly a block of one slice in the slot after its parent's, sent whole, in part, or for relaying.
    fn slice(&mut self) -> Vec<Message> {
        let (parent, batch) = (self.header(), self.batch());
        let (mut slot, mut index, mut last) = (parent.slot.saturating_add(1), 0, true);
        let named = parent.id(&TEST.chain.id());
        let mut basis = Basis::On(named);
        match self.script.below(8) {
            0 => slot = self.slot(),
            1 => basis = Basis::On(self.block_id()),
            2 | 3 => {
                (index, last) = (self.script.near(1) as u8, self.script.flag());
                basis = [Basis::Unknown, basis, Basis::AloneOn(named)][self.script.below(3)];
            }
            _ => {}
        }
        // A forged piece would end the fun, for its sender is not listened to again.
        if TEST.chain.leader(slot) != LIAR {
            return vec![Message::Ready];
        }
        let block = Block::seal(&TEST.chain.id(), slot, &parent, 1, Body::from(&batch));
        let (seal, mut packer) =
            (SealedHeader::new(block.id(), *block.header(), &Stamp(LIAR)), Packer::new(0));
        batch.transfers().iter().for_each(|transfer| packer.push(transfer, None::<&TestNumbering>));
        self.cluster.headers.push(*block.header());
        self.blocks.push(block);
        let coded = CodedSlice::encode(
            slot,
            index,
            last,
            Contents::payload(basis, 0, packer),
            Redundancy::MOST,
            &Stamp(LIAR),
        );
        let (relayed, count) = (self.script.flag(), if self.script.below(4) == 0 { 5 } else { 9 });
        let pieces = (self.script.below(20)..).take(count).map(|index| Box::new(coded.piece(index)));
        pieces
            .map(
                |piece| {
                    if relayed { Message::Relay { piece, ends_run: false } } else { Message::Piece(piece) }
                },
            )
            .chain(self.script.flag().then_some(Message::word(&TEST.chain.id(), seal, &Stamp(LIAR))))
            .collect()
    }

    /// Shows a seal that it has overheard, speaks for it, or passes its own word off as a sum.
    fn testify(&mut self) -> Vec<Message> {
        let seals = Vec::from_iter(
            self.cluster.overheard.iter().rev().take(256).rev().filter_map(Message::seal).copied(),
        );
        let Some(&seal) = self.script.recent(&seals, 8) else { return vec![Message::Ready] };
        vec![match (self.script.below(8), Message::word(&TEST.chain.id(), seal, &Stamp(LIAR))) {
            (0, Message::Witnessed(seal, signature)) => {
                let signers = TEST.chain.genesis_committee().signers(self.script.below(4) as u16..=LIAR);
                Message::Words(seal, Box::new(tidewater_chain::Aggregate { signers, signature: *signature }))
            }
            (1..4, _) => Message::Seal(Box::new(seal)),
            (_, word) => word,
        }]
    }

    /// One request, and with it the notices that are no more than a slot.
    fn requests(&mut self) -> Vec<Message> {
        let (slot, small) = (self.slot(), self.script.near(0));
        let request = match self.script.below(9) {
            0 => Message::Ask(Ask { finalized: self.slot(), from: slot, held: Vec::new() }),
            1 => Message::WantPieces(PieceRequest { slot, slice: small as u8, held: Default::default() }),
            2 => Message::WantBlock(BlockRequest::Header(self.block_id())),
            3 => Message::WantBlock(BlockRequest::Segment {
                block: self.block_id(),
                segment: (small as u8).into(),
                chunks: !0,
            }),
            4 => Message::WantFinality(slot),
            5 => Message::Forward { number: small as u32, transfers: self.batch().transfers().to_vec() },
            6 => Message::Taken {
                numbers: vec![small as u32..=self.script.byte().into()],
                queue_ms: self.script.below(1 << 16) as u16,
            },
            7 => Message::Pong { stamp: small, banned: small % 2 == 0, voting: small % 3 == 0 },
            _ => {
                let log = Some(LoggedVotes::new(slot, &[self.vote()]));
                Message::Hello(Box::new(Hello { nonce: 0, finalized: small, certified: small, log }))
            }
        };
        let echo = Message::Echo { slot, slice: small as u8 };
        let suspicion =
            Message::suspicion(&TEST.chain.id(), tidewater_chain::Window::of(slot), &TEST.signer(LIAR));
        vec![
            request,
            Message::Returning(slot),
            Message::WantOneRound(slot),
            Message::SpeakUp(slot),
            suspicion,
            echo,
        ]
    }

    /// Answers one of the last hellos or requests for a block.
    fn answer(&mut self) -> Vec<Message> {
        let overheard = self.cluster.overheard.iter();
        let asked: Vec<_> =
            overheard.filter(|it| matches!(it, Message::Hello(_) | Message::WantBlock(_))).collect();
        match self.script.recent(&asked, 4).copied().cloned() {
            Some(Message::Hello(hello)) => {
                let (finalized, certified) = (self.slot(), self.slot());
                vec![Message::Welcome(Box::new(Welcome {
                    nonce: hello.nonce,
                    finalized,
                    certified,
                    voted: certified,
                    voting: true,
                    forgotten: None,
                }))]
            }
            Some(Message::WantBlock(request)) => {
                let mut blocks = self.blocks.iter().chain(self.cluster.chain.values().map(|block| &**block));
                let block = blocks.find(|block| block.id() == request.block());
                let busy = || vec![BlockReply::Busy { block: request.block(), segment: 0 }];
                block
                    .map_or_else(busy, |block| request.answer(block))
                    .into_iter()
                    .map(Message::Block)
                    .collect()
            }
            _ => Vec::new(),
        }
    }
}
