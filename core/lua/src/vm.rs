//! The state of one run: its stack, all that it has allocated, and its budget.

mod calls;
mod evaluate;
mod execute;
mod operators;

use std::{
    fmt::Display,
    ops::{Index, IndexMut},
};

use bumpalo::Bump;

pub use self::calls::Closure;
use crate::{
    Commands, MAX_MEMORY_BYTES, number,
    table::Table,
    value::{TableId, Value},
};

/// For one unit of work, so many bytes are compared or hashed, or are written to fresh memory.
const BYTES_SCANNED_PER_UNIT: usize = 32;
const BYTES_ALLOCATED_PER_UNIT: usize = 16;
/// The work of finding a key that is not in a table's array.
const LOOKUP_WORK: usize = 3;

/// Why a function does not return. A script can catch only the first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Throw {
    /// See [`Vm::thrown`].
    Error,
    OutOfWork,
    OutOfMemory,
    Halted,
}

pub type Result<T = ()> = std::result::Result<T, Throw>;

pub struct Vm<'a> {
    arena: &'a Bump,
    pub commands: &'a mut dyn Commands,
    /// Each running function's slots, and above those the arguments or results that it is gathering.
    pub stack: Vec<Value<'a>>,
    /// The variables that closures have captured.
    pub cells: Vec<Value<'a>>,
    tables: Vec<Table<'a>>,
    closures: Vec<Closure<'a>>,
    work_left: u64,
    memory_left: usize,
    /// A bound on the native stack in use, in levels of a tree.
    depth: usize,
    /// How many `pcall`s are under way.
    pub protected_calls: usize,
    /// The line that is running, and the one that called its function.
    pub line: u32,
    pub calling_line: Option<u32>,
    /// The value of the latest error.
    pub thrown: Value<'a>,
    pub random: fastrand::Rng,
    /// After `redis.setresp(3)`.
    pub is_resp3: bool,
}

impl<'a> Index<TableId> for Vm<'a> {
    type Output = Table<'a>;

    #[inline]
    fn index(&self, id: TableId) -> &Table<'a> {
        &self.tables[id.0]
    }
}

impl<'a> IndexMut<TableId> for Vm<'a> {
    #[inline]
    fn index_mut(&mut self, id: TableId) -> &mut Table<'a> {
        &mut self.tables[id.0]
    }
}

