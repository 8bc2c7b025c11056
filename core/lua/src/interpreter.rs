//! A thread's Luau, with the scripts that it has compiled.

use std::cell::RefCell;

use mlua::{
    Function, Lua, LuaOptions, MultiValue, Result, StdLib, Table, Value, VmState,
    chunk::{ChunkMode, Compiler},
};
use tallyport_model::{Blob, HashMap};

use crate::{
    Commands, Failure, Halt, Input, MAX_MEMORY_BYTES, MAX_SOURCE_BYTES, blind_calls, error_text,
    library::{self, redis::Caller},
    meter, reply, shebang,
};

/// Compiled scripts are all dropped when their sources come to this. Each collection goes through them.
const MAX_COMPILED_BYTES: usize = 2 << 20;
const BYTES_PER_SCRIPT: usize = 1 << 10;
/// Garbage is collected between runs, when there is so much.
const MAX_GARBAGE_BYTES: usize = 512 << 10;

thread_local! {
    static INTERPRETER: RefCell<Option<Interpreter>> = const { RefCell::new(None) };
}

struct Interpreter {
    lua: Lua,
    /// A script's globals, and the prelude's function that runs a script.
    globals: Table,
    start: Function,
    compiled: HashMap<Blob, Function>,
    compiled_bytes: usize,
    /// The memory in use after the last collection.
    live_bytes: usize,
}

/// Drops this thread's interpreter. What a run allocates, and so its work, depends a little on the runs
/// before it. A simulation that must replay therefore begins with this.
pub fn reset() {
    INTERPRETER.set(None);
}

/// Checks that a script compiles. The error says which line is at fault, and how.
pub fn compile(source: &Blob) -> std::result::Result<(), String> {
    with_interpreter(|interpreter| interpreter.function(source).map(drop))
}

/// Runs a script, and returns its reply in RESP3. What it does is taken from `work`.
pub fn run(
    source: &Blob,
    input: &Input,
    work: &mut u64,
    commands: &mut dyn Commands,
) -> std::result::Result<Vec<u8>, Failure> {
    with_interpreter(|interpreter| {
        let script =
            interpreter.function(source).map_err(|text| Failure::Error { text, line: 0 })?;
        let (lua, memory) = (&interpreter.lua, interpreter.lua.used_memory());
        meter::start(*work, memory);
        lua.set_memory_limit(memory + MAX_MEMORY_BYTES).expect("Luau's memory can be limited");
        let result = interpreter.run(script, input, commands).unwrap_or_else(|error| {
            Err(Failure::Error { text: format!("ERR {}", library::message_of(&error)), line: 0 })
        });
        lua.set_memory_limit(0).expect("Luau's memory can be limited");
        *work = meter::work_left();
        meter::halted().map_or(result, |halt| Err(Failure::Halt(halt)))
    })
}

fn with_interpreter<T>(task: impl FnOnce(&mut Interpreter) -> T) -> T {
    INTERPRETER.with_borrow_mut(|slot| {
        let interpreter = slot.get_or_insert_with(|| Interpreter::new().expect("the prelude runs"));
        let result = task(interpreter);
        interpreter.collect_if_due();
        result
    })
}

impl Interpreter {
    fn new() -> Result<Interpreter> {
        let libraries = StdLib::STRING | StdLib::TABLE | StdLib::MATH | StdLib::BIT;
        let lua = Lua::new_with(libraries, LuaOptions::new())?;
        lua.gc_stop();
        let prelude = lua.load(include_str!("prelude.lua")).set_name("=library");
        let (globals, start) = prelude.call(library::natives(&lua)?)?;
        lua.set_interrupt(|lua| meter::interrupt(lua).map(|()| VmState::Continue));
        let (compiled, live_bytes) = (HashMap::default(), lua.used_memory());
        Ok(Interpreter { lua, globals, start, compiled, compiled_bytes: 0, live_bytes })
    }

    fn function(&mut self, source: &Blob) -> std::result::Result<Function, String> {
        if let Some(function) = self.compiled.get(source) {
            return Ok(function.clone());
        }
        if source.len() > MAX_SOURCE_BYTES {
            return Err(format!(
                "ERR script too large: the limit is {} KiB",
                MAX_SOURCE_BYTES >> 10
            ));
        }
        let code = blind_calls::mark(shebang::strip(source)?);
        // The source is always compiled, so nobody can pass off bytecode as a script.
        let bytecode = Compiler::new().set_optimization_level(0).compile(code);
        let function = bytecode.and_then(|bytecode| {
            let chunk =
                self.lua.load(bytecode).set_mode(ChunkMode::Binary).set_name("=user_script");
            chunk.set_environment(self.globals.clone()).into_function()
        });
        let function = function.map_err(|error| {
            let message = error_text(library::message_of(&error).as_bytes());
            format!("ERR Error compiling script (new function): user_script:{message}")
        })?;
        if self.compiled_bytes > MAX_COMPILED_BYTES {
            (self.compiled, self.compiled_bytes) = Default::default();
        }
        self.compiled_bytes += BYTES_PER_SCRIPT + source.len();
        self.compiled.insert(source.clone(), function.clone());
        Ok(function)
    }

    fn run(
        &self,
        script: Function,
        input: &Input,
        commands: &mut dyn Commands,
    ) -> Result<std::result::Result<Vec<u8>, Failure>> {
        let lua = &self.lua;
        let list = |words: &[Blob]| {
            meter::charge(8 * words.len())?;
            lua.create_sequence_from(words.iter().map(|word| mlua::LuaString::wrap(&**word)))
        };
        let (keys, arguments) = (list(input.keys)?, list(input.arguments)?);
        self.globals.set_readonly(false);
        let given = self.globals.raw_set("KEYS", keys).and(self.globals.raw_set("ARGV", arguments));
        self.globals.set_readonly(true);
        given?;
        let mut caller = Caller::new(commands);
        let (value, is_resp3, line): (Value, bool, Option<usize>) = lua.scope(|scope| {
            let call =
                scope.create_function_mut(|lua, words: MultiValue| caller.call(lua, words))?;
            self.start.call((script, call, input.seed as i32))
        })?;
        match (value, line) {
            (value, None) => reply::to_resp(&value, is_resp3).map(Ok),
            (Value::String(text), Some(line)) => {
                Ok(Err(Failure::Error { text: error_text(&text.as_bytes()), line }))
            }
            _ => Ok(Err(Failure::Halt(Halt::Memory))),
        }
    }

    fn collect_if_due(&mut self) {
        if self.lua.used_memory() > self.live_bytes + MAX_GARBAGE_BYTES {
            self.lua.gc_collect().expect("nothing has a finalizer that could fail");
            self.lua.gc_stop();
            self.live_bytes = self.lua.used_memory();
        }
    }
}
