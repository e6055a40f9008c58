//! A set of entry indexes.

use az::Az;

#[derive(Default)]
pub(super) struct Bitmap {
    words: Vec<u64>,
    count: usize,
}

impl Bitmap {
    /// Makes `index` valid for the other methods.
    pub fn grow_to(&mut self, index: u32) {
        self.words.resize(self.words.len().max(index as usize / 64 + 1), 0);
    }

    /// Adds every index below `end`, which must exceed every member.
    pub fn fill(&mut self, end: u32) {
        self.words[..end as usize / 64].fill(u64::MAX);
        if !end.is_multiple_of(64) {
            self.words[end as usize / 64] = (1 << (end % 64)) - 1;
        }
        self.count = end as usize;
    }

    #[inline]
    pub fn get_count(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn contains(&self, index: u32) -> bool {
        self.words[index as usize / 64] >> (index % 64) & 1 == 1
    }

    #[inline]
    pub fn set(&mut self, index: u32, is_member: bool) {
        self.count = self.count + usize::from(is_member) - usize::from(self.contains(index));
        let word = &mut self.words[index as usize / 64];
        *word = *word & !(1 << (index % 64)) | u64::from(is_member) << (index % 64);
    }

    /// Returns the lowest member that is at least `start`.
    #[inline]
    pub fn find_from(&self, start: u32) -> Option<u32> {
        if self.count == 0 {
            return None;
        }
        let mut word_index = start as usize / 64;
        let mut word = self.words.get(word_index)? & u64::MAX << (start % 64);
        while word == 0 {
            word_index += 1;
            word = *self.words.get(word_index)?;
        }
        Some(word_index.az::<u32>() * 64 + word.trailing_zeros())
    }
}
