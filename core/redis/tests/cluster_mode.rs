//! What a session says on the cluster-mode port.

use std::sync::Arc;

use tallyport_model::{
    ClusterId, GroupId, Instant, NodeId, ReplicaId, Timestamp,
    placement::{Assignment, Member, Profile, Role, ShardMap, Topology},
    request::{Answer, Outcome, Request},
    step::Output,
};
use tallyport_redis::{Call, Moment, Response, Session};

/// The reply to a command that has asked for a scan of keys.
const LOOKED: &str = "ERR looked for keys";

/// A connection to node 1.
struct Connection {
    session: Session,
    topology: Box<Topology>,
}

impl Connection {
    fn new(is_cluster_mode: bool) -> Connection {
        Connection {
            session: Session::new(1).in_cluster_mode(is_cluster_mode),
            topology: topology(),
        }
    }

    /// Sends lines in one write, and returns the output with a space for each CRLF.
    fn send(&mut self, lines: &str) -> String {
        let session = &mut self.session;
        session.set_node_alone(self.topology.map.members.len() == 1);
        session.receive(format!("{}\r\n", lines.replace("; ", "\r\n")).as_bytes(), Instant(0));
        while let Some((id, call)) = session.poll(Instant(0)) {
            let response = match call {
                Call::Topology => Response::Topology(Some(self.topology.clone())),
                Call::Moment => Response::Moment(Moment {
                    now: Instant(0),
                    wall: Timestamp(1),
                    told: Timestamp(1),
                    agreed: None,
                    serial: 0,
                }),
                Call::Request(request) if is_key_scan(&request) => Response::Refused(LOOKED.into()),
                Call::InfoFields if session.wants_key_count() => Response::Refused(LOOKED.into()),
                Call::InfoFields => Response::InfoFields(Vec::new()),
                Call::Request(request) => Response::Answer(answer(request)),
                other => panic!("{other:?}"),
            };
            session.respond(id, response);
        }
        let output = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
        session.written(session.output().len());
        output.trim_end().to_owned()
    }
}

fn is_key_scan(request: &Request) -> bool {
    match request {
        Request::Continuation { request, .. } => is_key_scan(request),
        request => matches!(request, Request::KeyScan(_)),
    }
}

fn answer(request: Request) -> Answer {
    match request {
        Request::Read(steps) | Request::MergedRead(steps) => {
            Answer::Snapshot { at: Timestamp(1), outputs: vec![Output::Nil; steps.len()].into() }
        }
        Request::Peek { .. } => Answer::NoOutcome,
        Request::Continuation { request, .. } => answer(*request),
        _ => Answer::Final(Outcome::Committed {
            outputs: Default::default(),
            memo: Default::default(),
        }),
    }
}

/// Two shards on three nodes, of which the third has no cluster-mode port.
fn topology() -> Box<Topology> {
    let profile = |node: u64| Profile {
        id: NodeId(node),
        client: format!("client:{node}"),
        cluster_mode: if node < 3 { format!("host:{node}") } else { String::new() },
        peer: format!("peer:{node}"),
        zone: String::new(),
        workers: 1,
    };
    let member =
        |node| (NodeId(node), Arc::new(Member { profile: profile(node), role: Role::Active }));
    let assignment = Arc::new(Assignment {
        target: [1, 2, 3].map(|node| ReplicaId::new(NodeId(node), 0)).into(),
        leaving: Vec::new(),
        initial_voters: Vec::new(),
        generation: 0,
        rebuild: None,
        replicas_before_loss: 0,
        defers_promotion: false,
        cuts: Vec::new(),
    });
    let map = ShardMap {
        cluster: ClusterId(1),
        version: 7,
        stamp: 0,
        lineage: Default::default(),
        properties: Default::default(),
        shards: 2,
        members: [1, 2, 3].map(member).into(),
        groups: [0, 1].map(|shard| (GroupId(shard), assignment.clone())).into(),
        users: Default::default(),
    };
    let (leaders, exited) = (vec![NodeId(2), NodeId(1)], Vec::new());
    Box::new(Topology {
        map: Arc::new(map),
        me: profile(1),
        leaders,
        former_leaders: Vec::new(),
        exited,
    })
}

#[test]
fn cluster_describes_each_shard_with_its_leader_first() {
    let mut connection = Connection::new(true);
    let mut send = |line| connection.send(line).replace(&"0".repeat(39), "n");
    let (first, second) = ("*4 $4 host :1 $40 n1 *0", "*4 $4 host :2 $40 n2 *0");
    assert_eq!(
        send("CLUSTER SLOTS"),
        format!("*2 *4 :0 :8191 {second} {first} *4 :8192 :16383 {first} {second}")
    );
    assert!(send("CLUSTER NODES").contains(
        " n1 host:1@0 myself,master - 0 0 7 connected 8192-16383\nn2 host:2@0 master - 0 0 7 connected 0-8191"
    ));
    assert!(send("CLUSTER SHARDS").starts_with(
        "*2 *4 $5 slots *2 :0 :8191 $5 nodes *2 *14 $2 id $40 n2 $4 port :2 $2 ip $4 host \
         $8 endpoint $4 host $4 role $6 master"
    ));
    assert!(send("CLUSTER INFO").contains("cluster_known_nodes:2 cluster_size:2"));
    assert_eq!(send("CLUSTER MYID"), "$40 n1");
    assert_eq!(send("CLUSTER KEYSLOT x{foo}"), ":12182");
    assert!(send("INFO cluster").contains("cluster_enabled:1"));
}

