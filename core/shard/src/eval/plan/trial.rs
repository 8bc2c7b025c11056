//! Running steps one at a time on the newest values, for a script whose next step depends on the last.

use tallyport_model::{
    HashMap,
    step::{Op, Output, Step},
};

use super::{Spent, load, need::Need};
use crate::{
    cost::Cost,
    ids::KeyId,
    mvcc::{cache::Cache, key::Part, overlay::Overlay},
    row_keys::Space,
};

/// The keys that the steps so far have named, as those steps would leave them. It pins and loads
/// nothing, so it must end before anything else uses the cache.
pub struct Trial {
    /// Nothing more is known of a key once a step has lacked a part of it.
    keys: HashMap<KeyId, Option<Overlay>>,
    spent: Spent,
    cost: Cost,
}

impl Trial {
    pub fn new() -> Trial {
        Trial { keys: HashMap::default(), spent: Spent::default(), cost: Cost::default() }
    }

    /// What the steps so far have cost.
    pub fn cost(&self) -> &Cost {
        &self.cost
    }

    /// A step's output, unless something that it needs is not in memory.
    pub fn run(&mut self, step: &Step, cache: &mut Cache) -> Option<Output> {
        let id = cache.find(Space::Data, &step.key);
        let key = &cache[id];
        let known = self.keys.entry(id).or_insert_with(|| {
            let huge = load::is_deleted_whole(id, false, cache);
            key.has(&Part::Head).then(|| Overlay { huge, ..Overlay::of(key) })
        });
        let overlay = known.as_mut()?;
        let is_loaded = match Need::of(&step.op) {
            _ if matches!(step.op, Op::Keyspace(_)) => false,
            _ if overlay.deletes_all_fields => true,
            Need::Draw(_) => overlay.probes_for(&step.op).is_some() || key.fields.is_complete(),
            need => load::missing_part(need, id, false, cache).is_none(),
        };
        self.spent.rows.missing.clear();
        let output = is_loaded.then(|| self.spent.run(overlay, key, step, &self.cost));
        let output = output.filter(|_| self.spent.rows.missing.is_empty());
        if output.is_none() {
            *known = None;
        }
        Some(output?.unwrap_or_else(Output::Failed))
    }
}
