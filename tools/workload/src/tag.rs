//! Accounts, and the names of their keys.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::wire::{Word, number};

/// The hash tag that an account's keys share, such as `{p17}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag {
    pub family: u8,
    pub number: u32,
}

impl Tag {
    pub const fn new(family: u8, number: u32) -> Tag {
        Tag { family, number }
    }

    pub fn all(family: u8, count: u32) -> impl Iterator<Item = Tag> + Send {
        (0..count).map(move |number| Tag { family, number })
    }

    pub fn braced(self) -> Word {
        let mut word = Word::new();
        self.append_to(&mut word);
        word
    }

    /// Such as `wallet:{p17}`.
    pub fn key(self, kind: &str) -> Word {
        let mut word = Word::from_slice(kind.as_bytes());
        word.push(b':');
        self.append_to(&mut word);
        word
    }

    /// Such as `filler:{p17}:3`.
    pub fn numbered_key(self, kind: &str, nth: u32) -> Word {
        let mut word = self.key(kind);
        word.push(b':');
        word.extend_from_slice(&number(nth));
        word
    }

    pub fn wallet(self) -> Word {
        self.key("wallet")
    }

    pub fn inventory(self) -> Word {
        self.key("inv")
    }

    fn append_to(self, word: &mut Word) {
        word.extend_from_slice(&[b'{', self.family]);
        word.extend_from_slice(itoa::Buffer::new().format(self.number).as_bytes());
        word.push(b'}');
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.braced().escape_ascii().fmt(f)
    }
}
