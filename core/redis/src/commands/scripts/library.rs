//! The cluster's scripts, by their SHA.
//!
//! Each is kept as the outcome of a transaction that does nothing but stop with the script's text, under
//! an ID too long for any client to name. An outcome is written once, is no key, and goes wherever its
//! slot does. So replication, backups and moves carry scripts, and `FLUSHALL` and the feed ignore them.
//!
//! An outcome cannot be deleted. So IDs hold a *generation*, and `SCRIPT FLUSH` begins the next one. A node
//! looks for that only when it lacks a script, so a script that it knows depends on no further shard.

use tallyport_model::{
    Blob, Instant,
    request::{IdempotencyKey, Request},
    step::{ScriptOp, Step},
};

use crate::{
    error::Result,
    limits::{MAX_ID_BYTES, library::STORE_AGAIN_AFTER},
    plan::{Plan, scripts::Purpose},
    resp::Arguments,
    script_cache::{Cached, Sha, parse_sha, sha_of},
};

/// The name under which each generation but the first is begun.
const GENERATIONS: &[u8] = b"scripts";

/// Finds a script to run. If the latest generation cannot be learnt, one of the latest known will do, so
/// that no one shard is needed by all scripts.
pub fn find_to_run(sha: &Sha, plan: &mut Plan) -> Result<Option<Blob>> {
    match (Library { plan, is_optional: true }).find(sha)? {
        None => find(sha, plan),
        found => Ok(found),
    }
}

/// Says which of these scripts exist. Each that the node lacks takes a question, after which this goes
/// on from where it was, so that its work is in proportion to their number.
pub fn exist<'a>(shas: Arguments, plan: &'a mut Plan) -> Result<&'a [bool]> {
    let position = plan.position;
    let scripts = plan.scripts()?;
    // Learning the generation may empty the cache, from which earlier answers came.
    let may_go_on = scripts.generation.is_some();
    let mut found = scripts.existing.remove(&position).unwrap_or_default();
    let result = shas.skip(found.len()).iter().try_for_each(|word| {
        let source = parse_sha(word).map(|sha| find(&sha, plan)).transpose()?;
        found.push(source.flatten().is_some());
        if may_go_on {
            plan.scripts()?.texts.clear();
        }
        Ok(())
    });
    if result.is_err() && !may_go_on {
        found.clear();
    }
    let found = plan.scripts()?.existing.entry(position).or_insert(found);
    result.map(|()| &found[..])
}

fn find(sha: &Sha, plan: &mut Plan) -> Result<Option<Blob>> {
    Library { plan, is_optional: false }.find(sha)
}

pub fn load(source: &Blob, plan: &mut Plan) -> Result {
    Library { plan, is_optional: false }.store(sha_of(source), source)
}

/// Loads a script that `EVAL` has brought, unless it is known to be stored or the library cannot be reached.
pub fn remember(source: &Blob, plan: &mut Plan) -> Result {
    let (sha, now) = (sha_of(source), plan.moment()?.now);
    match plan.scripts()?.setting.policy.scripts.get(&sha) {
        Some(cached) if cached.store_at.is_none_or(|due| now < due) => Ok(()),
        _ => Library { plan, is_optional: true }.store(sha, source),
    }
}

pub fn flush(plan: &mut Plan) -> Result {
    if let Some((name, _)) = plan.scripts()?.setting.user.as_deref().filter(|(_, it)| !it.is_admin)
    {
        return Err(
            format!("NOPERM User {name} has no permissions to administer the cluster").into()
        );
    }
    let mut library = Library { plan, is_optional: false };
    let next = library.generation()? + 1;
    library.text(GENERATIONS, next, Some(Blob::default()))?;
    let scripts = plan.scripts()?;
    scripts.setting.policy.scripts.note_generation(next);
    scripts.generation = Some(next);
    Ok(())
}

struct Library<'a> {
    plan: &'a mut Plan,
    /// Whether the command goes on if a shard cannot answer.
    is_optional: bool,
}

impl Library<'_> {
    fn find(mut self, sha: &Sha) -> Result<Option<Blob>> {
        let cache = &self.plan.scripts()?.setting.policy.scripts;
        if let Some(cached) = cache.get(sha) {
            return Ok(Some(cached.source));
        }
        let known = cache.generation();
        let store_at = self.has_given_up()?.then_some(Instant(0));
        let generation = if store_at.is_none() { self.generation()? } else { known };
        self.is_optional = false;
        let Some(source) = self.text(sha, generation, None)? else { return Ok(None) };
        let cache = &self.plan.scripts()?.setting.policy.scripts;
        cache.insert(*sha, Cached { source: source.clone(), store_at }, generation);
        Ok(Some(source))
    }

    fn has_given_up(&mut self) -> Result<bool> {
        Ok(self.is_optional && self.plan.scripts()?.is_library_unavailable)
    }

    /// A user who may write nothing must not fill the disks, so its scripts are only cached.
    fn store(mut self, sha: Sha, source: &Blob) -> Result {
        let scripts = self.plan.scripts()?;
        let mut generation = scripts.setting.policy.scripts.generation();
        let may_write = scripts.setting.user.as_deref().is_none_or(|(_, user)| user.may_write);
        let store_at = if !may_write {
            Some(Instant(0))
        } else if self.has_given_up()? {
            Some(self.plan.moment()?.now + STORE_AGAIN_AFTER)
        } else {
            generation = self.generation()?;
            self.text(&sha, generation, Some(source.clone()))?;
            None
        };
        let script = Cached { source: source.clone(), store_at };
        self.plan.scripts()?.setting.policy.scripts.insert(sha, script, generation);
        Ok(())
    }

    /// Finds the latest generation, by strides that double from the latest that the node knows.
    fn generation(&mut self) -> Result<u64> {
        let scripts = self.plan.scripts()?;
        if let Some(generation) = scripts.generation {
            return Ok(generation);
        }
        let (mut known, mut stride) = (scripts.setting.policy.scripts.generation(), 1);
        while stride > 0 {
            match self.text(GENERATIONS, known + stride, None)? {
                Some(_) => (known, stride) = (known + stride, 2 * stride),
                None => stride /= 2,
            }
        }
        let scripts = self.plan.scripts()?;
        scripts.setting.policy.scripts.note_generation(known);
        Ok(*scripts.generation.insert(known))
    }

    /// The text under a name. If it has none and `new` is given, that is stored first.
    fn text(&mut self, name: &[u8], generation: u64, new: Option<Blob>) -> Result<Option<Blob>> {
        let id = Blob::from(&*format!("{{{}}}{generation:_<MAX_ID_BYTES$}", name.escape_ascii()));
        let asked = (id.clone(), new.is_some());
        if let Some(text) = self.plan.scripts()?.texts.get(&asked) {
            return Ok(text.clone());
        }
        let request = match new {
            None => Request::Peek { id },
            Some(text) => Request::Write {
                steps: [Step {
                    key: id.clone(),
                    op: ScriptOp::Stop(text).into(),
                    position: 0,
                    answered: false,
                }]
                .into(),
                idempotency_key: Some(IdempotencyKey { id, fingerprint: 0, memo: Blob::default() }),
            },
        };
        Err(self.plan.ask_for_script(request, Purpose::Text(asked, self.is_optional)))
    }
}
