//! Plays several scenarios at once, each in a process of its own and on cores of its own.

use std::{
    io::{self, Write},
    process::Command,
    sync::Mutex,
    thread,
};

/// No job has fewer cores than this, which is about twice what the busiest scenario uses on average.
const CORES_A_JOB: usize = 5;

/// Each job's cores, as `taskset` takes them. There is no job if they cannot be shared out.
pub fn shares_of_cores() -> Vec<String> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let can_pin = Command::new("taskset").arg("--version").output().is_ok();
    // A container may be allowed on more cores than it is given time for.
    let usable = thread::available_parallelism().map_or(1, usize::from);
    share_out(list.filter(|_| can_pin).unwrap_or_default(), usable)
}

fn share_out(list: &str, usable: usize) -> Vec<String> {
    let ranges = list.trim().split(',').filter_map(|range| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        Some(first.parse::<usize>().ok()?..=last.parse().ok()?)
    });
    let cores: Vec<_> = ranges.flatten().map(|core| core.to_string()).collect();
    let jobs = cores.len().min(usable) / CORES_A_JOB;
    let Some(each) = cores.len().checked_div(jobs) else { return Vec::new() };
    cores.chunks_exact(each).take(jobs).map(|share| share.join(",")).collect()
}

/// Each job takes one batch after another, and plays its scenarios in turn by running `command`.
/// Returns the scenarios that failed.
pub fn play(
    batches: Vec<Vec<&'static str>>,
    shares: &[String],
    command: &[String],
) -> Vec<&'static str> {
    let (batches, failed) = (Mutex::new(batches.into_iter()), Mutex::new(Vec::new()));
    let next = || batches.lock().unwrap().next();
    let job = |cores: &str| {
        for name in std::iter::from_fn(next).flatten() {
            let output =
                Command::new("taskset").args(["-c", cores]).args(command).arg(name).output();
            match &output {
                Ok(it) => _ = io::stdout().write_all(&[&it.stdout[..], &it.stderr].concat()),
                Err(error) => println!("{name}\n  FAILED: {error}"),
            }
            if !output.is_ok_and(|it| it.status.success()) {
                failed.lock().unwrap().push(name);
            }
        }
    };
    thread::scope(|scope| shares.iter().for_each(|cores| _ = scope.spawn(|| job(cores))));
    failed.into_inner().unwrap()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_share_no_core_and_none_has_too_few() {
        assert_eq!(share_out("\t0-3,8,10-15", 11), ["0,1,2,3,8", "10,11,12,13,14"]);
        assert_eq!(share_out("0-63", 10).len(), 2);
        assert!(share_out("0-3", 4).is_empty() && share_out("", 32).is_empty());
    }
}
