//! The validator's state, in parts that know nothing of each other or of the machine.

pub(crate) mod bans;
pub(crate) mod blocks;
pub(crate) mod builder;
pub(crate) mod courier;
pub(crate) mod dealer;
pub(crate) mod early;
pub(crate) mod echoes;
pub(crate) mod effects;
pub(crate) mod household;
pub(crate) mod incoming;
pub(crate) mod intake;
pub(crate) mod library;
pub(crate) mod outbox;
pub(crate) mod pacemaker;
pub(crate) mod presence;
pub(crate) mod rejoin;
pub(crate) mod throttle;
