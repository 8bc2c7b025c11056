//! The cache of each shard's leader, and the failure detector that keeps it current.
//!
//! A shard that stays silent after being asked something is *pinged*. If that goes unanswered too,
//! its leader is given up and all of its replicas are pinged until one answers. Work for it waits
//! meanwhile, so a shard without a leader gets one small message and not a flood.
//!
//! Many silent shards suggest a choked network, which leader pings would keep choked. So they
//! share the leader pings that a few would get.

mod followers;
mod route;

use std::{sync::Arc, time::Duration};

use smallvec::SmallVec;
use tallyport_model::{
    Address, ClusterId, Endpoint, GroupId, Instant, NodeId, SlotMap, coverage, protocol::ToShard,
    records::Outgoing, transport,
};

pub use self::route::Sent;
use self::{
    followers::Choice,
    route::{Epoch, Moment, Route, Trouble},
};
use crate::{
    Directory, Tuning,
    limits::{DEMAND_TTL, FEW_SILENT, LATE_ANSWER, MAX_PING_SLOWDOWN, SLOW_LEADER_TTL},
};

#[derive(Default)]
pub struct Routes {
    pub directory: Option<Arc<dyn Directory>>,
    /// Which shard owns which slots. It means nothing until there is a directory.
    pub slots: SlotMap,
    /// How much longer than usual any shard's reply is awaited, because the whole cluster is late.
    pub grace: Duration,
    /// The least by which work or a leader is given up later than usual, because this worker's replies have been late.
    pub extra_time: Duration,
    routes: Vec<Route>,
    troubles: Vec<Trouble>,
    /// The nodes that hold each shard, by the map, with the likeliest leader first.
    replicas: Vec<SmallVec<[NodeId; 3]>>,
    epoch: Epoch,
    /// The shards that owe an answer.
    watched: Vec<GroupId>,
    /// The longest that a large write has lately taken to commit on any shard, and until when that counts.
    slowest_large_commit: (Duration, Instant),
    /// From these times on, no shard is taken to be full, and none to have long turns or slow commits.
    last_full_until: Instant,
    last_slow_until: Instant,
    /// The epoch at the last [`Routes::take_change`], unless the division of the slots has changed since.
    seen: Option<Epoch>,
}

impl Routes {
    pub fn cluster(&self) -> ClusterId {
        self.directory.as_ref().expect("no task starts without a map").cluster()
    }

    pub fn set_directory(&mut self, directory: Arc<dyn Directory>) {
        self.slots = directory.slots();
        self.seen = self.seen.filter(|_| self.slots.shard_count() == self.shards());
        self.troubles.resize(self.slots.shard_count().into(), Trouble::default());
        self.routes.resize(self.slots.shard_count().into(), Route::default());
        self.replicas.resize(self.slots.shard_count().into(), Default::default());
        if self.directory.as_ref().is_none_or(|old| old.nodes() != directory.nodes()) {
            self.routes.iter_mut().for_each(|route| route.choice = Choice::Unmade);
        }
        directory.visit_replicas(&mut |shard, nodes| {
            if self.replicas.get(usize::from(shard.0)).is_some_and(|known| known[..] != *nodes) {
                self.change_replicas(shard, nodes);
            }
        });
        self.directory = Some(directory);
    }

    /// A coordinator may not use a shard for minutes, and would then wait for a leader that is long dead.
    /// So a route that is idle follows the map when that prefers another leader.
    #[inline(never)]
    fn change_replicas(&mut self, shard: GroupId, nodes: &[NodeId]) {
        let at = usize::from(shard.0);
        let old = std::mem::replace(&mut self.replicas[at], SmallVec::from_slice(nodes));
        let (route, preferred) = (&mut self.routes[at], nodes.first().copied());
        route.choice = Choice::Unmade;
        if route.leader().is_some()
            && route.leader() != preferred
            && !route.is_watched
            && route.leader() == old.first().copied()
        {
            (route.heard, route.had_majority) = (None, None);
            route.change_leader(preferred, &mut self.epoch);
        }
    }

    fn patience(&self) -> Duration {
        transport::patience(self.directory.as_ref().map_or(0, |directory| directory.nodes()))
    }

    #[inline]
    pub fn shards(&self) -> u16 {
        self.routes.len() as u16
    }

    /// Whether any message that is under way may have gone to the wrong node, since this was last asked.
    pub fn take_change(&mut self) -> bool {
        self.seen.replace(self.epoch) != Some(self.epoch)
    }

