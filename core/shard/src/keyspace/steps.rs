//! What the [steps on all of a shard's keys](KeyspaceOp) mean.

use tallyport_model::{
    Blob, Timestamp,
    step::{KeyspaceOp, Op, Output, Reason, Step},
};

use crate::{
    ids::KeyId,
    mvcc::{
        cache::Cache,
        census::{self, ReadPoint},
        header::Value,
        overlay::Overlay,
    },
};

/// A shard as one request sees it: a snapshot, under the request's own writes.
pub struct Keyspace<'a> {
    pub cache: &'a Cache,
    pub point: ReadPoint,
    /// The request's keys in order, and what its steps so far have made of each.
    pub keys: &'a [KeyId],
    pub overlays: &'a [Overlay],
}

impl Keyspace<'_> {
    /// Runs a step, unless the snapshot is too long ago. It also returns how many things it has
    /// gone through.
    pub fn run(&self, op: KeyspaceOp) -> Option<(Result<Output, Reason>, usize)> {
        let KeyspaceOp::Created { since, .. } = op else {
            let (count, work) = self.count()?;
            let output = match op {
                // mutant: flush_is_checked
                KeyspaceOp::Flush { since } if count > 0 || since < self.cache.census.split_at => {
                    Err(Reason::Outdated)
                }
                _ => Ok(Output::Integer(count)),
            };
            return Some((output, work));
        };
        let Some((created, work)) = self.cache.census.created(since) else {
            return Some((Err(Reason::Outdated), 0));
        };
        let mut found = Vec::new();
        for id in created.into_iter().filter(|&id| covers(op, id, self.cache)) {
            let type_code = match self.keys.binary_search(&id) {
                Ok(place) => self.overlays[place].type_code(),
                Err(_) => self.cache.rewind_to(id, self.point)?.type_code(),
            };
            // mutant: listing_adds_created
            found.extend((type_code != 0).then(|| (&self.cache[id].name, Blob::from(type_code))));
        }
        let pairs = found.iter().map(|(name, type_code)| (&***name, &**type_code)).collect();
        Some((Ok(Output::Fields(pairs)), work))
    }

    fn count(&self) -> Option<(i64, usize)> {
        let unseen = self.cache.census.unseen(self.point)?;
        let size = |id| census::size(&self.cache[id].value);
        let others = unseen.growth.iter().filter(|(id, _)| self.keys.binary_search(id).is_err());
        // mutant: count_rewinds
        let others = others.map(|(&id, growth)| (id, size(id) > *growth));
        let own =
            self.keys.iter().zip(self.overlays).map(|(&id, it)| (id, it.value != Value::Missing));
        let change = |(id, is_seen): (KeyId, bool)| i64::from(is_seen) - i64::from(size(id) > 0);
        let count = self.cache.key_count as i64 + others.chain(own).map(change).sum::<i64>();
        Some((count.max(0), unseen.entries + self.keys.len()))
    }
}

/// Whether the step's result can depend on this key.
pub fn covers(op: KeyspaceOp, id: KeyId, cache: &Cache) -> bool {
    op.covers(cache[id].slot, &cache[id].name)
}

pub fn keyspace_ops(steps: &[Step]) -> impl Iterator<Item = KeyspaceOp> {
    steps.iter().filter_map(|step| if let Op::Keyspace(op) = step.op { Some(op) } else { None })
}

/// Puts before each flush a deletion of each key that its scan may have missed. An intent then has
/// ordinary steps and locks for all that it deletes. If too much is forgotten, the flush will fail.
pub fn complete_flushes(steps: Vec<Step>, cache: &Cache) -> Vec<Step> {
    let mut completed = Vec::with_capacity(steps.len());
    let missed = |since: Timestamp, position, completed: &mut Vec<Step>| {
        let created = cache.census.created(since).into_iter().flat_map(|(keys, _)| keys);
        for key in created.map(|id| &cache[id]).filter(|key| key.value != Value::Missing) {
            let (key, op) = (key.name.clone(), Op::Delete { field: None });
            completed.push(Step { key, op, position, answered: false });
        }
    };
    for step in steps {
        if let Op::Keyspace(KeyspaceOp::Flush { since }) = step.op {
            missed(since, step.position, &mut completed);
        }
        completed.push(step);
    }
    completed
}
