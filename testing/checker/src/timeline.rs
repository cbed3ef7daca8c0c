//! What the faults made of the cluster at each moment, and so which promises of time applied.

use crate::record::{Action, Answer, Disk, Event, Line, Record};

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Life {
    Dead,
    /// Started again, and not yet seen to vote.
    Returning,
    /// Seen to vote, but not yet to serve as well.
    Voting,
    Back,
}

#[derive(Clone, Copy)]
pub(crate) struct Member {
    life: Life,
    paused: bool,
    /// It has said that it trails. See [`Period::excuses`].
    trails: bool,
    /// Its keys have left the committee, so it owes no answers.
    retired: bool,
    /// Whether its log has all its votes, so that it may resume in a stall.
    remembers: bool,
    /// When it was last restarted, and on what disk.
    pub restart: Option<(u64, Disk)>,
}

impl Member {
    pub(crate) fn is_running(&self) -> bool {
        self.life != Life::Dead && !self.paused && !self.retired
    }

    pub(crate) fn is_voting(&self) -> bool {
        matches!(self.life, Life::Voting | Life::Back) && self.is_running()
    }

    pub(crate) fn is_back(&self) -> bool {
        self.life == Life::Back && self.is_running()
    }

    fn is_able(&self) -> bool {
        self.is_running() && self.remembers
    }
}

/// A stretch of time in which nothing changed.
#[derive(Clone, Default)]
pub(crate) struct Period {
    pub from_us: u64,
    /// The epoch whose stakes count. It begins when a watched validator announces the boundary block before it.
    epoch: usize,
    pub members: Vec<Member>,
    pub partitioned: bool,
    /// Partitioned or degraded.
    pub disturbed: bool,
    /// Under 20% lies, the network is healed, and over 60% is able.
    pub live: bool,
    /// Under 20% lies, the network is healed, and at most 20% has crashed.
    pub calm: bool,
    /// Those who trail and those who have crashed are over a fifth together.
    too_many_trail: bool,
}

impl Period {
    /// Whether `validator` may be late, because it trails. It has only its own word for that, so nobody else is excused by it.
    pub(crate) fn excuses(&self, validator: usize) -> bool {
        self.members[validator].trails && !self.too_many_trail
    }

    /// Applies a line of the log, and says whether it changed anything.
    fn apply(&mut self, at_us: u64, line: &Line, record: &Record) -> bool {
        let mut change = |ids: &[usize], edit: &dyn Fn(&mut Member)| {
            ids.iter().for_each(|id| edit(&mut self.members[*id]))
        };
        match line {
            Line::Exit { validator, .. } => change(&[*validator], &|member| member.life = Life::Dead),
            Line::Fault(Action::Kill { validators }) => {
                change(validators, &|member| member.life = Life::Dead)
            }
            Line::Fault(Action::Pause { validators }) => change(validators, &|member| member.paused = true),
            Line::Fault(Action::Resume { validators }) => change(validators, &|member| member.paused = false),
            Line::Fault(Action::Restart { validators, disk }) => change(validators, &|member| {
                let remembers = member.remembers && *disk == Disk::Intact;
                *member = Member {
                    life: Life::Returning,
                    paused: false,
                    trails: false,
                    remembers,
                    restart: Some((at_us, *disk)),
                    ..*member
                };
            }),
            // It has the activation delay to catch up in, so it is no excuse if it does not vote by then.
            Line::Join { validator } => change(&[*validator], &|member| {
                (member.life, member.restart) = (Life::Voting, Some((at_us, Disk::Empty)));
            }),
            Line::Event { validator, event } if record.is_honest(*validator) => {
                let Event::Final { header, .. } = &**event else { return false };
                return self.enter(record.epochs.number_at_height(header.height.saturating_add(1)), record);
            }
            Line::Fault(Action::Partition) => (self.partitioned, self.disturbed) = (true, true),
            Line::Fault(Action::Degrade) => self.disturbed = true,
            Line::Fault(Action::Heal) => (self.partitioned, self.disturbed) = (false, false),
            Line::Request(request) => {
                let member = &mut self.members[request.validator];
                if let Answer::Progress(progress) = &request.answer
                    && progress.trailing == Some(!member.trails)
                {
                    member.trails = !member.trails;
                    return true;
                }
                let life = match &request.answer {
                    Answer::Progress(progress) if !["voting", "following"].contains(&&*progress.phase) => {
                        return false;
                    }
                    Answer::Progress(progress) if progress.is_serving() => Life::Back,
                    Answer::Progress(_) => Life::Voting,
                    _ => return false,
                };
                let fresh = member.restart.is_some_and(|(restart_us, _)| restart_us <= request.sent_us);
                if !fresh || life <= member.life || member.life == Life::Dead {
                    return false;
                }
                (member.life, member.remembers) = (life, true);
            }
            _ => return false,
        }
        true
    }

