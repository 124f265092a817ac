//! Tests of the rule language through its public interface.

mod agreement;
mod election;
mod errors;
mod explanations;
mod fleet;
mod hostile;
mod jobs;
mod limits;
mod long_values;
mod model;
mod network;
mod paths;
mod routing;
mod triggers;