#[test]
fn a_node_that_has_just_exchanged_all_its_shards_keeps_a_slot_of_each() {
    let mut connection = Connection::new(true);
    connection.send("CLUSTER NODES");
    connection.topology.former_leaders = vec![(NodeId(1), GroupId(0)), (NodeId(3), GroupId(1))];
    let nodes = connection.send("CLUSTER NODES");
    assert!(
        nodes.contains("connected 8191 8192-16383\n") && nodes.ends_with("connected 0-8190"),
        "{nodes}"
    );
}

#[test]
fn an_id_is_the_only_key_of_a_transaction_on_this_port_alone() {
    let getkeys = "COMMAND GETKEYS TXN id DEL a DEL b";
    assert_eq!(Connection::new(true).send(getkeys), "*1 $2 id");
    assert_eq!(Connection::new(false).send(getkeys), "*2 $1 a $1 b");
    for name in ["txn", "outcome", "peek", "txid"] {
        let info = Connection::new(true).send(&format!("COMMAND INFO {name}"));
        assert!(info.contains(":1 :1 :1") && !info.contains("movablekeys"), "{info}");
    }
}

#[test]
fn a_connection_cannot_be_left_while_its_next_commands_depend_on_it() {
    for (lines, can_be_left) in [
        ("MSET a 1; GET a", true),
        ("MULTI; MSET a 1", false),
        ("MULTI; MSET a 1; EXEC", true),
        ("WATCH a", false),
        ("WATCH a; UNWATCH", true),
        ("*2; $3; GET", false),
    ] {
        let mut connection = Connection::new(true);
        connection.send(lines);
        assert_eq!(connection.session.can_be_left(), can_be_left, "after {lines}");
    }
}

const LISTINGS: [&str; 8] = [
    "DBSIZE",
    "KEYS *",
    "SCAN 0",
    "SCAN 00 COUNT 5",
    "MULTI; GET a; DBSIZE; EXEC",
    "MULTI; TXID id; DBSIZE; EXEC",
    "EVAL \"return redis.call('DBSIZE')\" 0",
    "MULTI; TXID id; EVAL \"return redis.pcall('KEYS', '*')\" 0; EXEC",
];

/// A connection to node 2, whose address is not the lowest.
fn to_second_node(is_cluster_mode: bool) -> Connection {
    let mut connection = Connection::new(is_cluster_mode);
    connection.topology.me = connection.topology.map.members[&NodeId(2)].profile.clone();
    connection
}

/// Whether the session goes on to look for keys. If it does not, it must have said what to do.
fn is_listed(mut connection: Connection, lines: &str) -> bool {
    let output = connection.send(lines);
    let is_listed = output.contains(LOOKED);
    let is_refused = output.contains("client name all-keys, or ask an ordinary port");
    assert_ne!(is_listed, is_refused, "{lines}: {output}");
    is_listed
}

#[test]
fn no_master_lists_the_keys_for_a_client_that_may_have_another() {
    for listing in LISTINGS {
        assert!(!is_listed(Connection::new(true), listing), "{listing}");
        assert!(!is_listed(to_second_node(true), listing), "{listing}");
        assert!(!is_listed(to_second_node(true), &format!("GET a; {listing}; GET a")), "{listing}");
        assert!(is_listed(to_second_node(false), listing), "{listing}");

        let mut survivor = to_second_node(true);
        survivor.topology.leaders.fill(NodeId(2));
        survivor.topology.exited.push(NodeId(1));
        assert!(!is_listed(survivor, listing), "{listing}");

        let mut alone = Connection::new(true);
        Arc::make_mut(&mut alone.topology.map).members.retain(|&node, _| node == NodeId(1));
        assert!(is_listed(alone, listing), "{listing}");
    }
}

/// An expected failure: journal/bugs/commands/every-master-by-hand.md says why.
#[test]
#[should_panic(expected = "two masters each list all keys")]
fn a_program_that_names_its_connections_after_it_has_fetched_a_map_gets_each_key_once() {
    let lines = "CLUSTER SLOTS; CLIENT SETNAME all-keys; KEYS *";
    let is_listed_twice =
        is_listed(Connection::new(true), lines) && is_listed(to_second_node(true), lines);
    assert!(!is_listed_twice, "two masters each list all keys");
}

