//! Links over real sockets, with the test holding the clock.

use std::net::TcpListener;

use mio::{Events, Poll};
use tallyport_model::{
    Address, ClusterId, Endpoint, Envelope, GroupId, Message, ReplicaId, Timestamp,
    disk::{Entry, EntryKind, Position},
    link,
    protocol::ToShard,
    replication::{self, Body, Health},
};

use super::*;

/// A node with one worker, which also minds the acceptor.
struct End {
    poll: Poll,
    listener: TcpListener,
    address_book: Arc<AddressBook>,
    peers: Peers,
    pending_peers: Vec<PendingPeer>,
    refusals: Vec<LinkError>,
    received: Vec<u64>,
    /// The most that one turn reads from a link.
    read_size: usize,
    now: Instant,
}

impl End {
    fn new(node: u64, cluster: u64) -> End {
        let (poll, listener) = (Poll::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        listener.set_nonblocking(true).unwrap();
        let address_book =
            Arc::new(AddressBook::new(NodeId(node), listener.local_addr().unwrap().to_string(), 0));
        address_book.join(ClusterId(cluster));
        let peers =
            Peers::new(0, address_book.clone(), poll.registry().try_clone().unwrap(), None, drop);
        let (pending_peers, refusals, received, now) = Default::default();
        End {
            poll,
            listener,
            address_book,
            peers,
            pending_peers,
            refusals,
            received,
            read_size: 4096,
            now,
        }
    }

    fn address(&self) -> String {
        self.listener.local_addr().unwrap().to_string()
    }

    fn envelope(&self, to: u64, number: u64) -> Envelope {
        let [from, to] = [self.address_book.node, NodeId(to)]
            .map(|node| Address { node, endpoint: Endpoint::Agent });
        let message = Message::Shard(ToShard::LeaderPing);
        Envelope::new(from, to, Timestamp(number), message)
    }

    fn send(&mut self, to: u64, number: u64) {
        self.send_envelope(&self.envelope(to, number));
    }

    fn send_envelope(&mut self, envelope: &Envelope) {
        self.send_frame(envelope.to_frame());
    }

    fn send_frame(&mut self, frame: Frame) {
        self.peers.send(Target::Node(frame.next_hop()), Lane::of(&frame, 1, 1), frame, self.now);
    }

    /// A Raft message of this group for node 2.
    fn raft(&self, group: u16, number: u64, body: Body) -> Envelope {
        let [from, to] = [self.address_book.node, NodeId(2)].map(|node| ReplicaId::new(node, 0));
        let message = replication::Message::new(from, to, 1, Health::Fit, body);
        let endpoint = Endpoint::Group(GroupId(group));
        let [from, to] = [from, to].map(|replica| Address { node: replica.node(), endpoint });
        Envelope::new(from, to, Timestamp(number), Message::Replication(message))
    }

    fn greet(&mut self, address: String) {
        let envelope = self.envelope(0, 0);
        self.peers.send(
            Target::Address(address),
            Lane::FOR_UNKNOWN_NODE,
            envelope.to_frame(),
            self.now,
        );
    }

    fn sends_on_its_own_link(&self, to: u64) -> bool {
        let route = (Target::Node(NodeId(to)), Lane::of(&self.envelope(to, 0).to_frame(), 1, 1));
        self.peers.links[self.peers.routes[&route]].dialled.is_some()
    }

    fn turn(&mut self) {
        if let Ok((stream, _)) = self.listener.accept() {
            stream.set_nonblocking(true).unwrap();
            let mut socket = Socket::new(TcpStream::from_std(stream));
            socket.register(self.poll.registry(), Token(0)).unwrap();
            self.pending_peers.push(PendingPeer::new(socket));
        }
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        for event in &events {
            if event.token() != Token(0) {
                self.peers.handle_event(event);
                continue;
            }
            let mut peer = self.pending_peers.pop().unwrap();
            peer.socket.handle_event(event);
            match peer.listen(&self.address_book) {
                Ok(None) => self.pending_peers.push(peer),
                Err(error) => self.refusals.push(error),
                Ok(Some(hello)) => {
                    peer.socket.deregister(self.poll.registry()).unwrap();
                    self.peers.accept(peer.into_accepted(hello), self.now);
                }
            }
        }
        let scratch = &mut vec![0; self.read_size];
        let mut arrived = Vec::new();
        self.peers.read(scratch, self.now, (&mut arrived, &mut FramePool::default()));
        self.received.extend(arrived.iter().flat_map(Frame::envelopes).map(|it| it.stamp.clock.0));
        self.peers.flush(self.now);
    }
}

fn run_until(a: &mut End, b: &mut End, done: impl Fn(&End, &End) -> bool) {
    for _ in 0..30_000 {
        a.turn();
        b.turn();
        if done(a, b) {
            return;
        }
    }
    panic!("it never happened");
}

fn linked() -> (End, End) {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    a.address_book.learn(NodeId(2), &b.address());
    a.send(2, 0);
    run_until(&mut a, &mut b, |a, b| b.received == [0] && a.peers.links[0].peer.is_some());
    (a, b)
}

#[test]
fn a_reply_to_a_stranger_shares_its_connection() {
    let (mut a, mut b) = linked();
    (1..=10_000).for_each(|number| b.send(1, number));
    run_until(&mut a, &mut b, |a, _| a.received.len() == 10_000);
    assert!(a.received.iter().copied().eq(1..=10_000));
    assert_eq!((a.peers.links.len(), b.peers.links.len()), (1, 1));
}

#[test]
fn when_both_dial_at_once_both_choose_the_same_link() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    a.address_book.learn(NodeId(2), &b.address());
    b.address_book.learn(NodeId(1), &a.address());
    a.send(2, 1);
    b.send(1, 2);
    run_until(&mut a, &mut b, |a, b| a.received == [2] && b.received == [1]);
    assert!(a.sends_on_its_own_link(2) && !b.sends_on_its_own_link(1));
}

