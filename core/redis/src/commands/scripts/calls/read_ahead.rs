//! Guessing replies, so that one run of a long script shows many of the reads that it will make.
//!
//! A script runs again from the top whenever it has had to wait for a reply, which alone would cost the
//! square of its length. A run that has been given a guess only says what to read or to load.

use tallyport_model::Blob;

use crate::limits::read_ahead::{LONG_SCRIPT_CALLS, MAX_GUESS_BYTES, REACH};

#[derive(Default)]
pub struct ReadAhead {
    /// The latest reply to a command of each name.
    replies: Vec<(Blob, Blob)>,
    /// The number of the first call that was given a guess.
    first_guess: Option<u64>,
}

impl ReadAhead {
    /// Notes the reply to the call with this number.
    pub fn note(&mut self, number: u64, name: &[u8], reply: &[u8]) {
        if 2 * number < LONG_SCRIPT_CALLS
            || reply.len() > MAX_GUESS_BYTES
            || matches!(reply, [] | [b'-', ..])
        {
            return;
        }
        self.replies.retain(|(other, _)| !other.eq_ignore_ascii_case(name));
        self.replies.push((name.into(), reply.into()));
    }

    /// A likely reply to the call with this number, unless the run should end there.
    pub fn guess(&mut self, number: u64, name: &[u8]) -> Option<Vec<u8>> {
        if number < LONG_SCRIPT_CALLS || number > REACH * *self.first_guess.get_or_insert(number) {
            return None;
        }
        let latest = self.replies.iter().find(|(other, _)| other.eq_ignore_ascii_case(name));
        Some(latest.map_or(&b"$-1\r\n"[..], |(_, reply)| reply).to_vec())
    }
}
