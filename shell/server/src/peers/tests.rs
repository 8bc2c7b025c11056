//! Switchboards over real sockets, with the test holding the clock.

use std::{io::Write, net::TcpListener, sync::Arc, time::Duration};

use mio::{Events, Poll, Token, net::TcpStream};
use tallyport_model::{
    Address, ClusterId, Endpoint, Envelope, GroupId, Instant, Message, ReplicaId, Timestamp,
    disk::{Entry, EntryKind, Position},
    frame::Frame,
    protocol::ToShard,
    replication::{self, Body, Health},
};
use tallyport_transport::{Layout, LinkNews, Member, Order, Settings, Transport};

use super::{
    names::Resolved,
    switchboard::{Output, Switchboard},
    *,
};
use crate::net::socket::Socket;

/// A node with one switchboard, which also minds the acceptor.
struct End {
    poll: Poll,
    listener: TcpListener,
    address_book: Arc<AddressBook>,
    switchboard: Switchboard,
    pending_peers: slab::Slab<PendingPeer>,
    refusals: Vec<LinkError>,
    received: Vec<u64>,
    news: Vec<LinkNews>,
    packets: u32,
    now: Instant,
}

impl End {
    fn new(node: u64, cluster: u64) -> End {
        let (poll, listener) = (Poll::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        listener.set_nonblocking(true).unwrap();
        let address_book =
            Arc::new(AddressBook::new(NodeId(node), listener.local_addr().unwrap().to_string(), 0));
        address_book.join(ClusterId(cluster));
        let (pending_peers, refusals, received, news, packets, now) = Default::default();
        let transport = Transport::new(NodeId(node), 1, Settings::default(), node, now);
        let node = (address_book.clone(), None);
        let switchboard = Switchboard::new(transport, Poll::new().unwrap(), node, drop).unwrap();
        End {
            poll,
            listener,
            address_book,
            switchboard,
            pending_peers,
            refusals,
            received,
            news,
            packets,
            now,
        }
    }

    fn address(&self) -> String {
        self.listener.local_addr().unwrap().to_string()
    }

    /// Takes a map of this node and one other, which is at `address`.
    fn learn(&mut self, peer: u64, address: &str) {
        self.address_book.learn(NodeId(peer), address);
        let members = [self.address_book.node, NodeId(peer)];
        let layout = Layout::new(members.map(|node| Member { node, cell: None, zone: 0 }));
        self.switchboard.transport.obey(Order::Layout(layout.into()), self.now);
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
        self.switchboard.transport.send(envelope.to_frame(), self.now);
    }

    /// A Raft message of this group for node 2.
    fn raft(&self, group: u16, number: u64, body: Body) -> Envelope {
        let [from, to] = [self.address_book.node, NodeId(2)].map(|node| ReplicaId::new(node, 0));
        let message = replication::Message::new(from, to, 1, Health::Fit, body);
        let endpoint = Endpoint::Group(GroupId(group));
        let [from, to] = [from, to].map(|replica| Address { node: replica.node(), endpoint });
        Envelope::new(from, to, Timestamp(number), Message::Replication(message))
    }

    fn send_letter(&mut self, address: String, number: u64) {
        self.switchboard.send_letter(address, &self.envelope(0, number).to_frame(), self.now);
    }

    /// For each connection, whether this end dialled it.
    fn connections(&self) -> Vec<bool> {
        self.switchboard.connections().map(|it| it.dialled.is_some()).collect()
    }

    /// Each turn takes 10 µs by the clock, so nothing times out however slow the machine is.
    fn turn(&mut self) {
        self.now = self.now + Duration::from_micros(10);
        if let Ok((stream, _)) = self.listener.accept() {
            stream.set_nonblocking(true).unwrap();
            let mut socket = Socket::new(TcpStream::from_std(stream));
            socket.register(self.poll.registry(), Token(self.pending_peers.vacant_key())).unwrap();
            self.pending_peers.insert(PendingPeer::new(socket));
        }
        let mut events = Events::with_capacity(16);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            let peer = &mut self.pending_peers[event.token().0];
            peer.socket.handle_event(event);
            let Some(greeting) = peer.listen(&self.address_book).transpose() else { continue };
            let mut peer = self.pending_peers.remove(event.token().0);
            peer.socket.deregister(self.poll.registry()).unwrap();
            match greeting {
                Err(error) => self.refusals.push(error),
                Ok(hello) => self.switchboard.accept(peer.into_accepted(hello), self.now),
            }
        }
        let mut out = |output| match output {
            Output::Frame(frame) => self.received.push(Frame::stamp(&frame).clock.0),
            Output::News(news) => self.news.push(news),
            Output::Packets(counts) => {
                self.packets += counts.iter().map(|it| it.1.sent).sum::<u32>()
            }
        };
        if !self.switchboard.read(self.now, &mut out) {
            std::thread::sleep(Duration::from_micros(50));
        }
        self.switchboard.write(self.now, &mut out);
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
    a.learn(2, &b.address());
    a.send(2, 0);
    run_until(&mut a, &mut b, |_, b| b.received == [0]);
    (a, b)
}

#[test]
fn a_reply_to_a_stranger_shares_its_connection() {
    let (mut a, mut b) = linked();
    (1..=10_000).for_each(|number| b.send(1, number));
    run_until(&mut a, &mut b, |a, _| a.received.len() == 10_000);
    assert!(a.received.iter().copied().eq(1..=10_000));
    assert_eq!([a.connections(), b.connections()], [[true], [false]]);
}

#[test]
fn when_both_dial_at_once_both_choose_the_same_link() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    a.learn(2, &b.address());
    b.learn(1, &a.address());
    a.switchboard.write(a.now, &mut drop);
    b.switchboard.write(b.now, &mut drop);
    run_until(&mut a, &mut b, |a, b| a.connections() == [true] && b.connections() == [false]);
    a.send(2, 1);
    b.send(1, 2);
    run_until(&mut a, &mut b, |a, b| a.received == [2] && b.received == [1]);
    assert_eq!([a.connections(), b.connections()], [[true], [false]]);
}

