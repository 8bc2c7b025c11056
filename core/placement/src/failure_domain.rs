//! Failure domains: the machine and the zone that a node may fail together with.

use tallyport_model::{HashMap, placement::Profile};

/// A node's address, machine and zone, as numbers that compare only within one call of `of_each`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FailureDomain {
    address: usize,
    pub machine: usize,
    pub zone: usize,
    /// Whether shards should be led in its zone.
    pub may_lead: bool,
}

impl FailureDomain {
    pub fn of_each<'a>(
        nodes: impl Iterator<Item = &'a Profile>,
        leader_zones: &[String],
    ) -> Vec<FailureDomain> {
        let mut names = HashMap::default();
        let mut number = |name: String| {
            let next = names.len();
            *names.entry(name).or_insert(next)
        };
        let leading: Vec<_> = leader_zones.iter().map(|zone| number(zone_key(zone))).collect();
        let of = |node: &Profile| {
            // mutant: zones_by_spelling
            let zone = number(zone_key(&node.zone));
            FailureDomain {
                address: number(node.peer.to_ascii_lowercase()),
                machine: number(node.machine().to_ascii_lowercase()),
                zone,
                may_lead: leading.is_empty() || leading.contains(&zone),
            }
        };
        nodes.map(of).collect()
    }

    /// Whether the two nodes have the same peer address.
    pub fn is_at(self, other: FailureDomain) -> bool {
        self.address == other.address
    }

    /// What is wrong with a replica here, beside `others`.
    pub fn overlaps(self, others: &[FailureDomain]) -> Overlaps {
        Overlaps {
            machines: others.iter().filter(|other| other.machine == self.machine).count(),
            zones: others.iter().filter(|other| other.zone == self.zone).count(),
            lacks_leader_zone: !self.may_lead && others.iter().all(|other| !other.may_lead),
        }
    }
}

/// How badly a replica fits with the rest of its group. The fields compare in order, and less is better.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Overlaps {
    /// How many of them share its machine.
    machines: usize,
    /// How many share its zone.
    zones: usize,
    /// None of the group is in a zone that should lead.
    lacks_leader_zone: bool,
}

/// What two names of one zone have in common. Taking two zones for one only narrows the choice of
/// nodes, while taking one for two puts a majority in it. So case and punctuation do not count,
/// except that punctuation keeps two numbers apart.
pub fn zone_key(name: &str) -> String {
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
