//! What every run passes through many times: its words, its calls of commands and its interrupts.
//!
//! These use Luau's stack directly. `mlua` makes a protected call for each string and a reference for each value,
//! which took over a third of an ordinary script's run. An error of Luau's unwinds through these frames as far as the
//! run's own protected call, so none of them may catch it.

#![expect(unsafe_code, reason = "a safe wrapper makes each call several times as costly")]

use std::{
    any::Any,
    cell::Cell,
    ffi::{CStr, c_int},
    ops::Range,
    panic::{self, AssertUnwindSafe},
    ptr,
};

use mlua::{FromLuaMulti, Function, Lua, Result, Table, ffi, ffi::lua_State};
use tallyport_model::{Blob, step::ReplyToken};

use crate::{Call, Commands, Halt, Input, library::WORK_PER_VALUE, meter, number, stepping};

const NO_WORDS: &[u8] = b"-ERR Please specify at least one argument for this redis lib call\r\n";
const NOT_A_WORD: &[u8] = b"-ERR Lua redis lib command arguments must be strings or integers\r\n";

thread_local! {
    /// The caller of the run that is under way. It is null between runs.
    static CALLER: Cell<*mut ()> = const { Cell::new(ptr::null_mut()) };
}

/// What one run calls its commands through.
struct Caller<'a> {
    commands: &'a mut dyn Commands,
    /// The words of the latest call.
    bytes: Vec<u8>,
    spans: Vec<Range<usize>>,
    /// A panic must not pass through Luau, so it waits here for the end of the run.
    panic: Option<Box<dyn Any + Send>>,
}

/// Forgets the run's caller, however it ends.
struct Running;

impl Drop for Running {
    fn drop(&mut self) {
        CALLER.set(ptr::null_mut());
    }
}

/// Gives the prelude `call` and `charge`, and has every run metered.
pub fn install(lua: &Lua, natives: &Table) -> Result<()> {
    // SAFETY: Both functions keep within their frames, and the last call only sets a field of a live state.
    unsafe {
        natives.raw_set("call", lua.create_c_function(call)?)?;
        natives.raw_set("charge", lua.create_c_function(charge)?)?;
        lua.exec_raw((), |state| (*ffi::lua_callbacks(state)).interrupt = Some(interrupt))
    }
}

/// Sets `KEYS` and `ARGV` among the read-only globals, which have both already, and returns `start(script)`.
pub fn run<T: FromLuaMulti>(
    lua: &Lua,
    (globals, start, script): (&Table, &Function, Function),
    input: &Input,
    commands: &mut dyn Commands,
) -> Result<T> {
    meter::charge(8 * (input.keys.len() + input.arguments.len()))?;
    let (bytes, spans) = (Vec::with_capacity(256), Vec::with_capacity(8));
    let mut caller = Caller { commands, bytes, spans, panic: None };
    let running = Running;
    CALLER.set((&raw mut caller).cast());
    // SAFETY: The frame starts with these three values and has room for twenty more. Nothing is allocated
    // while the globals can be written, so no error can leave them so.
    let result = unsafe {
        lua.exec_raw((globals, start, script), |state| {
            meter::count_memory_from(memory_of(state));
            for (name, words) in [(c"KEYS", input.keys), (c"ARGV", input.arguments)] {
                ffi::lua_pushstring_(state, name.as_ptr());
                push_list(state, words);
                ffi::lua_setreadonly(state, 1, 0);
                ffi::lua_rawset(state, 1);
                ffi::lua_setreadonly(state, 1, 1);
            }
            ffi::lua_remove(state, 1);
            ffi::lua_call(state, 1, ffi::LUA_MULTRET);
        })
    };
    drop(running);
    caller.panic.map_or(result, |panic| panic::resume_unwind(panic))
}

/// Raises an error. Any but a malformed reply comes of a halt, which outweighs it.
///
/// # Safety
/// The state must be running, at a point where an error may be raised. So it must for all functions below.
#[cold]
unsafe fn raise(state: *mut lua_State, text: &CStr) -> ! {
    // SAFETY: No text has a `%`, and there is room for the message and its place.
    unsafe {
        ffi::lua_rawcheckstack(state, 3);
        ffi::luaL_error(state, text.as_ptr())
    }
}

/// The value, unless the meter has refused to pay for it.
#[inline]
unsafe fn paid<T>(state: *mut lua_State, result: Result<T>) -> T {
    // SAFETY: The caller has said so.
    result.unwrap_or_else(|_| unsafe { raise(state, c"the script has been stopped") })
}

unsafe extern "C-unwind" fn interrupt(state: *mut lua_State, collector: c_int) {
    if collector < 0 && !CALLER.get().is_null() {
        // SAFETY: Any interrupt but the collector's may raise an error.
        unsafe { paid(state, meter::interrupt(memory_of(state))) }
    }
}

/// The bytes of Luau's objects. Those of its pages would charge one run for the room that many share.
unsafe fn memory_of(state: *mut lua_State) -> usize {
    // SAFETY: This only reads a count.
    unsafe { ffi::lua_totalbytes(state, -1) }
}

unsafe extern "C-unwind" fn charge(state: *mut lua_State) -> c_int {
    // SAFETY: Luau has called it.
    unsafe { paid(state, meter::charge(ffi::luaL_checknumber(state, 1) as usize)) };
    0
}

