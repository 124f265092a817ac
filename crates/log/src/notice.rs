use crate::{Head, Packed, Page, PageId, PageRef};

/// A page that a keeper serves once every other has said that it lacks the block which ends in some head.
///
/// An asker who gets neither this nor that block's root has reached no keeper, or one that still searches.
pub struct LossNotice {
    pub page: Packed,
    pub reference: PageRef,
}

impl LossNotice {
    pub fn of(head: &Head) -> Self {
        let page = Packed::new(
            PageId::new(head.blocks.saturating_sub(1), 0),
            &[&[u8::MAX][..], &head.root.0].concat(),
        );
        let reference = Page::unpack(&page).expect("it was just packed").reference();
        Self { page, reference }
    }
}
