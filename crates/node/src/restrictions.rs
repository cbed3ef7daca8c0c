//! Moves into the log the restrictions that release 0.4.0 kept in files beside it, where a backup could undo them unseen.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use tidewater_chain::{Chain, Change, Intent, MAX_INTENTS, Restriction, Testament, epoch_of};
use tidewater_store::Opened;

use crate::files;

/// A file counts only if the log has no restriction of its kind, which would be later. It goes once the log has it.
pub(crate) fn migrate(folder: &Path, chain: &Chain, store: &mut Opened) -> Result<()> {
    let Opened { log, recovered, ledger, .. } = store;
    let open_epochs = chain.epochs().skip(epoch_of(ledger.tip().slot) as usize);
    let mut paths = Vec::from_iter(open_epochs.map(|it| folder.join(format!("testament-{}.json", it.hash))));
    let testaments = paths.iter().filter_map(|it| read(it, from_json::<Testament>).transpose());
    let testaments = testaments.collect::<Result<Vec<_>>>()?;
    if !testaments.is_empty() && log.restrictions().testaments.is_none() {
        log.restrict(Restriction::Testaments(testaments))?;
    }

    let (disputed, intents) = (folder.join("disputed"), folder.join("intents.json"));
    if let Some(cause) = read(&disputed, Ok)?.filter(|_| log.restrictions().dispute.is_none()) {
        log.restrict(Restriction::Dispute(cause))?;
    }

    let is_current =
        recovered.is_anchored && recovered.fence.is_some() && log.restrictions().intents.is_none();
    match read(&intents, from_json::<Vec<Intent>>) {
        Ok(Some(given)) if !given.is_empty() && is_current => {
            log.restrict(Restriction::Intents(
                given.into_iter().filter(|it| !has_lapsed(chain, it)).take(MAX_INTENTS).collect(),
            ))?;
        }
        Ok(given) if given.as_ref().is_none_or(Vec::is_empty) => {}
        _ => tracing::warn!(
            "intents.json is damaged or may be old; give each intent again with `tidewater intend`"
        ),
    }

    paths.extend([disputed, intents]);
    for path in paths.iter().filter(|it| it.exists()) {
        let removed = std::fs::remove_file(path).and_then(|()| files::sync(folder));
        removed.with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// To that release every change of members named a stake. An intent that it has called lapsed must stay so.
fn has_lapsed(chain: &Chain, intent: &Intent) -> bool {
    intent.is_diluted(chain) && intent.changes.iter().any(|it| !matches!(it, Change::Set(_)))
}

fn from_json<T: serde::de::DeserializeOwned>(text: String) -> Result<T> {
    Ok(serde_json::from_str(&text)?)
}

fn read<T>(path: &Path, parse: impl FnOnce(String) -> Result<T>) -> Result<Option<T>> {
    match files::read_text(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => (text.map_err(Into::into).and_then(parse).map(Some))
            .with_context(|| format!("cannot read {}", path.display())),
    }
}
