//! Logs, copies and journals on disk.
