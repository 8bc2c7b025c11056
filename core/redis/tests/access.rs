//! What users may do, checked on the calls that a session lets out.

use std::sync::Arc;

use tallyport_model::{
    Instant, Timestamp,
    request::{Answer, Outcome, Request},
};
use tallyport_redis::{Call, Hasher, Moment, Password, Policy, Response, Session};

/// A password's hash is itself.
struct Transparent;

impl Hasher for Transparent {
    fn hash(&self, password: &Password) -> String {
        String::from_utf8_lossy(&password.0).into()
    }

    fn verify(&self, password: &Password, hash: &str) -> bool {
        self.hash(password) == hash
    }

    fn is_hash(&self, _: &str) -> bool {
        true
    }
}

/// Time stands still unless a test says otherwise.
const NOW: Instant = Instant(0);

/// A session, on a node that keeps users and has no data to give.
struct Harness {
    session: Session,
    policy: Policy,
    requests: Vec<Request>,
}

impl Harness {
    /// Logged in as `ann`, who was made with these rules.
    fn with(rules: &str) -> Harness {
        let mut harness =
            Harness { session: Session::new(1), policy: Policy::default(), requests: vec![] };
        assert_eq!(harness.say(&format!("ACL SETUSER ann on >pw {rules}; AUTH ann pw")), "+OK +OK");
        harness
    }

    /// Pipelines commands that are separated by `;`.
    fn say(&mut self, commands: &str) -> String {
        self.session.receive(format!("{}\r\n", commands.replace(';', "\r\n")).as_bytes(), NOW);
        while let Some((id, call)) = self.session.poll(NOW) {
            let response = self.respond(call);
            self.session.respond(id, response);
        }
        let output = String::from_utf8_lossy(self.session.output()).replace("\r\n", " ");
        self.session.written(self.session.output().len());
        output.trim_end().into()
    }

    fn respond(&mut self, call: Call) -> Response {
        match call {
            Call::Verify { password, hashes } => {
                Response::Verified(hashes.into_iter().find(|it| Transparent.verify(&password, it)))
            }
            Call::EditUsers(edit, _) => match edit.apply(&self.policy.users, &Transparent) {
                Ok(users) => {
                    self.policy.users = users;
                    self.session.change_policy(Arc::new(self.policy.clone()));
                    Response::UsersEdited { removed: 0 }
                }
                Err(line) => Response::Refused(line),
            },
            Call::Request(request) => {
                self.requests.push(request);
                Response::Answer(Answer::Overloaded)
            }
            Call::Admin { .. } | Call::SlowLog(_) => panic!("no user here may administer"),
            Call::Locate(_) => Response::Location(None),
            Call::Topology => Response::Topology(None),
            Call::Moment => Response::Moment(Moment {
                now: Instant(0),
                wall: Timestamp(0),
                told: Timestamp(0),
                agreed: Some([0; 2]),
                serial: 0,
            }),
            Call::Clients(_) => Response::Clients(Default::default()),
            Call::Subscriptions { .. } => Response::Done,
            Call::InfoFields => Response::InfoFields(Vec::new()),
        }
    }

    fn lets_out(&mut self, commands: &str) -> bool {
        self.requests.clear();
        self.say(commands);
        !self.requests.is_empty()
    }
}

#[test]
fn no_command_in_the_table_reaches_a_key_of_someone_elses() {
    let names = Harness::with("").say("COMMAND LIST");
    let names = names.split(' ').filter(|word| !word.starts_with(['*', '$']));
    let mut reaching = 0;
    for name in names {
        for arguments in ["", "0", "k", "k 1", "k 1 1", "k 1 1 1", "1 k", "k GET k"] {
            for commands in
                [format!("{name} {arguments}"), format!("MULTI; {name} {arguments}; EXEC")]
            {
                assert!(!Harness::with("~ann:* +@read +@write").lets_out(&commands), "{commands}");
                assert!(!Harness::with("~*").lets_out(&commands), "{commands}");
                reaching += usize::from(Harness::with("~* +@read +@write").lets_out(&commands));
            }
        }
    }
    assert!(reaching > 50, "most of the probes were malformed");
}

#[test]
fn reading_and_writing_are_separate_rights() {
    let rules = "+@read +@write %R~r:* %W~w:* ~id:? ~*:both:*:x";
    for (commands, allowed) in [
        ("GET r:1", true),
        ("GET w:1", false),
        ("SET w:1 v", true),
        ("SET r:1 v", false),
        ("INCR w:1", false),
        ("SETEX w:1 5 v", true),
        ("SPOP w:1", false),
        ("COPY w:1 w:2", false),
        ("KEYS r:*", false),
        ("INCR a:both:both:b:x:x", true),
        ("INCR a:both:x", false),
        ("TXN id:1 SET w:1 1 IF r:1 EXISTS", true),
        ("TXN id:1 SET w:1 1 IF w:1 EXISTS", false),
        ("TXN id:12 SET w:1 1", false),
        ("TXN w:id SET w:1 1", false),
        ("TXN id:1 ADD w:1 1", false),
        ("TXN id:1 HADD w:1 f 1", false),
        ("TXN id:1 ADD a:both:b:x 1", true),
        ("TXN id:1 HSET w:1 f v HDEL w:1 g DEL w:2", true),
        ("DEL w:1", true),
        ("HMSET w:1 f v", true),
        ("HSET w:1 f v", false),
        ("HSETNX w:1 f v", false),
        ("HDEL w:1 f", false),
        ("SADD w:1 m", false),
        ("SREM w:1 m", false),
        ("MULTI; TXID r:id; SET w:1 v; EXEC", false),
        ("OUTCOME id:1", true),
        ("OUTCOME r:id", false),
        ("WATCH w:1; MULTI; SET w:1 v; EXEC", false),
    ] {
        assert_eq!(Harness::with(rules).lets_out(commands), allowed, "{commands}");
    }
}