    /// Moves on to `epoch`, and says whether that is a later one.
    fn enter(&mut self, epoch: usize, record: &Record) -> bool {
        if epoch <= self.epoch {
            return false;
        }
        let known = &record.epochs.known;
        for (id, member) in self.members.iter_mut().enumerate() {
            member.retired = !known[epoch].committee.contains(id)
                && known[..epoch].iter().any(|it| it.committee.contains(id));
        }
        self.epoch = epoch;
        true
    }

    fn weighed(&self, from_us: u64, record: &Record) -> Period {
        let committee = &record.epochs.known[self.epoch].committee;
        let honest = |test: fn(&Member) -> bool| {
            committee.stake_of(|id| record.is_honest(id) && test(&self.members[id]))
        };
        let sound = !self.disturbed && !committee.reaches(committee.stake_of(|id| !record.is_honest(id)), 20);
        let live = sound && committee.exceeds(honest(Member::is_able), 60);
        let calm = sound && !committee.exceeds(honest(|member| !member.is_voting()), 20);
        let too_many_trail = committee.exceeds(honest(|member| member.trails || !member.is_voting()), 20);
        Period { from_us, live, calm, too_many_trail, ..self.clone() }
    }
}

pub(crate) struct Timeline {
    /// In order of time, from 0.
    pub periods: Vec<Period>,
    /// When the load began, and when the first host stopped watching.
    pub start_us: u64,
    pub end_us: u64,
    /// The promised two seconds, which are five slots' time if slots are longer than 400 ms.
    pub limit_us: u64,
}

impl Timeline {
    pub(crate) fn new(record: &Record) -> Timeline {
        let member = Member {
            life: Life::Back,
            paused: false,
            trails: false,
            retired: false,
            remembers: true,
            restart: None,
        };
        let mut now = Period { members: vec![member; record.nodes()], ..Period::default() };
        let newcomers = (0..record.validators).filter(|id| !record.epochs.committee(0).contains(*id));
        newcomers.for_each(|id| now.members[id].life = Life::Dead);
        let mut periods = vec![now.weighed(0, record)];
        for (at_us, line) in &record.log.lines {
            if now.apply(*at_us, line, record) {
                periods.push(now.weighed(*at_us, record));
            }
        }
        Timeline {
            periods,
            start_us: record.log.load_starts_us.iter().copied().min().unwrap_or(0),
            end_us: record.log.drained_us.first().copied().unwrap_or(0),
            limit_us: record.epochs.known.iter().map(|it| it.parameters.slot_ms).fold(400, u64::max) * 5_000,
        }
    }

    /// The time allowed for what is promised to happen, but not how soon: the 10 s after which `/health` fails.
    pub(crate) fn patience_us(&self) -> u64 {
        5 * self.limit_us
    }

    fn position(&self, at_us: u64) -> usize {
        self.periods.partition_point(|period| period.from_us <= at_us) - 1
    }

    pub(crate) fn at(&self, at_us: u64) -> &Period {
        &self.periods[self.position(at_us)]
    }

    pub(crate) fn during(&self, from_us: u64, to_us: u64) -> &[Period] {
        &self.periods[self.position(from_us)..=self.position(to_us.max(from_us))]
    }

    pub(crate) fn throughout(&self, from_us: u64, to_us: u64, holds: impl Fn(&Period) -> bool) -> bool {
        self.during(from_us, to_us).iter().all(holds)
    }
}
