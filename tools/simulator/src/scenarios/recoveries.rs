//! Faults that come during `tallyport recover`, or while its instruction is still in the shard map.

use std::time::Duration;

use tallyport_model::{
    Address, Blob, Endpoint, Envelope, GroupId, Message, Slot, TimeLeft, Timestamp,
    placement::{self, AdminAnswer, AdminRequest, RecoverRequest},
    protocol::{Attempt, Commit, Relay, ToShard, TxnMeta},
    quorum_recovery::{Audit, InspectionResult, PartState, RecoveryReport},
    request::{Answer, Outcome, Request},
    step::Output,
};
use tallyport_node::Input;

use super::{SHARDS, cluster, cluster_with, trusted_disks::reboot};
use crate::{
    disk::Lane,
    faults::single::{read, write},
    network::{Impairment, Kind, Storm},
    rng::{millis, seconds},
    run::Run,
    setup::client_address,
    steps::set,
};

const SURVIVOR: usize = 0;
const LOST: [usize; 2] = [1, 2];

pub(super) fn recover_from_the_loss(run: &mut Run) {
    run.cluster.history.elections_before_disaster = Some(run.cluster.history.elections.len());
    LOST.into_iter().for_each(|machine| run.cluster.crash(machine));
    let lost = LOST.map(client_address).into();
    let request = RecoverRequest { run: 1, lost, accept_data_loss: true, user: "default".into() };
    for _ in 0..600 {
        match run.ask(SURVIVOR, AdminRequest::Recover(request.clone())).unwrap() {
            Some(AdminAnswer::Recovered) => return,
            _ => run.pass(millis(100)).unwrap(),
        }
    }
    panic!("the recovery does not end");
}

#[test]
fn a_disk_from_before_a_recovery_does_not_carry_it_out_again_once_its_groups_have_grown() {
    let mut run = cluster_with(3, |setup| setup.tuning.placement.rebalance_delay = seconds(20));
    run.pass(seconds(1)).unwrap();
    let copy = run.cluster.machines[SURVIVOR].disk.contents.clone();
    recover_from_the_loss(&mut run);
    for machine in LOST {
        run.cluster.erase(machine);
        run.cluster.start(machine);
    }
    let has_grown = |run: &Run| {
        let leaders = run.cluster.leaders().into_values().map(|(_, led)| led.membership);
        let whole = leaders.filter(|it| it.voters.len() == 3 && it.outgoing.is_empty());
        whole.count() > SHARDS.into()
    };
    run.eventually(|run| Ok((!has_grown(run)).then(|| "a group has not grown".into()))).unwrap();
    run.commit_on_every_shard().unwrap();

    // One sound replica is left, and its map still has the instruction.
    [SURVIVOR, LOST[1]].into_iter().for_each(|machine| run.cluster.crash(machine));
    run.pass(seconds(3)).unwrap();
    let map = run.cluster.map.as_ref().unwrap();
    assert!(map.groups.values().all(|assignment| assignment.rebuild.is_some()));
    let elections = run.cluster.history.elections.len();
    let machine = &mut run.cluster.machines[SURVIVOR];
    (machine.disk.contents, machine.disk_spoiled) = (copy, true);
    run.cluster.start(SURVIVOR);
    run.pass(seconds(10)).unwrap();
    assert_eq!(run.cluster.history.elections.len(), elections);

    run.cluster.start(LOST[1]);
    run.commit_on_every_shard().unwrap();
}

/// One run of the command, through the machine `asked`.
pub(super) struct Command {
    asked: usize,
    request: RecoverRequest,
}

impl Command {
    pub(super) fn new(run: &mut Run, asked: usize, lost: &[usize]) -> Command {
        let lost = lost.iter().copied().map(client_address).collect();
        Command {
            asked,
            request: RecoverRequest {
                run: run.rng.bits(),
                lost,
                accept_data_loss: false,
                user: "default".into(),
            },
        }
    }