#[test]
fn a_forbidden_read_does_not_spoil_its_neighbours_in_a_pipeline() {
    let output = Harness::with("~a* +@read").say("GET a1; GET b; GET a2");
    let codes: Vec<_> = output.split(' ').filter(|word| word.starts_with('-')).collect();
    assert_eq!(codes, ["-OVERLOADED", "-NOPERM", "-OVERLOADED"]);
}

#[test]
fn a_listed_user_reads_as_the_rules_that_make_it() {
    let mut harness = Harness::with("%R~a ~b &* +@all -@write >other <pw >pw !other");
    assert!(harness.say("ACL LIST").contains("user ann on #pw %R~a ~b &* -@all +@read +@admin $"));
    for bad in ["+get", "~[ab]", "secret", ">1 >2 >3 >4"] {
        let reply = harness.say(&format!("ACL SETUSER ann off {bad}"));
        assert!(reply.starts_with("-ERR") && !reply.contains("secret"), "{reply}");
    }
    assert_eq!(harness.say("ACL SETUSER ann resetpass >new; PING"), "+OK");
    assert!(harness.session.is_finished());
}

#[test]
fn a_stranger_can_greet_with_a_password_and_cannot_hoard() {
    let mut harness = Harness::with("+@all");
    assert!(harness.say("ACL SETUSER default off; RESET; PING").ends_with("required."));
    assert!(
        harness.say("HELLO 3 AUTH ann pw SETNAME till; CLIENT INFO").contains("user=ann resp=3")
    );
    harness.say("RESET");
    harness
        .session
        .receive(format!("*2\r\n$4\r\nAUTH\r\n$99999\r\n{}", "x".repeat(20_000)).as_bytes(), NOW);
    assert!(harness.session.poll(NOW).is_none() && harness.session.is_finished());
}

#[test]
fn a_connection_that_has_not_logged_in_is_closed_for_announcing_a_large_argument() {
    let mut harness = Harness::with("+@all");
    harness.say("ACL SETUSER default off; RESET");
    harness.session.receive(b"*2\r\n$4\r\nAUTH\r\n$1048576\r\nx", NOW);
    assert!(harness.session.poll(NOW).is_none() && harness.session.is_finished());
    assert_eq!(harness.session.large_command(), None);
}

#[test]
fn only_a_connection_that_has_logged_in_may_send_empty_commands_without_end() {
    for (empty, is_logged_in) in [("\n", false), ("*0\r\n", false), ("\n", true)] {
        let mut harness = Harness::with("+@all");
        if !is_logged_in {
            harness.say("ACL SETUSER default off; RESET");
        }
        for _ in 0..20 {
            harness.session.receive(empty.repeat(1000).as_bytes(), NOW);
            assert!(harness.session.poll(NOW).is_none());
        }
        assert_eq!(harness.session.is_finished(), !is_logged_in, "{empty:?}");
    }
}

#[test]
fn a_large_write_may_be_pipelined_behind_a_login() {
    let mut harness = Harness::with("+@all ~*");
    harness.say("ACL SETUSER default off; RESET");
    harness.session.receive(b"AUTH ann pw\r\n*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048576\r\n", NOW);
    assert_eq!(harness.say("x"), "+OK");
    assert!(harness.session.large_command().is_some() && !harness.session.is_finished());
}

#[test]
fn a_connection_that_has_not_logged_in_cannot_pile_up_input_or_replies() {
    let mut harness = Harness::with("+@all");
    harness.say("ACL SETUSER default off; RESET");
    while harness.session.wants_input() {
        harness.session.receive("PING\r\n".repeat(1000).as_bytes(), NOW);
        assert!(harness.session.poll(NOW).is_none());
    }
    assert!(harness.session.buffered_bytes() < 100 << 10);
}

#[test]
fn only_an_admin_reaches_backups_and_retention_and_only_a_reader_of_all_keys_pins() {
    let mut harness = Harness::with("+@read +@write ~*");
    // The last is a well-formed order to report the retention.
    for command in ["RETENTION", "RETENTION 1", r#"ARCHIVE FORMAT 5 "\x00\x08\x00""#] {
        assert!(harness.say(command).starts_with("-NOPERM"), "{command}");
    }
    assert_eq!(harness.requests, []);
    assert!(harness.say("SNAPSHOT BEGIN").starts_with("-OVERLOADED"));
    assert!(Harness::with("+@read ~a*").say("SNAPSHOT BEGIN").starts_with("-NOPERM"));
}

