//! The cores that the process may use, and how much of their time nobody used.

use std::{fs, time::Duration};

use rustix::thread::{CpuSet, sched_getaffinity};

#[derive(Clone, Default, PartialEq)]
pub struct Cores {
    numbers: Vec<usize>,
    /// Whether a control group allows less processor time than these cores have.
    has_quota: bool,
}

/// Running totals over all the cores.
#[derive(Clone, Copy, Default)]
pub struct UnusedTime {
    pub idle: Duration,
    /// The time for which a hypervisor ran something else.
    pub stolen: Duration,
}

impl Cores {
    /// The main thread is never pinned, so its cores are those that the operator allows just now.
    pub fn allowed() -> Option<Cores> {
        let set = sched_getaffinity(Some(rustix::process::getpid())).ok()?;
        let numbers: Vec<usize> = (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect();
        // The standard library reads the quota of either version of control groups.
        let has_quota = std::thread::available_parallelism().ok()?.get() < numbers.len();
        Some(Cores { numbers, has_quota })
    }

    pub fn count(&self) -> usize {
        self.numbers.len()
    }

    pub fn numbers(&self) -> &[usize] {
        &self.numbers
    }

    /// Whether each worker could have a core, with one at least left for the other threads.
    pub fn can_dedicate(&self, workers: usize) -> bool {
        !self.has_quota && workers < self.count()
    }

    /// All of them, with one hardware thread of each physical core before any second one.
    pub fn in_order_of_preference(&self) -> Vec<usize> {
        let is_second_thread = |core: usize| {
            let path = format!("/sys/devices/system/cpu/cpu{core}/topology/thread_siblings_list");
            let siblings = fs::read_to_string(path).unwrap_or_default();
            let first = siblings.split([',', '-', '\n']).next().and_then(|it| it.parse().ok());
            first.is_some_and(|first: usize| first != core)
        };
        let mut numbers = self.numbers.clone();
        numbers.sort_by_cached_key(|&core| is_second_thread(core));
        numbers
    }

    pub fn unused_time(&self) -> Option<UnusedTime> {
        let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
        let [idle, stolen] = self.unused_ticks(&fs::read_to_string("/proc/stat").ok()?);
        Some(UnusedTime { idle: tick.mul_f64(idle as f64), stolen: tick.mul_f64(stolen as f64) })
    }

    /// A core's line has its number, three kinds of work, idleness, idleness while awaiting a disk,
    /// two kinds of interrupt, and stolen time.
    fn unused_ticks(&self, stat: &str) -> [u64; 2] {
        let of_core = |line: &str| {
            let (core, counts) = line.strip_prefix("cpu")?.split_once(' ')?;
            self.numbers.binary_search(&core.parse().ok()?).ok()?;
            let counts: Vec<u64> = counts.split(' ').map_while(|it| it.parse().ok()).collect();
            let &[_, _, _, idle, awaiting_disk, _, _, stolen] = counts.first_chunk()?;
            Some([idle + awaiting_disk, stolen])
        };
        stat.lines().filter_map(of_core).fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_cores_count() {
        let stat = "cpu  9 9 9 900 90 9 9 9\ncpu0 1 1 1 100 10 1 1 1\ncpu1 2 2 2 200 20 2 2 7 0 0\n\
                    intr 5 5 5 5 5 5 5 5";
        assert_eq!(Cores { numbers: vec![1], has_quota: false }.unused_ticks(stat), [220, 7]);
    }

    #[test]
    fn workers_get_no_cores_under_a_quota_or_if_none_would_be_left() {
        let cores = Cores { numbers: vec![4, 5, 6, 7], has_quota: false };
        assert!(cores.can_dedicate(3) && !cores.can_dedicate(4));
        assert!(!Cores { has_quota: true, ..cores }.can_dedicate(1));
    }
}
