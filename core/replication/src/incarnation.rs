//! Incarnation numbers, which fence off the copies of a replica that it has left behind.
//!
//! A disk that is moved or cloned leaves an original, which may still run, or may start again with
//! evidence that it is untouched. So a replica that starts without evidence claims a higher
//! incarnation number from its witnesses, and they record it before they answer. Every message
//! carries its sender's number, and one with an older number is refused. Any majority that counts
//! the original includes one of those witnesses, whose vote or acceptance passes the number on.
//!
//! A replica records its claim before it makes it. So one that hears of a higher number for itself knows
//! that its disk has been superseded or rolled back, and is treated as old. Whoever asks it to be a
//! witness tells it the number.
//!
//! The source of a rebuild takes its number without them. So a replica that starts, or meets a new number in
//! use, announces the numbers to each other member until that one has recorded them.
//!
//! A member that joins later learns the numbers with its snapshot, and with each change of
//! membership, so it knows them before its vote counts. The end of a joint change may be in its log
//! from before a claim that it did not witness. So every message that has a commit index also has
//! the numbers that its sender knows, or the one below a claim that is under way. They are recorded
//! before a change of membership is applied.

use std::collections::BTreeMap;

use tallyport_model::{
    ReplicaId,
    disk::{EntryKind, Position},
    records::{KnownRef, RaftRef},
    replication::{Body, KnownIncarnations},
};

use crate::{context::Context, limits::incarnation::MAX_KNOWN};

#[derive(Default)]
pub(crate) struct Incarnations {
    /// The number under which this replica speaks.
    own: u64,
    /// The highest number heard of for each replica, with this one's own claims. Zero is left out.
    highest: KnownIncarnations,
    /// The request to which each replica's highest number was granted. A restart forgets these, and
    /// a request that is repeated is then refused, and replaced by a higher one. Each comes with where
    /// our log ended when it was granted.
    granted_to: BTreeMap<ReplicaId, (u64, Position)>,
    /// The nonce of the latest announcement, and the members that have yet to confirm it.
    announcement: u64,
    uninformed: Vec<ReplicaId>,
}

impl Incarnations {
    pub fn new(own: u64, highest: KnownIncarnations) -> Incarnations {
        Incarnations { own, highest, ..Incarnations::default() }
    }

    pub fn own(&self) -> u64 {
        self.own
    }

    pub fn highest(&self) -> &KnownIncarnations {
        &self.highest
    }

    /// Speaks under `number` from now on. Returns whether that is a change, which must be recorded.
    pub fn adopt(&mut self, number: u64) -> bool {
        std::mem::replace(&mut self.own, number) != number
    }

    pub fn note_announced(&mut self, from: ReplicaId, nonce: u64) {
        if nonce == self.announcement {
            self.uninformed.retain(|&member| member != from);
        }
    }

    #[inline]
    pub fn known(&self, replica: ReplicaId) -> u64 {
        self.highest.0.get(&replica).copied().unwrap_or(0)
    }

    /// Whether no claim is under way here, by this replica, `own`, or by any other.
    #[inline(always)]
    pub fn is_settled(&self, own: ReplicaId) -> bool {
        self.highest.0.is_empty() || self.has_no_claim(own)
    }

    #[inline(never)]
    fn has_no_claim(&self, own: ReplicaId) -> bool {
        self.granted_to.is_empty() && self.known(own) <= self.own
    }