#[test]
fn no_master_counts_the_keys_for_the_info_of_a_client_that_may_have_another() {
    let is_counted = |mut connection: Connection| connection.send("INFO").contains(LOOKED);
    assert!(is_counted(to_second_node(false)));
    assert!(!is_counted(Connection::new(true)) && !is_counted(to_second_node(true)));
}

#[test]
fn keys_are_listed_once_though_the_lowest_address_leaves_between_two_questions() {
    let mut heir = to_second_node(true);
    Arc::make_mut(&mut heir.topology.map).members.retain(|&node, _| node == NodeId(2));
    assert!(!is_listed(Connection::new(true), "KEYS *") && is_listed(heir, "KEYS *"));
}

/// An expected failure: journal/bugs/commands/default-listing-refused.md says why.
#[test]
#[should_panic(expected = "a client with its default settings is refused")]
fn no_master_refuses_a_listing_from_a_client_with_its_default_settings() {
    let lines = "CLIENT SETINFO LIB-NAME ioredis; CLUSTER SLOTS; SCAN 0";
    assert!(
        is_listed(to_second_node(true), lines),
        "a client with its default settings is refused"
    );
}

#[test]
fn any_node_lists_the_keys_for_a_client_that_has_one_master() {
    for (greeting, has_one_master) in [
        ("CLIENT SETNAME all-keys", true),
        ("HELLO 2 SETNAME audit-all-keys", true),
        ("CLIENT SETNAME all-keys; CLIENT SETNAME other", true),
        ("CLIENT SETINFO LIB-NAME redis-py(django)", false),
        ("CLIENT SETINFO LIB-NAME ioredis", false),
        ("CLIENT SETNAME other", false),
        ("CLIENT SETNAME all-keys; RESET", false),
    ] {
        for lines in LISTINGS.map(|listing| format!("{greeting}; {listing}")) {
            assert_eq!(is_listed(to_second_node(true), &lines), has_one_master, "{lines}");
        }
    }
}

#[test]
fn a_cursor_is_good_on_any_node_and_so_is_what_counts_nothing() {
    for line in ["SCAN 7", "RANDOMKEY", "FLUSHALL"] {
        assert!(is_listed(to_second_node(true), line), "{line}");
    }
}

#[test]
fn a_client_named_all_keys_is_shown_this_node_alone() {
    let mut connection = Connection::new(true);
    connection.send("CLIENT SETNAME all-keys");
    let mut send = |line| connection.send(line).replace(&"0".repeat(39), "n");
    let me = "*4 $4 host :1 $40 n1 *0";
    assert_eq!(send("CLUSTER SLOTS"), format!("*2 *3 :0 :8191 {me} *3 :8192 :16383 {me}"));
    let (nodes, shards) = (send("CLUSTER NODES"), send("CLUSTER SHARDS"));
    assert!(nodes.ends_with(" n1 host:1@0 myself,master - 0 0 7 connected 0-8191 8192-16383"));
    assert_eq!(shards.matches("nodes *1 *14 $2 id $40 n1").count(), 2);
    assert!(!nodes.contains("n2") && !shards.contains("n2"));
}

#[test]
fn stack_exchange_redis_is_never_told_that_a_leader_is_a_replica() {
    let mut connection = Connection::new(true);
    let mut send = |line| connection.send(line).replace(&"0".repeat(39), "n");
    assert!(send("CLUSTER SLOTS").matches("n1").count() > 1);
    assert!(send("CLUSTER SHARDS").contains("replica "));
    let nodes = send("CLUSTER NODES");
    send("CLIENT SETINFO lib-name SE.Redis-game");
    let slots = send("CLUSTER SLOTS");
    assert_eq!(["*3 :", "n1", "n2"].map(|it| slots.matches(it).count()), [2, 1, 1], "{slots}");
    assert!(!send("CLUSTER SHARDS").contains("replica "));
    assert_eq!(send("CLUSTER NODES"), nodes);
}

#[test]
fn a_remembered_reply_is_never_given_for_another_topology_or_protocol() {
    let mut connection = Connection::new(true);
    let changes: [fn(&mut Connection); 6] = [
        |it| it.topology.leaders[0] = NodeId(1),
        // An exit shows only where more nodes have the port than there are shards.
        |it| {
            let third = Arc::make_mut(&mut it.topology.map).members.get_mut(&NodeId(3)).unwrap();
            Arc::make_mut(third).profile.cluster_mode = "host:3".into();
        },
        |it| it.topology.exited.push(NodeId(3)),
        |it| it.topology.me.cluster_mode = "other:1".into(),
        |it| Arc::make_mut(&mut it.topology.map).version += 1,
        |it| drop(it.send("HELLO 3")),
    ];
    for change in changes {
        let before = connection.send("CLUSTER SLOTS; CLUSTER NODES");
        assert_eq!(connection.send("CLUSTER SLOTS; CLUSTER NODES"), before);
        change(&mut connection);
        assert_ne!(connection.send("CLUSTER SLOTS; CLUSTER NODES"), before);
    }
}
