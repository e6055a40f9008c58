//! Sorts by an integer key.

/// Below this, clearing and summing the counters of a radix sort costs more than it saves.
const MIN_RADIX_SORT_LENGTH: usize = 160;

/// The order of equal keys is unspecified but deterministic.
pub(crate) fn sort_by_integer<T, K: radsort::Key + Ord>(values: &mut [T], get_key: impl Fn(&T) -> K) {
    if values.len() < MIN_RADIX_SORT_LENGTH {
        values.sort_unstable_by_key(get_key);
    } else {
        radsort::sort_by_key(values, get_key);
    }
}
