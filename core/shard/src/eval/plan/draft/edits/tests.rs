//! Edits must do just what overlays do.

use std::collections::BTreeMap;

use tallyport_model::{Instant, Threshold, Timestamp, rows::Changes, step::Steps};

use super::*;
use crate::{
    Tuning,
    eval::plan::writes::Effects,
    ids::BatchId,
    mvcc::{cache::Stamp, key::edits::Edits},
    outbox::Outbox,
    row_keys::Space,
};

const KEYS: [&str; 4] = ["a", "b", "hash", "a hash whose name is too long to be inline"];
const FIELDS: [&[u8]; 4] = [b"", b"f", b"g", b"a field whose name is too long to be inline"];
const VALUES: [&[u8]; 5] = [b"", b"3", b"-2", b"9223372036854775806", &[b'x'; 200]];

fn random_steps(random: &mut fastrand::Rng) -> Steps {
    let mut steps = Steps::new();
    for position in 0..random.u32(1..6) {
        let key = random.choice(KEYS).unwrap();
        let field = random.choice(FIELDS).filter(|_| (key.len() > 1) != (random.u8(..30) == 0));
        let value = random.choice(VALUES).unwrap();
        let op = match random.u8(..14) {
            0..3 => OpRef::Set { field, value },
            3..6 => OpRef::Delete { field },
            6..10 => OpRef::Add { field, amount: random.i64(-3..4) },
            10 => OpRef::Get { field },
            11 => OpRef::Exists { field },
            12 => OpRef::Guard { field, test: TestRef::AtLeast(-1) },
            _ => OpRef::Guard { field, test: TestRef::NotEqual(value) },
        };
        steps.push(key.as_bytes(), op, position, random.bool());
    }
    steps
}

struct Shard {
    cache: Cache,
    rows: BTreeMap<Blob, Blob>,
    made_edits: usize,
}

impl Shard {
    /// Returns all that the draft has found, as text.
    fn run(&mut self, steps: StepsRef, at: u64, may_edit: bool) -> String {
        let (mut draft, cache, all) = (Draft::default(), &mut self.cache, SlotRange::ALL);
        let engine = &mut |_: &_| Some(Vec::new());
        if may_edit && draft.make_edits(steps, all, |_, _, _| false, cache, engine).is_ok() {
            self.made_edits += 1;
        } else {
            draft.clear();
            draft.evaluate(steps, all, &|_| Default::default(), cache, engine).unwrap();
            draft.choose_locks(steps, |_, _| false);
        }
        let mut locks = draft.requests.clone();
        locks.sort_by_key(|it| it.lock.clone());
        let found = format!("{:?} {:?} {locks:?}", draft.fault, draft.outputs);
        if draft.fault.is_some() {
            return found;
        }

        let stamp = Stamp { at: Timestamp(at), now: Instant(0), certain_after: BatchId(at) };
        let (writes, outbox) = (draft.writes(steps, None), &mut Outbox::default());
        match writes.effects {
            Effects::Edits(edits, steps) => Edits { requests: writes.requests, edits, steps }
                .by_key()
                .for_each(|(id, edits)| cache.commit_edits(id, edits, stamp, outbox)),
            Effects::Overlays(overlays, _) => {
                let locks = writes.requests.chunk_by(|a, b| a.lock.key == b.lock.key);
                for (overlay, locks) in overlays.iter_mut().zip(locks).filter(|it| it.0.written) {
                    cache.commit(locks[0].lock.key, overlay, stamp, locks, outbox);
                }
            }
        }
        Changes::decode(&outbox.take_batch()).for_each(|it| it.unwrap().apply(&mut self.rows));
        found
    }

    /// Each key as it is, and as it was at this timestamp.
    fn describe(&mut self, at: u64) -> String {
        let keys = KEYS.map(|name| {
            let id = self.cache.find(Space::Data, &name.into());
            let (key, then) = (&self.cache[id], self.cache.rewind(id, Timestamp(at)).unwrap());
            let fields =
                FIELDS.map(|it| then.get(key, Some(&it.into())).ok().flatten().map(Blob::new));
            (key.version, key.certain_after, then.string(), fields)
        });
        format!("{keys:?} {:?}", (self.cache.key_count, self.cache.census.highest()))
    }
}

#[test]
fn edits_answer_lock_log_and_undo_as_overlays_do() {
    for shrunken in [0, u64::MAX] {
        Threshold::shrink(shrunken);
        let mut random = fastrand::Rng::with_seed(1);
        let [mut ours, mut theirs] = [(); 2].map(|()| Shard {
            cache: Cache::tuned(&Tuning::default()),
            rows: BTreeMap::new(),
            made_edits: 0,
        });
        for shard in [&mut ours, &mut theirs] {
            let load = |name: &str| {
                shard.cache.find_loaded(name.as_bytes(), SlotRange::ALL, &mut |_| Some(Vec::new()))
            };
            assert!(KEYS.map(load).iter().all(Option::is_some));
        }
        for at in 10..20_000 {
            let steps = random_steps(&mut random);
            let found = ours.run(steps.view(), at, true);
            assert_eq!(found, theirs.run(steps.view(), at, false), "{steps:?}");
            assert_eq!(ours.rows, theirs.rows, "{steps:?}");
            // A large hash that is deleted whole has no past.
            let at = if shrunken == 0 { at - random.u64(..5) } else { at };
            assert_eq!(ours.describe(at), theirs.describe(at), "{steps:?}");
        }
        assert!(ours.made_edits > 5000, "{}", ours.made_edits);
    }
}
