//! Subsets of a batch, as one bit per element.

/// Returns the mask of the elements that satisfy `is_selected`. There must be at most 64.
#[inline(always)]
pub(crate) fn select_bits<T>(elements: &[T], is_selected: impl Fn(&T) -> bool) -> u64 {
    let mut bytes = [0u8; 64];
    bytes.iter_mut().zip(elements).for_each(|(byte, element)| *byte = is_selected(element).into());
    // The multiplication gathers the lowest bits of eight bytes in the highest byte.
    let gather = |chunk: &[u8; 8]| u64::from_le_bytes(*chunk).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    bytes.as_chunks().0.iter().rev().fold(0, |mask, chunk| mask << 8 | gather(chunk))
}

/// Returns the positions of the set bits, lowest first.
#[inline(always)]
pub(crate) fn iter_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(position)
    })
}