    /// Asks until the answer is not to wait, or until `stops`, or for so many tenths of a second.
    pub(super) fn poll(
        &self,
        run: &mut Run,
        polls: usize,
        stops: impl Fn(&Run) -> bool,
    ) -> AdminAnswer {
        let mut answer = AdminAnswer::Waiting(String::new());
        for _ in 0..polls {
            if !matches!(answer, AdminAnswer::Waiting(_)) || stops(run) {
                break;
            }
            let request = AdminRequest::Recover(self.request.clone());
            answer = run.ask(self.asked, request).unwrap().unwrap();
            run.pass_until(millis(100), &stops).unwrap();
        }
        answer
    }

    /// Gets the listing. The next poll accepts it.
    pub(super) fn list(&mut self, run: &mut Run) -> RecoveryReport {
        let answer = self.poll(run, 600, |_| false);
        let AdminAnswer::RecoveryReport(report) = answer else { panic!("{answer:?}") };
        self.request.accept_data_loss = true;
        *report
    }

    pub(super) fn finish(&self, run: &mut Run) {
        assert_eq!(self.poll(run, 600, |_| false), AdminAnswer::Recovered);
    }
}

pub(super) fn lose(run: &mut Run, lost: &[usize]) {
    run.cluster.history.elections_before_disaster = Some(run.cluster.history.elections.len());
    lost.iter().for_each(|&machine| run.cluster.crash(machine));
}

pub(super) fn has_the_instruction(run: &Run, machine: usize) -> bool {
    let map = run.cluster.machines[machine].process.as_ref().and_then(|it| it.map.as_ref());
    map.is_some_and(|map| map.groups.values().any(|group| group.rebuild.is_some()))
}

fn holders(run: &Run, group: GroupId) -> Vec<usize> {
    let nodes = run.cluster.map.as_ref().unwrap().nodes_of(group);
    nodes.into_iter().map(|node| run.cluster.home(node)).collect()
}

pub(super) fn is_present(run: &mut Run, key: &Blob) -> bool {
    run.retry_until_final(read(std::slice::from_ref(key))).unwrap();
    let answer = run.cluster.history.calls.last().unwrap().answer();
    matches!(answer, Some(Answer::Snapshot { outputs, .. }) if outputs.to_vec()[0] != Output::Nil)
}

#[test]
fn a_disk_from_before_a_recovery_does_not_carry_it_out_again_for_a_peer_with_an_old_map() {
    let mut run = cluster(4);
    run.pass(seconds(1)).unwrap();
    // The survivor with the lowest name founds the map's group.
    let mut machines = run.cluster.running();
    machines.sort_by_key(|&machine| run.cluster.machines[machine].node);
    let in_map_group = holders(&run, GroupId::MAP);
    let source = machines.remove(0);
    machines.sort_by_key(|machine| in_map_group.contains(machine));
    let (peer, lost) = (machines[0], &machines[1..]);
    let copy = run.cluster.machines[source].disk.contents.clone();
    lose(&mut run, lost);

    // The peer stops as soon as it has saved the recovery's map, and so hears of no later one.
    let mut command = Command::new(&mut run, source, lost);
    assert!(command.list(&mut run).rebuilds_map);
    command.poll(&mut run, 600, |run| has_the_instruction(run, source));
    let map = run.cluster.map.clone().unwrap();
    let version = map.version;
    let is_rebuilt_here = |group: &GroupId| {
        let rebuild = map.groups[group].rebuild.as_ref();
        rebuild.is_some_and(|it| run.cluster.home(it.source.node()) == source)
    };
    let rebuilt: Vec<_> = map.groups.keys().copied().filter(is_rebuilt_here).collect();
    assert!(rebuilt.len() > 1);
    run.cluster.network.cuts.insert((source, peer));
    let [from, to] = [source, peer]
        .map(|it| Address { node: run.cluster.machines[it].node, endpoint: Endpoint::Agent });
    let offer = Message::Placement(Box::new(placement::Message::Map(map)));
    run.cluster.post(
        peer,
        0,
        Input::Frame(Envelope::new(from, to, Timestamp(0), offer).to_frame()),
    );
    run.pass_until(seconds(1), |run| has_the_instruction(run, peer)).unwrap();
    run.cluster.crash(peer);
    run.cluster.network.cuts.clear();

    for &machine in lost {
        run.cluster.erase(machine);
        run.cluster.machines[machine].disk_spoiled = true;
        run.cluster.start(machine);
    }
    let has_grown = |run: &Run| {
        let leaders = run.cluster.leaders();
        let led = |group| leaders.get(group).map(|(_, led)| &led.membership);
        rebuilt
            .iter()
            .all(|it| led(it).is_some_and(|it| it.voters.len() >= 3 && it.outgoing.is_empty()))
    };
    run.eventually(|run| Ok((!has_grown(run)).then(|| "a group has not grown".into()))).unwrap();
    let keys = [run.unused_key(rebuilt[0])];
    run.retry_until_final(write(&keys)).unwrap();

    run.cluster.running().into_iter().for_each(|machine| run.cluster.crash(machine));
    let machine = &mut run.cluster.machines[source];
    (machine.disk.contents, machine.disk_spoiled) = (copy, true);
    [peer, source].into_iter().for_each(|machine| run.cluster.start(machine));
    run.pass(seconds(10)).unwrap();
    let held = |it: usize| run.cluster.machines[it].process.as_ref().unwrap().map.clone().unwrap();
    assert!(held(source).version >= version);
    assert_eq!(run.call(source, read(&keys)).unwrap(), Some(Answer::Unavailable));
    assert!(rebuilt.iter().all(|group| !run.cluster.leaders().contains_key(group)));

    lost.iter().for_each(|&machine| run.cluster.start(machine));
    assert!(is_present(&mut run, &keys[0]));
}

