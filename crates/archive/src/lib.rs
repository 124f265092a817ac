//! Old history in an object store.

mod objects;

pub use objects::{Objects, Place, Version};
