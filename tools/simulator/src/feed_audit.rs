//! The end of every run reads the whole change feed, so that the [checker](crate::check) can compare it
//! with the true history. Some runs then turn history off, and all of its rows must go.

use tallyport_model::{
    GroupId,
    history::{HistoryAnswer, HistoryRequest, Partition, Start},
    request::Answer,
};

use crate::{
    promise::{Promise, Verdict, Violation},
    run::Run,
    workload::feed::{self, LONG_RETENTION},
};

/// The first bytes of the names of the change log's rows.
const HISTORY_SPACES: [u8; 2] = [4, 5];

impl Run {
    pub fn enable_history(&mut self) -> Verdict {
        self.configure_history(LONG_RETENTION)
    }

    pub fn configure_history(&mut self, seconds: u32) -> Verdict {
        self.eventually(|run| {
            Ok(match run.ask_about_history(HistoryRequest::Configure(seconds))? {
                HistoryAnswer::Status(status) if status.retain_seconds == seconds => None,
                other => Some(format!("setting history to {seconds} gets {other:?}")),
            })
        })
    }

    /// Reads the feed from its start to its head, and returns the answer that ended it if one did.
    pub fn read_whole_feed(&mut self) -> Result<Option<HistoryAnswer>, Violation> {
        let (mut start, mut head, mut refusal) = (Start::Oldest, None, None);
        self.eventually(|run| {
            loop {
                let request = HistoryRequest::Changes(start, Partition::WHOLE);
                let page = match run.ask_about_history(request)? {
                    HistoryAnswer::Changes(page) => page,
                    other => return Ok(refusal.replace(other).and(None)),
                };
                head = head.or(page.head);
                if Some(page.next.after) >= head {
                    return Ok(None);
                }
                if std::mem::replace(&mut start, Start::Onward(page.next)) == start {
                    return Ok(Some(format!("the feed stays at {start:?}")));
                }
            }
        })?;
        Ok(refusal)
    }

    pub fn audit_feed(&mut self) -> Verdict {
        self.cluster.history.feed_audited = self.cluster.now;
        if let Some(refusal) = self.read_whole_feed()? {
            return Err(Promise::WholeFeed.broken(format!("the feed ends with {refusal:?}")));
        }
        if self.rng.chance(0.7) || self.is_history_leased {
            return Ok(());
        }
        self.configure_history(0)?;
        self.eventually(|run| {
            let mut leaders = run.cluster.leaders();
            leaders.remove(&GroupId::MAP);
            let machines = &run.cluster.machines;
            let stored =
                leaders.iter().filter_map(|(&group, (at, _))| machines[*at].disk.rows(group));
            let mut names = stored.flat_map(|stored| stored.rows.keys());
            let left = names.find(|name| HISTORY_SPACES.contains(&name[0]));
            Ok(left.map(|name| format!("row {name:?} outlives history")))
        })
    }

    /// Sends a request until it is served.
    pub fn ask_about_history(
        &mut self,
        request: HistoryRequest,
    ) -> Result<HistoryAnswer, Violation> {
        let mut served = None;
        self.eventually(|run| {
            let machine = run.rng.pick(&run.cluster.running());
            Ok(match run.call(machine, feed::request(request.clone()))? {
                Some(Answer::History(answer)) => served.replace(*answer).and(None),
                other => Some(format!("{request:?} gets {other:?}")),
            })
        })?;
        Ok(served.expect("there was no complaint"))
    }
}
