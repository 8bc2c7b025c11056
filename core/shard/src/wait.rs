//! Why a request is parked.
//!
//! Whatever parks a request keeps its [name](crate::mvcc::cache::BlockedRequest), and has it woken
//! once. The request then starts again from the top, so a waking that is not its own does no harm.
//! A wait for a lock is not among these, since the [lock table](crate::locks) keeps that.

use tallyport_model::protocol::Refusal;

/// What a request waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// So many loads from the engine.
    Rows { loads: usize },
    /// Its turn to set memory aside for its loads.
    Memory,
    /// A later turn, since this one's budget is spent.
    Turn,
    /// Other nodes' clocks, to tell when it came or whether a key has expired.
    Clock,
    /// Room in the log, which is slow to commit.
    Log,
    /// The next log entry, to delete an overdue key. It may have begun to load some others.
    Entry { loads: usize },
    /// A pin that is being made. It may have begun to load some overdue keys.
    Pin { loads: usize },
    /// The end of the shard's intents, so that it has all keys to itself.
    Gate,
    /// The deletion of keys whose time has passed.
    Expiry,
    /// The command for which one of its keys is reserved.
    Reservation,
    /// News of the intents with which it shares a collection.
    Precedents,
}

impl Wait {
    /// The wait for so many loads, if there are any.
    #[inline]
    pub fn for_loads(loads: usize) -> Result<(), Wait> {
        if loads == 0 { Ok(()) } else { Err(Wait::Rows { loads }) }
    }

    /// What is left of it once the request has been woken, by a load or by anything else.
    pub fn after_waking(self) -> Option<Wait> {
        match self {
            Wait::Rows { loads } => Wait::for_loads(loads - 1).err(),
            Wait::Entry { loads } => Some(Wait::Entry { loads: loads.checked_sub(1)? }),
            Wait::Pin { loads } => Some(Wait::Pin { loads: loads.checked_sub(1)? }),
            Wait::Memory
            | Wait::Turn
            | Wait::Clock
            | Wait::Log
            | Wait::Gate
            | Wait::Expiry
            | Wait::Reservation
            | Wait::Precedents => None,
        }
    }
}

/// Why a request does not go on.
pub enum Halt {
    Wait(Wait),
    Refuse(Refusal),
}

impl From<Wait> for Halt {
    fn from(wait: Wait) -> Halt {
        Halt::Wait(wait)
    }
}

impl From<Refusal> for Halt {
    fn from(refusal: Refusal) -> Halt {
        Halt::Refuse(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_ends_when_each_thing_that_has_the_request_has_woken_it() {
        let wakings =
            |wait| std::iter::successors(Some(wait), |it: &Wait| it.after_waking()).count();
        let waits =
            [Wait::Turn, Wait::Rows { loads: 3 }, Wait::Pin { loads: 0 }, Wait::Entry { loads: 3 }];
        assert_eq!(waits.map(wakings), [1, 3, 1, 4]);
    }
}
