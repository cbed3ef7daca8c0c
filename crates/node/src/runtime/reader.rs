//! The thread that reads the archive for other validators.

use std::collections::VecDeque;

use anyhow::Result;
use tidewater_chain::{BlockId, Height};
use tidewater_store::{Archive, Error};
use tidewater_validator::{Answer, Event, PROOFS_PER_QUERY, Query};

use super::Handle;
use super::mailbox::Mailbox;
use crate::service::report_failure;

const MAX_QUERIES: usize = 256;

#[derive(Default)]
pub(super) struct Reader {
    queries: Mailbox<VecDeque<Query>>,
}

impl Reader {
    /// Queues `query`, or hands it back if too many are waiting.
    pub(super) fn load(&self, query: Query) -> Result<(), Query> {
        self.queries.put(|queries| {
            if queries.len() >= MAX_QUERIES {
                return Err(query);
            }
            queries.push_back(query);
            Ok(())
        })
    }

    pub(super) fn serve(&self, node: &Handle) -> Result<()> {
        let Handle { archive, inbox, .. } = node;
        while let Some(query) = self.queries.take(VecDeque::pop_front) {
            let answer = match query {
                Query::Block(id) => block(archive, id),
                Query::Proofs { from, .. } => proofs(archive, from),
            };
            let answer = answer.unwrap_or_else(|error| {
                report_failure(&error, node);
                Answer::Missing
            });
            inbox.report(Event::Loaded { query, answer });
        }
        Ok(())
    }

    pub(super) fn close(&self) {
        self.queries.close();
    }
}

fn block(archive: &Archive, id: BlockId) -> Result<Answer, Error> {
    let Some(height) = archive.height_from_slot(id.slot)? else { return Ok(Answer::Missing) };
    Ok(archive.block(height)?.filter(|block| block.id() == id).map_or(Answer::Missing, Answer::Block))
}

fn proofs(archive: &Archive, from: Height) -> Result<Answer, Error> {
    // Counting proofs, not heights, gets a peer past any run of blocks that have none of their own.
    let own = (from.max(archive.first())..=archive.height())
        .filter_map(|height| archive.finality(height).transpose());
    own.take(PROOFS_PER_QUERY).collect::<Result<_, _>>().map(Answer::Proofs)
}
