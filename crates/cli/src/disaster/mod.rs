//! What is left to do for a chain that has lost over 40% of its stake for good.

mod export;
mod succession;

pub(crate) use export::Export;
pub(crate) use succession::{GiveTestament, Succeed};
