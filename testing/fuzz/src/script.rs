//! Reads a fuzzer's bytes as a run of choices. When they run out, every choice is zero.

pub(crate) struct Script<'a>(pub(crate) &'a [u8]);

impl<'a> Script<'a> {
    pub(crate) fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub(crate) fn flag(&mut self) -> bool {
        self.byte() & 1 == 1
    }

    pub(crate) fn below(&mut self, limit: usize) -> usize {
        let high = if limit > 256 { self.byte() } else { 0 };
        usize::from(u16::from_le_bytes([self.byte(), high])) % limit.max(1)
    }

    pub(crate) fn bytes(&mut self, most: usize) -> &'a [u8] {
        let count = self.below(most + 1).min(self.0.len());
        self.0.split_off(..count).unwrap_or_default()
    }

    /// One of the last items, which are the likeliest to still matter.
    pub(crate) fn recent<'b, T>(&mut self, items: &'b [T], most: usize) -> Option<&'b T> {
        items.iter().rev().nth(self.below(items.len().min(most)))
    }

    /// Mostly a number close to `usual`, and sometimes one at the edge of its type.
    pub(crate) fn near(&mut self, usual: u64) -> u64 {
        match u64::from(self.byte()) {
            choice @ 0..200 => (usual + choice % 5).saturating_sub(1),
            choice @ 200..240 => (usual + choice).saturating_sub(208),
            choice @ 240..244 => choice - 240,
            choice => u64::MAX - (255 - choice),
        }
    }

    /// Leaves `bytes` alone half of the time, and otherwise changes them in one place.
    pub(crate) fn tamper(&mut self, bytes: &mut Vec<u8>) {
        let (how, place) = (self.below(8), self.below(bytes.len()));
        let patch = match how {
            0 => return bytes.truncate(place),
            1 => vec![self.byte()],
            2 => self.near(0).to_le_bytes().to_vec(),
            3 => return bytes.extend_from_slice(self.bytes(8)),
            _ => return,
        };
        bytes[place..].iter_mut().zip(patch).for_each(|(byte, new)| *byte = new);
    }
}
