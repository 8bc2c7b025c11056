//! Backups of a made-up shard that splits, and whose children make some changes that are older than its own.

use std::{collections::BTreeMap, mem};

use tallyport_model::{
    GroupId, Slot, SlotMap, Split, Threshold, Timestamp,
    backup::ShardCopy,
    control::Entry,
    history::{Position, Transaction},
};

use super::State;
use crate::{
    Site,
    bases::Base,
    catalog::Catalog,
    changes::Loose,
    files::Shelf,
    finish_now,
    fold::Fold,
    format::{BASES, CHANGES, Manifest},
    in_memory::Offline,
    layers::Stack,
    order::Pieces,
    take::Backup,
};

const LAST: u64 = 200;

struct Splitting {
    host: Offline,
    rng: fastrand::Rng,
    run: Backup,
    /// After each commit.
    states: Vec<State>,
    /// Each division of the slots, from the timestamp of its cut on.
    divisions: Vec<(u64, SlotMap)>,
}

impl Splitting {
    fn new(seed: u64) -> Splitting {
        let (host, mut rng) = (Offline::default(), fastrand::Rng::with_seed(seed));
        Threshold::shrink(rng.u64(..));
        let mut divisions = vec![(0, SlotMap::even(1))];
        for _ in 0..6 {
            let (last, slots) = divisions[divisions.len() - 1].clone();
            let at = Slot(rng.u16(1..Slot::COUNT));
            let next = slots.with_split(Split { parent: slots.owner(at), at });
            divisions.extend(next.map(|it| (last + rng.u64(1..60), it)));
        }
        let manifest = host.back_up(ShardCopy::default(), Vec::new()).unwrap();
        let run = Backup::new(manifest, 0, 0, Box::new(|_| Ok(())));
        Splitting { host, rng, run, states: vec![State::default()], divisions }
    }

