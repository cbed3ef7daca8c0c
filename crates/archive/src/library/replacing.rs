//! Whether a volume's shares can take the place of another copy.

use tidewater_chain::ValidatorId;
use tidewater_rotor::Time;

use super::Library;
use crate::context::Context;
use crate::policy::{AUDITS_AT_ONCE, PATIENCE};
use crate::roll::Roll;
use crate::{Finding, Message, Run, Volume};

impl Library {
    /// Whether enough of the stake, and we, have just read all our shares of `volume`. They are asked to for as long as this is.
    /// No copy of any kind is given up on less.
    pub(crate) fn is_replaced(&mut self, cx: &mut Context, volume: Volume) -> bool {
        let ours = self.shelf.finding(cx, volume);
        ours.is_some_and(|ours| {
            self.note_own_extras(cx, volume);
            self.rolls.call(cx, volume).audit(cx, &mut self.auditor, volume, ours)
        })
    }

    fn note_own_extras(&mut self, cx: &mut Context, volume: Volume) {
        if cx.terms.is_excusing() {
            let extras = self.shelf.extras(cx, volume);
            self.on_extras(cx.terms.me, volume, &extras);
        }
    }

    pub(crate) fn on_extras(&mut self, from: ValidatorId, volume: Volume, extras: &[Run]) {
        self.rolls.peek(volume).into_iter().for_each(|roll| roll.on_extras(from, extras));
    }

    /// Whether enough have long claimed their shares of some volume, and too few have read them.
    pub(crate) fn is_audit_ignored(&self, now: Time) -> bool {
        self.rolls.0.values().any(|(_, roll)| roll.audit_began_at.is_some_and(|at| now >= at + 4 * PATIENCE))
    }

    /// How much of the stake has shown its shares of a `volume` that is not replaced yet.
    pub(crate) fn percent_shown(&mut self, cx: &mut Context, volume: Volume) -> u8 {
        let ours = self.shelf.finding(cx, volume);
        self.rolls.peek(volume).map_or(0, |roll| roll.percent_shown(cx.terms, ours) as u8)
    }

    /// One of `volumes` that [is replaced](Self::is_replaced), for a copy that goes now. Only the first few that may be are audited.
    pub(crate) fn find_replaced(&mut self, cx: &mut Context, mut volumes: Vec<Volume>) -> Option<Volume> {
        volumes.retain(|&it| {
            self.note_own_extras(cx, it);
            self.shelf.finding(cx, it).is_some_and(|ours| self.rolls.call(cx, it).is_claimed(cx.terms, ours))
        });
        volumes
            .into_iter()
            .take(AUDITS_AT_ONCE)
            .find(|&volume| self.is_replaced(cx, volume))
            .inspect(|&volume| self.end_audit(volume))
    }

    /// To be called when a copy is given up. The next takes a reading of its own.
    pub(crate) fn end_audit(&mut self, volume: Volume) {
        self.rolls.peek(volume).into_iter().for_each(Roll::end_audit);
    }

    pub(crate) fn on_audited(
        &mut self,
        now: Time,
        from: ValidatorId,
        volume: Volume,
        finding: Finding,
        extras: &[Run],
    ) {
        self.rolls.peek(volume).into_iter().for_each(|roll| roll.on_audited(now, from, finding, extras));
    }

    /// Reads on in the shares that we or our peers have asked about.
    pub(crate) fn audit(&mut self, cx: &mut Context) {
        for (asker, volume, finding) in self.auditor.read(cx, &mut self.shelf) {
            let extras = self.shelf.extras(cx, volume);
            if asker == cx.terms.me {
                self.on_audited(cx.now, asker, volume, finding, &extras);
            } else if extras.is_empty() {
                cx.send(asker, Message::Audited(volume, finding));
            } else {
                cx.send(asker, Message::AuditedExtras(volume, finding, extras));
            }
        }
    }
}