#[test]
fn a_recovery_whose_source_reboots_can_be_run_again() {
    for delay in [0, 1, 3, 10, 30, 100] {
        let mut run = cluster(3);
        let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
        run.retry_until_final(write(&keys)).unwrap();
        run.pass(seconds(1)).unwrap();
        lose(&mut run, &LOST);
        let mut command = Command::new(&mut run, SURVIVOR, &LOST);
        command.list(&mut run);
        command.poll(&mut run, 600, |run| has_the_instruction(run, SURVIVOR));
        run.pass(millis(delay)).unwrap();
        run.cluster.crash(SURVIVOR);
        run.cluster.machines[SURVIVOR].disk.last_marks.clear();
        run.cluster.start(SURVIVOR);

        let mut command = Command::new(&mut run, SURVIVOR, &LOST);
        command.list(&mut run);
        command.finish(&mut run);
        assert!(keys.iter().all(|key| is_present(&mut run, key)));
    }
}

#[test]
fn a_recovery_that_is_run_again_waits_for_a_rebooted_source_that_was_already_rebuilt() {
    let mut run = cluster_with(3, |setup| {
        let shard = &mut setup.tuning.shard;
        (shard.max_read_ts_lead, shard.max_succession_wait) = (seconds(2), seconds(2));
        setup.tuning.placement.prefer_availability = true;
    });
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    run.retry_until_final(write(&keys)).unwrap();
    run.pass(seconds(1)).unwrap();
    recover_from_the_loss(&mut run);
    run.cluster.crash(SURVIVOR);
    run.cluster.machines[SURVIVOR].disk.last_marks.clear();
    run.cluster.start(SURVIVOR);
    run.pass(seconds(2)).unwrap();
    // The next leaders must wait for the bound that this read leaves.
    run.retry_until_final(read(&keys)).unwrap();
    run.cluster.crash(SURVIVOR);
    run.cluster.start(SURVIVOR);

    let mut command = Command::new(&mut run, SURVIVOR, &LOST);
    assert!(command.list(&mut run).shards.is_empty());
    command.finish(&mut run);
}

/// Hands a message to a part of a machine, as if another part of the same had sent it.
fn forge(run: &mut Run, machine: usize, from: Endpoint, to: Endpoint, message: Message) {
    let node = run.cluster.machines[machine].node;
    let worker = run.cluster.machines[machine].process.as_ref().unwrap().owner(to);
    let [from, to] = [from, to].map(|endpoint| Address { node, endpoint });
    run.cluster.post(
        machine,
        worker,
        Input::Frame(Envelope::new(from, to, Timestamp(0), message).to_frame()),
    );
}

