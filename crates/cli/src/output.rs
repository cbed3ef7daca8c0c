//! Results for people or for programs. Results go to stdout; progress and errors go to stderr.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::{Value, json};
use tidewater_node::secrets;

use crate::console::{STDERR, STDOUT};
use crate::failure;

const ITEMS_SHOWN: usize = 8;

pub(crate) fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// How results are printed.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Output {
    pub(crate) json: bool,
}

impl Output {
    /// Prints a result in the form that was asked for.
    pub(crate) fn show(self, words: &str, data: &Value) -> Result<()> {
        if self.json { print(&ascii(data)) } else { print(words) }
    }

    /// Says why the result is slow to come.
    pub(crate) fn waiting(self, text: &str) {
        note(&if self.json { ascii(&json!({ "waiting": text })) } else { text.to_owned() });
    }

    /// Says how an input was understood.
    pub(crate) fn remark(self, text: &str) {
        note(&if self.json { ascii(&json!({ "note": text })) } else { text.to_owned() });
    }

    /// Says as of which height a list is complete, for a node that is cut off gives an old one.
    pub(crate) fn reached(self, height: u64) {
        let words = || format!("That is all up to height {height}.");
        note(&if self.json { ascii(&json!({ "height": height })) } else { words() });
    }

    pub(crate) fn error(self, error: &anyhow::Error) {
        // Before any letter of a secret is escaped.
        let text = secrets::hide(&format!("{error:#}"));
        let (code, reason) = failure::code_and_reason(error);
        let data = json!({ "error": text, "code": code, "reason": reason });
        note(&if self.json { ascii(&data) } else { format!("error: {text}") });
    }
}

/// JSON in printable ASCII. Serde lets through some characters that a terminal obeys.
pub(crate) fn ascii(json: &impl ToString) -> String {
    let text = json.to_string();
    if text.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~')) {
        return text;
    }
    let escape = |unit: u16| match u8::try_from(unit) {
        Ok(byte @ b' '..=b'~') => char::from(byte).to_string(),
        _ => format!("\\u{unit:04x}"),
    };
    text.encode_utf16().map(escape).collect()
}

/// An error that may quote a stranger's file, made harmless: it cannot steer the terminal, or begin a line.
pub(crate) fn escaped(error: impl Into<anyhow::Error>) -> anyhow::Error {
    anyhow::Error::msg(escape(&format!("{:#}", error.into())))
}

/// The same for any text.
pub(crate) fn escape(text: &str) -> String {
    let escape = |letter: char| match letter {
        ' '..='~' => letter.to_string(),
        _ => letter.escape_debug().to_string(),
    };
    text.chars().map(escape).collect()
}

/// A parser's error, which may quote a stranger's file, or a key that was given in its place.
pub(crate) fn unparsed(error: impl Into<anyhow::Error>) -> anyhow::Error {
    anyhow::Error::msg(secrets::without_keys(&escaped(error).to_string()))
}

/// Prints a line. A reader that has had enough, such as `head`, is no error.
pub(crate) fn print(text: &str) -> Result<()> {
    match STDOUT.say(text) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write to standard output"),
    }
}

/// Tells whoever is watching. Unlike `eprintln!`, it survives a closed stderr.
pub(crate) fn note(text: &str) {
    let _ = STDERR.say(text);
}

/// A bar for `steps` of work, which shows only on a terminal and clears itself.
pub(crate) fn progress(message: &'static str, steps: u64) -> ProgressBar {
    styled(ProgressBar::new(steps), "{msg} {wide_bar} {percent}% {elapsed}", message)
}

/// Like [`progress`], for work of unknown length.
pub(crate) fn spinner(message: &'static str) -> ProgressBar {
    styled(ProgressBar::new_spinner(), "{spinner} {msg} {elapsed}", message)
}

fn styled(bar: ProgressBar, template: &str, message: &'static str) -> ProgressBar {
    // A bar draws on the terminal by itself, and so would wait for one that is stopped.
    if STDERR.is_detached() {
        if io::stderr().is_terminal() {
            note(&format!("{message}..."));
        }
        return ProgressBar::hidden();
    }
    let style = ProgressStyle::with_template(template).expect("the templates are constants");
    let bar = bar.with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

/// The first few `items`, or `none`.
pub(crate) fn list(items: impl ExactSizeIterator<Item = String>, none: &str) -> String {
    let count = items.len();
    let shown = items.take(ITEMS_SHOWN).collect::<Vec<_>>().join(", ");
    match count {
        0 => none.to_owned(),
        1..=ITEMS_SHOWN => shown,
        _ => format!("{shown} and {} more", count - ITEMS_SHOWN),
    }
}

/// A share, rounded down so that it never seems to reach a threshold that it misses.
pub(crate) fn percent(part: u64, whole: u64) -> String {
    let hundredths = u128::from(part) * 10_000 / u128::from(whole.max(1));
    format!("{}.{:02}%", hundredths / 100, hundredths % 100)
}

/// A rough length of time.
pub(crate) fn time(length: Duration) -> String {
    match length.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ 120..7200 => format!("{} minutes", seconds / 60),
        seconds @ 7200..172_800 => format!("{} hours", seconds / 3600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

/// `path` as a word that can be pasted into a shell.
pub(crate) fn quote(path: &Path) -> String {
    // It must not pass for an option.
    let path = if path.to_string_lossy().starts_with('-') { &Path::new(".").join(path) } else { path };
    quote_word(&path.to_string_lossy())
}

/// Any argument, which may be an option, as a word that can be pasted into a shell.
pub(crate) fn quote_word(text: &str) -> String {
    shlex::try_quote(text).map_or_else(|_| text.to_string(), Into::into)
}

/// This program, called as the user called it.
pub(crate) fn program() -> String {
    quote(Path::new(&std::env::args_os().next().unwrap_or_else(|| "tidewater".into())))
}
