//! One validator, real signatures, and each rule in turn. Most tests have ten validators of equal stake.

mod ahead;
mod culprits;
mod fallback;
mod finality;
mod harness;
mod limits;
mod restart;
mod signatures;
