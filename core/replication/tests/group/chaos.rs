//! Random faults from a seed, which must cost nothing but time, and random messages, which must
//! not cause a panic. `SEEDS=0..10000` in the environment runs more.

use tallyport_model::{
    disk::{Applied, Entry, EntryKind, Membership, Position},
    placement::Participation,
    replication::{Body, Health, Message, RecoveryState},
};

use crate::harness::{NODES, Rig, replica};

fn for_each_seed(story: impl Fn(Rig)) {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        for keeps_unapplied in [false, true] {
            println!("seed {seed}, keeps_unapplied {keeps_unapplied}");
            story(Rig::with_tail(seed, keeps_unapplied));
        }
    }
}

fn strike(rig: &mut Rig) {
    let node = match rig.leader() {
        Some(leader) if rig.rng.u8(..3) == 0 => leader,
        _ => rig.rng.usize(..NODES),
    };
    let (other, rarely) = (rig.rng.usize(..NODES), rig.rng.u8(..3) == 0);
    match rig.rng.u8(..16) {
        0 => rig.kill(node),
        1 | 2 => rig.restart(node),
        3 => rig.reboot(node),
        4 => rig.nodes[node].paused = rarely,
        5 => rig.isolate(node),
        6 => drop(rig.cuts.insert((node, other))),
        7 | 8 => rig.cuts.clear(),
        9 => rig.nodes[node].disk.log_stalled = rarely,
        10 => rig.nodes[node].disk.engine_stalled = rarely,
        11 => rig.nodes[node].group.iter_mut().for_each(|group| group.set_disk_full(rarely)),
        12 => {
            let mut target: Vec<_> = (0..NODES).collect();
            rig.rng.shuffle(&mut target);
            target.truncate(if rarely { rig.rng.usize(1..=NODES) } else { 3 });
            target.sort();
            rig.set_target(&target, Some(other));
        }
        13 => (0..NODES).for_each(|node| heal(rig, node)),
        _ => (0..NODES).for_each(|node| rig.trim(node)),
    }
}

fn heal(rig: &mut Rig, node: usize) {
    if rig.nodes[node].group.is_none() {
        rig.restart(node);
    }
    rig.group(node).set_disk_full(false);
    let node = &mut rig.nodes[node];
    (node.paused, node.disk.log_stalled, node.disk.engine_stalled) = (false, false, false);
}

/// A group's only voter needs its operator's word after a reboot. No other replica is given it.
fn trust_if_sole_voter(rig: &mut Rig, node: usize) {
    let Membership { voters, outgoing, .. } = rig.report(node).membership;
    let is_waiting = rig.group(node).participation() == Participation::Waiting;
    if is_waiting && voters == [replica(node)] && outgoing.is_empty() {
        rig.group(node).trust_disk();
    }
}

fn work(rig: &mut Rig, steps: usize) {
    for _ in 0..steps {
        let node = rig.rng.usize(..NODES);
        rig.propose(node);
        rig.confirm(node);
        rig.step();
    }
}

#[test]
fn faults_cost_only_time() {
    for_each_seed(|mut rig| {
        rig.mischief = rig.rng.u8(..8);
        for _ in 0..120 {
            strike(&mut rig);
            let steps = rig.rng.usize(..300);
            work(&mut rig, steps);
            assert!(!rig.nodes.iter().any(|node| node.found_old), "a sound disk was condemned");
        }
        rig.mischief = 0;
        rig.cuts.clear();
        (0..NODES).for_each(|node| heal(&mut rig, node));
        rig.within(20_000, |rig| {
            (0..NODES).for_each(|node| trust_if_sole_voter(rig, node));
            rig.is_settled()
        });
        rig.write(1);
    });
}

#[test]
fn a_restored_disk_loses_no_commit() {
    for_each_seed(|mut rig| {
        let mut copy = rig.nodes[2].disk.clone();
        for _ in 0..60 {
            let (node, other) = (rig.rng.usize(..2), rig.rng.usize(..3));
            match rig.rng.u8(..8) {
                0 => copy = rig.nodes[2].disk.clone(),
                // While a leader lives it would find the disk out, and the story would end there.
                1 | 2 => {
                    rig.leader().into_iter().for_each(|leader| rig.kill(leader));
                    rig.lose_messages();
                    rig.restore(2, copy.clone());
                }
                3 => rig.isolate(other),
                4 => rig.cuts.clear(),
                5 => rig.trim(other),
                _ => rig.restart(node),
            }
            let steps = rig.rng.usize(..800);
            work(&mut rig, steps);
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
    let membership = Membership { voters: replicas(), outgoing: replicas(), learners: Vec::new() };
    match rng.u8(..15) {
        0 | 1 => {
            let position = Position { term: other.term, index: at.index.wrapping_add(1) };
            let kind = if yes { EntryKind::Rows } else { EntryKind::Membership };
            let body = (0..rng.usize(..4)).map(|_| rng.u8(..4)).collect();
            let entries = vec![Entry { position, kind, body }];
            Body::Append { previous: at, entries, commit: other.index }
        }
        2 => Body::Accepted { index: at.index },
        3 => Body::Rejected { index: at.index, hint: other },
        4 => Body::Heartbeat { commit: at },
        5 => Body::Canvass { trial: yes, invited: also, last: at, commit: other },
        6 => Body::Vote { trial: yes, granted: also, commit: at },
        7 => Body::TakeOver,
        8 => Body::Confirm { round: at.index },
        9 => Body::Confirmed { round: at.index },
        10 => {
            let applied = Box::new(Applied { replica: replica(0), position: at, membership });
            Body::Offer { applied, log_start: other, bytes: yes.then_some(0) }
        }
        11 => Body::Pull { index: at.index, after: None },
        12 => Body::Chunk { index: at.index, after: None, rows: Vec::new(), last: yes },
        13 => Body::Outdated { commit: at },
        _ => {
            let state = RecoveryState {
                last: at,
                electable: yes,
                granted: also,
                accepted: Some(other),
                membership: None,
            };
            Body::RecoveryResponse { nonce: 0, state }
        }
    }
}

#[test]
fn nonsense_from_a_peer_causes_no_panic() {
    for_each_seed(|mut rig| {
        // Raft trusts its peers, so lies void the promises.
        rig.checks_promises = false;
        for _ in 0..2000 {
            let (from, to) = (rig.rng.usize(..NODES), rig.rng.usize(..3));
            if rig.nodes[to].found_old || rig.rng.u16(..500) == 0 {
                rig.trim(from);
                rig.restart(to);
            }
            let real = rig.report(to);
            let body = nonsense(&mut rig.rng, real.term, real.last_index);
            let health = [Health::Fit, Health::Full, Health::Empty][rig.rng.usize(..3)];
            let (from, term) = (replica(from), number(&mut rig.rng, real.term));
            let message = Message::new(from, replica(to), term, health, body);
            rig.group(to).receive(from.node(), message);
            let steps = rig.rng.usize(..6);
            work(&mut rig, steps);
        }
    });
}
