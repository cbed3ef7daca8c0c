//! Making an old receipt pass offline again, once the committee that signed it has retired.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_chain::FinalityProof;
use tidewater_client::{Client, RenewError};

use crate::connection::Connection;
use crate::failure::Forged;
use crate::output::Output;
use crate::verify::Saved;
use crate::{epochs, files};

/// Tie a receipt of a retired committee to a later one, so that `verify` passes it again
///
/// It also takes a statement, a payout's receipts, a block or a slot, and saves the epochs as `tidewater epochs` does. If it fails,
/// the file is left as it is.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater renew paid.json && tidewater verify paid.json")]
pub(crate) struct Renew {
    /// What `verify` has refused with the code `untied`
    file: PathBuf,
    /// A new file for the result [default: replace FILE]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Renew {
    pub(crate) async fn run(self, out: Output) -> Result<()> {
        let (name, Connection { genesis, trust, api }) = (self.file.display(), self.connection);
        let Saved { text, mut document, .. } = Saved::read(&self.file)?;
        let places = proofs_in(&mut document);
        ensure!(!places.is_empty(), "{name} has no block's proof to renew; a balance must be proven anew");
        let old = Vec::from_iter(places.iter().map(|it| FinalityProof::deserialize(&**it)));
        let old = old.into_iter().collect::<Result<Vec<_>, _>>().map_err(crate::output::unparsed)?;

        let epochs = Arc::new(trust.online(&genesis)?);
        let new = Client::with_epochs(epochs.clone(), api.endpoints).renew_proofs(&old).await;
        let forged = || Forged(name.to_string());
        let new = new.map_err(|error| match error {
            RenewError::Forged(_) => anyhow::Error::new(error).context(forged()),
            RenewError::NotYet(_) => anyhow::Error::new(error).context(format!("{name} is NOT proven yet")),
            RenewError::Unanswered(error) => {
                anyhow::Error::new(error).context(format!("{name} was not renewed"))
            }
        })?;
        let renewed = old.iter().zip(&new).filter(|(old, new)| old != new).count();
        places.into_iter().zip(&new).for_each(|(place, proof)| *place = json!(proof));

        let text = laid_out_like(&text, &document)?;
        let saved = Saved::parse(text.clone())?;
        saved.check_claim(epochs.chain()).context(forged())?;
        saved.check_rest().with_context(|| format!("{name} was not renewed"))?;

        let path = self.out.as_ref().unwrap_or(&self.file);
        match &self.out {
            Some(path) => files::create(path, text.as_bytes())?,
            None if renewed == 0 => {}
            None => files::replace(path, text.as_bytes())
                .with_context(|| format!("cannot write {name}; name another with --out"))?,
        }
        let mut words = match renewed {
            0 => format!("{name} needs no renewal."),
            _ => format!("Renewed, and saved in {}.", path.display()),
        };
        let epochs_file = trust.file(&genesis);
        if epochs.chain().latest_epoch().number > 0 {
            words += &match epochs::save(&epochs, &epochs_file, &epochs_file) {
                Ok(()) => format!("\nWhoever checks it needs the epochs in {}.", epochs_file.display()),
                Err(_) => "\nWhoever checks it needs the epochs, which `tidewater epochs --out FILE` saves."
                    .to_owned(),
            };
        }
        out.show(&words, &json!({ "renewed": renewed, "file": path.display().to_string() }))
    }
}

/// Each [`FinalityProof`] in `value`. All else is left just as it is.
fn proofs_in(value: &mut Value) -> Vec<&mut Value> {
    if value.get("finality").is_some() {
        return vec![value];
    }
    match value {
        Value::Object(fields) => fields.values_mut().flat_map(proofs_in).collect(),
        Value::Array(items) => items.iter_mut().flat_map(proofs_in).collect(),
        _ => Vec::new(),
    }
}

/// A payout's results name each receipt by its line.
fn laid_out_like(text: &str, document: &Value) -> Result<String> {
    Ok(match document {
        Value::Array(lines) if !text.trim_start().starts_with('[') => {
            lines.iter().map(|line| format!("{line}\n")).collect()
        }
        _ if text.trim().contains('\n') => serde_json::to_string_pretty(document)? + "\n",
        _ => format!("{document}\n"),
    })
}
