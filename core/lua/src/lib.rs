//! Lua 5.1 as Redis offers it to scripts, with every operation counted.
//!
//! A script shares its thread with other requests, so it must end within milliseconds, and a simulation
//! must replay. So each operator, each byte that is copied or compared, and each move of a pattern is
//! charged to one budget. No result depends on a clock, an address or the order of a hash table.
//!
//! The budget also bounds what a run can allocate. It therefore collects no garbage, and frees everything
//! as it ends. Nothing outlives a run, so one script cannot affect the next.
//!
//! | module | what it holds |
//! |---|---|
//! | `syntax` | source text to a tree, in which names are already resolved |
//! | `vm` | walking that tree, calls, operators and the budget |
//! | `library` | the global functions, `string`, `table`, `math`, `bit`, `struct`, `cjson`, `cmsgpack` and `redis` |
//! | `value`, `table`, `number` | the data |
//! | `reply` | values to and from RESP |

#![warn(missing_docs)]

mod library;
mod number;
mod reply;
mod syntax;
mod table;
mod value;
mod vm;

use bumpalo::Bump;
use tallyport_model::Blob;

use crate::{
    value::Value,
    vm::{Throw, Vm},
};

/// A longer script is refused, since it is compiled in one go.
pub const MAX_SOURCE_BYTES: usize = 128 << 10;
/// The most that one run may allocate in all.
pub const MAX_MEMORY_BYTES: usize = 8 << 20;

/// A compiled script.
pub struct Program(syntax::tree::Function);

/// What runs the commands that a script calls.
pub trait Commands {
    /// Returns the command's reply in RESP, and the work that it took. `None` ends the run.
    fn call(&mut self, call: Call) -> Option<(Vec<u8>, u64)>;

    /// Whether the script's user may run a command, or the error that says why nobody could.
    fn is_permitted(&mut self, words: &[&[u8]]) -> Result<bool, String>;
}

/// One `redis.call` or `redis.pcall`.
pub struct Call<'a> {
    /// The command's name, and then its arguments.
    pub words: &'a [&'a [u8]],
    /// Whether the reply is wanted in RESP3.
    pub is_resp3: bool,
    /// Whether the script drops the reply and cannot catch an error, so that it goes the same way
    /// whatever the command returns, or else fails as a whole.
    pub is_blind: bool,
    /// A command that finds that it would take more than this may stop, and say so by its work.
    pub work_left: u64,
}

/// What a script is given.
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
        line: u32,
    },
    /// Its work was spent on this line.
    OutOfWork(u32),
    /// It would have passed [`MAX_MEMORY_BYTES`] on this line.
    OutOfMemory(u32),
    /// A [call](Commands::call) ended it.
    Halted,
}

impl Program {
    /// The error says which line is at fault, and how.
    pub fn compile(source: &[u8]) -> Result<Program, String> {
        syntax::parse(source).map(Program)
    }

    /// Runs the script, and returns its reply in RESP3. What it does is taken from `work`.
    pub fn run(
        &self,
        input: &Input,
        work: &mut u64,
        commands: &mut dyn Commands,
    ) -> Result<Vec<u8>, Failure> {
        let arena = Bump::new();
        let mut vm = Vm::new(&arena, *work, input.seed, commands);
        let result = library::install(&mut vm, input)
            .and_then(|()| vm.run_main(&self.0))
            .and_then(|value| reply::to_resp(&mut vm, value));
        *work = vm.work_left();
        result.map_err(|throw| match throw {
            Throw::Error => Failure::Error { text: error_text(&vm), line: vm.line },
            Throw::OutOfWork => Failure::OutOfWork(vm.line),
            Throw::OutOfMemory => Failure::OutOfMemory(vm.line),
            Throw::Halted => Failure::Halted,
        })
    }
}

/// The SHA-1 of some bytes in hexadecimal, by which Redis names a script.
pub fn sha1_hex(bytes: &[u8]) -> String {
    sha1_smol::Sha1::from(bytes).digest().to_string()
}

/// A receipt may keep this for ever, so it is cut short.
fn error_text(vm: &Vm) -> String {
    const MAX_BYTES: usize = 1024;
    let text = |bytes: &[u8]| String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_BYTES)]).into_owned();
    match (vm.thrown, vm.error_field(vm.thrown)) {
        (_, Some(error)) => text(error),
        (Value::String(error), _) => format!("ERR {}", text(error)),
        (Value::Number(error), _) => format!("ERR {}", number::general(error, 14)),
        (Value::Table(_), _) => "ERR unknown error".into(),
        (Value::Boolean(error), _) => format!("ERR {error}"),
        (other, _) => format!("ERR {}", other.type_name()),
    }
}
