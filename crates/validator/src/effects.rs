//! Collects commands, and holds back votes until they are durable.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_chain::{
    Batch, Evidence, PartId, Record, SignedVote, SigningState, Slot, TransferId, ValidatorId, Vote,
};

use crate::backlog::Backlog;
use crate::job::Unchecked;
use crate::policy::leader::SAMPLED_OF_256;
use crate::{Command, Counter, Job, Message, Note, Recipients, Signatures, Source, Time};

#[derive(Debug, Default)]
pub(crate) struct Effects {
    commands: Vec<Command>,
    /// The time of the event that is being handled.
    now: Time,
    backlog: Backlog,
    messages_sent: usize,
    next_part: PartId,
    /// The last sync asked for, whether another is wanted, and the last one answered.
    requested: u64,
    sync_wanted: bool,
    synced: u64,
    /// Our votes, each with the sync that it waits for, and since when.
    unsynced_votes: VecDeque<(u64, Time, SignedVote)>,
    /// How long the last ones to leave had waited.
    last_wait: Option<Duration>,
    signing: SigningState,
    has_signing_changed: bool,
    /// The sync that makes the end of the last epoch durable.
    end_sync: u64,
}

impl Effects {
    /// To be called first, for each event.
    pub(crate) fn begin(&mut self, now: Time) {
        self.now = now;
    }

    pub(crate) fn backlog(&mut self) -> &mut Backlog {
        &mut self.backlog
    }

    /// Whether a vote has waited this long for its sync.
    pub(crate) fn is_disk_behind(&self, now: Time, behind: Duration) -> bool {
        self.unsynced_votes.front().is_some_and(|&(_, since, _)| now >= since + behind)
    }

    pub(crate) fn holds_back_a_notar_vote(&self) -> bool {
        self.unsynced_votes.iter().any(|(.., signed)| matches!(signed.vote, Vote::Notar(_)))
    }

    /// Whether the disk has lately been seen to sync within `limit`.
    pub(crate) fn syncs_within(&self, limit: Duration) -> bool {
        self.last_wait.is_some_and(|wait| wait <= limit)
    }

    /// Whether it has lately been seen not to.
    pub(crate) fn syncs_outlast(&self, limit: Duration) -> bool {
        self.last_wait.is_some_and(|wait| wait > limit)
    }

    pub(crate) fn push(&mut self, command: Command) {
        self.commands.push(command);
    }

    /// Sends messages of one priority.
    pub(crate) fn send_all(&mut self, to: Recipients, messages: Vec<Message>) {
        if let Some(priority) = messages.first().map(Message::priority) {
            self.messages_sent += messages.len();
            self.push(Command::Send { to, priority, messages });
        }
    }

    pub(crate) fn send(&mut self, to: ValidatorId, message: Message) {
        self.send_all(Recipients::One(to), vec![message]);
    }

    /// How many there have been so far, whatever their recipients.
    pub(crate) fn messages_sent(&self) -> usize {
        self.messages_sent
    }

    pub(crate) fn run(&mut self, job: Job) {
        if let Some(work) = job.work() {
            self.backlog.on_begun(self.now, job.source(), work);
        }
        self.push(Command::Run(job));
    }

    /// Has the signatures of `all` checked, and says how many outcomes that will have.
    pub(crate) fn check_signatures(&mut self, source: Source, all: Unchecked, may_be_halves: bool) -> usize {
        let at_once = self.backlog.checked_at_once(all.transfers().len());
        Signatures::of(source, all, may_be_halves, at_once, self.backlog.of_a_run_at_once())
            .into_iter()
            .map(|part| self.run(Job::Signatures(part)))
            .count()
    }

    /// Checks give way to all else, so that a leader's core thread never waits for them. Those that have waited `so_long`
    /// stop doing that, unless others are making them for us, or a flood could starve a vote that is needed.
    pub(crate) fn urge_checks(&mut self, so_long: Duration) {
        self.commands.extend(self.backlog.overdue(self.now, so_long).map(Command::Urge));
    }

    /// A notarization has made the checks of `source` needless.
    pub(crate) fn spare_checks(&mut self, source: Source) {
        self.backlog.on_spared(source);
        self.count(Counter::BlocksUnchecked, 1);
        self.cancel_checks(source);
    }

