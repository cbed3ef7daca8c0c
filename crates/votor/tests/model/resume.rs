//! The whole way from a start to a first vote, in two epochs of whole windows: fences, resuming from a log, and the boundary.
//!
//! Any validator may be killed or rebooted at any time, and some may come back on an old or an empty disk, or fail to read it.
//! Those may also leap over the boundary. A validator resumes once
//! 60% has answered and nothing is becoming final. The liar and the network can bring both about at will, so here it may resume at
//! any time. As in [`crate::fence`], everyone votes as far ahead as it may, and the liar signs everything and answers "genesis".

use foldhash::HashSet;
use tidewater_chain::{Stake, quorum};

use self::Violation::{CannotResume, MissesTheEpoch, VotesTwice};

/// Those of the second epoch are numbered from just after [`SECOND_EPOCH`].
type Window = u8;
const SECOND_EPOCH: Window = 100;

fn epoch(window: Window) -> usize {
    usize::from(window >= SECOND_EPOCH)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Life {
    Starting { fence: Option<Window> },
    Voting { from: Window },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Disk {
    /// By its anchor, or by an operator who tells the truth.
    Vouched,
    /// It is current, but its anchor is gone.
    Rebooted,
    /// It is old or empty, and looks just as if it had been rebooted.
    Restored,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Node {
    life: Life,
    disk: Disk,
    /// From where its log claims to be complete.
    complete_from: Option<Window>,
    /// The answers that set that fence showed that it had signed nothing in the second epoch.
    is_lasting: bool,
    /// Its start could not read all of that, and it has passed no fence since.
    is_unread: bool,
    /// The highest certificate in its log. The proof of the first epoch's end counts as one for [`SECOND_EPOCH`].
    certified: Window,
    /// The first epoch is known to last so long. One that has leapt over its end has only a bound.
    lasts_until: Window,
    /// For each epoch, the last window in which any of its lives has voted, and the last with a vote that its log lacks.
    voted: [Window; 2],
    lost: [Window; 2],
}

/// Each leaves out one part of the rule.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    ResumesOnAnswersAlone,
    FenceVouchesForTheLogBeforeIt,
    CrossingVouchesForTheLog,
    CrossingKeepsTheFence,
    VotesOnFromASuffixFence,
    ResumesFromASuffixFence,
    CountsAnswersOfStarters,
    PassesASuffixFenceWithALog,
    PassesASuffixFenceAfterAFailedRead,
    LeapWritesDownAFailedRead,
    LeapForgetsHowFarItHadCome,
    CrossesThoughTheBoundaryHadVotes,
    CrossesOnlyWithALog,
    LaterFenceLastsToo,
    KillForgetsThatAFenceLasts,
}

#[derive(Debug, PartialEq, Eq)]
enum Violation {
    /// A validator may vote in a window of which it has forgotten a vote.
    VotesTwice,
    /// One that has never lost a vote could not resume in the second epoch. A restart of all would then halt the chain for good.
    CannotResume,
    /// One that had its answers well before the boundary does not vote in the second epoch, which may never move without it.
    MissesTheEpoch,
}

/// Stakes are in percent, and the liar has what the honest leave.
#[derive(Clone, Copy)]
struct Model {
    honest: [Stake; 3],
    /// The first so many restart, and lose their disks, again and again. A restart of another would only withhold its answer.
    failing: usize,
    /// Whether they also have starts that cannot read the log.
    reads_fail: bool,
    /// How many windows a validator may skip ahead.
    ahead: Window,
    flaw: Option<Flaw>,
}

impl Model {
    fn margin(self) -> Window {
        2 * self.ahead + 3
    }

    /// The boundary block's window. A fence can be passed on either side of it.
    fn boundary(self) -> Window {
        self.margin() + 1
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Visits every reachable state, or stops at the first violation that is `sought`.
    fn search(self, sought: &[Violation]) -> Result<(), Violation> {
        let after_init = Node {
            life: Life::Starting { fence: None },
            disk: Disk::Vouched,
            complete_from: Some(1),
            is_lasting: false,
            is_unread: false,
            certified: 0,
            lasts_until: self.boundary(),
            voted: [0; 2],
            lost: [0; 2],
        };
        let (mut seen, mut stack) = (HashSet::default(), vec![[self.resume(after_init, 1); 3]]);
        while let Some(nodes) = stack.pop() {
            for (k, &node) in nodes.iter().enumerate() {
                self.judge(node).filter(|it| sought.contains(it)).map_or(Ok(()), Err)?;
                let faults = if k < self.failing { faults(self, node) } else { Vec::new() };
                for step in self.steps(&nodes, node, k < self.failing).into_iter().chain(faults) {
                    let mut next = nodes;
                    next[k] = step;
                    stack.extend(seen.insert(next).then_some(next));
                }
            }
        }
        println!("{:?}: {} states", self.honest, seen.len());
        let has_returned = |it: &Node| it.lost[1] > 0 && it.voted[1] > it.lost[1];
        assert!(seen.iter().flatten().any(has_returned), "nobody has come back in the second epoch");
        Ok(())
    }

    fn judge(self, node: Node) -> Option<Violation> {
        match node.life {
            Life::Voting { from } if from <= node.lost[epoch(node.certified)] => Some(VotesTwice),
            _ if node.lost == [0; 2] && node.disk != Disk::Restored && self.log_in(node, 1).is_none() => {
                Some(CannotResume)
            }
            Life::Starting { fence: Some(fence) } if fence == self.margin() => matches!(
                self.cross(Node { lasts_until: self.boundary(), ..node }).life,
                Life::Starting { .. }
            )
            .then_some(MissesTheEpoch),
            _ => None,
        }
    }

    /// From where the log of `node` claims to have all its votes in an epoch.
    fn log_in(self, node: Node, number: usize) -> Option<Window> {
        node.complete_from
            .filter(|&from| epoch(from) >= number || from <= node.lasts_until || node.is_lasting)
    }

    /// Those who gave `node` its `fence` had voted for no block beyond the window after their last certificate.
    fn stopped_before_the_end(self, node: Node, fence: Window) -> bool {
        fence - self.margin() + Window::from(!self.has(Flaw::CrossesThoughTheBoundaryHadVotes))
            < node.lasts_until
    }

    fn is_quorum(self, nodes: &[Node; 3], counts: impl Fn(&Node) -> bool) -> bool {
        let left_out = nodes.iter().zip(self.honest).filter(|(it, _)| !counts(it)).map(|(_, stake)| stake);
        100 - left_out.sum::<Stake>() >= quorum::CERTIFICATE
    }

    /// The windows of the epoch that `node` is in.
    fn windows(self, node: Node) -> std::ops::RangeInclusive<Window> {
        match epoch(node.certified) {
            0 => 0..=self.boundary() + self.margin(),
            _ => SECOND_EPOCH..=SECOND_EPOCH + self.margin() + 1,
        }
    }

    /// The fence if the `asker` hears only those who know least.
    fn lowest_fence(self, nodes: &[Node; 3], asker: Node) -> Option<Window> {
        let counts = |it: &Node| {
            (matches!(it.life, Life::Voting { .. }) || self.has(Flaw::CountsAnswersOfStarters))
                && epoch(it.certified) == epoch(asker.certified)
        };
        let is_enough = |&window: &Window| self.is_quorum(nodes, |it| counts(it) && it.certified <= window);
        self.windows(asker).find(is_enough).map(|window| window + self.margin())
    }

    /// `node` once it has logged a certificate, and cast every vote that this allows.
    fn vote(self, mut node: Node, from: Window, certified: Window) -> Node {
        let voted = &mut node.voted[epoch(certified)];
        *voted = (certified + self.ahead + 1).max(*voted);
        Node { life: Life::Voting { from }, disk: Disk::Vouched, certified, ..node }
    }

    /// `node` once it votes on the word of a log that is complete `from` there.
    fn resume(self, node: Node, from: Window) -> Node {
        let from = from.max(self.windows(node).start() + 1);
        let is_lasting = node.is_lasting && node.complete_from == Some(from);
        self.vote(Node { complete_from: Some(from), is_lasting, ..node }, from, node.certified)
    }

    fn steps(self, nodes: &[Node; 3], node: Node, leaps: bool) -> Vec<Node> {
        let number = epoch(node.certified);
        let is_certified = |&window: &Window| self.is_quorum(nodes, |it| it.voted[number] >= window);
        let highest = self.windows(node).rfind(is_certified).unwrap_or(0);
        // Votes to skip ahead make nothing final.
        let has_ended = number == 0 && highest >= self.boundary() + self.ahead;
        let mut next =
            Vec::from_iter(has_ended.then(|| self.cross(Node { lasts_until: self.boundary(), ..node })));
        let reached = if self.has(Flaw::LeapForgetsHowFarItHadCome) { 0 } else { node.certified };
        next.extend(
            (has_ended && leaps)
                .then(|| self.cross(Node { lasts_until: self.boundary().min(reached + 1), ..node })),
        );
        let fence = match node.life {
            Life::Starting { fence } => fence,
            Life::Voting { from } => {
                next.extend((node.certified + 1..=highest).map(|it| self.vote(node, from, it)));
                return next;
            }
        };
        let log = self.log_in(node, if self.has(Flaw::ResumesFromASuffixFence) { 0 } else { number });
        let trusted_unless =
            |flaw| log.filter(|_| !node.is_unread && (node.disk == Disk::Vouched || self.has(flaw)));
        next.extend(trusted_unless(Flaw::ResumesOnAnswersAlone).map(|from| self.resume(node, from)));
        next.extend((node.disk == Disk::Rebooted).then_some(Node { disk: Disk::Vouched, ..node }));
        next.push(Node { life: Life::Starting { fence: fence.or(self.lowest_fence(nodes, node)) }, ..node });
        if node.is_unread && self.has(Flaw::LeapWritesDownAFailedRead) {
            next.push(Node { complete_from: None, ..node });
        }
        let is_careless = self.has(Flaw::PassesASuffixFenceWithALog)
            || (node.is_unread && self.has(Flaw::PassesASuffixFenceAfterAFailedRead));
        let is_lasting =
            fence.is_some_and(|it| it > node.lasts_until && self.stopped_before_the_end(node, it));
        let keeps_log = log.is_some() && number == 0 && !is_careless && !is_lasting;
        if let Some(fence) = fence.filter(|&it| it <= highest + 1 && !(keeps_log && it > node.lasts_until)) {
            // A trusted log stays complete from where it was only if the next epoch is known, which it may or may not be.
            for complete_from in [trusted_unless(Flaw::FenceVouchesForTheLogBeforeIt), Some(fence)] {
                let is_lasting = match complete_from.filter(|&it| it != fence) {
                    Some(_) => node.is_lasting,
                    None => is_lasting || (node.is_lasting && self.has(Flaw::LaterFenceLastsToo)),
                };
                let node = Node {
                    complete_from: complete_from.or(Some(fence)),
                    is_lasting,
                    is_unread: false,
                    ..node
                };
                next.push(self.vote(node, fence, node.certified.max(fence - 1)));
            }
        }
        next
    }

    /// `node` once it has the proof of the first epoch's end.
    fn cross(self, node: Node) -> Node {
        let crossed = Node { certified: SECOND_EPOCH, life: Life::Starting { fence: None }, ..node };
        match node.life {
            Life::Voting { .. } => {
                let log = self.log_in(node, usize::from(!self.has(Flaw::VotesOnFromASuffixFence)));
                log.map_or(crossed, |from| self.resume(crossed, from))
            }
            Life::Starting { fence: Some(fence) }
                if self.stopped_before_the_end(node, fence)
                    && (node.complete_from.is_some() || !self.has(Flaw::CrossesOnlyWithALog)) =>
            {
                self.resume(Node { is_unread: false, ..crossed }, 0)
            }
            life if self.has(Flaw::CrossingKeepsTheFence) => Node { life, ..crossed },
            _ if self.has(Flaw::CrossingVouchesForTheLog) && node.lost != [0; 2] => {
                Node { disk: Disk::Vouched, ..crossed }
            }
            _ => crossed,
        }
    }
}

/// A kill, a failed read, a reboot, and the worst disks: an empty one, one fresh from `init`, and one that lacks only its votes.
fn faults(model: Model, node: Node) -> Vec<Node> {
    let is_lasting = node.is_lasting && !model.has(Flaw::KillForgetsThatAFenceLasts);
    let killed = Node { life: Life::Starting { fence: None }, is_lasting, is_unread: false, ..node };
    let restored = Node { disk: Disk::Restored, lost: node.voted, ..killed };
    vec![
        killed,
        Node { is_unread: model.reads_fail, ..killed },
        Node { disk: if node.disk == Disk::Vouched { Disk::Rebooted } else { node.disk }, ..killed },
        Node {
            complete_from: None,
            is_lasting: model.has(Flaw::LaterFenceLastsToo),
            certified: 0,
            ..restored
        },
        Node { complete_from: Some(1), is_lasting: false, certified: 0, ..restored },
        restored,
    ]
}

const SMALL: Model = Model { honest: [2, 39, 40], failing: 1, reads_fail: false, ahead: 0, flaw: None };

#[test]
fn nobody_votes_twice_and_every_intact_log_resumes_across_restarts_and_a_boundary() {
    // Any two make a quorum with the liar, or the last does alone.
    for honest in [[2, 39, 40], [20, 20, 41]] {
        assert_eq!(
            Model { honest, ..SMALL }.search(&[VotesTwice, CannotResume, MissesTheEpoch]),
            Ok(()),
            "{honest:?}"
        );
    }
}

#[test]
#[ignore = "takes minutes, in a release build"]
fn the_resume_rule_holds_with_skipping_ahead_and_with_two_validators_that_fail() {
    assert_eq!(Model { ahead: 1, ..SMALL }.search(&[VotesTwice, CannotResume]), Ok(()));
    assert_eq!(
        Model { honest: [20, 21, 40], failing: 2, ..SMALL }.search(&[VotesTwice, CannotResume]),
        Ok(())
    );
}

#[test]
fn a_validator_votes_twice_without_any_one_part_of_the_resume_rule() {
    use Flaw::*;
    for flaw in [
        ResumesOnAnswersAlone,
        FenceVouchesForTheLogBeforeIt,
        CrossingVouchesForTheLog,
        CrossingKeepsTheFence,
        VotesOnFromASuffixFence,
        ResumesFromASuffixFence,
        CountsAnswersOfStarters,
        CrossesThoughTheBoundaryHadVotes,
        LaterFenceLastsToo,
    ] {
        assert_eq!(Model { flaw: Some(flaw), ..SMALL }.search(&[VotesTwice]), Err(VotesTwice), "{flaw:?}");
    }
}

#[test]
fn an_intact_log_cannot_resume_once_it_has_passed_a_fence_among_the_suffix_blocks() {
    let flaw = Some(Flaw::PassesASuffixFenceWithALog);
    assert_eq!(Model { flaw, ..SMALL }.search(&[CannotResume]), Err(CannotResume));
}

#[test]
fn an_intact_log_cannot_resume_if_it_does_not_record_that_its_fence_lasts() {
    let flaw = Some(Flaw::KillForgetsThatAFenceLasts);
    assert_eq!(Model { flaw, ..SMALL }.search(&[CannotResume]), Err(CannotResume));
}

#[test]
fn an_empty_disk_misses_the_next_epoch_if_only_a_log_may_cross_on_answers() {
    let flaw = Some(Flaw::CrossesOnlyWithALog);
    assert_eq!(Model { flaw, ..SMALL }.search(&[MissesTheEpoch]), Err(MissesTheEpoch));
}

#[test]
fn an_intact_log_cannot_resume_if_a_leap_forgets_how_far_it_had_come() {
    let flaw = Some(Flaw::LeapForgetsHowFarItHadCome);
    assert_eq!(Model { flaw, ..SMALL }.search(&[CannotResume]), Err(CannotResume));
}

#[test]
fn an_intact_log_resumes_after_a_failed_read_unless_that_is_taken_for_its_loss() {
    let model = Model { honest: [20, 20, 41], reads_fail: true, ..SMALL };
    assert_eq!(model.search(&[VotesTwice, CannotResume]), Ok(()));
    for flaw in [Flaw::PassesASuffixFenceAfterAFailedRead, Flaw::LeapWritesDownAFailedRead] {
        assert_eq!(
            Model { flaw: Some(flaw), ..model }.search(&[CannotResume]),
            Err(CannotResume),
            "{flaw:?}"
        );
    }
}

#[test]
fn the_resume_rule_fails_once_liars_have_a_fifth() {
    assert_eq!(Model { honest: [1, 39, 40], ..SMALL }.search(&[VotesTwice]), Err(VotesTwice));
}
