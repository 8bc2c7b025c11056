//! Whether a Redis is still the master of the keys that the import began with.
//!
//! A master that has been failed over goes on calling itself one until somebody tells it. Only its
//! replicas know better, so the import succeeds only once each has shown that it still follows.

use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use anyhow::{Context, Result, ensure};
use tallyport_client::redis::{self, Connection, InfoDict};

use super::contents::command;

/// What a master says of itself at one moment.
pub struct Report {
    facts: InfoDict,
}

/// What a master has said of itself so far.
pub struct Standing {
    first: Report,
    /// How often it has answered `INFO`. That falls only when its statistics are reset.
    questions: AtomicU64,
    replicas: Mutex<BTreeMap<String, usize>>,
    /// The addresses that lack a replica, each with the master's count of full copies when that was seen.
    vacancies: Mutex<BTreeMap<String, u64>>,
}

impl Report {
    pub fn ask(connection: &mut Connection) -> Result<Report> {
        let sections: [String; 3] = redis::pipe()
            .add_command(command(("INFO", "replication")))
            .add_command(command(("INFO", "commandstats")))
            .add_command(command(("INFO", "stats")))
            .query(connection)?;
        let report = Report { facts: InfoDict::new(&sections.join("\n")) };
        ensure!(
            report.text("role") == "master",
            "it is a replica of {}:{}, and may lack writes",
            report.text("master_host").escape_debug(),
            report.text("master_port").escape_debug()
        );
        Ok(report)
    }

    /// How many bytes it has made for its replicas.
    pub fn offset(&self) -> Result<u64> {
        self.facts.get("master_repl_offset").context("its INFO has no master_repl_offset")
    }

    /// Each replica's address, and the offset that it has acknowledged.
    pub fn replicas(&self) -> Vec<(String, u64)> {
        let replica = |line: String| {
            // A tool that only fetches a dump listens on no port, and cannot be promoted.
            let (ip, port) = (field(&line, "ip=")?, field(&line, "port=").filter(|it| *it != "0")?);
            let offset = field(&line, "offset=").and_then(|it| it.parse().ok());
            Some((format!("{}:{}", ip.escape_debug(), port.escape_debug()), offset.unwrap_or(0)))
        };
        (0..).map_while(|it| self.facts.get(&format!("slave{it}"))).filter_map(replica).collect()
    }

    /// Replicas that are behind a NAT or a tunnel may share an address.
    fn replica_counts(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::new();
        for (address, _) in self.replicas() {
            *counts.entry(address).or_default() += 1;
        }
        counts
    }

    fn questions(&self) -> u64 {
        field(&self.text("cmdstat_info"), "calls=").and_then(|it| it.parse().ok()).unwrap_or(0)
    }

    fn text(&self, name: &str) -> String {
        self.facts.get(name).unwrap_or_default()
    }
}

impl Standing {
    pub fn new(first: Report) -> Standing {
        let replicas = first.replica_counts();
        Standing {
            questions: first.questions().into(),
            replicas: Mutex::new(replicas),
            vacancies: Mutex::default(),
            first,
        }
    }

    /// Fails unless all that the master has answered so far was about the same keys.
    pub fn check(&self, connection: &mut Connection) -> Result<Report> {
        let questions = self.questions.load(SeqCst);
        let report = Report::ask(connection)?;
        let is_unchanged = |name| report.text(name) == self.first.text(name);
        // A promotion sets this ID. A master clears it when it makes or frees its backlog.
        ensure!(
            is_unchanged("master_replid2")
                || report.text("master_replid2").bytes().all(|it| it == b'0'),
            "it has been a replica meanwhile"
        );
        // `SWAPDB` changes every key and announces none, so only the statistics show it.
        ensure!(report.questions() >= questions, "it has run CONFIG RESETSTAT, which hides SWAPDB");
        ensure!(is_unchanged("cmdstat_swapdb"), "it has run SWAPDB");
        self.note(&report)?;
        Ok(report)
    }

    /// Fails if a replica has gone, and one that needed a full copy has its address. One that merely
    /// reconnects goes on from where it was.
    fn note(&self, report: &Report) -> Result<()> {
        let (counts, copies) =
            (report.replica_counts(), report.facts.get("sync_full").unwrap_or(0));
        let mut most = self.replicas.lock().expect("no holder panics");
        keep_greatest(&mut most, &counts);
        // Another thread may have brought a later report already.
        if self.questions.fetch_max(report.questions(), SeqCst) > report.questions() {
            return Ok(());
        }
        let mut vacancies = self.vacancies.lock().expect("no holder panics");
        for (address, seen) in most.iter() {
            if counts.get(address) != Some(seen) {
                vacancies.entry(address.clone()).or_insert(copies);
                continue;
            }
            ensure!(
                vacancies.get(address).is_none_or(|it| *it == copies),
                "it may have failed over, since its replica at {address} left and was replaced"
            );
            vacancies.remove(address);
        }
        Ok(())
    }

    /// How many replicas these masters have been seen to have at each address. One may have moved from
    /// master to master, so only their first reports can be added up.
    pub fn replicas_of<'a>(masters: impl Iterator<Item = &'a Standing>) -> BTreeMap<String, usize> {
        let (mut at_first, mut most) = (BTreeMap::new(), BTreeMap::new());
        for master in masters {
            for (address, _) in master.first.replicas() {
                *at_first.entry(address).or_default() += 1;
            }
            keep_greatest(&mut most, &master.replicas.lock().expect("no holder panics"));
        }
        keep_greatest(&mut most, &at_first);
        most
    }
}

fn keep_greatest(most: &mut BTreeMap<String, usize>, counts: &BTreeMap<String, usize>) {
    for (address, &count) in counts {
        most.entry(address.clone()).and_modify(|it| *it = count.max(*it)).or_insert(count);
    }
}

/// Finds a value in a line of `INFO` that has several, such as `keys=1,expires=0`.
pub fn field<'a>(line: &'a str, prefix: &str) -> Option<&'a str> {
    line.split(',').find_map(|it| it.strip_prefix(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(questions: u64, has_replica: bool, copies: u64) -> Report {
        let replica = if has_replica { "slave0:ip=10.0.0.1,port=6379" } else { "" };
        let text = format!("cmdstat_info:calls={questions}\nsync_full:{copies}\n{replica}");
        Report { facts: InfoDict::new(&text) }
    }

    #[test]
    fn a_replica_may_reconnect_but_not_be_replaced() {
        let standing = Standing::new(report(1, false, 0));
        // The second report is older than the first, so it shows no vacancy.
        for it in [
            (3, true, 1),
            (2, false, 0),
            (4, true, 1),
            (5, false, 1),
            (6, true, 1),
            (7, true, 2),
            (8, false, 2),
        ] {
            standing.note(&report(it.0, it.1, it.2)).unwrap();
        }
        assert!(standing.note(&report(9, true, 3)).is_err());
    }
}
