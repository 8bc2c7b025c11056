//! Gives RocksDB the processor's CRC instructions, which any x86-64 since 2011 has.
//!
//! RocksDB checksums each large value, and chooses how when it is compiled. Only the environment can
//! give it flags, and `cargo install --git` reads no `.cargo/config.toml`. So the one file that needs
//! them is compiled again here. The linker then has its symbols, and passes over RocksDB's own copy.

use std::{env, path::PathBuf};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if env::var("CARGO_CFG_TARGET_ARCH").as_deref() != Ok("x86_64") {
        return;
    }
    let package = env::var_os("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    let sources = PathBuf::from(package).join("rocksdb");
    cc::Build::new()
        .cpp(true)
        .std("c++20")
        .warnings(false)
        .flags(["-msse4.2", "-mpclmul"])
        .define("NDEBUG", None)
        .define("ROCKSDB_PLATFORM_POSIX", None)
        .includes([&sources, &sources.join("include")])
        .file(sources.join("util/crc32c.cc"))
        .link_lib_modifier("+whole-archive")
        .compile("rocksdb_crc32c");
}
