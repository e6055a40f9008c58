//! The blocks that patches have written, in pages that versions share.

use std::sync::Arc;

use crate::block::Block;

const PAGE_BLOCKS: usize = 32;

#[derive(Default)]
pub(crate) struct PatchedBlocks<const W: usize> {
    full_pages: Vec<Arc<[Block<W>; PAGE_BLOCKS]>>,
    last_page: Vec<Block<W>>,
}

impl<const W: usize> PatchedBlocks<W> {
    /// Most patches append a block, which would otherwise copy the last page a second time.
    pub fn copy_with_spare_blocks(&self, spare_count: usize) -> Self {
        let mut last_page = Vec::with_capacity(PAGE_BLOCKS.min(self.last_page.len() + spare_count));
        last_page.extend_from_slice(&self.last_page);
        Self { full_pages: self.full_pages.clone(), last_page }
    }

    pub fn len(&self) -> usize {
        self.full_pages.len() * PAGE_BLOCKS + self.last_page.len()
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> &Block<W> {
        let page = self.full_pages.get(index / PAGE_BLOCKS).map_or(self.last_page.as_slice(), |page| page.as_slice());
        &page[index % PAGE_BLOCKS]
    }

    /// Replaces a block, or appends one if `index` is the length.
    pub fn set_block(&mut self, index: usize, block: Block<W>) {
        if let Some(page) = self.full_pages.get_mut(index / PAGE_BLOCKS) {
            Arc::make_mut(page)[index % PAGE_BLOCKS] = block;
        } else if let Some(old) = self.last_page.get_mut(index % PAGE_BLOCKS) {
            *old = block;
        } else {
            self.last_page.push(block);
            if let Some(page) = self.last_page.first_chunk() {
                self.full_pages.push(Arc::new(*page));
                self.last_page.clear();
            }
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        (self.full_pages.len() * PAGE_BLOCKS + self.last_page.capacity()) * size_of::<Block<W>>()
    }
}
