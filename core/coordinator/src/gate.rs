//! Lines for what only a few calls can use at once: a hot key, or room for large messages.
//!
//! A call in line holds no intents and sends nothing, so a long line costs nobody else anything.
//! Lines are first come, first served, and a call stands at one gate at most, so they cannot
//! deadlock. A newcomer to a line that it would not get through in time is turned away at once.

use std::{collections::VecDeque, time::Duration};

use tallyport_model::{Blob, HashMap, Instant};

use crate::Tuning;

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Gate {
    /// A hot key, or a field of one, that an attempt must hold alone. Each call weighs 1.
    Key(Blob, Option<Blob>),
    /// For these two, a call weighs its bytes.
    BulkyReads,
    BulkyWrites,
}

/// A call's place at a gate.
pub struct Pass {
    gate: Gate,
    weight: usize,
    pub admitted: bool,
}

#[derive(Default)]
pub struct Gates {
    /// Only those with somebody inside or waiting.
    lines: HashMap<Gate, Line>,
    /// Gates that somebody has left, so that the next in line may fit.
    freed: Vec<Gate>,
}

#[derive(Default)]
struct Line {
    room: usize,
    inside: usize,
    /// Each call, and its weight.
    waiting: VecDeque<(usize, usize)>,
    /// The recent time between one call leaving and the next, and when the last did.
    pace: Duration,
    moved: Instant,
}

impl Line {
    /// A call that is heavier than the gate allows goes alone.
    fn fits(&self, weight: usize) -> bool {
        self.inside == 0 || self.inside + weight <= self.room
    }
}

impl Gates {
    /// Returns no pass if waiting would be hopeless.
    pub fn join(
        &mut self,
        call: usize,
        (gate, weight): (Gate, usize),
        tuning: &Tuning,
        now: Instant,
    ) -> Option<Pass> {
        let room = if let Gate::Key(..) = gate { tuning.key_gate } else { tuning.bulk_gate };
        let new = || Line { room, moved: now, ..Line::default() };
        let line = self.lines.entry(gate.clone()).or_insert_with(new);
        let ahead = line.waiting.len();
        let admitted = ahead == 0 && line.fits(weight);
        if admitted {
            line.inside += weight;
        } else if ahead < tuning.short_line || line.pace * ahead as u32 <= tuning.busy {
            line.waiting.push_back((call, weight));
        } else {
            return None;
        }
        Some(Pass { gate, weight, admitted })
    }

    /// Gives up a place, inside or in line.
    pub fn leave(&mut self, call: usize, pass: Pass, now: Instant) {
        let line = self.lines.get_mut(&pass.gate).expect("a pass goes with its line");
        if pass.admitted {
            line.inside -= pass.weight;
            (line.pace, line.moved) = ((line.pace * 7 + (now - line.moved)) / 8, now);
        } else {
            let place = line.waiting.iter().position(|(other, _)| *other == call);
            line.waiting.remove(place.expect("a call that is not inside is in line"));
        }
        if !line.waiting.is_empty() {
            self.freed.push(pass.gate);
        } else if line.inside == 0 {
            self.lines.remove(&pass.gate);
        }
    }

    /// A call whose turn has come. It is inside from now on, and its pass must be marked so.
    pub fn next_admitted(&mut self) -> Option<usize> {
        while let Some(gate) = self.freed.last() {
            if let Some(line) = self.lines.get_mut(gate)
                && let Some(&(call, weight)) = line.waiting.front().filter(|it| line.fits(it.1))
            {
                line.waiting.pop_front();
                line.inside += weight;
                return Some(call);
            }
            self.freed.pop();
        }
        None
    }
}
