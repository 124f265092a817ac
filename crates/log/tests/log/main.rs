//! The log against a naive model, and against damage.

mod damage;
mod honest;
mod model;

const IS_FILED: bool = false;