#[test]
fn a_rebuilt_anchor_takes_the_copy_of_a_record_before_a_push_in_the_turn_of_its_election() {
    let mut run = cluster(3);
    run.pass(seconds(10)).unwrap();
    let shards = [GroupId(0), GroupId(1)];
    let keys = shards.map(|shard| run.unused_key(shard));
    let [anchor, participant] = [&keys[0], &keys[1]].map(|key| Slot::of(key));
    let [at_anchor, at_participant] = shards.map(Endpoint::Group);

    // The participant has an intent, of which the anchor knows nothing.
    let leader = run.cluster.leaders()[&shards[1]].0;
    let start_ts =
        run.cluster.machines[leader].process.as_ref().unwrap().slowest_clock(run.cluster.now);
    let attempt = Attempt { start_ts, incarnation: 1 };
    let prepare = ToShard::Prepare {
        txn_meta: TxnMeta { attempt, first_start_ts: start_ts, anchor },
        participant,
        steps: [set(&keys[1], None, "x".into())].into(),
        id: None,
        far_id: None,
        tied: None,
        time_left: TimeLeft(2000),
    };
    forge(&mut run, leader, Endpoint::Coordinator(0), at_participant, Message::Shard(prepare));
    run.pass(millis(100)).unwrap();
    lose(&mut run, &LOST);

    // An audit finds a copy of its record.
    let mut command = Command::new(&mut run, SURVIVOR, &LOST);
    let relay = Relay::to_others(anchor, &[participant]);
    let commit = Commit { at: start_ts + millis(50), receipt: None, relay, late: None };
    let audit = Audit { commits: vec![(shards[0], attempt, commit)], ..Audit::default() };
    while matches!(command.poll(&mut run, 1, |_| false), AdminAnswer::Waiting(_)) {
        let (group, result) = (GroupId(2), InspectionResult::Audit(audit.clone()));
        let found = placement::Message::Inspected { run: command.request.run, group, result };
        forge(
            &mut run,
            SURVIVOR,
            Endpoint::Group(group),
            Endpoint::Agent,
            Message::Placement(found.into()),
        );
    }
    command.list(&mut run);
    command.poll(&mut run, 600, |run| has_the_instruction(run, SURVIVOR));

    // Pushes come so often that one follows the anchor's rows in every turn.
    let limit = run.cluster.now + seconds(2);
    while !run.cluster.leaders().contains_key(&shards[0]) {
        assert!(run.cluster.now < limit, "the anchor is never elected");
        let push = ToShard::Push { attempt, asker: participant };
        forge(&mut run, SURVIVOR, at_participant, at_anchor, Message::Shard(push));
        run.pass(Duration::from_micros(4)).unwrap();
    }
    command.finish(&mut run);
    assert!(is_present(&mut run, &keys[1]));
}

/// A trade between a shard that will lose its leader and its majority, and one that will stay healthy.
struct Trade {
    request: Request,
    /// Its key on the healthy shard.
    key: Blob,
    healthy_leader: usize,
    /// The other shard's machines.
    survivor: usize,
    lost: Vec<usize>,
    /// A machine that is none of those.
    coordinator: usize,
}

impl Trade {
    fn on(run: &mut Run, loses_anchor: bool) -> Trade {
        run.pass(seconds(40)).unwrap();
        let leaders = run.cluster.leaders();
        let shards = || (0..SHARDS).map(GroupId);
        let pairs = shards().flat_map(|failing| shards().map(move |healthy| [failing, healthy]));
        let mut choices =
            pairs.flat_map(|pair| holders(run, pair[0]).into_iter().map(move |it| (pair, it)));
        let choice = choices.find_map(|(pair @ [failing, healthy], survivor)| {
            let mut lost = holders(run, failing);
            lost.retain(|&machine| machine != survivor);
            let (leader, others) = (leaders[&healthy].0, holders(run, healthy));
            let is_suitable = lost.contains(&leaders[&failing].0)
                && others.iter().all(|it| !lost.contains(it))
                && leader != survivor
                // The map's group keeps its majority even while the survivor's disk is stalled.
                && holders(run, failing).iter().any(|it| !holders(run, GroupId::MAP).contains(it));
            let is_free = |it: &usize| !lost.contains(it) && ![leader, survivor].contains(it);
            let coordinator = run.cluster.running().into_iter().find(is_free)?;
            is_suitable.then_some((pair, leader, survivor, lost, coordinator))
        });
        let (pair, healthy_leader, survivor, lost, coordinator) = choice.expect("shards differ");
        // The larger write makes its shard the anchor.
        let lengths = if loses_anchor { [200, 1] } else { [1, 200] };
        let mut new_trade = || {
            let keys = pair.map(|shard| run.unused_key(shard));
            let steps =
                [0, 1].map(|it| set(&keys[it], None, "x".repeat(lengths[it]).as_str().into()));
            (Request::Write { steps: steps.into(), idempotency_key: None }, keys[1].clone())
        };
        let ((first, _), (request, key)) = (new_trade(), new_trade());
        // The first tells the coordinator who leads.
        let call = run.cluster.request_of(coordinator, 0, first);
        run.await_answer(call).unwrap();
        run.pass(millis(50)).unwrap();
        Trade { request, key, healthy_leader, survivor, lost, coordinator }
    }

