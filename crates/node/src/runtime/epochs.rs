//! Carries the epochs that the machine learns of to the links, the inbox, the pace and the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::Sender;

use tidewater_chain::{Committee, EpochNumber};
use tidewater_validator::Validator;

use super::disk::Task;
use super::handle::Handle;

pub(super) struct EpochWatch {
    latest: EpochNumber,
    roster: Arc<Committee>,
    rosters: Sender<Arc<Committee>>,
    /// The latest epoch that has begun, and the same as of the log's last sync.
    begun: EpochNumber,
    logged: Arc<AtomicU32>,
}

impl EpochWatch {
    /// For links that have been set up for `validator` as it is.
    pub(super) fn new(
        node: &Handle,
        validator: &Validator,
        rosters: Sender<Arc<Committee>>,
        logged: Arc<AtomicU32>,
    ) -> Self {
        set_pace(node, validator);
        let (latest, begun) = (node.chain.latest_epoch().number, logged.load(Relaxed));
        Self { latest, roster: validator.roster().clone(), rosters, begun, logged }
    }

    /// To be called between events, when the disk has been given all their records.
    pub(super) fn look(&mut self, node: &Handle, validator: &Validator) {
        let begun = node.chain.surely_begun().number;
        if std::mem::replace(&mut self.begun, begun) < begun {
            let logged = self.logged.clone();
            node.disk.submit(&mut vec![Task::AfterSync(Box::new(move || logged.store(begun, Relaxed)))]);
        }
        let latest = node.chain.latest_epoch();
        if latest.number > self.latest {
            tracing::info!(
                epoch = latest.number,
                first_height = latest.first_height,
                validators = latest.committee.count(),
                is_member = latest.committee.contains(node.me),
                hash = %latest.hash,
                "a change of epoch is final"
            );
        } else if Arc::ptr_eq(&self.roster, validator.roster()) {
            return;
        }
        (self.latest, self.roster) = (latest.number, validator.roster().clone());
        set_pace(node, validator);
        // It fails only once the node is stopping.
        let _ = self.rosters.send(self.roster.clone());
    }
}

fn set_pace(node: &Handle, validator: &Validator) {
    validator.pace().into_iter().for_each(|limit| node.network.limit(limit));
}
