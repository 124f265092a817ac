//! Test clusters, loads, lies, the simulator and benchmarks.
