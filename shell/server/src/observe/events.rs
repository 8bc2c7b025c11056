//! Writes the core's events to the log, and keeps the latest for the console.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};
use tallyport_model::{NodeId, event::Event, placement::ShardMap};

/// The kept events travel in every answer to `status`, so they must be few.
const MAX_PER_KIND: usize = 8;
const EVENT_TTL: Duration = Duration::from_secs(3600);

/// An event, and when it happened by its node's wall clock.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordedEvent {
    pub unix_ms: u64,
    pub event: Event,
}

/// The latest few events of each kind.
#[derive(Default)]
pub struct EventLog {
    /// Gives the names of nodes.
    map: Mutex<Option<Arc<ShardMap>>>,
    /// The oldest first.
    recent: Mutex<VecDeque<RecordedEvent>>,
}

impl EventLog {
    pub fn set_map(&self, map: Arc<ShardMap>) {
        *lock(&self.map) = Some(map);
    }

    /// Logs an event and keeps it. A worker must not call this, since writing the log may block.
    pub fn record(&self, event: Event) {
        let map = lock(&self.map).clone();
        let name = |node: NodeId| match map.as_ref().and_then(|map| map.profile(node)) {
            Some(profile) => profile.client.clone(),
            None => format!("{node:?}"),
        };
        let (kind, text) = (event.kind(), event.describe(name));
        if event.is_warning() {
            tracing::warn!(event = kind.name(), "{text}");
        } else {
            tracing::info!(event = kind.name(), "{text}");
        }

        let mut recent = lock(&self.recent);
        let is_alike = |kept: &RecordedEvent| kept.event.kind() == kind;
        if recent.iter().filter(|kept| is_alike(kept)).count() == MAX_PER_KIND {
            let oldest = recent.iter().position(is_alike).expect("some were counted");
            recent.remove(oldest);
        }
        recent.push_back(RecordedEvent { unix_ms: unix_ms(), event });
    }

    /// The latest events of each kind, the oldest first.
    pub fn recent(&self) -> Vec<RecordedEvent> {
        let cutoff = unix_ms().saturating_sub(EVENT_TTL.as_millis() as u64);
        let mut recent = lock(&self.recent);
        recent.retain(|kept| kept.unix_ms >= cutoff);
        recent.iter().cloned().collect()
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the node")
}

#[cfg(test)]
mod tests {
    use tallyport_model::GroupId;

    use super::*;

    #[test]
    fn many_elections_do_not_push_out_an_event_of_another_kind() {
        let log = EventLog::default();
        log.record(Event::hot_key(b"stock", 70));
        (1..=100).for_each(|term| log.record(Event::Elected { group: GroupId(0), term }));
        let kept: Vec<_> = log.recent().into_iter().map(|kept| kept.event).collect();
        assert_eq!(kept.len(), 1 + MAX_PER_KIND);
        assert_eq!(kept[0], Event::hot_key(b"stock", 70));
        assert_eq!(kept.last(), Some(&Event::Elected { group: GroupId(0), term: 100 }));
    }
}
