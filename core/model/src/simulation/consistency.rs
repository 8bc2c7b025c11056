//! How a state machine reports that its own state contradicts itself.
//!
//! A `verify` method walks a whole structure, so a server never calls one. The simulator and the
//! protocol tests call them after every turn, which finds a fault at the turn that made it.

/// The result of a `verify` method. An error says what is wrong.
pub type Consistency = Result<(), String>;

/// Returns an error with the given message from a `verify` method, unless the condition holds.
#[macro_export]
macro_rules! verify {
    ($condition:expr, $($detail:tt)+) => {
        if !$condition {
            return Err(format!($($detail)+));
        }
    };
}
