//! Lua as Redis offers it to scripts, on [Luau](https://luau.org), sandboxed and within a budget.
//!
//! A script shares its thread with other requests, so it must end within milliseconds. Luau is the one
//! well-kept Lua that can be stopped anywhere, even inside a pattern or under `pcall`. Each thread has
//! one interpreter, in which all that outlives a run is read-only, so no script can affect the next.
//!
//! | module | what it holds |
//! |---|---|
//! | `interpreter` | a thread's Luau, its compiled scripts and its garbage |
//! | `bridge` | a run's words, calls and interrupts, on Luau's own stack |
//! | `compiler` | checking a source, and compiling it within a budget |
//! | `meter`, `stepping` | counting a run's work and memory, and timing its operators on long strings |
//! | `overrun` | the CPU time of all the runs of a request, and of a turn |
//! | `library`, `prelude.lua` | what a script can reach: the parts in Rust, and those in Lua |
//! | `blind_calls`, `tokens` | finding the commands whose replies a script ignores |
//! | `varargs`, `assignments` | Lua 5.1's table `arg`, and its order of assignments |
//! | `shebang` | the flags on a script's first line |
//! | `reply`, `number` | a script's value as RESP, and numbers to and from text |

#![warn(missing_docs)]

mod assignments;
mod blind_calls;
mod bridge;
mod compiler;
mod interpreter;
mod library;
mod meter;
mod number;
mod overrun;
mod reply;
mod shebang;
mod stepping;
mod tokens;
mod varargs;

use tallyport_model::Blob;

pub use crate::{
    compiler::{COMPILE_ERROR, has_hazard, weight},
    interpreter::{WorkingSet, compile, reset, run},
    library::chance::rests_on_chance,
    meter::set_cpu_clock,
    overrun::has_time_to_run,
    shebang::forbids_writes,
};

/// A longer script is refused, since it is compiled in one go.
pub const MAX_SOURCE_BYTES: usize = 64 << 10;
/// The most that one run may allocate in all, unless it is given more than the usual work.
pub const MAX_MEMORY_BYTES: usize = 8 << 20;

/// Renews what this thread may compile and run before it must attend to its other requests.
pub fn begin_turn() {
    compiler::begin_turn();
    interpreter::begin_turn();
    overrun::begin_turn();
}

/// What runs the commands that a script calls.
pub trait Commands {
    /// Returns the command's reply in RESP, and the work that it took. `None` ends the run.
    fn call(&mut self, call: Call) -> Option<(Vec<u8>, u64)>;
}

/// One `redis.call` or `redis.pcall`.
pub struct Call<'a> {
    /// The command's name and its arguments, one after another.
    pub bytes: &'a [u8],
    /// Where each of those words is. There is at least one.
    pub spans: &'a [std::ops::Range<usize>],
    /// Whether the reply is wanted in RESP3.
    pub is_resp3: bool,
    /// Whether the script drops the reply and cannot catch an error, so that it goes the same way
    /// whatever the command returns, or else fails as a whole.
    pub is_blind: bool,
    /// A command that finds that it would take more than this may stop, and say so by its work.
    pub work_left: u64,
}

/// What a script is given.
#[derive(Default)]
pub struct Input<'a> {
    /// `KEYS`.
    pub keys: &'a [Blob],
    /// `ARGV`.
    pub arguments: &'a [Blob],
    /// For `math.random`.
    pub seed: u64,
}

/// Why a run has no reply.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Failure {
    /// Nothing caught this error.
    Error {
        /// Its text, which begins with a code such as `ERR`.
        text: String,
        /// The line that was running.
        line: usize,
    },
    /// Something has ended it that no script can catch.
    Halt(Halt),
}

/// What can end a run from outside.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Halt {
    /// Its work is spent.
    Work,
    /// It would have passed [`MAX_MEMORY_BYTES`].
    Memory,
    /// It or its request has used far more [CPU time](set_cpu_clock) than their work accounts for. If
    /// it has taken no work, the [turn](begin_turn) had no time left to begin it. Unlike the others,
    /// this may not happen again.
    Time,
    /// A [call](Commands::call) has ended it.
    Call,
}

/// A script's error as text. A receipt may keep it for ever, so it is cut short.
pub fn error_text(error: &[u8]) -> String {
    const MAX_BYTES: usize = 1024;
    String::from_utf8_lossy(&error[..error.len().min(MAX_BYTES)]).into_owned()
}

/// The SHA-1 of some bytes in hexadecimal, by which Redis names a script.
pub fn sha1_hex(bytes: &[u8]) -> String {
    sha1_smol::Sha1::from(bytes).digest().to_string()
}
