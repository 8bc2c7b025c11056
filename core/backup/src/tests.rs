//! Backups of a made-up shard, whose every state is known.

mod splits;

use std::collections::BTreeMap;

use tallyport_model::{
    Blob, Threshold, Timestamp,
    backup::ShardCopy,
    collections::{CollectionKind, FieldKey},
    control::{Content, Entry},
    history::{Change, Edit, KeyChanges, OldValue, Position, Target, Transaction},
    integer,
    request::{Outcome, Receipt},
};

use crate::{
    changes::Segment,
    files::Shelf,
    finish_now,
    format::{CHANGES, Layout, Manifest, Pages},
    in_memory::{Offline, entries_after},
    net::Name,
    take::Backup,
};

fn entry(content: Content) -> Entry {
    Entry { name: "bag".into(), content }
}

fn field(name: &str, value: &str) -> Entry {
    entry(Content::Field { field: name.into(), value: value.into() })
}

fn head(size: u64, bytes: u64) -> Entry {
    entry(Content::Collection { size, kind: CollectionKind::HASH, expires: Some(7), bytes })
}

fn copy_of(pages: &Pages) -> ShardCopy {
    let mut copy = ShardCopy::default();
    copy.copied_at = pages.iter().map(|(at, _)| *at).collect();
    copy.copied_at.dedup();
    copy
}

fn commit(at: u64, key: Blob, changes: Vec<Change>) -> Transaction {
    let keys = vec![KeyChanges { key, changes, expiry: None, previous: 0 }];
    Transaction { position: Position { at: Timestamp(at), tag: 0 }, time: 0, receipt: None, keys }
}

#[test]
fn each_field_gains_only_the_adds_that_came_after_its_own_page() {
    let mut names = ["axe", "bow", "cap", "rod"];
    names.sort_by_key(|&name| FieldKey::of(name.into()));
    let [a, b, c, d] = names;
    let pages = vec![
        (Timestamp(10), vec![head(3, 99), field(a, "1"), field(b, "5")]),
        (Timestamp(20), vec![field(d, "11")]),
    ];
    let changes = [
        (10, a, Edit::Add(1)),
        (15, a, Edit::Add(10)),
        (20, d, Edit::Add(10)),
        (21, d, Edit::Add(100)),
        (22, b, Edit::Replace { before: OldValue::Omitted, after: None }),
        (23, c, Edit::Add(2)),
    ];
    let changes = changes.map(|(at, name, edit)| {
        commit(at, "bag".into(), vec![Change { target: Target::Field(name.into()), edit }])
    });
    let expected = [field(a, "11"), field(c, "2"), field(d, "111"), head(3, 15)];
    assert_eq!(entries_after(&copy_of(&pages), pages, &changes).unwrap(), expected);
}

#[test]
fn a_hash_from_an_old_backup_gets_its_size_from_its_fields() {
    let old =
        Content::UnweighedCollection { size: 2, kind: CollectionKind::HASH, expires: Some(7) };
    let pages = vec![(Timestamp(0), vec![entry(old), field("axe", "+3"), field("sword", "+3")])];
    let new = entries_after(&ShardCopy::default(), pages, &[]).unwrap();
    assert_eq!(new, [field("axe", "+3"), field("sword", "+3"), head(2, 12)]);
}

/// Counters and hashes of counters, by their rows. A string's row has no field.
#[derive(Clone, Default)]
pub struct State {
    rows: BTreeMap<(Name, Option<FieldKey>), Blob>,
    ids: Vec<Blob>,
}

fn outcome(id: &Blob) -> Entry {
    let outcome = Outcome::Committed { outputs: Vec::new().into(), memo: id.clone() };
    Entry { name: id.clone(), content: Content::Receipt(Receipt { fingerprint: 1, outcome }) }
}

impl State {
    /// Makes one random change, as a shard would record it.
    fn change(&mut self, at: u64, rng: &mut fastrand::Rng) -> Transaction {
        let name = Name::of(format!("key-{}", rng.u8(..6))[..].into());
        let is_hash =
            self.rows.keys().find(|it| it.0 == name).map_or(rng.bool(), |it| it.1.is_some());
        let field = FieldKey::of(rng.i64(0..5).into());
        let row = (name.clone(), Some(field).filter(|_| is_hash && rng.u8(..12) > 0));
        let (old, amount) = (self.rows.remove(&row), rng.i64(1..100));
        let before = old.clone().map_or(OldValue::Absent, OldValue::Value);
        let (edit, new) = match rng.u8(..3) {
            0 if is_hash == row.1.is_some() => {
                (Edit::Add(amount.into()), Some(amount + old.map_or(0, |it| integer(&it).unwrap())))
            }
            1 => (Edit::Replace { before, after: Some(amount.into()) }, Some(amount)),
            _ => (Edit::Replace { before, after: None }, None),
        };
        self.rows.retain(|it, _| it.0 != name || row.1.is_some());
        let target = row.1.clone().map_or(Target::Key, |it| Target::Field(it.name));
        self.rows.extend(new.map(|it| (row, it.into())));
        self.ids.push((at as i64).into());
        let Entry { name: id, content: Content::Receipt(receipt) } = outcome(&(at as i64).into())
        else {
            unreachable!()
        };
        Transaction {
            receipt: Some((id, receipt)),
            ..commit(at, name.key, vec![Change { target, edit }])
        }
    }

