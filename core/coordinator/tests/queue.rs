//! Who waits and who is refused, among shards whose round trips and pressures the tests choose.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyport_coordinator::{Coordinator, Directory, Effect, LinkWait, Tuning};
use tallyport_model::{
    Address, Blob, Clock, Endpoint, GroupId, Instant, Message, NodeId, Pressure, SlotMap,
    Timestamp,
    protocol::{ToCoordinator, ToShard},
    read_batch::BatchResult,
    records::Recipient,
    request::{Answer, Request, Ticket},
    step::{Op, Output, Step},
};

const LEADER: NodeId = NodeId(1);
/// A round trip that never ends.
const LOST: u64 = 1 << 30;

struct Shards(u16);

impl Directory for Shards {
    fn slots(&self) -> SlotMap {
        SlotMap::even(self.0)
    }

    fn replicas(&self, _: GroupId) -> Vec<NodeId> {
        vec![LEADER]
    }
}

/// How a shard answers: after so many milliseconds, and with this pressure.
#[derive(Clone, Copy)]
struct Manner(u64, u16);

#[derive(Debug)]
struct Asked {
    shard: usize,
    is_low: bool,
    at: u64,
    /// Whether it was served, and after how long.
    answer: Option<(bool, u64)>,
}

struct Rig {
    coordinator: Coordinator,
    clock: Clock,
    millis: u64,
    /// A key of each shard.
    keys: Vec<Blob>,
    manners: Vec<Manner>,
    /// The replies that are on their way, by when they arrive.
    replies: BTreeMap<(u64, usize), (Address, ToCoordinator, Pressure)>,
    /// How many reads the shards have been sent.
    sent: usize,
    /// How many have been sent again.
    repeated: usize,
    asked: Vec<Asked>,
    links: LinkWait,
}

impl Rig {
    fn new(shards: u16, manner: Manner, tuning: Tuning) -> Rig {
        let mut coordinator = Coordinator::new(1, tuning).with_read_batches();
        coordinator.set_routes(Arc::new(Shards(shards)));
        let (mut clock, slots) = (Clock::new(Instant(0), Timestamp(0)), SlotMap::even(shards));
        let key_of = |shard| {
            let from = Address { node: LEADER, endpoint: Endpoint::Group(shard) };
            coordinator.receive(from, ToCoordinator::LeaderPong, Pressure(0), &mut clock);
            (0_i64..).map(Blob::from).find(|key| slots.owner_of_key(key) == shard).unwrap()
        };
        let (keys, manners) = (slots.shards().map(key_of).collect(), vec![manner; shards.into()]);
        let (millis, replies, sent, repeated, asked, links) = Default::default();
        Rig { coordinator, clock, millis, keys, manners, replies, sent, repeated, asked, links }
    }

    fn read(&mut self, shard: usize, is_low: bool) {
        let (key, op) = (self.keys[shard].clone(), Op::Get { field: None });
        let request = Request::Read([Step { key, op, position: 1, answered: true }].into());
        let (begun, request) = (self.clock.now(), Box::new(request));
        let request =
            Request::Continuation { begun, is_pipelined: false, is_low_priority: is_low, request };
        self.coordinator.submit(Ticket(self.asked.len() as u64), request, &mut self.clock);
        self.asked.push(Asked { shard, is_low, at: self.millis, answer: None });
    }

    /// Runs for so many milliseconds, each of which begins with `offer`.
    fn run(&mut self, millis: u64, mut offer: impl FnMut(&mut Rig)) {
        for _ in 0..millis {
            offer(self);
            self.end_turn();
            self.millis += 1;
            self.clock.advance(Instant(0) + Duration::from_millis(self.millis));
            while let Some(entry) =
                self.replies.first_entry().filter(|it| it.key().0 <= self.millis)
            {
                let (from, reply, pressure) = entry.remove();
                self.coordinator.receive(from, reply, pressure, &mut self.clock);
            }
            self.links.samples += 1;
            self.coordinator.set_link_wait(self.links);
            self.coordinator.tick(&mut self.clock);
        }
        self.end_turn();
        self.coordinator.verify().unwrap();
    }

    /// Offers so many reads a millisecond to the shards in turn.
    fn run_evenly(&mut self, millis: u64, reads: usize) {
        self.run(millis, |rig| {
            (0..reads).for_each(|_| rig.read(rig.asked.len() % rig.keys.len(), false))
        });
    }

