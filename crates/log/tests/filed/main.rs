//! The same tests as for blocks that lie by position, and those of filed blocks alone.

#[path = "../log/damage.rs"]
mod damage;
#[path = "../log/honest.rs"]
mod honest;
mod layout;
#[path = "../log/model.rs"]
mod model;

const IS_FILED: bool = true;
