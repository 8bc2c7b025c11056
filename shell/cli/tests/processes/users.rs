//! Users in a real cluster: made on one node, known on all, revoked at once, and never forgotten.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use rustix::process::Signal;

use crate::{
    harness::{Cluster, eventually, fails, succeeds},
    session::{Session, admin_password},
    tls::{converse, showing},
};

#[test]
fn a_user_reaches_only_its_own_keys_and_no_admin_command() {
    let cluster = Cluster::start_secure(3);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER shop on >sesame ~shop:* %R~price:* +@read +@write", "OK");
    admin.expect("TXN secret-id SET vault 9 SET price:sword 30 GET vault", "[committed [9]]");
    admin.expect("ACL USERS", "[admin shop]");
    admin.expect("ACL SETUSER guest on nopass", "-ERR nopass");
    admin.expect("ACL DELUSER admin", "-ERR that would leave no user");
    let listed = admin.ask("ACL LIST");
    assert!(listed.contains("user shop on #$argon2id$") && !listed.contains("sesame"), "{listed}");

    let mut stranger = Session::stranger(&cluster, 0);
    for command in ["PING", "GET vault", "MULTI", "INFO", "TALLYPORT STATUS", "ACL LIST", "HELLO 3"]
    {
        stranger.expect(command, "-NOAUTH");
    }
    for wrong in ["AUTH shop wrong", "HELLO 2 AUTH nobody sesame", "AUTH sesame"] {
        stranger.expect(wrong, "-WRONGPASS");
    }
    stranger.expect_end();

    let mut shop = Session::log_in(&cluster, 1, "shop sesame");
    shop.expect("ACL WHOAMI", "shop");
    shop.expect("TXN shop:1 ADD shop:till 30 GET price:sword", "[committed [30]]");
    for forbidden in [
        "MGET shop:till vault",
        "SET price:sword 0",
        "TXN shop:2 ADD shop:till 1 IF vault EQ 9",
        "TXN other-id ADD shop:till 1",
        "OUTCOME secret-id",
        "MULTI; INCR shop:till; DEL vault; EXEC",
        "ACL SETUSER shop +@all",
        "TALLYPORT STATUS",
    ] {
        shop.expect(forbidden, "-NOPERM");
    }
    admin.expect("MGET shop:till vault price:sword", "[30 9 30]");

    let status = |user: &str, password: &str| {
        let mut command = cluster.as_admin(&format!("status --json --host {}", cluster.host(0)));
        command.env_remove("TALLYPORT_PASSWORD_FILE").env("TALLYPORT_PASSWORD", password);
        command.args(["--user", user]);
        command
    };
    assert!(fails(status("shop", "sesame")).contains("NOPERM"));
    assert!(fails(status("admin", "sesame")).contains("WRONGPASS"));
    succeeds(status("admin", &admin_password(&cluster)));
}

#[test]
fn a_change_reaches_open_connections_on_other_nodes() {
    let cluster = Cluster::start_secure(3);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER shop on >old >new ~* +@read +@write", "OK");
    let [old, mut new] = ["shop old", "shop new"].map(|login| Session::log_in(&cluster, 1, login));
    admin.expect("ACL SETUSER shop <old -@write", "OK");
    old.expect_end();
    eventually("the right to go", || new.ask("TXN a SET k v").starts_with("-NOPERM").then_some(()));
    new.expect("GET other", "nil");
    Session::stranger(&cluster, 1).expect("AUTH shop old", "-WRONGPASS");
    assert!(admin.ask("ACL DELUSER shop nobody").starts_with(':'));
    new.expect_end();
    Session::stranger(&cluster, 0).expect("AUTH shop new", "-WRONGPASS");
}

#[test]
fn edits_made_at_once_on_different_nodes_are_all_kept() {
    let cluster = Cluster::start_secure(3);
    thread::scope(|scope| {
        for node in 0..3 {
            let mut admin = Session::admin(&cluster, node);
            let mut add = move |n| admin.expect(&format!("ACL SETUSER shop ~{node}-{n}"), "OK");
            scope.spawn(move || (0..10).for_each(&mut add));
        }
    });
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER shop on", "OK");
    assert_eq!(admin.ask("ACL GETUSER shop").matches('~').count(), 30);
}

#[test]
fn a_node_restarted_alone_knows_the_users_and_not_the_first_password() {
    let mut cluster = Cluster::start_secure(3);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER ops on >sesame ~* +@all", "OK");
    let mut ops = Session::log_in(&cluster, 0, "ops sesame");
    ops.expect("ACL SETUSER admin resetpass >changed", "OK");
    admin.expect_end();
    cluster.kill(&[0, 1, 2]);
    cluster.restart(0);
    let first = format!("AUTH admin {}", admin_password(&cluster));
    Session::stranger(&cluster, 0).expect(&first, "-WRONGPASS");
    Session::stranger(&cluster, 0).expect("AUTH admin changed", "OK");
    let mut ops = Session::log_in(&cluster, 0, "ops sesame");
    assert!(ops.send("ACL SETUSER late on").starts_with("-UNKNOWN"));
    ops.expect("ACL USERS", "[admin ops]");

    cluster.restart(1);
    ops.expect("ACL SETUSER late on", "OK");
    ops.expect("ACL USERS", "[admin late ops]");
}

/// Whether the guess was hashed, and not turned away.
fn guess(cluster: &Cluster) -> bool {
    let reply = Session::stranger(cluster, 0).send("AUTH admin guess");
    let was_hashed = reply.starts_with("-WRONGPASS");
    assert!(was_hashed || reply.starts_with("-OVERLOADED"), "{reply}");
    was_hashed
}