    /// The numbers that go with an append or an acceptance, while it [is settled](Incarnations::is_settled).
    #[inline(always)]
    pub fn all(&self) -> KnownRef<'_> {
        // mutant: short_path_sends_numbers
        if self.highest.0.is_empty() { KnownRef::None } else { KnownRef::Written(&self.highest) }
    }

    /// Whether a message is from its sender's latest incarnation, and brings no number that is news.
    #[inline(always)]
    pub fn learns_nothing_from(&self, message: &RaftRef) -> bool {
        match message.known {
            KnownRef::None if self.highest.0.is_empty() => message.incarnation == 0,
            known => self.has_heard_of((message.from, message.incarnation), known),
        }
    }

    #[inline(never)]
    fn has_heard_of(&self, (sender, own): (ReplicaId, u64), others: KnownRef) -> bool {
        own == self.known(sender) && others.iter().all(|(it, number)| number <= self.known(it))
    }

    /// A number for this replica, `own`, above any that it has heard of.
    pub fn next(&self, own: ReplicaId) -> u64 {
        self.known(own).max(self.own).saturating_add(1)
    }

    /// The numbers that go with a message.
    #[inline]
    pub fn to_send_with(
        &self,
        ctx: &Context,
        receiver: ReplicaId,
        body: &Body,
    ) -> Option<Box<KnownIncarnations>> {
        if self.highest.0.is_empty() { None } else { self.numbers_for(ctx, receiver, body) }
    }

    #[inline(never)]
    fn numbers_for(
        &self,
        ctx: &Context,
        receiver: ReplicaId,
        body: &Body,
    ) -> Option<Box<KnownIncarnations>> {
        // mutant: incarnation_newcomer
        let is_needed = match body {
            Body::Append { entries, .. } => {
                entries.iter().any(|entry| entry.kind == EntryKind::Membership)
            }
            // A witness must know that it has been superseded before it says how credible it is.
            Body::RecoveryRequest { .. } => {
                let number = *self.highest.0.get(&receiver)?;
                // mutant: unaware_original
                return Some(Box::new(KnownIncarnations([(receiver, number)].into())));
            }
            // A voter that was no witness must learn of a claim before it leads.
            // mutant: vote_without_numbers
            Body::VoteResponse { pre_vote: false, granted: true, .. } => true,
            // One may lead already, unknown to the claimant. Our membership may be too old to tell.
            // mutant: acceptance_without_numbers
            // mutant: lagging_witness
            Body::AppendAccepted { .. } => true,
            Body::SnapshotOffer { .. }
            | Body::RecoveryResponse { .. }
            | Body::Superseded
            | Body::Announce { .. } => true,
            _ => false,
        };
        // These have a commit index, which may tell a voter that was no witness that a joint change has ended.
        // mutant: commit_without_numbers
        let is_commit_only = !is_needed
            && matches!(
                body,
                Body::Append { .. }
                    | Body::Heartbeat { .. }
                    | Body::RequestVote { .. }
                    | Body::VoteResponse { .. }
                    | Body::SnapshotOutdated { .. }
            );
        let mut known = (is_needed || is_commit_only).then(|| Box::new(self.highest.clone()))?;
        // A witness that heard of our claim in this way would take it for another's, and refuse it.
        known.0.retain(|&replica, &mut number| replica != ctx.replica || number <= self.own);
        // So it would another's, and these messages name no grants and may go on for as long as a claim
        // does. The number below a claim still shuts out all that were shut out before. Below a second
        // claim, which alone counts, it is the first, and so shuts out the original.
        if is_commit_only
            || matches!(
                body,
                // mutant: accepted_claim
                Body::Announce { .. } | Body::Superseded | Body::AppendAccepted { .. }
            )
        {
            for claimant in self.granted_to.keys().filter(|&&claimant| claimant != receiver) {
                // mutant: announced_claim
                known.0.entry(*claimant).and_modify(|number| *number -= 1);
            }
        }
        Some(known)
    }

    /// Learns of a number. Returns whether it is the highest yet, and so must be recorded.
    pub fn raise(&mut self, ctx: &Context, replica: ReplicaId, number: u64) -> bool {
        if number <= self.known(replica) {
            return false;
        }
        if self.highest.0.len() >= MAX_KNOWN {
            let others: Vec<_> = ctx.other_members().collect();
            self.highest.0.retain(|id, _| *id == ctx.replica || others.contains(id));
            self.granted_to.retain(|id, _| self.highest.0.contains_key(id));
        }
        self.highest.0.insert(replica, number);
        self.granted_to.remove(&replica);
        true
    }

    /// Grants the number that has just been raised to the request with this nonce. Each number is
    /// granted to one request only, so two copies cannot both have it.
    pub fn grant(&mut self, ctx: &Context, asker: ReplicaId, nonce: u64) {
        self.granted_to.insert(asker, (nonce, ctx.last()));
    }

    /// Forgets a grant once its number is in use, since the claim is then over.
    #[inline]
    pub fn note_in_use(&mut self, replica: ReplicaId, number: u64) {
        if !self.granted_to.is_empty() && number == self.known(replica) {
            self.granted_to.remove(&replica);
        }
    }

    pub fn grants(&self) -> Box<[(ReplicaId, u64)]> {
        self.granted_to.iter().map(|(&asker, &(nonce, _))| (asker, nonce)).collect()
    }

    /// Where our log ended when this request was granted, if it was.
    pub fn granted_at(&self, asker: ReplicaId, nonce: u64) -> Option<Position> {
        self.granted_to.get(&asker).filter(|grant| grant.0 == nonce).map(|grant| grant.1)
    }

    pub fn begin_announcing(&mut self, ctx: &mut Context) {
        if self.own > 0 || !self.highest.0.is_empty() {
            self.announcement = ctx.rng.u64(..);
            self.uninformed = ctx.other_members().collect();
        }
    }

    /// The latest announcement, and the members that have yet to confirm it.
    pub fn pending_announcement(&mut self, ctx: &Context) -> (Body, Vec<ReplicaId>) {
        self.uninformed.retain(|&id| ctx.other_members().any(|member| member == id));
        (Body::Announce { nonce: self.announcement }, self.uninformed.clone())
    }
}
