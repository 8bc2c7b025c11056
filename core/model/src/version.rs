//! The cluster version, which says what forms of messages and stored data may be used.
//!
//! A release reads every form that it knows, whatever the version. It sends or stores a new form only
//! once the shard map's version has reached that form's [`Gate`]. So releases run together, and any node
//! can go back, until `tallyport upgrade finalize` raises the version.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::placement::{Property, ShardMap};

/// Every gate. "Changing a format" in CONTRIBUTING.md says how to add one.
pub const GATES: &[Gate] = &[];

/// The gate of a made-up next release, to which the simulator and the process tests upgrade.
pub const NEXT_RELEASE: Gate = Gate { version: Version(Version::NEWEST.0 + 1), forms: &[] };

/// A cluster version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u16);

impl Version {
    /// The version of a stored record or a status that names none.
    pub const FIRST: Version = Version(1);
    /// The oldest version at which this build runs. No release that speaks only older ones can greet it,
    /// so a cluster of theirs has stopped before this build opens it, and is at this version from then on.
    pub const OLDEST: Version = Version(3);
    /// This build speaks every version from [`Version::OLDEST`] up to this one.
    pub const NEWEST: Version = Version(3);
}

impl Default for Version {
    fn default() -> Version {
        Version::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Some new forms, and the version from which they may be sent or stored.
#[derive(Debug, Clone, Copy)]
pub struct Gate {
    /// The first version that allows them.
    pub version: Version,
    /// The new variants and types, as the tests of golden bytes name them.
    pub forms: &'static [&'static str],
}

/// A cluster's version. It rises in two steps, so that no new form exists while any member's disk would
/// still let an older release start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersion {
    /// No node may run a release that does not speak this. It rises first.
    pub required: Version,
    /// The forms of this version may be used. It follows once every member has saved `required`.
    pub active: Version,
}

impl ClusterVersion {
    /// The state of a cluster that is at `version`, and is not on its way to another.
    pub fn at(version: Version) -> ClusterVersion {
        ClusterVersion { required: version, active: version }
    }

    /// Whether the gate's forms may be sent and stored.
    pub fn allows(self, gate: Gate) -> bool {
        self.active >= gate.version
    }
}

impl ShardMap {
    /// The cluster's version, which has nothing to do with the map's own. The map of an earlier
    /// release counts as raised to [`Version::OLDEST`], even if it stopped in the midst of finalizing.
    pub fn cluster_version(&self) -> ClusterVersion {
        let found = self.properties.find(|property| match property {
            Property::ClusterVersion(version) => Some(*version),
            _ => None,
        });
        let oldest = ClusterVersion::at(Version::OLDEST);
        found.filter(|stored| stored.required > Version::OLDEST).unwrap_or(oldest)
    }
}

/// The build that a node runs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// What `tallyport --version` calls it.
    pub name: String,
    /// The newest version that it speaks.
    pub speaks: Version,
}

impl Default for Release {
    fn default() -> Release {
        Release { name: String::new(), speaks: Version::NEWEST }
    }
}
