//! Failure domains: the machine and the zone that a node may fail together with.

use tallyport_model::{HashMap, placement::Profile};

/// A node's address, machine and zone, as numbers that compare only within one call of `of_each`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FailureDomain {
    address: usize,
    machine: usize,
    zone: usize,
}

impl FailureDomain {
    pub fn of_each<'a>(nodes: impl Iterator<Item = &'a Profile>) -> Vec<FailureDomain> {
        let mut names = HashMap::default();
        let mut number = |name: String| {
            let next = names.len();
            *names.entry(name).or_insert(next)
        };
        nodes
            .map(|node| FailureDomain {
                address: number(node.peer.to_ascii_lowercase()),
                machine: number(node.machine().to_ascii_lowercase()),
                zone: number(zone_key(&node.zone)),
            })
            .collect()
    }

    /// Whether the two nodes have the same peer address.
    pub fn is_at(self, other: FailureDomain) -> bool {
        self.address == other.address
    }

    /// How many of `others` share its machine, and its zone. Less is better.
    pub fn overlaps(self, others: &[FailureDomain]) -> (usize, usize) {
        let machines = others.iter().filter(|other| other.machine == self.machine).count();
        (machines, others.iter().filter(|other| other.zone == self.zone).count())
    }
}

/// What two names of one zone have in common. Taking two zones for one only narrows the choice of
/// nodes, while taking one for two puts a majority in it. So case and punctuation do not count,
/// except that punctuation keeps two numbers apart.
fn zone_key(name: &str) -> String {
    let words = name.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    let mut key = String::new();
    for word in words {
        if key.ends_with(char::is_numeric) && word.starts_with(char::is_numeric) {
            key.push('-');
        }
        key.push_str(word);
    }
    key.to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn punctuation_tells_zones_apart_only_between_digits() {
        for (one, other) in [("rack1", "Rack-1"), ("eu-west-1a", "euwest1-a"), ("r1.2", "r 1-2")] {
            assert_eq!(zone_key(one), zone_key(other));
        }
        for (one, other) in [("rack-1", "rack-2"), ("r1-12", "r11-2"), ("r1-2", "r12")] {
            assert_ne!(zone_key(one), zone_key(other));
        }
    }
}
