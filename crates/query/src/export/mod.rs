//! An answer's graph in other tools' formats. These carry no proof.

mod dot;
mod prov;

pub use dot::dot;
pub use prov::prov;
