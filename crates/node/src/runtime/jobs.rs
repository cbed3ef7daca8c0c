//! The threads that check signatures and decode slices.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use tidewater_chain::Verifier;
use tidewater_validator::{Event, Job, JobQueue, Lane, Outcome, Source};

use super::inbox::Inbox;
use super::mailbox::Mailbox;
use super::pace::Pace;
use crate::hooks::WatchJobs;

#[derive(Default)]
pub(super) struct Jobs {
    /// Has a thread of its own, so that a vote never waits behind a block.
    pub(super) votes: Pool,
    pub(super) slices: Pool,
    pub(super) intake: Pool,
    pub(super) others: Pool,
    /// Has a thread of its own too, for one job takes seconds.
    pub(super) snapshots: Pool,
    pub(super) background: Pool,
}

impl Jobs {
    pub(super) fn run(&self, job: Job) {
        match job.lane() {
            Lane::Votes => self.votes.push(job),
            Lane::Slices => self.slices.push(job),
            Lane::Intake => self.intake.push(job),
            Lane::Workers => self.others.push(job),
            Lane::Snapshots => self.snapshots.push(job),
            Lane::Background => self.background.push(job),
        }
    }

    pub(super) fn cancel(&self, source: Source) {
        self.others.take(source);
        self.background.take(source);
    }

    pub(super) fn urge(&self, source: Source) {
        self.background.take(source).into_iter().for_each(|job| self.others.push(job));
    }

    /// How many are waiting or running.
    pub(super) fn backlog(&self) -> usize {
        self.pools().map(|pool| pool.backlog.load(Relaxed)).sum()
    }

    pub(super) fn close(&self) {
        self.pools().for_each(|pool| pool.queue.close());
    }

    fn pools(&self) -> impl Iterator<Item = &Pool> {
        [&self.votes, &self.slices, &self.intake, &self.others, &self.background, &self.snapshots].into_iter()
    }
}

/// Jobs for some threads.
#[derive(Default)]
pub(super) struct Pool {
    queue: Mailbox<JobQueue>,
    backlog: AtomicUsize,
}

impl Pool {
    fn push(&self, job: Job) {
        self.backlog.fetch_add(1, Relaxed);
        self.queue.put(|queue| queue.push(job));
    }

    fn take(&self, source: Source) -> Vec<Job> {
        let jobs = self.queue.put(|queue| queue.take(source));
        self.backlog.fetch_sub(jobs.len(), Relaxed);
        jobs
    }

    pub(super) fn serve(
        &self,
        verifier: &dyn Verifier,
        inbox: &Inbox,
        watch: Option<WatchJobs>,
    ) -> Result<()> {
        while let Some(job) = self.queue.take(JobQueue::pop) {
            watch.iter().for_each(|watch| watch(&job));
            let outcome = match job {
                Job::Snapshot(work) => {
                    let chain = verifier.chain();
                    let mut pace =
                        Pace::new(Instant::now(), chain.present_rules().time_of(chain.snapshot_blocks()));
                    Outcome::Snapshot(work.run_paced(verifier, &mut |done| pace.rest(done)))
                }
                job => job.run(verifier),
            };
            self.backlog.fetch_sub(1, Relaxed);
            inbox.report(Event::Done(outcome));
        }
        Ok(())
    }
}

/// Has the calling thread give way to the others: it gets a tenth of a core that one of them wants.
pub(super) fn give_way() {
    // Elsewhere this would slow the whole process. If it fails, the thread only keeps its priority.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}