#[test]
fn nodes_that_met_as_strangers_share_one_link_too() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    a.greet(b.address());
    b.greet(a.address());
    run_until(&mut a, &mut b, |a, b| a.received == [0] && b.received == [0]);
    a.send(2, 1);
    b.send(1, 2);
    run_until(&mut a, &mut b, |a, b| a.received == [0, 2] && b.received == [0, 1]);
    assert!(a.sends_on_its_own_link(2) && !b.sends_on_its_own_link(1));
}

#[test]
fn nothing_reaches_another_cluster_or_an_addresss_new_owner() {
    for (node, cluster) in [(2, 8), (3, 7)] {
        let (mut a, mut b) = (End::new(1, 7), End::new(node, cluster));
        a.address_book.learn(NodeId(2), &b.address());
        a.send(2, 1);
        run_until(&mut a, &mut b, |a, _| a.peers.links.is_empty());
        assert!(matches!(
            (node, &b.refusals[..]),
            (2, [LinkError::OtherCluster]) | (3, [LinkError::OtherNode { .. }])
        ));
        a.send(2, 2);
        assert!(b.received.is_empty() && a.peers.links.is_empty(), "it backs off");
    }
}

#[test]
fn a_release_that_is_too_old_hears_nothing_and_learns_why_whichever_end_dials() {
    use tallyport_model::version::ClusterVersion;
    let required = Version(crate::config::SPEAKS.0 + 1);
    for is_dialler_old in [true, false] {
        let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
        let (old, upgraded) = if is_dialler_old { (&a, &b) } else { (&b, &a) };
        upgraded.address_book.set_version(ClusterVersion { required, ..Default::default() });
        let old = old.address_book.clone();
        a.address_book.learn(NodeId(2), &b.address());
        a.send(2, 1);
        run_until(&mut a, &mut b, |a, _| a.peers.links.is_empty());
        assert!(b.received.is_empty());
        assert_eq!(old.unspoken_version(), Some(required));
    }
}

/// It has no port, so looking it up fails at once and asks no name service.
const NAME: &str = "db2";

