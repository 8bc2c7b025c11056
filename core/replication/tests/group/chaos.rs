//! Random faults from a seed, which must cost nothing but time, and random messages, which must
//! not cause a panic. `SEEDS=0..10000` in the environment runs more.

use tallyport_model::{
    disk::{Applied, Entry, EntryKind, Membership, Position},
    placement::Participation,
    replication::{Body, Credibility, Health, Message, RecoveryState, TERMS_PER_GENERATION},
};

use crate::harness::{Harness, NODES, replica};

fn for_each_seed(story: impl Fn(Harness)) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        for keeps_unapplied in [false, true] {
            println!("seed {seed}, keeps_unapplied {keeps_unapplied}");
            story(Harness::with_tail(seed, keeps_unapplied));
        }
    }
}

fn strike(harness: &mut Harness) {
    let node = match harness.leader() {
        Some(leader) if harness.rng.u8(..3) == 0 => leader,
        _ => harness.rng.usize(..NODES),
    };
    let (other, rarely) = (harness.rng.usize(..NODES), harness.rng.u8(..3) == 0);
    match harness.rng.u8(..16) {
        0 => harness.kill(node),
        1 | 2 => harness.restart(node),
        3 => harness.reboot(node),
        4 => harness.nodes[node].paused = rarely,
        5 => harness.isolate(node),
        6 => drop(harness.cuts.insert((node, other))),
        7 | 8 => harness.cuts.clear(),
        9 => harness.nodes[node].disk.log_stalled = rarely,
        10 => harness.nodes[node].disk.engine_stalled = rarely,
        11 => harness.nodes[node].group.iter_mut().for_each(|group| group.set_disk_full(rarely)),
        12 => {
            let mut target: Vec<_> = (0..NODES).collect();
            harness.rng.shuffle(&mut target);
            target.truncate(if rarely { harness.rng.usize(1..=NODES) } else { 3 });
            target.sort();
            harness.set_target(&target, Some(other));
        }
        13 => (0..NODES).for_each(|node| heal(harness, node)),
        _ => (0..NODES).for_each(|node| harness.trim(node)),
    }
}

fn heal(harness: &mut Harness, node: usize) {
    if harness.nodes[node].group.is_none() {
        harness.restart(node);
    }
    harness.group(node).set_disk_full(false);
    let node = &mut harness.nodes[node];
    (node.paused, node.disk.log_stalled, node.disk.engine_stalled) = (false, false, false);
}

/// A group's only voter needs its operator's word after a reboot. No other replica is given it.
fn trust_if_sole_voter(harness: &mut Harness, node: usize) {
    let Membership { voters, outgoing, .. } = harness.report(node).membership;
    let is_waiting = harness.group(node).participation() == Participation::Waiting;
    if is_waiting && voters == [replica(node)] && outgoing.is_empty() {
        let term = (harness.report(node).term + 1).next_multiple_of(TERMS_PER_GENERATION);
        harness.group(node).force_sole_voter(term);
    }
}

fn work(harness: &mut Harness, steps: usize) {
    for _ in 0..steps {
        let node = harness.rng.usize(..NODES);
        harness.propose(node);
        harness.confirm(node);
        harness.step();
    }
}

#[test]
fn faults_cost_only_time() {
    for_each_seed(|mut harness| {
        harness.mischief = harness.rng.u8(..8);
        for _ in 0..120 {
            strike(&mut harness);
            let steps = harness.rng.usize(..300);
            work(&mut harness, steps);
            assert!(!harness.nodes.iter().any(|node| node.found_old), "a sound disk was condemned");
        }
        harness.mischief = 0;
        harness.cuts.clear();
        (0..NODES).for_each(|node| heal(&mut harness, node));
        harness.within(20_000, |harness| {
            (0..NODES).for_each(|node| trust_if_sole_voter(harness, node));
            harness.is_settled()
        });
        harness.write(1);
    });
}

