//! What each user has asked of a node, and how it was served.
//!
//! A worker counts in a table of its own, and now and then adds that to the node's totals.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{Instant, users::Users};
use tallyport_node::Latency;
use tallyport_redis::Session;

use crate::{ClientLoad, inbox::lock};

/// The totals are about this old at most.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// One user's totals.
#[derive(Debug, Clone, Default)]
pub struct Usage {
    /// Its commands, whatever became of them.
    pub commands: u64,
    /// Those that were answered `OVERLOADED` or `UNAVAILABLE`.
    pub refusals: u64,
    /// The time from reading a command to the answer of its request. A batch of commands counts once.
    pub latency: Latency,
}

impl Usage {
    fn add(&mut self, more: &Usage) {
        self.commands += more.commands;
        self.refusals += more.refusals;
        self.latency.total_micros += more.latency.total_micros;
        self.latency.counts.iter_mut().zip(more.latency.counts).for_each(|(sum, it)| *sum += it);
    }
}

/// A connection's place in its worker's [`UsageTable`], and the login for which that was found.
#[derive(Clone, Copy, Default)]
pub(crate) struct UsagePlace(Option<(u32, u16)>);

#[derive(Default)]
pub(crate) struct UsageTable {
    /// The connections that have not logged in count under an empty name.
    users: Vec<(String, Usage)>,
    report_at: Instant,
}

impl UsageTable {
    /// The counts of a session's user.
    #[inline(always)]
    pub fn of(&mut self, session: &Session, place: &mut UsagePlace) -> &mut Usage {
        let index = match place.0 {
            Some((login, index)) if login == session.login_count() => index,
            _ => place.0.insert((session.login_count(), self.find(session))).1,
        };
        &mut self.users[usize::from(index)].1
    }

    #[cold]
    fn find(&mut self, session: &Session) -> u16 {
        let name = session.user_name().unwrap_or_default();
        let index = self.users.iter().position(|user| user.0 == name).unwrap_or_else(|| {
            self.users.push((name.to_owned(), Usage::default()));
            self.users.len() - 1
        });
        index.try_into().expect("users are few")
    }

    #[inline]
    pub fn report_if_due(&mut self, load: &ClientLoad, users: &Users, now: Instant) {
        if now >= self.report_at {
            self.report_at = now + REPORT_INTERVAL;
            self.report(load, users);
        }
    }

    /// Adds its counts to the node's, and leaves out anyone who is not among these users.
    #[inline(never)]
    fn report(&mut self, load: &ClientLoad, users: &Users) {
        let is_active = |it: &Usage| it.commands + it.refusals + it.latency.total_micros > 0;
        for (name, usage) in self.users.iter_mut().filter(|user| is_active(&user.1)) {
            let usage = std::mem::take(usage);
            if users.by_name.contains_key(name) {
                lock(&load.usage).entry(name.clone()).or_default().add(&usage);
            }
        }
    }

    /// Forgets the users who have been deleted. Every [`UsagePlace`] must then be forgotten too.
    pub fn start_afresh(&mut self, load: &ClientLoad, users: &Users) {
        self.report(load, users);
        self.users.clear();
        lock(&load.usage).retain(|name, _| users.by_name.contains_key(name));
    }
}

impl ClientLoad {
    /// The totals of each user that has sent a command.
    pub fn usage(&self) -> BTreeMap<String, Usage> {
        lock(&self.usage).clone()
    }
}
