//! Counts the work of the run that is under way on this thread.
//!
//! Luau calls an *interrupt* at each call, return and turn of a loop, and at each move of a pattern. It
//! does not say what it did in between. But garbage is not collected during a run, so all that was
//! allocated shows, and the library's functions charge for themselves whatever grows with their input.
//!
//! That leaves operators on long strings and sparse tables, such as `<` or a string used as a number.
//! An interrupt costs more the more memory there is for those to go through. A server also lends its CPU
//! clock, which ends a run whose count has fallen far behind, even [between interrupts](stepping). The
//! simulator lends none.

use std::{cell::RefCell, sync::OnceLock, time::Duration};

use mlua::{Error, Result};

use crate::{Halt, stepping};

const WORK_PER_INTERRUPT: usize = 8;
/// For one unit of work, so many bytes are written to fresh memory, or are there at an interrupt.
const BYTES_ALLOCATED_PER_UNIT: usize = 16;
const BYTES_HELD_PER_UNIT: usize = 16 << 10;
/// So much is held for nothing, since an ordinary loop that fills a table holds it and never goes through it.
const FREELY_HELD_BYTES: usize = 1 << 20;
/// A run may take so long for each unit that it was given. That is about three times the usual.
const TIME_PER_UNIT: Duration = Duration::from_nanos(14);
/// Half of the delay that a script may cause, since a request can meet one on each of two nodes.
const MAX_TIME: Duration = Duration::from_millis(5);
/// A run that is watched at each instruction is so much slower, and is given that much longer.
const STEPPING_SLOWDOWN: u32 = 3;
/// What a run may take to begin and to end, which no work accounts for.
const TIME_PER_RUN: Duration = Duration::from_micros(10);
/// During a run, the clock is read once in so much work.
const WORK_PER_READING: u64 = 1024;

static CPU_CLOCK: OnceLock<fn() -> Duration> = OnceLock::new();

/// Gives every later run a clock of the CPU time that its thread has used.
pub fn set_cpu_clock(clock: fn() -> Duration) {
    _ = CPU_CLOCK.set(clock);
}

/// It stands still if no clock has been lent.
pub fn cpu_time() -> Duration {
    CPU_CLOCK.get().map_or(Duration::ZERO, |clock| clock())
}

/// How much longer the run has taken than so much work accounts for.
pub fn overrun(began: Duration, work: u64) -> Duration {
    cpu_time().saturating_sub(began + (TIME_PER_RUN + TIME_PER_UNIT * work as u32) * slowdown())
}

fn slowdown() -> u32 {
    if stepping::is_on() { STEPPING_SLOWDOWN } else { 1 }
}

#[derive(Default)]
struct Meter {
    work_left: u64,
    /// The interpreter's memory when the run began, and at its last interrupt.
    first_memory: usize,
    last_memory: usize,
    time_allowed: Duration,
    /// The clock's first reading, and the work that will be left at its next.
    began: Option<Duration>,
    next_reading: u64,
    halt: Option<Halt>,
}

thread_local! {
    static METER: RefCell<Meter> = RefCell::default();
}

impl Meter {
    /// Once it has failed it always does, so a script that catches the error gets no further.
    #[inline]
    fn charge(&mut self, units: usize) -> Result<()> {
        match self.work_left.checked_sub(units as u64) {
            Some(left) => self.work_left = left,
            None => (self.work_left, self.halt) = (0, self.halt.or(Some(Halt::Work))),
        }
        if self.halt.is_some() {
            Err(Error::runtime("the script has been stopped"))
        } else {
            Ok(())
        }
    }

    fn read_clock(&mut self) {
        self.next_reading = self.work_left.saturating_sub(WORK_PER_READING);
        let now = cpu_time();
        if now > *self.began.get_or_insert(now) + self.time_allowed * slowdown() {
            self.halt.get_or_insert(Halt::Time);
        }
    }
}

pub fn start(work: u64) {
    METER.set(Meter {
        work_left: work,
        time_allowed: MAX_TIME.min(TIME_PER_UNIT * work as u32),
        next_reading: work.saturating_sub(WORK_PER_READING),
        ..Meter::default()
    });
}

/// Takes what the interpreter holds as the run begins.
pub fn count_memory_from(memory: usize) {
    METER.with_borrow_mut(|meter| (meter.first_memory, meter.last_memory) = (memory, memory));
}

pub fn work_left() -> u64 {
    METER.with_borrow(|meter| meter.work_left)
}

pub fn halted() -> Option<Halt> {
    METER.with_borrow(|meter| meter.halt)
}

/// Reads the clock, and says whether anything has ended the run.
pub fn check_time() -> Option<Halt> {
    METER.with_borrow_mut(Meter::read_clock);
    halted()
}

/// Ends the run, at its next interrupt at the latest.
pub fn halt(halt: Halt) {
    METER.with_borrow_mut(|meter| _ = meter.halt.get_or_insert(halt));
}

/// Pays for work that is about to be done.
#[inline]
pub fn charge(units: usize) -> Result<()> {
    METER.with_borrow_mut(|meter| meter.charge(units))
}

/// Adds to a buffer outside the interpreter, and pays for that memory.
pub fn append(buffer: &mut Vec<u8>, text: &[u8]) -> Result<()> {
    charge(1 + text.len() / BYTES_ALLOCATED_PER_UNIT).map(|()| buffer.extend_from_slice(text))
}

/// Pays for an interrupt, at which the interpreter holds so much.
#[inline]
pub fn interrupt(memory: usize) -> Result<()> {
    METER.with_borrow_mut(|meter| {
        if stepping::is_clock_due() || meter.work_left < meter.next_reading {
            meter.read_clock();
        }
        let allocated = memory.saturating_sub(std::mem::replace(&mut meter.last_memory, memory));
        let held = memory.saturating_sub(meter.first_memory) / BYTES_HELD_PER_UNIT;
        // The more that it holds, the longer one operator can take, and so the sooner the clock is read.
        let paid_for = held.saturating_sub(FREELY_HELD_BYTES / BYTES_HELD_PER_UNIT);
        meter.next_reading += (held + 15 * paid_for) as u64;
        meter.charge(WORK_PER_INTERRUPT + allocated / BYTES_ALLOCATED_PER_UNIT + paid_for)
    })
}
