//! The audit log: who logged in or failed to, who was denied, and who used an operator's powers.
//!
//! Its lines go to the node's log, with their kind in the field `audit`. Each kind has a budget of its
//! own, so a flood of guesses cannot hide a change to the users. No line has a password or a value.

use std::{
    collections::BTreeMap,
    fmt::Display,
    net::SocketAddr,
    sync::{LazyLock, Mutex},
    time::Duration,
};

use tallyport_model::{
    Instant,
    backup::standby::{PROMOTION, StandbyOrder},
    control::{ControlRequest, RestorePhase},
    history::HistoryRequest,
    request::Request,
    step::{KeyspaceOp, Op, StepRef, Traits},
    transport::TokenBucket,
};
use tallyport_redis::{AuditEntry, AuditKind, Call, Rule, SlowLogCall, UserEdit};

/// How many lines of one kind may be written.
const BUDGET: TokenBucket = TokenBucket::new(512, Duration::from_millis(50));
/// A command that polls is logged again only after a silence this long.
const REPEAT_AFTER: Duration = Duration::from_secs(60);
/// The repeats of any further commands are logged.
const MAX_REMEMBERED: usize = 64;
const MAX_DETAIL_BYTES: usize = 1024;
/// The verbs of `TALLYPORT` that change nothing.
const QUESTIONS: [&str; 4] = ["status", "overview", "can-stop", "can-stop-zone"];

/// Like the log itself, it belongs to the process.
static FILTER: Mutex<Filter> = Mutex::new(Filter::new());

/// Logs a connection's login or denial.
pub fn record_entry((address, entry): (Option<SocketAddr>, AuditEntry)) {
    record_access(entry.kind, &entry.user, name_of(address), &entry.detail, entry.omitted);
}

/// Logs a login or a denial, which stands for so many more that were `omitted`.
pub fn record_access(kind: AuditKind, user: &str, from: impl Display, detail: &str, omitted: u64) {
    let kind = match kind {
        AuditKind::Login => "login",
        AuditKind::FailedLogin => "failed_login",
        AuditKind::Denied => "denied",
    };
    Line::new(kind, user, from.to_string(), detail).write(omitted);
}

/// Logs a call that its user's rights have let through, if it is one that is audited.
#[inline]
pub fn record_call<'a>(call: &Call, address: Option<SocketAddr>, user: impl FnOnce() -> &'a str) {
    if !matches!(call, Call::Request(Request::Read(_)))
        && let Some((kind, detail)) = describe(call)
    {
        let from = match kind {
            // These use many connections.
            "backup" | "restore" => name_of(address.map(|it| it.ip())),
            _ => name_of(address),
        };
        Line::new(kind, user(), from, &detail).write(0);
    }
}

fn name_of(address: Option<impl Display>) -> String {
    address.map(|it| it.to_string()).unwrap_or_default()
}

fn describe(call: &Call) -> Option<(&'static str, String)> {
    match call {
        Call::Request(request) => describe_request(request),
        Call::Admin { verb, .. } if QUESTIONS.contains(&verb.as_str()) => None,
        // An order may hold a backup's key.
        Call::Admin { verb, .. } if verb == crate::errands::VERB => Some(("backup", "job".into())),
        // The first argument is the node's recovery key.
        Call::Admin { verb, arguments, .. } if verb == "with-key" => {
            Some(("cluster", format!("{}, with a key", arguments.get(1..)?.join(" "))))
        }
        Call::Admin { verb, arguments, .. } => {
            Some(("cluster", format!("{verb} {}", arguments.join(" "))))
        }
        Call::EditUsers(edit, _) => Some(("users", describe_edit(edit))),
        Call::SlowLog(SlowLogCall::Configure { .. }) => Some(("setting", "slow log".into())),
        _ => None,
    }
}

fn describe_edit(edit: &UserEdit) -> String {
    match edit {
        UserEdit::Delete(names) => format!("delete {}", names.join(" ")),
        UserEdit::Set(name, rules) => {
            let rules: Vec<_> = rules.iter().map(describe_rule).collect();
            format!("set {name} {}", rules.join(" "))
        }
        UserEdit::AtEdition(_, edit) => describe_edit(edit),
    }
}

fn describe_request(request: &Request) -> Option<(&'static str, String)> {
    let flushes =
        |step: StepRef| matches!(step.rare_op(), Some(Op::Keyspace(KeyspaceOp::Flush { .. })));
    match request {
        Request::Write { steps, .. } | Request::MergedWrite { steps, .. } => {
            (steps.has(Traits::KEYSPACE) && steps.iter().any(flushes))
                .then(|| ("flush", String::new()))
        }
        Request::Continuation { request, .. }
        | Request::ForCluster(_, request)
        | Request::Publishing(_, request) => describe_request(request),
        Request::History(request) if let HistoryRequest::Configure(seconds) = **request => {
            Some(("setting", format!("history {seconds} seconds")))
        }
        Request::Control { control, .. } => match control {
            ControlRequest::Retain(Some(new)) => {
                Some(("setting", format!("retention {} seconds", new.seconds)))
            }
            ControlRequest::Lease(_)
            | ControlRequest::Export(_)
            | ControlRequest::ExportPiece(..) => Some(("backup", String::new())),
            ControlRequest::Restore(_, RestorePhase::Inspect | RestorePhase::Report) => None,
            ControlRequest::Restore(
                _,
                RestorePhase::Standby(StandbyOrder::Fence { epoch: PROMOTION, .. }),
            ) => Some(("cluster", "promote".into())),
            ControlRequest::Restore(..) => Some(("restore", String::new())),
            _ => None,
        },
        Request::Read(_)
        | Request::MergedRead(_)
        | Request::ReadPinned(..)
        | Request::KeyScan(_)
        | Request::KeyScanAhead(..)
        | Request::KeyScanPinned(..)
        | Request::Pin
        | Request::Unpin(_)
        | Request::Abort { .. }
        | Request::Outcome { .. }
        | Request::Peek { .. }
        | Request::History(_)
        | Request::Outages
        | Request::ScriptTime { .. }
        | Request::PubSub(_) => None,
    }
}

