//! The copies of step 0 that release 0.2.0 kept in the user's state folder. No id gives the plans of its payouts, so only these
//! tell that a journal of theirs was lost or replaced. Each note is a folder that reads as a journal.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewater_chain::Hash;

use super::journal::{Journal, step_path};
use super::plan::{Order, Plan, encode};
use crate::files;

const HALF_NAME: usize = size_of::<Hash>() / 2;

/// The same for every way to spell the path of `journal`.
fn path_hash(journal: &Path) -> Option<Hash> {
    // It may be gone, and so may some of the folders above it.
    let path = std::path::absolute(journal).ok()?;
    let resolve = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    let path = PathBuf::from_iter(path.ancestors().find_map(resolve)?.components());
    Some(Hash::of(&[path.as_os_str().as_encoded_bytes()]))
}

fn notes_folder() -> Option<PathBuf> {
    Some(crate::checked::state_folder()?.join("payouts"))
}

/// Where the note of `order` under `journal` belongs. The first half of its name follows from the path alone.
fn place(journal: &Path, order: &Order) -> Option<PathBuf> {
    let mut name = path_hash(journal)?;
    let whole = Hash::of(&[&encode(order), &name.0]);
    name.0[HALF_NAME..].copy_from_slice(&whole.0[HALF_NAME..]);
    Some(notes_folder()?.join(name.to_string()))
}

/// Whether any payout is noted to have begun under `journal`.
pub(super) fn has_name(journal: &Path) -> bool {
    let search = || {
        let name = path_hash(journal)?.to_string();
        let mut notes = fs::read_dir(notes_folder()?).ok()?.flatten();
        notes.find(|it| it.file_name().to_string_lossy().starts_with(&name[..2 * HALF_NAME]))
    };
    search().is_some()
}

/// The plan with which `order` was last begun under `journal`.
pub(super) fn plan(journal: &Path, order: &Order) -> Result<Option<Plan>> {
    place(journal, order).map_or(Ok(None), |note| Journal::plan_in(&note, order))
}

/// Whether another payout has begun the same rows under `journal`, or where `own` began. A search would miss the references
/// that it gave them.
pub(super) fn is_superseded(journal: &Path, own: &Plan) -> Result<bool> {
    let first = notes_folder().map(|it| it.join(own.first_note.to_string()));
    for note in [place(journal, &own.order), first].into_iter().flatten() {
        let noted = Journal::plan_in(&note, &own.order).context(
            "cannot tell whether another journal has replaced this one; if this user never had a state folder, set \
             XDG_STATE_HOME to an empty one",
        )?;
        if noted.is_some_and(|noted| noted.salt != own.salt) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Notes that `journal` is now that of `own`. A payout with an id needs no note, and only replaces one that it outdates.
pub(super) fn update(journal: &Path, own: &Plan) -> Result<()> {
    let Some(note) = place(journal, &own.order) else { return Ok(()) };
    let path = step_path(&note, 0);
    let write = || {
        let step = fs::read(step_path(journal, 0))?;
        if fs::read(&path).is_ok_and(|noted| noted == step) {
            return Ok(());
        }
        fs::create_dir_all(&note)?;
        files::replace(&path, &step)?;
        files::sync(&note)
    };
    if path.exists() {
        return write().with_context(|| format!("cannot write {}", path.display()));
    }
    if own.began_without_id()
        && let Err(error) = write()
    {
        crate::output::note(&format!(
            "warning: cannot write {} ({error}), so the loss of this journal would go unnoticed",
            path.display()
        ));
    }
    Ok(())
}