fn answer_lookup(end: &mut End, found: Option<&End>) {
    let found = found.map(|it| it.listener.local_addr().unwrap());
    let result = found.ok_or_else(|| io::Error::other("the name service is down"));
    end.peers.resolved(Resolved { address: NAME.into(), result }, end.now);
}

#[test]
fn a_node_is_dialled_at_its_last_address_while_its_name_cannot_be_looked_up() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    a.address_book.learn(NodeId(2), NAME);
    answer_lookup(&mut a, Some(&b));
    a.send(2, 1);
    answer_lookup(&mut a, None);
    run_until(&mut a, &mut b, |_, b| b.received == [1]);
}

#[test]
fn a_dial_to_an_address_that_its_name_has_left_is_given_up_at_once() {
    let (mut a, mut b, silent) = (End::new(1, 7), End::new(2, 7), End::new(3, 7));
    a.address_book.learn(NodeId(2), NAME);
    answer_lookup(&mut a, Some(&silent));
    a.send(2, 1);
    answer_lookup(&mut a, Some(&b));
    a.now = a.now + MIN_BACKOFF;
    a.send(2, 2);
    run_until(&mut a, &mut b, |_, b| b.received == [2]);
}

#[test]
fn a_silent_peer_is_given_up_within_two_seconds() {
    let (mut a, _silent) = linked();
    a.send(2, 1);
    for _ in 0..8 {
        a.now = a.now + CHECK_INTERVAL;
        a.turn();
    }
    assert!(a.peers.links.is_empty());
}

#[test]
fn a_link_that_stalls_is_reported_before_it_is_given_up() {
    let (mut a, _silent) = linked();
    a.send(2, 1);
    let stalls = [(); 5].map(|()| {
        a.now = a.now + CHECK_INTERVAL;
        a.turn();
        a.peers.take_stall()
    });
    assert_eq!(stalls, [None, None, None, None, Some(NodeId(2))]);
}

#[test]
fn hundreds_of_dead_peers_are_dialled_slowly_and_in_turn_and_delay_no_other_dial() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    let dead = 10..410;
    dead.clone().for_each(|node| a.address_book.learn(NodeId(node), "127.0.0.1:1"));
    let mut dials = HashMap::<u64, usize>::default();
    for _ in 0..200 {
        a.now = a.now + Duration::from_millis(100);
        for node in dead.clone() {
            let route = (Target::Node(NodeId(node)), Lane::PING);
            let pause = |a: &End| a.peers.backoffs.get(&route.0).map(|backoff| backoff.pause);
            let before = pause(&a);
            let key = a.peers.dial(route.clone(), a.now);
            *dials.entry(node).or_default() += usize::from(key.is_some() || pause(&a) != before);
            key.into_iter().for_each(|key| a.peers.close(key, LinkError::Unresponsive, a.now));
        }
    }
    assert!(dials.values().sum::<usize>() <= 400 + 128 + 20 * 25);
    assert!(dials.values().all(|&count| count >= 2));

    a.address_book.learn(NodeId(2), &b.address());
    a.send(2, 1);
    run_until(&mut a, &mut b, |_, b| b.received == [1]);
}

#[test]
fn no_first_dial_waits_however_many_peers_and_workers_there_are() {
    let mut end = End::new(1, 7);
    assert!((10..8000).all(|node| end.peers.pay_for_dial(&Target::Node(NodeId(node)), end.now)));
}

#[test]
fn among_a_thousand_nodes_only_a_link_that_is_still_wanted_or_carries_raft_is_soon_doubted() {
    // After two seconds without a greeting: whether the dial was reported, and whether it was kept.
    let outcome = |carries_raft: bool, sends_again: bool| {
        let (mut a, silent) = (End::new(1, 7), End::new(2, 7));
        (2..=1000).for_each(|node| a.address_book.learn(NodeId(node), &silent.address()));
        match carries_raft {
            true => a.send_envelope(&a.raft(0, 0, Body::TimeoutNow)),
            false => a.send(2, 0),
        }
        a.now = a.now + Duration::from_secs(2);
        if sends_again {
            a.send(2, 1);
        }
        a.peers.check(a.now);
        (a.peers.take_failed_dial().is_some(), !a.peers.links.is_empty())
    };
    assert_eq!(outcome(false, false), (false, true));
    assert_eq!(outcome(false, true), (true, true));
    assert_eq!(outcome(true, false), (true, false));
}

