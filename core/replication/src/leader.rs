//! What only a leader does: proposals, heartbeats, and proving that it still leads.
//!
//! A round is confirmed once a majority has said, after the round began, that it knows of no later
//! term. That rests on no clock, so it holds through pauses and hand-overs alike.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{Progress, StateRole, eraftpb};
use tallyport_model::{
    Instant, ReplicaId,
    disk::Membership,
    event::Event,
    probe,
    protocol::Voucher,
    replication::{Body, Health, Message},
};

use crate::{Effect, Group, flow_control::LargeAppends, membership, snapshot::Outgoing};

/// A follower that has let this many heartbeats go by no longer counts as answering.
const MISSED_BEATS: u32 = 3;

/// Lasts for one term.
pub(crate) struct Leadership {
    pub term: u64,
    /// The entry that opened the term.
    first_index: u64,
    /// Whether [`Effect::Elected`] has been said.
    pub elected: bool,
    /// Those that last confirmed a round come first.
    pub peers: Vec<Peer>,
    committed_at_beat: u64,
    /// For how many heartbeats in a row there have been entries to commit, and none has been.
    pub beats_without_commit: u32,
    last_index_at_beat: u64,
    /// The joint membership that has just been left, until a majority has saved that it has.
    pub left_joint: Option<Membership>,

    proposals: u64,
    /// The indexes of the latest proposals, back to the oldest not yet stored.
    unstored: VecDeque<u64>,
    proposals_committed: u64,

    rounds: u64,
    rounds_confirmed: u64,
    /// When to ask everyone about the rounds that are still open.
    pub widen_round_at: Option<Instant>,
    /// Who is to be given the lead once it is ready, and since when.
    pub heir: Option<(ReplicaId, Instant)>,
    pub is_transfer_due: bool,
}

/// What a leader knows of another member, beyond what raft-rs does.
pub(crate) struct Peer {
    pub id: ReplicaId,
    pub health: Health,
    pub heard_at: Instant,
    pub answers: bool,
    /// It answers, and has all that was committed a heartbeat ago.
    pub caught_up: bool,
    /// When it was last seen not to be both caught up and fit.
    pub unfit_at: Instant,
    /// When its log or its snapshot last grew, and how long its log was then.
    pub progressed_at: Instant,
    matched: u64,
    /// The fewest entries that it has lacked since it came back or took a snapshot, and when.
    pub least_lag: (u64, Instant),
    pub large_appends: LargeAppends,
    round: u64,
    pub snapshot: Option<Outgoing>,
}

impl Leadership {
    pub fn peer(&self, id: ReplicaId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.id == id)
    }

    fn proposals_stored(&self) -> u64 {
        self.proposals - self.unstored.len() as u64
    }
}

impl Group {
    pub(crate) fn peers(&self) -> impl Iterator<Item = (&Peer, &Progress)> {
        let peers = self.lead.iter().flat_map(|lead| &lead.peers);
        peers.filter_map(|peer| Some((peer, self.raft.prs().get(peer.id.0)?)))
    }

    pub(crate) fn peer_mut(&mut self, id: ReplicaId) -> Option<&mut Peer> {
        self.lead.as_mut()?.peers.iter_mut().find(|peer| peer.id == id)
    }

    /// Follows raft-rs into and out of leadership, and passes on what it has committed.
    pub(crate) fn observe_raft(&mut self) {
        let term = (self.raft.state == StateRole::Leader).then_some(self.raft.term);
        if let Some(ended) = self.lead.take_if(|lead| Some(lead.term) != term) {
            ended.peers.into_iter().for_each(|peer| self.close_snapshot(peer.snapshot));
            self.effects.extend(ended.elected.then_some(Effect::Deposed));
            let event = Event::SteppedDown { group: self.group, term: ended.term };
            self.effects.push(Effect::Event(event));
        }
        let committed = self.committed();
        match (&mut self.lead, term) {
            (Some(lead), _) => {
                let open = lead.unstored.iter().rev().take_while(|&&index| index > committed);
                let count = lead.proposals - open.count() as u64;
                if count > lead.proposals_committed {
                    lead.proposals_committed = count;
                    self.effects.push(Effect::Committed(count));
                }
            }
            (None, Some(term)) => {
                self.effects.push(Effect::Event(Event::Elected { group: self.group, term }));
                let first_index = self.raft.raft_log.last_index();
                self.lead = Some(Leadership {
                    term,
                    first_index,
                    elected: false,
                    peers: Vec::new(),
                    committed_at_beat: first_index,
                    beats_without_commit: 0,
                    last_index_at_beat: first_index,
                    left_joint: None,
                    proposals: 0,
                    unstored: VecDeque::new(),
                    proposals_committed: 0,
                    rounds: 0,
                    rounds_confirmed: 0,
                    widen_round_at: None,
                    heir: None,
                    is_transfer_due: false,
                });
                self.track_members();
            }
            (None, None) => {}
        }
    }

