//! Compiles the pieces of C++ that RocksDB needs beside its own library.

use std::{env, path::PathBuf};

const OWN: [&str; 2] = ["src/engine/files.cc", "src/engine/leaves/empty.cc"];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    OWN.iter().for_each(|file| println!("cargo::rerun-if-changed={file}"));
    let package = env::var_os("DEP_ROCKSDB_CARGO_MANIFEST_DIR").expect("librocksdb-sys sets it");
    let sources = PathBuf::from(package).join("rocksdb");
    let mut build = cc::Build::new();
    build
        .cpp(true)
        .std("c++20")
        .warnings(false)
        .define("NDEBUG", None)
        .define("ROCKSDB_PLATFORM_POSIX", None)
        .includes([&sources, &sources.join("include")])
        .link_lib_modifier("+whole-archive");
    build.clone().files(OWN).compile("rocksdb_additions");

    // This gives RocksDB the processor's CRC instructions, which any x86-64 since 2011 has. It checksums
    // each large value, and chooses how when it is compiled. Only the environment can give it flags, and
    // `cargo install --git` reads no `.cargo/config.toml`. So the one file that needs them is compiled
    // again here. The linker then has its symbols, and passes over RocksDB's own copy.
    if env::var("CARGO_CFG_TARGET_ARCH").as_deref() == Ok("x86_64") {
        build.flags(["-msse4.2", "-mpclmul"]).file(sources.join("util/crc32c.cc"));
        build.compile("rocksdb_crc32c");
    }
}
