//! Work for the disk.
