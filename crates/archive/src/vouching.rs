//! Ties the blocks below a lost volume to the present. No headers lead across it, so that takes the present committee's word.
//!
//! One peer's path to a root of history is enough, and those of the blocks on both sides of a gap prove all others outside it. But no root may
//! cover them. A fifth of the stake that has tied a block, and knows of the same retirements as we, includes an honest member that is not
//! misled. Where all have leapt since the loss, nobody has. Then it takes 60% with that block in their files, so retired keys must have misled over 40% of the stake, besides the liars.

use std::collections::BTreeMap;
use std::task;

use tidewater_chain::{Hash, Height, HistoryPath, Stake, ValidatorId, quorum};
use tidewater_rotor::Time;

use crate::context::{Context, held_hash};
use crate::label::{Flaw, Label};
use crate::library::Library;
use crate::policy::{ANSWERING_PERCENT, LINGER};
use crate::poll::{Poll, percent};
use crate::shelf::Shelf;
use crate::{Message, Testimony};

/// What we can say of the block at `height`.
pub(crate) fn testimony(cx: &mut Context, shelf: &mut Shelf, height: Height) -> Option<Testimony> {
    ((1..=cx.disk.tip()).contains(&height) && !cx.disk.may_be_misled()).then_some(())?;
    let (chain_id, volume) = (cx.terms.chain.id(), cx.terms.volume_of(height));
    let hash_in = |label: &Label| {
        let header = label.catalogue.manifest.headers.iter().find(|it| it.height == height)?;
        Some(header.id(&chain_id).hash)
    };
    let tied = held_hash(&chain_id, cx.disk, height).or_else(|| hash_in(&shelf.share(cx, volume)?.label));
    tied.map(Testimony::Tied).or_else(|| {
        matches!(Label::read(cx.terms, cx.disk, volume), Err(Flaw::Untied)).then_some(())?;
        hash_in(&Label::read_as_written(cx.terms, cx.disk, volume).ok()?).map(Testimony::Untied)
    })
}

/// The highest block up to `top` at which a file or a stretch of our log ends.
fn candidate(cx: &Context, top: Height) -> Option<Height> {
    let filed = cx.terms.heights(cx.terms.volume_of(top + 1)).start() - 1;
    let logged = cx.disk.left_behind().into_iter().map(|it| it.end - 1).filter(|&it| it <= top);
    logged.chain([filed]).max().filter(|&it| it > 0)
}

/// Asks all for one block's hash.
struct Hearing {
    height: Height,
    poll: Poll<Option<Testimony>>,
    /// The hash that a path has proven.
    proven: Option<Hash>,
    used_at: Time,
}

impl Hearing {
    fn new(now: Time, height: Height) -> Self {
        Self { height, poll: Poll::default(), proven: None, used_at: now }
    }

    /// It is ready with none once most have answered in vain.
    fn verdict(&mut self, cx: &mut Context, shelf: &mut Shelf) -> task::Poll<Option<Hash>> {
        let committee = &cx.terms.chain.begun().committee;
        self.used_at = cx.now;
        self.poll.call(cx, committee.ids(), &Message::WhichBlock(self.height));
        let me = cx.terms.me;
        let backed = |own: Option<Testimony>, counts: fn(Testimony) -> Option<Hash>, least| {
            let mut tally = BTreeMap::<Hash, Stake>::new();
            for (member, said) in self.poll.answers().chain([(me, &own)]) {
                said.and_then(counts).inspect(|&it| *tally.entry(it).or_default() += committee.stake(member));
            }
            tally.into_iter().find(|it| committee.reaches(it.1, least)).map(|it| it.0)
        };
        // Our own tie may rest on an earlier hearing, which this one is to check.
        if let Some(hash) = self.proven.or_else(|| backed(None, Testimony::tied, quorum::SOME_HONEST)) {
            return task::Poll::Ready(Some(hash));
        }
        let heard = percent(committee, self.poll.answers().map(|it| it.0).chain([me]));
        if !self.poll.has_waited(cx.now) || heard < ANSWERING_PERCENT {
            return task::Poll::Pending;
        }
        let own = testimony(cx, shelf, self.height);
        task::Poll::Ready(backed(own, |it| Some(it.hash()), quorum::CERTIFICATE))
    }
}

#[derive(Default)]
pub(crate) struct Voucher {
    hearing: Option<Hearing>,
    /// The block above the gap, until its path has come, and the asking for that.
    above: Option<(Height, Poll<()>)>,
}

impl Voucher {
    pub(crate) fn on_testimony(&mut self, from: ValidatorId, height: Height, said: Option<Testimony>) {
        self.hearing.iter_mut().filter(|it| it.height == height).for_each(|it| it.poll.on_answer(from, said));
    }

    /// It takes one true path for each block that has been asked about.
    pub(crate) fn on_path(&mut self, cx: &mut Context, height: Height, path: &HistoryPath) {
        let chain = &cx.terms.chain;
        let is_true = || !cx.disk.may_be_misled() && path.verify(chain, height).is_ok();
        let hearing = self.hearing.as_mut().filter(|it| it.height == height && it.proven.is_none());
        if let Some(hearing) = hearing.filter(|_| is_true()) {
            hearing.proven = Some(path.block.hash);
        } else if self.above.take_if(|it| it.0 == height && is_true()).is_none() {
            return;
        }
        cx.disk.keep_history_path(height, path);
    }

    /// See [`crate::Archivist::vouched_below`].
    pub(crate) fn search(
        &mut self,
        cx: &mut Context,
        library: &mut Library,
        gap: Height,
    ) -> task::Poll<Option<(Height, Hash)>> {
        self.hearing.take_if(|it| cx.now >= it.used_at + LINGER);
        if cx.outlook.is_swamped || cx.disk.may_be_misled() {
            return task::Poll::Pending;
        }
        let Some(hearing) = &mut self.hearing else {
            let is_lost = |height| library.roll(cx, cx.terms.volume_of(height)).shows_loss(cx);
            let is_lost = [gap, gap + 1].map(is_lost).contains(&true);
            if !is_lost {
                return task::Poll::Pending;
            }
            self.above = cx.terms.chain.history_root_over(gap + 1).map(|_| (gap + 1, Poll::default()));
            // No hearing follows if the first volume is the lost one.
            Self::ask_above(&mut self.above, cx);
            return self.go_down_from(cx, gap);
        };
        Self::ask_above(&mut self.above, cx);
        let height = hearing.height;
        let Some(hash) = task::ready!(hearing.verdict(cx, &mut library.shelf)) else {
            return self.go_down_from(cx, height - 1);
        };
        self.hearing = None;
        task::Poll::Ready(Some((height, hash)))
    }

    fn ask_above(above: &mut Option<(Height, Poll<()>)>, cx: &mut Context) {
        if let Some((height, poll)) = above {
            poll.call(cx, cx.terms.chain.begun().committee.ids(), &Message::WhichBlock(*height));
        }
    }

    fn go_down_from(&mut self, cx: &Context, top: Height) -> task::Poll<Option<(Height, Hash)>> {
        self.hearing = candidate(cx, top).map(|it| Hearing::new(cx.now, it));
        if self.hearing.is_some() { task::Poll::Pending } else { task::Poll::Ready(None) }
    }
}
