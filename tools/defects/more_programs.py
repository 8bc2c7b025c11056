"""Runs small programs on the checkout's Rust package and on Redisson.

DEFECTS_CACHE may name a folder in which what is built is kept between runs.
"""

import os
import shutil
import subprocess
from pathlib import Path

from game_programs import prepared
from recipes import PROJECT, needs
from rig import SetUpFailed

MANIFEST = """
[package]
name = "program"
version = "0.0.0"
edition = "2024"
[dependencies]
tallyport-client = {{ path = "{}" }}
[profile.dev]
debug = false
[workspace]
"""


def cache(folder, name):
    path = Path(os.environ.get("DEFECTS_CACHE", folder)) / name
    path.mkdir(parents=True, exist_ok=True)
    return path


def rust(folder, program):
    """The command that runs a Rust program which uses `tallyport_client`."""
    needs("cargo")
    package, target = folder / "rust", cache(folder, "target")
    (package / "src").mkdir(parents=True)
    (package / "Cargo.toml").write_text(MANIFEST.format(PROJECT / "shell/client"))
    (package / "src/main.rs").write_text(program)
    shutil.copy(PROJECT / "Cargo.lock", package)
    build = ["cargo", "build", "--quiet", "--offline", "--target-dir", target]
    if (done := subprocess.run(build, cwd=package, capture_output=True, text=True)).returncode:
        raise SetUpFailed(f"the program does not build: {done.stderr[:1000]}")
    return {"args": [shutil.copy(target / "debug/program", package)]}


def java(folder, libraries, program):
    """The same for a Java program, with the libraries of one folder of clients/stock."""
    needs("java")
    jars = prepared(f"{libraries}/lib")
    (folder / "Main.java").write_text(program)
    return {"args": ["java", "-Xmx256m", "-cp", f"{jars}/*", str(folder / "Main.java")]}
