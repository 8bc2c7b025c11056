//! `tallyport recover`: reports what the loss of some nodes has cost, and only with
//! `--accept-data-loss` rebuilds the shards that they took the majority of.

mod probe;

use std::{
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    thread::sleep,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Result, bail, ensure};
use tallyport_model::{
    backup::standby::Restoring,
    placement::{AdminAnswer, RecoverRequest, Status},
    quorum_recovery::{AffectedTxn, PartState, RecoveryReport, ShardLoss, TxnOutcome},
};

use crate::{
    admin::{Admin, POLL_INTERVAL, reason_to_wait},
    options::{Host, RecoveryKey, address},
    progress::Progress,
    shards,
};

#[derive(clap::Args)]
pub struct Args {
    /// The client addresses of all the nodes that are gone for good, if there are any
    #[arg(long, num_args = 0..=1, value_name = "NODE_ADDR,...", value_delimiter = ',')]
    #[arg(value_parser = |text: &str| if text.is_empty() { Ok(String::new()) } else { address(text) })]
    lost: Vec<String>,
    /// Rebuild the shards that are listed, and never let the lost nodes back. This cannot be undone
    #[arg(long)]
    accept_data_loss: bool,
    /// Print the listing for programs
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    host: Host,
    #[command(flatten)]
    key: RecoveryKey,
}

pub fn run(Args { lost, accept_data_loss, json, host, key }: Args) -> Result<()> {
    let key = key.load()?;
    let lost: Vec<_> = lost.into_iter().filter(|it| !it.is_empty()).collect();
    host.only()?;
    let mut admin = Admin::with_retries(host.client()?);
    let mut request = RecoverRequest {
        run: RandomState::new().hash_one(&lost),
        lost,
        accept_data_loss: false,
        user: String::new(),
    };
    let AdminAnswer::RecoveryReport(report) =
        await_answer(&mut admin, &request, key.as_deref(), json)?
    else {
        bail!("the node gave no listing; use the release that it runs");
    };
    let status = admin.status()?;
    probe::ensure_gone(&report.lost, &status, &host.credentials.load()?)?;
    ensure_standby_stays_shut(&report, &status)?;

    // The listing cannot be had again afterwards, so nothing is changed unless it was written.
    let out = &mut io::stdout().lock();
    match json {
        true => writeln!(out, "{}", serde_json::to_string_pretty(&report)?)?,
        false => describe(&report, out)?,
    }
    out.flush()?;

    let has_work = report.rebuilds_map || !report.shards.is_empty();
    if accept_data_loss {
        request.accept_data_loss = true;
        await_answer(&mut admin, &request, key.as_deref(), json)?;
    }
    let conclusion = match (has_work, accept_data_loss) {
        (false, _) => {
            "There is nothing to rebuild, and nothing was changed. If `tallyport status` still \
             lists a node that is gone, remove it with `tallyport decommission`."
        }
        (true, false) => {
            "Nothing was changed. If any lost node's disk can still be started, start it instead: \
             that loses nothing.\nOtherwise run this again with --accept-data-loss."
        }
        (true, true) => {
            "Recovered: the listed shards serve again. Keep this listing, which cannot be had \
             again.\nThey are short of replicas until `tallyport status` says HEALTHY, and it says \
             how many nodes to add."
        }
    };
    if !json {
        writeln!(out, "\n{conclusion}")?;
    }
    Ok(())
}

fn await_answer(
    admin: &mut Admin,
    request: &RecoverRequest,
    key: Option<&str>,
    quiet: bool,
) -> Result<AdminAnswer> {
    let mut progress = Progress::new();
    loop {
        match admin.recover(request, key)? {
            answer @ (AdminAnswer::RecoveryReport(_) | AdminAnswer::Recovered) => {
                return Ok(answer);
            }
            other if quiet => drop(reason_to_wait(other)?),
            other => progress.show(reason_to_wait(other)?),
        }
        sleep(POLL_INTERVAL);
    }
}

/// Only its own log tells a shard that it stands by, so one that restarted empty would serve clients.
fn ensure_standby_stays_shut(report: &RecoveryReport, status: &Status) -> Result<()> {
    let emptied = report.shards.iter().filter(|it| it.survivor.is_none());
    let emptied: Vec<_> = emptied.map(|it| it.shard).collect();
    ensure!(
        emptied.is_empty() || !matches!(status.restoring, Some(Restoring::StandbyAsOf(_))),
        "the cluster is a standby, and no replica of {} survives, so it could never be promoted; start \
         a lost node, or restore the backup into a new cluster",
        shards::list(&emptied)
    );
    Ok(())
}

fn describe(report: &RecoveryReport, out: &mut impl Write) -> io::Result<()> {
    let (count, total) = (report.shards.len(), report.slots.shard_count());
    match count {
        0 => writeln!(out, "No shard has lost its majority.")?,
        _ => writeln!(out, "{count} of {total} shards have lost their majority.")?,
    }
    if report.rebuilds_map {
        writeln!(
            out,
            "The shard map's group has lost its majority. It restarts from the newest copy on a \
             surviving node,\nso a change of users made just before the loss may be undone."
        )?;
    }
    if report.suspends_users {
        writeln!(
            out,
            "No survivor can say which users have been deleted, so EVERY OTHER USER IS SWITCHED OFF by \
             the recovery.\nAfterwards review `ACL LIST`, and run `ACL SETUSER NAME on` for each that \
             should stay."
        )?;
    }
    for shard in &report.shards {
        describe_shard(shard, report, out)?;
    }
    if count > 0 {
        describe_transactions(report, out)?;
        describe_clock(report.clock_lead_ms, out)?;
    }
    Ok(())
}

