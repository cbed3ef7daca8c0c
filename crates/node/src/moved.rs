//! Which keys the config's `moved` means. A name means the latest keys that have had it, and a vote key means itself.

use std::collections::BTreeMap;
use std::fs;

use tidewater_chain::{Chain, Entry, ValidatorId};

use crate::Config;

/// Holds the address that our name gave our key, so that the key keeps it once the name has passed to its successor.
const FILE: &str = "moved";

pub(crate) struct Moved(BTreeMap<String, String>);

impl Moved {
    pub(crate) fn recall(chain: &Chain, me: ValidatorId, config: &Config) -> Self {
        let (mut table, path) = (config.moved.clone(), config.data_dir.join(FILE));
        let (entries, named) = holders(chain);
        let Entry { name, vote_key, .. } = entries[&me];
        let (given, kept) =
            (table.get(name).cloned(), fs::read_to_string(&path).ok().filter(|it| !it.is_empty()));
        let is_our_name = named[name] == me;
        if is_our_name
            && given != kept
            && let Err(error) = fs::write(&path, given.as_deref().unwrap_or_default())
        {
            tracing::warn!(path = %path.display(), %error, "our address could not be noted");
        }
        // The name may pass to a successor while we run.
        let ours = if is_our_name { given.clone() } else { kept };
        if let Some((given, ours)) = given.zip(ours) {
            if given == ours {
                table.remove(name);
            }
            table.entry(vote_key.to_string()).or_insert(ours);
        }
        Self(table)
    }

    /// For each index, the entry that holds it or held it last, and where our operator says that it is.
    pub(crate) fn entries<'a>(
        &'a self,
        chain: &'a Chain,
    ) -> impl Iterator<Item = (&'a Entry, Option<&'a String>)> {
        let (entries, named) = holders(chain);
        entries.into_iter().map(move |(id, entry)| {
            let by_name = self.0.get(&entry.name).filter(|_| named[&entry.name] == id);
            (entry, self.0.get(&entry.vote_key.to_string()).or(by_name))
        })
    }
}

/// The last holder of each index, and of each name.
fn holders(chain: &Chain) -> (BTreeMap<ValidatorId, &Entry>, BTreeMap<&String, ValidatorId>) {
    let entries = chain.epochs().flat_map(|epoch| epoch.committee.entries());
    entries.map(|(id, entry)| ((id, entry), (&entry.name, id))).unzip()
}

#[test]
fn a_running_validators_address_does_not_pass_to_the_key_that_replaces_it() {
    use tidewater_chain::testing::{TestChain, entry};
    use tidewater_chain::{Change, Parameter};

    let (test, folder) = (TestChain::new(&[1]), tempfile::tempdir().unwrap());
    let (name, address) = (holders(&test.chain).0[&0].name.clone(), "moved.example:8600".to_owned());
    let moved = [(name.clone(), address.clone())].into();
    let moved =
        Moved::recall(&test.chain, 0, &Config { data_dir: folder.path().into(), moved, ..Config::default() });
    let successor =
        Entry::new(&tidewater_chain::testing::validator_keys(1), name, String::new(), entry(1).link_key);
    test.change(vec![
        Change::Set(Parameter::Protocol(2)),
        Change::ReplaceKeys { member: 0, entry: successor },
    ]);
    assert_eq!(Vec::from_iter(moved.entries(&test.chain).map(|it| it.1)), [Some(&address), None]);
}
