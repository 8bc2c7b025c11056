//! A client that follows the members outlives every node that it was told of, and stays with its cluster.

use std::{
    collections::HashMap,
    io::Write,
    net::TcpListener,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use tallyport_client::{Client, Credentials, Error, Members, redis};

/// Pretend nodes. One that has no cluster is down.
#[derive(Clone, Default)]
struct World(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    clusters: HashMap<String, &'static str>,
    holders: Vec<String>,
    leader: Option<String>,
}

fn bulk(text: &str) -> String {
    format!("${}\r\n{text}\r\n", text.len())
}

impl World {
    fn start(&self, cluster: &'static str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        self.set(&address, Some(cluster));
        let (world, me) = (self.clone(), address.clone());
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let (world, me, mut parser) = (world.clone(), me.clone(), redis::Parser::new());
                thread::spawn(move || {
                    while let Ok(command) = parser.parse_value(&stream)
                        && let Some(reply) =
                            world.reply(&me, redis::from_redis_value(command).unwrap())
                    {
                        _ = stream.write_all(reply.as_bytes());
                    }
                });
            }
        });
        address
    }

    fn reply(&self, me: &str, command: Vec<String>) -> Option<String> {
        let State { clusters, holders, leader } = &*self.0.lock().unwrap();
        let cluster = clusters.get(me)?;
        Some(match &*command[0] {
            "INFO" => bulk(&format!("cluster_id:{cluster}\r\n")),
            "AUTH" if *cluster == "locked" => "-WRONGPASS invalid password\r\n".into(),
            "CLUSTER" => {
                let (host, port) = leader.as_ref()?.split_once(':')?;
                let node = format!("*4\r\n{}:{port}\r\n$0\r\n\r\n*0\r\n", bulk(host));
                format!("*1\r\n*3\r\n:0\r\n:16383\r\n{node}")
            }
            "LOCATE" => {
                let names: String = holders.iter().map(|it| bulk(it)).collect();
                format!("*3\r\n:0\r\n$-1\r\n*{}\r\n{names}", holders.len())
            }
            _ => bulk(me),
        })
    }

    fn set(&self, address: &str, cluster: Option<&'static str>) {
        let clusters = &mut self.0.lock().unwrap().clusters;
        clusters.remove(address);
        clusters.extend(cluster.map(|cluster| (address.to_owned(), cluster)));
    }

    fn move_shards_to(&self, holders: &[&String]) {
        self.0.lock().unwrap().holders = holders.iter().map(|it| it.to_string()).collect();
    }
}

fn await_addresses(members: &Members, wanted: &[&String]) {
    let began = Instant::now();
    while !members.addresses().iter().eq(wanted.iter().copied()) {
        assert!(began.elapsed() < Duration::from_secs(60), "{:?}", members.addresses());
        thread::sleep(Duration::from_millis(10));
    }
}

fn who_answers(client: &mut Client) -> Result<String, Error> {
    client.insist(&redis::cmd("WHO"))
}

#[test]
fn an_idle_client_outlives_the_replacement_of_every_node_twice() {
    let world = World::default();
    let seed = world.start("red");
    world.move_shards_to(&[&seed]);
    let members = Members::follow(vec![seed.clone()], Credentials::default());
    let (mut client, mut old) = (members.client(), seed.clone());
    assert_eq!(who_answers(&mut client).unwrap(), seed);
    for _ in 0..2 {
        let new = world.start("red");
        world.move_shards_to(&[&new]);
        await_addresses(&members, &[&seed, &new]);
        world.set(&std::mem::replace(&mut old, new), None);
    }
    assert_eq!(who_answers(&mut client).unwrap(), old);
}

#[test]
fn an_address_that_leads_to_another_cluster_is_never_used() {
    let world = World::default();
    let [seed, stranger, member] = ["red", "blue", "red"].map(|cluster| world.start(cluster));
    world.move_shards_to(&[&stranger, &member]);
    let members = Members::follow(vec![seed.clone()], Credentials::default());
    await_addresses(&members, &[&seed, &member]);

    world.set(&seed, Some("blue"));
    assert_eq!(who_answers(&mut members.client()).unwrap(), member);
    world.set(&member, None);
    let error = who_answers(&mut members.client()).unwrap_err();
    assert!(error.to_string().contains("another cluster"), "{error}");
}

#[test]
fn a_client_with_a_plain_list_of_hosts_stays_with_its_cluster_too() {
    let world = World::default();
    let [first, stranger, member] = ["red", "blue", "red"].map(|cluster| world.start(cluster));
    let mut client = Client::new([&first, &stranger, &member]);
    assert_eq!(who_answers(&mut client).unwrap(), first);
    world.set(&first, None);
    assert_eq!(who_answers(&mut client).unwrap(), member);
    world.set(&member, None);
    let ending = who_answers(&mut client.with_timeout(Duration::from_millis(200)));
    assert!(matches!(ending, Err(Error::Unsettled { .. })), "{ending:?}");
}

#[test]
fn a_node_that_refuses_a_login_is_passed_over() {
    let world = World::default();
    let [locked, member] = ["locked", "red"].map(|cluster| world.start(cluster));
    let credentials =
        Credentials { login: Some(("game".into(), "new".into())), ..Default::default() };
    let mut client = Client::new([&locked, &member]).with_credentials(credentials);
    assert_eq!(who_answers(&mut client).unwrap(), member);
}

#[test]
fn a_client_that_follows_the_members_can_route_to_a_leader_that_they_do_not_list() {
    let world = World::default();
    let [seed, leader] = ["red"; 2].map(|cluster| world.start(cluster));
    world.0.lock().unwrap().leader = Some(leader.clone());
    let members = Members::follow(vec![seed.clone()], Credentials::default());
    let mut client = members.client().with_routing();
    for expected in [&seed, &leader, &leader] {
        assert_eq!(&client.insist::<String>(redis::cmd("WHO").arg("key")).unwrap(), expected);
    }
}

#[test]
fn a_stranger_settles_nothing_that_was_sent_to_a_member() {
    let world = World::default();
    let [member, stranger] = ["red", "blue"].map(|cluster| world.start(cluster));
    let members = Members::follow(vec![member.clone(), stranger], Credentials::default());
    let mut client = members.client();
    assert_eq!(who_answers(&mut client).unwrap(), member);
    world.set(&member, None);
    let error = who_answers(&mut client).unwrap_err();
    assert!(matches!(error, Error::Unsettled { .. }), "{error}");
    assert!(error.to_string().contains("another cluster"), "{error}");
}
