//! Tests of the rule language through its public interface.

mod jobs;
mod network;
mod routing;
