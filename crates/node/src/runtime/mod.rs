//! The threads around the state machine.

mod core;
mod disk;
mod handle;
mod inbox;
mod jobs;
mod mailbox;
mod reader;
mod verifier;
mod vitals;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::Result;
use tidewater_chain::{Chain, ValidatorId};
use tidewater_net::{Network, Wire};
use tidewater_store::{Archive, Log};
use tidewater_validator::Machine;
use tokio::sync::{Semaphore, mpsc};

use self::core::Core;
use self::disk::Disk;
pub(crate) use self::handle::{Handle, Notice, RETRY_AFTER};
use self::handle::{MAX_BLOCK_READS, Progress};
use self::inbox::Inbox;
use self::jobs::Jobs;
use self::reader::Reader;
use self::verifier::RememberingVerifier;
use crate::halt::Halt;
use crate::hooks::{WatchJobs, WatchNotes};
use crate::metrics::Metrics;

/// The API takes notices as fast as they come. So many unread means that its thread is stuck.
const MAX_NOTICES: usize = 16_384;

/// A machine that is short of time should drop checks that others will make, and not pieces, votes or its own blocks.
const CHECKER_NICENESS: i32 = 10;

/// What a runtime is made of.
pub(crate) struct Parts {
    pub(crate) chain: Arc<Chain>,
    pub(crate) me: ValidatorId,
    pub(crate) machine: Box<dyn Machine>,
    pub(crate) log: Log,
    pub(crate) archive: Archive,
    pub(crate) wire: Arc<dyn Wire>,
    pub(crate) links: tidewater_net::Config,
    pub(crate) datagrams_per_s: Option<NonZeroU32>,
    pub(crate) workers: usize,
    pub(crate) notes: Option<WatchNotes>,
    pub(crate) watch: Option<WatchJobs>,
}

/// The running threads. Dropping it stops them.
pub(crate) struct Runtime {
    handle: Arc<Handle>,
    threads: Vec<JoinHandle<()>>,
}

impl Runtime {
    pub(crate) fn start(parts: Parts, halt: &Arc<Halt>) -> Result<(Self, mpsc::Receiver<Notice>)> {
        let Parts { chain, me, machine, log, archive, wire, links, datagrams_per_s, workers, notes, watch } =
            parts;
        let metrics = Arc::new(Metrics::new());
        let inbox = Arc::new(Inbox::new(links.peers.len(), metrics.clone()));
        let network = Network::start(links, wire, {
            let inbox = inbox.clone();
            move |datagrams| inbox.deliver(datagrams)
        })?;
        if let Some(limit) = datagrams_per_s {
            network.limit(limit);
        }
        let progress = Progress::new(archive.height());
        let (disk, jobs, reader) = (Disk::default(), Jobs::default(), Reader::default());
        let verifier = RememberingVerifier::new(chain.clone());
        let handle = Arc::new(Handle {
            chain,
            verifier,
            me,
            archive,
            block_reads: Semaphore::new(MAX_BLOCK_READS).into(),
            metrics,
            network,
            progress,
            inbox,
            disk,
            jobs,
            reader,
        });

        let (notify, notices) = mpsc::channel(MAX_NOTICES);
        let core = Core::new(machine, handle.clone(), notify, notes);
        let mut runtime = Self { handle, threads: Vec::new() };
        runtime
            .spawn(halt, "disk", |it| it.disk.serve(log, &it.inbox, &it.progress.archived, &it.metrics))?;
        runtime.spawn(halt, "reader", |it| it.reader.serve(&it.archive, &it.inbox))?;
        runtime.spawn(halt, "votes", |it| it.jobs.votes.serve(&it.verifier, &it.inbox, None))?;
        runtime.spawn(halt, "worker", |it| it.jobs.slices.serve(&it.verifier, &it.inbox, None))?;
        for _ in 0..workers {
            let [for_worker, for_checker] = [watch.clone(), watch.clone()];
            runtime.spawn(halt, "worker", |it| it.jobs.others.serve(&it.verifier, &it.inbox, for_worker))?;
            runtime.spawn(halt, "checker", |it| {
                // Best effort. On Linux it is this thread's alone.
                let _ = rustix::process::nice(CHECKER_NICENESS);
                it.jobs.background.serve(&it.verifier, &it.inbox, for_checker)
            })?;
        }
        runtime.spawn(halt, "core", |_| core.run())?;
        Ok((runtime, notices))
    }

    pub(crate) fn handle(&self) -> Arc<Handle> {
        self.handle.clone()
    }

    fn spawn(
        &mut self,
        halt: &Arc<Halt>,
        name: &'static str,
        work: impl FnOnce(&Handle) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let handle = self.handle();
        self.threads.push(halt.spawn(name, move || work(&handle))?);
        Ok(())
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        let Handle { inbox, disk, jobs, reader, .. } = &*self.handle;
        inbox.close();
        jobs.close();
        reader.close();
        disk.close();
        for thread in self.threads.drain(..) {
            // A failure has already been reported through `Halt`.
            let _ = thread.join();
        }
    }
}