    fn end_turn(&mut self) {
        self.coordinator.send_reads(&mut self.clock, |_| None);
        for sent in self.coordinator.outgoing().take_messages() {
            let (
                Recipient::At(to @ Address { endpoint: Endpoint::Group(shard), .. }),
                Message::Shard(message),
            ) = sent
            else {
                panic!("{sent:?} is for no shard");
            };
            let Manner(millis, pressure) = self.manners[usize::from(shard.0)];
            match message {
                ToShard::ReadBatch { request_id, members, .. } => {
                    self.sent += members.len();
                    let outputs = members.iter().map(|_| Output::Nil).collect();
                    let result =
                        BatchResult { members, outputs, expired: None, required_ack: None };
                    let reply =
                        (to, ToCoordinator::ReadBatch { request_id, result }, Pressure(pressure));
                    self.replies.insert((self.millis + millis, self.sent), reply);
                }
                ToShard::LeaderPing => {
                    self.coordinator.receive(
                        to,
                        ToCoordinator::LeaderPong,
                        Pressure(0),
                        &mut self.clock,
                    );
                }
                ToShard::Read { .. } => self.repeated += 1,
                _ => {}
            }
        }
        for effect in self.coordinator.effects() {
            if let Effect::Answer { ticket, answer, .. } = effect {
                let asked = &mut self.asked[ticket.0 as usize];
                let is_served = matches!(answer, Answer::Snapshot { .. });
                assert!(asked.answer.replace((is_served, self.millis - asked.at)).is_none());
            }
        }
    }

    /// The answers of those that were asked from then on, and that `is_chosen`.
    fn answers(&self, from: u64, is_chosen: impl Fn(&Asked) -> bool) -> Vec<(bool, u64)> {
        self.asked
            .iter()
            .filter(|it| it.at >= from && is_chosen(it))
            .filter_map(|it| it.answer)
            .collect()
    }

    fn waiting(&self) -> usize {
        self.coordinator.in_flight() - self.coordinator.running()
    }

    fn wait_on_links(&mut self, mean: u64, agreed: u64) {
        (self.links.mean, self.links.agreed) =
            (Some(Duration::from_millis(mean)), Duration::from_millis(agreed));
    }
}

fn served(answers: &[(bool, u64)]) -> usize {
    answers.iter().filter(|(is_served, _)| *is_served).count()
}

#[test]
fn long_and_uneven_round_trips_make_nobody_wait() {
    let (mut rig, mut random) =
        (Rig::new(4, Manner(0, 0), Tuning::default()), fastrand::Rng::with_seed(1));
    let mut waiting = 0;
    rig.run(8000, |rig| {
        rig.manners.fill_with(|| Manner(random.u64(150..370), 30));
        (0..4).for_each(|shard| rig.read(shard, false));
        waiting += if rig.millis >= 3000 { rig.waiting() } else { 0 };
    });
    assert_eq!(waiting, 0);
}

#[test]
fn while_many_replies_are_late_a_read_is_sent_again_later() {
    for (usual, expected) in [(20, 1), (300, 0)] {
        let mut rig = Rig::new(1, Manner(usual, 0), Tuning::default());
        rig.run(1000, |rig| (0..u64::from(rig.millis % 50 == 0)).for_each(|_| rig.read(0, false)));
        rig.manners[0].0 = 800;
        rig.read(0, false);
        rig.run(850, |_| {});
        assert_eq!(rig.repeated, expected);
    }
}

#[test]
fn a_weak_shard_has_no_request_delayed_or_refused_that_does_not_need_it() {
    let mut rig = Rig::new(8, Manner(100, 20), Tuning::default());
    rig.run_evenly(3000, 8);
    rig.manners[0].1 = 140;
    rig.run_evenly(10_000, 8);
    let (weak, others) =
        (rig.answers(5000, |it| it.shard == 0), rig.answers(3000, |it| it.shard > 0));
    assert!(rig.coordinator.is_shedding() && served(&weak) < weak.len() / 2);
    assert!(others.iter().all(|&answer| answer == (true, 100)));

    // A burst is too much for a healthy shard's window, and is waited out although the queue is overloaded.
    let began = rig.millis;
    (0..1000).for_each(|_| rig.read(1, false));
    rig.run_evenly(1000, 8);
    let burst = rig.answers(began, |it| it.shard == 1);
    assert!(burst.len() > 1000 && served(&burst) == burst.len());
}

#[test]
fn a_worker_whose_receivers_are_all_full_limits_its_requests_though_no_shards_share_fills() {
    let mut rig = Rig::new(2400, Manner(300, 20), Tuning::default());
    rig.run_evenly(3000, 2);
    assert_eq!((rig.coordinator.running(), rig.waiting()), (598, 0));
    rig.manners.fill(Manner(300, 130));
    rig.run_evenly(2000, 2);
    assert!(rig.coordinator.running() < 150, "{}", rig.coordinator.running());
    rig.manners.fill(Manner(10, 20));
    rig.run_evenly(3000, 2);
    assert!(rig.answers(7000, |_| true).iter().all(|&answer| answer == (true, 10)));
}

