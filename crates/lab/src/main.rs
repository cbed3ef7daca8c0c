//! The `tidewater-lab` program.

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tidewater_lab::scenario::Flags;

/// Measures Tidewater and tries to break it.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Prints the scenario that these flags amount to.
    Plan(Flags),
}

/// Whether all went well.
fn execute(command: Command) -> Result<bool> {
    match command {
        Command::Plan(flags) => println!("{}", toml::to_string(&flags.scenario()?)?),
    }
    Ok(true)
}

fn main() -> ExitCode {
    match execute(Cli::parse().command) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
