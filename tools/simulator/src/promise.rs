//! What a run can find to be untrue.

use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Promise 1: an acknowledged commit survives.
    Durable,
    /// Promise 2: a read sees exactly the commits at or below its timestamp.
    WholeReads,
    /// Promise 2: a request comes after every commit that was acknowledged before it was sent.
    FreshReads,
    /// Promise 3: a transaction takes effect at most once, and its ID has one outcome for ever.
    OneOutcome,
    /// Promise 4: a shard without a majority refuses work.
    MinorityRefuses,
    /// Promise 4: every other shard keeps serving.
    MajorityServes,
    /// Promise 5: a dead coordinator's transactions are settled within 5 seconds.
    SettledInTime,
    /// Each commit's guards hold and its outputs are right, at its place in one serial order.
    Serializable,
    /// While clocks agree, some such order of all commits and snapshots follows real time too.
    StrictOrder,
    /// The statements of one connection take effect in the order that the interface promises.
    PipelineOrder,
    /// The change feed and each key's history hold the true commits, whole, in order and with no gap.
    WholeFeed,
    /// A backup never starts again, and restores exactly the keys and outcomes of the chosen moment.
    WholeBackup,
    /// The reason given for an abort was true while the request ran: no false "sold out".
    TrueReasons,
    /// `UNAVAILABLE` and `OVERLOADED` mean that nothing happened.
    NoEffect,
    /// While nothing fails, no request is answered `UNKNOWN`.
    NoNeedlessUnknown,
    /// A running node answers every request within 3 seconds.
    Answered,
    /// Offered too much, the cluster still serves most of what it could, and soon clears its backlog.
    Goodput,
    /// With no fault and no surge, no attempts go on waiting for each other's locks in a cycle.
    NoDeadlock,
    /// Once faults stop, the cluster becomes healthy, tidies up and its replicas agree.
    Recovers,
    /// No form of a new cluster version is used while a member could still run an older release.
    OneVersion,
    /// Caches and requests take no more memory than they are given.
    WithinMemory,
    /// A machine that is slow but not dead loses its leaders within 5 seconds. A busy one does not.
    SlowNodeEvicted,
    /// No loop goes on for ever inside one turn.
    TurnsEnd,
    /// After every turn, each worker's state is consistent. In particular, no waiter for a lock is
    /// left behind a younger holder that it is not about to wound.
    Consistent,
    /// No assertion fails.
    NoPanic,
}

impl Promise {
    pub(crate) fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

pub type Verdict = Result<(), Violation>;

/// Returns a violation of the named promise unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $promise:ident, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::promise::Promise::$promise.broken(format!($($detail)+)));
        }
    };
}
pub(crate) use ensure;