/// It has been serving 100 reads a second, and the links have just become this much slower.
fn with_late_links(mean: u64, agreed: u64, reads: usize) -> Rig {
    with_late_links_at(0.0, mean, agreed, reads)
}

/// The same, for a worker that computes for this share of its time.
fn with_late_links_at(utilization: f32, mean: u64, agreed: u64, reads: usize) -> Rig {
    let mut rig = Rig::new(100, Manner(100, 0), Tuning::default());
    rig.links.utilization = utilization;
    rig.wait_on_links(0, 0);
    rig.run(20_000, |rig| (0..u64::from(rig.millis % 10 == 0)).for_each(|_| rig.read(0, false)));
    rig.wait_on_links(mean, agreed);
    rig.run(300, |rig| {
        (0..reads * usize::from(rig.millis % 10 == 0)).for_each(|it| rig.read(it, false))
    });
    rig
}

#[test]
fn links_limit_a_worker_only_after_a_surge_or_if_the_whole_cluster_is_very_late() {
    for (mean, agreed, reads, expected) in
        [(60, 60, 1, false), (30, 30, 10, false), (60, 60, 10, true), (250, 250, 1, true)]
    {
        let rig = with_late_links(mean, agreed, reads);
        assert_eq!(rig.coordinator.is_congested(), expected, "{mean} ms and {reads} reads");
    }
}

#[test]
fn a_busy_workers_own_turns_are_not_taken_for_a_full_network() {
    // It allows 4.2 times as much: 168 ms after a surge, and 840 ms otherwise.
    for (wait, reads, expected) in
        [(100, 10, false), (160, 10, false), (180, 10, true), (800, 1, false), (900, 1, true)]
    {
        let is_limited = |utilization| {
            with_late_links_at(utilization, wait, wait, reads).coordinator.is_limited_by_links()
        };
        assert_eq!([0.0, 0.8].map(is_limited), [true, expected], "{wait} ms and {reads} reads");
    }
}

#[test]
fn a_thousand_waiters_start_soon_after_the_links_have_been_quiet_for_half_a_second() {
    let mut rig = with_late_links(60, 60, 10);
    rig.run(1500, |_| {});
    let began = rig.millis;
    (0..1000).for_each(|nth| rig.read(nth % 100, false));
    rig.run(1, |_| {});
    assert!(rig.coordinator.is_congested() && rig.waiting() > 950, "{}", rig.waiting());
    rig.wait_on_links(0, 0);
    rig.run(500, |_| {});
    assert!(rig.waiting() > 850, "it grows slowly at first, but {} wait", rig.waiting());
    rig.run(200, |_| {});
    assert_eq!(rig.waiting(), 0);
    rig.run(3000, |_| {});
    assert_eq!(served(&rig.answers(began, |_| true)), 1000);
    assert!(!rig.coordinator.is_limited_by_links());
}

#[test]
fn the_workers_permit_grows_quickly_once_the_wait_has_gone_and_then_ends() {
    let mut rig = with_late_links(60, 60, 10);
    rig.wait_on_links(0, 0);
    rig.run_evenly(2000, 1);
    assert_eq!(rig.waiting(), 0);
    rig.run_evenly(3000, 1);
    assert!(!rig.coordinator.is_limited_by_links());
}

#[test]
fn a_request_that_is_never_answered_gives_up_the_workers_permit() {
    let mut rig = with_late_links(60, 60, 10);
    rig.manners.fill(Manner(LOST, 0));
    rig.run_evenly(300, 1);
    let sent = rig.sent;
    rig.run_evenly(500, 1);
    assert_eq!(rig.sent, sent);
    rig.run_evenly(600, 1);
    assert!(rig.sent > sent);
}

#[test]
fn a_request_whose_rights_are_revoked_while_it_waits_unopened_never_starts() {
    let mut rig = Rig::new(1, Manner(10, 0), Tuning { max_window: 1, ..Tuning::default() });
    (0..4).for_each(|_| rig.read(0, false));
    rig.run(1, |_| {});
    rig.coordinator.revoke(|ticket| ticket == Ticket(2));
    rig.run(100, |_| {});
    assert_eq!(rig.answers(0, |_| true), [(true, 10), (true, 20), (false, 1), (true, 30)]);
    assert_eq!(rig.sent, 3);
}

