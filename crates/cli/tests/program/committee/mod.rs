//! Changes of committee among real processes, made with the commands that operators use.

mod barriers;
mod changes;
mod closing;
mod faults;
mod history;
mod identities;
mod intents;
mod leavers;
mod operators;
mod readers;
mod refusals;
mod renewal;
mod restrictions;
mod retired;
mod slots;
mod succession;