#[test]
fn a_link_becomes_patient_when_its_node_learns_that_the_cluster_is_very_large() {
    let (mut a, silent) = (End::new(1, 7), End::new(2, 7));
    a.address_book.learn(NodeId(2), &silent.address());
    a.send(2, 0);
    (3..=1000).for_each(|node| a.address_book.learn(NodeId(node), &silent.address()));
    a.peers.check(a.now + Duration::from_secs(2));
    assert_eq!((a.peers.take_failed_dial(), a.peers.links.len()), (None, 1));
}

#[test]
fn a_peer_with_nothing_to_say_still_shows_that_it_listens() {
    let (mut a, mut b) = linked();
    a.send(2, 1);
    run_until(&mut a, &mut b, |_, b| b.received == [0, 1]);
    b.now = b.now + CHECK_INTERVAL;
    let two_seconds = Instant(0) + Duration::from_secs(2);
    run_until(&mut a, &mut b, |a, _| {
        a.peers.links[0].check_timeouts(Duration::ZERO, two_seconds).is_ok()
    });
}

#[test]
fn all_of_a_nodes_copies_share_one_rate_and_nothing_else_waits() {
    let (end, second) = (End::new(1, 7), Duration::from_secs(1));
    let (budget, mut workers) =
        (CopyBudget::new(1000, 100), [CopyThrottle::default(), CopyThrottle::default()]);
    let (from, to) = (ReplicaId::new(NodeId(1), 0), ReplicaId::new(NodeId(2), 0));
    let body = Body::SnapshotFetch { index: 1, after: None };
    let pull = replication::Message::new(from, to, 1, Health::Empty, body);
    let pull = Envelope { message: Message::Replication(pull), ..end.envelope(2, 0) }.to_frame();
    let at_once = (0..100).filter_map(|nth| workers[nth % 2].admit(pull.clone(), &budget, end.now));
    assert_eq!(at_once.count(), 1);
    assert!(workers[0].admit(end.envelope(2, 0).to_frame(), &budget, end.now).is_some());

    let mut due_by = |now| -> usize {
        workers.iter_mut().map(|copies| std::iter::from_fn(|| copies.take_due(now)).count()).sum()
    };
    assert_eq!([1, 2, 60].map(|seconds| due_by(end.now + second * seconds)), [10, 10, 0]);
}

fn append(bytes: usize) -> Body {
    let (previous, body) = (Position::default(), vec![7; bytes].into());
    let entries = vec![Entry { position: previous, kind: EntryKind::Rows, body }];
    Body::Append { previous, entries, commit: 0, needed_after: 0 }
}

#[test]
fn small_messages_overtake_a_large_one_but_its_groups_appends_do_not() {
    let (mut a, mut b) = linked();
    b.read_size = 1 << 20;
    a.send_envelope(&a.raft(0, 1, append(20 << 20)));
    a.turn();
    a.send_envelope(&a.raft(0, 2, append(10)));
    a.send_envelope(&a.raft(1, 3, append(10)));
    a.send(2, 4);
    run_until(&mut a, &mut b, |_, b| b.received.len() == 5);
    assert_eq!(b.received, [0, 3, 4, 1, 2]);
    assert!(a.peers.take_sent_bulk() && !b.peers.take_sent_bulk());
}