/// The rule as `ACL SETUSER` takes it, without its password or hash.
fn describe_rule(rule: &Rule) -> String {
    match rule {
        Rule::Enabled(true) => "on".into(),
        Rule::Enabled(false) => "off".into(),
        Rule::AddPassword(_) | Rule::AddHash(_) => ">(redacted)".into(),
        Rule::RemovePassword(_) | Rule::RemoveHash(_) => "<(redacted)".into(),
        Rule::ResetPasswords { needs_none: true } => "nopass".into(),
        Rule::ResetPasswords { needs_none: false } => "resetpass".into(),
        Rule::AddKeys(it) if it.is_for_channels() => format!("&{}", it.glob.escape_ascii()),
        Rule::AddKeys(keys) => {
            let only = match (keys.read, keys.write) {
                (true, false) => "%R",
                (false, true) => "%W",
                _ => "",
            };
            format!("{only}~{}", keys.glob.escape_ascii())
        }
        Rule::ResetKeys => "resetkeys".into(),
        Rule::ResetChannels => "resetchannels".into(),
        &Rule::Rights { given, read, write, admin } => {
            let sign = if given { '+' } else { '-' };
            let rights = [(read, "read"), (write, "write"), (admin, "admin")].into_iter();
            let named: Vec<_> =
                rights.filter(|it| it.0).map(|it| format!("{sign}@{}", it.1)).collect();
            named.join(" ")
        }
        Rule::LowPriority(is_low) => format!("priority={}", if *is_low { "low" } else { "normal" }),
        Rule::Rate(rate) => format!("rate={}", rate.map_or(0, |rate| rate.get())),
        Rule::Reset => "reset".into(),
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Line {
    kind: &'static str,
    user: String,
    from: String,
    detail: String,
}

impl Line {
    fn new(kind: &'static str, user: &str, from: String, detail: &str) -> Line {
        let cut = |text: &str| text[..text.floor_char_boundary(MAX_DETAIL_BYTES)].to_owned();
        Line { kind, user: cut(user), from, detail: cut(detail.trim_end()) }
    }

    fn write(self, omitted: u64) {
        static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
        let now = Instant(1 << 40) + START.elapsed();
        let admitted = FILTER.lock().expect("a panic stops the node").admit(&self, omitted, now);
        let Some(omitted) = admitted else { return };
        tracing::info!(
            target: "tallyport::audit",
            audit = self.kind,
            user = self.user,
            from = self.from,
            detail = (!self.detail.is_empty()).then_some(self.detail),
            omitted = (omitted > 0).then_some(omitted),
            "audit"
        );
    }
}

/// Leaves out the repeats of commands that poll, and lines that are beyond their budget.
struct Filter {
    /// For each kind, its budget, and how many lines have been left out since the last was written.
    budgets: BTreeMap<&'static str, (TokenBucket, u64)>,
    /// When each command that polls was last seen.
    polling: BTreeMap<Line, Instant>,
}

impl Filter {
    const fn new() -> Filter {
        Filter { budgets: BTreeMap::new(), polling: BTreeMap::new() }
    }

    /// If the line is to be written, returns how many others of its kind it must account for.
    fn admit(&mut self, line: &Line, omitted: u64, now: Instant) -> Option<u64> {
        self.polling.retain(|_, seen| now - *seen < REPEAT_AFTER);
        if let Some(seen) = self.polling.get_mut(line) {
            *seen = now;
            return None;
        }
        let (budget, left_out) = self.budgets.entry(line.kind).or_insert((BUDGET, 0));
        *left_out += omitted;
        if !budget.try_take(now) {
            *left_out += 1;
            return None;
        }
        if matches!(line.kind, "cluster" | "backup" | "restore") {
            // A connection that goes back to an earlier command is not repeating it.
            self.polling.retain(|other, _| (other.kind, &other.from) != (line.kind, &line.from));
            if self.polling.len() < MAX_REMEMBERED {
                self.polling.insert(line.clone(), now);
            }
        }
        Some(std::mem::take(left_out))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(1 << 40);

    fn line(kind: &'static str, detail: &str) -> Line {
        Line::new(kind, "ann", "127.0.0.1:1".into(), detail)
    }

    #[test]
    fn a_flood_is_counted_and_hides_no_other_kind() {
        let (mut filter, guess) = (Filter::new(), line("failed_login", ""));
        let written = (0..10_000).filter_map(|_| filter.admit(&guess, 0, NOW)).count();
        assert_eq!(written, 512);
        assert_eq!(filter.admit(&line("users", "delete bob"), 0, NOW), Some(0));
        assert_eq!(filter.admit(&guess, 2, NOW + Duration::from_secs(1)), Some(10_000 - 512 + 2));
    }

    #[test]
    fn a_command_that_polls_is_logged_once_but_a_change_of_mind_always() {
        let mut filter = Filter::new();
        let written = ["replicas 5", "replicas 5", "replicas 3", "replicas 5"]
            .map(|detail| filter.admit(&line("cluster", detail), 0, NOW).is_some());
        assert_eq!(written, [true, false, true, true]);
        assert!(filter.admit(&line("cluster", "replicas 5"), 0, NOW + REPEAT_AFTER).is_some());
    }
}
