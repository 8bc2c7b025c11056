//! Running a job's scripts at the leader.
//!
//! Each time that the job advances, its scripts run from the top on the newest values, and its plan
//! becomes the steps that they made. That plan is loaded, locked, evaluated and logged like any other.
//! So a script that meets a cold or locked key waits as its steps would, and then runs again.
//!
//! The plan checks every output that a script saw of this shard's keys. A script at an anchor may also use
//! the keys that participants have [lent](Loans), and if it needs others the refusal names them. Any other
//! script that cannot be finished here is refused as outdated, and its session runs it instead.

use tallyport_model::{
    Blob, Clock, HashSet, Slot, coverage,
    protocol::Refusal,
    step::{
        Evaluator, LateWrites, MAX_LOANS, MAX_SCRIPT_WORK, Op, OutputRef, OutputsRef,
        SHORT_SCRIPT_WORK, ScriptEnd, ScriptOp, Step,
    },
};

use super::{Job, NOT_HERE, Task, advance::Loaded, script_state::Scripts};
use crate::{
    Leader,
    cost::Cost,
    eval::{
        plan::{Limits, Loans, Plan, Trial},
        sample::Draws,
    },
    keyspace::clocks::Arrived,
    limits::scripts::{WORK_OF_COST, WORK_PER_COST},
    mvcc::cache::BlockedRequest,
    wait::{Halt, Wait},
};

/// What running a job's scripts came to.
struct Expanded {
    steps: Vec<Step>,
    late: Option<Box<LateWrites>>,
    /// If not, the steps only say what must be loaded.
    is_complete: bool,
    is_out_of_work: bool,
    /// Whether the worker had no time left in this turn to begin one of them.
    is_put_off: bool,
    work: u64,
}

impl Leader {
    /// As [`Leader::load_job`], for a job whose plan must first be worked out.
    pub(super) fn load_scripts(
        &mut self,
        job: &mut Job,
        clock: &mut Clock,
    ) -> Result<Loaded, Halt> {
        // A batch ties only the keys that it names, so a lost anchor could leave half of a script.
        let is_tied =
            matches!(&job.task, Task::Prepare(it) if it.tied.iter().any(|keys| !keys.is_empty()));
        let evaluator = self.tuning.evaluator.filter(|_| !is_tied).ok_or(NOT_HERE)?;
        let name = BlockedRequest::Job(job.attempt);
        self.turn_budget.defer_if_spent(name, &mut self.cache.cost, clock.now())?;
        let scripts = job.scripts.as_mut().expect("it has scripts");
        if !scripts.has_run {
            let request = &mut Arrived { name, plan: &mut job.plan, arrival: &mut job.arrival };
            self.load_and_expire(request, Limits::Write, clock)?;
            scripts.has_run = true;
        }
        // A resend must get its first reply, whatever the scripts would do now.
        if job.plan.stored_receipt(&self.cache).is_some() {
            return self.load_job(job, clock);
        }
        let batch = self.outbox.open_batch();
        let lent = if let Task::Decide(it) = &job.task { Some(it.outputs.view()) } else { None };
        let is_delegated =
            |output| matches!(output, OutputRef::Delegated(_) | OutputRef::Overwrite(_));
        // mutant: time_follows_delegated_commits
        if lent.is_some_and(|outputs| outputs.iter().any(is_delegated)) {
            scripts.time.follow_delegations(self.delegated_sums.commits);
        }
        let is_fresh = scripts.time.renew(&mut scripts.steps, &job.plan, &self.cache, batch, clock);
        let expanded = self.expand_at_pace(scripts, lent, name, evaluator, clock)?;
        scripts.late = expanded.late;
        if expanded.steps != job.plan.steps {
            job.leave_queues(&mut self.locks);
            let id = job.plan.receipt.map(|id| self.cache[id].name.clone());
            let plan = Plan::new(expanded.steps, id.as_ref(), &mut self.cache);
            std::mem::replace(&mut job.plan, plan).finish(&mut self.cache);
        }
        let scripts = job.scripts.as_mut().expect("it has scripts");
        // The run may have come to keys that were written after it was told the time.
        if !is_fresh && scripts.time.is_stale(&job.plan, &self.cache) {
            return self.load_scripts(job, clock);
        }
        let loaded = self.load_job(job, clock);
        if !expanded.is_complete {
            coverage::reached("a script waits for a key to be loaded");
            return loaded.and(Err(NOT_HERE.into()));
        }
        loaded
    }

    /// Tries a short run, and then a long one as soon as the worker has time for it.
    fn expand_at_pace(
        &mut self,
        scripts: &mut Scripts,
        lent: Option<OutputsRef>,
        name: BlockedRequest,
        evaluator: Evaluator,
        clock: &Clock,
    ) -> Result<Expanded, Halt> {
        if !scripts.is_long {
            let expanded = self.expand(&scripts.steps, lent, SHORT_SCRIPT_WORK, evaluator)?;
            if expanded.is_put_off {
                return Err(self.put_off(name, clock));
            }
            if !expanded.is_out_of_work {
                return Ok(expanded);
            }
            scripts.is_long = true;
        }
        if clock.now() < self.tuning.long_scripts.free_at() {
            coverage::reached("a long script waits for its worker to have time");
            return Err(self.put_off(name, clock));
        }
        let expanded = self.expand(&scripts.steps, lent, MAX_SCRIPT_WORK, evaluator);
        let work = expanded.as_ref().map_or(MAX_SCRIPT_WORK, |it| it.work);
        self.tuning.long_scripts.note_run(work, clock.now());
        let expanded = expanded?;
        if expanded.is_put_off { Err(self.put_off(name, clock)) } else { Ok(expanded) }
    }

