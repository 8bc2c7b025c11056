//! Running a script in its session, on a [snapshot](crate::plan::scripts::Snapshot) of any shards.
//!
//! Its steps then go as one transaction, each with a check that it still gives what the script saw. So
//! the script conflicts only with a write that would have changed a reply that it looked at.

use std::cell::LazyCell;

use tallyport_model::{
    Blob, HashSet, ScriptPace, coverage,
    request::Request,
    step::{Expansion, MAX_SCRIPT_WORK, Op, Script, ScriptEnd, ScriptOp, Step, weigh},
};

use super::calls::{self, Surroundings, scan_ahead};
use crate::{
    acl::Rights,
    error::{Error, NO_AGREED_TIME, Result, SCRIPT_TOO_SLOW, SCRIPT_WAITS_TOO_OFTEN},
    limits::in_session::MAX_PACED,
    plan::{
        Plan,
        read_phase::ReadPhase,
        scripts::{Ended, Purpose, Setting},
    },
    reply::ReplyFormat,
};

pub fn run(script: &Script, plan: &mut Plan) -> Result<ReplyFormat> {
    // The `TXN` will fail, and without the failed script's writes this one might fail for no true reason.
    if plan.scripts()?.setting.is_txn
        && plan.steps.iter().any(|step| matches!(step.script_op(), Some(ScriptOp::Stop(_))))
    {
        return end_with(ScriptOp::Reply("_\r\n".into()), script, plan);
    }
    let position = plan.position;
    if let Some(ended) = plan.scripts()?.snapshots.get(&position).and_then(|it| it.ended.clone()) {
        return add_to_txn(ended, script, plan);
    }
    let is_listing =
        plan.scripts()?.snapshots.get(&position).is_some_and(|it| !it.key_scans.is_empty());
    let written_keys = if is_listing { plan.written_keys() } else { Vec::new() };
    let ReadPhase { scripts, publications, has_told_time, refuses_listings, .. } =
        plan.read_phase.as_deref_mut().ok_or(Error::Deferred)?;
    let scripts = scripts.as_deref_mut().ok_or(Error::Deferred)?;
    if let Some(work) = scripts.time_needed_by(position) {
        return ask_for_time(work, plan);
    }
    coverage::reached("a script runs in its session");
    let (granted, is_all) = scripts.grant_work(position);
    let (allowance, snapshot) = (scripts.allowance, scripts.snapshots.entry(position).or_default());
    let (mut work_left, mut replay) = (granted, snapshot.replay());
    let mut unproven = Vec::new();
    let try_step = &mut |step: &Step| {
        let output = replay.try_step(step);
        unproven.extend((output.is_none() && step.may_fail()).then(|| step.key.clone()));
        output
    };
    let surroundings = Surroundings {
        key_scans: &snapshot.key_scans,
        written_keys: &written_keys,
        receivers: Some(&publications.receivers),
        forbids_guesses: snapshot.forbids_guesses,
        checks_blind_calls: snapshot.suspects_blind_calls,
        // mutant: scripts_list_anywhere
        refuses_listings: *refuses_listings,
        has_id: scripts.setting.id.is_some(),
    };
    let (Expansion { mut steps, end }, side_effects) =
        calls::expand(script, position, &mut work_left, try_step, surroundings);
    *has_told_time |= side_effects.has_told_time;
    let tried = replay.steps;
    let has_looked = calls::has_looked(&steps);
    // A run that went on from a guess or from old values may have made a call that no true run makes.
    let is_true = side_effects.steps_before_guess.is_none() && !(snapshot.is_stale && has_looked);
    if let (Some(denial), Some((user, _))) = (side_effects.denial, script.user.as_deref())
        && is_true
        && !matches!(end, ScriptEnd::Forbidden(_) | ScriptEnd::Waiting)
        && !std::mem::replace(&mut snapshot.has_been_denied, true)
    {
        scripts.setting.denials.note(user, denial);
    }
    for step in &mut steps {
        if let Op::Unchanged { since } = &mut step.op {
            // mutant: caught_failure_is_a_read
            *since = snapshot.at;
        }
    }

    let place_of = |step: &Step| (step.key.clone(), step.op.field().cloned());
    let seen = steps.iter().filter(|step| step.answered || step.validates());
    snapshot.seen = seen.map(place_of).collect();
    snapshot.has_written |= steps.iter().any(|step| step.op.writes());
    snapshot.has_guessed = side_effects.steps_before_guess.is_some();
    if let Some(sure) = side_effects.steps_before_guess {
        // A wrong guess must not make the script wait for a shard that it has no need of.
        let shard_of = |key: &Blob| scripts.setting.slots.owner_of_key(key);
        let needed: HashSet<_> = steps.iter().take(sure).map(|step| shard_of(&step.key)).collect();
        snapshot.seen.retain(|(key, _)| needed.contains(&shard_of(key)));
    }
    snapshot
        .note_found(&steps[..side_effects.steps_before_guess.unwrap_or(steps.len())], &script.keys);
    snapshot.work = granted - work_left;
    // Alone or in a snapshot, a script that writes nothing took effect when it read.
    let shares_commit = script.is_in_block && !scripts.setting.is_pinned;
    let rights = LazyCell::new(|| Rights::of_script(script));
    let may_read = |key: &Blob| rights.as_ref().is_none_or(|rights| rights.may_read(key));
    let has_failed = match end {
        ScriptEnd::Reply(_) => snapshot.suspects_blind_calls,
        ref end => matches!(end, ScriptEnd::Error(_)),
    };
    let may_do_better = allowance < MAX_SCRIPT_WORK && (!is_all || end == ScriptEnd::TooSlow);
    match end {
        ScriptEnd::Listing(wanted) => {
            let (request, scope) = match scan_ahead::widen(wanted, &snapshot.key_scans) {
                Some((wider, enough)) if !snapshot.forbids_guesses => {
                    (Request::KeyScanAhead(wider, enough), wider)
                }
                _ => (Request::KeyScan(wanted), wanted),
            };
            Err(plan.ask_for_script(request, Purpose::KeyScan(position, scope)))
        }
        _ if snapshot.is_stale && !snapshot.seen.is_empty() => read(tried, plan),
        ScriptEnd::OutOfWork(_) | ScriptEnd::TooSlow if may_do_better => {
            ask_for_time(scripts.raise_allowance(position), plan)
        }
        ScriptEnd::Waiting => read(tried, plan),
        // A call that the script did not wait for may have failed first.
        _ if has_failed && unproven.iter().any(may_read) => {
            let fallible = tried.iter().filter(|step| step.may_fail() && may_read(&step.key));
            snapshot.seen.extend(fallible.map(place_of));
            read(tried, plan)
        }
        ScriptEnd::Publishes(channel) => {
            publications.uncounted.push(channel);
            scripts.has_time = false;
            Err(Error::Deferred)
        }
        ScriptEnd::NeedsTime => Err(NO_AGREED_TIME.into()),
        ScriptEnd::TooSlow => Err(SCRIPT_TOO_SLOW.into()),
        ScriptEnd::Forbidden(text) => match Error::from(text) {
            denial if denial.is_denial() && snapshot.has_been_denied => {
                Err(Error::Audited(denial.into_text().into_owned()))
            }
            refusal => Err(refusal),
        },
        ScriptEnd::Error(text) | ScriptEnd::OutOfWork(text) if shares_commit => {
            add_steps(steps, &text, plan)?;
            end_with(ScriptOp::Stop(text), script, plan)
        }
        ScriptEnd::Error(text) | ScriptEnd::OutOfWork(text) => {
            Err(Error::Raised(String::from_utf8_lossy(&text).into_owned()))
        }
        ScriptEnd::Reply(reply) => {
            // A leader can neither publish nor list keys.
            if side_effects.messages.is_empty() && snapshot.key_scans.is_empty() {
                let Setting { policy, slots, .. } = &scripts.setting;
                policy.scripts.habits().learn(script, &steps, snapshot, slots);
            }
            if scripts.setting.is_txn {
                let ended = Ended { steps, messages: side_effects.messages, reply };
                snapshot.ended = Some(ended.clone());
                return add_to_txn(ended, script, plan);
            }
            // Its messages have a place among those of other transactions only if it is one itself.
            let needs_rank = !side_effects.messages.is_empty() && !scripts.setting.is_pinned;
            publications.messages.extend(side_effects.messages);
            // mutant: publishing_script_keeps_its_reads
            if shares_commit || needs_rank || steps.iter().any(|step| step.op.writes()) {
                add_steps(steps, &reply, plan)?;
            }
            Ok(ReplyFormat::Script(reply))
        }
    }
}

