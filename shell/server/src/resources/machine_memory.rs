//! How much memory a node takes if it is not told, and how much of that the machine can spare just now.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// Every part but the leaders' caches has its share of at most this much.
const USUAL_BYTES: usize = 2 << 30;
/// The caches give way when less than this fraction of the machine's memory is available.
const RESERVE_DIVISOR: usize = 8;

/// What a node may hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MemoryBound {
    /// What is divided among all parts of the node.
    pub shared: usize,
    /// What the leaders' caches may take besides, while the machine is not short.
    pub spare: usize,
}

impl MemoryBound {
    /// The default for each of so many nodes on this machine, or in this container.
    pub fn of_machine(nodes: usize) -> MemoryBound {
        let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let container = container_limit(Path::new("/sys/fs/cgroup"), &groups);
        let limit = meminfo().map(|(total, _)| total).into_iter().chain(container).min();
        MemoryBound::within(limit.unwrap_or(2 * USUAL_BYTES), nodes)
    }

    /// The other half is for the kernel's cache of the engine's files. A small machine gives more.
    fn within(limit: usize, nodes: usize) -> MemoryBound {
        let each = ((limit / 2).max(USUAL_BYTES.min(limit / 4 * 3)) / nodes) >> 20 << 20;
        MemoryBound { shared: each.min(USUAL_BYTES), spare: each.saturating_sub(USUAL_BYTES) }
    }

    /// How much of the spare memory a node of this resident size may use now.
    pub(crate) fn usable_spare(self, resident: usize) -> usize {
        match (self.spare > 0).then(meminfo).flatten() {
            Some((total, available)) => self.spare_given(resident, total, available),
            None => 0,
        }
    }

    fn spare_given(self, resident: usize, total: usize, available: usize) -> usize {
        let affordable = (resident + available).saturating_sub(total / RESERVE_DIVISOR);
        affordable.saturating_sub(self.shared).min(self.spare)
    }
}

/// The machine's memory, and how much of it is available.
fn meminfo() -> Option<(usize, usize)> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let bytes = |name: &str| {
        let line = text.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim_end_matches("kB").trim().parse::<usize>().ok()? << 10)
    };
    bytes("MemTotal:").zip(bytes("MemAvailable:"))
}

/// The least limit of the process's control group and of those above it, in either version.
fn container_limit(root: &Path, groups: &str) -> Option<usize> {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let files = match controllers {
            "" => ["memory.max", "memory.high"],
            // A container sees none of the groups above its own, but its statistics have their limit.
            _ if controllers.split(',').any(|it| it == "memory") => {
                ["memory.limit_in_bytes", "memory.stat"]
            }
            _ => return None,
        };
        let limit = |file: PathBuf| {
            let text = fs::read_to_string(file).ok()?;
            let named = text.lines().find_map(|it| it.strip_prefix("hierarchical_memory_limit "));
            named.unwrap_or(&text).trim().parse().ok()
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        let folders = groups.map(|group| root.join(controllers).join(group));
        folders.flat_map(|folder| files.map(|file| folder.join(file))).filter_map(limit).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn nodes_share_half_of_a_large_machine_and_only_their_caches_grow() {
        let mib = |limit, nodes| {
            let bound = MemoryBound::within(limit * MIB, nodes);
            (bound.shared / MIB, bound.spare / MIB)
        };
        assert_eq!([512, 3072, 32_768].map(|it| mib(it, 1)), [(384, 0), (2048, 0), (2048, 14_336)]);
        assert_eq!([4, 16].map(|nodes| mib(32_768, nodes)), [(2048, 2048), (1024, 0)]);
    }

    #[test]
    fn spare_memory_is_given_back_as_the_machine_runs_short() {
        let bound = MemoryBound { shared: 2000, spare: 6000 };
        let spare = [7000, 2000, 500].map(|available| bound.spare_given(5000, 16_000, available));
        assert_eq!(spare, [6000, 3000, 1500]);
        assert_eq!(bound.spare_given(2000, 16_000, 0), 0);
    }

    #[test]
    fn the_tightest_limit_of_any_enclosing_group_counts() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("a/memory.max", "900\n"),
            ("a/b/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "700\n"),
            ("c/memory.high", "600\n"),
            ("cpu,memory/memory.limit_in_bytes", "9000\n"),
            ("cpu,memory/memory.stat", "rss 0\nhierarchical_memory_limit 500\n"),
        ];
        for (file, limit) in files.map(|(file, limit)| (root.path().join(file), limit)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, limit).unwrap();
        }
        let groups = ["0::/a/b\n", "5:cpu:/a\n4:memory:/docker/1\n", "0::/\n"];
        assert_eq!(groups.map(|it| container_limit(root.path(), it)), [Some(900), Some(700), None]);
        let groups = ["0::/c\n", "4:cpu,memory:/task/shop\n"];
        assert_eq!(groups.map(|it| container_limit(root.path(), it)), [Some(600), Some(500)]);
    }
}