    fn put_off(&mut self, name: BlockedRequest, clock: &Clock) -> Halt {
        self.polled.add(name, clock.now());
        Wait::Turn.into()
    }

    /// `lent` is the participants' outputs, if this is the anchor.
    fn expand(
        &mut self,
        request: &[Step],
        lent: Option<OutputsRef>,
        most_work: u64,
        evaluator: Evaluator,
    ) -> Result<Expanded, Refusal> {
        let (mut trial, mut work_left) = (Trial::new(), most_work);
        let (range, cache) = (self.owned_range(), &mut self.cache);
        let mut loans = Loans::of(lent.unwrap_or_default(), trial.cost()).ok_or(NOT_HERE)?;
        let mut needed: Vec<Blob> = Vec::new();
        let (mut steps, mut is_complete, mut is_out_of_work) = (Vec::new(), true, false);
        let (mut is_elsewhere, mut is_costly, mut is_put_off) = (false, false, false);
        let work_of = |cost: &Cost| cost.units() as u64 * WORK_OF_COST;
        // A draw is not checked afterwards, and the trial of a pop may take other members than its run.
        let mut popped = HashSet::default();
        for step in request {
            if step.op.writes() && Draws::of_step(&step.op).is_some() {
                popped.insert(&step.key);
            }
            let Some(script) = step.script() else {
                if !matches!(step.script_op(), Some(ScriptOp::Declare { .. })) {
                    // Beyond this cost no script's call is tried, so none can miss this step.
                    if work_of(trial.cost()) <= most_work {
                        trial.run(step, cache);
                    }
                    steps.push(step.clone());
                }
                continue;
            };
            let mut try_step = |step: &Step| {
                is_elsewhere |= matches!(step.op, Op::Keyspace(_));
                is_elsewhere |= Draws::of_step(&step.op).is_some() && popped.contains(&step.key);
                is_costly |= work_of(trial.cost()) > most_work;
                if is_elsewhere || is_costly {
                    return None;
                }
                if loans.include(&step.key) {
                    let output = loans.run(step, trial.cost());
                    is_elsewhere = output.is_none();
                    return output;
                }
                // mutant: script_stays_on_its_shard
                if !range.contains(Slot::of(&step.key)) {
                    // The script goes on past calls whose replies it ignores, and may name more.
                    needed.extend((!needed.contains(&step.key)).then(|| step.key.clone()));
                    is_elsewhere = lent.is_none() || needed.len() > MAX_LOANS;
                    return None;
                }
                trial.run(step, cache)
            };
            let work_given = work_left;
            let expansion = evaluator(script, step.position, &mut work_left, &mut try_step);
            is_elsewhere |= matches!(
                expansion.end,
                ScriptEnd::Listing(_) | ScriptEnd::NeedsTime | ScriptEnd::Publishes(_)
            );
            if expansion.end == ScriptEnd::TooSlow {
                is_put_off = work_left == work_given;
                is_costly |= !is_put_off;
            }
            if is_elsewhere || is_costly || is_put_off || !needed.is_empty() {
                break;
            }
            let own = expansion.steps.into_iter().filter(|step| !loans.include(&step.key));
            steps.extend(own.map(|mut step| {
                if let Op::Unchanged { since } = &mut step.op {
                    let id = cache.find(crate::row_keys::Space::Data, &step.key);
                    *since = cache[id].version;
                }
                step
            }));
            is_out_of_work = matches!(expansion.end, ScriptEnd::OutOfWork(_));
            let ending = |op: ScriptOp| Step { key: step.key.clone(), op: op.into(), ..*step };
            match expansion.end {
                ScriptEnd::Reply(reply) => steps.push(ending(ScriptOp::Reply(reply))),
                ScriptEnd::Error(text) | ScriptEnd::OutOfWork(text) => {
                    steps.push(ending(ScriptOp::Stop(text)));
                    break;
                }
                _ => is_complete = false,
            }
        }
        let work = most_work - work_left + work_of(trial.cost());
        if most_work == SHORT_SCRIPT_WORK {
            cache.cost.charge((work / WORK_PER_COST) as usize, 0);
        }
        // mutant: late_writes_are_measured
        is_elsewhere |= !loans.fit_at_lenders();
        if is_elsewhere || is_costly && most_work == MAX_SCRIPT_WORK {
            coverage::reached("a script needs more than its leader has");
            return Err(NOT_HERE);
        }
        if !needed.is_empty() {
            coverage::reached("a script needs keys that have not been lent");
            return Err(Refusal::Needs(needed));
        }
        is_out_of_work |= is_costly;
        Ok(Expanded {
            steps,
            late: loans.late_writes(),
            is_complete,
            is_out_of_work,
            is_put_off,
            work,
        })
    }
}