fn add_to_txn(
    Ended { steps, messages, reply }: Ended,
    script: &Script,
    plan: &mut Plan,
) -> Result<ReplyFormat> {
    plan.read_phase.as_mut().ok_or(Error::Deferred)?.publications.messages.extend(messages);
    add_steps(steps, &reply, plan)?;
    end_with(ScriptOp::Reply(reply), script, plan)
}

fn add_steps(mut steps: Vec<Step>, ending: &[u8], plan: &mut Plan) -> Result {
    plan.afford(steps.len(), weigh(&steps) + ending.len())?;
    plan.steps.append(&mut steps);
    Ok(())
}

fn ask_for_time(work: u64, plan: &mut Plan) -> Result<ReplyFormat> {
    let paced = &mut plan.scripts()?.paced;
    *paced += ScriptPace::pause(work);
    if *paced > MAX_PACED {
        return Err(SCRIPT_WAITS_TOO_OFTEN.into());
    }
    Err(plan.ask_for_script(Request::ScriptTime { work }, Purpose::Time))
}

/// Asks for the outputs of these steps, apart from those on keys that the script has not looked at.
fn read(mut steps: Vec<Step>, plan: &mut Plan) -> Result<ReplyFormat> {
    let position = plan.position;
    if !steps.iter().any(|step| matches!(step.op, Op::Keyspace(_))) {
        let seen: HashSet<_> =
            plan.scripts()?.snapshots[&position].seen.iter().map(|it| &it.0).collect();
        steps.retain(|step| seen.contains(&step.key));
    }
    let request = plan.rehearsal(&steps)?;
    let scripts = plan.scripts()?;
    scripts.changed = scripts.snapshots.entry(position).or_default().lost_places(steps.len());
    Err(plan.ask_for_script(request, Purpose::Read(position, steps)))
}

/// Adds a step that uses no key, on a shard that the request has anyway if it can.
fn end_with(op: ScriptOp, script: &Script, plan: &mut Plan) -> Result<ReplyFormat> {
    let id = plan.scripts()?.setting.id.clone();
    let used = script.keys.first().or(plan.steps.last().map(|step| &step.key));
    let key: Blob = id.or(used.cloned()).unwrap_or_default();
    plan.ask(&key, Op::from(op)).map(|()| ReplyFormat::Value)
}
