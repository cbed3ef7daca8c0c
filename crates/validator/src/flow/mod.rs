//! What a validator does, one activity to a module. Each is a set of methods on [`crate::Validator`].

pub(crate) mod announcing;
mod collecting;
pub(crate) mod committing;
mod dealing;
pub(crate) mod fetching;
mod forwarding;
pub(crate) mod leading;
pub(crate) mod measuring;
mod receiving;
pub(crate) mod recovery;
mod serving;
mod starting;
pub(crate) mod throttling;
mod voting;