    fn listed_state(&self, report: &RecoveryReport) -> Option<PartState> {
        let mut parts = report.transactions.iter().flat_map(|it| &it.parts);
        let name = str::from_utf8(&self.key).unwrap();
        Some(parts.find(|part| part.writes.iter().any(|it| it.contains(name)))?.state)
    }
}

#[test]
fn a_coordinator_that_stalls_during_a_recovery_applies_nothing_that_is_listed_as_not_applied() {
    let mut run = cluster(7);
    let trade = Trade::on(&mut run, true);
    // Only the coordinator hears of the commit, and it does not hear the participant ask.
    run.cluster.network.storm = Some(Storm::of_lost_outcomes());
    run.cluster.network.blocked = vec![(trade.coordinator, Kind::Push)];
    run.cluster.network.cuts.extend(trade.lost.iter().map(|&from| (from, trade.survivor)));
    let call = run.cluster.request_of(trade.coordinator, 0, trade.request.clone());
    let answer = run.await_answer(call).unwrap();
    assert!(matches!(answer, Some(Answer::Final(Outcome::Committed { .. }))));
    lose(&mut run, &trade.lost);

    let mut command = Command::new(&mut run, trade.survivor, &trade.lost);
    command.poll(&mut run, 80, |_| false);
    run.cluster.network.blocked.clear();
    let listed = trade.listed_state(&command.list(&mut run));
    command.finish(&mut run);
    assert_eq!((listed, is_present(&mut run, &trade.key)), (Some(PartState::Applied), true));
}

#[test]
fn a_decide_that_arrives_during_a_recovery_leaves_nothing_half_applied_and_unlisted() {
    for delay in [3000, 3500, 3900, 4500] {
        let mut run = cluster(7);
        let trade = Trade::on(&mut run, false);
        // The intent reaches only the nodes that are lost, and the Decide is held up.
        run.cluster.network.cuts.extend(trade.lost.iter().map(|&from| (from, trade.survivor)));
        run.cluster.request_of(trade.coordinator, 0, trade.request.clone());
        run.cluster.trigger = Some(Kind::Prepared);
        run.pass_until(seconds(1), |run| run.cluster.trigger.is_none()).unwrap();
        let link = (trade.coordinator, trade.healthy_leader);
        run.cluster.network.impairments.insert(link, Impairment::HoldUp(millis(delay)));
        run.cluster.trigger = Some(Kind::Decide);
        run.pass_until(seconds(1), |run| run.cluster.trigger.is_none()).unwrap();
        run.cluster.network.impairments.clear();
        run.cluster.crash(trade.coordinator);
        run.cluster.start(trade.coordinator);
        lose(&mut run, &trade.lost);

        let mut command = Command::new(&mut run, trade.survivor, &trade.lost);
        let listed = trade.listed_state(&command.list(&mut run));
        command.finish(&mut run);
        let is_applied = delay < 4000;
        assert_eq!(is_present(&mut run, &trade.key), is_applied);
        assert_eq!(listed, is_applied.then_some(PartState::Applied));
    }
}

/// From now on, no write to the logs of these machines ends for ten seconds.
fn stall_logs(run: &mut Run, machines: &[usize]) {
    let until = run.cluster.now + seconds(10);
    for &machine in machines {
        run.cluster.machines[machine].disk.slow_down(Lane::Log, seconds(10), until);
    }
}

