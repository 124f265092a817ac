//! What the searches make of the fleet's notes.

mod fleet;
mod models;
mod offers;
mod suspects;

pub(crate) use self::models::{End, Models};
pub(crate) use self::offers::unnoted_offers;
pub(crate) use self::suspects::{Costs, MAX_REGIONS, disagree, region, with_numbers};