#[test]
fn an_append_leaves_its_frame_to_stay_behind_a_large_one() {
    let (mut a, mut b) = linked();
    b.read_size = 1 << 20;
    a.send_envelope(&a.raft(0, 1, append(20 << 20)));
    let appends = [0, 1].map(|group| a.raft(group, 2, append(10)).to_frame());
    a.send_frame(appends[0].with_records(appends.iter().flat_map(Frame::records)));
    run_until(&mut a, &mut b, |_, b| b.received.len() == 4);
    assert_eq!(b.received, [0, 2, 1, 2]);
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux has TCP_INFO")]
fn each_packet_is_counted_once() {
    let (mut a, mut b) = linked();
    let mut sent_for = |messages: u64| {
        for number in 0..messages {
            let before = b.received.len();
            a.send(2, number);
            run_until(&mut a, &mut b, |_, b| b.received.len() > before);
        }
        a.peers.check(a.now);
        std::iter::from_fn(|| a.peers.take_packet_count()).map(|(_, it)| it.sent).sum::<u32>()
    };
    assert!(sent_for(50) >= 50);
    assert!((1..50).contains(&sent_for(1)));
}

#[test]
fn a_message_of_any_size_arrives_and_a_resend_of_it_is_not_queued() {
    let (mut a, mut b) = linked();
    b.read_size = 1 << 20;
    a.send_envelope(&a.raft(0, 1, append(1 << 20)));
    a.send_envelope(&a.raft(0, 2, append(1 << 20)));
    a.send_envelope(&a.raft(0, 3, append(70 << 20)));
    // The queue of large messages is now full, and that of small ones is not.
    a.send_envelope(&a.raft(1, 4, append(1 << 20)));
    a.send(2, 5);
    run_until(&mut a, &mut b, |_, b| b.received.contains(&3));
    assert_eq!(b.received, [0, 5, 1, 3]);
    assert!(!a.peers.links[0].has_backlog());
}

#[test]
fn a_heartbeat_overtakes_data_that_has_already_been_written() {
    let (mut a, mut b) = linked();
    (1..=1000).for_each(|number| a.send_envelope(&a.raft(0, number, append(5000))));
    a.turn();
    a.send_envelope(&a.raft(
        0,
        9999,
        Body::Heartbeat { commit: Position::default(), needed_after: 0 },
    ));
    run_until(&mut a, &mut b, |_, b| b.received.contains(&9999));
    assert!(!b.received.contains(&1000));
}

#[test]
fn a_node_that_cannot_dial_answers_no_ping_and_says_so() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    let ping = |end: &End, to| Envelope {
        message: Message::Link(link::Message::Pong { sent: 0, padding: Default::default() }),
        ..end.envelope(to, 1)
    };
    a.address_book.learn(NodeId(2), &b.address());
    a.send_envelope(&ping(&a, 2));
    run_until(&mut a, &mut b, |_, b| b.received == [1]);

    // From now on nothing listens at the address that `b` has for `a`.
    b.address_book.learn(NodeId(1), "127.0.0.1:1");
    b.send_envelope(&ping(&b, 1));
    run_until(&mut a, &mut b, |_, b| !b.peers.backoffs.is_empty());
    assert_eq!(b.peers.take_failed_dial(), None);
    b.now = b.now + MAX_BACKOFF;
    b.send(1, 2);
    run_until(&mut a, &mut b, |_, b| b.peers.failed_dials == [NodeId(1)]);
    assert_eq!(b.peers.exits, [NodeId(1)], "two dials were refused, and only the first is news");
    assert!(a.received.is_empty());
}