/// Takes [`Call::is_resp3`], [`Call::is_blind`] and the words. Returns the reply, and whether that is an error.
unsafe extern "C-unwind" fn call(state: *mut lua_State) -> c_int {
    // SAFETY: Luau has called it. `run` leaves its caller alone meanwhile, and no command runs a script.
    unsafe {
        let Some(caller) = CALLER.get().cast::<Caller>().as_mut() else {
            raise(state, c"no script is running")
        };
        let [is_resp3, is_blind] = [1, 2].map(|place| ffi::lua_toboolean(state, place) != 0);
        let answer;
        let mut reply = match caller.take_words(state) {
            Err(refusal) => refusal,
            Ok(()) => {
                let Some((reply, work)) = caller.ask(is_resp3, is_blind) else {
                    meter::halt(Halt::Call);
                    return 0;
                };
                paid(state, meter::charge(work as usize));
                answer = reply;
                &answer
            }
        };
        let is_error = reply.starts_with(b"-");
        if is_blind && !is_error {
            return 0;
        }
        push_reply(state, &mut reply);
        ffi::lua_pushboolean(state, is_error.into());
        2
    }
}

impl Caller<'_> {
    /// Copies the values of the frame from the third on, or returns the reply that refuses them.
    unsafe fn take_words(
        &mut self,
        state: *mut lua_State,
    ) -> std::result::Result<(), &'static [u8]> {
        self.bytes.clear();
        self.spans.clear();
        // SAFETY: Every place is within the frame, which keeps its strings alive.
        unsafe {
            let top = ffi::lua_gettop(state);
            paid(state, meter::charge(WORK_PER_VALUE * (top - 1).max(1) as usize));
            for place in 3..=top {
                let start = self.bytes.len();
                match ffi::lua_type(state, place) {
                    ffi::LUA_TSTRING => {
                        let mut length = 0;
                        let text = ffi::lua_tolstring(state, place, &raw mut length);
                        let text = std::slice::from_raw_parts(text.cast(), length);
                        paid(state, meter::append(&mut self.bytes, text));
                    }
                    ffi::LUA_TNUMBER => {
                        let text = paid(state, number::spell(ffi::lua_tonumber(state, place), 17));
                        self.bytes.extend_from_slice(text.as_bytes());
                    }
                    _ => return Err(NOT_A_WORD),
                }
                self.spans.push(start..self.bytes.len());
            }
        }
        if self.spans.is_empty() { Err(NO_WORDS) } else { Ok(()) }
    }

    fn ask(&mut self, is_resp3: bool, is_blind: bool) -> Option<(Vec<u8>, u64)> {
        let (bytes, spans, work_left) = (&self.bytes, &self.spans, meter::work_left());
        let call = Call { bytes, spans, is_resp3, is_blind, work_left };
        let answer = panic::catch_unwind(AssertUnwindSafe(|| self.commands.call(call)));
        answer.unwrap_or_else(|panic| {
            self.panic = Some(panic);
            None
        })
    }
}

/// The frame must have room for one more value.
unsafe fn push_string(state: *mut lua_State, text: &[u8]) {
    stepping::note_string(text.len());
    // SAFETY: Luau copies the text.
    unsafe { ffi::lua_pushlstring(state, text.as_ptr().cast(), text.len()) };
}

/// The frame must have room for two more values.
unsafe fn push_list(state: *mut lua_State, words: &[Blob]) {
    // SAFETY: Each word is taken off the stack again.
    unsafe {
        ffi::lua_createtable(state, words.len().try_into().unwrap_or(0), 0);
        for (word, place) in words.iter().zip(1..) {
            push_string(state, word);
            ffi::lua_rawseti_(state, -2, place);
        }
    }
}

/// Pushes what a script sees of the next reply in `input`, and leaves room for one more value.
unsafe fn push_reply(state: *mut lua_State, input: &mut &[u8]) {
    // SAFETY: No arm has more values on the stack than it is given room for, and each leaves one.
    unsafe {
        ffi::lua_rawcheckstack(state, 4);
        paid(state, meter::charge(WORK_PER_VALUE));
        let is_resp3_nil = input.starts_with(b"_");
        let Some(token) = ReplyToken::take(input) else {
            raise(state, c"a command's reply is malformed")
        };
        let record = |name: &CStr, push_value: &mut dyn FnMut()| {
            ffi::lua_createtable(state, 0, 1);
            push_value();
            ffi::lua_rawsetfield(state, -2, name.as_ptr());
        };
        match token {
            ReplyToken::Bulk(text) | ReplyToken::Verbatim(_, text) => push_string(state, text),
            ReplyToken::Integer(integer) => ffi::lua_pushnumber(state, integer as f64),
            ReplyToken::Nil if is_resp3_nil => ffi::lua_pushnil(state),
            ReplyToken::Nil => ffi::lua_pushboolean(state, 0),
            ReplyToken::Boolean(truth) => ffi::lua_pushboolean(state, truth.into()),
            ReplyToken::Status(text) => record(c"ok", &mut || push_string(state, text)),
            ReplyToken::Error(text) => record(c"err", &mut || push_string(state, text)),
            ReplyToken::BigNumber(text) => record(c"big_number", &mut || push_string(state, text)),
            ReplyToken::Double(text) => {
                let number = paid(state, number::parse(text)).unwrap_or(f64::NAN);
                record(c"double", &mut || ffi::lua_pushnumber(state, number));
            }
            ReplyToken::Array(items) => {
                ffi::lua_createtable(state, items.try_into().unwrap_or(0), 0);
                for place in (1..).take(items) {
                    push_reply(state, input);
                    ffi::lua_rawseti_(state, -2, place);
                }
            }
            ReplyToken::Set(count) | ReplyToken::Map(count) => {
                let is_set = matches!(token, ReplyToken::Set(_));
                record(if is_set { c"set" } else { c"map" }, &mut || {
                    ffi::lua_createtable(state, 0, 0);
                    for _ in 0..count {
                        push_reply(state, input);
                        if is_set {
                            ffi::lua_pushboolean(state, 1)
                        } else {
                            push_reply(state, input)
                        }
                        ffi::lua_rawset(state, -3);
                    }
                });
            }
        }
    }
}