    /// The shard that owned this one's slots when there were so many shards.
    #[inline]
    pub fn ancestor(&self, shard: GroupId, shards: u16) -> GroupId {
        if shard.0 < shards { shard } else { self.ancestor_of_child(shard, shards) }
    }

    #[cold]
    fn ancestor_of_child(&self, shard: GroupId, shards: u16) -> GroupId {
        self.slots.ancestor(shard, shards)
    }

    #[inline]
    pub fn leader(&self, shard: GroupId) -> Option<NodeId> {
        self.routes.get(usize::from(shard.0))?.leader()
    }

    pub fn heard_within(&self, shard: GroupId, recently: Duration, now: Instant) -> Option<NodeId> {
        let heard = self.routes.get(usize::from(shard.0))?.heard;
        let silence = heard.map_or(Duration::MAX, |heard| now - heard.get());
        self.leader(shard).filter(|_| silence <= recently)
    }

    /// Whether its leader has been heard from at this time or later.
    #[inline]
    pub fn was_heard_since(&self, shard: GroupId, since: Instant) -> bool {
        let route = &self.routes[usize::from(shard.0)];
        route.leader().is_some() && route.heard >= Moment::of(since)
    }

    /// Whether a node that says it leads is neither the first leader nor one that was given up in error.
    pub fn is_replacement(&self, shard: GroupId, node: NodeId) -> bool {
        let at = usize::from(shard.0);
        !self.routes[at].is_untried() && self.troubles[at].suspect != Some(node)
    }

    pub fn is_idle(&self) -> bool {
        self.watched.is_empty()
    }

    /// Whether the shard has a leader. If not, it is pinged.
    #[inline]
    pub fn reach(&mut self, shard: GroupId, now: Instant, outgoing: &mut Outgoing) -> bool {
        self.want(shard, |route| route.leader().is_some(), now, outgoing)
    }

    /// The same, for a leader that was heard from within `recently`.
    #[inline]
    pub fn reach_recently_heard(
        &mut self,
        shard: GroupId,
        recently: Duration,
        now: Instant,
        outgoing: &mut Outgoing,
    ) -> bool {
        let is_recent = |heard: Moment| now <= heard.get() + recently;
        self.want(
            shard,
            |it| it.leader().is_some() && it.heard.is_some_and(is_recent),
            now,
            outgoing,
        )
    }

    /// A request needs the shard, which is pinged unless it `is_ready`. Returns whether it is.
    #[inline(always)]
    fn want(
        &mut self,
        shard: GroupId,
        is_ready: impl FnOnce(&Route) -> bool,
        now: Instant,
        outgoing: &mut Outgoing,
    ) -> bool {
        let route = &mut self.routes[usize::from(shard.0)];
        let is_ready = is_ready(route);
        route.wanted_at = now;
        if !is_ready && !route.is_pinged {
            self.leader_ping(shard, now, outgoing);
        }
        is_ready
    }

    /// Whether there is no reason to doubt that the shard has a leader. If there is, it is pinged.
    ///
    /// In a large fleet a coordinator seldom hears from any one shard, so silence alone is no reason.
    /// A shard that has never been tried is taken to be led where the map says.
    #[inline]
    pub fn reach_unless_suspected(
        &mut self,
        shard: GroupId,
        tuning: &Tuning,
        now: Instant,
        outgoing: &mut Outgoing,
    ) -> bool {
        let route = &self.routes[usize::from(shard.0)];
        let is_silent = route
            .unanswered_since
            .is_some_and(|it| now >= it.get() + tuning.ping_delay + self.grace);
        if is_silent || route.is_leaderless {
            let recently = if route.is_leaderless { Duration::ZERO } else { tuning.leader_ttl };
            return self.reach_recently_heard(shard, recently, now, outgoing);
        }
        self.presume_leader(shard);
        self.reach(shard, now, outgoing)
    }

    /// Takes a shard that has never been tried to be led where the map says.
    #[inline]
    pub fn presume_leader(&mut self, shard: GroupId) {
        let route = &self.routes[usize::from(shard.0)];
        if route.leader().is_none() && route.is_untried() {
            let preferred = self.preferred_leader(shard);
            self.routes[usize::from(shard.0)].presume(preferred);
        }
    }

    /// This node's own replica of the shard has come to follow this leader, or none. A route that is in
    /// use finds that out for itself.
    pub fn note_local_leader(&mut self, shard: GroupId, leader: Option<NodeId>) {
        let Some(route) = self.routes.get_mut(usize::from(shard.0)) else { return };
        route.is_leaderless = leader.is_none();
        if leader.is_some() && route.leader() != leader && !route.is_watched {
            (route.heard, route.had_majority) = (None, None);
            route.change_leader(leader, &mut self.epoch);
        }
    }

