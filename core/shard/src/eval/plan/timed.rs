//! Refusing a [timed](Timed) transaction that would write over a later one.
//!
//! What it writes is taken from its evaluation, and what others have written from the undo log, so the
//! rule holds for every command. A leader that has forgotten, or has only just been elected, refuses.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_model::{
    Blob, Timestamp, coverage,
    step::{Reach, Reason, StepError, Timed},
};

use super::{Evaluation, Plan};
use crate::{
    ids::KeyId,
    mvcc::{cache::Cache, overlay::Overlay},
    row_keys::FieldKey,
};

impl Plan {
    /// Each key's check. A key has several only in a batch.
    fn timed_keys(&self) -> impl Iterator<Item = (KeyId, &Timed)> {
        self.steps_with_keys().filter_map(|(step, key)| Some((key, step.timed()?)))
    }

    /// The latest time with which each key is written.
    #[cold]
    pub fn times(&self) -> BTreeMap<KeyId, Timestamp> {
        let mut times = BTreeMap::new();
        for (key, timed) in self.timed_keys() {
            let latest = times.entry(key).or_default();
            *latest = timed.time.max(*latest);
        }
        times
    }

    pub(super) fn check_times(
        &self,
        evaluation: &Evaluation,
        cache: &Cache,
    ) -> Result<(), StepError> {
        let is_written_since = |&(key, timed): &(KeyId, &Timed)| cache[key].version > timed.since;
        let checks = Vec::from_iter(self.timed_keys().filter(is_written_since));
        let mut reaches = BTreeMap::from_iter(checks.iter().map(|&(key, _)| (key, Vec::new())));
        for (step, key) in self.steps_with_keys() {
            reaches.entry(key).and_modify(|reaches| reaches.push(step.reach()));
        }
        for (key, timed) in checks {
            let place = self.keys.binary_search(&key).expect("it is a step's key");
            if is_overtaken(key, timed, &reaches[&key], &evaluation.overlays[place], cache) {
                coverage::reached("a timed write is overtaken by a later one");
                return Err(StepError { reason: Reason::Outdated, position: 0 });
            }
        }
        Ok(())
    }
}

fn is_overtaken(
    id: KeyId,
    timed: &Timed,
    reaches: &[Reach],
    overlay: &Overlay,
    cache: &Cache,
) -> bool {
    let key = &cache[id];
    let kind = overlay.collection_kind().unwrap_or(key.meta.kind);
    let is_changed = |row: &FieldKey, value: &Option<Blob>| {
        kind.member(row).is_some() && key.fields.known_row(row).as_ref() != Some(value)
    };
    let changed = overlay.fields.iter().filter(|(row, value)| is_changed(row, value));
    let mut names = BTreeSet::from_iter(changed.map(|(row, _)| &row.name));
    // What is only added to has no order.
    if !reaches.contains(&Reach::Any) {
        let added =
            reaches.iter().filter_map(|it| if let Reach::Adds(it) = it { Some(it) } else { None });
        let mut only_added = BTreeSet::from_iter(added);
        for reach in reaches {
            if let Reach::Names(named) = reach {
                named.iter().for_each(|name| _ = only_added.remove(name));
            }
        }
        names.retain(|name| !only_added.contains(name));
    }
    for reach in reaches {
        if let Reach::Claims(claimed) = reach {
            names.extend(claimed);
        }
    }
    let is_ours = |row: &FieldKey| kind.member(row).is_some() && names.contains(&row.name);
    // A string has no rows, and the undo log counts any write of one.
    let changes_any = overlay.replaces_value || !names.is_empty();
    overlay.deletes_all_fields || changes_any && cache.may_have_later_write(id, timed, is_ours)
}
