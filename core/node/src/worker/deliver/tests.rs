//! What is still heeded of a frame from a node that is just like this one.

use std::time::Duration;

use tallyport_model::{
    Instant, NodeId, Timestamp,
    disk::Recovered,
    frame::{OpenFrame, Route, Stamp, WorkerId},
    protocol::ToShard,
    users::EDITION_GRACE,
};

use super::*;
use crate::{Config, Input};

const WALL: Timestamp = Timestamp(1 << 60);

fn worker() -> Worker {
    let config = Config {
        node: NodeId(1),
        identity: Default::default(),
        index: 1,
        workers: 2,
        seed: 1,
        wall: WALL,
        memory: 1 << 20,
        echo_local: false,
        tuning: Default::default(),
    };
    Worker::new(config, &Recovered::default(), Instant(0)).expect("an empty disk is readable")
}

/// Delivers a request under this stamp, and says whether it was dropped.
fn is_dropped(worker: &mut Worker, stamp: Stamp) -> bool {
    let [from, to] = [2, 1].map(|node| WorkerId { node: NodeId(node), index: 1, of: 2 });
    let mut frame = OpenFrame::new(Route { from, to }, Vec::new());
    let scope = tallyport_model::key_scan::Scope::Count;
    let request = ToShard::KeyScan { request_id: Default::default(), scope };
    frame.push(Endpoint::Coordinator(1), Endpoint::Group(GroupId(1)), &request);
    let before = worker.ctx.router.counters.dropped;
    worker.deliver(&mut vec![frame.seal(&stamp)], Bound::Applies, &mut |_, _| None);
    worker.ctx.router.counters.dropped > before
}

#[test]
fn a_like_node_is_refused_for_older_users_or_an_absurd_clock() {
    let mut worker = worker();
    for edition in [4, 5] {
        worker.handle(Instant(0), Input::UsersEnforced { edition, allowed: Default::default() });
    }
    worker.ctx.router.clock.advance(Instant(0) + EDITION_GRACE);
    let dropped = [(5, 0), (4, 0), (5, (1 << 63) - 1)].map(|(users_edition, clock)| {
        let stamp = Stamp { users_edition, clock: Timestamp(clock), ..Stamp::default() };
        is_dropped(&mut worker, stamp)
    });
    assert_eq!(dropped, [false, true, true]);
}

#[test]
fn the_wall_clock_of_a_like_node_shows_that_this_one_may_have_slept() {
    let doubts = [0, 3600].map(|ahead| {
        let (mut worker, wall) = (worker(), WALL + Duration::from_secs(ahead));
        is_dropped(&mut worker, Stamp { wall: SentTimes::pack(wall, None), ..Stamp::default() });
        let clock = &worker.ctx.router.clock;
        clock.may_have_slept(clock.mark())
    });
    assert_eq!(doubts, [false, true]);
}