    /// Where to send, noting that an answer is now owed. Without a leader, it is the map's guess.
    #[inline(always)]
    pub fn address(&mut self, shard: GroupId, now: Instant) -> Option<Address> {
        let route = self.watch(shard, now);
        route.wanted_at = now;
        let node = route.leader().or_else(|| self.preferred_leader(shard))?;
        Some(Address { node, endpoint: Endpoint::Group(shard) })
    }

    /// What is kept of a message that leaves now.
    #[inline(always)]
    pub fn sent(&self, now: Instant) -> Sent {
        Sent { at: now, epoch: self.epoch }
    }

    /// Whether the shard has been asked something since it last answered.
    #[inline]
    pub fn owes_answer(&self, shard: GroupId) -> bool {
        self.routes[usize::from(shard.0)].unanswered_since.is_some()
    }

    /// Whether any call may be waiting to hear from the shard.
    #[inline(always)]
    pub fn is_awaited(&mut self, shard: GroupId) -> &mut bool {
        &mut self.routes[usize::from(shard.0)].is_awaited
    }

    /// The place that the shard's batch last had in a wave.
    #[inline(always)]
    pub fn batch(&mut self, shard: GroupId) -> &mut u16 {
        &mut self.routes[usize::from(shard.0)].batch
    }

    /// Where to send what will get no answer.
    #[inline]
    pub fn guess(&self, shard: GroupId) -> Option<Address> {
        let node = self.leader(shard).or_else(|| self.preferred_leader(shard))?;
        Some(Address { node, endpoint: Endpoint::Group(shard) })
    }

    /// Whether the message went to a node that is no longer thought to lead.
    #[inline]
    pub fn leader_changed_since(&self, shard: GroupId, sent: Sent) -> bool {
        self.routes[usize::from(shard.0)].has_changed_since(sent)
    }

    /// Whether the message has waited longer than this shard's leader should need.
    #[inline(never)]
    pub fn is_overdue(&self, shard: GroupId, sent: Sent, timeout: Duration, now: Instant) -> bool {
        let usual = self.troubles[usize::from(shard.0)].scaled_timeout(timeout, now);
        now - sent.at >= (usual + self.grace).max(timeout + self.extra_time)
    }

    /// When it was first and last pinged, if it has not answered since.
    #[inline]
    fn pinged(&self, shard: GroupId) -> Option<(Instant, Instant)> {
        let at = usize::from(shard.0);
        self.routes[at].is_pinged.then(|| self.troubles[at].pinged)
    }

    /// How long the shard has been pinged in vain.
    #[inline]
    pub fn silence(&self, shard: GroupId, now: Instant) -> Duration {
        self.pinged(shard).map_or(Duration::ZERO, |(first, _)| now - first)
    }

    /// Whether that is at least so long.
    #[inline]
    pub fn is_silent_for(&self, shard: GroupId, time: Duration, now: Instant) -> bool {
        self.pinged(shard).is_some_and(|(first, _)| now >= first + time)
    }

    #[inline]
    pub fn may_any_be_slow(&self, now: Instant) -> bool {
        now < self.last_slow_until
    }

    /// Whether it may have long turns, or a commit that has lately taken longer than is `bearable`.
    #[inline]
    pub fn may_be_slow(&self, shard: GroupId, bearable: Duration, now: Instant) -> bool {
        let at = usize::from(shard.0);
        self.routes[at].may_have_been_slow && {
            let Trouble { long_turns_until, slowest_commit: (time, until), .. } = self.troubles[at];
            now < long_turns_until || now < until && time > bearable
        }
    }

    /// Whether its leader keeps answering late.
    pub fn has_long_turns(&self, shard: GroupId, now: Instant) -> bool {
        now < self.troubles[usize::from(shard.0)].long_turns_until
    }

    /// How late its leader's answers are, if it keeps answering late.
    pub fn lasting_lateness(&self, shard: GroupId, now: Instant) -> Duration {
        self.troubles[usize::from(shard.0)].lateness * u32::from(self.has_long_turns(shard, now))
    }

    /// A commit has taken this long so far.
    pub fn note_commit_time(&mut self, shard: GroupId, time: Duration, now: Instant) {
        if time >= self.slowest_commit(shard, now) {
            self.troubles[usize::from(shard.0)].slowest_commit = (time, now + SLOW_LEADER_TTL);
            self.last_slow_until = now + SLOW_LEADER_TTL;
            self.routes[usize::from(shard.0)].may_have_been_slow = true;
        }
    }

