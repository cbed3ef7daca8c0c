//! A validator's threads, each known by when it is next free, and the jobs that wait for them.

use tidewater_validator::{Job, JobQueue, Lane, MAX_INTAKE_JOBS, Source};

use super::Nanos;
use super::processors::Strand;

/// The threads of which a validator has one. Those of the pools are numbered after them.
#[derive(Clone, Copy)]
pub(super) enum Single {
    Core,
    Votes,
    Slices,
    Sender,
    Receiver,
    Disk,
    Desk,
}

impl Single {
    pub(super) fn of(self, process: u64) -> Strand {
        Strand { process, number: self as u64, gives_way: false }
    }
}

struct Pool {
    threads: Vec<Nanos>,
    jobs: JobQueue,
}

/// Where cores are shared, these are the node's: workers, checkers, and the intake's. Otherwise a worker stands for a core, and
/// there is one pool for all three.
pub(super) struct Pools {
    process: u64,
    pools: Vec<Pool>,
}

const WORKERS: usize = 0;
const CHECKERS: usize = 1;
const INTAKE: usize = 2;

/// A job, and the thread that has been free for it `since` some time.
pub(super) struct Turn {
    pub(super) job: Job,
    pub(super) since: Nanos,
    pub(super) strand: Strand,
    pub(super) place: (usize, usize),
}

impl Pools {
    pub(super) fn new(process: u64, workers: usize, are_cores_shared: bool, now: Nanos) -> Self {
        let sizes = if are_cores_shared { &[workers, workers, MAX_INTAKE_JOBS][..] } else { &[workers] };
        let pool = |&size| Pool { threads: vec![now; size], jobs: JobQueue::default() };
        Self { process, pools: sizes.iter().map(pool).collect() }
    }

    pub(super) fn push(&mut self, job: Job) {
        let pool = match job.lane() {
            Lane::Background | Lane::Snapshots => CHECKERS,
            Lane::Intake => INTAKE,
            _ => WORKERS,
        };
        let pool = if pool < self.pools.len() { pool } else { WORKERS };
        self.pools[pool].jobs.push(job);
    }

    pub(super) fn cancel(&mut self, source: Source) {
        self.pools.iter_mut().for_each(|pool| drop(pool.jobs.take(source)));
    }

    pub(super) fn urge(&mut self, source: Source) {
        let jobs = self.pools.get_mut(CHECKERS).map(|pool| pool.jobs.take(source));
        jobs.into_iter().flatten().for_each(|job| self.pools[WORKERS].jobs.push(job));
    }

    /// A waiting job for which a thread has become free by `now`. [`Self::occupy`] must follow.
    pub(super) fn next_turn(&mut self, now: Nanos) -> Option<Turn> {
        let count = self.pools.len();
        self.pools.iter_mut().enumerate().find_map(|(place, pool)| {
            let (since, thread) = pool.threads.iter().copied().zip(0..).min().filter(|it| it.0 <= now)?;
            let number = Single::Desk as u64 + 1 + (thread * count + place) as u64;
            let strand = Strand { process: self.process, number, gives_way: place == CHECKERS };
            Some(Turn { job: pool.jobs.pop()?, since, strand, place: (place, thread) })
        })
    }

    pub(super) fn occupy(&mut self, (pool, thread): (usize, usize), until: Nanos) {
        self.pools[pool].threads[thread] = until;
    }
}
