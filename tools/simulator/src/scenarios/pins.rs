//! A client's snapshot is not lost to a change of leader that could have waited.

use tallyport_model::{
    GroupId,
    control::Pin,
    key_scan::Scope,
    request::{Answer, Request},
};

use super::cluster;
use crate::{rng::seconds, run::Run};

const SHARD: GroupId = GroupId(1);

/// A snapshot that was pinned just before the node that should lead `SHARD` came back.
struct Audit {
    run: Run,
    pin: Pin,
    coordinator: usize,
    returned: usize,
}

impl Audit {
    fn begin() -> Audit {
        let mut run = cluster(3);
        run.pass(seconds(20)).unwrap();
        let returned = run.cluster.leaders()[&SHARD].0;
        let coordinator = (returned + 1) % 3;
        run.cluster.crash(returned);
        run.pass(seconds(5)).unwrap();
        let answer = run.call(coordinator, Request::Pin).unwrap();
        let Some(Answer::Pinned(pin)) = answer else { panic!("{answer:?}") };
        run.keep_pins();
        run.cluster.start(returned);
        Audit { run, pin, coordinator, returned }
    }

    fn is_lost(&mut self) -> bool {
        let count = Request::KeyScanPinned(self.pin, Scope::Count);
        match self.run.call(self.coordinator, count).unwrap() {
            Some(Answer::KeyScan(_)) => false,
            Some(Answer::SnapshotLost) => true,
            other => panic!("{other:?}"),
        }
    }

    fn has_moved_a_leader(&self) -> bool {
        let leaders = self.run.cluster.leaders();
        leaders.range(..GroupId::MAP).any(|(_, (machine, _))| *machine == self.returned)
    }
}

#[test]
fn balancing_waits_for_a_snapshot_but_only_for_half_a_minute() {
    let mut audit = Audit::begin();
    audit.run.pass(seconds(29)).unwrap();
    assert!(!audit.is_lost() && !audit.has_moved_a_leader());
    audit.run.pass(seconds(11)).unwrap();
    assert!(audit.is_lost() && audit.has_moved_a_leader());
}

/// An expected failure: journal/bugs/cluster/late-snapshot-lost.md says why.
#[test]
#[should_panic(expected = "the short snapshot is lost")]
fn a_short_snapshot_is_not_lost_although_balancing_has_long_waited_for_another() {
    let mut audit = Audit::begin();
    audit.run.pass(seconds(29)).unwrap();
    let answer = audit.run.call(audit.coordinator, Request::Pin).unwrap();
    let Some(Answer::Pinned(pin)) = answer else { panic!("{answer:?}") };
    audit.pin = pin;
    audit.run.keep_pins();
    assert!(!audit.is_lost());
    audit.run.pass(seconds(11)).unwrap();
    assert!(!audit.is_lost(), "the short snapshot is lost");
}
