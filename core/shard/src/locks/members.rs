//! Locking the members of a set or a sorted set as the fields of a hash are, and sharing a list among appends.
//!
//! Steps first ask for such a key whole. That request is narrowed to their [footprints](Footprint) if the key
//! is sure to remain a collection of their kind, however the transactions that share it end. So whoever creates
//! a collection, or might take its last member, still locks it whole, and its kind and its lifetime need no lock.
//!
//! An inherited intent is locked before its keys are loaded, and so is never narrowed.

use std::ops::{AddAssign, SubAssign};

use smallvec::SmallVec;
use tallyport_model::{
    Blob, Slot,
    collections::{CollectionKind, Footprint},
    coverage,
    step::{Op, Reason, ScriptOp},
};

use super::{LockId, LockRequest, LockTable, Mode};
use crate::{
    eval::ordered,
    ids::KeyId,
    limits::{
        members::{BYTES_PER_WEIGHT, MAX_ELEMENT_BYTES, MAX_KEY_BYTES, MAX_WEIGHT},
        requests::MAX_FIELD_LOCKS,
    },
    mvcc::key::Key,
};

/// What some transactions that share a collection may do to it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Claim {
    /// About how many rows of the tail they may add.
    weight: u16,
    removals: u16,
}

impl Claim {
    pub(super) fn writes(self) -> bool {
        self.weight > 0
    }
}

impl AddAssign for Claim {
    fn add_assign(&mut self, other: Claim) {
        (self.weight, self.removals) = (self.weight + other.weight, self.removals + other.removals);
    }
}

impl SubAssign for Claim {
    fn sub_assign(&mut self, other: Claim) {
        (self.weight, self.removals) = (self.weight - other.weight, self.removals - other.removals);
    }
}

/// What one request's steps on one key need of it.
#[derive(Default)]
pub struct Members {
    /// Each with whether it is written.
    names: SmallVec<[(Blob, bool); 2]>,
    claim: Claim,
    changes: usize,
    needs_whole: bool,
    has_footprint: bool,
}

impl Members {
    /// Takes in the next step on the key.
    pub fn include(&mut self, op: &Op, key: &Key) {
        let is_neutral = |op: &ScriptOp| {
            matches!(op, ScriptOp::Returned { field: None, .. } | ScriptOp::Reply(_))
        };
        if !self.needs_whole && !matches!(op, Op::Script(op) if is_neutral(op)) {
            self.needs_whole = self.include_footprint(op, key).is_none();
        }
    }

    fn include_footprint(&mut self, op: &Op, key: &Key) -> Option<()> {
        // A key that is missing, or is a string, has the kind of a hash.
        (key.meta.kind != CollectionKind::HASH).then_some(())?;
        let Footprint { kind, members, removes } = op.footprint()?;
        let (writes, rows) = (op.writes(), members.len().max(1));
        let bytes = if let Op::Collection(op) = op { op.size() } else { 0 };
        self.changes += rows;
        let is_small = self.changes <= MAX_FIELD_LOCKS.get() && bytes <= rows * MAX_ELEMENT_BYTES;
        (kind == key.meta.kind && is_small && key.name.len() <= MAX_KEY_BYTES).then_some(())?;
        if writes {
            let weight = (rows + (bytes + rows * key.name.len()) / BYTES_PER_WEIGHT) as u16;
            self.claim += Claim { weight, removals: if removes { rows as u16 } else { 0 } };
        }
        self.has_footprint = true;
        self.names.extend(members.into_iter().map(|name| (name, writes)));
        Some(())
    }

    /// Whether the steps so far could share the key.
    pub fn may_share(&self) -> bool {
        self.has_footprint && !self.needs_whole
    }

    /// If so, and they write it, how many members they may remove.
    pub fn sharing(&self) -> Option<u16> {
        (self.may_share() && self.claim.writes()).then_some(self.claim.removals)
    }

    /// Whether they can share it with those who hold it now. It fails if it cannot tell without rows that are
    /// not in memory.
    pub fn may_narrow(&self, (id, key): (KeyId, &Key), locks: &LockTable) -> Result<bool, Reason> {
        let is_read = self.claim.weight == 0;
        Ok(self.may_share() && (is_read || self.has_room(locks.claims_on(id), key)?))
    }

    /// Replaces the request for the whole key, if it [may](Members::may_narrow). Returns whether it has.
    pub fn narrow(
        mut self,
        (id, key): (KeyId, &Key),
        locks: &LockTable,
        requests: &mut Vec<LockRequest>,
    ) -> Result<bool, Reason> {
        let writes = self.claim.weight > 0;
        if !self.may_narrow((id, key), locks)? {
            return Ok(false);
        }
        coverage::reached("a collection is locked by its members");
        let place = requests.iter().position(|it| it.lock.key == id).expect("every key is locked");
        let intention = LockRequest::new(LockId::whole(id), Mode::on_hash(writes));
        requests[place] = LockRequest { claim: self.claim, ..intention };
        self.names.sort_unstable();
        // A write of a member sorts after its reads.
        let locks = self.names.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last);
        // mutant: members_are_locked
        for ((name, writes), place) in locks.zip(place + 1..) {
            let lock = LockId { key: id, field: Some(name.clone()) };
            requests.insert(place, LockRequest::new(lock, Mode::unshared(*writes)));
        }
        Ok(true)
    }

    fn has_room(&self, mut claims: Claim, key: &Key) -> Result<bool, Reason> {
        claims += self.claim;
        if usize::from(claims.weight) > MAX_WEIGHT.get() {
            coverage::reached("a collection has too many open writes to be shared");
            return Ok(false);
        }
        let removals = if self.claim.removals > 0 { claims.removals.into() } else { 0 };
        // mutant: shared_collection_keeps_a_member
        Ok(ordered::spare_members(key, removals > 0)?.is_some_and(|spare| spare >= removals))
    }
}

impl LockTable {
    /// Whether all who share a collection to write it have this anchor.
    pub fn is_shared_only_under(&self, key: KeyId, anchor: Slot) -> bool {
        let inflated = self.get(&LockId::whole(key)).into_iter().flat_map(|it| it.anchors.keys());
        let light = self.light.on(key).filter(|hold| hold.request.claim.writes());
        inflated.chain(light.map(|hold| &hold.holder.anchor)).all(|&it| it == anchor)
    }

    /// What the holders of a key may do to it.
    fn claims_on(&self, key: KeyId) -> Claim {
        let mut claims = self.get(&LockId::whole(key)).map_or(Claim::default(), |it| it.claims);
        self.light.on(key).for_each(|hold| claims += hold.request.claim);
        claims
    }
}
