//! The arguments that say which chain, and whom to ask.

use std::ffi::OsStr;
use std::sync::Arc;

use anyhow::Result;
use clap::builder::TypedValueParser;
use clap::error::ErrorKind;
use clap::{Arg, Command};
use tidewater_client::{Client, Endpoint};

use crate::files::GenesisFile;
use crate::trust::Trust;

/// Reads a node's URL. The usual parser quotes a value that it refuses, and a URL may hold a secret.
#[derive(Clone)]
pub(crate) struct UrlParser;

impl TypedValueParser for UrlParser {
    type Value = Endpoint;

    fn parse_ref(
        &self,
        command: &Command,
        arg: Option<&Arg>,
        value: &OsStr,
    ) -> Result<Endpoint, clap::Error> {
        value.to_string_lossy().parse().map_err(|error| {
            let option = arg.and_then(Arg::get_long).unwrap_or_default();
            command
                .clone()
                .error(ErrorKind::ValueValidation, format!("invalid value for --{option}: {error}"))
        })
    }
}

/// Whom to ask.
#[derive(clap::Args)]
pub(crate) struct Api {
    /// Validators to ask, nearest first, separated by commas. If one fails or lies, the next is asked
    #[arg(
        long = "api",
        value_name = "URL",
        env = "TIDEWATER_API",
        hide_env_values = true,
        value_delimiter = ',',
        value_parser = UrlParser,
        default_value = "127.0.0.1:8700"
    )]
    pub(crate) endpoints: Vec<Endpoint>,
}

impl Api {
    /// The option's value, for a command that is printed to be pasted into a shell.
    pub(crate) fn to_paste(&self) -> String {
        if self.endpoints.iter().any(Endpoint::has_secret) {
            return "\"${TIDEWATER_API:?set it to the same URLs}\"".to_owned();
        }
        Vec::from_iter(self.endpoints.iter().map(ToString::to_string)).join(",")
    }
}

/// Which chain, and whom to ask.
#[derive(clap::Args)]
pub(crate) struct Connection {
    #[command(flatten)]
    pub(crate) genesis: GenesisFile,
    #[command(flatten)]
    pub(crate) trust: Trust,
    #[command(flatten)]
    pub(crate) api: Api,
}

impl Connection {
    pub(crate) fn client(&self) -> Result<Client> {
        Ok(Client::with_epochs(Arc::new(self.trust.online(&self.genesis)?), self.api.endpoints.clone()))
    }
}