#[test]
fn a_copy_of_a_node_is_heard_although_the_original_would_dial_again_at_once() {
    let ((mut original, mut b), mut copy) = (linked(), End::new(1, 7));
    original.now = original.now + Duration::from_millis(200);
    copy.learn(2, &b.address());
    for number in 1..=20 {
        copy.send(2, number);
        original.turn();
        run_until(&mut copy, &mut b, |_, b| b.received.contains(&number));
    }
    assert_eq!(b.connections(), [false, false]);
    b.now = b.now + Duration::from_secs(3);
    run_until(&mut copy, &mut b, |_, b| {
        b.switchboard.connections().all(|it| it.displaced_at.is_none())
    });
}

#[test]
fn a_letter_is_answered_on_a_link_and_its_connection_ends() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    [1, 2].into_iter().for_each(|number| a.send_letter(b.address(), number));
    run_until(&mut a, &mut b, |_, b| b.received == [1, 2]);
    b.send(1, 3);
    run_until(&mut a, &mut b, |a, _| a.received == [3]);
    assert_eq!(a.connections(), [true, false]);
    a.now = a.now + Duration::from_secs(5);
    run_until(&mut a, &mut b, |a, _| !a.switchboard.connections().any(|it| it.carries_letters));
}

#[test]
fn nothing_reaches_another_cluster_or_an_addresss_new_owner() {
    for (node, cluster) in [(2, 8), (3, 7)] {
        let (mut a, mut b) = (End::new(1, 7), End::new(node, cluster));
        a.learn(2, &b.address());
        a.send(2, 1);
        run_until(&mut a, &mut b, |a, _| a.connections().is_empty());
        assert!(matches!(
            (node, &b.refusals[..]),
            (2, [LinkError::OtherCluster]) | (3, [LinkError::OtherNode { .. }])
        ));
        a.send(2, 2);
        a.turn();
        assert!(b.received.is_empty() && a.connections().is_empty(), "it backs off");
    }
}

#[test]
fn no_letter_reaches_another_cluster() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 8));
    a.send_letter(b.address(), 1);
    run_until(&mut a, &mut b, |a, _| a.connections().is_empty());
    a.send_letter(b.address(), 2);
    assert!(b.received.is_empty() && a.connections().is_empty(), "it backs off");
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
        a.learn(2, &b.address());
        a.send(2, 1);
        run_until(&mut a, &mut b, |a, _| a.connections().is_empty());
        assert!(b.received.is_empty());
        assert_eq!(old.unspoken_version(), Some(required));
    }
}

/// It has no port, so looking it up fails at once and asks no name service.
const NAME: &str = "db2";

fn answer_lookup(end: &mut End, found: Option<&End>) {
    let found = found.map(|it| it.listener.local_addr().unwrap());
    let result = found.ok_or_else(|| io::Error::other("the name service is down"));
    end.switchboard.resolved(Resolved { address: NAME.into(), result }, end.now);
}

#[test]
fn a_node_is_dialled_at_its_last_address_while_its_name_cannot_be_looked_up() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    a.learn(2, NAME);
    answer_lookup(&mut a, Some(&b));
    a.send(2, 1);
    a.switchboard.write(a.now, &mut drop);
    answer_lookup(&mut a, None);
    run_until(&mut a, &mut b, |_, b| b.received == [1]);
}

