//! The commands of the `tidewater` program. They are a library so that fuzz targets can reach their readers of files.

mod arguments;
mod attempt;
mod checked;
mod cold;
mod connection;
mod console;
mod core_dumps;
mod daemon;
mod dates;
mod devnet;
mod disaster;
mod epochs;
mod failure;
mod files;
mod follow;
mod genesis;
mod guardian;
mod keys;
mod members;
mod money;
mod output;
mod payout;
mod proposal;
mod query;
mod renew;
mod request;
mod restart;
mod restore;
mod sign;
mod signals;
mod snapshot;
mod statement;
mod status;
mod table;
mod transfer;
mod trust;
mod validator;
mod verify;
mod watch;

use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use crate::failure::Failure;
use crate::output::Output;
pub use crate::payout::fuzz as payout_fuzz;
pub use crate::table::fuzz as table_fuzz;

const EXAMPLES: &str = "\
Try it:
  tidewater devnet

Launch a chain among strangers:
  tidewater keygen validator validator.key                              # each
  tidewater entry --name ana --address ana.example:8600 > ana.json      # each; publish it
  tidewater genesis --name harbour --balances balances.csv ana.json=15 bo.json=17 ...    # anyone
  tidewater config > validator.toml && tidewater init && tidewater run  # each

Change its committee:
  tidewater intend --admit di.json=15 --remove bo                       # each, beside its validator

The same by hand:
  tidewater propose --admit di.json=15 --remove bo > proposal.json      # anyone
  tidewater approve proposal.json --out ana.approval                    # each
  tidewater enact proposal.json *.approval                              # anyone

Exit status: 0 done; 1 failed, invalid or unhealthy; 2 bad arguments; 3 a transfer may have taken effect, or may
yet, so do not pay again. Once a transfer has left, 1 means only that it is proven to have expired.
4 the validator's key is already running elsewhere, so do not start it again. 5 a proof is of a retired committee,
and is neither valid nor invalid until `tidewater renew` has tied it to a later one.";

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} (signatures: {})", env!("CARGO_PKG_VERSION"), tidewater_ed25519::backend()));

/// A payments chain on the Alpenglow protocol, with receipts that anyone can check offline.
#[derive(Parser)]
#[command(name = "tidewater", version = VERSION.as_str(), after_help = EXAMPLES)]
struct Cli {
    // Off by default, for people read text. Turn it on in scripts, which then need not parse prose. It has nothing to measure,
    // and no page in the journal.
    /// Print results and errors as JSON
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Devnet(devnet::Devnet),
    Transfer(transfer::Pay),
    Request(request::Request),
    Pay(payout::Payout),
    Sign(sign::Sign),
    Attach(sign::Attach),
    Submit(transfer::Submit),
    /// As the guardian, stop an account from paying and from being paid, and save the receipt
    #[command(after_help = "Example:\n  tidewater freeze $(tidewater address stolen.key) --key guardian.key")]
    Freeze(guardian::Order),
    /// As the guardian, let a frozen account pay and be paid again. It undoes no freeze that comes after it was signed
    #[command(after_help = "Example:\n  tidewater thaw $(tidewater address alice.key) --key guardian.key")]
    Thaw(guardian::Order),
    Balance(query::Balance),
    Statement(statement::ListTransfers),
    Watch(watch::Watch),
    Receipt(query::FetchReceipt),
    Snapshot(snapshot::SaveSnapshot),
    Verify(verify::Verify),
    Renew(renew::Renew),
    Epochs(epochs::FetchEpochs),
    Keygen(keys::Keygen),
    Address(keys::ShowAddress),
    Entry(keys::MakeEntry),
    Genesis(genesis::Assemble),
    /// Print a validator's config file, with comments and the default settings
    #[command(after_help = "Example:\n  tidewater config > validator.toml")]
    Config,
    Init(validator::Init),
    Run(validator::Run),
    Follow(follow::Follow),
    Status(status::ShowStatus),
    Validators(members::ListMembers),
    Consent(proposal::Consent),
    Propose(proposal::Propose),
    Approve(proposal::Approve),
    Enact(proposal::Enact),
    Intend(proposal::Intend),
    Intents(proposal::ListIntents),
    Withdraw(proposal::Withdraw),
    AwaitRestart(restart::AwaitRestart),
    Confirm(validator::Confirm),
    Restore(restore::Restore),
    ExportBlocks(cold::ExportBlocks),
    CheckBlocks(cold::CheckBlocks),
    Export(disaster::Export),
    Testament(disaster::GiveTestament),
    Succeed(disaster::Succeed),
    /// Print completions for a shell
    #[command(after_help = "Example:\n  source <(tidewater completions bash)")]
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// Runs the command that the arguments name.
pub fn run() -> ExitCode {
    let cli: Cli = arguments::parse();
    let out = Output { json: cli.json };
    let status = core_dumps::forbid().and_then(|()| cli.command.run(out)).unwrap_or_else(|error| {
        out.error(&error);
        failure::exit_status(&error)
    });
    console::finish();
    status
}

impl Command {
    /// Whether it listens for signals from its start, and not through [`signals::interruption`].
    fn handles_signals(&self) -> bool {
        matches!(self, Self::Follow(_) | Self::Run(_) | Self::Snapshot(_))
    }

