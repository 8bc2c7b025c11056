//! Consumers of the change feed, readers of a key's history, and operators who turn history on and off.

use tallyport_model::{
    history::{HistoryAnswer, HistoryRequest, KeyQuery, Partition, Start},
    request::{Answer, Request},
};

use super::Workload;
use crate::history::Call;

/// A retention period that no run outlasts, whatever its clocks do.
pub const LONG_RETENTION: u32 = 365 * 86_400;

pub fn request(request: HistoryRequest) -> Request {
    Request::History(Box::new(request))
}

impl Workload {
    pub(super) fn ask_about_history(&mut self) -> Request {
        if self.features.history_changes && self.rng.chance(0.2) {
            return request(HistoryRequest::Configure(self.rng.pick(&[0, 1, 1, LONG_RETENTION])));
        }
        if self.rng.chance(0.5) {
            let (key, count) = (self.any_key(), self.rng.pick(&[1, 3, 50]));
            return request(HistoryRequest::Key(KeyQuery { key, cursor: None, count }));
        }
        let since = Start::Since(self.wall - self.rng.between(-100, 3000));
        let start = self.rng.pick(&[Start::Oldest, Start::Now, Start::Now, since]);
        let count = self.rng.pick(&[1, 1, 2, 5]);
        let partition = Partition { index: self.rng.below(count.into()) as u16, count };
        request(HistoryRequest::Changes(start, partition))
    }

    /// What a consumer asks next, through any node. Now and then it stops for good.
    pub(super) fn read_on(&mut self, call: &Call) -> Option<Request> {
        let Request::History(asked) = &call.request else { return None };
        if self.rng.chance(0.06) {
            return None;
        }
        let Some(Answer::History(answer)) = call.answer() else {
            return Some(call.request.clone());
        };
        Some(request(match (&**asked, &**answer) {
            (HistoryRequest::Changes(_, partition), HistoryAnswer::Changes(page)) => {
                // A consumer may have stored the cursor of any transaction.
                let own = page.transactions.first().filter(|_| self.rng.chance(0.2));
                let cursor = own.map_or(page.next, |it| page.cursor_after(it.position));
                let start = self.rng.pick(&[
                    Start::After(cursor),
                    Start::Onward(cursor),
                    Start::Onward(cursor),
                ]);
                HistoryRequest::Changes(start, *partition)
            }
            (HistoryRequest::Key(query), HistoryAnswer::Key(_, next @ Some(_), _)) => {
                HistoryRequest::Key(KeyQuery { cursor: next.clone(), ..query.clone() })
            }
            (_, HistoryAnswer::Off) => {
                HistoryRequest::Configure(self.rng.pick(&[1, LONG_RETENTION]))
            }
            _ => return None,
        }))
        .filter(|next| self.features.history_changes || !is_configure(next))
    }
}

pub fn is_configure(request: &Request) -> bool {
    matches!(request, Request::History(it) if matches!(**it, HistoryRequest::Configure(_)))
}
