//! Whether this node is slow, according to the neighbours that watch it, or to its own waits.

use std::{collections::BTreeMap, time::Duration};

use tallyport_model::{
    Instant, NodeId, coverage,
    event::Event,
    health::{Cause, Slowness},
    transport::TokenBucket,
};

use crate::limits::{
    slow_nodes::MESSAGE_TTL,
    slow_state::{
        EARLY_ENDS, FIRST_HOLD_DOWN, LONGEST_HOLD_DOWN, RELAPSE_INTERVAL, STARVED_PERIODS,
    },
};

pub struct SlowState {
    /// The latest from each neighbour, and when it came.
    suspicion_reports: BTreeMap<NodeId, (Option<Slowness>, Instant)>,
    slow: Option<Episode>,
    /// The last episode that has ended, and when it did.
    recovered: Option<(Episode, Instant)>,
    early_ends: TokenBucket,
    /// In how many periods running the node has found itself starved, and by how much.
    starvation: Option<(usize, Slowness)>,
}

impl Default for SlowState {
    fn default() -> SlowState {
        let (suspicion_reports, slow, recovered) = Default::default();
        SlowState { suspicion_reports, slow, recovered, early_ends: EARLY_ENDS, starvation: None }
    }
}

#[derive(Clone, Copy)]
struct Episode {
    slowness: Slowness,
    began: Instant,
    /// When enough neighbours last suspected this node.
    suspected: Instant,
    hold_down: Duration,
}

impl SlowState {
    pub fn slowness(&self) -> Option<Slowness> {
        self.slow.map(|episode| episode.slowness)
    }

    pub fn record_report(&mut self, from: NodeId, suspicion: Option<Slowness>, now: Instant) {
        self.suspicion_reports.insert(from, (suspicion, now));
    }

    /// Takes what the node has found of itself in a period.
    pub fn record_starvation(&mut self, finding: Option<Slowness>) {
        let periods = self.starvation.map_or(0, |(periods, _)| periods);
        self.starvation = finding.map(|it| (periods + 1, it));
    }

    /// Whether it may end its hold-down now, for the sake of a neighbour that is slow.
    pub fn can_make_way(&self, now: Instant) -> bool {
        self.slow.is_some()
            && self.early_ends.ready_at() <= now
            && self.shared_suspicion().is_none()
    }

    /// Returns the event if the node has become slow, or has recovered. A hold-down ends early if
    /// the node `is_needed`.
    pub fn update(&mut self, is_needed: bool, now: Instant) -> Option<Event> {
        self.suspicion_reports.retain(|_, (_, heard)| now - *heard < MESSAGE_TTL);
        match (self.shared_suspicion(), &mut self.slow) {
            (Some(slowness), Some(episode)) => {
                (episode.slowness, episode.suspected) = (slowness, now);
                None
            }
            (Some(slowness), None) => {
                coverage::reached("placement: a node is found slow");
                let hold_down = self.hold_down(slowness.cause, now);
                self.slow = Some(Episode { slowness, began: now, suspected: now, hold_down });
                Some(Event::NodeSlow { slowness })
            }
            (None, slow) => {
                let episode = slow.take_if(|it| is_needed || now - it.suspected >= it.hold_down)?;
                self.recovered = Some((episode, now));
                if is_needed {
                    self.early_ends.reserve(now);
                }
                Some(Event::NodeRecovered { lasted: now - episode.began })
            }
        }
    }

    /// It takes half of the neighbours, since a link may be choked only towards the busiest of them.
    /// One neighbour's word is never enough, because the fault may be its own or its link's.
    /// Two are enough about a disk, since the node measured that itself, and neighbours that write
    /// less have nothing to compare it with.
    fn shared_suspicion(&self) -> Option<Slowness> {
        let suspicions = self.suspicion_reports.values().filter_map(|(suspicion, _)| *suspicion);
        let count = suspicions.clone().count();
        let is_widespread = 2 * count >= self.suspicion_reports.len();
        let mut counted = suspicions.filter(|it| is_widespread || it.cause == Cause::Disk);
        // mutant: one_suspicion
        let shared = counted.next().filter(|_| counted.next().is_some());
        // mutant: starved_node_hands_over
        shared.or(self.starvation.filter(|it| it.0 >= STARVED_PERIODS).map(|it| it.1))
    }

    fn hold_down(&self, cause: Cause, now: Instant) -> Duration {
        let is_alike = |other: Cause| other == cause || other.is_network() && cause.is_network();
        match self.recovered {
            Some((last, ended))
                if now - ended < RELAPSE_INTERVAL && is_alike(last.slowness.cause) =>
            {
                // mutant: hold_down_doubles
                (last.hold_down * 2).min(LONGEST_HOLD_DOWN)
            }
            _ => FIRST_HOLD_DOWN,
        }
    }
}
