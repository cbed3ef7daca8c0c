//! Restarts, reboots and restored disks, with nothing but `init`, `run`, `confirm` and the generated config.

mod anchors;
mod bad_disks;
mod intact;
mod known_issues;
mod lost_blocks;
mod moves;
mod old;
mod second_copy;
mod strangers;
mod users;

use crate::chain;