#[test]
fn a_forbidden_command_in_a_pipeline_fails_alone_and_none_of_it_reaches_the_node() {
    let mut harness = Harness::with("~mine* +@all");
    let commands =
        "SET mine1 v|SET mine2 v|SET theirs v|SET mine3 v|TXN mine SET theirs v|SET mine4 v|";
    harness.session.receive(commands.replace('|', "\r\n").as_bytes(), NOW);
    let mut written = Vec::new();
    while let Some((id, Call::Request(Request::Write { steps, .. }))) = harness.session.poll(NOW) {
        written.extend(steps.iter().map(|step| String::from_utf8_lossy(step.key()).into_owned()));
        let outcome = Outcome::Committed { outputs: Default::default(), memo: Default::default() };
        harness.session.respond(id, Response::Answer(Answer::Final(outcome)));
    }
    assert_eq!(written, ["mine1", "mine2", "mine3", "mine4"]);
    let replies = String::from_utf8_lossy(harness.session.output());
    let replies: Vec<_> = replies.lines().map(|line| line.split(' ').next().unwrap()).collect();
    assert_eq!(replies, ["+OK", "+OK", "-NOPERM", "+OK", "-NOPERM", "+OK"]);
}

#[test]
fn a_block_that_is_malformed_or_forbidden_in_part_leaves_its_id_unused() {
    let long = "k".repeat(5000);
    for commands in [
        "WATCH secret; MULTI; TXID mine:1; DEL mine:a",
        "WATCH; MULTI; TXID mine:1; DEL mine:a",
        "WATCH LONG; MULTI; TXID mine:1; DEL mine:a",
        "MULTI; TXID mine:1; WATCH mine:a; DEL mine:a",
        "MULTI; TXID mine:1; SET mine:LONG 1 EX 10",
        "MULTI; TXID mine:1; EXPIRE mine:LONG 10",
        "MULTI; TXID mine:1; SPOP mine:LONG",
        "MULTI; TXID mine:1; RENAME mine:a mine:LONG",
        "MULTI; TXID mine:1; SET mine:a 1 EX 9223372036854775",
        "MULTI; TXID mine:1; PSETEX mine:a 9223372036854775807 1",
        "MULTI; TXID mine:1; GETEX mine:a PX 9223372036854775807",
        "MULTI; TXID mine:1; PEXPIRE mine:a 9223372036854775807",
        "MULTI; TXID mine:1; SETRANGE mine:a 1048575 xy",
        "MULTI; TXID mine:1; SETRANGE mine:a 9223372036854775807 x",
        "MULTI; TXID mine:1; SETBIT mine:a 8388608 1",
    ] {
        let mut harness = Harness::with("~mine:* +@all");
        let replies = harness.say(&format!("{}; EXEC", commands.replace("LONG", &long)));
        assert_eq!(harness.requests, [], "{commands}");
        assert!(replies.contains("-EXECABORT"), "{commands}: {replies}");
    }
}

#[test]
fn a_command_that_reads_first_is_refused_before_its_steps_are_worked_out() {
    let mut harness = Harness::with("~mine +@read +@write");
    harness.session.receive(b"SUNIONSTORE mine mine theirs\r\n", NOW);
    assert!(harness.session.poll(NOW).is_none(), "it went on to ask for the time");
    assert!(harness.session.output().starts_with(b"-NOPERM"));
}

#[test]
fn a_node_that_has_not_joined_lets_out_no_change_to_a_cluster() {
    let mut harness = Harness::with("+@all");
    harness.policy.provisional = true;
    harness.session.change_policy(Arc::new(harness.policy.clone()));
    for command in ["ACL SETUSER intruder on", "ACL DELUSER default", "TALLYPORT DECOMMISSION a:1"]
    {
        assert!(harness.say(command).starts_with("-UNAVAILABLE"), "{command}");
    }
}

#[test]
fn calls_in_flight_go_on_only_if_their_user_has_lost_no_right() {
    for (rules, goes_on) in [
        ("~b >other", true),
        ("resetkeys ~b ~a", true),
        ("resetkeys %R~a", false),
        ("-@write", false),
        ("-@admin", false),
        ("<pw >other", false),
        ("off", false),
    ] {
        let (mut running, mut editing) = (Harness::with("~a +@all"), Harness::with("~a +@all"));
        editing.say(&format!("ACL SETUSER ann {rules}"));
        assert_eq!(running.session.change_policy(Arc::new(editing.policy)), goes_on, "{rules}");
    }
}

#[test]
fn an_order_is_not_decoded_for_anyone_but_an_admin() {
    assert!(Harness::with("+@read +@write ~*").say("ARCHIVE garbage").starts_with("-NOPERM"));
}
