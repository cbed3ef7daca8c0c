//! The threads that check signatures and decode slices.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use tidewater_chain::Verifier;
use tidewater_validator::{Event, Job, Lane};

use super::inbox::Inbox;
use super::mailbox::Mailbox;
use crate::hooks::WatchJobs;

#[derive(Default)]
pub(super) struct Jobs {
    /// Has a thread of its own, so that a vote never waits behind a block.
    pub(super) votes: Pool,
    pub(super) slices: Pool,
    pub(super) others: Pool,
}

impl Jobs {
    pub(super) fn run(&self, job: Job) {
        match job.lane() {
            Lane::Votes => self.votes.push(0, job),
            Lane::Slices => self.slices.push(0, job),
            Lane::Blocks => self.others.push(0, job),
            Lane::Background => self.others.push(1, job),
        }
    }

    /// How many are waiting or running.
    pub(super) fn backlog(&self) -> usize {
        self.pools().map(|pool| pool.backlog.load(Relaxed)).sum()
    }

    pub(super) fn close(&self) {
        self.pools().for_each(|pool| pool.ranks.close());
    }

    fn pools(&self) -> impl Iterator<Item = &Pool> {
        [&self.votes, &self.slices, &self.others].into_iter()
    }
}

/// Jobs for some threads. The second rank runs only while the first is empty.
#[derive(Default)]
pub(super) struct Pool {
    ranks: Mailbox<[VecDeque<Job>; 2]>,
    backlog: AtomicUsize,
}

impl Pool {
    fn push(&self, rank: usize, job: Job) {
        self.backlog.fetch_add(1, Relaxed);
        self.ranks.put(|ranks| ranks[rank].push_back(job));
    }

    pub(super) fn serve(
        &self,
        verifier: &dyn Verifier,
        inbox: &Inbox,
        watch: Option<WatchJobs>,
    ) -> Result<()> {
        while let Some(job) = self.ranks.take(|ranks| ranks.iter_mut().find_map(VecDeque::pop_front)) {
            watch.iter().for_each(|watch| watch(&job));
            let outcome = job.run(verifier);
            self.backlog.fetch_sub(1, Relaxed);
            inbox.report(Event::Done(outcome));
        }
        Ok(())
    }
}