#[test]
fn trades_logins_and_revocations_go_on_through_a_flood_of_guesses() {
    const GUESSERS: usize = 150;
    const TRADES: usize = 20;
    let cluster = Cluster::start_secure(1);
    let mut admin = Session::admin(&cluster, 0);
    let (over, guesses) = (AtomicBool::new(false), AtomicUsize::new(0));
    thread::scope(|scope| {
        for _ in 0..GUESSERS {
            scope.spawn(|| {
                while !over.load(Relaxed) {
                    guess(&cluster);
                    guesses.fetch_add(1, Relaxed);
                }
            });
        }
        let work = scope.spawn(|| {
            eventually("the flood", || (guesses.load(Relaxed) > 10).then_some(()));
            let before = guesses.load(Relaxed);
            for trade in 0..TRADES {
                admin.expect(&format!("TXN t{trade} ADD a 1 ADD b -1"), "[committed []]");
                Session::admin(&cluster, 0).expect("ACL DELUSER nobody", ":0");
                // Counted in guesses and not in seconds: a trade that queued behind them would
                // see one from each guesser.
                assert!(guesses.load(Relaxed) - before < GUESSERS * TRADES / 2);
            }
        });
        let outcome = work.join();
        over.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn guesses_are_not_hashed_on_the_threads_that_trade() {
    const HASHES: usize = 100;
    let cluster = Cluster::start_secure(1);
    let (before, hashed) = (cluster.cpu_time(0, "worker"), AtomicUsize::new(0));
    let enough = || (hashed.fetch_add(guess(&cluster).into(), Relaxed) >= HASHES).then_some(());
    thread::scope(|scope| {
        (0..50).for_each(|_| _ = scope.spawn(|| eventually("enough guesses", enough)));
    });
    // Judged by where the CPU went, which is the same on a busy machine.
    assert!(cluster.cpu_time(0, "worker") - before < cluster.cpu_time(0, "passwords"));
}

#[test]
fn an_open_cluster_can_be_given_users_as_a_redis_can() {
    let cluster = Cluster::start(1);
    let (mut ops, anyone) = (Session::open(cluster.host(0)), Session::open(cluster.host(0)));
    ops.expect("ACL LIST", "[user default on nopass ~* +@all]");
    ops.expect("ACL SETUSER ops on >sesame allkeys allcommands", "OK");
    ops.expect("AUTH ops sesame", "OK");
    ops.expect("ACL SETUSER default off", "OK");
    anyone.expect_end();
    ops.expect("RESET; GET a", "-NOAUTH");
}

#[test]
fn a_revocation_holds_on_a_node_that_was_paused_while_it_was_acknowledged() {
    let cluster = Cluster::start_secure(3);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER leaver on >sesame ~* +@all", "OK");
    let mut leavers = ["ACL SETUSER leaver on >sesame ~* +@all", "SET wallet 1000"]
        .map(|command| (Session::log_in(&cluster, 2, "leaver sesame"), command));
    cluster.signal(2, Signal::STOP);
    assert!(admin.ask("ACL DELUSER leaver").starts_with(':'));
    for (leaver, command) in &mut leavers {
        leaver.0.send_packed_command(format!("{command}\r\n").as_bytes()).unwrap();
    }
    cluster.signal(2, Signal::CONT);
    for (leaver, command) in &mut leavers {
        assert_ne!(leaver.0.recv_response().ok(), Some(redis::Value::Okay), "{command}");
    }
    admin.expect("ACL SETUSER admin on", "OK");
    admin.expect("ACL USERS", "[admin]");
    admin.expect("GET wallet", "nil");
}

#[test]
fn a_users_priority_and_rate_outlast_a_restart_and_its_commands_are_counted() {
    let mut cluster = Cluster::start_secure(1);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("ACL SETUSER j\"ob on >secret ~* +@read +@write priority=LOW rate=1", "OK");
    for wrong in ["priority=high", "rate=-1", "rate=", "rate=99999999999"] {
        admin.expect(&format!("ACL SETUSER j\"ob {wrong}"), "-ERR");
    }
    cluster.kill(&[0]);
    cluster.restart(0);
    let mut admin = Session::admin(&cluster, 0);
    admin.expect("SET a 1", "OK");
    assert!(admin.ask("ACL LIST").contains("+@write priority=low rate=1"));

    let mut job = Session::log_in(&cluster, 0, "j\"ob secret");
    let is_over = |reply: String| reply.starts_with("-OVERLOADED this user is over its rate");
    let replies = Vec::from_iter((0..50).map(|_| job.send("GET a")));
    assert!(replies.iter().filter(|reply| is_over(reply.to_string())).count() > 25, "{replies:?}");
    let refusals = replies.iter().filter(|reply| *reply != "1").count();
    let (tls, web) = (showing(&cluster, None), cluster.http_address(0));
    let login = BASE64_STANDARD.encode("j\"ob:secret");
    let request = format!("GET /metrics HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
    let series = format!("tallyport_user_refusals_total{{user=\"j\\\"ob\"}} {refusals}\n");
    eventually("the counts", || {
        converse(&tls, web, web, request.as_bytes()).contains(&series).then_some(())
    });
    let info = admin.ask("INFO users");
    let line = info.lines().find(|line| line.starts_with("user_j\"ob:commands=5")).expect(&info);
    assert!(line.contains(&format!(",refusals={refusals},p50_usec=")), "{line}");

    let login = BASE64_STANDARD.encode(format!("admin:{}", admin_password(&cluster)));
    let request = format!("GET /api/overview HTTP/1.1\r\nAuthorization: Basic {login}\r\n\r\n");
    eventually("the console's list of users", || {
        job.send("GET a");
        converse(&tls, web, web, request.as_bytes()).contains(r#""name":"j\"ob""#).then_some(())
    });
}
