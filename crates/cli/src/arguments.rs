//! Parsing the command line, so that no error, log or help shows a secret that is in it or in a variable.

use std::env;
use std::ffi::OsStr;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use clap::error::ContextValue;
use clap::{ArgMatches, Command, Parser};
use tidewater_chain::{Hash, Height, PaymentRequest};
use tidewater_node::secrets;

use crate::output;

/// As [`Parser::parse`] does.
pub(crate) fn parse<T: Parser>() -> T {
    let parsed = without_variables_values(T::command()).try_get_matches().and_then(|matches| {
        suspect_values(&matches);
        T::from_arg_matches(&matches)
    });
    parsed.unwrap_or_else(|error| refuse(error))
}

/// Reads `FIRST`, `FIRST-LAST`, or `FIRST-` for all from there on.
pub(crate) fn parse_heights(text: &str) -> Result<RangeInclusive<Height>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let last = if last.trim().is_empty() { Height::MAX } else { last.trim().parse()? };
    let first = first.trim().parse()?;
    ensure!((1..=last).contains(&first), "the first height must be from 1 to the last");
    Ok(first..=last)
}

fn without_variables_values(command: Command) -> Command {
    command
        .mut_args(|it| if it.get_env().is_some() { it.hide_env_values(true) } else { it })
        .mut_subcommands(without_variables_values)
}

fn suspect_values(matches: &ArgMatches) {
    for id in matches.ids().map(clap::Id::as_str) {
        let is_public =
            matches.try_get_many::<Hash>(id).is_ok() || matches.try_get_many::<PaymentRequest>(id).is_ok();
        for value in matches.get_raw(id).into_iter().flatten().filter(|_| !is_public) {
            secrets::suspect(&value.to_string_lossy());
        }
    }
    matches.subcommand().inspect(|(_, it)| suspect_values(it));
}

/// Nothing says what a refused word was meant to be, so a URL without its scheme, or a part of one, is hidden too.
fn refuse(mut error: clap::Error) -> ! {
    let is_ours = |name: &OsStr| name.as_encoded_bytes().starts_with(b"TIDEWATER_");
    let variables = env::vars_os().filter_map(|(name, value)| is_ours(&name).then_some(value));
    let mut is_harmless = true;
    for word in env::args_os().skip(1).chain(variables) {
        let word = word.to_string_lossy();
        is_harmless &= output::escape(&word) == word;
        let value = word.split_once('=').filter(|_| word.starts_with("--")).map_or(&*word, |(_, it)| it);
        secrets::suspect(value);
        for part in value.split(',').chain([value]) {
            let host = part.split_once(['/', '?']).map_or("", |(it, _)| it.trim_matches(['.', ':']));
            if part.contains('@') || host.contains(['.', ':']) {
                secrets::condemn(part);
            }
        }
    }
    let message = error.render().to_string();
    if !error.use_stderr() || is_harmless && secrets::hide(&message) == message {
        error.exit();
    }
    // A stranger may have chosen a word, as in a scanned code. It must not steer the terminal, or begin a line.
    for (kind, value) in Vec::from_iter(error.context().map(|(kind, value)| (kind, value.clone()))) {
        if let ContextValue::String(word) = value {
            error.insert(kind, ContextValue::String(output::escape(&secrets::hide(&word))));
        }
    }
    let message = secrets::hide(&error.render().to_string()).to_string();
    output::note(&Vec::from_iter(message.trim_end().split('\n').map(output::escape)).join("\n"));
    std::process::exit(error.exit_code())
}
