//! No error, log or help shows a key or a password, wherever it is put.

use std::process::{Command, Stdio};

use rayon::prelude::*;

use crate::common::Folder;

const HEX: &str = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
const BASE64: &str = "nWGxne/9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A=";
const PASSWORD: &str = "Zk8pQ2vXw7";

/// What each command needs besides. Those that would keep running have two reasons to fail.
fn commands(folder: &Folder) -> Vec<String> {
    let address = folder.account("a");
    folder.write("a.csv", format!("{address},500"));
    folder.validator_key("validator.key");
    folder.write("v.json", folder.ok("entry --name v --address 127.0.0.1:1"));
    folder.ok("genesis --name c --balances a.csv v.json=1");
    let help = folder.ok("--help");
    let listed = help.lines().skip_while(|it| *it != "Commands:").skip(1).take_while(|it| !it.is_empty());
    let names = listed.filter(|it| !it.starts_with("   ")).map(|it| it.split_whitespace().next().unwrap());
    Vec::from_iter(names.filter(|it| *it != "help").map(|name| {
        let rest = match name {
            "transfer" => format!("--key none --to {address} --amount 5"),
            "sign" => format!("--key none --to {address} --amount 5 --expires 9"),
            "pay" => "a.csv --key none --journal j".into(),
            "devnet" => "--dir a.csv/no --validators 0".into(),
            "follow" => "--sources 127.0.0.1:1 --data-dir a.csv/no --genesis none".into(),
            "restore" => "--from 127.0.0.1:1".into(),
            "genesis" => "v.json=1 --name c --balances a.csv".into(),
            "entry" => "--name v --address 127.0.0.1:1 --key none".into(),
            "watch" | "verify" | "submit" | "approve" | "address" => "none".into(),
            "enact" | "attach" => "none none".into(),
            _ => String::new(),
        };
        format!("{name} {rest}")
    }))
}

/// `base` with `value` in each place in turn: every word, every option and every variable.
fn placements(folder: &Folder, base: &str, value: &str) -> Vec<Command> {
    let words = Vec::from_iter(base.split_whitespace());
    let help = folder.ok(&format!("{} --help", words[0]));
    let with = |words: &[&str]| {
        // With no network, for any word may be taken for a host's name.
        let mut command = Command::new("unshare");
        command.args(["-rn", env!("CARGO_BIN_EXE_tidewater")]).current_dir(folder.path("")).env_clear();
        command.args(words).env("TIDEWATER_API", "127.0.0.1:1").stdin(Stdio::null());
        command
    };
    let mut all = vec![with(&[value]), with(&[&words[..], &[value]].concat())];
    for at in (1..words.len()).filter(|&at| !words[at].starts_with("--")) {
        all.push(with(&[&words[..at], &[value], &words[at + 1..]].concat()));
    }
    let options =
        help.lines().filter_map(|it| it.split_whitespace().next()).filter(|it| it.starts_with("--"));
    all.extend(options.map(|option| with(&[&words[..], &[&format!("{option}={value}"), "--json"]].concat())));
    for variable in help.split("[env: ").skip(1).filter_map(|it| it.split(['=', ']']).next()) {
        let option = variable.replace("TIDEWATER_", "--").to_lowercase();
        let at = words.iter().position(|it| *it == option);
        let others = at.map_or(words.clone(), |at| [&words[..at], &words[at + 2..]].concat());
        for mut command in [with(&others), with(&[words[0], "--help"])] {
            command.env(variable, value);
            all.push(command);
        }
    }
    all
}

fn assert_hidden(folder: &Folder, values: &[String]) {
    if !Command::new("unshare").args(["-rn", "true"]).status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: this machine gives no network namespace");
    }
    let commands = commands(folder);
    assert!(commands.len() > 25, "{commands:?}");
    let runs =
        commands.par_iter().flat_map(|base| values.par_iter().flat_map(|it| placements(folder, base, it)));
    let leaks = Vec::from_par_iter(runs.filter_map(|mut command| {
        let output = command.output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let shows = |secret: &str| (0..=secret.len() - 10).any(|at| said.contains(&secret[at..at + 10]));
        [HEX, BASE64, PASSWORD].into_iter().any(shows).then(|| format!("{command:?}: {said}"))
    }));
    assert!(leaks.is_empty(), "{} leaks:\n{}", leaks.len(), leaks[..leaks.len().min(20)].concat());
}

#[test]
fn no_argument_or_variable_shows_a_key() {
    assert_hidden(&Folder::new(), &[format!("0x{HEX}0"), BASE64.into(), format!("whsec_{}", &BASE64[..32])]);
}

#[test]
fn no_argument_or_variable_shows_a_password() {
    let urls = [
        format!("https://ana:{PASSWORD}/w@127.0.0.1:1"),
        format!("https://127.0.0.1:1/?key={PASSWORD}"),
        format!("https://127.0.0.1:1/?a=é,b&key={PASSWORD}"),
    ];
    assert_hidden(&Folder::new(), &urls);
}

#[test]
fn no_file_shows_a_key() {
    let folder = Folder::new();
    let texts = [
        format!("# ana\n{HEX}\n"),
        format!("\"{HEX}\""),
        format!("key = \"{HEX}\""),
        format!("KEY={BASE64}"),
    ];
    let names = Vec::from_iter((0..texts.len()).map(|it| format!("file{it}")));
    names.iter().zip(texts).for_each(|(name, text)| folder.write(name, text));
    assert_hidden(&folder, &names);
}

#[test]
fn a_command_that_aborts_leaves_no_core_dump_for_a_key_to_be_in() {
    use std::os::unix::process::ExitStatusExt;

    use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit};

    let folder = Folder::new();
    assert!(Command::new("mkfifo").arg(folder.path("a.key")).status().unwrap().success());
    let mut reader = folder.spawn("address a.key", "log");
    // This returns once the program has opened the other end.
    let _writer = std::fs::File::options().write(true).open(folder.path("a.key")).unwrap();
    // A handler that the kernel pipes dumps to heeds no limit, so the limit must not be what prevents one.
    let most = getrlimit(Resource::Core).maximum;
    prlimit(Some(Pid::from_child(&reader.0)), Resource::Core, Rlimit { current: most, maximum: most })
        .unwrap();
    crate::common::signal(reader.0.id().into(), Signal::ABORT);
    let status = reader.0.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(Signal::ABORT.as_raw()), false));
}

#[test]
fn a_refused_argument_cannot_steer_a_terminal_or_begin_a_line() {
    let folder = Folder::new();
    let word = "x\u{1b}[2J\u{9b}8m\u{202e}\r\nPaid.";
    for option in ["--request", "--to", "--amount", "--reference", "--timeout", "--api", "--till", "--"] {
        let mut command = folder.command(&format!("transfer --key a.key {option}"));
        let said =
            String::from_utf8(command.arg(word).env("CLICOLOR_FORCE", "1").output().unwrap().stderr).unwrap();
        let has_code = ["\u{1b}[2J", "\u{9b}", "\u{202e}", "\r", "\nPaid"].iter().any(|it| said.contains(it));
        assert!(said.contains("error") && !has_code, "{option}: {said:?}");
    }
    let mut command = folder.command("transfer --key a.key --to");
    let said = String::from_utf8(command.arg(format!("{HEX}\r")).output().unwrap().stderr).unwrap();
    assert!(said.contains("error") && !said.contains(HEX), "{said:?}");
}