#[test]
fn a_restored_disk_loses_no_commit() {
    for_each_seed(|mut harness| {
        let mut copy = harness.nodes[2].disk.clone();
        for _ in 0..60 {
            let (node, other) = (harness.rng.usize(..2), harness.rng.usize(..3));
            match harness.rng.u8(..8) {
                0 => copy = harness.nodes[2].disk.clone(),
                // While a leader lives it would find the disk out, and the story would end there.
                1 | 2 => {
                    harness.leader().into_iter().for_each(|leader| harness.kill(leader));
                    harness.lose_messages();
                    harness.restore(2, copy.clone());
                }
                3 => harness.isolate(other),
                4 => harness.cuts.clear(),
                5 => harness.trim(other),
                _ => harness.restart(node),
            }
            let steps = harness.rng.usize(..800);
            work(&mut harness, steps);
        }
    });
}

/// Numbers close to the real ones get furthest.
fn number(rng: &mut fastrand::Rng, real: u64) -> u64 {
    match rng.u8(..12) {
        0 => 0,
        1 => u64::MAX,
        2 => rng.u64(..=real),
        3..=7 => real,
        _ => (real + rng.u64(..5)).saturating_sub(2),
    }
}

fn nonsense(rng: &mut fastrand::Rng, term: u64, index: u64) -> Body {
    let mut position = || Position { term: number(rng, term), index: number(rng, index) };
    let (at, other) = (position(), position());
    let (yes, also) = (rng.bool(), rng.bool());
    let mut replicas = || (0..NODES).filter(|_| rng.bool()).map(replica).collect();
    let membership =
        Membership { voters: replicas(), outgoing: replicas(), ..Membership::default() };
    match rng.u8(..15) {
        0 | 1 => {
            let position = Position { term: other.term, index: at.index.wrapping_add(1) };
            let kind = if yes { EntryKind::Rows } else { EntryKind::Membership };
            let body = (0..rng.usize(..4)).map(|_| rng.u8(..4)).collect();
            let entries = vec![Entry { position, kind, body }];
            Body::Append { previous: at, entries, commit: other.index, needed_after: at.index }
        }
        2 => Body::AppendAccepted { index: at.index },
        3 => Body::AppendRejected { index: at.index, hint: other },
        4 => Body::Heartbeat { commit: at, needed_after: other.index },
        5 => Body::RequestVote { pre_vote: yes, invited: also, last: at, commit: other },
        6 => Body::VoteResponse { pre_vote: yes, granted: also, commit: at },
        7 => Body::TimeoutNow,
        8 => Body::ReadIndexRequest { round: at.index },
        9 => Body::ReadIndexResponse { round: at.index },
        10 => {
            let applied = Box::new(Applied { replica: replica(0), position: at, membership });
            Body::SnapshotOffer { applied, log_start: other, bytes: yes.then_some(0) }
        }
        11 => Body::SnapshotFetch { index: at.index, after: None, is_ahead: yes },
        12 => Body::SnapshotChunk {
            index: at.index,
            after: None,
            rows: Default::default(),
            last: yes,
        },
        13 => Body::SnapshotOutdated { commit: at },
        _ => {
            let state = RecoveryState {
                last: at,
                electable: yes,
                granted: also,
                grants: [].into(),
                accepted: Some(other),
                membership: None,
                credibility: Credibility::Current,
            };
            Body::RecoveryResponse { nonce: 0, state }
        }
    }
}

#[test]
fn nonsense_from_a_peer_causes_no_panic() {
    for_each_seed(|mut harness| {
        // Raft trusts its peers, so lies void the promises.
        harness.checks_promises = false;
        for _ in 0..2000 {
            let (from, to) = (harness.rng.usize(..NODES), harness.rng.usize(..3));
            if harness.nodes[to].found_old || harness.rng.u16(..500) == 0 {
                harness.trim(from);
                harness.restart(to);
            }
            let real = harness.report(to);
            let body = nonsense(&mut harness.rng, real.term, real.last_index);
            let health = [Health::Fit, Health::Full, Health::Empty][harness.rng.usize(..3)];
            let (from, term) = (replica(from), number(&mut harness.rng, real.term));
            let message = Message::new(from, replica(to), term, health, body);
            harness.group(to).receive(from.node(), message);
            let steps = harness.rng.usize(..6);
            work(&mut harness, steps);
        }
    });
}
