//! Runs a test again in a network namespace of its own.

use std::{env, process::Command, thread};

const INSIDE: &str = "TIDEWATER_IN_NAMESPACE";

/// Says whether this is the run inside the namespace. If not, that run has passed, or cannot be had.
pub(crate) fn is_inside(setup: &str) -> bool {
    if env::var_os(INSIDE).is_some() {
        return true;
    }
    let isolated = |script: String| {
        let mut command = Command::new("unshare");
        command.args(["-rn", "sh", "-c", &script]).env(INSIDE, "1");
        command
    };
    if isolated(setup.into()).output().is_ok_and(|it| it.status.success()) {
        let mut test = isolated(format!("{setup} && exec \"$0\" --exact \"$1\""));
        let run =
            test.arg(env::current_exe().unwrap()).arg(thread::current().name().unwrap()).output().unwrap();
        assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stdout));
    } else {
        eprintln!("skipped: this machine gives no network namespace");
    }
    false
}
