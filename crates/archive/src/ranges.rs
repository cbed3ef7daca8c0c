//! Sets of volumes in a form that fits one datagram.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::Volume;
use crate::policy::MOST_ADOPTED_RANGES;

/// The `ranges` are rising.
pub(crate) fn is_among(ranges: &[Range<Volume>], volume: Volume) -> bool {
    ranges.get(ranges.partition_point(|it| it.end <= volume)).is_some_and(|it| it.contains(&volume))
}

/// At most [`MOST_ADOPTED_RANGES`] rising ranges that hold all these `volumes`. The narrowest gaps are filled in.
pub(crate) fn ranges_of(volumes: &BTreeSet<Volume>) -> Vec<Range<Volume>> {
    let mut gaps = Vec::from_iter(
        volumes
            .iter()
            .zip(volumes.iter().skip(1))
            .map(|(low, &high)| low + 1..high)
            .filter(|it| !it.is_empty()),
    );
    gaps.sort_by_key(|it| std::cmp::Reverse(it.end - it.start));
    gaps.truncate(MOST_ADOPTED_RANGES - 1);
    gaps.sort_by_key(|it| it.start);
    let starts = volumes.first().copied().into_iter().chain(gaps.iter().map(|it| it.end));
    let ends = gaps.iter().map(|it| it.start).chain(volumes.last().map(|it| it + 1));
    starts.zip(ends).map(|(start, end)| start..end).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_ranges_are_joined_across_their_narrowest_gaps() {
        assert_eq!(ranges_of(&BTreeSet::new()), []);
        assert_eq!(ranges_of(&[1, 2, 3, 7].into()), [1..4, 7..8]);
        let volumes = BTreeSet::from_iter((0..200).map(|it| it * it));
        let ranges = ranges_of(&volumes);
        assert_eq!((ranges.len(), ranges.last()), (MOST_ADOPTED_RANGES, Some(&(199 * 199..199 * 199 + 1))));
        assert!(volumes.iter().all(|&it| is_among(&ranges, it)) && !is_among(&ranges, 199 * 199 - 1));
    }
}
