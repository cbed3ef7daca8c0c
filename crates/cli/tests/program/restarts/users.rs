//! A validator that two users of one machine run in turn, as when it is launched from a login and then becomes a service.

use std::os::unix::fs::chown;

use super::chain::Chain;

/// The test stays one user, so the two swap their files in memory instead. Only root can.
fn change_user(chain: &Chain) {
    let files = format!("{}*", chain.folder.anchor(0).display());
    chain.each(0..1, &format!("for it in {files}; do chown -h $((4321 - $(stat -c %u $it))) $it; done"));
}

/// A life of the other user's, who cannot write to the first one's anchor. So that is put back as it was.
/// Then, after `meanwhile`, the first user starts on the folder that it left.
fn comes_back_after_another_user(meanwhile: &str) -> Option<Chain> {
    let mut chain = Chain::launched(1);
    let anchor = chain.folder.anchor(0).display().to_string();
    chain.kill(0..1);
    chain.back_up(0..1);
    chain.each(0..1, &format!("cp {anchor} unwritten"));
    if chown(chain.folder.path("unwritten"), Some(4321), None).is_err() {
        eprintln!("skipped: this user cannot give a file away");
        return None;
    }
    change_user(&chain);
    chain.start(0..1);
    chain.await_operators(0..1);
    chain.confirm(0..1);
    for _ in 0..2 {
        chain.goes_on();
        chain.kill(0..1);
        chain.start(0..1);
        chain.needs_no_operator(0);
    }
    chain.kill(0..1);
    change_user(&chain);
    chain.each(0..1, &format!("cat unwritten > {anchor}"));
    chain.roll_back(0..1);
    chain.each(0..1, &meanwhile.replace("{}", &anchor));
    chain.start(0..1);
    Some(chain)
}

#[test]
fn an_anchor_vouches_for_no_copy_after_another_users_life() {
    let Some(mut chain) = comes_back_after_another_user("true") else { return };
    chain.await_operators(0..1);
    chain.confirm(0..1);
    chain.goes_on();
    chain.kill(0..1);
    chain.start(0..1);
    chain.needs_no_operator(0);
}

/// The first is root, on the other's folder, and the other's anchor has been deleted as the guide says.
#[test]
fn even_if_that_user_owns_the_data_folder() {
    let meanwhile = "chown 4321 v#/data && find {}.* -type f -delete";
    let Some(chain) = comes_back_after_another_user(meanwhile) else { return };
    chain.await_operators(0..1);
}

/// The name is of the right form. Only root can give the link away.
#[test]
fn a_stranger_cannot_pass_for_such_a_user() {
    let mut chain = Chain::launched(1);
    let link = format!("{}.turn-7-{}", chain.folder.anchor(0).display(), "5e".repeat(32));
    chain.kill(0..1);
    chain.each(0..1, &format!("ln -s / {link} && (chown -h 4321 {link} 2> /dev/null || true)"));
    chain.start(0..1);
    chain.needs_no_operator(0);
}
