//! Which keys of a batch must share a fate, however its steps come to be divided among shards.

use std::{borrow::Borrow, collections::BTreeSet};

use crate::{Blob, GroupId, HashMap};

/// The keys of each command of a batch that writes, and that names more than one. It says nothing of
/// shards, so no split can outdate it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Ties(Vec<Vec<Blob>>);

impl Ties {
    /// Takes the keys of each command that must take effect wholly or not at all.
    pub fn of<'a, Key: Borrow<[u8]> + ?Sized + 'a>(
        commands: impl IntoIterator<Item = impl IntoIterator<Item = &'a Key, IntoIter: Clone>>,
    ) -> Ties {
        let commands = commands.into_iter().map(IntoIterator::into_iter).filter(|keys| {
            let mut keys = keys.clone();
            keys.next().is_some_and(|first| keys.any(|key| key.borrow() != first.borrow()))
        });
        Ties(commands.map(|keys| keys.map(|key| Blob::new(key.borrow())).collect()).collect())
    }

    /// The keys of each command that has several.
    pub fn commands(&self) -> &[Vec<Blob>] {
        &self.0
    }

    /// The keys that no shard may drop, if the batch is divided so. They are those of the commands that
    /// span shards, and of every command that has a tied key. Each other command is then on one shard, and
    /// has only loose keys, which that shard drops all together or not at all.
    pub fn tied_keys(&self, shard_of: impl Fn(&Blob) -> GroupId) -> BTreeSet<Blob> {
        let (mut to_tie, mut local) = (Vec::new(), Vec::new());
        for keys in &self.0 {
            let first = shard_of(&keys[0]);
            match keys[1..].iter().any(|key| shard_of(key) != first) {
                true => to_tie.extend(keys),
                false => local.push(&keys[..]),
            }
        }
        let mut tied = BTreeSet::new();
        if to_tie.is_empty() {
            return tied;
        }
        let mut users: HashMap<&Blob, Vec<usize>> = HashMap::default();
        for (command, &keys) in local.iter().enumerate() {
            keys.iter().for_each(|key| users.entry(key).or_default().push(command));
        }
        while let Some(key) = to_tie.pop() {
            tied.insert(key.clone());
            for command in users.remove(key).unwrap_or_default() {
                to_tie.extend(std::mem::take(&mut local[command]));
            }
        }
        tied
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys(letters: &str) -> Vec<Blob> {
        letters.as_bytes().chunks(1).map(Blob::from).collect()
    }

    #[test]
    fn no_division_lets_a_shard_drop_part_of_a_command() {
        let commands = ["ab", "bc", "dc", "ef", "gg"].map(keys);
        for division in 0..3_u16.pow(7) {
            let shard_of = |key: &Blob| GroupId(division / 3_u16.pow((key[0] - b'a').into()) % 3);
            let tied = Ties::of(&commands).tied_keys(shard_of);
            for keys in &commands {
                let dropped_by = |key| (!tied.contains(key)).then(|| shard_of(key));
                assert!(keys.iter().all(|key| dropped_by(key) == dropped_by(&keys[0])), "{tied:?}");
            }
        }
    }

    #[test]
    fn a_command_on_one_shard_stays_loose_unless_it_shares_a_key_with_one_that_is_tied() {
        let ties = Ties::of(&["aB", "ac", "de", "FG"].map(keys));
        let tied = ties.tied_keys(|key| GroupId(key[0].is_ascii_uppercase().into()));
        assert_eq!(tied, BTreeSet::from_iter(keys("aBc")));
    }
}
