//! A thread's Luau, with the scripts that it has compiled.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use mlua::{Function, Lua, LuaOptions, Result, StdLib, Table, Value, chunk::ChunkMode};
use tallyport_model::{Blob, HashMap, HashSet};

use crate::{
    Commands, Failure, Halt, Input, MAX_MEMORY_BYTES, bridge, compiler, error_text, library, meter,
    overrun, reply,
    stepping::{Profile, Stepper},
};

/// Beyond this weight, the compiled scripts that a turn has not used make room for the one that it compiles.
/// Each collection goes through them all.
const USUAL_COMPILED_WEIGHT: usize = 4 << 20;
/// A request that waits for its scripts to be compiled uses them from the top in each of its turns. So a
/// thread keeps those that a turn has used, up to this weight.
const MAX_COMPILED_WEIGHT: usize = 8 << 20;
const WEIGHT_PER_SCRIPT: usize = 1 << 10;
/// Garbage is collected between runs, when there is so much.
const MAX_GARBAGE_BYTES: usize = 512 << 10;
/// A collection goes through all that is live, so it also waits for a byte of garbage for so many of those.
const LIVE_BYTES_PER_GARBAGE_BYTE: usize = 4;

thread_local! {
    static INTERPRETER: RefCell<Option<Interpreter>> = const { RefCell::new(None) };
    /// How many turns this thread has begun.
    static TURN: Cell<u64> = const { Cell::new(0) };
}

pub fn begin_turn() {
    TURN.set(TURN.get() + 1);
}

struct Compiled {
    function: (Function, Profile),
    weight: usize,
    last_turn: u64,
}

struct Interpreter {
    lua: Lua,
    stepper: Stepper,
    /// A script's globals, and the prelude's function that runs a script.
    globals: Table,
    start: Function,
    compiled: HashMap<Blob, Compiled>,
    compiled_weight: usize,
    /// The memory in use after the last collection.
    live_bytes: usize,
}

/// Scripts that a thread would have to keep compiled all at once.
#[derive(Default)]
pub struct WorkingSet {
    sources: HashSet<Blob>,
    weight: usize,
}

impl WorkingSet {
    /// Adds a script, and says whether a thread can keep them all.
    pub fn fits_with(&mut self, source: &Blob) -> bool {
        if self.sources.insert(source.clone()) {
            self.weight += kept_weight(source);
        }
        self.weight <= MAX_COMPILED_WEIGHT
    }
}

fn kept_weight(source: &[u8]) -> usize {
    WEIGHT_PER_SCRIPT + compiler::weight(source)
}

/// Drops this thread's interpreter. What a run allocates, and so its work, depends a little on the runs
/// before it. A simulation that must replay therefore begins with this.
pub fn reset() {
    INTERPRETER.set(None);
}

/// Compiles a script, or returns false if this [turn](crate::begin_turn) has no time left for that. The
/// error says which line is at fault, and how.
pub fn compile(source: &Blob) -> std::result::Result<bool, String> {
    with_interpreter(|interpreter| Ok(interpreter.function(source)?.is_some()))
}