    /// Keeps one [`Peer`] for each other member.
    pub(crate) fn track_members(&mut self) {
        let members: Vec<_> = membership::others(&self.membership, self.replica).collect();
        let Some(lead) = &mut self.lead else { return };
        let gone: Vec<_> = lead.peers.extract_if(.., |peer| !members.contains(&peer.id)).collect();
        for id in members {
            if lead.peer(id).is_none() {
                // raft-rs keeps a window that an earlier leadership had narrowed.
                self.raft.adjust_max_inflight_msgs(id.0, self.tuning.appends_in_flight);
                lead.peers.push(Peer {
                    id,
                    health: Health::Busy,
                    heard_at: self.age,
                    answers: false,
                    caught_up: false,
                    unfit_at: self.age,
                    progressed_at: self.age,
                    least_lag: (u64::MAX, self.age),
                    matched: 0,
                    large_appends: LargeAppends::default(),
                    round: 0,
                    snapshot: None,
                });
            }
        }
        gone.into_iter().for_each(|peer| self.close_snapshot(peer.snapshot));
    }

    pub(crate) fn announce_stored(&mut self) {
        let Some(lead) = &mut self.lead else { return };
        let stored = self.applier.stored;
        if !lead.elected && stored >= lead.first_index {
            lead.elected = true;
            self.applier.rehearsal = None;
            self.effects.push(Effect::Elected);
        }
        let newly_stored = lead.unstored.partition_point(|&index| index <= stored);
        if newly_stored > 0 {
            lead.unstored.drain(..newly_stored);
            self.effects.push(Effect::Stored(lead.proposals_stored()));
        }
    }

