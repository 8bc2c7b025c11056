//! Names the commit for `--version`. A build without the repository may give it in `TALLYPORT_COMMIT`.

use std::{env, process::Command};

fn main() {
    println!("cargo::rerun-if-env-changed=TALLYPORT_COMMIT");
    let given = env::var("TALLYPORT_COMMIT").ok().filter(|commit| !commit.is_empty());
    let commit = given.or_else(checked_out).unwrap_or_else(|| "unknown commit".into());
    println!("cargo::rustc-env=TALLYPORT_VERSION={} ({commit})", env!("CARGO_PKG_VERSION"));
}

fn checked_out() -> Option<String> {
    // The reflog grows whenever HEAD moves, whether by a commit, a merge or a checkout.
    println!("cargo::rerun-if-changed={}", rev_parse(["--git-path", "logs/HEAD"])?);
    rev_parse(["--short=8", "HEAD"])
}

/// The repository is named, or sources that were unpacked inside another would take its commit.
fn rev_parse(arguments: [&str; 2]) -> Option<String> {
    let mut git = Command::new("git");
    let output =
        git.args(["--git-dir", "../../.git", "rev-parse"]).args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