    /// The longest that one of its commits has lately taken.
    pub fn slowest_commit(&self, shard: GroupId, now: Instant) -> Duration {
        let (time, until) = self.troubles[usize::from(shard.0)].slowest_commit;
        if now < until { time } else { Duration::ZERO }
    }

    /// A large write has been committed after this long.
    pub fn note_large_commit(&mut self, time: Duration, now: Instant) {
        if time >= self.slowest_large_commit(now) {
            self.slowest_large_commit = (time, now + SLOW_LEADER_TTL);
        }
    }

    pub fn slowest_large_commit(&self, now: Instant) -> Duration {
        let (time, until) = self.slowest_large_commit;
        if now < until { time } else { Duration::ZERO }
    }

    /// Any reply shows that its sender led a moment ago.
    #[inline]
    pub fn heard(&mut self, shard: GroupId, node: NodeId, now: Instant) {
        let route = &mut self.routes[usize::from(shard.0)];
        if route.is_pinged {
            return self.heard_after_ping(shard, node, false, now);
        }
        if route.leader() == Some(node) {
            route.note_heard(now);
        }
    }

    /// Only the answer to a leader ping may change the route.
    #[inline(never)]
    pub fn heard_after_ping(
        &mut self,
        shard: GroupId,
        node: NodeId,
        leader_ping_answered: bool,
        now: Instant,
    ) {
        let silence = self.silence(shard, now);
        let at = usize::from(shard.0);
        let (route, trouble) = (&mut self.routes[at], &mut self.troubles[at]);
        if silence >= LATE_ANSWER && route.leader().or(trouble.suspect) == Some(node) {
            // One late answer may be the end of a stall, after which the leader is as quick as ever.
            let earlier = std::mem::replace(&mut trouble.lateness, silence);
            if trouble.answered_late.replace(now).is_some_and(|last| now - last < SLOW_LEADER_TTL) {
                trouble.lateness = (earlier + silence) / 2;
                trouble.long_turns_until = now + SLOW_LEADER_TTL;
                (self.last_slow_until, route.may_have_been_slow) = (trouble.long_turns_until, true);
            }
        }
        if leader_ping_answered && route.leader() != Some(node) {
            if trouble.suspect.take() == Some(node) {
                trouble.slow_until = now + SLOW_LEADER_TTL;
            } else {
                trouble.slowest_commit = Default::default();
            }
            route.change_leader(Some(node), &mut self.epoch);
        }
        if route.leader() == Some(node) {
            route.note_heard(now);
        }
    }

    #[inline]
    pub fn note_majority(&mut self, shard: GroupId, now: Instant) {
        self.routes[usize::from(shard.0)].had_majority = Moment::of(now);
    }

    /// Whether the shard has shown, at `since` or later, that it has a majority. If not, it is pinged.
    #[inline]
    pub fn confirm_majority(
        &mut self,
        shard: GroupId,
        since: Instant,
        now: Instant,
        outgoing: &mut Outgoing,
    ) -> bool {
        self.want(shard, |route| route.had_majority >= Moment::of(since), now, outgoing)
    }

    pub fn set_full(&mut self, shard: GroupId, until: Instant) {
        self.troubles[usize::from(shard.0)].full_until = until;
        self.last_full_until = self.last_full_until.max(until);
    }

    #[inline]
    pub fn may_any_be_full(&self, now: Instant) -> bool {
        now < self.last_full_until
    }

    pub fn is_full(&self, shard: GroupId, now: Instant) -> bool {
        now < self.troubles[usize::from(shard.0)].full_until
    }

    /// Takes a node's word that it does not lead, and its hint. Returns whether it was thought to.
    pub fn not_leading(
        &mut self,
        shard: GroupId,
        node: NodeId,
        hint: Option<NodeId>,
        now: Instant,
        outgoing: &mut Outgoing,
    ) -> bool {
        let was_leader = self.leader(shard) == Some(node);
        if was_leader || self.routes[usize::from(shard.0)].is_untried() {
            self.routes[usize::from(shard.0)].change_leader(None, &mut self.epoch);
            self.leader_ping(shard, now, outgoing);
        }
        // With the map's group down, the leader may be a node that the cached map does not list.
        let (replicas, lost) = (self.replicas(shard), self.leader(shard).is_none());
        let asked_by_us = was_leader || replicas.contains(&node);
        if let Some(hint) = hint.filter(|it| lost && asked_by_us && !replicas.contains(it)) {
            leader_ping(shard, hint, outgoing);
        }
        was_leader
    }

