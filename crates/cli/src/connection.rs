//! The arguments that say which chain, and whom to ask.

use std::sync::Arc;

use anyhow::Result;
use tidewater_client::{Client, Endpoint};

use crate::files::{self, GenesisFile};

/// Whom to ask.
#[derive(clap::Args)]
pub(crate) struct Api {
    /// Validators to ask, nearest first, separated by commas. If one fails or lies, the next is asked
    #[arg(
        long = "api",
        value_name = "URL",
        env = "TIDEWATER_API",
        value_delimiter = ',',
        default_value = "127.0.0.1:8700"
    )]
    pub(crate) endpoints: Vec<Endpoint>,
}

/// Which chain, and whom to ask.
#[derive(clap::Args)]
pub(crate) struct Connection {
    #[command(flatten)]
    pub(crate) genesis: GenesisFile,
    #[command(flatten)]
    pub(crate) api: Api,
}

impl Connection {
    pub(crate) fn client(&self) -> Result<Client> {
        Ok(Client::new(Arc::new(files::read_chain(&self.genesis.path)?), self.api.endpoints.clone()))
    }
}