/// Runs a script, and returns its reply in RESP3. What it does is taken from `work`. Runs that draw on
/// one `work`, one after another, share their CPU time too.
pub fn run(
    source: &Blob,
    input: &Input,
    work: &mut u64,
    commands: &mut dyn Commands,
) -> std::result::Result<Vec<u8>, Failure> {
    if overrun::is_request_late(*work) {
        // Taking no work would say that a later turn will do.
        overrun::note(*work, *work - 1, Duration::ZERO);
        *work -= 1;
        return Err(Failure::Halt(Halt::Time));
    }
    if !overrun::has_time_to_run() {
        return Err(Failure::Halt(Halt::Time));
    }
    with_interpreter(|interpreter| {
        let script =
            interpreter.function(source).map_err(|text| Failure::Error { text, line: 0 })?;
        let (script, profile) = script.ok_or(Failure::Halt(Halt::Time))?;
        let (lua, memory) = (&interpreter.lua, interpreter.lua.used_memory());
        let (given, began) = (*work, meter::cpu_time());
        meter::start(given);
        interpreter.stepper.start(profile);
        library::random::seed(input.seed);
        library::chance::start();
        lua.set_memory_limit(memory + MAX_MEMORY_BYTES).expect("Luau's memory can be limited");
        let result = interpreter.run(script, input, commands).unwrap_or_else(|error| {
            Err(Failure::Error { text: format!("ERR {}", library::message_of(&error)), line: 0 })
        });
        lua.set_memory_limit(0).expect("Luau's memory can be limited");
        *work = meter::work_left();
        overrun::note(given, *work, meter::overrun(began, given - *work));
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
        let (compiled, live_bytes) = (HashMap::default(), lua.used_memory());
        let stepper = Stepper::new(&lua)?;
        Ok(Interpreter { lua, stepper, globals, start, compiled, compiled_weight: 0, live_bytes })
    }

    /// The compiled script, unless this turn has no time left to compile it.
    fn function(
        &mut self,
        source: &Blob,
    ) -> std::result::Result<Option<(Function, Profile)>, String> {
        if let Some(compiled) = self.compiled.get_mut(source) {
            compiled.last_turn = TURN.get();
            return Ok(Some(compiled.function.clone()));
        }
        let code = compiler::screen(source)?;
        let weight = kept_weight(source);
        if !compiler::admit(weight) {
            return Ok(None);
        }
        // The source is always compiled, so nobody can pass off bytecode as a script.
        let function = compiler::bytecode(code).and_then(|bytecode| {
            let chunk =
                self.lua.load(bytecode).set_mode(ChunkMode::Binary).set_name("=user_script");
            chunk.set_environment(self.globals.clone()).into_function()
        });
        let function = (function.map_err(|error| compiler::fault(&error))?, Profile::of(code));
        if self.compiled_weight > USUAL_COMPILED_WEIGHT {
            self.keep_only(|compiled| compiled.last_turn == TURN.get());
        }
        if self.compiled_weight > MAX_COMPILED_WEIGHT {
            self.keep_only(|_| false);
        }
        self.compiled_weight += weight;
        let compiled = Compiled { function: function.clone(), weight, last_turn: TURN.get() };
        self.compiled.insert(source.clone(), compiled);
        Ok(Some(function))
    }

    /// Drops the other compiled scripts, if there are any, and has their memory collected.
    fn keep_only(&mut self, is_kept: impl Fn(&Compiled) -> bool) {
        for (_, dropped) in self.compiled.extract_if(|_, compiled| !is_kept(compiled)) {
            self.compiled_weight -= dropped.weight;
            self.live_bytes = 0;
        }
    }

    fn run(
        &self,
        script: Function,
        input: &Input,
        commands: &mut dyn Commands,
    ) -> Result<std::result::Result<Vec<u8>, Failure>> {
        let (value, is_resp3, line): (Value, bool, Option<usize>) =
            bridge::run(&self.lua, (&self.globals, &self.start, script), input, commands)?;
        match (value, line) {
            (value, None) => reply::to_resp(&value, is_resp3).map(Ok),
            (Value::String(text), Some(line)) => {
                Ok(Err(Failure::Error { text: error_text(&text.as_bytes()), line }))
            }
            _ => Ok(Err(Failure::Halt(Halt::Memory))),
        }
    }

    fn collect_if_due(&mut self) {
        let garbage = MAX_GARBAGE_BYTES.max(self.live_bytes / LIVE_BYTES_PER_GARBAGE_BYTE);
        if self.lua.used_memory() > self.live_bytes + garbage {
            let began = meter::cpu_time();
            self.lua.gc_collect().expect("nothing has a finalizer that could fail");
            self.lua.gc_stop();
            self.live_bytes = self.lua.used_memory();
            overrun::charge_turn(meter::cpu_time().saturating_sub(began));
        }
    }
}