    fn shelf(&self) -> Shelf<'_> {
        Shelf { files: &self.host.files, id: 0 }
    }

    fn slots_at(&self, at: u64) -> SlotMap {
        self.divisions.iter().rfind(|it| it.0 <= at).unwrap().1.clone()
    }

    /// Adds a checkpoint, unless the last has been made. Each commit is applied a while after its timestamp.
    fn make_checkpoint(&mut self) -> bool {
        let first = self.states.len() as u64;
        let mut parts = BTreeMap::<GroupId, Vec<Transaction>>::new();
        for at in first..(LAST + 1).min(first + self.rng.u64(5..60)) {
            let (mut state, delay) = (self.states[at as usize - 1].clone(), self.rng.u64(..20));
            for _ in 0..self.rng.u8(1..3) {
                let part = state.change(at, &mut self.rng);
                let shard = self.slots_at(at + delay).owner_of_key(&part.keys[0].key);
                let own = parts.entry(shard).or_default();
                match own.last_mut().filter(|it| it.position == part.position) {
                    Some(same) => {
                        same.keys.extend(part.keys);
                        state.ids.pop();
                    }
                    None => own.push(part),
                }
            }
            self.states.push(state);
        }
        let (mut manifest, mut pieces) = (self.run.manifest().clone(), Vec::new());
        manifest.set_slots(self.slots_at(self.states.len() as u64 + 20));
        let size = self.rng.usize(1..10);
        let loose = parts.iter().flat_map(|(shard, parts)| {
            parts.chunks(size).map(|parts| Loose::new(shard.0.into(), parts))
        });
        let mut rest = self.shelf().write_pack(self.host.random(), loose.collect()).unwrap();
        while !rest.is_empty() {
            pieces.push(rest.remove(0));
            if rest.is_empty() || self.rng.u8(..3) == 0 {
                let name = manifest.changes.push(CHANGES, 0);
                self.shelf().write(&name, &mem::take(&mut pieces)).unwrap();
            }
        }
        self.run.save(|it| it.clone_from(&manifest)).unwrap();
        !parts.is_empty()
    }

    /// As 46479ff47 made them: from the pieces as they are stored, and up to any segment.
    fn make_unordered_base(&mut self) {
        let mut manifest = self.run.manifest().clone();
        let last = manifest.layout.bases.names(BASES).pop();
        let last: Base = last.map(|it| self.shelf().read(&it).unwrap().0).unwrap_or_default();
        let (segments, mut pieces) =
            (self.rng.u64(last.segments..=manifest.changes.count()), Pieces::default());
        let catalog = Catalog::new(&manifest);
        let all = finish_now(catalog.pieces(&self.host, last.segments..segments)).unwrap();
        let end = all.iter().map(|it| it.summary.span.unwrap().1).fold(last.last, Position::max);
        pieces.extents.extend(all.into_iter().map(|it| it.extent));
        let keys = last.shards.into_iter().flat_map(|it| it.keys).collect();
        let fold =
            Fold { copied_at: Vec::new(), stack: Stack { keys, ..Stack::default() }, pieces };
        let (stack, written) = fold.run(&self.host, self.shelf()).unwrap();
        let base = Base { segments, last: end, shards: vec![stack], written };
        let name = manifest.layout.bases.push(BASES, self.host.random() as u32);
        self.shelf().write(&name, &base).unwrap();
        self.run.save(|it| it.clone_from(&manifest)).unwrap();
    }

    fn make_base(&self) {
        finish_now(self.run.make_base(&self.host)).unwrap();
    }

    fn entries(&mut self, manifest: &Manifest, at: u64) -> Vec<Entry> {
        let memory = [1, 600, 1 << 20][self.rng.usize(..3)];
        self.host.entries(manifest, Position::end_of(Timestamp(at)), memory).unwrap()
    }

    fn check(&mut self, seed: u64) {
        for at in [self.rng.u64(..LAST), self.rng.u64(..LAST), self.rng.u64(..LAST), LAST] {
            self.check_at(at, seed);
        }
    }

    fn check_at(&mut self, at: u64, seed: u64) {
        let manifest = self.run.manifest().clone();
        let baseless = Manifest { layout: Default::default(), ..manifest.clone() };
        let mut entries = self.entries(&manifest, at);
        // A restore that goes on may find more bases than at first, and relies on the same order.
        assert_eq!(entries, self.entries(&baseless, at), "seed {seed} at {at}");
        let keys = entries.partition_point(|it| !it.is_receipt());
        entries[keys..].sort_by_key(|it| tallyport_model::integer(&it.name));
        assert_eq!(entries, self.states[at as usize].restored(), "seed {seed} at {at}");
    }
}

#[test]
fn only_positions_order_the_changes_of_a_shard_and_its_children() {
    for seed in 0..200 {
        let mut backup = Splitting::new(seed);
        while backup.make_checkpoint() {
            if backup.rng.bool() {
                backup.make_base();
            }
        }
        backup.check(seed);
    }
}

#[test]
fn no_base_that_was_folded_as_it_is_stored_is_believed_of_a_shard_that_has_split() {
    for seed in 0..200 {
        let mut backup = Splitting::new(seed);
        while backup.make_checkpoint() {
            backup.make_unordered_base();
            if backup.rng.u8(..3) == 0 {
                backup.make_base();
                backup.check_at(backup.states.len() as u64 - 1, seed);
            }
        }
        backup.check(seed);
    }
}

#[test]
fn a_backup_that_goes_on_from_such_bases_gets_one_that_spares_a_restore_all_changes() {
    let mut backup = Splitting::new(1);
    while backup.make_checkpoint() {
        backup.make_unordered_base();
    }
    backup.make_base();
    let manifest = backup.run.manifest().clone();
    let wanted = backup.entries(&Manifest { layout: Default::default(), ..manifest.clone() }, LAST);
    backup.host.files.all().retain(|it, _| !it.starts_with("pack") && !it.starts_with(CHANGES));
    assert_eq!(backup.entries(&manifest, LAST), wanted);
}
