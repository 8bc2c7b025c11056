//! Whether a Redis is still the master of the keys that the import began with.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use tallyport_client::redis::{Connection, InfoDict};

use super::contents::command;

/// What a Redis says of itself at one moment.
#[derive(Clone)]
pub struct Report {
    facts: InfoDict,
}

/// A replica's connection, as its master lists it.
pub struct Link {
    pub host: String,
    /// The port on which the replica says that it listens.
    pub port: u16,
    /// How much the replica has acknowledged.
    pub offset: u64,
}

/// What a master has said of itself so far.
pub struct Standing {
    pub first: Report,
    /// How often it has answered `INFO`. That falls only when its statistics are reset.
    questions: AtomicU64,
}

impl Link {
    pub fn address(&self) -> String {
        format!("{}:{}", self.host.escape_debug(), self.port)
    }
}

impl Report {
    /// It is one command, so that the counts of links and their list are of the same moment.
    pub fn ask(connection: &mut Connection) -> Result<Report> {
        let text: String = command(("INFO", "all")).query(connection)?;
        Ok(Report { facts: InfoDict::new(&text) })
    }

    pub fn ask_master(connection: &mut Connection) -> Result<Report> {
        let report = Report::ask(connection)?;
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

    /// This is new whenever Redis starts.
    pub fn run(&self) -> String {
        self.text("run_id")
    }

    /// Names the stream of writes that a master makes, and that its replicas and theirs receive.
    pub fn stream(&self) -> String {
        self.text("master_replid")
    }

    pub fn is_clustered(&self) -> bool {
        self.text("cluster_enabled") == "1"
    }

    /// Whether its counts go on from those of an earlier report.
    pub fn continues(&self, earlier: &Report) -> bool {
        self.run() == earlier.run() && self.questions() > earlier.questions()
    }

    pub fn links(&self) -> Vec<Link> {
        let link = |line: String| {
            // A tool that only fetches a dump listens on no port, and cannot be promoted.
            let port = field(&line, "port=")?.parse().ok().filter(|&it| it != 0)?;
            let offset = field(&line, "offset=").and_then(|it| it.parse().ok()).unwrap_or(0);
            Some(Link { host: field(&line, "ip=")?.into(), port, offset })
        };
        (0..).map_while(|it| self.facts.get(&format!("slave{it}"))).filter_map(link).collect()
    }

    /// A tool that fetches a dump counts as a full copy too, but it sends `SYNC`, which no replica does.
    pub fn accepted_links(&self) -> u64 {
        let count = |name| self.facts.get::<u64>(name).unwrap_or(0);
        let syncs = |prefix| self.number("cmdstat_sync", prefix);
        (count("sync_full") + count("sync_partial_ok") + syncs("failed_calls="))
            .saturating_sub(syncs("calls="))
    }

    /// This rises by one whenever a link ends. A reset of the statistics can leave it below zero.
    pub fn ended_links(&self) -> i64 {
        self.accepted_links() as i64 - self.links().len() as i64
    }

    fn questions(&self) -> u64 {
        self.number("cmdstat_info", "calls=")
    }

    fn number(&self, name: &str, prefix: &str) -> u64 {
        field(&self.text(name), prefix).and_then(|it| it.parse().ok()).unwrap_or(0)
    }

    fn text(&self, name: &str) -> String {
        self.facts.get(name).unwrap_or_default()
    }
}

impl Standing {
    pub fn new(first: Report) -> Standing {
        Standing { questions: first.questions().into(), first }
    }

    /// Fails unless all that the master has answered so far was about the same keys.
    pub fn check(&self, connection: &mut Connection) -> Result<Report> {
        let questions = self.questions.load(SeqCst);
        let report = Report::ask_master(connection)?;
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
        self.questions.fetch_max(report.questions(), SeqCst);
        Ok(report)
    }
}

/// Finds a value in a line of `INFO` that has several, such as `keys=1,expires=0`.
pub fn field<'a>(line: &'a str, prefix: &str) -> Option<&'a str> {
    line.split(',').find_map(|it| it.strip_prefix(prefix))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_has_ended_is_counted_though_another_has_its_address_but_a_dump_is_not() {
        let ended = |counts: &str| {
            let text = format!("slave0:ip=10.0.0.1,port=6379\n{counts}");
            Report { facts: InfoDict::new(&text) }.ended_links()
        };
        assert_eq!(ended("sync_full:1"), 0);
        assert_eq!(ended("sync_full:2"), 1);
        assert_eq!(ended("sync_full:1\nsync_partial_ok:1"), 1);
        assert_eq!(ended("sync_full:2\ncmdstat_sync:calls=1\nslave1:ip=10.0.0.2,port=0"), 0);
        assert_eq!(ended("sync_full:2\ncmdstat_sync:calls=1,failed_calls=1"), 1);
    }
}
