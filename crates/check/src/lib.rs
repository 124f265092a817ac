//! All that a third party must trust: evidence, verdicts and answers.

pub mod seal;

pub use seal::{Certified, Row, Seal};