    fn run(self, out: Output) -> Result<ExitCode> {
        if !self.handles_signals() {
            signals::end_on_signals_as_first_process()?;
        }
        match self {
            Self::Devnet(command) => block_on(command.run(out)),
            // A run that cannot even begin knows nothing of earlier attempts.
            Self::Transfer(command) => {
                block_on(async { Ok(command.run(out).await) }).map_err(Failure::unfinished)?
            }
            Self::Request(command) => block_on(command.run(out)),
            Self::Pay(command) => command.run(out),
            Self::Sign(command) => command.run(),
            Self::Attach(command) => command.run(),
            Self::Submit(command) => block_on(command.run(out)).map_err(Failure::unfinished),
            Self::Freeze(command) => block_on(command.run(out, false)),
            Self::Thaw(command) => block_on(command.run(out, true)),
            Self::Balance(command) => block_on(command.run(out)),
            Self::Statement(command) => block_on(command.run(out)),
            Self::Watch(command) => block_on(command.run(out)),
            Self::Receipt(command) => block_on(command.run(out)).map_err(Failure::unfinished),
            Self::Snapshot(command) => block_on(command.run(out)),
            Self::Verify(command) => command.run(out),
            Self::Renew(command) => block_on(command.run(out)),
            Self::Epochs(command) => block_on(command.run(out)),
            Self::Keygen(command) => command.run(out),
            Self::Address(command) => command.run(out),
            Self::Entry(command) => command.run(),
            Self::Genesis(command) => command.run(out),
            Self::Config => output::print(tidewater_node::Config::default().render().trim_end()),
            Self::Init(command) => command.run(out),
            Self::Run(command) => command.run(out),
            Self::Follow(command) => command.run(out),
            Self::Status(command) => return block_on(command.run(out)),
            Self::Validators(command) => return block_on(command.run(out)),
            Self::Consent(command) => block_on(command.run()),
            Self::Propose(command) => block_on(command.run(out)),
            Self::Approve(command) => block_on(command.run(out)),
            Self::Enact(command) => block_on(command.run(out)),
            Self::Intend(command) => command.run(out),
            Self::Intents(command) => command.run(out),
            Self::Withdraw(command) => command.run(out),
            Self::AwaitRestart(command) => block_on(command.run(out)),
            Self::Confirm(command) => command.run(out),
            Self::Restore(command) => block_on(command.run(out)),
            Self::ExportBlocks(command) => block_on(command.run(out)),
            Self::CheckBlocks(command) => command.run(out),
            Self::Export(command) => command.run(out),
            Self::Testament(command) => command.run(out),
            Self::Succeed(command) => command.run(out),
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut Cli::command(), "tidewater", &mut script);
                output::print(&String::from_utf8(script)?)
            }
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Runs `work` on the main thread. The devnet relies on that: a child's death signal follows the thread that
/// spawned it.
fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

#[test]
fn every_command_is_well_formed_and_has_an_example() {
    Cli::command().debug_assert();
    for command in Cli::command().get_subcommands() {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        assert!(help.contains(&format!("tidewater {}", command.get_name())), "{}", command.get_name());
    }
}