    /// Pings the shards that owe an answer, and gives up the leaders that have ignored their pings.
    pub fn sweep(&mut self, now: Instant, tuning: &Tuning, outgoing: &mut Outgoing) {
        let silent =
            self.watched.iter().filter(|&&it| self.is_silent_for(it, tuning.sweep_interval, now));
        let silent = silent.count();
        let slowdown = silent.div_ceil(FEW_SILENT).clamp(1, MAX_PING_SLOWDOWN) as u32;
        // Hundreds of coordinators may be pinging the same few nodes. So each repeats its pings only once
        // in a period, and all together, so that they share packets.
        let longest = 2 * self.patience();
        let period = longest * silent.min(FEW_SILENT) as u32 / FEW_SILENT as u32;
        let period_began = Instant(now.0 - now.0 % (period.as_nanos() as u64).max(1));
        // Many silent leaders are more likely late than dead, so each is also doubted later.
        let grace = self.grace + period / 4;
        let ping_delay = tuning.ping_delay + grace;
        let mut watched = std::mem::take(&mut self.watched);
        watched.retain(|&shard| {
            let (at, pinged) = (usize::from(shard.0), self.pinged(shard));
            let route = &mut self.routes[at];
            let Some(unanswered_since) =
                route.unanswered_since.filter(|_| now < route.wanted_at + DEMAND_TTL)
            else {
                (route.unanswered_since, route.is_pinged, route.is_watched) = (None, false, false);
                return false;
            };
            let due = match pinged {
                None => now >= unanswered_since.get() + ping_delay,
                Some((first, _))
                    if route.leader().is_some()
                        && now - first
                            >= self.troubles[at].scaled_timeout(tuning.leader_timeout, now)
                                + grace.max(self.extra_time) =>
                {
                    coverage::reached("a silent leader is given up");
                    self.troubles[at].suspect = route.leader();
                    route.change_leader(None, &mut self.epoch);
                    true
                }
                // Pings are frequent while a leader transfer may be ending or a request is about to
                // be refused, and rare during an election.
                Some((first, last)) => {
                    let about_to_refuse =
                        now - first >= tuning.outage_timeout() && route.wanted_at > last;
                    let is_urgent = route.leader().is_none()
                        && !route.is_untried()
                        && slowdown == 1
                        && self.grace.is_zero()
                        && (now - first < tuning.ping_delay || about_to_refuse);
                    // Among hundreds of nodes the pauses also double, during a transfer and once no
                    // request is waiting.
                    let has_paused = |since| now - last >= (last - since).min(longest);
                    if is_urgent {
                        now - last >= tuning.sweep_interval
                            && (about_to_refuse || has_paused(first))
                    } else {
                        now - last >= tuning.ping_delay * slowdown + self.grace / 2
                            && has_paused(route.wanted_at)
                            && last < period_began
                    }
                }
            };
            if due {
                self.leader_ping(shard, now, outgoing);
            }
            true
        });
        self.watched = watched;
    }

    #[inline(never)]
    fn leader_ping(&mut self, shard: GroupId, now: Instant, outgoing: &mut Outgoing) {
        let first = self.pinged(shard).map_or(now, |(first, _)| first);
        self.troubles[usize::from(shard.0)].pinged = (first, now);
        let route = &mut self.routes[usize::from(shard.0)];
        // The map's guess is nearly always right, and every other node asked may cost a connection.
        let most = if route.is_untried() && !route.is_pinged { 1 } else { usize::MAX };
        route.is_pinged = true;
        match route.leader() {
            Some(leader) => leader_ping(shard, leader, outgoing),
            None => {
                let nodes = self.replicas(shard).iter().copied().take(most);
                nodes.for_each(|node| leader_ping(shard, node, outgoing));
            }
        }
        self.watch(shard, now);
    }

    #[inline(always)]
    fn watch(&mut self, shard: GroupId, now: Instant) -> &mut Route {
        let route = &mut self.routes[usize::from(shard.0)];
        route.unanswered_since = route.unanswered_since.or(Moment::of(now));
        if !std::mem::replace(&mut route.is_watched, true) {
            self.watched.push(shard);
        }
        route
    }

    #[cold]
    fn preferred_leader(&self, shard: GroupId) -> Option<NodeId> {
        self.replicas(shard).first().copied()
    }

    pub fn replicas(&self, shard: GroupId) -> &[NodeId] {
        self.replicas.get(usize::from(shard.0)).map_or(&[], |nodes| nodes)
    }
}

fn leader_ping(shard: GroupId, node: NodeId, outgoing: &mut Outgoing) {
    outgoing.push(Address { node, endpoint: Endpoint::Group(shard) }, &ToShard::LeaderPing);
}