impl<'a> Vm<'a> {
    pub fn new(arena: &'a Bump, work: u64, seed: u64, commands: &'a mut dyn Commands) -> Vm<'a> {
        Vm {
            arena,
            commands,
            stack: Vec::with_capacity(64),
            cells: Vec::new(),
            tables: Vec::with_capacity(24),
            closures: Vec::new(),
            work_left: work,
            memory_left: MAX_MEMORY_BYTES,
            depth: 0,
            protected_calls: 0,
            line: 1,
            calling_line: None,
            thrown: Value::Nil,
            random: fastrand::Rng::with_seed(seed),
            is_resp3: false,
        }
    }

    pub fn work_left(&self) -> u64 {
        self.work_left
    }

    /// Pays for work that is about to be done.
    #[inline]
    pub fn charge(&mut self, units: usize) -> Result {
        let left = self.work_left.checked_sub(units as u64);
        self.work_left = left.unwrap_or(0);
        left.map(drop).ok_or(Throw::OutOfWork)
    }

    /// Pays for comparing or hashing so many bytes.
    #[inline]
    pub fn charge_scan(&mut self, bytes: usize) -> Result {
        self.charge(bytes / BYTES_SCANNED_PER_UNIT)
    }

    /// Pays for memory that is about to be filled.
    #[inline]
    pub fn allocate(&mut self, bytes: usize) -> Result {
        self.memory_left = self.memory_left.checked_sub(bytes).ok_or(Throw::OutOfMemory)?;
        self.charge(1 + bytes / BYTES_ALLOCATED_PER_UNIT)
    }

    /// An error with this value.
    pub fn throw(&mut self, value: Result<impl Into<Value<'a>>>) -> Throw {
        value.map(|value| self.thrown = value.into()).err().unwrap_or(Throw::Error)
    }

    /// An error with this message, after the place where it arose.
    #[cold]
    pub fn error(&mut self, message: impl Display) -> Throw {
        let message = format!("user_script:{}: {message}", self.line);
        let text = self.charge(30 + message.len() / 4).and_then(|()| self.string(message.as_bytes()));
        self.throw(text)
    }

    /// Adds one of a native function's results.
    #[inline]
    pub fn give(&mut self, value: impl Into<Value<'a>>) -> Result {
        self.stack.push(value.into());
        self.charge(2)
    }

    /// The same for a new string.
    pub fn give_string(&mut self, text: impl AsRef<[u8]>) -> Result {
        let text = self.string(text.as_ref())?;
        self.give(text)
    }

    pub fn string(&mut self, text: &[u8]) -> Result<&'a [u8]> {
        self.allocate(text.len())?;
        Ok(self.arena.alloc_slice_copy(text))
    }

    /// A new string of so many zeros, for the caller to fill.
    pub fn blank_string(&mut self, length: usize) -> Result<&'a mut [u8]> {
        self.allocate(length)?;
        Ok(self.arena.alloc_slice_fill_copy(length, 0))
    }

    /// Adds to a string that is being built.
    pub fn append(&mut self, buffer: &mut Vec<u8>, text: &[u8]) -> Result {
        self.allocate(text.len()).map(|()| buffer.extend_from_slice(text))
    }

    /// A number as text, with at most so many digits, which are at least 14.
    pub fn spell(&mut self, number: f64, digits: usize) -> Result<&'a [u8]> {
        let integer = number as i64;
        if (integer as f64).to_bits() == number.to_bits() && number.abs() < 1e14 {
            self.charge(2)?;
            return self.string(itoa::Buffer::new().format(integer).as_bytes());
        }
        self.charge(number::work_to_write(number, digits))?;
        self.string(number::general(number, digits).as_bytes())
    }

    /// The value as a string, if it is one or is a number.
    #[inline]
    pub fn text_of(&mut self, value: Value<'a>) -> Result<Option<&'a [u8]>> {
        match value {
            Value::String(text) => Ok(Some(text)),
            Value::Number(number) => self.spell(number, 14).map(Some),
            _ => Ok(None),
        }
    }

    /// The value as a number, if it is one or spells one.
    #[inline]
    pub fn number_of(&mut self, value: Value) -> Result<Option<f64>> {
        match value {
            Value::Number(number) => Ok(Some(number)),
            Value::String(text) => {
                // Many digits may need arithmetic on long numbers.
                let work = if text.len() > 19 { 500 + text.len() } else { 5 };
                self.charge(work).map(|()| number::parse(text))
            }
            _ => Ok(None),
        }
    }

    pub fn add_table(&mut self, table: Table<'a>) -> Result<TableId> {
        self.allocate(2 * size_of::<Table>())?;
        self.tables.push(table);
        Ok(TableId(self.tables.len() - 1))
    }

    pub fn new_table(&mut self) -> Result<TableId> {
        self.add_table(Table::default())
    }

    /// A new table with one field.
    pub fn record(&mut self, name: &'static str, value: Value<'a>) -> Result<Value<'a>> {
        let table = self.new_table()?;
        self.raw_set(table, name.into(), value).map(|()| Value::Table(table))
    }

    /// Moves the stack's values from `base` on to a table's keys from 1 on.
    pub fn fill_list(&mut self, table: TableId, base: usize) -> Result<Value<'a>> {
        self.allocate(size_of_val(&self.stack[base..]))?;
        self.tables[table.0].set_list(&self.stack[base..]);
        self.stack.truncate(base);
        Ok(Value::Table(table))
    }

    #[inline]
    pub fn raw_get(&mut self, table: TableId, key: Value<'a>) -> Result<Value<'a>> {
        if let Some(value) = self[table].array_slot(key) {
            return Ok(*value);
        }
        self.charge(LOOKUP_WORK + key.bytes() / BYTES_SCANNED_PER_UNIT)?;
        Ok(self[table].get(key))
    }

    pub fn raw_set(&mut self, table: TableId, key: Value<'a>, value: Value<'a>) -> Result {
        if let Some(slot) = self[table].array_slot(key).filter(|_| !value.is_nil()) {
            *slot = value;
            return Ok(());
        }
        self.require_writable(table)?;
        match key {
            Value::Nil => return Err(self.error("table index is nil")),
            Value::Number(it) if it.is_nan() => return Err(self.error("table index is NaN")),
            _ => {}
        }
        let before = self[table].memory();
        let moved = self[table].set(key, value);
        self.charge((1 + moved) * LOOKUP_WORK + key.bytes() / BYTES_SCANNED_PER_UNIT)?;
        self.allocate(self[table].memory().saturating_sub(before))
    }

    pub fn require_writable(&mut self, table: TableId) -> Result {
        if self[table].library.is_some() { Err(self.read_only()) } else { Ok(()) }
    }

    fn read_only(&mut self) -> Throw {
        self.error("Attempt to modify a readonly table")
    }

    /// The next entry of a traversal that has come to `place`, which moves past it.
    pub fn next_entry(
        &mut self,
        table: TableId,
        place: &mut usize,
    ) -> Result<Option<(Value<'a>, Value<'a>)>> {
        while let Some((key, value)) = self[table].entry(*place) {
            self.charge(1)?;
            *place += 1;
            if !value.is_nil() {
                return Ok(Some((key, value)));
            }
        }
        Ok(None)
    }

    /// The text of an error in Redis's form, which is a table with an `err`.
    pub fn error_field(&self, value: Value<'a>) -> Option<&'a [u8]> {
        let Value::Table(table) = value else { return None };
        if let Value::String(text) = self[table].get("err".into()) { Some(text) } else { None }
    }
}
