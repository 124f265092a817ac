//! The notary: agreement on one table of every node's head.