    pub fn can_propose(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| {
            let in_flight = lead.proposals - lead.proposals_committed;
            lead.elected
                && in_flight < self.tuning.proposals_in_flight as u64
                && self.raft.lead_transferee.is_none()
                && self.is_keeping_up()
        })
    }

    /// Appends one [`Changes`](tallyport_model::rows::Changes) to the log.
    ///
    /// # Panics
    /// Unless [`can_propose`](Group::can_propose).
    pub fn propose(&mut self, changes: Bytes) {
        assert!(self.can_propose());
        let index = self.append(eraftpb::Entry { data: changes, ..Default::default() });
        let lead = self.lead.as_mut().expect("only a leader can propose");
        lead.proposals += 1;
        lead.unstored.push_back(index);
        self.flush();
    }

    pub(crate) fn append(&mut self, entry: eraftpb::Entry) -> u64 {
        assert!(self.raft.append_entry(&mut [entry]), "raft-rs is given no limit of its own");
        self.raft.bcast_append();
        self.raft.raft_log.last_index()
    }

    pub fn can_confirm(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| {
            lead.elected && lead.rounds - lead.rounds_confirmed < self.tuning.rounds_in_flight
        })
    }

    /// Starts a round that proves this replica still leads. At first it asks just a majority: the
    /// followers that answered last time.
    ///
    /// # Panics
    /// Unless elected.
    pub fn confirm(&mut self, now: Instant) {
        let lead = self.lead.as_mut().filter(|lead| lead.elected).expect("only a leader confirms");
        lead.rounds += 1;
        lead.widen_round_at.get_or_insert(now + self.tuning.confirm_patience);
        let is_enough = |&count: &usize| {
            let is_asked = |id| lead.peers[..count].iter().any(|peer| peer.id == id);
            membership::is_quorum(&self.membership, |id| id == self.replica || is_asked(id))
        };
        let count = (0..lead.peers.len()).find(is_enough).unwrap_or(lead.peers.len());
        self.ask_about_round(count);
        self.count_rounds();
    }

    /// What this replica would say to a round that began now.
    pub fn voucher(&self) -> Option<Voucher> {
        let (replica, incarnation) = (self.replica, self.incarnations.own);
        let voucher = Voucher { replica, incarnation, term: self.raft.term };
        (!self.is_silent() && !self.is_blank() && self.leader().is_some()).then_some(voucher)
    }

    /// Whether this proves that no other replica had been elected when the voucher was given.
    pub fn is_confirmed_by(&self, voucher: Voucher) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.elected && lead.term == voucher.term)
            && voucher.incarnation >= self.incarnations.known(voucher.replica)
            && membership::is_quorum(&self.membership, |id| {
                id == self.replica || id == voucher.replica
            })
    }

    pub(crate) fn widen_round_if_due(&mut self, now: Instant) {
        let Some(lead) = &mut self.lead else { return };
        if lead.widen_round_at.is_some_and(|due| due <= now) {
            probe::reached("replication: round put to everyone");
            lead.widen_round_at = Some(now + self.tuning.confirm_patience.max(self.tuning.tick));
            self.ask_about_round(usize::MAX);
            // The voters may have changed to ones that have already answered.
            self.count_rounds();
        }
    }

    fn ask_about_round(&mut self, peers: usize) {
        for place in 0..peers {
            let Some(lead) = &self.lead else { return };
            let Some(peer) = lead.peers.get(place) else { return };
            self.send(peer.id, Body::Confirm { round: lead.rounds });
        }
    }

    pub(crate) fn round_answered(&mut self, from: ReplicaId, term: u64, round: u64) {
        let Some(lead) = self.lead.as_mut().filter(|lead| lead.term == term) else { return };
        let Some(place) = lead.peers.iter().position(|peer| peer.id == from) else { return };
        if (lead.rounds_confirmed + 1..=lead.rounds).contains(&round) {
            lead.peers[place].round = lead.peers[place].round.max(round);
            // A slow node may answer one round quickly, but must not be relied on for the next.
            if !self.slow.hold(from) {
                lead.peers[..=place].rotate_right(1);
            }
            self.count_rounds();
        }
    }

    fn count_rounds(&mut self) {
        let Some(lead) = &mut self.lead else { return };
        let is_confirmed = |&round: &u64| {
            let agrees = |id| lead.peer(id).is_some_and(|peer| peer.round >= round);
            membership::is_quorum(&self.membership, |id| id == self.replica || agrees(id))
        };
        if let Some(round) = (lead.rounds_confirmed + 1..=lead.rounds).rfind(is_confirmed) {
            lead.rounds_confirmed = round;
            lead.widen_round_at = lead.widen_round_at.filter(|_| round < lead.rounds);
            self.effects.push(Effect::Confirmed(round));
        }
    }

    /// Notes that a follower hears us and that we hear it.
    pub(crate) fn note_answer(&mut self, message: &Message) {
        let is_answer = matches!(
            message.body,
            Body::Accepted { .. }
                | Body::Rejected { .. }
                | Body::Alive
                | Body::Confirmed { .. }
                | Body::Pull { .. }
        );
        let (age, term) = (self.age, self.raft.term);
        if let Some(peer) =
            self.peer_mut(message.from).filter(|_| is_answer && message.term == term)
        {
            (peer.health, peer.heard_at, peer.answers) = (message.health, age, true);
        }
    }

    pub(crate) fn tick_leadership(&mut self, now: Instant) {
        if self.lead.is_none() {
            return;
        }
        // Going by the clock makes all of a node's groups beat together, and so share packets.
        let tick = now.0 / self.tuning.tick.as_nanos() as u64;
        let beat = tick / self.tuning.heartbeat_ticks as u64;
        if std::mem::replace(&mut self.last_beat, beat) != beat {
            self.beat();
            self.tend_snapshots();
        }
        self.move_toward_target();
        self.hand_over_if_due();
    }

    /// Takes stock of each follower, and sends a heartbeat unless appends have done its work.
    fn beat(&mut self) {
        let Some(lead) = &mut self.lead else { return };
        let patience = self.tuning.tick * self.tuning.heartbeat_ticks as u32 * MISSED_BEATS;
        let committed = self.raft.raft_log.committed;
        let mut quiet = Vec::new();
        for peer in &mut lead.peers {
            let Some(progress) = self.raft.prs().get(peer.id.0) else { continue };
            let matched = progress.matched;
            if matched > peer.matched {
                (peer.matched, peer.progressed_at) = (matched, self.age);
            }
            peer.answers &= self.age - peer.heard_at <= patience;
            peer.caught_up =
                peer.answers && peer.health != Health::Empty && matched >= lead.committed_at_beat;
            if !peer.caught_up || peer.health != Health::Fit {
                peer.unfit_at = self.age;
            }
            // On a slow link, only accepting a new entry proves that it has heard from us lately.
            if matched <= lead.last_index_at_beat {
                quiet.push((peer.id, matched.min(committed)));
            }
        }
        let is_waiting =
            committed <= lead.committed_at_beat && committed < self.raft.raft_log.last_index();
        lead.beats_without_commit = if is_waiting { lead.beats_without_commit + 1 } else { 0 };
        lead.committed_at_beat = committed.max(lead.first_index);
        lead.last_index_at_beat = self.raft.raft_log.last_index();
        for (id, commit) in quiet {
            self.send(id, Body::Heartbeat { commit: self.position(commit) });
        }
    }
}
