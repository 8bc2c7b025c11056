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
/// nodes, while taking one for two puts a majority in it. So case and punctuation do not count.
fn zone_key(name: &str) -> String {
    let words = name.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("-").to_lowercase()
}