    /// Each entry under its row, with the heads where a page has them or where a restore does.
    fn entries(&self, head_place: Option<FieldKey>) -> BTreeMap<(Name, Option<FieldKey>), Entry> {
        let mut entries = BTreeMap::new();
        for (row @ (name, field), value) in &self.rows {
            let (entry, value) =
                (|content| Entry { name: name.key.clone(), content }, value.clone());
            let Some(field) = field else {
                entries.insert(row.clone(), entry(Content::String { value, expires: None }));
                continue;
            };
            let empty = Content::Collection {
                size: 0,
                kind: CollectionKind::HASH,
                expires: None,
                bytes: 0,
            };
            let head = entries.entry((name.clone(), head_place.clone())).or_insert(entry(empty));
            if let Content::Collection { size, bytes, .. } = &mut head.content {
                (*size, *bytes) = (*size + 1, *bytes + (field.name.len() + value.len()) as u64);
            }
            entries.insert(row.clone(), entry(Content::of_field(field.clone(), value)));
        }
        entries
    }

    fn restored(&self) -> Vec<Entry> {
        let keys = self.entries(Some(FieldKey::at(FieldKey::END))).into_values();
        keys.chain(self.ids.iter().map(outcome)).collect()
    }
}

const PAGES_END: u64 = 60;
const LEASE_BEGINS: u64 = 30;

/// A backup whose pages are of several timestamps, with bases here and there. Returns the state after each commit.
pub fn random_backup(host: &Offline, rng: &mut fastrand::Rng) -> (Manifest, Vec<State>) {
    let (mut states, mut commits) = (vec![State::default()], Vec::new());
    for at in 1..400 {
        let mut state = states[states.len() - 1].clone();
        commits.push(state.change(at, rng));
        states.push(state);
    }
    let (mut pages, mut at, mut last) = (Pages::new(), LEASE_BEGINS, None);
    loop {
        at = PAGES_END.min(at + rng.u64(..8));
        let rest =
            states[at as usize].entries(None).into_iter().filter(|it| Some(&it.0) > last.as_ref());
        let (rows, entries): (Vec<_>, Vec<_>) = rest.take(3).unzip();
        let Some(row) = rows.into_iter().next_back() else { break };
        last = Some(row);
        pages.push((Timestamp(at), entries));
    }
    pages.push((Timestamp(at), states[at as usize].ids.iter().map(outcome).collect()));

    let manifest = host.back_up(copy_of(&pages), pages).unwrap();
    let run = Backup::new(manifest, 0, 0, Box::new(|_| Ok(())));
    for (number, changes) in commits[LEASE_BEGINS as usize..].chunks(rng.usize(5..40)).enumerate() {
        let manifest = &mut run.manifest().clone();
        if number < 2 {
            let segment = Segment { retention_cutoff: 0, changes: vec![(0, changes.into())] };
            let name = manifest.changes.push(CHANGES, 0);
            Shelf { files: &host.files, id: 0 }.write(&name, &segment).unwrap();
            manifest.layout = Layout::of_old(&manifest.changes);
        } else {
            host.add_changes(manifest, changes).unwrap();
        }
        run.save(|it| it.clone_from(manifest)).unwrap();
        if number > 0 && rng.bool() {
            finish_now(run.make_base(host)).unwrap();
        }
    }
    let manifest = run.manifest().clone();
    (manifest, states)
}

#[test]
fn every_moment_is_restored_exactly_whatever_the_bases_and_the_memory() {
    for seed in 0..200 {
        let (host, rng) = (Offline::default(), &mut fastrand::Rng::with_seed(seed));
        Threshold::shrink(rng.u64(..));
        let (manifest, states) = random_backup(&host, rng);
        for at in [PAGES_END, rng.u64(PAGES_END..400), rng.u64(PAGES_END..400), 399] {
            let memory = [1, 600, 1 << 20][rng.usize(..3)];
            let entries = host.entries(&manifest, Position::end_of(Timestamp(at)), memory).unwrap();
            assert_eq!(entries, states[at as usize].restored(), "seed {seed} at {at}");
        }
    }
}

#[test]
fn a_restore_from_a_base_needs_none_of_the_changes_before_it() {
    let host = Offline::default();
    let (manifest, states) = random_backup(&host, &mut fastrand::Rng::with_seed(1));
    let run = Backup::new(manifest, 1, 0, Box::new(|_| Ok(())));
    finish_now(run.make_base(&host)).unwrap();
    assert!(!run.manifest().needs_base());
    host.files.all().retain(|name, _| !name.starts_with("pack") && !name.starts_with(CHANGES));
    let entries = host.entries(&run.manifest(), Position::end_of(Timestamp(399)), 1 << 20);
    assert_eq!(entries.unwrap(), states[399].restored());
}

#[test]
fn a_changed_byte_in_any_file_is_noticed_by_whatever_reads_it() {
    let host = Offline::default();
    let (manifest, _) = random_backup(&host, &mut fastrand::Rng::with_seed(2));
    let without_bases = Layout { bases: Default::default(), ..manifest.layout.clone() };
    let manifests = [Manifest { layout: without_bases, ..manifest.clone() }, manifest];
    let files = host.files.all().clone();
    for (name, contents) in files.iter().filter(|(name, _)| !name.starts_with("layer")) {
        let flip = || host.files.all().get_mut(name).unwrap()[contents.len() - 2] ^= 1;
        flip();
        let restore = |it| host.entries(it, Position::end_of(Timestamp(399)), 1 << 20).err();
        let error = manifests.iter().find_map(restore).expect(name);
        assert_eq!(error.to_string(), format!("memory/{name} is damaged or cut short"));
        flip();
    }
}
