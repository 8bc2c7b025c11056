//! Watching over operators on long strings, such as `<` or a string used as a number.
//!
//! Each takes time in proportion to its strings, and Luau has no interrupt between one and the next. But a
//! script's source bounds how many come between two interrupts. So the most bytes that they can have gone
//! through, their *exposure*, is known from the longest string that the run has had.
//!
//! While that is small, interrupts are enough. Otherwise Luau's debugger calls back at each instruction.

use std::{
    cell::Cell,
    ffi::{CStr, c_int, c_void},
    ptr,
};

use mlua::{Function, Lua, Result, ffi};

use crate::{meter, tokens};

/// Operators go through so many bytes in a few milliseconds at most.
const MAX_EXPOSURE: usize = 8 << 20;
/// With more than this at each interrupt, it is cheaper to step than to read the clock so often.
const MAX_UNWATCHED_EXPOSURE: usize = MAX_EXPOSURE / 16;
/// A function of the library may take so many strings for numbers without [paying](pay_for_strings).
const OPERATORS_PER_CALL: usize = 8;
/// A metamethod that is one of Luau's own functions has no interrupt, and may go through a whole table.
/// That takes no longer than an operator on a string of this length.
const BYTES_PER_METAMETHOD: usize = MAX_UNWATCHED_EXPOSURE / OPERATORS_PER_CALL + 1;

thread_local! {
    /// The most operators that the running script has, and the length of its longest string.
    static OPERATORS: Cell<usize> = const { Cell::new(0) };
    static LONGEST: Cell<usize> = const { Cell::new(0) };
    /// Since the clock was last due.
    static EXPOSURE: Cell<usize> = const { Cell::new(0) };
    /// Those of the thread's interpreter, for as long as its [`Stepper`] lives.
    static CALLBACKS: Cell<*mut ffi::lua_Callbacks> = const { Cell::new(ptr::null_mut()) };
}

/// What a source says about its operators, at worst.
#[derive(Clone, Copy)]
pub struct Profile {
    operators: usize,
    longest_literal: usize,
}

impl Profile {
    pub fn of(code: &[u8]) -> Profile {
        let Some(tokens) = tokens::without_backticks(code) else {
            return Profile { operators: code.len() / 2, longest_literal: code.len() };
        };
        let operators = tokens.iter().map(|&token| match token {
            b"+" | b"-" | b"*" | b"/" | b"%" | b"^" | b"<" | b">" => 1,
            b"for" => 3,
            _ => 0,
        });
        let longest_literal = tokens.iter().map(|token| token.len()).max().unwrap_or(0);
        Profile { operators: operators.sum(), longest_literal }
    }
}

/// Keeps alive the interpreter whose instructions this thread may step through.
pub struct Stepper {
    _lua: Lua,
}

impl Stepper {
    #[expect(unsafe_code, reason = "mlua does not wrap Luau's debugger")]
    pub fn new(lua: &Lua) -> Result<Stepper> {
        // SAFETY: The state is live, and this only sets fields of it.
        unsafe {
            lua.exec_raw::<()>((), |state| {
                ffi::lua_singlestep(state, 1);
                CALLBACKS.set(ffi::lua_callbacks(state));
                (*CALLBACKS.get()).onallocate = Some(on_allocation);
            })?;
        }
        Ok(Stepper { _lua: lua.clone() })
    }

    /// A script is about to run.
    pub fn start(&self, profile: Profile) {
        OPERATORS.set(profile.operators + OPERATORS_PER_CALL);
        EXPOSURE.set(0);
        set_longest(profile.longest_literal);
    }
}

impl Drop for Stepper {
    fn drop(&mut self) {
        CALLBACKS.set(ptr::null_mut());
    }
}

/// The run is about to get a string of this length. Luau allocates none that it has already.
#[inline]
pub fn note_string(bytes: usize) {
    if bytes > LONGEST.get() {
        set_longest(bytes);
    }
}