#[test]
fn a_dial_to_an_address_that_its_name_has_left_is_given_up_at_once() {
    let (mut a, mut b, silent) = (End::new(1, 7), End::new(2, 7), End::new(3, 7));
    a.learn(2, NAME);
    answer_lookup(&mut a, Some(&silent));
    a.send(2, 1);
    a.switchboard.write(a.now, &mut drop);
    answer_lookup(&mut a, Some(&b));
    assert!(a.connections().is_empty());
    a.now = a.now + Duration::from_millis(100);
    run_until(&mut a, &mut b, |a, _| a.switchboard.transport.dead_links().count() == 0);
    a.send(2, 2);
    run_until(&mut a, &mut b, |_, b| b.received == [2]);
}

#[test]
fn a_silent_peer_is_given_up_within_two_seconds() {
    let (mut a, _silent) = linked();
    a.send(2, 1);
    for _ in 0..20 {
        a.turn();
        a.now = a.now + Duration::from_millis(100);
    }
    assert!(a.switchboard.connections().all(|it| it.peer.is_none()));
}

#[test]
fn a_peer_that_can_dial_but_cannot_be_dialled_is_news_until_it_can() {
    let (mut a, mut b) = (End::new(1, 7), End::new(2, 7));
    b.address_book.learn(NodeId(1), &a.address());
    a.learn(2, &b.address());
    a.send(2, 0);
    run_until(&mut a, &mut b, |_, b| b.received == [0]);
    for (address, is_one_sided) in [("127.0.0.1:1".into(), true), (a.address(), false)] {
        b.address_book.learn(NodeId(1), &address);
        let news = LinkNews::OneSided(NodeId(1), is_one_sided);
        let is_told = (0..30_000).any(|_| {
            for end in [&mut a, &mut b] {
                end.now = end.now + Duration::from_millis(2);
                end.turn();
            }
            b.news.contains(&news)
        });
        assert!(is_told, "{news:?}");
    }
}

#[test]
fn only_the_first_refused_dial_is_news() {
    let mut a = End::new(1, 7);
    a.learn(2, "127.0.0.1:1");
    for _ in 0..5 {
        run_until(&mut a, &mut End::new(3, 7), |a, _| a.connections().is_empty());
        a.now = a.now + Duration::from_secs(1);
    }
    assert_eq!(a.news, [LinkNews::Exited(NodeId(2))]);
}

#[test]
fn all_of_a_nodes_copies_share_one_rate_and_nothing_else_waits() {
    let (end, second) = (End::new(1, 7), Duration::from_secs(1));
    let (budget, mut workers) =
        (CopyBudget::new(1000, 100), [CopyThrottle::default(), CopyThrottle::default()]);
    let (from, to) = (ReplicaId::new(NodeId(1), 0), ReplicaId::new(NodeId(2), 0));
    let body = Body::SnapshotFetch { index: 1, after: None, is_ahead: false };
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
fn a_message_of_any_size_arrives_and_small_ones_overtake_it() {
    let (mut a, mut b) = linked();
    a.send_envelope(&a.raft(0, 1, append(70 << 20)));
    a.turn();
    a.send_envelope(&a.raft(1, 3, append(10)));
    a.send(2, 4);
    run_until(&mut a, &mut b, |_, b| b.received.len() == 4);
    assert_eq!(b.received, [0, 3, 4, 1]);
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
        a.now = a.now + Duration::from_millis(250);
        a.turn();
        std::mem::take(&mut a.packets)
    };
    assert!(sent_for(50) >= 50);
    assert!((1..50).contains(&sent_for(1)));
}

/// Connects to `end` for letters, and sends `bytes` behind the greeting while `end` takes its turns.
fn send_raw(end: &mut End, bytes: Vec<u8>) -> std::net::TcpStream {
    let mut stream = std::net::TcpStream::connect(end.address()).unwrap();
    let writer = std::thread::spawn(move || {
        let mut greeting = AddressBook::new(NodeId(1), String::new(), 0).greet(None, false);
        greeting.flush(|greeting| stream.write(greeting)).unwrap();
        // The other end may close the connection.
        _ = stream.write_all(&bytes);
        stream
    });
    while !writer.is_finished() {
        end.turn();
    }
    (0..5).for_each(|_| end.turn());
    writer.join().unwrap()
}

#[test]
fn links_with_unfinished_frames_are_closed_once_they_hold_too_much_together() {
    let (mut end, mut outbound, mut unfinished) =
        (End::new(2, 7), frame::Outbound::default(), vec![]);
    outbound.push(None, |frame| frame.resize(1 << 20, 0));
    outbound.flush(|bytes| unfinished.write(bytes)).unwrap();
    unfinished.pop();
    let _streams: Vec<_> = (0..100).map(|_| send_raw(&mut end, unfinished.clone())).collect();
    run_until(&mut end, &mut End::new(3, 7), |end, _| end.connections().len() <= 72);
    assert!(end.connections().len() >= 30);
}