/// A log has no wall times, and the logical clock keeps whatever it has gained from a wrong clock.
fn describe_clock(lead_ms: i64, out: &mut impl Write) -> io::Result<()> {
    let gap = humantime::format_duration(Duration::from_secs(lead_ms.unsigned_abs() / 1000));
    let wall_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
    let standing = match lead_ms {
        // A node that has heard no other clock since it started counts from zero.
        _ if -lead_ms > wall_ms / 2 => {
            "This node has yet to learn it, so they may NOT be dates".into()
        }
        2000.. => format!("It is now {gap} AHEAD of the wall time, so they are NOT dates"),
        ..=-2000 => format!("It is now {gap} BEHIND the wall time, so they may NOT be dates"),
        _ => "It now agrees with the wall time".into(),
    };
    writeln!(out, "\nThe times above are readings of the cluster's logical clock. {standing}.")
}

fn describe_shard(
    loss: &ShardLoss,
    report: &RecoveryReport,
    out: &mut impl Write,
) -> io::Result<()> {
    writeln!(out, "\n{}", shards::name(loss.shard, &report.slots))?;
    for node in &loss.damaged {
        writeln!(out, "  the damaged replica on {node} is deleted; copy its directory to keep it")?;
    }
    let Some(survivor) = &loss.survivor else {
        return writeln!(
            out,
            "  NO REPLICA SURVIVES, so it restarts EMPTY.\n  \
             lost: all of its keys and outcomes, and its part of every transaction that touched it\n  \
             keep clients away, and restore a whole backup from before the loss into a new cluster;\n  \
             copying only this shard's keys from it would duplicate what has left the shard since"
        );
    };
    writeln!(out, "  rebuilt from {survivor}, whose log ends at entry {}", loss.last_entry)?;
    match loss.last_commit_ms.map(time) {
        Some(time) => writeln!(
            out,
            "  may lose: writes and outcomes from about {time} on, by the logical clock"
        )?,
        None => writeln!(out, "  may lose: everything, since that replica has seen no commit")?,
    }
    let involved = report.transactions.iter().filter(|it| it.rebuilt.contains(&loss.shard));
    match involved.filter(|it| it.fate != TxnOutcome::Completed).count() {
        0 => writeln!(out, "  no transaction is known to be left half applied")?,
        count => writeln!(out, "  {count} transactions below are, or may be, left half applied")?,
    }
    if !loss.unaudited.is_empty() {
        let others = shards::list(&loss.unaudited);
        writeln!(
            out,
            "  there may be more: the logs of {others} no longer reach back that far, or cannot commit"
        )?;
    }
    Ok(())
}

fn describe_transactions(report: &RecoveryReport, out: &mut impl Write) -> io::Result<()> {
    let headings = [
        (
            TxnOutcome::HalfApplied,
            "HALF APPLIED: these took effect on some shards, and the rest is lost",
        ),
        (
            TxnOutcome::InDoubt,
            "IN DOUBT: these may be left half applied, and no shard can say; check their keys",
        ),
        (
            TxnOutcome::Completed,
            "COMPLETED: these committed, and the recovery applies what is pending",
        ),
    ];
    for (fate, heading) in headings {
        let listed: Vec<_> = report.transactions.iter().filter(|it| it.fate == fate).collect();
        if !listed.is_empty() {
            writeln!(out, "\n{heading} ({})", listed.len())?;
        }
        listed.into_iter().try_for_each(|it| describe_transaction(it, out))?;
    }
    if report.omitted > 0 {
        writeln!(
            out,
            "\nAbout {} more transactions are affected, and not listed.",
            report.omitted
        )?;
    }
    writeln!(
        out,
        "\nA lost transaction that touched only the shards above leaves no trace, and is not listed."
    )
}

fn describe_transaction(transaction: &AffectedTxn, out: &mut impl Write) -> io::Result<()> {
    let AffectedTxn { id, started_ms, rebuilt, parts, .. } = transaction;
    let id = id.as_ref().map_or("ID unknown".into(), |id| format!("ID {id}"));
    writeln!(out, "  {}  {id}, involving rebuilt {}", time(*started_ms), shards::list(rebuilt))?;
    for part in parts {
        let state = match part.state {
            PartState::Applied => "applied",
            PartState::Pending => "applied by the recovery",
            PartState::Aborted => "not applied",
            PartState::MaybeRepeated => "applied only if it was retried or resent",
            PartState::MaybeSentBefore => "applied only if it was also sent earlier",
            PartState::SplitAway => "perhaps applied before a split",
        };
        let writes = if part.writes.is_empty() { "-".into() } else { part.writes.join("; ") };
        writeln!(out, "      {state} on shard {}: {writes}", part.shard)?;
    }
    Ok(())
}

fn time(milliseconds: u64) -> String {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(milliseconds)).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_says_how_far_its_times_are_from_being_dates() {
        let (survivor, last_commit_ms) = (Some("node".into()), Some(1));
        let (damaged, unaudited) = Default::default();
        let loss =
            ShardLoss { shard: 0, survivor, damaged, last_entry: 1, last_commit_ms, unaudited };
        let report = RecoveryReport {
            slots: Default::default(),
            shards: vec![loss],
            clock_lead_ms: 86_400_000,
            ..RecoveryReport::default()
        };
        let mut out = Vec::new();
        describe(&report, &mut out).unwrap();
        assert!(String::from_utf8(out).unwrap().contains("1day AHEAD of the wall time"));
    }

    #[test]
    fn a_clock_that_counts_from_zero_is_not_said_to_be_decades_behind() {
        let mut out = Vec::new();
        describe_clock(5000 - UNIX_EPOCH.elapsed().unwrap().as_millis() as i64, &mut out).unwrap();
        assert!(String::from_utf8(out).unwrap().contains("has yet to learn it"));
    }
}
