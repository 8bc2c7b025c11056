//! Gives each shared library the same features, whichever crates are being built.
//!
//! Cargo chooses a library's features from the crates that a command names. Without this crate,
//! `cargo test -p CRATE` would compile serde and the whole core again for each `CRATE`.
//! Every crate's tests depend on it, and it holds no code.