fn followers(run: &Run, key: &Blob) -> Vec<usize> {
    let shard = Slot::of(key).shard(SHARDS);
    let leader = run.cluster.leaders()[&shard].0;
    holders(run, shard).into_iter().filter(|&machine| machine != leader).collect()
}

#[test]
fn a_commit_that_waits_for_a_healthy_anchors_disks_is_listed() {
    let mut run = cluster(7);
    let trade = Trade::on(&mut run, false);
    // The intent reaches only the nodes that are lost.
    run.cluster.network.cuts.extend(trade.lost.iter().map(|&from| (from, trade.survivor)));
    let stalled = followers(&run, &trade.key);
    stall_logs(&mut run, &stalled);
    run.cluster.request_of(trade.coordinator, 0, trade.request.clone());
    run.pass(millis(100)).unwrap();
    lose(&mut run, &trade.lost);

    let mut command = Command::new(&mut run, trade.coordinator, &trade.lost);
    let listed = trade.listed_state(&command.list(&mut run));
    command.finish(&mut run);
    assert_eq!((listed, is_present(&mut run, &trade.key)), (Some(PartState::Applied), true));
}

#[test]
fn a_resolution_that_waits_for_a_healthy_participants_disks_is_not_listed_as_not_applied() {
    let mut run = cluster(7);
    let trade = Trade::on(&mut run, true);
    // The record of the commit reaches only the nodes that are lost, and the coordinator never hears.
    run.cluster.network.cuts.extend(trade.lost.iter().map(|&from| (from, trade.survivor)));
    run.cluster.network.blocked = vec![(trade.coordinator, Kind::Decided)];
    run.cluster.request_of(trade.coordinator, 0, trade.request.clone());
    run.cluster.trigger = Some(Kind::Prepared);
    run.pass_until(seconds(1), |run| run.cluster.trigger.is_none()).unwrap();
    let stalled = followers(&run, &trade.key);
    stall_logs(&mut run, &stalled);
    run.pass(millis(100)).unwrap();
    lose(&mut run, &trade.lost);

    let mut command = Command::new(&mut run, trade.survivor, &trade.lost);
    let listed = trade.listed_state(&command.list(&mut run));
    run.cluster.network.blocked.clear();
    command.finish(&mut run);
    assert_eq!((listed, is_present(&mut run, &trade.key)), (Some(PartState::Applied), true));
}

#[test]
fn a_commit_that_waits_for_its_survivors_disk_is_not_listed_as_not_applied() {
    let mut run = cluster(7);
    let trade = Trade::on(&mut run, true);
    stall_logs(&mut run, &[trade.survivor]);
    run.cluster.network.storm = Some(Storm::of_lost_outcomes());
    run.cluster.request_of(trade.coordinator, 0, trade.request.clone());
    run.pass(millis(100)).unwrap();
    run.cluster.crash(trade.coordinator);
    run.cluster.start(trade.coordinator);
    lose(&mut run, &trade.lost);
    run.cluster.network.storm = None;

    let mut command = Command::new(&mut run, trade.coordinator, &trade.lost);
    let listed = trade.listed_state(&command.list(&mut run));
    command.finish(&mut run);
    assert_eq!((listed, is_present(&mut run, &trade.key)), (Some(PartState::Pending), true));
}

#[test]
fn a_shard_that_cannot_commit_is_listed_as_unread_and_does_not_stop_a_recovery() {
    let mut run = cluster(7);
    let trade = Trade::on(&mut run, false);
    let until = run.cluster.now + seconds(100);
    let mut stalled = holders(&run, Slot::of(&trade.key).shard(SHARDS));
    stalled.retain(|&machine| machine != trade.survivor);
    for machine in stalled {
        run.cluster.machines[machine].disk.slow_down(Lane::Log, seconds(100), until);
    }
    run.cluster.request_of(trade.coordinator, 0, trade.request.clone());
    run.pass(millis(100)).unwrap();
    lose(&mut run, &trade.lost);

    let report = Command::new(&mut run, trade.survivor, &trade.lost).list(&mut run);
    let shard = Slot::of(&trade.key).shard(SHARDS).0;
    assert!(report.shards[0].unaudited.contains(&shard));
}

