//! What the liar can do to its replies when it is questioned.

use inquest_find::Reply;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replies {
    None,
    Empty,
    WithoutFirstPage,
    WithoutLastPage,
}

impl Replies {
    pub const ALL: [(Self, &str); 4] = [
        (Self::None, "leaves questions to its witnesses"),
        (Self::Empty, "replies with no pages"),
        (Self::WithoutFirstPage, "leaves the first page out of each reply"),
        (Self::WithoutLastPage, "leaves the last page out of each reply"),
    ];

    pub fn edit(self, mut reply: Reply) -> Option<Reply> {
        match self {
            Self::None => return None,
            Self::Empty => reply.pages.clear(),
            Self::WithoutFirstPage => {
                reply.pages = reply.pages.get(1..).unwrap_or_default().to_vec().into()
            }
            Self::WithoutLastPage => _ = reply.pages.pop(),
        }
        Some(reply)
    }
}
