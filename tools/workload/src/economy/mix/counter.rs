//! The counters that `mix` may make hot: 16 plain keys, and four fields in each of four hashes.

use super::{Command, Tag, Word, number};

const KEY: u8 = b'x';
const HASH: u8 = b'z';
const KEYS: u32 = 16;
const HASHES: u32 = 4;
const FIELDS_PER_HASH: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counter(pub u32);

impl Counter {
    pub const COUNT: u32 = KEYS + HASHES * FIELDS_PER_HASH;
    /// Every counter starts here and only ever falls, by one at a time.
    pub const START: u32 = 4_000_000_000;

    pub fn all() -> impl Iterator<Item = Counter> + Send {
        (0..Counter::COUNT).map(Counter)
    }

    /// Some plain keys and some fields. The fields fill one hash before they spill into the next.
    pub fn choose(keys: u32, fields: u32, offset: u32) -> Vec<Counter> {
        let field = |nth| KEYS + (offset * FIELDS_PER_HASH + nth) % (HASHES * FIELDS_PER_HASH);
        let keys = (0..keys).map(|nth| (offset + nth) % KEYS);
        keys.chain((0..fields).map(field)).map(Counter).collect()
    }

    pub fn accounts() -> impl Iterator<Item = Tag> + Send {
        Tag::all(KEY, KEYS).chain(Tag::all(HASH, HASHES))
    }

    pub fn account(self) -> Tag {
        match self.0.checked_sub(KEYS) {
            None => Tag::new(KEY, self.0),
            Some(nth) => Tag::new(HASH, nth / FIELDS_PER_HASH),
        }
    }

    /// Adds a clause on the counter, such as `ADD key -1` or `HADD key field -1`.
    pub fn clause(self, command: &mut Command, verb: &str, rest: &[&[u8]]) {
        self.clause_on("count", command, verb, rest);
    }

    /// Adds a clause that overwrites the key, or the field of the same hash, beside the counter.
    pub fn set_owner(self, command: &mut Command, owner: &[u8]) {
        self.clause_on("owner", command, "SET", &[owner]);
    }

    /// A command that reads the counter outside any transaction.
    pub fn read(self) -> Command {
        let mut command = Command::new(&[]);
        self.clause(&mut command, "GET", &[]);
        command
    }

    fn clause_on(self, name: &str, command: &mut Command, verb: &str, rest: &[&[u8]]) {
        if self.0 < KEYS {
            command.push(&[verb.as_bytes(), &self.account().key(name)]);
        } else {
            let (mut hash_verb, mut field) = (Word::from_slice(b"H"), Word::from(name.as_bytes()));
            hash_verb.extend_from_slice(verb.as_bytes());
            field.extend_from_slice(&number(self.0));
            command.push(&[&hash_verb, &self.account().key("sums"), &field]);
        }
        command.push(rest);
    }
}