#[test]
fn a_lane_that_cannot_be_dialled_borrows_a_link_for_as_long_as_that_is_heard() {
    let (mut a, mut b) = linked();
    b.address_book.learn(NodeId(1), "127.0.0.1:1");
    let message = Message::Link(link::Message::Pong { sent: 0, padding: Default::default() });
    let direct = Envelope { message, ..b.envelope(1, 5) }.to_frame();
    let path = link::RelayPath { relays: vec![NodeId(2)], forwarded: 1 };
    let mut forwarded = direct.clone();
    forwarded.set_relay_path(&path);
    let carrier = |b: &End, it: &Frame| b.peers.carrier(Lane::of(it, 1, 1), it, b.now);
    let fail_to_dial = |a: &mut End, b: &mut End| {
        b.send_frame(forwarded.clone());
        run_until(a, b, |_, b| b.peers.links.len() == 1);
        b.peers.check(b.now);
    };
    b.peers.check(b.now);
    assert_eq!(carrier(&b, &forwarded), None);

    fail_to_dial(&mut a, &mut b);
    assert_eq!((carrier(&b, &direct), carrier(&b, &b.envelope(1, 6).to_frame())), (None, None));
    b.peers.carry(carrier(&b, &forwarded).unwrap(), forwarded.clone(), b.now);
    run_until(&mut a, &mut b, |a, _| a.received.contains(&5));

    b.now = b.now + Duration::from_secs(2);
    b.address_book.doubts.note_failure(NodeId(1), b.now);
    b.peers.check(b.now);
    assert_eq!(carrier(&b, &forwarded), None);
}

/// Connects to `end` as node 1, and sends `bytes` behind the greeting while `end` takes its turns.
fn send_raw(end: &mut End, bytes: Vec<u8>) -> std::net::TcpStream {
    use std::io::Write;
    let mut stream = std::net::TcpStream::connect(end.address()).unwrap();
    let writer = std::thread::spawn(move || {
        let mut greeting = AddressBook::new(NodeId(1), String::new(), 0).greet(None, Lane::PING);
        greeting.flush(None, |greeting| stream.write(greeting)).unwrap();
        // The other end may close the link.
        _ = stream.write_all(&bytes);
        stream
    });
    while !writer.is_finished() {
        end.turn();
    }
    (0..5).for_each(|_| end.turn());
    writer.join().unwrap()
}

/// The frames of `mib` fragments of 1 MiB, and whatever `then` adds.
fn fragments(mib: usize, then: impl FnOnce(&mut frame::Outbound)) -> Vec<u8> {
    let (mut outbound, mut wire) = (frame::Outbound::default(), Vec::new());
    (0..mib).for_each(|_| outbound.push_fragment(&vec![0; 1 << 20], false, None));
    then(&mut outbound);
    outbound.flush(None, |bytes| io::Write::write(&mut wire, bytes)).unwrap();
    wire
}

#[test]
fn a_message_that_outgrows_the_nodes_budget_is_dropped_and_its_link_goes_on() {
    let mut end = End::new(2, 7);
    end.read_size = 1 << 20;
    let first = send_raw(&mut end, fragments(50, |_| {}));
    let next = end.envelope(2, 9);
    let _second = send_raw(
        &mut end,
        fragments(50, |outbound| {
            outbound.push_fragment(&[0], true, None);
            outbound.push_bytes(next.to_frame().as_bytes(), None);
        }),
    );
    let mut other = End::new(3, 7);
    run_until(&mut end, &mut other, |end, _| end.received == [9]);
    assert_eq!(end.address_book.fragment_budget.used(), 50 << 20);
    drop(first);
    run_until(&mut end, &mut other, |end, _| end.address_book.fragment_budget.used() == 0);
}

#[test]
fn a_message_that_its_sender_gives_up_is_dropped_and_its_link_goes_on() {
    let mut end = End::new(2, 7);
    end.read_size = 1 << 20;
    let next = end.envelope(2, 9);
    let _stream = send_raw(
        &mut end,
        fragments(1, |outbound| {
            outbound.push_fragment(&[], true, None);
            outbound.push_bytes(next.to_frame().as_bytes(), None);
        }),
    );
    run_until(&mut end, &mut End::new(3, 7), |end, _| end.received == [9]);
    assert_eq!(end.address_book.fragment_budget.used(), 0);
}

#[test]
fn links_with_unfinished_frames_are_closed_once_they_hold_too_much_together() {
    let mut end = End::new(2, 7);
    end.read_size = 1 << 20;
    let mut unfinished = fragments(1, |_| {});
    unfinished.pop();
    let _streams: Vec<_> = (0..100).map(|_| send_raw(&mut end, unfinished.clone())).collect();
    run_until(&mut end, &mut End::new(3, 7), |end, _| end.peers.links.len() <= 72);
}
