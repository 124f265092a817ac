//! Asking a running cluster, and presenting its answers.