#[test]
fn a_resent_request_is_refused_only_by_a_full_shard_and_then_has_one_turn_in_four() {
    let mut rig = Rig::new(2, Manner(10, 0), Tuning::default());
    let mut admitted = [0; 2];
    let mut offer = |rig: &mut Rig| {
        (0..4).for_each(|nth| rig.read(nth % 2, false));
        let shard = usize::from(rig.manners[0].1 == 0);
        let is_refused = rig.coordinator.refuses_resent(&[&rig.keys[0]], true, rig.clock.now());
        admitted[shard] += usize::from(!is_refused);
    };
    rig.run(1000, &mut offer);
    rig.manners.fill(Manner(10, 90));
    rig.run(10_000, &mut offer);
    let turns = served(&rig.answers(0, |_| true)) / 4;
    assert_eq!(admitted[1], 1000);
    assert!((turns / 2..=turns).contains(&admitted[0]), "{admitted:?} of {turns}");
}

#[test]
fn a_request_of_low_priority_starts_after_all_the_others_that_wait() {
    let mut rig = Rig::new(1, Manner(10, 0), Tuning { max_window: 1, ..Tuning::default() });
    [false, false, true, false].into_iter().for_each(|is_low| rig.read(0, is_low));
    rig.run(100, |_| {});
    let waits = Vec::from_iter(rig.answers(0, |_| true).into_iter().map(|(_, wait)| wait));
    assert!(waits[2] >= waits[3], "{waits:?}");
    assert_eq!(rig.sent, 4);
}

#[test]
fn a_job_of_low_priority_gives_way_to_slight_pressure_and_gets_nobody_refused() {
    let mut rig = Rig::new(1, Manner(10, 36), Tuning::default());
    rig.run(5000, |rig| {
        [false, true, true].into_iter().for_each(|is_low| rig.read(0, is_low));
        assert!(!rig.coordinator.is_shedding());
    });
    let [players, job] = [false, true].map(|is_low| rig.answers(2000, |it| it.is_low == is_low));
    assert!(players.iter().all(|&answer| answer == (true, 10)));
    assert!((300..1500).contains(&served(&job)), "{} of {}", served(&job), job.len());
}

#[test]
fn a_job_of_low_priority_gives_way_to_a_disks_debt_and_nobody_else_does() {
    let mut rig = Rig::new(1, Manner(10, 0), Tuning::default());
    let job = [0, 40, 100, 0].map(|debt| {
        rig.coordinator.set_debt(tallyport_model::Debt(debt));
        let from = rig.millis + 3000;
        rig.run(6000, |rig| {
            rig.read(0, false);
            (0..usize::from(rig.waiting() < 2)).for_each(|_| rig.read(0, true));
        });
        assert!(rig.answers(from, |it| !it.is_low).iter().all(|&answer| answer == (true, 10)));
        served(&rig.answers(from, |it| it.is_low))
    });
    assert!(job[0] > 2900 && job[3] > 2900, "{job:?}");
    assert!((200..600).contains(&job[1]) && (3..20).contains(&job[2]), "{job:?}");
}

/// Its shard reports no pressure, and each of its requests in flight makes every reply 2 ms later.
#[test]
fn a_job_of_low_priority_gives_way_to_the_delay_that_it_causes_but_not_to_any_other() {
    let mut rig = Rig::new(1, Manner(10, 0), Tuning::default());
    rig.run_evenly(2000, 1);
    let mut with_job = |calm: u64| {
        let from = rig.millis + 4000;
        rig.run(8000, |rig| {
            let players =
                rig.asked.iter().rev().take(400).filter(|it| !it.is_low && it.answer.is_none());
            let jobs = rig.coordinator.running().saturating_sub(players.count());
            rig.manners[0].0 = calm + 2 * jobs.min(50) as u64;
            rig.read(0, false);
            (0..usize::from(rig.waiting() < 10)).for_each(|_| rig.read(0, true));
        });
        let [players, job] =
            [false, true].map(|is_low| rig.answers(from, |it| it.is_low == is_low));
        let mean = players.iter().map(|it| it.1).sum::<u64>() / players.len() as u64;
        assert!(mean < 2 * calm && served(&job) > 100, "{mean} ms, and {} served", served(&job));
    };
    with_job(10);
    with_job(40);
}

#[test]
fn in_an_overload_a_request_of_low_priority_is_refused_first() {
    let mut rig = Rig::new(1, Manner(10, 0), Tuning { max_window: 20, ..Tuning::default() });
    rig.run(3000, |rig| {
        (0..3).for_each(|_| rig.read(0, false));
        (0..u64::from(rig.millis % 50 == 0)).for_each(|_| rig.read(0, true));
    });
    let [players, job] = [false, true].map(|is_low| rig.answers(1000, |it| it.is_low == is_low));
    assert!(served(&players) > players.len() / 2);
    assert!(
        !job.is_empty() && job.iter().all(|&(is_served, wait)| !is_served && wait < 100),
        "{job:?}"
    );
}
