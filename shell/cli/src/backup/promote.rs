//! `tallyport promote`: ending a standby's following, and opening it at one checkpoint.
//!
//! Every step is idempotent and the checkpoint is fixed by the fence, so the same command finishes a
//! promotion that was interrupted.

use std::{
    collections::BTreeSet,
    mem,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tallyport_client::redis;
use tallyport_model::backup::standby::{
    Mark, PROMOTION, RestoreReport, StandbyOrder, StandbyState, settle,
};

use super::{
    authority::{provenance, void_earlier_edits},
    cluster::Cluster,
    format_time,
    inherited::ensure_promotable,
    patience::Patience,
    settings::is_given,
    standby::{ORDER_INTERVAL, Standby, reports},
};
use crate::{admin::Admin, options::Hosts, progress::Progress, values};

const DIVERGED: &str =
    "the standby's shards have no moment in common, since one has lost part of its log";
const UNFINISHED: &str = "the promotion is unfinished";

#[derive(clap::Args)]
pub struct PromoteArgs {
    #[command(flatten)]
    host: Hosts,
    /// `restore --follow` may first bring what is left in the backup. Go on without that once it has
    /// done nothing for this long
    #[arg(long, value_name = "PERIOD", default_value = "3s", value_parser = values::duration)]
    wait: Duration,
    /// Do not wait for `restore --follow`, even if it is catching up, or has yet to check a standby
    /// that an earlier release fed
    #[arg(long, conflicts_with = "wait")]
    now: bool,
}

pub fn promote(args: PromoteArgs) -> Result<()> {
    let members = args.host.follow()?;
    let status = Admin::among(&members).status()?;
    let cluster = Cluster::new(members, &status, Patience::new(false));
    let found = reports(&cluster).context("nothing was promoted")?;
    let open = found.iter().filter(|it| !it.is_shut).filter_map(|it| it.id.zip(it.notes.standby));
    if let Some((id, state)) = open.max_by_key(|(_, state)| state.applied) {
        let standby = Standby { cluster: &cluster, id, epoch: PROMOTION };
        return open_the_rest(&standby, &found, state.applied);
    }
    let (id, states) = (found[0].id.unwrap_or_default(), states_in(&found)?);
    let latest = || states_in(&reports(&cluster)?);
    let backup_end = match args.now {
        true => None,
        false => watch_users(&cluster)
            .and_then(|has_edited| await_follower(states, args.wait, latest, has_edited))
            .context("nothing was promoted")?,
    };

    let found = reports(&cluster).context("nothing was promoted")?;
    ensure_promotable(&found, args.now).context("nothing was promoted")?;
    ensure_common_moment(latest).context("nothing was promoted")?;

    let standby = Standby { cluster: &cluster, id, epoch: PROMOTION };
    let marks = standby.take_over().context(UNFINISHED)?;
    let mark = marks[0];
    ensure!(
        marks.iter().all(|it| *it == mark),
        "{DIVERGED}; restore the backup into a new cluster"
    );
    void_earlier_edits(&cluster);
    let open = || standby.order_all(StandbyOrder::Open(mark)).context(UNFINISHED);
    while open()?.iter().any(|it| it.is_shut) {
        sleep(ORDER_INTERVAL);
        standby.apply(mark).context(UNFINISHED)?;
    }
    // A recovery may have taken every shard back since the wait.
    announce(mark, backup_end.is_some_and(|end| mark >= end));
    Ok(())
}

fn announce(mark: Mark, is_drained: bool) {
    println!("promoted, with all that was acknowledged by {}", format_time(mark.time));
    match is_drained {
        true => println!("that is all that the backup had"),
        false => println!("the backup may have more; `tallyport restore --check` shows its end"),
    }
}

/// Finishes a promotion at `mark` that has opened some shards, which may have taken writes since. Each of
/// the others was interrupted at that mark, or a recovery has taken it back and its loss has been accepted.
fn open_the_rest(standby: &Standby, found: &[RestoreReport], mark: Mark) -> Result<()> {
    let (mut earliest, mut unfilled) = (mark, Vec::new());
    for (shard, report) in found.iter().enumerate() {
        let state = report.notes.standby.filter(|_| report.id == Some(standby.id));
        let reached = match (state, report.is_shut) {
            (Some(_), true) => open_shard(standby, shard, mark).context(UNFINISHED)?,
            // An earlier run may have opened it short, and ended before it could say so.
            (Some(state), false) => state.applied,
            (None, is_shut) => {
                unfilled.extend(is_shut.then_some(shard));
                continue;
            }
        };
        if reached < mark {
            println!(
                "warning: a recovery took shard {shard} back to {}; it lacks its part of every \
                 later transaction, and those up to {} cannot be listed",
                format_time(reached.time),
                format_time(mark.time)
            );
        }
        earliest = earliest.min(reached);
    }
    ensure!(
        unfilled.is_empty(),
        "the cluster has been promoted, but shards {unfilled:?} have only part of a backup; \
         restore a backup into a new cluster"
    );
    match found.iter().any(|it| it.is_shut) {
        true => announce(earliest, false),
        false => println!("it was promoted already, as of {}", format_time(earliest.time)),
    }
    Ok(())
}

/// Opens a shard at the latest checkpoint up to `limit` that it can reach, and returns that.
fn open_shard(standby: &Standby, shard: usize, limit: Mark) -> Result<Mark> {
    let mut order = StandbyOrder::Fence { epoch: PROMOTION, cycles: 0 };
    loop {
        let report = standby.order(shard, order.clone())?;
        let state = standby.state_in(&report)?;
        if !report.is_shut {
            return Ok(state.applied);
        }
        let next = match state.round.filter(|round| round.is_whole && round.to <= limit) {
            Some(round) => StandbyOrder::Apply(round.to),
            None => StandbyOrder::Open(state.applied),
        };
        if std::mem::replace(&mut order, next) == order {
            sleep(ORDER_INTERVAL);
        }
    }
}

/// A promotion shuts out the follower for good, and only that can bring a shard back what it has lost.
fn ensure_common_moment(latest: impl Fn() -> Result<Vec<StandbyState>>) -> Result<()> {
    let mut states = latest()?;
    // The shards answer at different moments, so only states that stand still prove anything.
    while settle(&states).is_none() && states.iter().all(|it| it.epoch != PROMOTION) {
        sleep(ORDER_INTERVAL);
        let earlier = std::mem::replace(&mut states, latest()?);
        ensure!(
            states != earlier,
            "{DIVERGED}; run `tallyport restore --follow` until it has caught up"
        );
    }
    Ok(())
}

fn states_in(reports: &[RestoreReport]) -> Result<Vec<StandbyState>> {
    match reports.iter().map(|it| it.notes.standby).collect() {
        Some(states) => Ok(states),
        None if reports.iter().any(|it| it.is_shut) => bail!(
            "the cluster has only part of a backup; let `tallyport restore` fill it first, and run \
             that again if it has stopped"
        ),
        None => bail!("the cluster is no standby; `tallyport restore --follow` makes one"),
    }
}

/// Returns a function that says whether a follower may have edited a user since its last call.
fn watch_users(cluster: &Cluster) -> Result<impl FnMut() -> Result<bool>> {
    let list = || cluster.ask::<BTreeSet<String>>(redis::cmd("ACL").arg("LIST"));
    let mut users = list()?;
    Ok(move || {
        let earlier = std::mem::replace(&mut users, list()?);
        // A follower notes its users before it edits them.
        let given = provenance(cluster)?.users;
        Ok(earlier.symmetric_difference(&users).any(|line| is_given(line, &given)))
    })
}

/// Waits for as long as a follower gets on. If it has brought all that the backup had when this began,
/// returns a checkpoint that has all of that.
fn await_follower(
    mut states: Vec<StandbyState>,
    wait: Duration,
    mut latest_states: impl FnMut() -> Result<Vec<StandbyState>>,
    mut has_edited_users: impl FnMut() -> Result<bool>,
) -> Result<Option<Mark>> {
    let (mut changed_at, mut progress) = (Instant::now(), Progress::new());
    let (mut previous, mut rises) = ((states[0].epoch, states[0].cycles), 0);
    let mut counted: Option<StandbyState> = None;
    while states.iter().all(|it| it.epoch != PROMOTION) {
        // A follower gives a checkpoint's users before its data, and that leaves no trace in the shards.
        if changed_at.elapsed() >= wait {
            if !has_edited_users()? {
                break;
            }
            changed_at = Instant::now();
        }
        // The cycle that was under way may have looked at the backup and the shards before this began.
        // It alone can raise the count by any amount, if a recovery has taken that back.
        let count = (states[0].epoch, states[0].cycles);
        let before = mem::replace(&mut previous, count);
        if count < before {
            // A recovery has taken the shard back, so a count that was seen already may come again.
            (rises, counted) = (0, None);
        } else if count > before && states[0].cycles > 0 {
            rises += 1;
            // A count may also land after a recovery, beside an earlier checkpoint than it was sent for.
            // Its follower then stops, so a further count of the same follower shows that this one did not.
            // Another follower's shows nothing, but ends the wait, since followers may take turns for ever.
            if let Some(counted) = counted {
                return Ok((counted.epoch == states[0].epoch).then_some(counted.applied));
            }
            counted = Some(states[0]).filter(|_| rises >= 2);
        }
        let time = format_time(states[0].applied.time);
        progress
            .show(format!("waiting for `restore --follow`, which is at {time}; --now does not"));
        sleep(ORDER_INTERVAL);
        let latest = latest_states()?;
        if latest != states {
            (states, changed_at) = (latest, Instant::now());
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_that_changes_no_shard_is_awaited_for_as_long_as_it_edits_users() {
        for (edits, is_drained) in [(0, false), (2, false), (4, false), (5, true)] {
            let states = |cycles| vec![StandbyState { cycles, ..StandbyState::default() }];
            let (mut cycles, mut edits) = ([0, 1, 2, 3].into_iter(), 0..edits);
            let latest = || Ok(states(cycles.next().unwrap()));
            let has_edited = || Ok(edits.next().is_some());
            let result = await_follower(states(0), Duration::ZERO, latest, has_edited);
            assert_eq!(result.unwrap().is_some(), is_drained);
        }
    }

    #[test]
    fn one_late_count_proves_nothing_however_far_a_recovery_has_taken_the_shard_back() {
        let states = |(epoch, cycles)| vec![StandbyState { epoch, cycles, ..Default::default() }];
        for (seen, is_drained) in [
            ([(1, 50), (1, 50), (1, 51)], false),
            ([(2, 0), (2, 50), (2, 51)], false),
            ([(1, 3), (1, 11), (1, 12)], false),
            ([(1, 50), (1, 51), (1, 52)], true),
            ([(2, 1), (2, 2), (2, 3)], true),
        ] {
            let mut seen = seen.into_iter().chain([(PROMOTION, 0)]);
            let latest = || Ok(states(seen.next().unwrap()));
            let result = await_follower(states((1, 10)), Duration::MAX, latest, || Ok(false));
            assert_eq!(result.unwrap().is_some(), is_drained);
        }
    }

    #[test]
    fn a_count_that_lands_after_a_recovery_does_not_vouch_for_the_checkpoint_beside_it() {
        let mark = |segments| Mark { segments, ..Mark::default() };
        let states = |(epoch, cycles, applied)| {
            vec![StandbyState { epoch, cycles, applied: mark(applied), round: None }]
        };
        // The follower brought checkpoint 8, which a recovery took away before its count of 12 arrived.
        let late = [(1, 11, 7), (1, 12, 7)];
        for (seen, end) in [
            (late.to_vec(), None),
            ([late, [(2, 0, 7), (2, 1, 7)]].concat(), None),
            ([late, [(2, 1, 8), (2, 2, 8)]].concat(), None),
            // The checkpoint beside the last count may be just as stale.
            (vec![(1, 11, 7), (1, 12, 8), (1, 13, 7)], Some(8)),
            // After a recovery that took the count itself back, the counting begins again.
            ([&late[..], &[(0, 5, 7), (1, 1, 8), (1, 2, 8), (1, 3, 8)]].concat(), Some(8)),
        ] {
            let mut seen = seen.iter().chain(&[(PROMOTION, 0, 7)]);
            let latest = || Ok(states(*seen.next().unwrap()));
            let result = await_follower(states((1, 10, 7)), Duration::MAX, latest, || Ok(false));
            assert_eq!(result.unwrap(), end.map(mark));
        }
    }

    #[test]
    fn followers_that_take_turns_are_not_awaited_for_ever() {
        let states = |(epoch, cycles)| vec![StandbyState { epoch, cycles, ..Default::default() }];
        // A poll may miss the moment at which a follower has only taken over.
        for first_seen in [0, 1] {
            let mut seen = (2..=4).flat_map(|epoch| (first_seen..=1).map(move |it| (epoch, it)));
            let latest = || Ok(states(seen.next().expect("three counts end the wait")));
            let result = await_follower(states((1, 1)), Duration::MAX, latest, || Ok(false));
            assert_eq!(result.unwrap(), None);
            assert_eq!(
                seen.next(),
                None,
                "a follower that has only taken over has yet to bring anything"
            );
        }
    }
}
