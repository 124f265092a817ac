//! Connections authenticated by roster keys.