#[test]
fn a_diverged_replica_in_the_place_of_its_successor_does_not_hold_up_a_recovery() {
    for sound_survivors in [1, 0] {
        let mut run = cluster_with(4, |setup| setup.tuning.placement.dead_timeout = seconds(10));
        let shard = GroupId(0);
        let keys = [run.unused_key(shard)];
        run.retry_until_final(write(&keys)).unwrap();
        run.pass(seconds(10)).unwrap();
        let diverged = holders(&run, shard)[0];
        run.cluster.crash(diverged);
        run.cluster.machines[diverged].disk.contents.mark_as_diverged(shard);
        run.cluster.expects_divergence = true;

        // The shard moves away while the node is down, and comes back when another fails.
        let is_listed = |run: &Run| holders(run, shard).contains(&diverged);
        run.pass_until(seconds(60), |run| !is_listed(run)).unwrap();
        run.cluster.start(diverged);
        run.pass(seconds(1)).unwrap();
        assert!(run.cluster.running().contains(&diverged));
        let mut others = holders(&run, shard);
        others.retain(|&machine| machine != diverged);
        run.cluster.crash(others[0]);
        run.pass_until(seconds(60), is_listed).unwrap();
        run.pass(seconds(3)).unwrap();
        assert!(is_listed(&run));

        let lost = &others[..3 - sound_survivors];
        lose(&mut run, lost);
        let mut command = Command::new(&mut run, diverged, lost);
        let source = others.get(lost.len()).copied().unwrap_or(diverged);
        assert_eq!(command.list(&mut run).shards[0].survivor, Some(client_address(source)));
        command.finish(&mut run);
        assert!(is_present(&mut run, &keys[0]));
    }
}

#[test]
fn a_recovery_with_no_lost_node_ends_a_wait_and_keeps_every_survivor_as_a_voter() {
    let mut run = cluster(3);
    let keys: Vec<_> = (0..SHARDS).map(|shard| run.unused_key(GroupId(shard))).collect();
    run.retry_until_final(write(&keys)).unwrap();
    run.pass(seconds(1)).unwrap();
    let voters = |run: &Run| run.cluster.leaders()[&GroupId(0)].1.membership.voters.clone();
    let before = voters(&run);
    // Two machines take their disks for rolled back, so neither is a witness for the other.
    for machine in LOST {
        run.cluster.crash(machine);
        run.cluster.machines[machine].disk.last_marks.values_mut().for_each(|it| it.sync_seq += 9);
        run.cluster.start(machine);
    }
    run.pass(seconds(5)).unwrap();
    assert_eq!(run.status().shards.unavailable, SHARDS.into());

    let mut command = Command::new(&mut run, SURVIVOR, &[]);
    assert_eq!(command.list(&mut run).shards.len(), SHARDS.into());
    command.finish(&mut run);
    assert_eq!(voters(&run), before);
    assert!(keys.iter().all(|key| is_present(&mut run, key)));
}

#[test]
fn a_recovery_stops_planning_for_a_shard_that_has_regained_its_majority() {
    let mut run = cluster(3);
    run.pass(seconds(10)).unwrap();
    // Two machines reboot, and for now hear from no witness.
    run.cluster.network.blocked = LOST.map(|machine| (machine, Kind::Replication)).into();
    LOST.into_iter().for_each(|machine| reboot(&mut run, machine));
    run.pass(seconds(3)).unwrap();

    // The survivors have been read, and the plan has been chosen, by the time of the audit.
    let command = Command::new(&mut run, SURVIVOR, &[]);
    let is_auditing = |answer: AdminAnswer| matches!(answer, AdminAnswer::Waiting(it) if it.contains("for the logs of"));
    assert!((0..600).any(|_| is_auditing(command.poll(&mut run, 1, |_| false))));
    run.cluster.network.blocked.clear();
    run.pass(seconds(3)).unwrap();
    assert_eq!(run.cluster.leaders().len(), usize::from(SHARDS) + 1);

    let answer = command.poll(&mut run, 600, |_| false);
    assert!(
        matches!(&answer, AdminAnswer::Refused(it) if it.contains("run it again")),
        "{answer:?}"
    );
    assert_eq!(Command::new(&mut run, SURVIVOR, &[]).list(&mut run).shards, []);
}

