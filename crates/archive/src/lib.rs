//! Old history in an object store.
//!
//! A node's [`Archivist`] moves the old files of the logs that it keeps to the [`Archive`], and its [`Reader`]
//! gets pages back for questions. A notary's [`Anchor`] keeps its last seal there. Keepers exchange no message about any of it.
//!
//! | always | so |
//! |---|---|
//! | A keeper deletes a file only after it has read all of it back, and proven each block by the sealed head. | Junk from an uploader or the store erases nothing. |
//! | Each upload has a name of its own that nobody can foresee, and is never written again. | A liar cannot take a place first, and no node needs the right to overwrite. |
//! | A keeper that deletes a file has first named the copy that it checked, in a folder that only it can write. | No liar can hide that copy from a keeper on a new disk. |
//! | Whatever is read is checked by hash, and failing that, other copies are tried. | A wrong or missing object is a gap, and says nothing about any node. |
//! | A keeper that lacks a file asks its peers first, and vouches only for blocks on its own disk. | No copy is deleted on the strength of an object that nobody has read. |
//! | Nothing is given up unless the store has said that it is [absent](Found::Absent), in a listing that was not cut. | A store that fails, or refuses what correct nodes have put there, costs only time. |
//! | Only threads of their own wait for the store. | Recording and recent questions go on without it. |

mod anchor;
mod archive;
mod archivist;
mod copy;
mod objects;
mod reader;

pub use anchor::Anchor;
pub use archive::{Archive, Traffic, cluster_folder};
pub use archivist::{Archivist, Duty, Outlook, retrievers};
pub use inquest_store::SEGMENT_BLOCKS;
pub use objects::{Found, Listing, Objects, Place, Version, memory};
pub use reader::Reader;