    /// Nothing waits for the checks of `source` any more.
    pub(crate) fn cancel_checks(&mut self, source: Source) {
        self.backlog.on_cancelled(self.now, source);
        self.push(Command::Cancel(source));
    }

    pub(crate) fn note(&mut self, note: Note) {
        self.push(Command::Note(note));
    }

    pub(crate) fn count(&mut self, counter: Counter, amount: usize) {
        if amount > 0 {
            self.note(Note::Count(counter, amount as u64));
        }
    }

    pub(crate) fn write(&mut self, record: Record) {
        self.push(Command::Write(record));
    }

    pub(crate) fn keep_evidence(&mut self, evidence: Evidence) {
        self.count(Counter::Evidence, 1);
        self.write(Record::Evidence(evidence));
    }

    /// Notes those of `ids` that traces follow, if there are any.
    pub(crate) fn trace<'a>(
        &mut self,
        note: fn(Vec<TransferId>) -> Note,
        ids: impl Iterator<Item = &'a TransferId>,
    ) {
        let sample = Vec::from_iter(ids.filter(|id| id.0[0] < SAMPLED_OF_256).copied());
        if !sample.is_empty() {
            self.note(note(sample));
        }
    }

    /// Writes a run of a block's transfers, unless it is empty.
    pub(crate) fn write_part(&mut self, slot: Slot, batch: &Arc<Batch>) -> Option<PartId> {
        (!batch.transfers().is_empty()).then(|| {
            self.next_part += 1;
            self.write(Record::Part { id: self.next_part, slot, batch: batch.clone() });
            self.next_part
        })
    }

    /// Writes a record, and returns the number of the sync that will make it durable.
    pub(crate) fn write_durably(&mut self, record: Record) -> u64 {
        self.write(record);
        self.sync()
    }

    /// The number of the sync that will make durable all that has been written.
    pub(crate) fn sync(&mut self) -> u64 {
        self.sync_wanted = true;
        self.requested + 1
    }

    pub(crate) fn is_synced(&self, sync: u64) -> bool {
        self.synced >= sync
    }

    /// Logs a vote. As the log is one sequence, its sync also covers the block and certificates that it rests on.
    pub(crate) fn cast(&mut self, vote: SignedVote) {
        let sync = self.write_durably(Record::Vote(vote));
        self.unsynced_votes.push_back((sync, self.now, vote));
    }

    /// The log has been given the end of an epoch. Until that is synced a kill takes us back there, so the stored signing state
    /// stays that epoch's. Nothing is signed in the next one meanwhile, for all of that waits for this sync or a later one.
    pub(crate) fn end_epoch(&mut self) {
        if let Some(last) = self.take_signing_state() {
            self.commands.insert(0, last);
        }
        self.end_sync = self.sync();
    }

    /// Whether a restart would know that the present epoch has begun.
    pub(crate) fn is_end_synced(&self) -> bool {
        self.is_synced(self.end_sync)
    }

    fn take_signing_state(&mut self) -> Option<Command> {
        (self.is_end_synced() && std::mem::take(&mut self.has_signing_changed))
            .then(|| Command::Remember(self.signing.clone()))
    }

    /// To be changed in the same event as the signing. It is stored before any of that event's other commands.
    pub(crate) fn signing_state(&mut self) -> &mut SigningState {
        self.has_signing_changed = true;
        &mut self.signing
    }

    /// The votes that may now leave.
    pub(crate) fn on_synced(&mut self, sync: u64) -> Vec<SignedVote> {
        self.synced = self.synced.max(sync);
        let durable = self.unsynced_votes.partition_point(|&(needed, ..)| needed <= sync);
        if durable > 0 {
            self.last_wait = Some(self.now.saturating_since(self.unsynced_votes[0].1));
        }
        self.unsynced_votes.drain(..durable).map(|(.., vote)| vote).collect()
    }

    pub(crate) fn drain_into(&mut self, out: &mut Vec<Command>) {
        if std::mem::take(&mut self.sync_wanted) {
            self.requested += 1;
            self.push(Command::Sync(self.requested));
        }
        out.extend(self.take_signing_state());
        out.append(&mut self.commands);
    }
}
