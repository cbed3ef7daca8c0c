//! Validators as peers know each other, and sets of them.

/// Names a running validator, on links and in whatever is kept for each peer. In a certificate it goes by a
/// [`ValidatorIndex`](crate::ValidatorIndex).
pub type ValidatorId = u16;

/// The largest committee whose certificates fit a datagram with room to spare.
pub const MAX_VALIDATORS: usize = 2048;

/// A set of validators: bit `k % 8` of byte `k / 8` stands for validator `k`.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ValidatorSet(pub(crate) Vec<u8>);

impl ValidatorSet {
    /// Adds `validator`, and says whether it is new.
    pub fn insert(&mut self, validator: ValidatorId) -> bool {
        let new = !self.contains(validator);
        let byte = usize::from(validator / 8);
        self.0.resize(self.0.len().max(byte + 1), 0);
        self.0[byte] |= 1 << (validator % 8);
        new
    }

    /// Takes `validator` out.
    pub fn remove(&mut self, validator: ValidatorId) {
        *self = self.iter().filter(|&member| member != validator).collect();
    }

    /// Whether `validator` is in the set.
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.get(usize::from(validator / 8)).is_some_and(|byte| byte & (1 << (validator % 8)) != 0)
    }

    /// The members, in rising order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> {
        let bits = (self.0.len() * 8).min(MAX_VALIDATORS) as ValidatorId;
        (0..bits).filter(|&validator| self.contains(validator))
    }
}

impl Extend<ValidatorId> for ValidatorSet {
    fn extend<I: IntoIterator<Item = ValidatorId>>(&mut self, validators: I) {
        for validator in validators {
            self.insert(validator);
        }
    }
}

impl FromIterator<ValidatorId> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(validators: I) -> Self {
        let mut set = Self::default();
        set.extend(validators);
        set
    }
}

impl std::fmt::Debug for ValidatorSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}
