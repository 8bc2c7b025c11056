//! Adds up what the nodes answer to one op.

use tallyport_model::{
    Blob, HashSet,
    step::{Output, Reason},
};

use crate::limits::pubsub_tally::{MAX_LISTED_BYTES, MAX_LISTED_NAMES};

pub(super) enum Tally {
    Count(i64),
    /// Different names, and their size.
    Names(HashSet<Blob>, usize),
    Failed(Reason),
}

impl Tally {
    /// Its work depends only on the size of this output, and not on those before it.
    pub fn add(&mut self, output: Output) {
        match (&mut *self, output) {
            (Tally::Failed(_), _) => {}
            (_, Output::Failed(reason)) => *self = Tally::Failed(reason),
            (Tally::Count(sum), Output::Integer(count)) => *sum = sum.saturating_add(count),
            (Tally::Count(_), output @ Output::Fields(_)) => {
                *self = Tally::Names(HashSet::default(), 0);
                self.add(output);
            }
            (Tally::Names(names, bytes), Output::Fields(fields)) => {
                for (name, _) in fields.iter() {
                    *bytes += if names.insert(name.into()) { name.len() } else { 0 };
                }
                if names.len() > MAX_LISTED_NAMES || *bytes > MAX_LISTED_BYTES {
                    *self = Tally::Failed(Reason::TooLarge);
                }
            }
            _ => {}
        }
    }

    pub fn into_output(self) -> Output {
        match self {
            Tally::Count(sum) => Output::Integer(sum),
            Tally::Failed(reason) => Output::Failed(reason),
            Tally::Names(names, _) => {
                let mut names = Vec::from_iter(names);
                names.sort_unstable();
                Output::Fields(names.iter().map(|name| (&name[..], &[][..])).collect())
            }
        }
    }
}
