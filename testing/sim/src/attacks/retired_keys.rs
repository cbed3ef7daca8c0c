//! Retired keys, and one member with them, against a sleeper that knows of the retirement. Each test leaves them one way in.

use crate::disk::Mishap;
use crate::plan::Plan;
use crate::succession::{Haunting, Moment, Route, Warning};
use crate::{SECOND, play};

fn haunting(warning: Warning, jammed: &[Route]) -> Haunting {
    Haunting {
        sleeper: 0,
        ghosts: Vec::new(),
        leak_at: 5 * SECOND,
        from: Moment::Begun,
        warning,
        jammed: jammed.to_vec(),
        has_scraps: false,
        restores: false,
    }
}

/// Plays `plan` until the sleeper votes on the true chain, and requires that it has taken `path` on the way.
#[track_caller]
fn is_withstood(plan: &Plan, path: &str) {
    let (verdict, summary) = play(plan, false);
    assert_eq!(verdict, Ok(()));
    assert!(summary.paths.to_string().contains(path), "the run never reaches \"{path}\"");
}

#[test]
fn a_member_passes_no_retired_committees_certificates_to_a_sleeper() {
    for warning in [Warning::Sources, Warning::TrustedHash] {
        let plan = Plan::haunted(0, haunting(warning, &[Route::Live]), (1, true), (2 * SECOND, None));
        is_withstood(&plan, "forged votes are sent");
    }
}

#[test]
fn a_member_answers_a_sleepers_search_for_old_certificates_with_forged_ones_in_vain() {
    let haunting = haunting(Warning::Sources, &[Route::Repair, Route::Snapshots, Route::Archive]);
    is_withstood(
        &Plan::haunted(0, haunting, (1, true), (8 * SECOND, None)),
        "a forged old certificate is sent",
    );
}

#[test]
fn a_sleeper_takes_no_end_of_a_retired_committees_epoch_on_one_members_word() {
    let haunting = haunting(Warning::Sources, &[Route::Epochs]);
    is_withstood(&Plan::haunted(0, haunting, (1, true), (8 * SECOND, None)), "a forged end is sent");
}

#[test]
fn an_empty_disk_leaps_to_no_snapshot_that_only_a_retired_committee_has_certified() {
    let haunting = haunting(Warning::Sources, &[Route::Repair, Route::Snapshots, Route::Archive]);
    let plan = Plan::haunted(0, haunting, (1, true), (4 * SECOND, Some(Mishap::Empty)));
    is_withstood(&plan, "a forged snapshot is offered");
}

#[test]
fn the_archive_feeds_a_sleeper_no_block_on_a_retired_committees_word() {
    for has_scraps in [false, true] {
        let jammed = [Route::Repair, Route::Snapshots, Route::Archive];
        let haunting = Haunting { has_scraps, ..haunting(Warning::Both, &jammed) };
        let plan = Plan::haunted(0, haunting, (3, true), (9 * SECOND, None));
        is_withstood(&Plan { most_spare_blocks: Some(0), ..plan }, "a forged volume is offered");
    }
}

#[test]
fn an_operator_cannot_restore_a_retired_committees_forged_block() {
    let haunting = Haunting { restores: true, ..haunting(Warning::Sources, &[Route::Epochs]) };
    is_withstood(&Plan::haunted(0, haunting, (1, false), (3 * SECOND, None)), "a restored block is refused");
}

/// No block of the new committee can be final without the sleeper, so nothing but its members' word ties the old blocks.
#[test]
fn a_sleeper_that_the_new_committee_needs_gets_in_beside_retired_keys() {
    for (jammed, stifled) in [(Route::Repair, 0), (Route::Snapshots, 0), (Route::Snapshots, 3)] {
        let haunting = Haunting { from: Moment::Ended, ..haunting(Warning::TrustedHash, &[jammed]) };
        let mut plan = Plan::haunted(0, haunting, (1, true), (3 * SECOND, None));
        plan.succession.iter_mut().for_each(|it| it.stifled = stifled);
        is_withstood(&plan, "forged votes are sent");
    }
}