/// An expected failure: journal/bugs/recovery/recover-waits-for-child.md says why.
#[test]
#[should_panic(expected = "it waits for a child that has decided nothing")]
fn a_split_that_cannot_finish_does_not_hold_up_a_recovery() {
    let mut run = cluster(7);
    let trade = Trade::on(&mut run, false);
    // The parent does not cut while one of the child's replicas lacks the copy.
    let follower = followers(&run, &trade.key)[0];
    run.cluster.network.isolated_replicas.push((follower, GroupId(SHARDS)));
    let planner = run.cluster.leaders()[&GroupId::MAP].0;
    run.cluster.admin(planner, AdminRequest::Split(Slot::of(&trade.key)));
    run.pass(seconds(2)).unwrap();
    lose(&mut run, &trade.lost);

    let mut command = Command::new(&mut run, trade.survivor, &trade.lost);
    let answer = command.poll(&mut run, 150, |_| false);
    let report = command.list(&mut run);
    assert!(run.cluster.is_splitting());
    if matches!(answer, AdminAnswer::Waiting(it) if it.contains("for the logs of 1 shards")) {
        assert!(report.shards[0].unaudited.contains(&SHARDS));
        panic!("it waits for a child that has decided nothing");
    }
}

#[test]
fn a_second_recovery_does_not_call_a_write_applied_that_a_child_lost_in_the_first() {
    let [parent, anchor, child] = [0, 1, SHARDS].map(GroupId);
    let split = |run: &mut Run, at| {
        let (planner, shards) =
            (run.cluster.leaders()[&GroupId::MAP].0, run.cluster.slots().shard_count());
        // It asks again, as the command does.
        for _ in 0..3 {
            run.cluster.admin(planner, AdminRequest::Split(Slot(at)));
            run.pass(seconds(1)).unwrap();
        }
        assert_eq!(run.cluster.slots().shard_count(), shards + 1);
    };
    let recover = |run: &mut Run| {
        let mut command = Command::new(run, SURVIVOR, &LOST);
        let report = command.list(run);
        command.finish(run);
        report
    };
    for splits_again in [false, true] {
        let mut run = cluster(3);
        run.cluster.machines[SURVIVOR].disk.keep_whole_log();
        run.pass(seconds(20)).unwrap();
        let mut keys = std::iter::repeat_with(|| run.unused_key(parent));
        let given = keys.find(|key| Slot::of(key) >= Slot(3000)).unwrap();
        let anchored = set(&run.unused_key(anchor), None, Blob::new(&[b'x'; 200]));
        let steps = vec![anchored, set(&given, None, "x".into())];
        run.retry_until_final(Request::Write { steps: steps.into(), idempotency_key: None })
            .unwrap();
        split(&mut run, 2000);

        // The parent's log has the write, but neither its child nor the anchor has a survivor.
        lose(&mut run, &LOST);
        run.cluster.crash(SURVIVOR);
        let contents = &mut run.cluster.machines[SURVIVOR].disk.contents;
        [anchor, child].into_iter().for_each(|shard| contents.remove(shard));
        run.cluster.start(SURVIVOR);
        recover(&mut run);
        if splits_again {
            // No shard splits until it has all of its replicas again, and has been at rest for a while.
            for machine in LOST {
                run.cluster.erase(machine);
                run.cluster.machines[machine].disk_spoiled = true;
                run.cluster.start(machine);
            }
            run.pass(seconds(30)).unwrap();
            assert!(run.cluster.tolerates_a_failure() && !has_the_instruction(&run, SURVIVOR));
            assert_eq!(run.cluster.slots().owner(Slot(3000)), child);
            split(&mut run, 3000);
            lose(&mut run, &LOST);
        }

        reboot(&mut run, SURVIVOR);
        let report = recover(&mut run);
        assert!(!is_present(&mut run, &given));
        let parts = report.transactions.iter().flat_map(|it| &it.parts);
        let write = format!("SET {} x", str::from_utf8(&given).unwrap());
        let states = parts.filter(|part| part.writes.contains(&write)).map(|part| part.state);
        assert_eq!(Vec::from_iter(states), [PartState::SplitAway], "{splits_again}");
    }
}