/// Makes `setmetatable` count as a long string.
#[expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]
pub fn watch_metatables(lua: &Lua) -> Result<()> {
    unsafe extern "C-unwind" fn call(state: *mut ffi::lua_State) -> c_int {
        note_string(BYTES_PER_METAMETHOD);
        // SAFETY: This is a wrapper.
        unsafe { call_wrapped(state) }
    }
    let name = c"setmetatable";
    lua.globals().raw_set(name, wrap(lua, name, lua.globals().get(name)?, call)?)
}

/// Whether each instruction is being watched, which slows it.
pub fn is_on() -> bool {
    OPERATORS.get() * LONGEST.get() > MAX_UNWATCHED_EXPOSURE
}

/// Counts the operators since the last interrupt, and says whether the clock should be read.
pub fn is_clock_due() -> bool {
    expose(if is_on() { 1 } else { OPERATORS.get() })
}

fn expose(operators: usize) -> bool {
    let exposure = EXPOSURE.get() + operators * LONGEST.get();
    let is_due = exposure > MAX_EXPOSURE;
    EXPOSURE.set(if is_due { 0 } else { exposure });
    is_due
}

#[expect(unsafe_code, reason = "mlua does not wrap Luau's debugger")]
fn set_longest(bytes: usize) {
    LONGEST.set(bytes);
    let callbacks = CALLBACKS.get();
    if !callbacks.is_null() {
        // SAFETY: A `Stepper` keeps their interpreter alive, and only this thread uses it.
        unsafe { (*callbacks).debugstep = is_on().then_some(on_instruction) };
    }
}

extern "C-unwind" fn on_allocation(
    _: *mut ffi::lua_State,
    _: *mut c_void,
    _: usize,
    bytes: usize,
    _: u8,
    kind: c_int,
    _: c_int,
) {
    if kind == ffi::LUA_TSTRING {
        note_string(bytes);
    }
}

#[expect(unsafe_code, reason = "mlua does not wrap Luau's debugger")]
unsafe extern "C-unwind" fn on_instruction(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    if expose(1) && meter::check_time().is_some() {
        // SAFETY: Luau lets its debugger raise an error.
        unsafe { interrupt(state) };
    }
}

/// Raises an error if the run has been halted.
///
/// # Safety
/// The state must be running, at a point where an error may be raised.
#[expect(unsafe_code, reason = "mlua does not wrap Luau's debugger")]
unsafe fn interrupt(state: *mut ffi::lua_State) {
    // SAFETY: This is how Luau itself calls it.
    unsafe {
        if let Some(interrupt) = (*ffi::lua_callbacks(state)).interrupt {
            interrupt(state, -1);
        }
    }
}

/// Makes one of Luau's own functions, which takes any count of numbers, pay first for the strings among them.
#[expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]
pub fn pay_for_strings(lua: &Lua, name: &'static CStr, function: Function) -> Result<Function> {
    unsafe extern "C-unwind" fn call(state: *mut ffi::lua_State) -> c_int {
        // SAFETY: Every index is within the frame, and this is a wrapper.
        unsafe {
            let places = 1 + OPERATORS_PER_CALL as c_int..=ffi::lua_gettop(state);
            let strings = places.filter(|&place| ffi::lua_type(state, place) == ffi::LUA_TSTRING);
            if meter::charge(strings.map(|place| ffi::lua_objlen(state, place)).sum()).is_err() {
                interrupt(state);
            }
            call_wrapped(state)
        }
    }
    wrap(lua, name, function, call)
}

/// # Safety
/// The running function must have been made by [`wrap`].
#[expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]
pub unsafe fn call_wrapped(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: The wrapped function has no upvalue of its own, so it can use this frame.
    unsafe { ffi::lua_tocfunction(state, ffi::lua_upvalueindex(1)).map_or(0, |inner| inner(state)) }
}

/// Makes a function that runs `call`, which may go on to one of Luau's own with [`call_wrapped`].
#[expect(unsafe_code, reason = "a safe wrapper would make each call several times as costly")]
pub fn wrap(
    lua: &Lua,
    name: &'static CStr,
    function: Function,
    call: ffi::lua_CFunction,
) -> Result<Function> {
    // SAFETY: The function is on the stack, and becomes the closure's one upvalue.
    unsafe { lua.exec_raw(function, |state| ffi::lua_pushcclosured(state, call, name.as_ptr(), 1)) }
}
