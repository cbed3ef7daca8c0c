//! The shares of the stake that the protocol turns on, in percent, for [`crate::Committee::reaches`].

/// Liars hold strictly less, so this much includes an honest validator.
pub const SOME_HONEST: u64 = 20;

/// Liars and the crashed together hold less, so this much includes an honest validator that runs. More than this leaves
/// too little for a certificate.
pub const SOME_ALIVE: u64 = 40;

/// What a certificate takes. Any two such quorums share [`SOME_HONEST`].
pub const CERTIFICATE: u64 = 60;

/// What makes a block final in one round.
pub const ONE_ROUND: u64 = 80;
